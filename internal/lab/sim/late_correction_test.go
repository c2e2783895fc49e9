package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/declared"
	"meterline/internal/wire/protocol"
)

// The second feeder gains the reading before the first is corrected. So the late write either comes before that correction, or meets two holders.
func TestKnownBugALateCorrectionWithNoFeederMissesASecondHolder(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		d := w.newJoiners(declared.IDsUndeclared).newDeclarer()
		first, second := d.point("20", 0, 0), d.point("30", 0, 0)
		d.mustWrite(first)

		c, held, ended := d.clients[1], false, false
		c.timeout, c.detains = time.Minute/2, func(call *route.Call) bool {
			holds := call.Method == protocol.MethodWrite && !routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Asks
			held = held || holds
			return holds
		}
		var outcome error
		d.write(c, []point{d.point("", 0, 0)}, func(err error) { outcome, ended = err, true })
		w.until("the correction is on its way", func() bool { return held })
		d.mustWrite(second)
		d.mustWrite(first)
		want := d.storedValues(first)

		c.detains = nil
		w.until("the correction has ended", func() bool { return ended })
		if got := d.storedValues(first); !slices.Equal(got, want) {
			return fmt.Errorf("the first feeder has %v in place of %v, and the late write was acknowledged: %t", got, want, outcome == nil)
		}
		return nil
	}))
}
