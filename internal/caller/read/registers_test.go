package read_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

const dayLength = 24 * hour

// loadRegister stores readings that are so many seconds apart.
func (w *world) loadRegister(every int64, values []float64) {
	w.Cluster.BlockPoints, w.Cluster.FrameBytes = 1000, 1<<16
	times := make([]int64, len(values))
	for k := range times {
		times[k] = int64(k) * every * second
	}
	w.Cluster.Load(keys.Series{Feeder: "1", Meter: "7", Channel: "kwh"}, times, values)
}

func readingsOf(n int, value func(k int) float64) []float64 {
	values := make([]float64, n)
	for k := range values {
		values[k] = value(k)
	}
	return values
}

func TestIncreaseOfRegistersThatStandOrLeap(t *testing.T) {
	const tenSecondDay = dayLength / 10
	replaced := func(old float64, idle int) []float64 {
		return readingsOf(481+idle, func(h int) float64 {
			if h <= 240 {
				return old + float64(h-240)
			}
			return float64(max(h-240-idle, 0))
		})
	}
	for name, c := range map[string]struct {
		every  int64
		values []float64
		want   string
	}{
		"a new meter in an empty house":    {hour, replaced(5538, 240), "480 by 1"},
		"the same, where a rollover fits":  {hour, replaced(9738, 240), "480 by 0"},
		"the same, after idling for hours": {hour, replaced(985, 14), "480 by 0"},
		"two readings, far apart":          {30 * dayLength, []float64{2700, 61_000}, "58300 by 0"},
		"two readings, close":              {30 * dayLength, []float64{2700, 3000}, "300 by 1"},
		"frozen for a day": {10, readingsOf(10*tenSecondDay+1, func(k int) float64 {
			if k/tenSecondDay == 4 {
				k = 4 * tenSecondDay
			}
			return 20_000 + float64(k)/256
		}), "337.5 by 1"},
		"a used meter after an idle month": {hour, readingsOf(35*24+1, func(h int) float64 {
			if h <= 32*24 {
				return 4000 + float64(min(h, 48))
			}
			return 5000 + float64(h-32*24-1)
		}), "119 by 0"},
		"zeros for more readings than are kept at hand": {10, readingsOf(31*tenSecondDay+1, func(k int) float64 {
			if day := k / tenSecondDay; 10 <= day && day < 26 {
				return 0
			}
			return 20_000 + float64(k)/256
		}), "1046.25 by 1"},
	} {
		w := newWorld(t, 1, 5)
		w.loadRegister(c.every, c.values)
		rows := w.increase(digest.EachMeter, 40*dayLength, 0, 40*dayLength)
		if len(rows) != 1 || fmt.Sprintf("%.9g by %d", rows[0].Sum, rows[0].Count) != c.want {
			t.Errorf("%s: got %+v, want %s", name, rows, c.want)
		}
	}
}

func TestASwapAtAnIdleSiteIsInDoubtAtTheStartOfTheWindow(t *testing.T) {
	const swap = 30 * 24
	w := newWorld(t, 1, 5)
	w.loadRegister(hour, readingsOf(swap+100, func(h int) float64 {
		if h <= swap {
			return 20_000 + 8*float64(min(h, 48))
		}
		return 21_600 + 8*float64(h-swap)
	}))
	if rows := w.increase(digest.EachMeter, dayLength, swap*hour, swap*hour+dayLength); len(rows) != 1 || rows[0].Count != 0 {
		t.Errorf("got %+v", rows)
	}
}

func TestARegisterThatStandsForLongReportsInEveryBucket(t *testing.T) {
	const days = 20
	w := newWorld(t, 1, 5)
	w.loadRegister(10, readingsOf(days*dayLength/10+1, func(int) float64 { return 5000 }))
	rows := w.increase(digest.EachMeter, hour, 0, days*dayLength)
	if len(rows) != days*24 || slices.ContainsFunc(rows, func(r routetest.Summary) bool { return r.Sum != 0 || r.Count != 1 }) {
		t.Errorf("got %+v", rows)
	}
}

