package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/replica"
	"meterline/internal/vfs"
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

func TestANodeIsNotClearedBeforeTheSeatsThatWereSplitOffWhileItWasAway(t *testing.T) {
	t.Parallel()
	crash, stop := func(_ *world, m *machine) { m.stop(true) }, func(w *world, m *machine) { w.stopCleanly(m) }
	for name, story := range map[string]struct {
		stop     func(*world, *machine)
		writes   int
		replaced bool
	}{
		"after a crash, by a snapshot":      {crash, 100, false},
		"after a clean stop, by a snapshot": {stop, 100, false},
		"after a clean stop, by the log":    {stop, 0, false},
		"with no seat left in the left":     {crash, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				w.holdDice(true)
				heir := w.spare()
				w.holdDice(true)
				r := w.settled(pointsRange)
				absent := r.witnesses[0]
				story.stop(w, absent)
				w.insist(pointsRange, "a split", (*target).split)
				right := w.rightOf(r)
				if story.replaced {
					w.replace(pointsRange, absent, heir, false)
				}
				w.writeTimes(story.writes)
				w.runFor(3 * time.Second)
				// Nothing says in what order the ranges reach it.
				w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
					e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool {
						return to == absent && w.now < absent.began+time.Second && (m.Range == right || m.Kind == replica.KindAppend && m.Range == pointsRange)
					})
					return false
				}
				absent.start()
				w.until("it is cleared", absent.node.Cleared)
				if !absent.serves(right) {
					w.failf("%s is cleared, but does not run its seat in range %s", absent, right)
				}
			})
		})
	}
}
