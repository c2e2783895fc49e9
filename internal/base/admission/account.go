package admission

import (
	"context"
	"errors"
)

// ErrBusy marks work that was turned away for lack of room, and may be tried again.
var ErrBusy = errors.New("this node is busy")

// Account is one request's share of a budget of memory, which it keeps until it ends. Only the goroutine of its turn may use it.
type Account interface {
	// Charge takes memory that the work cannot do without.
	Charge(bytes int) error
	// Received pays for replies, and for what will be made of them. So a request that only waits holds next to nothing.
	Received(bytes int) error
	// InTheWay reports whether it holds much, and others lack room.
	InTheWay() bool
	// Wanted reports whether another request has just been denied memory that this one should give up if it is idle.
	Wanted() bool
}

type accountKey struct{}

// WithAccount has work that is given ctx pay for its memory.
func WithAccount(ctx context.Context, a Account) context.Context {
	return context.WithValue(ctx, accountKey{}, a)
}

// AccountOf returns nil if ctx has no budget.
func AccountOf(ctx context.Context) Account {
	a, _ := ctx.Value(accountKey{}).(Account)
	return a
}

// Charge takes memory until the work ends. It never fails if ctx has no budget.
func Charge(ctx context.Context, bytes int) error {
	if a := AccountOf(ctx); a != nil {
		return a.Charge(bytes)
	}
	return nil
}
