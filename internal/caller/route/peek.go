package route

import (
	"time"

	"meterline/internal/points/keys"
)

// With no guess, a meter's query takes four round trips: two scans, one after the other, and a read check
// inside each. So beside its scan of the directory it sends a peek, which makes no check and is back a
// round trip sooner. What that finds is only a guess. It costs a call, which pays where trips are long.
const (
	peekFrom = time.Millisecond
	// A client's first calls also wait for their connections, and so overstate a trip.
	peekAfterMisses = 16
)

func (r *Router) peeks() bool {
	r.guesses.mu.Lock()
	missed := r.guesses.missed
	r.guesses.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	return missed >= peekAfterMisses && r.nearest >= peekFrom
}

// beginPeek is for a query of one meter. Those of a list wait together.
func (m *meterRead) beginPeek() {
	if q := m.query; len(m.guess.feeders) == 0 && q.census == nil && len(q.meters)+len(q.reads) == 0 && q.router.peeks() {
		span := keys.Directory(m.meter)
		m.peek = &leg{env: &m.query.env, selection: keys.All(span), start: span.Start, brief: true, unchecked: true}
	}
}

// stepPeek gives up at any trouble, since the directory's own scan goes on.
func (m *meterRead) stepPeek() {
	l := m.peek
	if l == nil {
		return
	}
	if _, err := l.step(); err == nil && len(l.frames) == 0 && !l.fetched() && len(l.complaints) == 0 {
		return
	}
	for i := range l.frames {
		for entries := l.frames[i].blocks(); len(m.cursors) < maxGuess && entries.next(); {
			m.fetch(listedFeeder(entries.series))
		}
	}
	m.endPeek()
}

func (m *meterRead) endPeek() {
	if m.peek != nil {
		m.peek.reset()
		m.peek = nil
	}
}
