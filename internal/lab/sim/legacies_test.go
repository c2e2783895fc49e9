package sim

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var legacyBugs = []plantedBug{
	{
		name: "leave a new leader no legacy", file: "node/replica/overtaken.go", old: "case !s.isKeeper() ||",
		new: "case BUG || !s.isKeeper() ||", story: "TestANewLeaderSendsNoWaveRoundAgain",
	},
	{
		name: "compare a late write with none of a legacy", file: "node/replica/ordering/legacy.go", old: "t.steps = append(t.steps, step)",
		new: "if BUG {\ncontinue\n}\nt.steps = append(t.steps, step)", story: "TestAnAbandonedOfferUndoesNoCorrectionUnderANewLeader",
	},
	{
		name: "take what a legacy has dropped for unwritten", file: "node/replica/ordering/legacy.go", old: "l.batches = slices.Delete(l.batches, 0, 1)",
		new: "if l.batches = slices.Delete(l.batches, 0, 1); BUG {\nl.blurred = 1\n}", story: "TestAnAbandonedOfferUndoesNoCorrectionUnderANewLeader",
	},
	{
		name: "log a wave beside a write that the log leaves out", file: "node/replica/shutout.go", old: "return !m.wave ||",
		new: "return BUG || !m.wave ||", story: "TestAnAbandonedOfferStaysShutOutUnderANewLeader",
	},
}

// keepLegacies puts off the checkpoints at which they fade.
func keepLegacies(w *world) {
	rememberAll(w)
	w.shape.tuning.CheckpointBytes, w.shape.tuning.CheckpointAge = 1<<19, time.Hour
}

func TestANewLeaderSendsNoWaveRoundAgain(t *testing.T) {
	bothPaths.tell(t, keepLegacies, func(w *world) {
		w.beginCarrying(1)
		points := w.spread()
		w.complain(w.write(w.newClient(), points))
		var held *exchange
		c := w.newClient()
		c.carry = func(_ string, x *exchange) { held, c.carry = x, nil }
		c.write(points[:1], w.complain)
		w.complain(w.write(w.newClient(), points[1:]))
		before, r := w.counts["offers to come again"], w.settled(pointsRange)
		w.passLead(pointsRange, r.keepers[0])
		w.call(held.addr, held)
		if w.until("the write ends", func() bool { return !c.busy }); w.counts["offers to come again"] > before {
			w.failf("a write was turned back for another of other meters")
		}
	})
}

func TestAnAbandonedOfferUndoesNoCorrectionUnderANewLeader(t *testing.T) {
	for _, between := range []int{0, 8} {
		t.Run(fmt.Sprint(between, " waves later"), func(t *testing.T) {
			bothPaths.tell(t, keepLegacies, func(w *world) {
				w.beginGathering()
				points := w.spread()
				held := w.abandonOffer(points[:1])
				w.complain(w.write(w.newClient(), points[:1]))
				for range between {
					w.complain(w.write(w.newClient(), points[1:]))
				}
				w.passLead(pointsRange, w.settled(pointsRange).keepers[0])
				w.deliverLate(held)
				w.readOften()
			})
		})
	}
}

// The write that shuts it out reaches the leader together with a wave's piece.
func TestAnAbandonedOfferStaysShutOutUnderANewLeader(t *testing.T) {
	bothPaths.tell(t, keepLegacies, func(w *world) {
		w.beginGathering()
		points, r := w.spread(), w.settled(pointsRange)
		held := w.abandonOffer(points[:1])
		var together []*exchange
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if to != r.leader || x.method != protocol.MethodWrite || routetest.Decode[protocol.WriteRequest](x.request).Pieces[0].Asks {
				return false
			}
			if together = append(together, x); len(together) == 2 {
				w.weather.intercept = nil
				to.now(func() {
					for _, x := range together {
						x.arrived = w.now
						call := to.node.PrepareWrite(routetest.Decode[protocol.WriteRequest](x.request), to.clock()+time.Second)
						call.Submit(to.clock(), func(reply *protocol.WriteReply) { x.answer(reply) })
					}
				})
			}
			return true
		}
		shut, c := new(batch.Builder), w.newClient()
		shut.Add(keys.AppendSeries(nil, points[0].Feeder, points[0].Meter, points[0].Channel), points[0].time, 0)
		write := c.router.Write(c, shut, writeTimeout)
		write.AsShutOut()
		c.run(write, writeTimeout, func() {}, func() { w.complain(write.Err()) })
		w.complain(w.write(w.newClient(), points[1:]))
		w.until("it is shut out", write.Done)
		w.passLead(pointsRange, r.keepers[0])
		saved := w.counts["offers saved"]
		w.deliverLate(held)
		if w.runFor(time.Second); w.counts["offers saved"] > saved {
			w.failf("an offer was saved that had been shut out")
		}
	})
}
