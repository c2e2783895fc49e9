package estimator_test

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/lanes"
)

// troubledID adds an id of one or two meters that misread, begin again, pause, and change feeder. Its values are whole, so that no machine rounds them differently.
func troubledID(r *rand.Rand, l *lanes.Lanes) {
	type meter struct{ value, feeder int }
	meters := []meter{{99_000 + r.IntN(900), 1}, {r.IntN(100_000), 2}}[:1+r.IntN(2)]
	step, burst, calm := []int64{10e9, 900e9, 3600e9}[r.IntN(3)], 2+r.IntN(60), 10+r.IntN(200)
	for k, at := 0, int64(0); k < 300; k, at = k+1, at+step {
		if k%burst == 0 {
			at += step * r.Int64N(40)
		}
		for i := range meters {
			m := &meters[i]
			m.value = (m.value + r.IntN(10)) % 100_000
			shown := m.value
			switch other := []int{0, shown / 2, shown - 1, shown + 50, shown * 10}[r.IntN(5)]; r.IntN(calm) {
			case 0:
				shown = other
			case 1:
				m.value = other
			case 2:
				m.feeder = r.IntN(4)
			}
			l.Add(keys.Series{Feeder: []string{"", "1", "2", "3"}[m.feeder], Meter: "7"}, []int64{at + int64(i)*step/3}, []float64{float64(shown)})
		}
	}
}

// A change that fails this test changes figures that users have seen. Read estimator.go before you accept it.
func TestTheEstimatorIsFrozen(t *testing.T) {
	for increase, want := range map[bool]uint32{false: 0x96f0ed69, true: 0x04a07c89} {
		figures := crc32.NewIEEE()
		for seed := range uint64(300) {
			var total digest.Total
			spec := &digest.Spec{Kind: digest.Totals, Increase: increase, Buckets: digest.Buckets{Seconds: day / 4, Zone: []digest.Shift{{}}}, Window: digest.Window{From: 0, To: keys.MaxTime, Now: keys.MaxTime}}
			id := lanes.New(spec, &total, false)
			troubledID(rand.New(rand.NewPCG(seed, 0)), id)
			id.Finish()
			var sum, count float64
			for i, load := range spec.Finish(total.Take()[0].Loads, false) {
				sum, count = sum+load.Sum/float64(i+7), count+float64(load.Count*(i+1))
			}
			_, _ = fmt.Fprintf(figures, "%.7g %v;", sum, count) // a hash takes everything
		}
		if got := figures.Sum32(); got != want {
			t.Errorf("with increase %v, the figures' checksum is %#x", increase, got)
		}
	}
}
