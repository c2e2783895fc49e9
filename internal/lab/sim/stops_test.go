package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
)

// terminate does what package server does on SIGTERM.
func (m *machine) terminate() {
	seats := m.node.Seats
	var within func(limit time.Duration, done func() bool, then func())
	within = func(limit time.Duration, done func() bool, then func()) {
		const step = replica.TickInterval / 5
		m.after(step, func() {
			if done() || limit <= 0 {
				m.w.after(0, then)
			} else {
				within(limit-step, done, then)
			}
		})
	}
	spared := func() bool {
		seats.BeginStop(m.clock())
		_, needed := seats.Needed()
		return !needed
	}
	within(15*time.Second, spared, func() {
		within(3*time.Second, func() bool { return len(seats.Led(m.clock())) == 0 }, func() {
			m.part(replica.TickInterval+2*m.w.shape.slowDisk, func() {})
		})
	})
}

func TestALeaderAndAnotherThatHandOverBesideADeadMachineResumeAtOnce(t *testing.T) {
	tell(t, func(w *world) {
		r := w.settled(pointsRange)
		others := append(r.keepers, r.witnesses...)
		in := w.rand.Perm(len(others))
		second, dead := others[in[0]], others[in[1]]
		var restarted time.Duration
		w.underLoad(func() {
			dead.stop(false)
			w.runFor(2 * time.Second)
			r.leader.terminate()
			second.terminate()
			w.until("both have stopped", func() bool { return r.leader.process == nil && second.process == nil })
			startAll([]*machine{r.leader, second})
			restarted = w.now
			w.runFor(time.Second)
		})
		w.runFor(restarted + failoverLimit - w.now)
		w.requireService("after two clean restarts")
	})
}

// A stop can wait for many seconds, and a node that has handed over its leads looks all the more inviting.
func TestANodeThatIsStoppingIsGivenNoSeat(t *testing.T) {
	tellShaped(t, func(w *world) { calm(w); w.shape.policy.MinSplitBytes = 2000 }, func(w *world) {
		w.underLoad(func() { w.until("there are many ranges", func() bool { return len(w.newestRoutes()) >= 8 }) })
		w.holdDice(true)
		stopping := w.spare()
		w.runFor(2 * time.Second) // so that the others have heard of it as it was before
		stopping.now(func() { stopping.node.Seats.BeginStop(stopping.clock()) })
		w.holdDice(false)
		seated := func(route cluster.Route) bool {
			seat, found := route.SeatOn(stopping.self.Name)
			return found && seat.Standing != cluster.Learner
		}
		if w.runUntil(15*time.Second, func() bool { return slices.ContainsFunc(w.newestRoutes(), seated) }) {
			w.failf("%s is given a seat while it stops", stopping)
		}
		stopping.stop(false)
		stopping.start()
		w.until("it gets one after its restart", func() bool { return slices.ContainsFunc(w.newestRoutes(), seated) })
	})
}