// After a dull day, a sunny hour some resets later looks like the leap back from false readings.
func TestEveryRunOfWeatherKeepsASolarCountersDays(t *testing.T) {
	const days = 5
	yields := []float64{1.5, 3.11, 9, 30}
	for weather := range 1 << (2 * days) {
		yield := func(day int) float64 { return yields[weather>>(2*day)&3] * (1 + float64(day)/50) }
		w := newWorld(t, 1, 5)
		w.loadRegister(hour, readingsOf(days*24, func(h int) float64 {
			return yield(h/24) * (1 - math.Cos(math.Pi*min(max(float64(h%24-7), 0)/10, 1))) / 2
		}))
		rows := w.increase(digest.EachMeter, dayLength, 0, days*dayLength)
		if len(rows) != days {
			t.Fatalf("weather %d: got %+v", weather, rows)
		}
		for day, row := range rows {
			if math.Abs(row.Sum-yield(day)) > 1e-9 {
				t.Fatalf("weather %d: day %d has %+v, and its yield was %v", weather, day, row, yield(day))
			}
		}
	}
}

// The home idles at 150 W, and is read every quarter of an hour. Each day is asked for with the others, and alone.
func TestBurstsOfUseAreNotTakenForFalseReadings(t *testing.T) {
	const days, perDay = 16, 96
	for name, c := range map[string]struct {
		burst       func(day, slot int) float64
		reset, sure bool
		// A coarse one idles at a thirtieth of that, and shows tenths.
		coarse bool
		zeros  []int
	}{
		"one every other day":              {burst: func(day, slot int) float64 { return when(day%2 == 0 && slot == 28+day%5, 1.75) }, sure: true},
		"the same, on a counter":           {burst: func(day, slot int) float64 { return when(day%2 == 0 && slot == 28+day%5, 1.75) }, reset: true, sure: true},
		"two days running, on a counter":   {burst: func(day, slot int) float64 { return when(day/2 == 4 && slot == 36-day, 1.75) }, reset: true},
		"one that passes the day before":   {burst: func(day, slot int) float64 { return when(day == 8 && slot == 30, 2.75) }, reset: true},
		"one just after a reset":           {burst: func(day, slot int) float64 { return when(day == 8 && slot == 1, 3) }, reset: true},
		"an idle counter's only one":       {burst: func(day, slot int) float64 { return when(day == 8 && slot/2 == 20, 5) }, reset: true, coarse: true},
		"a charge between two false zeros": {burst: func(day, slot int) float64 { return when(day == 8 && 72 < slot && slot < 77, 2.75) }, sure: true, zeros: []int{8*perDay + 72, 11*perDay + 5}},
	} {
		w := newWorld(t, 1, 5)
		shown, used := []float64{when(!c.reset, 26_000)}, make([]float64, days)
		for k := range days * perDay {
			day, slot := k/perDay, k%perDay
			use := 0.03 + 0.0005*float64(day) + 0.005*w.Rand.Float64()*when(slot > 0, 1) + c.burst(day, slot)
			if c.coarse {
				use = when(slot == 80, 0.1) + c.burst(day, slot)
			}
			shown, used[day] = append(shown, when(!c.reset || slot > 0, shown[k])+use), used[day]+use
		}
		for _, k := range c.zeros {
			shown[k+1] = 0
		}
		w.loadRegister(900, shown)
		rows := w.increase(digest.EachMeter, dayLength, 5*dayLength, 12*dayLength)
		for day := int64(5); day < 12; day++ {
			rows = append(rows, w.increase(digest.EachMeter, dayLength, day*dayLength, (day+1)*dayLength)...)
		}
		if len(rows) != 14 {
			t.Fatalf("%s: got %+v", name, rows)
		}
		for i, row := range rows {
			if want := used[5+i%7]; math.Abs(row.Sum-want) > 1e-6 && row.Count > 0 || c.sure && row.Count == 0 {
				t.Errorf("%s: row %d has %v by %d, and %v was used", name, i, row.Sum, row.Count, want)
			}
		}
	}
}

