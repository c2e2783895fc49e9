package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/node/tree"
	"meterline/internal/storage/vfs"
)

// The node never applies the split, since it loses its seat in the left half first. Two real losses are within the promise.
func TestANodeThatMissedASplitIsNoEmptyDiskInTheRightHalf(t *testing.T) {
	t.Parallel()
	for name, seatedAgain := range map[string]bool{"with a tombstone in the left": false, "with a new seat in the left": true} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				w.holdDice(true)
				heir := w.spare()
				r := w.settled(pointsRange)
				absent := r.witnesses[0]
				absent.stop(true)
				w.insist(pointsRange, "a split", (*target).split)
				right := w.rightOf(r)
				w.replace(pointsRange, absent, heir, false)
				w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
					e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return to == absent && m.Range == right })
					return false
				}
				absent.start()
				w.until("it gives up its seat", func() bool { return !slices.Contains(absent.node.Seats.Ranges(), pointsRange) })
				if seatedAgain {
					w.replace(pointsRange, heir, absent, false)
				}
				w.runFor(2 * time.Second)
				w.blackout()
				for _, m := range r.keepers {
					m.disk, m.lost = vfs.NewMemory(), true
				}
				w.heal()
				w.requireService("after a blackout and two empty disks")
			})
		})
	}
}

// Only a witness hears that the split is committed. The keepers learn it from that one once they stand for election.
func TestASplitCommittedOnHearsayStartsItsRightHalf(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		applied := func() bool {
			route, _ := r.leader.node.Seats.Route(pointsRange)
			return route.Span != r.Span
		}
		r.leader.trap = &trap{sprung: applied, lastHeardBy: r.witnesses[0], then: func() { r.witnesses[1].stop(true) }}
		w.insist(pointsRange, "a split", (*target).split)
		w.until("the leader dies", func() bool { return r.leader.process == nil })
		w.runFor(failoverLimit)
		w.requireService("with two machines lost")
	})
}

// The split is on every disk and committed on none when the power fails. Two machines are lost again before it is.
func TestASplitInARecoveredLogStartsItsRightHalf(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		w.insist(pointsRange, "a split", (*target).split)
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool { return to == r.leader && len(e.Seats) > 0 }
		w.runFor(200 * time.Millisecond)
		w.blackout()
		w.withholdAll(replica.KindRaft)
		startAll(w.machines)
		w.until("every seat is cleared", func() bool {
			return !slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.node.Seats.Cleared() })
		})
		for _, m := range r.witnesses {
			m.stop(true)
		}
		w.weather.withhold = nil
		w.runFor(failoverLimit)
		w.rightOf(r)
		w.requireService("with two machines lost")
	})
}

// absence is how a node misses a split.
type absence struct {
	clean, replaced bool
	writes          int
	// newsAfter is how long the right half takes to reach the node once it is back.
	newsAfter time.Duration
	// searchesWait holds up the tree's answers as long.
	searchesWait bool
}

// clearedTooSoon says if the node is cleared without its seat in the right half.
func (a absence) clearedTooSoon(w *world) error {
	w.holdDice(true)
	heir := w.spare()
	w.holdDice(true)
	r := w.settled(pointsRange)
	absent := r.witnesses[0]
	if a.clean {
		w.stopCleanly(absent)
	} else {
		absent.stop(true)
	}
	w.insist(pointsRange, "a split", (*target).split)
	right := w.rightOf(r)
	if a.replaced {
		w.replace(pointsRange, absent, heir, false)
	}
	w.writeTimes(a.writes)
	w.runFor(3 * time.Second)
	w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
		e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool {
			return to == absent && w.now < absent.began+a.newsAfter && (m.Range == right || m.Kind == replica.KindAppend && m.Range == pointsRange)
		})
		e.Tree = slices.DeleteFunc(e.Tree, func(m *tree.Message) bool {
			return a.searchesWait && to == absent && w.now < absent.began+a.newsAfter && m.Answer != nil
		})
		return false
	}
	absent.start()
	if w.until("it is cleared", absent.node.Cleared); !absent.serves(right) {
		return fmt.Errorf("%s is cleared, but does not run its seat in range %s", absent, right)
	}
	return nil
}

func TestANodeIsNotClearedBeforeTheSeatsThatWereSplitOffWhileItWasAway(t *testing.T) {
	t.Parallel()
	for name, a := range map[string]absence{
		"after a crash, by a snapshot":      {writes: 100},
		"after a clean stop, by a snapshot": {clean: true, writes: 100},
		"after a clean stop, by the log":    {clean: true},
		"with no seat left in the left":     {replaced: true},
	} {
		a.newsAfter = time.Second
		t.Run(name, func(t *testing.T) { script(t, func(w *world) { w.complain(a.clearedTooSoon(w)) }) })
	}
}

func TestANodeIsNotClearedWhileItsSearchForARightHalfIsHeldUp(t *testing.T) {
	script(t, func(w *world) {
		w.complain(absence{replaced: true, newsAfter: 10 * time.Second, searchesWait: true}.clearedTooSoon(w))
	})
}

func TestANodeIsNotClearedWhileNewsOfARightHalfIsHeldUp(t *testing.T) {
	script(t, func(w *world) { w.complain(absence{replaced: true, newsAfter: 10 * time.Second}.clearedTooSoon(w)) })
}
