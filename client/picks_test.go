package client_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

func TestPicksSquaresAndBandsGiveWhatTheirTwinsDo(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for seed := range uint64(3) {
			r := rand.New(rand.NewPCG(seed, 2))
			f, c := start(t, 5)
			f.Shape(7, []int{100, 1500, 1 << 20}[seed])
			for range 25 {
				name := keys.Series{Feeder: []string{"1", "2", "10"}[r.IntN(3)], Meter: fmt.Sprint(r.IntN(20)), Channel: []string{"kw", "v"}[r.IntN(2)]}
				f.loadEvery(name, planDay+r.Int64N(6)*600e9, []time.Duration{400, 10 * time.Minute, 7 * time.Minute}[r.IntN(3)], 1+r.IntN(40), func(int) float64 {
					if r.IntN(300) == 0 {
						return []float64{math.NaN(), math.Inf(1)}[r.IntN(2)]
					}
					return float64(r.IntN(12)) / 4
				})
				if r.IntN(8) == 0 {
					f.Split(keys.Key{Series: name.Key(), Time: planDay + 3600e9})
				}
			}
			for range 80 {
				p := drawPlan(r)
				g := plan.Group{By: plan.Keys(r.IntN(8)), Bucket: plan.Bucket{Every: []time.Duration{0, time.Hour, time.Minute}[r.IntN(3)]}}
				for range 3 {
					m := plan.Measure{Op: plan.First + plan.Op(r.IntN(5)), Of: []plan.Expr{nil, nil, plan.Figure(0).Times(plan.Number(-2))}[r.IntN(3)]}
					if r.IntN(4) == 0 {
						m.Where = plan.Above(1)
					}
					g.Measures = append(g.Measures, m)
				}
				if g.Bucket.Every > 0 && r.IntN(2) == 0 {
					for hour := range int64(6) {
						g.Bands = append(g.Bands, plan.Band{From: planDay + hour*3600e9, Time: planDay + r.Int64N(3)*3600e9})
					}
					g.Measures = [][]plan.Measure{g.Measures, {{Op: plan.Count}, {Op: plan.Max}}}[r.IntN(2)]
				}
				p.Groups, p.Top = []plan.Group{g}, plan.Top{}
				wantTwin(t, c, p)
			}
		}
	})
}

func TestKeepersAreSentPicksAndBands(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.loadEvery(keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}, planDay, time.Hour, 4, func(i int) float64 { return float64(i) })
		var sent atomic.Bool
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if steps := new(plan.Steps); digest.KindOf(scan.Digest) == digest.Stepped {
				_, err := steps.UnmarshalMsg(scan.Digest.Steps.Plan)
				sent.CompareAndSwap(false, err == nil && slices.ContainsFunc(steps.Groups, func(g plan.Grouping) bool {
					return !g.Bands.IsZero() || slices.ContainsFunc(g.Measures, func(m plan.Measure) bool { return m.Op == plan.Last })
				}))
			}
		})
		for _, g := range []plan.Group{
			{Measures: []plan.Measure{{Op: plan.Last}}},
			{Bucket: plan.Bucket{Every: time.Hour}, Bands: plan.Bands{{From: planDay, Time: planDay}}, Measures: []plan.Measure{{Op: plan.Max}}},
		} {
			sent.Store(false)
			rows, _, err := runPlan(t, c, &plan.Plan{Select: everything(), Groups: []plan.Group{g}})
			if must(t, err); len(rows) != 1 || rows[0].Figures[0] != 3 || !sent.Load() {
				t.Errorf("the rows are %v; keepers were sent the step: %v", rows, sent.Load())
			}
		}
	})
}
