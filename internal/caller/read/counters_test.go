package read_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
)

// loadCounter stores one that is read hourly and begins again after each midnight. It returns each day's use.
func (w *world) loadCounter(days int, use func(day, hour int) float64) (used []float64) {
	shown := []float64{0}
	for day := range days {
		total := 0.0
		for hour := range 24 {
			total += use(day, hour)
			shown = append(shown, total)
		}
		used = append(used, total)
	}
	w.loadRegister(hour, shown)
	return used
}

// daysTogetherAndAlone has two rows for each.
func (w *world) daysTogetherAndAlone(first, end int64) []routetest.Summary {
	rows := w.increase(digest.EachMeter, dayLength, first*dayLength, end*dayLength)
	for day := first; day < end; day++ {
		rows = append(rows, w.increase(digest.EachMeter, dayLength, day*dayLength, (day+1)*dayLength)...)
	}
	if len(rows) != 2*int(end-first) {
		w.T.Fatalf("got %+v", rows)
	}
	return rows
}

func (w *world) expectRightOrEstimated(used []float64, first, end int64) {
	w.T.Helper()
	for _, row := range w.daysTogetherAndAlone(first, end) {
		if day := row.Time / second / dayLength; row.Estimated == 0 && math.Abs(row.Sum-used[day]) > 1e-6 {
			w.T.Errorf("day %d has %v as measured, and %v was used", day, row.Sum, used[day])
		}
	}
}

func (w *world) wrongAndSure(used []float64, first, end int64) error {
	for _, row := range w.daysTogetherAndAlone(first, end) {
		if day := row.Time / second / dayLength; row.Count > 0 && math.Abs(row.Sum-used[day]) > 1e-6 {
			return fmt.Errorf("day %d has %v as sure, and %v was used", day, row.Sum, used[day])
		}
	}
	return nil
}

