package sim

import (
	"testing"
	"time"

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
