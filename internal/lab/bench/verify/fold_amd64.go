package verify

import "golang.org/x/sys/cpu"

// fold is foldPlain in vectors. It is the only work on each point inside the
// timed part of a query, where the plain loop would take as long as decoding.
func (p precision) fold(after int64, times []int64, values []float64) (digest, bool) {
	// The vectors take whole fours, and compare each time with the one before it.
	head := (len(times)+3)%4 + 1
	if !cpu.X86.HasAVX2 || len(times) <= head {
		return p.foldPlain(after, times, values)
	}
	d, ascending := p.foldPlain(after, times[:head], values)
	times, values = times[head:], values[head:len(times)]
	var rounding *[3]float64
	if p == thousandths {
		rounding = &[3]float64{1000, roundingBias, roundingTrick}
	}
	sum, inOrder := foldAVX2(&times[0], &values[0], len(times), rounding)
	return d.plus(digest{int64(len(times)), sum}), ascending && inOrder
}

// foldAVX2 needs a positive multiple of four points, and reads the time before
// the first. Rounding, unless nil, is a factor and two terms for each value.
//
//go:noescape
func foldAVX2(times *int64, values *float64, count int, rounding *[3]float64) (sum uint64, ascending bool)
