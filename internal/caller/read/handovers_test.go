package read_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
)

// The day of the move has more use than any other, so the two feeders are over a day's use apart.
func TestARepeatedLastReadingLosesNoSureDay(t *testing.T) {
	for _, use := range []float64{30, 60, 500, 50_000} {
		for repeats := int64(1); repeats <= 3; repeats++ {
			w := newWorld(t, 1, 5)
			for day := int64(-8); day <= 8; day++ {
				if day <= repeats {
					w.loadHours("14", "1", 24*day, 24*day+1, func(h int64) float64 { return steadily(min(h, 0)) })
				}
				if day > 0 {
					w.loadHours("15", "1", 24*day, 24*day+1, func(h int64) float64 { return steadily(h-24) + use })
				}
			}
			if row := w.increase(digest.AllTogether, dayLength, 0, dayLength)[0]; row.Count > 0 && row.Sum != use {
				t.Errorf("%v were used, and with %d repeats the day has %v by %d", use, repeats, row.Sum, row.Count)
			}
		}
	}
}

func TestACounterThatMovesAtMidnightIsSure(t *testing.T) {
	// The reading at midnight is the new day's zero, or the old day's total.
	for closes := range int64(2) {
		for _, back := range []int64{24, 48, 240} {
			w := newWorld(t, 1, 5)
			counter := func(h int64) float64 { return float64((h+240-closes)%24 + closes) }
			w.loadHours("14", "1", -144, closes, counter)
			w.loadHours("15", "1", closes, back+closes, counter)
			w.loadHours("14", "1", back+closes, 250, counter)
			rows := w.increase(digest.AllTogether, dayLength, -2*dayLength, 3*dayLength)
			for _, row := range rows {
				if len(rows) != 5 || row.Count != 1 || row.Sum != float64(23+closes) {
					t.Errorf("closes %d, back at %d: day %d of %d has %v by %d", closes, back, row.Time/second/dayLength, len(rows), row.Sum, row.Count)
				}
			}
		}
	}
}

func TestACounterThatEndsADayBelowATopDoesNotSurelyRollOver(t *testing.T) {
	for _, usual := range []float64{8000, 9930} {
		w, used := newWorld(t, 1, 5), readingsOf(12, func(int) float64 { return usual })
		used[5] = 9950
		w.loadRegister(900, readingsOf(12*96+1, func(k int) float64 {
			return math.Round(used[max(k-1, 0)/96] * float64(max((k-1)%96-3, 0)) / 92)
		}))
		if err := w.wrongAndSure(used, 4, 8); err != nil {
			t.Error(err)
		}
	}
}

// Their steps are no whole days apart, as a counter's resets are.
func TestARegisterThatRollsOverOftenIsSure(t *testing.T) {
	for _, step := range []int{21, 70} {
		w := newWorld(t, 1, 5)
		w.loadRegister(900, readingsOf(12*96+1, func(k int) float64 { return float64((k*step + 7) % 10_000) }))
		for _, row := range w.increase(digest.EachMeter, dayLength, 4*dayLength, 8*dayLength) {
			if row.Count != 1 || row.Sum != float64(96*step) {
				t.Errorf("steps of %d make %v by %d", step, row.Sum, row.Count)
			}
		}
	}
}

// One meter with a slightly corrected copy gives the same readings.
func TestMetersThatKeepASlightDistanceAreNotSurelyOne(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadHours("14", "1", -216, 216, func(h int64) float64 { return steadily(h) + 0.01 })
	w.loadHours("15", "1", -216, 216, func(h int64) float64 { return steadily(h) + 0.04 })
	if row := w.increase(digest.AllTogether, dayLength, 0, dayLength)[0]; row.Estimated != 1 {
		t.Errorf("two meters used 24 each, and the total is %+v", row)
	}
}

// A sound register with two uneven days gives the same readings.
func TestAFalseReadingBesideARolloverIsEstimated(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadRegister(dayLength, []float64{99920, 99929, 99944, 99953, 99968, 99976, 99999, 5, 21, 30, 42, 52, 60, 70, 83})
	w.expectRightOrEstimated([]float64{9, 15, 9, 15, 8, 13, 16, 16, 9, 12, 10, 8, 10, 13}, 0, 14)
}

// compareNamesakes asks for the increase of one id on many feeders, and is interrupted after so many comparisons.
func compareNamesakes(t *testing.T, ids declared.IDs, feeders, patience int) (comparisons int, err error) {
	w := newWorld(t, 1, 5)
	for feeder := range feeders {
		w.loadHours(fmt.Sprint(feeder), "1", 0, 25, func(h int64) float64 { return steadily(h) + 1000*float64(feeder) })
	}
	request := read.Request{Meters: []string{"1"}, To: dayLength * second, Digest: spec(digest.Totals, dayLength)}
	request.Digest.Group, request.Digest.Increase = digest.AllTogether, true
	request.Digest.Window.From, request.Digest.Window.To = request.From, request.To
	request.Digest.IDs = ids
	request.Interrupted = func() error {
		if comparisons++; comparisons > patience {
			return context.Canceled
		}
		return nil
	}
	var rows []routetest.Summary
	k := w.startDigest(request, &rows)
	if w.Run(); (k.Op.Err() == nil) != (len(rows) > 0) {
		t.Errorf("got %+v, and %v", rows, k.Op.Err())
	}
	return comparisons, k.Op.Err()
}

func TestAnIncreaseOfManyNamesakesStopsWhenItIsInterrupted(t *testing.T) {
	all, _ := compareNamesakes(t, declared.IDsUndeclared, 20, math.MaxInt)
	for _, patience := range []int{0, all / 4, all * 3 / 4} {
		if n, err := compareNamesakes(t, declared.IDsUndeclared, 20, patience); n != patience+1 || !errors.Is(err, context.Canceled) {
			t.Errorf("interrupted after %d comparisons, it began %d, and ended with %v", patience, n, err)
		}
	}
}

func TestAnIncreaseOfManyNamesakesTakesWorkInProportion(t *testing.T) {
	few, _ := compareNamesakes(t, declared.IDsUndeclared, 20, math.MaxInt)
	many, err := compareNamesakes(t, declared.IDsUndeclared, 40, math.MaxInt)
	if err != nil {
		t.Fatal(err)
	}
	if many > 3*few {
		t.Errorf("20 feeders take %d comparisons, and 40 take %d", few, many)
	}
}

func TestAnIncreaseComparesNoFeedersOnceIDsAreDeclared(t *testing.T) {
	for _, ids := range []declared.IDs{declared.IDsUnique, declared.IDsPerFeeder} {
		if n, err := compareNamesakes(t, ids, 40, math.MaxInt); n > 0 || err != nil {
			t.Errorf("with ids %s, it began %d comparisons, and ended with %v", ids, n, err)
		}
	}
}