// A timer switches the load on, so the counter leaps from zero to about where it stood the day before.
func TestACountersNightsAreNotSurelyFalseZeros(t *testing.T) {
	for seed := range uint64(5 * *seeds) {
		r, w := rand.New(rand.NewPCG(seed, 1)), newWorld(t, seed, 5)
		spread, afterwards, skipped := []float64{0, 0.2, 4, 15}[r.IntN(4)], []float64{0, 0, 0.01, 0.2}[r.IntN(4)], r.IntN(2)
		begins, hours := 1+r.IntN(20), 1+r.IntN(2)
		used := w.loadCounter(16, func(day, hour int) float64 {
			switch {
			case hour < begins || skipped*day%3 == 1:
				return 0
			case hour < begins+hours:
				return 18 + spread*r.Float64()
			}
			return afterwards
		})
		if err := w.wrongAndSure(used, 5, 11); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// burstAfterAReset has a counter that reaches 2.4 a day use more in the first hours of one.
func burstAfterAReset(t *testing.T, burst ...float64) error {
	w := newWorld(t, 1, 5)
	return w.wrongAndSure(w.loadCounter(16, func(day, hour int) float64 {
		if day == 8 && hour < len(burst) {
			return burst[hour]
		}
		return 0.1
	}), 5, 11)
}

func TestAResetThatABurstFollowsIsNotSurelyADip(t *testing.T) {
	for first := 0.0; first < 2.4; first += 0.25 {
		for _, reached := range []float64{2.45, 2.6, 3, 5} {
			if err := burstAfterAReset(t, first, reached-first); err != nil {
				t.Errorf("with %v and then %v: %v", first, reached, err)
			}
		}
	}
}

// The register is young, so one burst of use would take it from near zero to where it stands.
func TestALowReadingOfASmallRegisterIsNotSurelyAReset(t *testing.T) {
	for seed := range uint64(20 * *seeds) {
		r, w := rand.New(rand.NewPCG(seed, 1)), newWorld(t, seed, 5)
		every := []int{1, 1, 6, 24}[r.IntN(4)]
		shown, idle, used := []float64{1 + 30*r.Float64()}, []float64{0, 0.005}[r.IntN(2)], make([]float64, 16)
		for k := range 16 * 24 / every {
			use := idle + when(r.IntN(72/every) == 0, 5+30*r.Float64())
			shown, used[k*every/24] = append(shown, shown[k]+use), used[k*every/24]+use
		}
		at := (7*24 + r.IntN(48)) / every
		shown[at] /= []float64{10, 1000}[r.IntN(2)]
		w.loadRegister(int64(every)*hour, shown)
		rows := w.increase(digest.EachMeter, 4*dayLength, 4*dayLength, 12*dayLength)
		if len(rows) != 2 {
			t.Fatalf("seed %d: got %+v", seed, rows)
		}
		// With no true reading between the two buckets, what was used around it may count in either.
		slack := when(at*every == 8*24, shown[at+1]-shown[at-1])
		for _, row := range rows {
			day := row.Time / second / dayLength
			if want := used[day] + used[day+1] + used[day+2] + used[day+3]; row.Count > 0 && math.Abs(row.Sum-want) > slack+1e-6 {
				t.Errorf("seed %d: got %+v, and %v was used, around %v", seed, row, want, shown[at-2:at+3])
			}
		}
	}
}

// The meters are read four times a day or less, so one that is fitted may pass the old one's last reading within a few of its own.
func TestASwapOfASlowMeterForALowerOneIsInDoubt(t *testing.T) {
	for seed := range uint64(600) {
		if err := swapOfASlowMeter(t, seed, func(row routetest.Summary) bool { return row.Count > 0 }); err != nil {
			t.Error(err)
		}
	}
}

// A sound register with one reading that is a tenth too low gives the same: 116, 116, 104, 116, 127.
func TestASwapThatIsMadeUpForAtOnceIsEstimated(t *testing.T) {
	if err := swapOfASlowMeter(t, 9196, func(row routetest.Summary) bool { return row.Estimated == 0 }); err != nil {
		t.Error(err)
	}
}

func swapOfASlowMeter(t *testing.T, seed uint64, sure func(routetest.Summary) bool) error {
	s := newSite(seed, slices.Sorted(maps.Keys(loads))[int(seed)%len(loads)], mishaps["a lower meter"])
	if s.minutes <= 60 || s.shown[s.at] >= s.shown[s.at-1] {
		return nil
	}
	w, day := newWorld(t, seed, 5), s.at/s.perDay()
	w.loadRegister(int64(s.minutes)*60, s.shown)
	for _, row := range w.increase(digest.EachMeter, dayLength, int64(day-1)*dayLength, int64(day+1)*dayLength) {
		if least, most := s.owed(int(row.Time / second / dayLength)); sure(row) && (row.Sum < least || row.Sum > most) {
			return fmt.Errorf("seed %d: %v is called sure, and %v to %v were used", seed, row.Sum, least, most)
		}
	}
	return nil
}

// The meter is read once a day, and each has one false reading or two. The others rise.
func TestADailyMetersSpikeIsNeverSurelyUse(t *testing.T) {
	for name, c := range map[string]struct{ shown, sound []float64 }{
		"it passes the next two readings": {
			[]float64{45723, 45789, 45789, 45789, 45790, 45810, 45790, 45806, 45806, 45854, 45866},
			[]float64{45723, 45789, 45789, 45789, 45790, 45790, 45790, 45806, 45806, 45854, 45866}},
		"the meter is new": {
			[]float64{1, 47, 1, 27, 27, 27, 51, 51, 80},
			[]float64{1, 1, 1, 27, 27, 27, 51, 51, 80}},
		"a zero follows": {
			[]float64{196, 236, 288, 312, 356, 3653, 0, 394, 430, 430, 465},
			[]float64{196, 236, 288, 312, 356, 356 + 38.0/3, 356 + 76.0/3, 394, 430, 430, 465}},
		"it is an old reading that follows": {
			[]float64{800, 822, 843, 866, 873, 866, 880, 887, 894, 901},
			[]float64{800, 822, 843, 866, 873, 876.5, 880, 887, 894, 901}},
	} {
		w, used := newWorld(t, 1, 5), make([]float64, len(c.sound)-1)
		for day := range used {
			used[day] = c.sound[day+1] - c.sound[day]
		}
		w.loadRegister(dayLength, c.shown)
		if err := w.wrongAndSure(used, 0, int64(len(used))); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
