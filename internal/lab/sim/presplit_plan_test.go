package sim

import (
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster/presplit"
	"meterline/internal/wire/protocol"
)

// The word that the cutting is over can come well before the count of its ranges.
func TestAWriteThatHasWaitedForTheCuttingWaitsForAPlanThatHasItsRanges(t *testing.T) {
	tellColdStart(t, 1, func(w *world, fleet []point) {
		const cutAfter, countedAfter = 5 * time.Second, 25 * time.Second
		began := w.now
		w.weather.intercept = func(to *machine, x *exchange) bool {
			passed := w.now - began
			if x.method != protocol.MethodLocate || passed >= countedAfter {
				return false
			}
			reply := to.node.Locate(routetest.Decode[protocol.LocateRequest](x.request))
			reply.Plan = &protocol.GatherPlan{Ranges: 2 + int(passed/(10*time.Second))}
			format.Put(&reply.Plan.Youth, protocol.Youth{Nodes: len(w.machines), Presplitting: passed < cutAfter})
			x.answer(&reply)
			return true
		}
		saved := w.collect(w.shuffled(fleet)[:presplit.LeastPoints])
		if w.runUntil(countedAfter, saved) {
			w.failf("it was saved after %v", w.now-began)
		}
		w.until("all is saved", saved)
	})
}
