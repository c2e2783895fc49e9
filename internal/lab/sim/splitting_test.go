package sim

import (
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/node/replica"
)

// Commits rest on a seat that would be slow to apply the split, so the right half would have no majority.
func TestASplitWaitsWhileCommitsRestOnASeatThatReplays(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.settled(pointsRange)
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			return from == r.leader && (to == r.keepers[0] || to == r.keepers[1]) && carries(e, replica.KindAppend)
		}
		w.complain(w.write(w.clients[0], w.spread()))
		w.runFor(300 * time.Millisecond)
		m := r.leader
		m.node.Seats.Step(m.clock(), r.witnesses[0].self, &replica.Message{
			Kind: replica.KindReport, Range: r.ID, From: r.seatOf(r.witnesses[0]), To: r.seatOf(m),
			Report: &replica.Report{Condition: replica.Condition{Hears: len(r.Seats), Replaying: true}},
		})
		if r.split() {
			w.failf("the range was split")
		}
		w.weather.withhold = nil
		w.insist(pointsRange, "the split", (*target).split)
	})
}
