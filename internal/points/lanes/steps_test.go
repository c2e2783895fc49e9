package lanes

import (
	"math"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/estimator"
	"meterline/internal/points/run"
)

func TestNoLanesArePlainlyTwoThatWouldMeetAsOne(t *testing.T) {
	r, plain := rand.New(rand.NewPCG(3, 4)), 0
	draw := func() *trace {
		p := unevenRegister(r)
		p = p.Cut(0, min(len(p.Times), 2+r.IntN(60)))
		late, higher, digit := r.Int64N(3)*r.Int64N(30e9), math.Pow(10, 6*r.Float64()), math.Pow(10, float64(r.IntN(5)-3))
		var readings []run.Reading
		for i, at := range p.Times {
			readings = append(readings, run.Reading{Time: at + late, Value: math.Round(math.Mod(p.Values[i]+higher, 1e5)/digit) * digit})
		}
		return traceOf(together(run.Points{}, readings), new(estimator.Declaration))
	}
	for range 10_000 {
		if a, b := draw(), draw(); arePlainlyTwo(a, b) {
			if plain++; meet(a, b).oneMeter() {
				t.Fatalf("%v and %v meet as one", a.Points, b.Points)
			}
		}
	}
	if plain < 500 {
		t.Errorf("only %d were plainly two", plain)
	}
}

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
