package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/node/replica"
)

func shortLogs(w *world) {
	calm(w)
	w.shape.tuning.MaxLogBytes, w.shape.think = 32<<10, 50*time.Millisecond
}

// requireRisingFloor fails unless the range's floor passes all that it has logged so far.
func (w *world) requireRisingFloor() {
	r := w.aimAt(pointsRange)
	last := r.leader.node.Log.Group(pointsRange).Last().Index
	w.underLoad(func() {
		w.until("the floor rises", func() bool {
			route, _ := r.leader.node.Seats.Route(pointsRange)
			return route.Floor >= last
		})
	})
}

func (w *world) awaitProblem(words string) {
	w.insist(pointsRange, "the status says "+words, func(r *target) bool {
		return r.order(func(led *replica.LedRange) bool { return strings.Contains(led.Stats.Problem, words) })
	})
}

func TestLostReportsAreNotBlamedOnARestart(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		unheard := w.settled(pointsRange).witnesses[0]
		w.weather.withhold = func(from, _ *machine, e *node.Envelope) bool {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return from == unheard && m.Kind == replica.KindReport })
			return false
		}
		w.awaitProblem("no report from " + unheard.self.Name)
	})
}

func TestAKeeperThatFlushesTooSlowlyIsReplaced(t *testing.T) {
	tellShaped(t, shortLogs, func(w *world) {
		w.holdDice(true) // or a move for balance may relieve the slow keeper before the log fills
		slow := w.settled(pointsRange).keepers[0]
		slow.flushLag = 5 * time.Minute
		w.underLoad(func() {
			w.awaitProblem(slow.self.Name + " is slow")
			w.runFor(10 * time.Second)
		})
		w.requireRisingFloor()
	})
}

func TestAKeeperThatCrashesAfterEachStartIsReplaced(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.policy.RepairAfter = 10 * time.Second
	}, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		crashing := r.keepers[0]
		promoted := func() bool {
			now := w.aimAt(pointsRange)
			return now != nil && slices.ContainsFunc(r.witnesses, func(m *machine) bool { return m == now.leader || slices.Contains(now.keepers, m) })
		}
		for starts := 0; !promoted(); starts++ {
			if starts == 12 {
				w.failf("no other keeper stands in for %s", crashing)
			}
			crashing.stop(true)
			w.runFor(3 * time.Second)
			crashing.start()
			w.runFor(time.Second)
		}
	})
}

func TestBothWitnessesTakeOverFromAFullKeeperAndADeadOne(t *testing.T) {
	tellShaped(t, shortLogs, func(w *world) {
		r := w.settled(pointsRange)
		r.keepers[0].fillDisk()
		r.keepers[1].stop(true)
		w.underLoad(func() { w.runFor(30 * time.Second) })
		w.requireRisingFloor()
	})
}

func (w *world) requireUnpinnedLog(left *target) {
	w.insist(w.rightOf(left), "the right half's floor passes the split", func(right *target) bool {
		return right.order(func(led *replica.LedRange) bool { return !led.PinsLog })
	})
}

// The left half's log fills while it waits, however quiet the right half is.
func TestARightHalfDoesNotWaitForAKeeperThatMissedTheSplit(t *testing.T) {
	script(t, func(w *world) {
		w.runFor(2 * time.Second)
		r := w.settled(pointsRange)
		r.keepers[0].stop(true)
		w.insist(pointsRange, "a split", (*target).split)
		w.requireUnpinnedLog(r)
	})
}

// The full keeper never applies the split, so the right half has only two that can flush until its last witness joins them.
func TestARightHalfReplacesAFullKeeperAndADeadOne(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.settled(pointsRange)
		r.keepers[0].fillDisk()
		w.insist(pointsRange, "a split", (*target).split)
		r.keepers[1].stop(true)
		w.requireUnpinnedLog(r)
	})
}
