package sim

import (
	"testing"
	"time"
)

func TestACleanStopIsVouchedForAfterTheLogIsTrimmed(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		dead, rebooted := r.witnesses[0], r.witnesses[1]
		dead.stop(true)
		w.runFor(failoverLimit)
		w.stopCleanly(rebooted)
		w.requireRisingFloor()
		w.underLoad(func() { w.runFor(2 * time.Second) })
		r.keepers[0].stop(true)
		w.runFor(failoverLimit)
		rebooted.start()
		w.runFor(failoverLimit)
		w.requireService("with the rebooted machine back")
	})
}

func TestAStopWaitsWhileAThirdSeatIsHeldUp(t *testing.T) {
	script(t, func(w *world) {
		a, b, stopping, held, _ := w.seatsInTurn()
		w.holdDice(true)
		a.stop(true)
		b.stop(true)
		w.runFor(failoverLimit)
		stopping.now(func() { stopping.node.Seats.BeginStop(stopping.clock()) })
		w.runFor(time.Second)
		w.weather.cut.part([]*machine{held}, w.machines)
		if w.runUntil(3*time.Second, func() bool { _, needed := stopping.node.Seats.Needed(); return !needed }) {
			w.failf("%s would leave a range that it can keep up", stopping)
		}
	})
}
