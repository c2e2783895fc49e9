package auth

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meterline/internal/wire/protocol"
)

// limits bound a token's queries at one node or gateway. Zero is no bound.
type limits struct {
	// queries is how many may run at once, and time how long each may.
	queries int
	time    time.Duration
}

// quota is some limits in use. places has an element for each query that runs.
type quota struct {
	limits
	places chan struct{}
}

func (g *grant) limit(l limits) {
	if l != (limits{}) {
		g.quota.Store(&quota{l, make(chan struct{}, l.queries)})
	}
}

// takeLimitsOf holds for the queries that begin from now on. If nothing changes, those that run still count.
func (g *grant) takeLimitsOf(other *grant) {
	if old, next := g.quota.Load(), other.quota.Load(); old == nil || next == nil || old.limits != next.limits {
		g.quota.Store(next)
	}
}

// MayCall keeps a token with limits from reading the keepers itself, since none of them sees a whole query.
func (g *grant) MayCall(method uint8) error {
	if (method == protocol.MethodScan || method == protocol.MethodPin || method == protocol.MethodFollow) && g.quota.Load() != nil {
		return errors.New("this token has limits, so it may query only over HTTP, or in SQL at a gateway")
	}
	return g.Right.MayCall(method)
}

// Allotment is what a token's limits give one query.
type Allotment struct {
	// Time is how long it may run, unless that is zero.
	Time   time.Duration
	places chan struct{}
}

// Allot waits, for at most patience, until the token that ctx came with may begin another query.
func Allot(ctx context.Context, patience time.Duration) (Allotment, error) {
	q := grantIn(ctx).quota.Load()
	if q == nil {
		return Allotment{}, nil
	} else if q.queries == 0 {
		return Allotment{Time: q.time}, nil
	}
	select {
	case q.places <- struct{}{}:
		return Allotment{q.time, q.places}, nil
	case <-time.After(patience):
		return Allotment{}, fmt.Errorf("the token is at its limit of %d queries at once; try again when one has ended", q.queries)
	case <-ctx.Done():
		return Allotment{}, context.Cause(ctx)
	}
}

// Return lets the token's next query begin.
func (a Allotment) Return() {
	if a.places != nil {
		<-a.places
	}
}
