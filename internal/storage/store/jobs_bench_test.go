package store

import (
	"fmt"
	"math"
	"testing"
	"time"

	"meterline/internal/points/batch"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
	"meterline/internal/points/plan"
)

// loadDay gives three channels of some meters a file for each of 26 hours, with a reading in every so many slots.
func loadDay(b *testing.B, count int, every meters.Slot) (w *bench, from, to int64) {
	w = newBench(b, count)
	var times []int64
	var values []float64
	for hour := range meters.Slot(26) {
		var builder batch.Builder
		for i := range count {
			m, start := w.fleet.Meter(i), w.now+(hour-26)*slotsPerHour
			for channel := range meters.Channel(meters.Channels) {
				series := []byte(seriesKey(0, 10_000_000+i, channel.String()))
				times, values = m.Append(times[:0], values[:0], channel, start, start+slotsPerHour)
				for j, t := range times {
					if meters.SlotOf(t)%every == 0 {
						builder.Add(series, t, values[j])
					}
				}
			}
		}
		builder.Sort()
		out, _ := builder.Encode(nil, 0, builder.Len(), math.MaxInt32)
		w.apply(out)
		w.checkpoint()
		settle(b, w.engine)
	}
	return w, (w.now - 25*slotsPerHour).Start(), (w.now - slotsPerHour).Start()
}

// BenchmarkADaysJobs is the keepers' share of experiments/fleet-jobs, for a thousand meters.
func BenchmarkADaysJobs(b *testing.B) {
	for _, every := range []meters.Slot{6, 1} {
		b.Run(fmt.Sprintf("%ds", 10*every), func(b *testing.B) {
			w, from, to := loadDay(b, 1000, every)
			measure := func(name string, channel meters.Channel, spec *digest.Spec) {
				sel := keys.Selection{Span: keys.Feeders("0", "0"), From: from, To: to, Channels: []string{channel.String()}}
				if spec.Steps == nil {
					spec.Window = digest.Window{From: from, To: to, Now: keys.MaxTime}
					sel.From, sel.To = spec.Margins()
				}
				b.Run(name, func(b *testing.B) {
					b.ReportAllocs()
					for b.Loop() {
						eachPiece(b, w.store, sel, spec, func(Piece) {})
					}
				})
			}
			stepped := func(p plan.Plan) *digest.Spec {
				p.Select.From, p.Select.To = from, to
				steps, err := p.Steps()
				must(b, err)
				return &digest.Spec{Kind: digest.Stepped, Steps: plan.NewMerger(&p, *steps, digest.SeriesSet{}, true).ForKeepers()}
			}
			extremes, quarter := []plan.Measure{{Op: plan.Min}, {Op: plan.Max}}, plan.Bucket{Every: 15 * time.Minute, Fixed: true}
			measure("voltage", meters.Voltage, stepped(plan.Plan{Filter: plan.Between(207, 253).Not(), Groups: []plan.Group{{By: plan.Meter, Measures: extremes}}}))
			measure("top", meters.Energy, stepped(plan.Plan{Groups: []plan.Group{{By: plan.Meter, Measures: extremes}}, Top: plan.Top{K: 100}}))
			measure("peak", meters.Power, stepped(plan.Plan{Groups: []plan.Group{
				{By: plan.Feeder | plan.Meter, Bucket: quarter, Measures: []plan.Measure{{Op: plan.Mean}}},
				{By: plan.Feeder, Bucket: quarter, Measures: []plan.Measure{{Op: plan.Sum}}},
			}}))
			measure("edges", meters.Power, &digest.Spec{Kind: digest.Fringes})
			measure("total", meters.Power, utcSpec(digest.Totals, 900))
			increase := utcSpec(digest.Totals, 86400)
			increase.Increase = true
			measure("increase", meters.Energy, increase)
		})
	}
}
