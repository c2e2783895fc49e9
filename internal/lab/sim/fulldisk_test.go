package sim

import (
	"testing"
	"time"
)

// The full node cannot flush the split, so neither half settles until it has a third keeper elsewhere.
func TestANodeThatFillsUpAsItSplitsShedsBothHalves(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		full := w.settled(pointsRange).leader
		ranges := len(w.newestRoutes())
		w.until("a split", func() bool {
			for _, r := range full.node.Seats.Led(full.clock()) {
				if r.Descriptor.ID == pointsRange {
					r.Split(false, 0)
				}
			}
			return len(w.newestRoutes()) > ranges
		})
		free, total, _ := full.disk.Space()
		full.disk.SetCapacity(total - free)
		w.underLoad(func() { w.runFor(30 * time.Second) })
		for _, route := range w.newestRoutes() {
			if seat, _ := route.SeatOn(full.self.Name); seat.Keeper {
				w.failf("%s still keeps range %s", full, route.ID)
			}
		}
	})
}
