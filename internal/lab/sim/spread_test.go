package sim

import (
	"testing"

	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
)

// Each meter has also had a reading with no feeder, on another channel.
func TestAnExchangeHoldsOnAnyFeederThatAnIncreaseFollowsItsMeterTo(t *testing.T) {
	tellRefiling(t, map[string]refiling{"down": {ids: declared.IDsUnique, from: "30", to: "20"}}, func(j *joiners, r refiling) {
		a, meter := &analyst{w: j.w, client: j.w.newClient()}, 0
		for _, kind := range []string{"increase of all", "increase by meter of all", "increase of the meter", "increase by meter of the meter"} {
			for scans, more := 0, true; more; scans++ {
				meter++
				name := j.point("", meter, 0).Series
				e := exchangeOf(name)
				e.Feeder = r.from
				j.mustWriteBatch(func(points *batch.Builder) { points.Add([]byte(name.Key()), 0, 1) })
				j.mustWriteRegister(r.from, meter)
				j.mustWriteBatch(func(points *batch.Builder) { e.Points(points.Add) })
				var got float64
				more = a.interrupt(scans, func() { r.carryOut(j, meter) }, func() (err error) { got, err = a.gist(everyPlan(name)[kind]); return err })
				if got != 4.25 {
					t.Errorf("%s gives %v for 4.25, with a copy after %d scans", kind, got, scans)
				}
			}
		}
	})
}
