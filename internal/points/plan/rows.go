package plan

import (
	"math"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Rows is consecutive rows that have the same names. Those that do not tell rows apart are empty.
type Rows struct {
	keys.Series
	// Times has one for each row, and so has each column of Figures. A listing has only names.
	Times   []int64
	Figures [][]float64
}

// SetReadings makes the rows those of some points, whose slices it shares.
func (r *Rows) SetReadings(series keys.Series, times []int64, values []float64) {
	r.Series, r.Times, r.Figures = series, times, append(r.Figures[:0], values)
}

// SetBuckets makes the rows those of some summaries or loads, in the memory that it last used for that.
func (r *Rows) SetBuckets(series keys.Series, summaries []digest.Row, loads []digest.Load) {
	r.reset(series, bucketFigures)
	for _, s := range summaries {
		estimated := 0.0
		if s.Estimated {
			estimated = 1
		}
		r.add(s.Start, float64(s.Count), s.Min, s.Max, s.Sum, s.First, s.Last, 0, estimated)
	}
	for _, l := range loads {
		r.add(l.Start, float64(l.Count), l.Min, l.Max, l.Sum, math.NaN(), math.NaN(), l.Held, float64(l.Estimated))
	}
	for _, column := range r.Figures {
		for i, figure := range column {
			column[i] = NotNull(figure)
		}
	}
}

func (r *Rows) reset(series keys.Series, figures int) {
	r.Series, r.Times = series, r.Times[:0]
	if len(r.Figures) != figures {
		r.Figures = make([][]float64, figures)
	}
	for i := range r.Figures {
		r.Figures[i] = r.Figures[i][:0]
	}
}

func (r *Rows) add(time int64, figures ...float64) {
	r.Times = append(r.Times, time)
	for i, figure := range figures {
		r.Figures[i] = append(r.Figures[i], figure)
	}
}
