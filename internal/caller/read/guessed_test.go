package read_test

import (
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/points/digest"
)

// The register is read at the given minutes, and the bucket begins at 0.
func TestABucketThatIsMostlyPartOfALongStepIsInDoubt(t *testing.T) {
	const day = 24 * 60
	every := func(step, from, to int64) (minutes []int64) {
		for ; from <= to; from += step {
			minutes = append(minutes, from)
		}
		return minutes
	}
	silent := func(from, to int64) []int64 { return append(every(15, -6*day, from), every(15, to, 6*day)...) }
	for name, c := range map[string]struct {
		minutes       []int64
		bucket, count int64
		idle          bool
	}{
		"silent from just after midnight":  {minutes: silent(15, 3*day), bucket: day},
		"silent from midnight":             {minutes: silent(0, 3*day), bucket: day},
		"back just before midnight":        {minutes: silent(-2*day, day-15), bucket: day},
		"back at midnight":                 {minutes: silent(-2*day, day), bucket: day},
		"silent until the next morning":    {minutes: silent(15, day+480), bucket: day},
		"read every three days":            {minutes: every(3*day, -6*day+720, 7*day), bucket: day},
		"the hour of a daily reading":      {minutes: every(day, -6*day+5, 6*day), bucket: 60},
		"silent from the evening":          {minutes: silent(day-240, 3*day), bucket: day, count: 1},
		"silent within the day":            {minutes: silent(15, day-15), bucket: day, count: 1},
		"silent, and nothing was used":     {minutes: silent(15, 3*day), bucket: day, count: 1, idle: true},
		"read daily, just after midnight":  {minutes: every(day, -6*day+5, 6*day), bucket: day, count: 1},
		"read daily, at noon":              {minutes: every(day, -6*day+720, 6*day), bucket: day, count: 1},
		"read just after each third night": {minutes: every(3*day, -6*day+5, 7*day), bucket: 3 * day, count: 1},
	} {
		w := newWorld(t, 1, 5)
		for _, minute := range c.minutes {
			w.Cluster.Load(callertest.Row(1, 1, 0, 0).Series, []int64{minute * 60 * second}, []float64{5000 + when(!c.idle, float64(minute)/60)})
		}
		if rows := w.increase(digest.EachMeter, c.bucket*60, 0, c.bucket*60); len(rows) != 1 || rows[0].Count != c.count {
			t.Errorf("%s: got %+v, want a count of %d", name, rows, c.count)
		}
	}
}
