package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/node/replica"
)

// A simulated sync covers all that has come by its end. So a write waits for up to one, and for up to two if it first waits for the last entry.
func TestOnSlowDisksAWriteWaitsForNoEarlierEntry(t *testing.T) {
	const sync = 250 * time.Millisecond
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.tuning.MessageBytes, w.shape.tuning.MaxUnsyncedBytes, w.shape.tuning.RecentSeries = 1<<20, 1<<20, 1<<20
	}, func(w *world) {
		w.holdDice(true)
		w.shape.leastSync = sync
		var waits []time.Duration
		for warmAt, end := w.now+3*time.Second, w.now+8*time.Second; w.now < end; w.runFor(100 * time.Millisecond) {
			began, writer := w.now, &client{w: w, router: w.clients[0].router}
			writer.write(w.spread(), func(err error) {
				if w.complain(err); began > warmAt {
					waits = append(waits, w.now-began)
				}
			})
		}
		if slowest := slices.Max(waits); slowest > sync+replica.TickInterval {
			w.failf("a write took %v", slowest)
		}
	})
}
