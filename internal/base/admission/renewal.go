package admission

import (
	"context"
	"time"
)

// renewable is a context with a deadline, for work that may have more time as long as it makes progress.
// A context's deadline never changes, so each renewal makes a successor. A context that is derived from one is not renewable.
type renewable struct {
	context.Context
	terms *terms
}

// terms is what a renewable shares with its successors. It is for one goroutine at a time.
type terms struct {
	outer  context.Context
	period time.Duration
	latest context.Context
	cancel context.CancelFunc
}

// WithRenewableDeadline is context.WithDeadline, but Renew can put the deadline off until a period from then.
func WithRenewableDeadline(outer context.Context, deadline time.Time, period time.Duration) (context.Context, context.CancelFunc) {
	t := &terms{outer: outer, period: period}
	t.begin(deadline)
	return t.latest, func() { t.cancel() }
}

func (t *terms) begin(deadline time.Time) {
	ctx, cancel := context.WithDeadline(t.outer, deadline)
	t.latest, t.cancel = renewable{ctx, t}, cancel
}

// IsRenewable reports whether a context has come from WithRenewableDeadline.
func IsRenewable(ctx context.Context) bool {
	_, ok := ctx.(renewable)
	return ok
}

// Latest returns the context that has taken the place of one, or else that one.
func Latest(ctx context.Context) context.Context {
	if r, ok := ctx.(renewable); ok {
		return r.terms.latest
	}
	return ctx
}

// Renew is for work that has just made progress. It returns the Latest context, and ends any that it replaces.
// Time that has run out is not renewed: this process may have been paused, and whoever wanted the work have given it up.
func Renew(ctx context.Context) context.Context {
	r, ok := ctx.(renewable)
	if !ok {
		return ctx
	}
	t, now := r.terms, time.Now()
	if deadline, _ := t.latest.Deadline(); t.latest.Err() == nil && now.Before(deadline) && now.Add(t.period).After(deadline) {
		t.cancel()
		t.begin(now.Add(t.period))
	}
	return t.latest
}
