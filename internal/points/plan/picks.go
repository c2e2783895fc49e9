package plan

import (
	"math"
	"time"
)

// The measures from First on keep a second number beside their value.

func micros(nanos int64) float64 { return float64(time.Unix(0, nanos).UnixMicro()) }

// cellOf returns that of some figures, whose times ascend.
func cellOf(op Op, times []int64, values []float64, by *arithmetic) cell {
	c := cell{count: int64(len(values))}
	switch op {
	case First, Last:
		at, step := 0, 1
		if op == Last {
			at, step = len(values)-1, -1
		}
		c.value, c.beside = values[at], micros(times[at])
		for at += step; 0 <= at && at < len(values) && micros(times[at]) == c.beside; at += step {
			if Compare(values[at], c.value) < 0 {
				c.value = values[at]
			}
		}
	case Squares:
		finite := true
		for _, x := range values {
			c.beside, finite = c.beside+x, finite && math.Abs(x) <= math.MaxFloat64
		}
		mean := c.beside / float64(len(values))
		for _, x := range values {
			c.value += (x - mean) * (x - mean)
		}
		by.outOfRange = by.outOfRange || finite && !(c.value <= math.MaxFloat64)
	default:
		best, sign := 0, float64(op.sign())
		for at, x := range values {
			if !(sign*x < sign*values[best]) && Compare(x, values[best]) == op.sign() {
				best = at
			}
		}
		c.value, c.beside = micros(times[best]), values[best]
	}
	return c
}

// sign is positive if a pick is by the greatest.
func (op Op) sign() int {
	if op == Last || op == TimeOfMax {
		return 1
	}
	return -1
}

// combine leaves the count to its caller.
func (c *cell) combine(op Op, other cell, by *arithmetic) {
	if c.count > 0 && op == Squares { // by the formula of Chan, Golub and LeVeque
		n, m := float64(c.count), float64(other.count)
		apart := c.beside/n - other.beside/m
		between := apart * apart * (n * m / (n + m))
		by.outOfRange = by.outOfRange || math.IsInf(between, 0) && !math.IsNaN(c.value+other.value)
		c.value, c.beside = by.apply(TermPlus, by.apply(TermPlus, c.value, other.value), between), by.apply(TermPlus, c.beside, other.beside)
	} else if order := Compare(other.beside, c.beside); c.count == 0 || order == op.sign() || order == 0 && Compare(other.value, c.value) < 0 {
		c.value, c.beside = other.value, other.beside
	}
}
