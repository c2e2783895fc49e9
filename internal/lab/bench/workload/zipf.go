package workload

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"time"
)

const (
	zipfExponent = 0.9
	// Every driftPeriod a new key becomes the busiest, and each other drops one rank.
	driftPeriod = 5 * time.Second
)

// popularity draws from n keys by Zipf's law. The standard library's generator
// needs an exponent above one, so this inverts the continuous curve and rejects the excess.
type popularity struct {
	n, stride   int
	start, area float64
}

func newPopularity(n int) popularity {
	start := zipfIntegral(0.5)
	return popularity{n: n, stride: coprimeStride(n), start: start, area: zipfIntegral(float64(n)+0.5) - start}
}

func zipfIntegral(x float64) float64 { return math.Pow(x, 1-zipfExponent) / (1 - zipfExponent) }

func (p *popularity) draw(r *rand.Rand, at time.Duration) int {
	for {
		u := p.start + r.Float64()*p.area
		rank := max(1, min(float64(p.n), math.Round(math.Pow(u*(1-zipfExponent), 1/(1-zipfExponent)))))
		if u >= zipfIntegral(rank+0.5)-math.Pow(rank, -zipfExponent) {
			drifted := int(rank) + p.n - int(at/driftPeriod)%p.n
			return drifted * p.stride % p.n
		}
	}
}

// coprimeStride returns a step that visits all of n places, each far from the last.
func coprimeStride(n int) int {
	for stride := max(1, int(float64(n)/math.Phi)); ; stride++ {
		a, b := stride, max(n, 1)
		for b != 0 {
			a, b = b, a%b
		}
		if a == 1 {
			return stride
		}
	}
}

func mix(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a*0x9e3779b97f4a7c15^0xa0761d6478bd642f, b*0xd6e8feb86659fd93^0xe7037ed1a0b428db)
	return hi ^ lo
}
