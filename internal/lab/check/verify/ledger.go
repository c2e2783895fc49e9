package verify

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meterline/internal/lab/check/history"
)

// ledger is every state that each reading and exchange of a billing run has had. It has an account for each meter and channel.
type ledger map[accountName]*account

type accountName struct{ meter, channel string }

type account struct {
	accountName
	// readings go by time, and so do exchanges, but by that of the reading which follows.
	readings  map[int64]*states[filing]
	times     []int64
	exchanges map[int64]*states[exchange]
	// declared has the exchanges again, apart for each feeder that was named.
	declared map[feederStep]*states[exchange]
	// feeders are all that it has been sent under.
	feeders []string
}

type feederStep struct {
	feeder string
	to     int64
}

// filing is a stored reading. It has no feeders while it is absent. They are in order, with the empty one last.
type filing struct {
	feeders []string
	value   float64
}

func (f filing) Equal(g filing) bool { return f.value == g.value && slices.Equal(f.feeders, g.feeders) }

// exchange is zero while none is declared.
type exchange struct{ final, initial float64 }

func (e exchange) Equal(f exchange) bool { return e == f }

// states is what one thing has been, in order. Before the first it was the zero value.
type states[T interface{ Equal(T) bool }] []stage[T]

type stage[T any] struct {
	is T
	// It may hold once the first call for it has begun. Once one is acknowledged, no earlier state does.
	begun, acknowledged time.Duration
}

func (s *states[T]) last() (is T) {
	if n := len(*s); n > 0 {
		is = (*s)[n-1].is
	}
	return is
}

// set takes calls in their order.
func (s *states[T]) set(is T, call history.Call) {
	if len(*s) == 0 || !s.last().Equal(is) {
		*s = append(*s, stage[T]{is, call.Start, never})
	}
	if last := &(*s)[len(*s)-1]; call.Outcome == history.Acknowledged {
		last.acknowledged = min(last.acknowledged, call.End)
	}
}

// during returns the states that a read may see, of which there is at least one. s may be nil.
func (s *states[T]) during(read history.Call) []T {
	seen := make([]T, 1)
	if s == nil {
		return seen
	}
	for _, next := range *s {
		if next.acknowledged < read.Start {
			seen = seen[:0]
		}
		if next.begun <= read.End {
			seen = append(seen, next.is)
		}
	}
	return seen
}

func entry[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}

func (l ledger) account(s history.Series) *account {
	a := entry(l, accountName{s.Meter, s.Channel})
	if a.readings == nil {
		*a = account{accountName: accountName{s.Meter, s.Channel}, readings: map[int64]*states[filing]{}}
		a.exchanges, a.declared = map[int64]*states[exchange]{}, map[feederStep]*states[exchange]{}
	}
	return a
}

// write files readings under a feeder. They leave the empty one, and take the new value on all others.
// It returns how many stored readings have changed feeders.
func (l ledger) write(call history.Call, run history.Run) (refiled int) {
	a := l.account(run.Series)
	if !slices.Contains(a.feeders, run.Feeder) {
		a.feeders = append(a.feeders, run.Feeder)
	}
	for i, t := range run.Times {
		reading := entry(a.readings, t)
		feeders := reading.last().feeders
		if len(feeders) == 0 || run.Feeder != "" && !slices.Contains(feeders, run.Feeder) {
			refiled += min(len(feeders), 1)
			feeders = append(without(feeders, ""), run.Feeder)
			slices.SortFunc(feeders, compareIDs)
		}
		reading.set(filing{feeders, run.Values[i]}, call)
	}
	return refiled
}

// erase takes a delete of one meter under one feeder.
func (l ledger) erase(e *history.Erasure) (refiled int) {
	for _, channel := range []string{history.Register, history.Load} {
		for t, reading := range l.account(history.Series{Meter: e.Query.Meters[0], Channel: channel}).readings {
			if was := reading.last(); e.Query.From <= t && t < e.Query.To {
				left := without(was.feeders, e.Query.FirstFeeder)
				refiled += len(was.feeders) - len(left)
				reading.set(filing{left, was.value}, e.Call)
			}
		}
	}
	return refiled
}

func (l ledger) exchange(e *history.Exchange) {
	is := exchange{e.Final, e.Initial}
	if e.Withdraw {
		is = exchange{}
	}
	const step = int64(history.BillingStep)
	a, to := l.account(e.Series), bucketOf(e.Time, step)+step
	entry(a.exchanges, to).set(is, e.Call)
	entry(a.declared, feederStep{e.Feeder, to}).set(is, e.Call)
}

func without(feeders []string, feeder string) []string {
	return slices.DeleteFunc(slices.Clone(feeders), func(f string) bool { return f == feeder })
}

// index must follow the last write.
func (l ledger) index() {
	for _, a := range l {
		a.times = slices.Sorted(maps.Keys(a.readings))
	}
}

// selected lists the accounts that a query may have rows of.
func (l ledger) selected(q history.Query) (found []*account) {
	for _, a := range l {
		if slices.ContainsFunc(a.feeders, func(feeder string) bool {
			return selects(q, history.Series{Feeder: feeder, Meter: a.meter, Channel: a.channel})
		}) {
			found = append(found, a)
		}
	}
	slices.SortFunc(found, func(a, b *account) int {
		return cmp.Or(compareIDs(a.meter, b.meter), cmp.Compare(a.channel, b.channel))
	})
	return found
}
