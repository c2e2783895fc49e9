package peers

import (
	"slices"
	"time"
)

// slowerBy is how many times its peers' round trips a node's own must be for it to count as slow.
const slowerBy = 4

// pace compares a node with its peers. If it is far slower than they are to each other,
// the fault is its own. If all are slow, passing on a lead would only cost time.
type pace struct {
	// trip is the median round trip to its peers.
	trip time.Duration
	// fineAt is when it last kept up.
	fineAt, slowUntil time.Duration
}

func (c *pace) judge(t *Table) {
	var own, theirs []time.Duration
	for _, p := range t.sorted {
		if p.watched && p.answers {
			own, theirs = append(own, p.trip), append(theirs, p.usualTrip)
		}
	}
	// A hiccup is forgiven, and the others have a round trip in which to say that they are slow too.
	if c.trip = median(own); c.trip <= slowerBy*median(theirs)+t.interval/2 {
		c.fineAt = t.ran
	} else if t.ran-c.fineAt > t.patience()+c.trip {
		c.slowUntil = t.now + stallMemory
	}
}

func median(of []time.Duration) time.Duration {
	if slices.Sort(of); len(of) == 0 {
		return 0
	}
	return of[(len(of)-1)/2]
}

// Lag returns what a node says of itself.
func (t *Table) Lag(name string) Lag {
	switch p := t.byName[name]; {
	case p != nil:
		return p.lag
	case name != t.self.Name:
	case t.now < t.pace.slowUntil: // a node that seldom runs finds its syncs slow too
		return SlowToAnswer
	case t.now < t.disk.slowUntil:
		return SlowToSync
	}
	return KeepsUp
}

// Slow reports whether a node has any Lag.
func (t *Table) Slow(name string) bool { return t.Lag(name) != KeepsUp }
