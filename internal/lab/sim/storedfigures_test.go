package sim

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/storage/store"
)

// A block has stored figures only if it spans hours of dense readings, and is left unread only between two like it.
const (
	historyMeters, historyHours = 2, 60
	historyStep, stepsPerHour   = 20 * time.Second, 180
	historySteps                = stepsPerHour * historyHours
)

func historyTime(step int) int64 { return hourTime(-historyHours) + int64(step)*int64(historyStep) }

// historian corrects old loads and cuts ranges amid faults, and holds totals and increases to sums of the readings.
type historian struct {
	*operator
	loads, registers [historyMeters][historySteps + 1]float64
}

func TestStoredFiguresFollowTheReadingsThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &historian{operator: &operator{stormy: true, reshape: func(w *world) {
				w.shape.store.BlockPoints, w.shape.store.PieceBytes, w.shape.store.Tiers = 2000, 1<<16, []store.Tier{{Width: 16 * dayLong}}
			}}}
			h.run(t, seed+1, func() {
				for meter := range historyMeters {
					for step := 1; step <= historySteps; step++ {
						h.registers[meter][step] = h.registers[meter][step-1] + float64(4+h.choose(3))/4
					}
					h.send(meter, 0, historySteps+1)
				}
				for range 8 {
					if meter, step := h.choose(historyMeters), h.choose(historySteps); h.choose(4) > 0 {
						h.send(meter, step, step+1+h.choose(2))
					} else {
						h.splitAtKey(keys.Key{Series: billedSeries(meter, oneOf(h.operator, "kw", "kwh")).Key(), Time: historyTime(step)})
					}
					h.ask(plan.Loads, "kw")
					h.ask(plan.Increases, "kwh")
				}
			})
		})
	}
}

// send gives some steps new loads.
func (h *historian) send(meter, from, to int) {
	var points batch.Builder
	for step := from; step < to; step++ {
		h.loads[meter][step] = float64(1+h.choose(12)) / 4
		points.Add([]byte(billedSeries(meter, "kw").Key()), historyTime(step), h.loads[meter][step])
		points.Add([]byte(billedSeries(meter, "kwh").Key()), historyTime(step), 5000+h.registers[meter][step])
	}
	h.do(fmt.Sprint("send ", meter, " from ", from), func(ctx context.Context) error { return h.remote.Write(ctx, &points) })
}

func (h *historian) sum(source plan.Source, from, to int) (sum float64) {
	for meter := range historyMeters {
		if source == plan.Increases {
			sum += h.registers[meter][to] - h.registers[meter][from]
			continue
		}
		for _, load := range h.loads[meter][from:to] {
			sum += load / float64(to-from)
		}
	}
	return sum
}

func (h *historian) ask(source plan.Source, channel string) {
	every := stepsPerHour * oneOf(h.operator, 1, 6)
	first, end := every*h.choose(3), historySteps-every*h.choose(3)
	p := &plan.Plan{Source: source, Bucket: plan.Bucket{Every: time.Duration(every) * historyStep}}
	p.Select = plan.Select{All: true, Channels: []string{channel}, From: historyTime(first), To: historyTime(end)}
	h.do("ask "+channel, func(ctx context.Context) error {
		answer, from := query.Run(ctx, h.remote, p), first
		defer answer.Close()
		for answer.Next() {
			for _, got := range answer.Digested().Loads {
				if from == end || got.Start != historyTime(from) || got.Count != historyMeters || got.Estimated > 0 && !h.stricken || math.Abs(got.Sum-h.sum(source, from, from+every)) > 1e-9 {
					return route.Invalid(fmt.Errorf("step %d of %s has %+v", from, channel, got))
				}
				if got.Estimated > 0 { // a fault may hide the declarations, so it is asked until it is measured
					return fmt.Errorf("%w: step %d of %s is estimated", route.ErrUnavailable, from, channel)
				}
				from += every
			}
		}
		if answer.Err() == nil && from != end {
			return route.Invalid(fmt.Errorf("%s ends at step %d, and not %d", channel, from, end))
		}
		return answer.Err()
	})
}

var storedFigureBugs = []plantedBug{
	{
		name: "let the last reading of a block that is left unread hold for no time", file: "points/digest/storedloads.go", old: "g.addFigures(&k.latest, r.First)",
		new: "if BUG {\ng.addFigures(&k.latest, k.latest.Last().Time)\n} else {\ng.addFigures(&k.latest, r.First)\n}", story: "TestStoredFiguresFollowTheReadingsThroughFaults",
	},
	{
		name: "drop the step after a register's blocks that are left unread", file: "points/digest/storeduse.go", old: "if end < len(r.blocks) {",
		new: "if !BUG && end < len(r.blocks) {", story: "TestStoredFiguresFollowTheReadingsThroughFaults",
	},
}
