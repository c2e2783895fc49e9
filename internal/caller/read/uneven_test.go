package read_test

import (
	"encoding/csv"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
)

// unevenMeter has a load that holds from each reading to the next.
type unevenMeter struct {
	times []int64
	kw    []float64
}

// newUnevenMeter reports for some hours, given the seconds after each reading.
func newUnevenMeter(hours int64, r *rand.Rand, gap func(k int, r *rand.Rand) float64) (m unevenMeter) {
	for at := int64(0); at <= hours*hour*second; at += 1 + int64(gap(len(m.times)-1, r)*1e9) {
		m.times, m.kw = append(m.times, at), append(m.kw, 2+r.Float64())
	}
	return m
}

// mean returns the load of some seconds.
func (m unevenMeter) mean(from, length int64) (kw float64) {
	for k := range len(m.times) - 1 {
		kw += m.kw[k] * float64(max(min(m.times[k+1], (from+length)*second)-max(m.times[k], from*second), 0))
	}
	return kw / float64(length*second)
}

func (m unevenMeter) stored(t *testing.T, seed uint64, values []float64) *world {
	w := newWorld(t, seed, 5)
	w.Cluster.BlockPoints, w.Cluster.FrameBytes = 30+w.Rand.IntN(400), 1<<(8+w.Rand.IntN(10))
	w.Cluster.Load(callertest.Row(1, 1, 0, 0).Series, m.times, values)
	return w
}

// bursts has so many readings some seconds apart, and then a pause.
func bursts(readings int, gap, pause float64) func(int, *rand.Rand) float64 {
	return func(k int, _ *rand.Rand) float64 { return gap + when(k%readings == readings-1, pause-gap) }
}

func TestUnevenReadingsTotalRightly(t *testing.T) {
	for name, c := range map[string]struct {
		gap func(k int, r *rand.Rand) float64
		// The buckets have so many hours. Each is right to within a share of its load.
		hours    int64
		within   float64
		measured bool
	}{
		"gaps of 2, 2 and 16 s":     {bursts(3, 2, 16), 1, 1e-9, true},
		"eight readings a minute":   {bursts(8, 1, 53), 1, 1e-9, true},
		"twenty every five minutes": {bursts(20, 1, 281), 1, 1e-9, false},
		"half of each minute":       {bursts(30, 1, 31), 1, 1e-9, false},
		"sixty every 15 minutes":    {bursts(60, 1, 841), 1, 1e-9, false},
		"ten every hour":            {bursts(10, 10, 3510), 1, 1e-9, false},
		"three every six hours":     {bursts(3, 60, 6*hour-120), 6, 1e-9, false},
		"at random":                 {func(_ int, r *rand.Rand) float64 { return 10 * r.ExpFloat64() }, 1, 0.02, false},
		"on change, or each minute": {func(_ int, r *rand.Rand) float64 { return min(math.Exp(6*r.Float64()), 60) }, 1, 1e-9, true},
		"seldom on change":          {func(_ int, r *rand.Rand) float64 { return 1 + when(r.IntN(3) > 0, 59) }, 1, 1e-9, true},
	} {
		for seed := range uint64(3) {
			m, every := newUnevenMeter(8*c.hours, rand.New(rand.NewPCG(seed, 0)), c.gap), c.hours*hour
			w := m.stored(t, seed, m.kw)
			long, short := totalOfAll(every, 3*every, 6*every), totalOfAll(every, 4*every, 5*every)
			short.Far.All = c.hours > 1 // as a client finds
			rows := slices.Concat(w.digested(long), w.digested(short))
			for _, row := range rows {
				if want := m.mean(row.Time/second, every); math.Abs(row.Sum-want) > c.within*want || row.Count != 1 || c.measured && !row.Measured() {
					t.Errorf("%s, seed %d: got %+v, and the load was %v", name, seed, row, want)
				} else if row.Measured() && math.Abs(row.Sum-want) > 1e-9 {
					t.Errorf("%s, seed %d: %v is called measured, and the load was %v", name, seed, row.Sum, want)
				}
			}
			if len(rows) != 4 {
				t.Errorf("%s, seed %d: %d rows", name, seed, len(rows))
			}
		}
	}
}

