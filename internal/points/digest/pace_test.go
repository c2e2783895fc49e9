package digest

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// plainPaceOf is the definition of a change's pace, given how far the search went.
func plainPaceOf(l *levels, k, sight int) (step, rate float64) {
	from, to := l.change(k)
	length := between(from.time, to.time)
	figure := func(shown func(size, took, stood float64) float64) float64 {
		trusted, nearest, adjoining := []float64{0, 0}, []float64{}, 0.0
		for near := max(k-max(sight, usualReach), 0); near <= k+max(sight, usualReach) && near+1 < l.count(); near++ {
			from, to := l.change(near)
			if near == k || to.value < from.value || from.value == 0 {
				continue
			}
			x, away := shown(to.value-from.value, between(from.time, to.time), between(l.Times[l.first(near)], to.time)), max(near-k, k-near)
			if away <= usualReach {
				nearest = append(nearest, x)
			}
			if l.suspect[near] {
				continue
			}
			if trusted = append(trusted, x); away == 1 && l.first(max(k, near)) == l.last(max(k, near)) {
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
		l := levelsOf(unevenRegister(r))
		for k := range l.count() - 1 {
			if !l.suspect[k] && k > 1 && k+3 < l.count() && r.IntN(50) > 0 {
				continue
			}
			got := l.pace(k, 0)
			if step, rate := plainPaceOf(l, k, max(got.sight, paceReach)); got.step != step || got.rate != rate {
				t.Fatalf("change %d has %+v, not %v and %v, in %v", k, got, step, rate, l.Points)
			}
		}
	}
}
