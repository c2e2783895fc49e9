package estimator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/timeline"
)

// plainPaceOf is the definition of a change's pace, given how far the search went.
func plainPaceOf(l *Levels, k, sight int) (step, rate float64) {
	from, to := l.change(k)
	length := timeline.Between(from.Time, to.Time)
	figure := func(shown func(size, took, stood float64) float64) float64 {
		trusted, nearest, adjoining := []float64{0, 0}, []float64{}, 0.0
		for near := max(k-max(sight, usualReach), 0); near <= k+max(sight, usualReach) && near+1 < l.Len(); near++ {
			from, to := l.change(near)
			if near == k || to.Value < from.Value || from.Value == 0 {
				continue
			}
			x, away := shown(to.Value-from.Value, timeline.Between(from.Time, to.Time), timeline.Between(l.Times[l.First(near)], to.Time)), max(near-k, k-near)
			if away <= usualReach {
				nearest = append(nearest, x)
			}
			if l.suspect[near] {
				continue
			}
			if trusted = append(trusted, x); away == 1 && l.First(max(k, near)) == l.Last(max(k, near)) {
				adjoining = max(adjoining, x)
			}
		}
		slices.Sort(trusted)
		slices.Sort(nearest)
		return max(trusted[len(trusted)-2], adjoining, append(nearest, 0)[max(len(nearest)-1, 0)*3/4])
	}
	return figure(func(size, took, _ float64) float64 { return size * min(1, length/took) }), figure(func(size, _, stood float64) float64 { return size / stood })
}

func TestAPaceIsWhatItsDefinitionGives(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 1000 {
		l := LevelsOf(unevenRegister(r))
		for k := range l.Len() - 1 {
			if !l.suspect[k] && k > 1 && k+3 < l.Len() && r.IntN(50) > 0 {
				continue
			}
			got := l.Pace(k, 0)
			if step, rate := plainPaceOf(l, k, max(got.sight, paceReach)); got.step != step || got.Rate != rate {
				t.Fatalf("change %d has %+v, not %v and %v, in %v", k, got, step, rate, l.Points)
			}
		}
	}
}
