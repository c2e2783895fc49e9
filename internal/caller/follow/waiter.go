package follow

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"meterline/internal/points/keys"
)

// Round numbers read checks in the order in which they were sent for.
type Round uint64

// Waiter is a query that waits for a copy to be checked.
type Waiter struct {
	// One of Feeder and Meter is set.
	Feeder, Meter string
	From          int64
	// Wake must not block.
	Wake func()

	// after is the last round that was sent for before it came.
	after Round
	// span is a meter's keys.
	span keys.Span
	// lookUp is its entries in the directory, unless its range is expected to vouch for it. It is checked once they show one feeder.
	lookUp *Part
	// bound, if set, is the only copy that may answer.
	bound   *Copy
	feeder  *feeder
	table   *Table
	decided atomic.Bool
	left    atomic.Bool
	// released is for a stray.
	released atomic.Bool
	// decidedAt is set before decided.
	joinedAt, decidedAt time.Duration
	refused             bool
}

// Refused reports whether Join or Rejoin turned it away for want of CPU. The plain way would take more.
func (w *Waiter) Refused() bool { return w.refused }

// Resumed says that a query, whose caller was waiting for it, has got a core to read its copy.
func (s *Shelf) Resumed(now time.Duration, w *Waiter) { s.strain.note(max(now-w.decidedAt, 0)) }

// Leave says that the query waits no longer, so that no call is made for it.
func (w *Waiter) Leave() { w.left.Store(true) }

func (w *Waiter) beginLookUp() { w.lookUp = &Part{Span: keys.Directory(w.Meter)} }

// lacks reports whether the query needs a part, which has had no check since it came.
func (w *Waiter) lacks(p *Part) bool {
	return p.Checked <= w.after && (w.Meter == "" || p.Span.Overlaps(w.span))
}

// Span returns the keys that the copy is to answer for.
func (w *Waiter) Span() keys.Span { return cmp.Or(w.span, allPoints) }

var allPoints = keys.Space(keys.SpacePoints)

// Outcome returns the points that may answer, or nil if the query must go the plain way.
func (w *Waiter) Outcome() (t *Table, decided bool) {
	if !w.decided.Load() {
		return nil, false
	}
	return w.table, true
}

// Join reports whether a query that has just begun is to wait for a copy.
func (s *Shelf) Join(now time.Duration, w *Waiter) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.Meter != "" {
		return s.join(now, w, s.index.find(w.Meter))
	}
	f := s.feeders[w.Feeder]
	if !f.serves(w.From) && !f.awaits(w.From) {
		f = s.miss(now, w.Feeder, w.From, false)
	}
	return s.join(now, w, f)
}

// Rejoin is Join for a query that has been turned away before, and so adds no heat.
func (s *Shelf) Rejoin(now time.Duration, w *Waiter) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.Meter != "" {
		return s.join(now, w, s.index.find(w.Meter))
	}
	return s.join(now, w, s.feeders[w.Feeder])
}

// JoinAll is Join for a query of several feeders, whose copies must all be there at this moment. No other copies will answer it.
// For a second round of checks, it takes the waiters of the first, and the copies must still be theirs.
func (s *Shelf) JoinAll(now time.Duration, waiters, earlier []Waiter) (joined bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	joined = true
	for i := range waiters {
		w := &waiters[i]
		f := s.feeders[w.Feeder]
		if f.serves(w.From) && (earlier == nil || earlier[i].bound == f.copy) {
			w.bound = f.copy
		} else if joined = false; earlier == nil && !f.awaits(w.From) {
			s.miss(now, w.Feeder, w.From, false)
		}
	}
	for i := 0; joined && i < len(waiters); i++ {
		joined = s.join(now, &waiters[i], s.feeders[waiters[i].Feeder])
	}
	return joined
}

func (s *Shelf) join(now time.Duration, w *Waiter, f *feeder) bool {
	if !f.serves(w.From) && !f.awaits(w.From) || now < f.restUntil {
		return false
	}
	if w.refused = s.jam.refuses(now, s.crowd.waiting, f) || s.strain.refuses(now); w.refused {
		return false
	}
	w.joinedAt = now
	w.after, f.waiters, f.usedAt, f.asked = s.round, append(f.waiters, w), now, min(f.asked, w.From)
	if !f.serves(w.From) {
		f.fill.awaited++
	}
	if w.Meter != "" {
		if w.span, w.feeder = keys.Meter(f.name, w.Meter), f; !f.vouched {
			w.beginLookUp()
		}
		f.worth.add(now, meterWorth)
	} else {
		f.worth.add(now, feederWorth)
	}
	if !f.awaited {
		f.awaited, s.awaited = true, append(s.awaited, f)
	}
	if s.crowd.join() {
		s.wake()
	}
	return true
}

// settle decides for the waiters that have had their check, or that no copy will serve.
func (s *Shelf) settle(f *feeder) {
	f.waiters = slices.DeleteFunc(f.waiters, func(w *Waiter) bool {
		switch {
		case s.dismiss(w):
		case f.serves(w.From) && !slices.ContainsFunc(f.copy.Parts, w.lacks):
			if w.Meter == "" || w.lookUp != nil && w.lookUp.Checked > 0 || f.copy.hasAllOf(w.Meter, w.span) {
				s.decide(w, f.copy)
			} else if w.lookUp == nil {
				s.decide(w, nil)
			}
		case !f.serves(w.From) && !f.awaits(w.From):
			s.decide(w, nil)
		}
		return w.decided.Load()
	})
	if f.copy == nil && f.fill == nil && s.feeders[f.name] == f {
		s.demand.follow(f.name, -1)
		delete(s.feeders, f.name)
		s.all = slices.DeleteFunc(s.all, func(other *feeder) bool { return other == f })
	}
}

// decide must be followed by unlock.
func (s *Shelf) decide(w *Waiter, c *Copy) {
	if s.end(w, c) {
		s.woken = append(s.woken, w)
	}
}

// dismiss ends the wait of a query that has left, and reports whether the wait is over.
func (s *Shelf) dismiss(w *Waiter) bool {
	if w.left.Load() {
		s.end(w, nil)
	}
	return w.decided.Load()
}

// end reports false if the wait had ended before.
func (s *Shelf) end(w *Waiter, c *Copy) bool {
	if w.decided.Load() {
		return false
	}
	if w.bound != nil && c != w.bound {
		c = nil
	}
	if w.table, w.decidedAt = c.table(), s.settledAt; c == nil {
		s.stats.Detours++
	}
	w.decided.Store(true)
	s.crowd.leave()
	return true
}

// unlock releases mu, and then wakes the queries that have been decided. It is for the goroutine that makes the calls.
func (s *Shelf) unlock() {
	s.mu.Unlock()
	for _, w := range s.woken {
		w.Wake()
	}
	clear(s.woken)
	s.woken = s.woken[:0]
}

// Rest sends a copy's queries the plain way for a while, since that can search, retry and explain.
// It is for faults alone. The plain way costs far more, so it would keep up an overload.
func (s *Shelf) Rest(now time.Duration, c *Copy) {
	s.mu.Lock()
	defer s.unlock()
	if f := s.holder(c); f != nil {
		for _, w := range f.waiters {
			s.decide(w, nil)
		}
		f.waiters, f.restUntil = nil, now+restFor
	}
}
