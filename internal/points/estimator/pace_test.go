package estimator

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/cadence"
	"meterline/internal/points/timeline"
)

// plainPaceOf is the definition of a change's pace, given how far the search went.
func plainPaceOf(l *Levels, k, searched int) (step, rate float64) {
	from, to := l.change(k)
	length, s := timeline.Between(from.Time, to.Time), l.sightOf(k)
	isSuspect := func(near int) bool {
		for fall := max(near-cadence.Reach, s.first); fall < min(near+cadence.Reach+1, s.end); fall++ {
			if l.Falls(fall) && (l.Value(fall+1) != 0 || fall+2 == l.Len() || l.Value(fall+2) < l.Value(fall)) {
				return true
			}
		}
		return false
	}
	figure := func(shown func(size, took, stood float64) float64) float64 {
		type showing struct {
			x  float64
			at int
		}
		trusted, nearest, own := make([]showing, 3), []float64{}, 0.0
		for near := max(k-max(searched, usualReach), s.first); near <= k+max(searched, usualReach) && near < s.end; near++ {
			from, to := l.change(near)
			if to.Value < from.Value || from.Value == 0 {
				continue
			}
			x, away := shown(to.Value-from.Value, timeline.Between(from.Time, to.Time), timeline.Between(max(l.Times[l.First(near)], s.since), to.Time)), max(near-k, k-near)
			if 0 < away && away <= usualReach {
				nearest = append(nearest, x)
			}
			switch {
			case isSuspect(near):
			case away == 0:
				own = x
			case away == 1 && l.First(max(k, near)) == l.Last(max(k, near)):
				trusted = append(trusted, showing{x, near}, showing{x, near})
			default:
				trusted = append(trusted, showing{x, near})
			}
		}
		slices.SortFunc(trusted, func(a, b showing) int { return cmp.Compare(b.x, a.x) })
		slices.Sort(nearest)
		first, second, third := trusted[0], trusted[1], trusted[2].x
		if max(first.at-second.at, second.at-first.at) > 1 && third > 0 && second.x > HeavyPace*max(third, own) {
			second.x = third
		}
		return max(second.x, append(nearest, 0)[max(len(nearest)-1, 0)*3/4])
	}
	return figure(func(size, took, _ float64) float64 { return size * min(1, length/took) }), figure(func(size, _, stood float64) float64 { return size / stood })
}

func TestAPaceIsWhatItsDefinitionGives(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 1000 {
		l := LevelsOf(unevenRegister(r))
		for k := range l.Len() - 1 {
			if l.suspect[k] == 0 && k > 1 && k+3 < l.Len() && r.IntN(50) > 0 {
				continue
			}
			got := l.Pace(k, 0)
			if step, rate := plainPaceOf(l, k, max(got.away, paceReach)); got.step != step || got.Rate != rate {
				t.Fatalf("change %d has %+v, not %v and %v, in %v", k, got, step, rate, l.Points)
			}
		}
	}
}

// The least that is read for a step is the margins of a window that has only a moment of it, and what an increase adds to those.
func TestAPaceNeedsOnlyWhatEveryWindowReads(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for range 1000 {
		p, slower := unevenRegister(r), []int64{1, 24, 100}[r.IntN(3)]
		for i := range p.Times {
			p.Times[i] *= slower
		}
		whole := LevelsOf(p)
		for k := r.IntN(20); k+1 < whole.Len(); k += 20 {
			i := whole.Last(k)
			moment := []int64{p.Times[i], p.Times[i+1] - 1}[r.IntN(2)]
			from, to := SightAround(p.Times, i)
			read := p.Between(min(from, timeline.Before(moment, Margin)), max(to, timeline.After(moment+1, Margin)))
			at, _ := slices.BinarySearch(read.Times, p.Times[i])
			short := LevelsOf(read)
			if got, want := short.Pace(short.Of(at), 0), whole.Pace(k, 0); got != want {
				t.Fatalf("change %d has %+v, and %+v among all of %v", k, got, want, p)
			}
		}
	}
}
