package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/points/batch"
	"meterline/internal/points/plan"
)

// Other meters switch from feeder 20 to 30 half-way. Before one call after another, one more is refiled, and now and then a machine crashes.
func TestSharedScansHaveEachReadingOnceThroughMovesAndCrashes(t *testing.T) {
	some := map[string]refiling{}
	for _, name := range []string{"they go to a later feeder", "a unique id's go back"} {
		some[name] = refilings[name]
	}
	tellRefiling(t, some, func(j *joiners, r refiling) {
		w, switched := j.w, read.FewListed
		j.mustWriteBatch(func(points *batch.Builder) {
			for i := range switched * registerReadings {
				meter, at := i/registerReadings, i%registerReadings
				p := j.point([]string{"20", "30"}[at/3], meter, at)
				points.Add([]byte(p.Key()+"shared"), p.time, float64(100+at))
			}
		})
		var others []string
		for meter := range switched {
			others = append(others, j.point("", meter, 0).Meter)
		}
		a, meter := &analyst{w: w, client: w.newClient()}, switched
		// Each meter has this figure. A load's last reading holds for one minute, as no other follows.
		for _, each := range []struct {
			source plan.Source
			want   float64
		}{{plan.Summaries, 510}, {plan.Loads, (406 + 104) / 60.0}, {plan.Increases, registerReadings - 1}} {
			for _, listed := range []bool{true, false} {
				for calls, more := 0, true; more; calls += 1 + calls/4 {
					meter++
					j.mustWriteRegister(r.from, meter)
					name := j.point("", meter, 0)
					p := plan.Plan{Source: each.source, Bucket: plan.Bucket{Every: time.Hour}}
					if p.Select = (plan.Select{All: !listed, Channels: []string{name.Channel + "shared", name.Channel + name.Meter}, To: int64(time.Hour)}); listed {
						p.Select.Meters = append([]string{name.Meter}, others...)
					}
					more = a.interrupt(calls, func() {
						if r.carryOut(j, meter); meter%8 == 0 && len(w.running()) == len(w.machines) {
							crashOne(w)
						}
					}, func() error {
						got, err := a.gist(p)
						if want := each.want * float64(switched+1); err == nil && math.Abs(got-want) > 1e-9 {
							err = fmt.Errorf("source %d gives %v for %v, listed %v, with a move after %d calls", each.source, got, want, listed, calls)
						}
						return err
					})
				}
			}
		}
	})
}
