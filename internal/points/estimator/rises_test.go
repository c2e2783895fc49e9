package estimator

import (
	"math"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/run"
)

// unevenRegister stands still, pauses and leaps by every order of size, so that many of its changes are near the limit of use.
func unevenRegister(r *rand.Rand) (p run.Points) {
	step, calm, still := []int64{1e9, 10e9, 900e9}[r.IntN(3)], 20+r.IntN(600), r.Float64()*r.Float64()
	at, value := int64(0), float64(r.IntN(10))*100
	for range 2 + r.IntN(400) {
		p.Times, p.Values = append(p.Times, at), append(p.Values, value)
		switch at += step; r.IntN(calm) {
		case 0:
			at += step * r.Int64N(1000)
		case 1, 2:
			value += math.Pow(10, 4*r.Float64())
		case 3:
			value *= float64(r.IntN(8)/2) / 3
		}
		if r.Float64() > still {
			value += r.Float64()
		}
	}
	return p
}

func TestNoChangeIsPassedOverThatItsPaceWouldStopAt(t *testing.T) {
	r, passed, whole := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 3000 {
		p := unevenRegister(r)
		l := LevelsOf(p)
		requireUse := func(k int, enough float64, worst int) {
			if cost := l.Pace(k, enough).Likeliest(l.change(k)).cost; cost > worst || l.Falls(k) || l.Value(k) == 0 {
				t.Fatalf("change %d costs %d in %v", k, cost, p)
			}
		}
		if onlyRises(p) {
			whole++
			for k := range l.Len() - 1 {
				requireUse(k, HeavyPace, costHeavyUse)
			}
		}
		k := r.IntN(l.Len())
		for end, _ := l.plainUntil(k, l.Len()-1, PlainPace); k < end; k, passed = k+1, passed+1 {
			requireUse(k, PlainPace, 0)
		}
	}
	if whole < 300 || passed < 30_000 {
		t.Errorf("only %d registers and %d changes were passed over", whole, passed)
	}
}
