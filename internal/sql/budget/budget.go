// Package budget holds a statement's work to its context: its cancelling, its turn at a core and its account of memory.
package budget

import (
	"context"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/sql/sqlerr"
)

// MaxBytes bounds what a statement holds at once.
const MaxBytes = 256 << 20

// Budget is for one goroutine. Its methods fail as package sqlerr says.
type Budget struct {
	ctx                 context.Context
	turn                *admission.Turn
	work, held, charged int
}

// New returns the budget of work that has been given ctx.
func New(ctx context.Context) *Budget { return &Budget{ctx: ctx, turn: admission.TurnOf(ctx)} }

// Step is for each loop to call, with the bytes that the step goes through. Now and then it lets other work have the core, and checks.
func (b *Budget) Step(bytes int) {
	const leastBytes, betweenChecks = 64, 16 << 10
	if b.work += leastBytes + bytes; b.work >= betweenChecks {
		b.work = 0
		b.turn.Yield()
		b.Check()
	}
}

// Check ends a statement whose context has ended.
func (b *Budget) Check() {
	if b.ctx.Err() != nil {
		panic(sqlerr.From(sqlerr.Canceled, context.Cause(b.ctx)))
	}
}

// Hold takes memory or, if bytes is negative, frees some for the statement's later use.
func (b *Budget) Hold(bytes int) {
	const unit = 128 << 10
	if b.held += bytes; bytes <= 0 {
		return
	} else if b.held > MaxBytes {
		panic(sqlerr.New(sqlerr.PastLimit, "the statement needs more than the limit of %d MiB; narrow it, or see with EXPLAIN what the keepers cannot sort or group for it", MaxBytes>>20))
	}
	if more := b.held - b.charged; more > unit {
		b.Charge(more)
		b.charged = b.held
	}
}

// Held returns the sum of what Hold was given.
func (b *Budget) Held() int { return b.held }

// Charge takes memory that does not count toward MaxBytes.
func (b *Budget) Charge(bytes int) {
	if err := admission.Charge(b.ctx, bytes); err != nil {
		b.Check()
		panic(sqlerr.From(sqlerr.Busy, err))
	}
}

// Patience is how long a statement may wait while others lack its memory.
const Patience = 3500 * time.Millisecond

// Await receives from a channel, without a core. It ends the statement if its context ends, or if others need what it holds.
func Await[T any](b *Budget, from <-chan T) (received T) {
	const poll = 50 * time.Millisecond
	account, wanted := admission.AccountOf(b.ctx), false
	b.turn.Aside(func() {
		timer := time.NewTimer(Patience)
		defer timer.Stop()
		for !wanted {
			select {
			case received = <-from:
				return
			case <-b.ctx.Done():
				return
			case <-timer.C:
				wanted = account != nil && account.Wanted()
				timer.Reset(poll)
			}
		}
	})
	if b.Check(); wanted {
		panic(sqlerr.New(sqlerr.Busy, "the statement stood idle for over %v while others lacked the memory that it held; run it again", Patience))
	}
	return received
}
