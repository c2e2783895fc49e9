package sim

import (
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/replica"
)

func (m *machine) leads(r *target) bool {
	held, _ := m.node.Seats.Held(r.ID)
	return held.Leading
}

// jamUntilItResigns stops the leader's entries from reaching anyone.
func (w *world) jamUntilItResigns(r *target) {
	w.weather.jammed.part([]*machine{r.leader}, append(r.keepers, r.witnesses...))
	w.clients[0].write(w.spread(), func(error) {})
	w.until("the leader resigns", func() bool { return !r.leader.leads(r) })
}

// A new leader whose disk has lately stalled wants to pass the lead on, and all the others are draining.
func TestTheLeadDoesNotGoBackToAJammedMachine(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		w.jamUntilItResigns(r)
		var heir *target
		w.until("another leads", func() bool {
			heir = w.aimAt(pointsRange)
			return heir != nil && heir.leader != r.leader
		})
		for _, m := range w.running() {
			if m != r.leader {
				m.node.Seats.SetDraining(true)
			}
		}
		heir.leader.stalledUntil = w.now + 2*time.Second
		w.underLoad(func() {
			if w.runUntil(10*time.Second, func() bool { return r.leader.leads(r) }) {
				w.failf("%s leads again", r.leader)
			}
		})
	})
}

func TestALateHeartbeatRenewsNoLoyaltyToALeaderThatHasResigned(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		late := map[*machine]*node.Envelope{}
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			if from == r.leader && carries(e, replica.KindRaft) && r.leader.leads(r) {
				late[to] = e
			}
			return false
		}
		w.jamUntilItResigns(r)
		w.runFor(5 * time.Millisecond)
		for _, m := range append(r.keepers, r.witnesses...) {
			m.now(func() { m.node.Receive(m.clock(), late[m]) })
			if route, _ := m.node.Seats.Route(r.ID); route.Leader == r.seatOf(r.leader) {
				w.failf("%s still takes %s for the leader", m, r.leader)
			}
		}
	})
}