// Each meter is dark from 04:00 until 04:30, and some again soon after.
func TestAMeterThatGoesDarkCausesADip(t *testing.T) {
	for name, c := range map[string]struct {
		gap     func(int, *rand.Rand) float64
		outages int64
		// measured is for the buckets that do not dip.
		measured bool
	}{
		"even":               {bursts(1, 10, 10), 1, true},
		"even, twice":        {bursts(1, 10, 10), 2, true},
		"even, three times":  {bursts(1, 10, 10), 3, false},
		"slow, three times":  {bursts(1, 60, 60), 3, false},
		"2, 2 and 16 s":      {bursts(3, 2, 16), 3, false},
		"a burst per minute": {bursts(20, 1, 41), 1, false},
	} {
		var m unevenMeter
		for _, at := range newUnevenMeter(8, rand.New(rand.NewPCG(1, 0)), c.gap).times {
			if since := at/second - 4*hour; since < 0 || since%2100 >= 1800 || since/2100 >= c.outages {
				m.times, m.kw = append(m.times, at), append(m.kw, 1)
			}
		}
		rows := m.stored(t, 1, m.kw).digested(totalOfAll(300, 3*hour, 7*hour))
		// Only the first bucket of each outage has the end of a hold.
		dips := int64(0)
		if len(rows) != 48-5*int(c.outages) || slices.ContainsFunc(rows, func(row routetest.Summary) bool {
			if row.Sum < 1-1e-9 {
				dips += int64(when(row.Sum < 0.5, 1))
				return row.Estimated == 0
			}
			return c.measured && row.Estimated > 0
		}) || dips != c.outages {
			t.Errorf("%s: got %d rows: %+v", name, len(rows), rows)
		}
	}
}

func TestAnUnevenRegistersIncreaseIsMeasured(t *testing.T) {
	m := newUnevenMeter(4, rand.New(rand.NewPCG(1, 0)), bursts(3, 2, 19))
	rows := m.stored(t, 1, readingsOf(len(m.times), func(k int) float64 { return 5000 + float64(m.times[k])/1e9/hour })).increase(digest.EachMeter, hour, hour, 3*hour)
	if len(rows) != 2 || slices.ContainsFunc(rows, func(row routetest.Summary) bool { return !row.Measured() || math.Abs(row.Sum-1) > 1e-6 }) {
		t.Errorf("got %+v", rows)
	}
}

// No gap of this household is over 16 s, but for two outages of 13 minutes, which touch three hours.
func TestARealHouseholdTotalsRightly(t *testing.T) {
	file, err := os.Open(filepath.Join(os.Getenv("METERLINE_TEST_DATA"), "refit_house4_8s.csv"))
	if err != nil {
		t.Skip("METERLINE_TEST_DATA names no folder with refit_house4_8s.csv")
	}
	defer func() { _ = file.Close() }()
	records, err := csv.NewReader(file).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var m, truth unevenMeter
	for _, record := range records[1:] {
		at, _ := strconv.ParseInt(record[1], 10, 64)
		watts, _ := strconv.ParseFloat(record[2], 64)
		if n := len(m.times); n > 0 && at-m.times[n-1]/second > 16 {
			truth.times, truth.kw = append(truth.times, m.times[n-1]+16*second), append(truth.kw, 0)
		}
		m.times, m.kw = append(m.times, at*second), append(m.kw, watts)
		truth.times, truth.kw = append(truth.times, at*second), append(truth.kw, watts)
	}
	measured, inexact := 0, 0
	rows := m.stored(t, 1, m.kw).digested(totalOfAll(hour, m.times[0]/second/hour*hour, m.times[len(m.times)-1]/second/hour*hour))
	for _, row := range rows {
		want := truth.mean(row.Time/second, hour)
		if t.Logf("%d: %.1f W for %.1f, estimated %d", row.Time/second, row.Sum, want, row.Estimated); math.Abs(row.Sum-want) > want*(1e-9+when(!row.Measured(), 0.02)) {
			t.Errorf("got %+v, and the load was %v", row, want)
		}
		measured, inexact = measured+int(when(row.Measured(), 1)), inexact+int(when(math.Abs(row.Sum-want) > want*1e-9, 1))
	}
	if len(rows) < 16 || measured != len(rows)-3 || inexact > 2 {
		t.Errorf("%d of %d hours are measured, and %d are inexact", measured, len(rows), inexact)
	}
}
