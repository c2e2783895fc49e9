package sim

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/plan"
)

// bounded is an analyst for whom a channel has valid values.
type bounded struct {
	*analyst
	channel declared.Channel
}

func (b bounded) Declarations(ctx context.Context) (declared.Facts, query.Explanation) {
	facts, spent := b.analyst.Declarations(ctx)
	facts.Channels = []declared.Channel{b.channel}
	return facts, spent
}

// Keepers hide such values in a shared scan, and not in a meter's own, to which a crash turns one of its reads.
// The meter's last reading with no feeder is invalid. Before one call after another, the keepers of that range restart.
func TestAStepOverAnInvalidReadingOutlastsACrashBeforeAnyScan(t *testing.T) {
	tellRefiling(t, map[string]refiling{"unique": {ids: declared.IDsUnique}}, func(j *joiners, _ refiling) {
		w, name := j.w, j.point("", 0, 0)
		j.mustWriteBatch(func(points *batch.Builder) {
			for at, value := range []float64{100, 101, 102, 103, 429496729.5, 105, 106, 107, 108, 109} {
				p := j.point([]string{"", "30"}[at/5], 0, at)
				points.Add([]byte(p.Key()), p.time, value)
			}
		})
		a := &analyst{w: w, client: w.newClientWith(w.newStream("client"), 20*time.Second)}
		host := bounded{a, declared.Channel{Name: name.Channel, Kind: declared.Register, Valid: declared.ValueRange{High: 1e6}}}
		p := plan.Plan{Source: plan.Increases, Per: plan.PerFeeder, Bucket: plan.Bucket{Every: time.Hour}, Select: plan.Select{All: true, Channels: []string{name.Channel}, To: int64(time.Hour)}}
		for calls, more := 0, true; more; calls++ {
			unnamed := w.settled(pointsRange)
			more = a.interrupt(calls, func() {
				for _, m := range append(unnamed.keepers, unnamed.leader) {
					m.stop(false)
					w.later(500*time.Millisecond, m.start)
				}
			}, func() error {
				answer, got := query.Run(context.Background(), host, &p), map[string][2]float64{}
				for answer.Next() {
					rows := answer.Rows()
					got[rows.Feeder] = [2]float64{sumOf(rows.Figures[plan.FigureSum]), sumOf(rows.Figures[plan.FigureEstimated])}
				}
				if want := (map[string][2]float64{"": {3, 0}, "30": {6, 0}}); answer.Err() == nil && !maps.Equal(got, want) {
					return fmt.Errorf("the feeders have the sums and marks %v, and not %v, with a crash after %d calls", got, want, calls)
				}
				return answer.Err()
			})
		}
	})
}

var invalidBugs = []plantedBug{{
	name: "count invalid readings in a meter's own scans", file: "caller/read/sighting.go", old: "p.Values = r.mask.Values(p.Values)",
	new: "if !BUG {\np.Values = r.mask.Values(p.Values)\n}", story: "TestAStepOverAnInvalidReadingOutlastsACrashBeforeAnyScan",
}}
