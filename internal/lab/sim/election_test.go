package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/node/replica"
)

func TestSeatsThatStandAtOnceSplitNoVote(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		r.leader.stop(true)
		w.runFor(20 * time.Millisecond)
		// With the leader gone, a seat's first Raft message is a pre-vote.
		isPreVote := func(m replica.Message) bool { return m.Range == r.ID && m.Kind == replica.KindRaft }
		var held []func()
		standing := map[*machine]bool{}
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			if to != r.leader && from != r.leader && slices.ContainsFunc(e.Seats, isPreVote) {
				standing[from], held = true, append(held, func() { to.now(func() { to.node.Receive(to.clock(), e) }) })
				return true
			}
			return false
		}
		w.until("all seats stand", func() bool { return len(standing) == len(r.Seats)-1 })
		w.weather.withhold = nil
		for _, deliver := range held {
			deliver()
		}
		if !w.runUntil(200*time.Millisecond, func() bool { return slices.ContainsFunc(w.running(), func(m *machine) bool { return m.leads(r) }) }) {
			w.failf("no seat leads")
		}
	})
}
