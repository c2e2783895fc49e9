package meters

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

var testSlot = SlotOf(testNow.UnixNano())

func history(m Meter, channel Channel, days Slot) ([]int64, []float64) {
	return m.Append(nil, nil, channel, testSlot-days*SlotsPerDay, testSlot)
}

// steps returns the sorted sizes of the steps between readings, in units of the last decimal.
func steps(values []float64, scale float64) []float64 {
	sizes := make([]float64, len(values)-1)
	for i := range sizes {
		sizes[i] = math.Abs(math.Round((values[i+1] - values[i]) * scale))
	}
	slices.Sort(sizes)
	return sizes
}

func shareAbove(sorted []float64, limit float64) float64 {
	i, _ := slices.BinarySearch(sorted, limit+0.5)
	return 1 - float64(i)/float64(len(sorted))
}

// entropy returns the bytes a step that an ideal coder of single steps would need.
func entropy(values []float64, scale float64) float64 {
	counts := map[float64]float64{}
	for i := range values[1:] {
		counts[math.Round((values[i+1]-values[i])*scale)]++
	}
	total := 0.0
	for _, count := range counts {
		p := count / float64(len(values)-1)
		total -= p * math.Log2(p)
	}
	return total / 8
}

func TestPowerStepsAreThoseOfRealHouses(t *testing.T) {
	const houses = 60
	f := newFleet(t, Config{Seed: 4, Meters: houses})
	negative, bytes := 0, 0.0
	for i := range houses {
		_, values := history(f.Meter(i), Power, 5)
		sizes := steps(values, 1000)
		within(t, "share of zero steps", 1-shareAbove(sizes, 0), 0.02, 0.20)
		within(t, "median step", sizes[len(sizes)/2], 2, 13)
		within(t, "share above 30 W", shareAbove(sizes, 30), 0.07, 0.16)
		within(t, "share above 500 W", shareAbove(sizes, 500), 0.005, 0.03)
		bytes += entropy(values, 1000) / houses
		if slices.Min(values) < 0 {
			negative++
		}
	}
	within(t, "entropy of steps, bytes", bytes, 0.66, 0.81)
	within(t, "houses that export", float64(negative), 1, houses/4)
}

func TestVoltageWanders(t *testing.T) {
	f := newFleet(t, Config{Seed: 5, Meters: 10})
	for i := range f.Len() {
		_, values := history(f.Meter(i), Voltage, 5)
		var sum, squares float64
		for _, v := range values {
			sum, squares = sum+v, squares+v*v
		}
		n := float64(len(values))
		sizes := steps(values, 10)
		within(t, "mean", sum/n, 225, 245)
		within(t, "deviation", math.Sqrt(squares/n-sum*sum/n/n), 1.3, 2.5)
		within(t, "median step, in 0.1 V", sizes[len(sizes)/2], 1, 1)
		within(t, "entropy of steps, bytes", entropy(values, 10), 0.35, 0.43)
	}
}

func TestEnergyIsTheIntegralOfPower(t *testing.T) {
	f := newFleet(t, Config{Seed: 6, Meters: 40, HeadEnd: ExactHeadEnd})
	for i := range f.Len() {
		times, power := history(f.Meter(i), Power, 2)
		_, energy := history(f.Meter(i), Energy, 2)
		within(t, "register", energy[0], 1000, 100_000)
		var drawn, counted float64
		for j := range times[1:] {
			if SlotOf(times[j+1]) == SlotOf(times[j])+1 {
				drawn += power[j] * Interval.Hours()
				counted += energy[j+1] - energy[j]
			}
		}
		within(t, "kWh counted less kWh drawn", counted-drawn, -0.05, 0.05)
	}
}

