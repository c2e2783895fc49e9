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

// hourlyRuns returns a block for each hour of some made-up meters, from three hours before now.
func hourlyRuns(tb testing.TB, seed uint64, count, hours int, channel meters.Channel, now time.Time) (runs []run.Run) {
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
	return runs
}

func BenchmarkAnHourOfAThousandMeters(b *testing.B) {
	// At dusk, solar homes' registers fall too seldom to be no registers, so every fall is weighed.
	noon, dusk := time.Date(2026, 6, 1, 12, 0, 0, 0, time.UTC), time.Date(2026, 1, 8, 20, 0, 0, 0, time.UTC)
	increase := Spec{Kind: Totals, Increase: true, Buckets: Buckets{Seconds: 900, Zone: []Shift{{}}}}
	for _, c := range []struct {
		name    string
		channel meters.Channel
		at      time.Time
		spec    Spec
	}{
		{"edges", meters.Power, noon, Spec{Kind: Fringes}},
		{"total", meters.Power, noon, Spec{Kind: Totals, Buckets: Buckets{Seconds: 60, Zone: []Shift{{}}}}},
		{"increase", meters.Energy, noon, increase},
		{"increase-after-dusk", meters.Energy, dusk, increase},
	} {
		runs := hourlyRuns(b, 1, 1000, 4, c.channel, c.at)
		c.spec.Window = Window{From: c.at.UnixNano(), To: c.at.UnixNano() + block.Hour, Now: keys.MaxTime}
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
