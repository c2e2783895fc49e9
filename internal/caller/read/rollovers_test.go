package read_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/digest"
)

// The registers are sound, and are read once a day at sites that are used on a few days only.
func TestUseAroundARolloverIsRightOrInDoubt(t *testing.T) {
	const days, top = 14, 100_000
	for seed := range uint64(20 * *seeds) {
		r, w := rand.New(rand.NewPCG(seed, 1)), newWorld(t, seed, 5)
		tenths, used := []int{0}, make([]float64, days)
		for day, first := 0, r.IntN(7); day < days; day++ {
			use := 5 + r.IntN(10)
			if (day+first)%7 < 2 {
				use = 40 + r.IntN(200)
			}
			tenths, used[day] = append(tenths, tenths[day]+use), float64(use)/10
		}
		// One in four rolls over to zero exactly.
		at := 4 + r.IntN(6)
		start := 10*top - tenths[at] + r.IntN(tenths[at]-tenths[at-1])*min(r.IntN(4), 1)
		shown := readingsOf(days+1, func(k int) float64 { return math.Mod(float64(start+tenths[k]), 10*top) / 10 })
		w.loadRegister(dayLength, shown)
		if err := w.wrongAndSure(used, 0, days); err != nil {
			t.Errorf("seed %d: %v, around %v", seed, err, shown[at-4:at+4])
		}
	}
}

// Leaving out the old meter's last reading would make the swap a rollover at 1,000.
func TestASwapJustAboveATopIsNoSureRollover(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadRegister(dayLength, []float64{640, 651, 663, 674, 682, 693, 704, 975, 1248, 6, 17, 287, 295, 305, 314})
	if err := w.wrongAndSure([]float64{11, 12, 11, 8, 11, 11, 271, 273, 6, 11, 270, 8, 10, 9}, 0, 14); err != nil {
		t.Error(err)
	}
}

// The register uses 30 in six hours, and a false reading makes its rollover look like a swap for a new meter.
func TestAFalseReadingMakesNoSureRestartOfARollover(t *testing.T) {
	for _, c := range []struct {
		at  int
		off float64
	}{{25, 28}, {25, 100}, {26, 35}, {26, 100}} {
		w, shown := newWorld(t, 1, 5), readingsOf(49, func(k int) float64 { return math.Mod(99_975+30*float64(k-25), 100_000) })
		shown[c.at] += c.off
		w.loadRegister(6*hour, shown)
		if err := w.wrongAndSure(readingsOf(12, func(int) float64 { return 120 }), 0, 12); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// It uses 59.375 an hour, and ends each week at 9,975. Within a day's margins, a register that rolls over gives the same readings.
func TestAWeeklyResetBelowATopIsNoSureRollover(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadRegister(hour, readingsOf(21*24, func(h int) float64 { return 59.375 * float64((h+167)%168+1) }))
	w.expectRightOrEstimated(readingsOf(21, func(int) float64 { return 59.375 * 24 }), 7, 8)
}

// Its last reading but one of each day is just below 10,000, and its last is above.
func TestADailyCounterThatPassesATopBeforeItsResetIsSure(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadRegister(hour, readingsOf(12*24, func(h int) float64 { return 425 * float64((h+23)%24+1) }))
	rows := w.increase(digest.EachMeter, dayLength, 5*dayLength, 6*dayLength)
	if len(rows) != 1 || rows[0].Count != 1 || rows[0].Sum != 425*24 {
		t.Errorf("got %+v", rows)
	}
}

// Any two falls of a register that is read daily are whole days apart, so that shows no counter.
func TestFalseZerosMakeNoRestartBesideATopSure(t *testing.T) {
	w := newWorld(t, 1, 5)
	readings := readingsOf(16, func(day int) float64 { return float64((100000 - 7*24 + 10 + 24*day) % 100000) })
	readings[6], readings[9], readings[10] = 100000, 0, 0
	w.loadRegister(dayLength, readings)
	if err := w.wrongAndSure(readingsOf(16, func(int) float64 { return 24 }), 1, 14); err != nil {
		t.Error(err)
	}
}

func TestFalseZerosDaysLaterMakeNoHourlyRestartSure(t *testing.T) {
	w := newWorld(t, 1, 5)
	const rollover = 7*24 + 9
	readings := readingsOf(16*24, func(h int) float64 { return float64((100000 + 10 + 24*(h-rollover)) % 100000) })
	readings[rollover-1], readings[rollover+48], readings[rollover+49] = 100010, 0, 0
	w.loadRegister(hour, readings)
	w.expectRightOrEstimated(readingsOf(16, func(int) float64 { return 24 * 24 }), 5, 9)
}