func TestGaps(t *testing.T) {
	const days = 30
	f := newFleet(t, Config{Seed: 7, Meters: 20})
	missing, long := 0.0, 0
	for i := range f.Len() {
		times, _ := history(f.Meter(i), Power, days)
		missing += (1 - float64(len(times))/float64(days*SlotsPerDay)) / float64(f.Len())
		for j := range times[1:] {
			if gap := SlotOf(times[j+1]) - SlotOf(times[j]) - 1; gap > 5 {
				long++
				within(t, "minutes of a long gap", float64(gap)/6, 10, 91)
			}
		}
	}
	within(t, "share missing", missing, 0.002, 0.01)
	within(t, "long gaps a meter and month", float64(long)/float64(f.Len()), 1, 4)
}

func TestClocks(t *testing.T) {
	for clock, want := range map[Clock][2]float64{GridClock: {0, 0}, JitterClock: {0.14, 0.16}, ArrivalClock: {0.8, 1}} {
		f := newFleet(t, Config{Seed: 8, Meters: 30, Clock: clock})
		usual := map[int64]bool{}
		for i := range f.Len() {
			times, _ := history(f.Meter(i), Power, 2)
			counts, commonest := map[int64]int{}, int64(-1)
			for _, nanos := range times {
				phase := nanos % int64(Interval)
				if counts[phase]++; counts[phase] > counts[commonest] {
					commonest = phase
				}
			}
			usual[commonest] = true
			within(t, "share off the meter's phase", 1-float64(counts[commonest])/float64(len(times)), want[0], want[1])
		}
		within(t, "distinct phases", float64(len(usual)), 7, 30)
	}
}

func TestHeadEnds(t *testing.T) {
	for headEnd, want := range map[HeadEnd][2]float64{ExactHeadEnd: {0, 0}, Float32HeadEnd: {0.9, 1}, NoisyHeadEnd: {0.05, 0.4}} {
		_, values := history(newFleet(t, Config{Seed: 9, Meters: 1, HeadEnd: headEnd}).Meter(0), Power, 2)
		inexact := 0
		for _, v := range values {
			if math.Round(v*1000)/1000 != v {
				inexact++
			}
		}
		within(t, "share that is no exact decimal", float64(inexact)/float64(len(values)), want[0], want[1])
	}
}

func TestRunsAgreeWithSingleReadings(t *testing.T) {
	f := newFleet(t, Config{Seed: 10, Meters: 10_000})
	rapid.Check(t, func(t *rapid.T) {
		m := f.Meter(rapid.IntRange(0, f.Len()-1).Draw(t, "meter"))
		channel := Channel(rapid.IntRange(0, Channels-1).Draw(t, "channel"))
		from := testSlot - Slot(rapid.IntRange(0, 1_000_000).Draw(t, "age"))
		to := from + Slot(rapid.IntRange(0, 20_000).Draw(t, "slots"))
		var wantTimes []int64
		var wantValues []float64
		for slot := from; slot < to; slot++ {
			if nanos, value, ok := m.Reading(channel, slot); ok {
				if SlotOf(nanos) != slot {
					t.Fatalf("the reading of slot %d is stamped %d", slot, nanos)
				}
				wantTimes, wantValues = append(wantTimes, nanos), append(wantValues, value)
			}
		}
		if times, values := m.Append(nil, nil, channel, from, to); !slices.Equal(times, wantTimes) || !slices.Equal(values, wantValues) {
			t.Fatal("the run differs from its single readings")
		}
	})
}

func BenchmarkOneReadingOfManyMeters(b *testing.B) {
	f := newFleet(b, Config{Meters: 40_000_000})
	for channel := range Channel(Channels) {
		b.Run(channel.String(), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				m := f.Meter(i % f.Len())
				m.Reading(channel, testSlot)
			}
		})
	}
}

func BenchmarkDayOfOneMeter(b *testing.B) {
	f := newFleet(b, Config{Meters: 1000})
	for channel := range Channel(Channels) {
		b.Run(channel.String(), func(b *testing.B) {
			var times []int64
			var values []float64
			for i := 0; b.Loop(); i++ {
				m := f.Meter(i % f.Len())
				times, values = m.Append(times[:0], values[:0], channel, testSlot, testSlot+SlotsPerDay)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(SlotsPerDay), "ns/point")
		})
	}
}
