package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// The readings are stored under their feeder, and have yet to be dropped from the empty one.
func TestAListingHasAMeterOnceWhileItsMoveIsUnfinished(t *testing.T) {
	moves := map[string]refiling{"undeclared": {declared.IDsUndeclared, "", "20", deletesNever}, "unique": {declared.IDsUnique, "", "20", deletesNever}}
	tellRefiling(t, moves, func(j *joiners, r refiling) {
		w, a := j.w, &analyst{w: j.w, client: j.w.newClient()}
		for meter, name := range slices.Sorted(maps.Keys(everyPlan(keys.Series{}))) {
			p := everyPlan(j.point("", meter, 0).Series)[name]
			if p.Source < plan.FeederNames {
				continue
			}
			j.mustWriteRegister(r.from, meter)
			var names float64
			var err error
			begun, ended := false, false
			w.holdsUpJobs = func(*route.Call) bool {
				if !begun {
					begun = true
					w.after(50*time.Millisecond, func() {
						a.runErrand(time.Minute, func(c settle.Cluster) { a.errand = c.(*errand); names, err = a.gist(p) }, func() { ended = true })
					})
					w.after(300*time.Millisecond, func() { w.holdsUpJobs = nil })
				}
				return true
			}
			j.mustWriteRegister(r.to, meter)
			if w.until("the listing has ended", func() bool { return ended }); names != 1 || err != nil {
				w.failf("%s has %v names: %v", name, names, err)
			}
		}
	})
}
