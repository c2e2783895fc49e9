package estimator_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// markedBuckets returns which of the eight after the first are estimated, for a register that is read from some time on.
func markedBuckets(first, every, bucket time.Duration, use func(step int) float64) (marked []int) {
	spec := &digest.Spec{
		Increase: true, Buckets: digest.Buckets{Seconds: int64(bucket / time.Second), Zone: []digest.Shift{{}}},
		Window: digest.Window{From: int64(bucket), To: int64(9 * bucket), Now: keys.MaxTime},
	}
	r, s, value := digest.Register{}, digest.Spreader{Spec: spec}, 1000.0
	for step := 0; first+time.Duration(step)*every < 12*bucket; step++ {
		r.Add(int64(first+time.Duration(step)*every), value)
		value += use(step)
	}
	r.Book(&s, keys.MaxTime)
	for _, share := range s.List {
		if share.Estimated {
			marked = append(marked, int(share.Start/int64(bucket)))
		}
	}
	return marked
}

func TestALongStepThatStraddlesABucketMarksItUnlessUseIsSteady(t *testing.T) {
	const oneDay = 24 * time.Hour
	r := rand.New(rand.NewPCG(1, 0))
	car := func(step int) float64 { return 10 + 30*float64(oneIf(step == 4)) }
	steady := func(int) float64 { return 10 + r.Float64() }
	noisy := func(int) float64 { return 1 + 3*r.Float64() }
	for name, c := range map[string]struct {
		first, every, bucket time.Duration
		use                  func(int) float64
		want                 []int
	}{
		"daily at noon, with a car": {12 * time.Hour, oneDay, oneDay, car, []int{3, 4, 5, 6}},
		"daily at 05:00":            {5 * time.Hour, oneDay, oneDay, car, []int{3, 4, 5, 6}},
		"daily just after midnight": {20 * time.Minute, oneDay, oneDay, car, nil},
		"daily at noon, and steady": {12 * time.Hour, oneDay, oneDay, steady, nil},
		"daily at noon, by week":    {12 * time.Hour, oneDay, 7 * oneDay, noisy, nil},
		"every four hours, by day":  {2 * time.Hour, 4 * time.Hour, oneDay, noisy, nil},
		"hourly, out of phase":      {30 * time.Minute, time.Hour, time.Hour, noisy, nil},
		"quarters, out of phase":    {7 * time.Minute, 15 * time.Minute, 15 * time.Minute, noisy, nil},
	} {
		if got := markedBuckets(c.first, c.every, c.bucket, c.use); !slices.Equal(got, c.want) {
			t.Errorf("%s: buckets %v are marked, want %v", name, got, c.want)
		}
	}
}
