package digest

import "math"

// coverage adds up how much of a bucket each meter's readings span. The zero value says that it was not measured.
type coverage struct {
	// parts is the sum of those parts, over the meters that have any.
	parts    float64
	meters   int32
	measured bool
}

// wholeSlack is more than a sum of nanoseconds rounds by, so that a whole bucket is exactly 1.
const wholeSlack = 1e-12

func (s *Share) coverage() coverage {
	if s.Covered == 0 {
		return coverage{measured: true}
	}
	if s.Covered-s.lost == s.whole {
		return coverage{1, 1, true}
	}
	part := max(s.Covered-s.lost, 0) / s.whole
	if part > 1-wholeSlack {
		part = 1
	}
	return coverage{part, 1, true}
}

func (c *coverage) add(other coverage) {
	c.parts, c.meters, c.measured = c.parts+other.parts, c.meters+other.meters, c.measured || other.measured
}

// Covered returns the part of the bucket, from 0 to 1, that readings span: the mean over the meters that have any of it.
// It is NaN unless the spec has Coverage.
func (l *Load) Covered() float64 {
	if c := &l.coverage; c.measured {
		return c.parts / float64(max(c.meters, 1))
	}
	return math.NaN()
}

// Meters returns how many have any of it, if the spec has Coverage.
func (l *Load) Meters() int { return int(l.coverage.meters) }
