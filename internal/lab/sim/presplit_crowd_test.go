package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/presplit"
)

// largeMachines are the fewest that take turns to sample.
const largeMachines = 67

// collectThroughNodes is collect, with so many batches to a client. Each client begins with one node that has no seat, as that node's own does.
func (w *world) collectThroughNodes(fleet []point, batchesEach int) (saved func() bool) {
	doors := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return len(m.node.Seats.Ranges()) > 0 })
	var router *caller.Caller
	made := 0
	return w.collectBy(fleet, func() *client {
		c := w.newClient()
		if made%batchesEach == 0 {
			seeds := []string{doors[made/batchesEach%len(doors)].self.Addr}
			router = caller.New(route.Config{Seeds: seeds, Cluster: w, Rand: c.fork(), Patience: queryPatience})
		}
		c.router, made = router, made+1
		return c
	})
}

// Founders that fall behind seem silent. If that brought them more calls, they would never get to their plans.
func TestWritesThatWaitForALargeClusterSpareItsFounders(t *testing.T) {
	tellColdStartOf(t, max(largeMachines, *coldMachines), 1, func(w *world, fleet []point) {
		const batchesEach, silentFor, mostCallsASecond = 8, 20 * time.Second, 20
		clients := float64(len(fleet) / presplit.LeastPoints / batchesEach)
		founders := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return len(m.node.Seats.Ranges()) == 0 })
		calls, silent := 0, true
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if x.addr == "" || !slices.Contains(founders, to) {
				return false
			}
			calls++
			return silent
		}
		count := func(what string, lasts time.Duration) {
			calls = 0
			w.runFor(lasts)
			each := float64(calls) / clients / lasts.Seconds()
			if t.Logf("%s, the founders get %.1f calls a second from each client", what, each); each > mostCallsASecond {
				w.failf("that is too many")
			}
		}
		w.collectThroughNodes(w.shuffled(fleet), batchesEach)
		count("in their silence", silentFor/2)
		count("once the clients' patience has ended", silentFor/2)
		silent = false
		w.until("the plans", w.presplits)
	})
}
