package follow

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/block"
	"meterline/internal/points/block/kernel"
	"meterline/internal/points/keys"
)

var oddValues = []float64{
	math.Copysign(0, -1), math.NaN(), math.Float64frombits(0xfff0_0000_0000_0001), math.Inf(-1), math.MaxFloat64, math.SmallestNonzeroFloat64,
	kernel.MaxDigits - 1, -kernel.MaxDigits, 1 << 32, -1 << 31, float64(float32(0.1)), 0,
}

func sameBits(a, b model) bool {
	return maps.EqualFunc(a, b, func(x, y float64) bool { return math.Float64bits(x) == math.Float64bits(y) })
}

func (m model) take(r *Reader) model {
	defer r.Close()
	for run := new(Run); r.Next(run); {
		for i, at := range run.Times {
			m[keys.Key{Series: keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}.Key(), Time: at}] = run.Values[i]
		}
	}
	return m
}

// One series outgrows what can be flat, and its steps and digits outgrow each form. A frozen reader outlasts every change.
func TestOddPointsPastEachBoundComeBackFromACopyOnEveryProcessor(t *testing.T) {
	kernel.EachLevel(func(level kernel.Level) {
		for seed := range uint64(9) {
			r := rand.New(rand.NewPCG(seed, 61))
			step, first := []int64{1, 10e9, 1 << 48}[seed%3], []int64{keys.MinTime, -40e12, 0}[seed/3]
			next, digits := first, []float64{0, kernel.MaxDigits - 300, -1 << 31}[r.IntN(3)]
			add := func(m model, count, oddEvery int) model {
				for range count {
					key, value := keys.Key{Series: seriesKey("7", 0, "kw"), Time: next}, digits+float64(r.IntN(600))
					if next += step; r.IntN(oddEvery) == 0 {
						value = oddValues[r.IntN(len(oddValues))]
						m[keys.Key{Series: seriesKey("7", 1+r.IntN(3), "kw"), Time: key.Time}] = value
					}
					m[key] = value
				}
				return m
			}
			truth := add(model{}, block.MaxPoints-100, math.MaxInt32)
			c := truth.fill(t, "7", first, 500, nil)
			for round := range 14 {
				sel := keys.Selection{Span: keys.Feeders("7", "7"), From: c.From, To: keys.MaxTime}
				frozen, before := c.Read(sel), truth.selected(sel)
				frozen.Freeze()
				c.widen(math.MaxInt32)
				for range 20 {
					written := add(model{}, 1+r.IntN(2), 400/(1+round*round)+1)
					if r.IntN(40) == 0 {
						written[keys.Key{Series: seriesKey("7", 0, "kw"), Time: next - step*(1+r.Int64N(2000))}] = oddValues[r.IntN(len(oddValues))]
					}
					maps.Copy(truth, written)
					c.enqueue(written.batch())
				}
				if round%5 == 4 {
					c.narrow()
				} else if round%7 == 6 {
					c.From += 300 * step
					c.Table, sel.From = c.since(c.From), c.From
				}
				if !sameBits(model{}.take(c.Read(sel)), truth.selected(sel)) || !sameBits(model{}.take(frozen), before) {
					t.Fatalf("%s, seed %d, round %d: the points came back changed", level, seed, round)
				}
			}
		}
	})
}
