package read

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

// beginPeek is for a query of one meter. Those of a list wait together.
func (m *meterRead) beginPeek() {
	if q := m.query; len(m.guess.feeders) == 0 && q.sharing == nil && len(q.meters)+len(q.reads) == 0 && q.reader.peeks() {
		m.peek = q.NewPeek(keys.Directory(m.meter))
	}
}

func (r *Reader) peeks() bool {
	r.guesses.mu.Lock()
	missed := r.guesses.missed
	r.guesses.mu.Unlock()
	return missed >= peekAfterMisses && r.router.LeastTrip() >= peekFrom
}

// stepPeek ends it at any trouble, since the directory's own scan goes on.
func (m *meterRead) stepPeek() {
	if m.peek == nil || !m.peek.Step() {
		return
	}
	m.peek.Series(func(entry []byte) bool {
		if len(m.cursors) >= maxGuess {
			return false
		}
		m.fetch(listedFeeder(entry))
		return true
	})
	m.endPeek()
}

func (m *meterRead) endPeek() {
	if m.peek != nil {
		m.peek.Close()
		m.peek = nil
	}
}
