package digest

import (
	"math"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/run"
)

func TestNoLanesArePlainlyTwoThatWouldMeetAsOne(t *testing.T) {
	r, plain := rand.New(rand.NewPCG(3, 4)), 0
	draw := func() *trace {
		p := unevenRegister(r)
		p = cut(p, 0, min(len(p.Times), 2+r.IntN(60)))
		late, higher, digit := r.Int64N(3)*r.Int64N(30e9), math.Pow(10, 6*r.Float64()), math.Pow(10, float64(r.IntN(5)-3))
		var readings []reading
		for i, at := range p.Times {
			readings = append(readings, reading{at + late, math.Round(math.Mod(p.Values[i]+higher, 1e5)/digit) * digit})
		}
		return traceOf(together(run.Points{}, readings))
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
