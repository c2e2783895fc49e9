package sim

import (
	"testing"
	"time"

	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Queries for old points all go to the keeper with the best order, which need not lead.
func TestALeaderCutsARangeWhereAnotherKeeperIsRead(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.settled(pointsRange)
		hot := keys.Feeders("4", "5")
		request, err := (&protocol.ScanRequest{Range: r.ID, Selection: keys.Selection{Span: hot, From: keys.MinTime, To: keys.MaxTime}}).MarshalMsg(nil)
		w.complain(err)
		// A keeper's last report may be 2.25 s old, and its rates a second older.
		const lasts = 5 * time.Second
		for range lasts / time.Millisecond {
			w.after(w.upTo(lasts), func() { w.resend(r.keepers[0].self.Addr, &exchange{method: protocol.MethodScan, request: request}) })
		}
		w.runFor(lasts)
		w.insist(pointsRange, "the leader is asked", func(now *target) bool {
			return now.order(func(led *replica.LedRange) bool {
				if at, ok := led.Middle(true); !ok || !hot.Contains(at) || led.WideShare < 0.9 {
					w.failf("it would cut at %s, and takes %.2f of the reads for wide ones", at, led.WideShare)
				}
				return true
			})
		})
	})
}
