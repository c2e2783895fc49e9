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

// Every other disk has lately stalled, so the new leader looks for anyone to take the lead.
func TestTheLeadDoesNotGoBackToAJammedMachine(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		w.jamUntilItResigns(r)
		w.until("another leads", func() bool {
			heir := w.aimAt(pointsRange)
			return heir != nil && heir.leader != r.leader
		})
		clear(w.weather.jammed) // so that it catches up; a follower cannot tell whether a jam has ended
		w.runFor(time.Second)
		for _, m := range w.running() {
			if m != r.leader {
				m.stalledUntil = w.now + 4*time.Second
			}
		}
		w.clients[0].write(w.spread(), func(error) {})
		if w.runUntil(10*time.Second, func() bool { return r.leader.leads(r) }) {
			w.failf("%s leads again", r.leader)
		}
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
		m, loyal := r.witnesses[0], false
		trusts := func() bool {
			route, _ := m.node.Seats.Route(r.ID)
			return route.Leader == r.seatOf(r.leader)
		}
		w.asSoonAs(func() bool { return !trusts() }, func() {
			m.now(func() { m.node.Receive(m.clock(), late[m]) })
			loyal = trusts()
		})
		w.jamUntilItResigns(r)
		if w.runFor(time.Second); loyal {
			w.failf("%s took %s for the leader again", m, r.leader)
		}
	})
}
