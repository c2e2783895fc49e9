package read_test

import (
	"math"
	"testing"

	"meterline/internal/points/declared"
)

func TestATrueDeclarationMakesNoFalseReadingsMeasuredUse(t *testing.T) {
	kinds := []declared.Channel{{Kind: declared.Register}, {Kind: declared.Register, Top: 1e5}, {Kind: declared.Net}, {Kind: declared.Net, Top: 1e5}}
	for _, wrong := range [][]float64{{65535, 0}, {0, 65535}, {65535, 65535, 0, 0}, {55000, 80000, 5000}, {30300, 29800}, {99999, 0, 99999}} {
		for _, kind := range kinds {
			for first := 49 - len(wrong); first <= 48; first++ {
				readings := readingsOf(6*24+1, func(h int) float64 { return 30000 + float64(h) })
				copy(readings[first:], wrong)
				days := stated{Channel: kind}.days(t, hour, readings, 0, 5)
				wantMeasured(t, append(days[:1:1], days[3:]...), 24, 24, 24)
				for _, day := range days[1:3] {
					if day.Estimated == 0 && day.Sum != 24 {
						t.Errorf("%s up to %v, with %v from hour %d: %+v", kind.Kind, kind.Top, wrong, first, day)
					}
				}
			}
		}
	}
}

func TestANetRegistersOnlyStepIsInDoubtIfItMoreThanHalvesIt(t *testing.T) {
	net := stated{Channel: declared.Channel{Kind: declared.Net}}
	wantMeasured(t, net.days(t, dayLength, []float64{30744, 30700}, 0, 1), -44)
	if day := net.days(t, dayLength, []float64{30744, 0}, 0, 1)[0]; day.Estimated != 1 {
		t.Errorf("got %+v", day)
	}
}

func TestABucketsUnreadTimesAddUp(t *testing.T) {
	hourly := resetEvery(1, 0)
	hourly.Reset.Every /= 24
	// The last five minutes of each hour are lost, which is a 288th of the day each time.
	readings := readingsOf(3*288, func(i int) float64 { return float64(i % 12) })
	if day := hourly.days(t, 300, readings, 1, 2)[0]; day.Sum != 24*11 || day.Estimated != 1 {
		t.Errorf("got %+v", day)
	}
}

func TestAStepThatCouldGoRoundTheTopAnotherWayIsEstimated(t *testing.T) {
	for kind, silence := range map[declared.Kind]int{declared.Net: 40, declared.Register: 70} {
		for _, rate := range []float64{0, 25000} {
			for last := 97; last < 120; last += 3 {
				readings := readingsOf(4*96+1, func(i int) float64 {
					return float64(1000*i%65536) + when(last < i && i < last+silence, math.NaN())
				})
				days := stated{Channel: declared.Channel{Kind: kind, Top: 65536, MaxRate: rate}}.days(t, 900, readings, 0, 3)
				wantMeasured(t, append(days[:1:1], days[2]), 96000, 96000)
				if days[1].Estimated != 1 {
					t.Errorf("%s at up to %v, silent after reading %d: %+v", kind, rate, last, days[1])
				}
			}
		}
	}
}
