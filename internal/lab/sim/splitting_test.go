package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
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

func TestBothHalvesServeAfterASplitWithTwoSeatsDown(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		w.insist(pointsRange, "a split begins", func(now *target) bool { return now.splitAt(thirdFeeder) })
		r.keepers[0].stop(true)
		r.witnesses[0].stop(true)
		w.rightOf(r)
		w.runFor(failoverLimit)
		w.requireService("after a split with two seats down")
	})
}

var thirdFeeder = keys.Feeders("3", "3").Start

func (t *target) splitAt(at keys.Key) bool {
	return t.order(func(r *replica.LedRange) bool { return r.SplitAt(at, 0) })
}

// The right half's earlier points are then on two stores, and in the left half's log. The checks that run every 100 ms count them.
func TestALeftHalfKeepsItsLogWhileTheRightLacksAKeeper(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
			return to == r.keepers[0] && carries(e, replica.KindAppend)
		}
		w.complain(w.write(w.clients[0], w.spread()))
		w.insist(pointsRange, "a split begins", func(now *target) bool { return now.splitAt(thirdFeeder) })
		r.keepers[0].stop(true)
		w.rightOf(r)
		w.weather.intercept = func(to *machine, x *exchange) bool {
			return blockCopies(to, x) && !routetest.Decode[protocol.CopyRequest](x.request).Hole.Span.Start.Less(thirdFeeder)
		}
		w.insist(pointsRange, "a witness of the left half is made a keeper", func(now *target) bool {
			return now.order(func(led *replica.LedRange) bool { return led.SetKeeper(now.seatOf(r.witnesses[0]), true) })
		})
		w.until("that keeper is whole", func() bool {
			left := w.aimAt(pointsRange)
			return left != nil && r.witnesses[0].keepsWhole(&cluster.Route{Descriptor: left.Descriptor})
		})
		w.underLoad(func() { w.runFor(5 * time.Second) })
		w.heal()
		w.requireService("after healing")
	})
}
