package digest

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
	"meterline/internal/points/run"
)

// hourlyRuns returns a block for each hour of some made-up meters, from three hours before noon.
func hourlyRuns(tb testing.TB, seed uint64, count, hours int, channel meters.Channel) (runs []run.Run, noon int64) {
	now := time.Date(2026, 6, 1, 12, 0, 0, 0, time.UTC)
	fleet, err := meters.New(meters.Config{Seed: seed, Meters: count, Now: now})
	if err != nil {
		tb.Fatal(err)
	}
	for i := range count {
		m := fleet.Meter(i)
		for hour := range meters.Slot(hours) {
			from := meters.SlotOf(now.UnixNano()) + (hour-3)*meters.SlotsPerHour
			if times, values := m.Append(nil, nil, channel, from, from+meters.SlotsPerHour); len(times) > 0 {
				runs = append(runs, run.OfBlock(keys.AppendSeries(nil, "1", strconv.Itoa(i), "c"), block.Append(nil, times, values)))
			}
		}
	}
	return runs, now.UnixNano()
}

func BenchmarkAnHourOfAThousandMeters(b *testing.B) {
	for _, c := range []struct {
		name    string
		channel meters.Channel
		spec    Spec
	}{
		{"edges", meters.Power, Spec{Kind: Fringes}},
		{"total", meters.Power, Spec{Kind: Totals, Buckets: Buckets{Seconds: 60, Zone: []Shift{{}}}}},
		{"increase", meters.Energy, Spec{Kind: Totals, Increase: true, Buckets: Buckets{Seconds: 900, Zone: []Shift{{}}}}},
	} {
		runs, noon := hourlyRuns(b, 1, 1000, 4, c.channel)
		c.spec.Window = Window{From: noon, To: noon + block.Hour, Now: keys.MaxTime}
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				digestOf(b, &c.spec, runs)
			}
		})
	}
}

func digestOf(tb testing.TB, spec *Spec, runs []run.Run) []byte {
	selection := keys.All(keys.Everything)
	selection.From, selection.To = spec.Margins()
	builder := NewBuilder(spec, selection)
	defer builder.Close()
	builder.Begin(selection.Span.Start)
	for i := range runs {
		if r := &runs[i]; r.Last >= selection.From && r.First < selection.To {
			if _, err := builder.Add(r); err != nil {
				tb.Fatal(err)
			}
		}
	}
	body, err := builder.End(selection.Span.End)
	if err != nil {
		tb.Fatal(err)
	}
	return slices.Clone(body)
}
