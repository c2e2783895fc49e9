package exchange

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestWhichReadingsAreTheImageOfARegisters(t *testing.T) {
	uneven, even := sides(3, 97.5, 100, 101, 102.75, 103, 105), sides(3, 98, 99, 100, 101, 102, 103)
	for name, c := range map[string]struct {
		there, home Sides
		want        bool
	}{
		"shifted":                 {sides(3, 9097.5, 9100, 9101, 9102.75, 9103, 9105), uneven, true},
		"scaled":                  {sides(3, 3900, 4000, 4040, 4110, 4120, 4200), uneven, true},
		"with one reading after":  {sides(3, 195, 200, 202, 205.5), uneven, true},
		"on one side only":        {sides(3, 195, 200, 202), uneven, false},
		"in two steps":            {sides(2, 200, 202, 205.5), uneven, false},
		"with another step":       {sides(3, 195, 200, 202, 205.5, 206.5, 210), uneven, false},
		"that has no break there": {sides(3, 195, 200, 202, 204, 204.5, 208.5), sides(3, 97.5, 100, 101, 0.75, 1, 3), false},
		"steady":                  {sides(3, 2, 4, 6, 8, 10, 12), even, false},
		"idle":                    {sides(3, 7, 7, 7, 7, 7, 7), uneven, false},
		"of an idle one":          {uneven, sides(3, 7, 7, 7, 7, 7, 7), false},
	} {
		if got := c.there.isImageOf(c.home); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// Both registers go on across the exchange. Meters that count a unit or two in a step can agree by chance.
func TestFewNamesakesPassForAnImage(t *testing.T) {
	const pairs = 20000
	r := rand.New(rand.NewPCG(1, 1))
	for mean, most := range map[float64]float64{0.5: 0.03, 2: 0.002, 20: 0, 2000: 0} {
		register := func() Sides {
			values := []float64{float64(r.IntN(100000))}
			for len(values) < 2*perSide {
				values = append(values, values[len(values)-1]+math.Round(mean*r.ExpFloat64()))
			}
			return sides(perSide, values...)
		}
		images := 0
		for range pairs {
			if register().isImageOf(register()) {
				images++
			}
		}
		if t.Logf("with %v units a step, %d of %d", mean, images, pairs); float64(images) > most*pairs {
			t.Error("that is too many")
		}
	}
}
