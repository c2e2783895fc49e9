package estimator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/run"
)

func TestASeriesThatIsNoRegisterIsInDoubtAtOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	var p run.Points
	for i := range int64(1000) {
		p.Times, p.Values = append(p.Times, i*10e9), append(p.Values, 2*r.Float64())
	}
	a := accountOf(p, 0, func(int64, int64) bool { return true })
	if a.Stops > 0 || len(a.everyVerdict()) != 999 || slices.ContainsFunc(a.everyVerdict(), func(v Verdict) bool { return !v.Doubtful }) {
		t.Errorf("%d stops were weighed, for %+v", a.Stops, a.everyVerdict())
	}
}

func BenchmarkAccount(b *testing.B) {
	for name, next := range map[string]func(last float64) float64{
		"register": func(last float64) float64 { return last + rand.Float64() },
		"voltage":  func(float64) float64 { return 230 + rand.Float64() },
	} {
		var p run.Points
		for i, value := int64(0), 1000.0; i < 10_000; i, value = i+1, next(value) {
			p.Times, p.Values = append(p.Times, i*900e9), append(p.Values, value)
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				accountOf(p, 0, func(int64, int64) bool { return true })
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(p.Times)), "ns/reading")
		})
	}
}
