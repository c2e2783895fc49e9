package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/node/replica"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// One piece is sent to take its turn while the other's registration is under way, and a third feeder has made that one vain.
func TestAWriteOfOneMeterUnderTwoFeedersTakesNoTurnFromItself(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		j, right := w.newJoiners(declared.IDsUnique), w.splitAt(pointsRange, keys.Feeders("30", "30").Start)
		j.declare(1, declared.IDsUnique)
		j.mustWrite(j.point("20", 0, 0), j.point("30", 0, 1))
		j.mustWrite(j.point("40", 0, 2))
		w.insist(right, "two machines lead", func(t *target) bool {
			apart := t.leader != w.settled(pointsRange).leader
			t.order(func(r *replica.LedRange) bool { return !apart && r.Transfer(t.seatOf(t.keepers[0])) })
			return apart
		})
		j.mustWrite(j.point("20", 1, 0), j.point("30", 2, 0))
		c, asked, listing := j.clients[0], false, false
		w.shape.leastSync = 30 * time.Millisecond
		c.detains = func(call *route.Call) bool {
			if stageOf(call) == entryStage {
				if !asked {
					w.after(0, func() { j.write(j.clients[1], []point{j.point("50", 0, 2)}, func(error) { listing = true }) })
				}
				asked = true
				return !listing
			}
			return !listing && call.Method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Range == right
		}
		w.complain(w.await(func(then func(error)) { j.write(c, []point{j.point("20", 0, 3), j.point("30", 0, 4)}, then) }))
	})
}
