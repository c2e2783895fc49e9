package admission

import "context"

type spareKey struct{}

// Spare lends memory that the work can do without, and reports whether it had room. Negative bytes are given back.
// Only the work's own goroutine may call it.
type Spare func(bytes int) bool

// WithSpare has work that is given ctx borrow from spare.
func WithSpare(ctx context.Context, spare Spare) context.Context {
	return context.WithValue(ctx, spareKey{}, spare)
}

// SpareOf always has room if ctx has no budget.
func SpareOf(ctx context.Context) Spare {
	if spare, ok := ctx.Value(spareKey{}).(Spare); ok {
		return spare
	}
	return func(int) bool { return true }
}

type chargeKey struct{}

// WithCharge has work that is given ctx pay charge for the memory that it cannot do without. Only the work's own goroutine may.
func WithCharge(ctx context.Context, charge func(bytes int) error) context.Context {
	return context.WithValue(ctx, chargeKey{}, charge)
}

// Charge takes memory until the work ends. It never fails if ctx has no budget.
func Charge(ctx context.Context, bytes int) error {
	if charge, ok := ctx.Value(chargeKey{}).(func(int) error); ok {
		return charge(bytes)
	}
	return nil
}