func when(condition bool, value float64) float64 {
	if condition {
		return value
	}
	return 0
}

// Each register is sound, so every day's figure is its growth.
func TestIncreaseOfUnevenLoadsIsWhatWasUsed(t *testing.T) {
	const days = 8
	for seed := range uint64(*seeds) {
		r := rand.New(rand.NewPCG(seed, 1))
		every := []int64{300, 900, hour}[seed%3]
		perDay := int(dayLength / every)
		charger, resetting, byDay := []float64{1 + 200*r.Float64()}, []float64{0}, make([]float64, days)
		solar, sun := []float64{0}, 0.0
		for k, burst, scale := 0, 0, 0.0; k < days*perDay; k++ {
			if burst--; burst < -4 && r.IntN(perDay/2) == 0 {
				burst = 2 + r.IntN(4)
			}
			kw := 0.003 + 0.002*r.Float64()
			if burst > 0 {
				kw = 11
			}
			charger = append(charger, charger[k]+kw*float64(every)/hour)

			shown := resetting[k]
			if k%perDay == 0 {
				shown, scale, sun = 0, 0.35+2*r.Float64(), 0.05+r.Float64()
			}
			// The yield so far today, which rises from 7:00 to 17:00.
			solar = append(solar, 15*sun*(1-math.Cos(math.Pi*min(max(float64(k%perDay+1)*24/float64(perDay)-7, 0)/10, 1))))
			use := scale * (0.8 + 0.4*r.Float64())
			resetting, byDay[k/perDay] = append(resetting, shown+use), byDay[k/perDay]+use
		}
		for name, c := range map[string]struct {
			values []float64
			used   func(day int) float64
		}{
			"a car charger":               {charger, func(day int) float64 { return charger[(day+1)*perDay] - charger[day*perDay] }},
			"a solar panel's daily yield": {solar, func(day int) float64 { return solar[(day+1)*perDay] }},
			"a register reset every day":  {resetting, func(day int) float64 { return byDay[day] }},
		} {
			w := newWorld(t, seed, 5)
			w.loadRegister(every, c.values)
			rows := w.increase(digest.EachMeter, dayLength, 0, (days-1)*dayLength)
			if len(rows) != days-1 {
				t.Fatalf("%s, seed %d: got %+v", name, seed, rows)
			}
			for day, row := range rows {
				if math.Abs(row.Sum-c.used(day)) > 1e-6 {
					t.Errorf("%s, seed %d: day %d has %+v, and %v was used", name, seed, day, row, c.used(day))
				}
			}
		}
	}
}

func TestARoundingDipIsNoFall(t *testing.T) {
	for name, c := range map[string]struct {
		shown func(h int) float64
		want  float64
	}{
		"a register, each evening": {func(h int) float64 { return float64(5000+h/24*10+min(h%24, 10)) - when(h%24 >= 20, 0.01) }, 10},
		"whole units":              {func(h int) float64 { return float64(5000+h/24*10+min(h%24, 10)) - when(h%24 == 15, 1) }, 10},
		"as a float32":             {func(h int) float64 { return math.Pi + float64(5000+h/24*10+min(h%24, 10)) - when(h%24 == 15, 0x1p-11) }, 10},
		"a daily counter, at noon": {func(h int) float64 {
			return 0.5*float64(h%24) + when(h%24 > 18, 6) - when(h/24 == 3 && h%24 > 12, 0.51)
		}, 16.99},
	} {
		w := newWorld(t, 1, 5)
		w.loadRegister(hour, readingsOf(7*24, c.shown))
		if rows := w.increase(digest.EachMeter, dayLength, 3*dayLength, 4*dayLength); len(rows) != 1 || math.Abs(rows[0].Sum-c.want) > 1e-9 || rows[0].Count != 1 || rows[0].Estimated != 1 {
			t.Errorf("%s: got %+v", name, rows)
		}
	}
}
