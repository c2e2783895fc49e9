package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/declared"
	"meterline/internal/wire/protocol"
)

// The loss takes the entry that ended the debt, and the yield after it. The other feeder's range loses nothing.
func TestADebtThatALossBringsBackUndoesNoLaterWrite(t *testing.T) {
	tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) {
		var owing cluster.RangeID
		for _, route := range w.newestRoutes() {
			if route.Span.Contains(d.point("20", 0, 0).key()) {
				owing = route.ID
			}
		}
		w.setApart(owing)
		d.must(declared.IDsUnique)
		later := d.point("30", 0, 0)
		d.mustWrite(later)
		d.abandon(d.point("20", 0, 0), protocol.MethodScan)
		w.runFor(time.Second)
		r := w.settled(owing)
		behind, lost := []*machine{r.keepers[0], r.witnesses[0]}, []*machine{r.leader, r.keepers[1], r.witnesses[1]}
		for _, m := range behind {
			m.stop(true)
		}
		w.holdsUpJobs = nil
		w.runFor(failoverLimit)
		d.mustWrite(later)
		want := d.book.values - 1
		w.lossAccepted = true
		for _, m := range lost {
			w.empty(m)
		}
		for _, m := range behind {
			m.start()
		}
		w.runFor(5 * time.Second)
		w.giveOrder(&protocol.ForgetRequest{AcceptLoss: true, Seats: []protocol.ForgottenSeat{{Range: owing}}})
		w.heal()
		w.runFor(15 * time.Second)
		if values := d.storedValues(later); !slices.Equal(values, []float64{want}) {
			w.failf("the reading has %v, though %v was acknowledged last", values, want)
		}
	})
}
