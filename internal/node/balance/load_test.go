package balance

import (
	"math"
	"testing"
	"time"
)

func TestLoadFollowsWorkAtOnceAndBurstsSlowly(t *testing.T) {
	var filter LoadFilter
	var now, cpu time.Duration
	run := func(seconds int, used, counted float64) (load float64) {
		for range seconds {
			now, cpu = now+time.Second, cpu+time.Duration(used*float64(time.Second))
			load = filter.Update(now, cpu, counted)
		}
		return load
	}
	for _, step := range []struct {
		what                string
		seconds             int
		used, counted, want float64
	}{
		{"work that is priced too low", 60, 0.3, 0.1, 0.3},
		{"new work", 1, 0.8, 0.6, 0.8},
		{"a burst that no seat counts", 1, 1.8, 0.6, 0.88},
		{"such load when it lasts", 90, 1.8, 0.6, 1.8},
		{"an import that is priced too high", 90, 1, 3, 1},
		{"the load that follows it", 16, 0.4, 0.1, 0.26},
	} {
		if got := run(step.seconds, step.used, step.counted); math.Abs(got-step.want) > 0.01 {
			t.Errorf("%s: load %.3f, want %.2f", step.what, got, step.want)
		}
	}
}
