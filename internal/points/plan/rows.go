package plan

import (
	"math"
	"slices"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Rows is consecutive rows that have the same names. Those that do not tell rows apart are empty.
type Rows struct {
	keys.Series
	// Attributes are the values of the plan's By.
	Attributes []string
	// Times has one for each row, and so has each column of Figures. A listing has only names.
	Times   []int64
	Figures [][]float64
	// flat is room for the figures, one row after another.
	flat []float64
}

// SetReadings makes the rows those of some points, whose slices it shares.
func (r *Rows) SetReadings(series keys.Series, times []int64, values []float64) {
	r.Series, r.Times, r.Figures = series, times, append(r.Figures[:0], values)
}

// SetBuckets makes the rows those of some summaries or loads, in the memory that it last used for that.
func (r *Rows) SetBuckets(series keys.Series, summaries []digest.Row, loads []digest.Load) {
	r.Times, r.flat = appendBuckets(r.Times[:0], r.flat[:0], summaries, loads, bucketFigures)
	r.set(series, r.Times, r.flat, bucketFigures)
}

// set copies some rows, whose figures lie one row after another.
func (r *Rows) set(series keys.Series, times []int64, figures []float64, width int) {
	r.Series, r.Times = series, append(r.Times[:0], times...)
	if len(r.Figures) != width {
		r.Figures = make([][]float64, width)
	}
	for i, column := range r.Figures {
		column = column[:0]
		for at := i; at < len(figures); at += width {
			column = append(column, figures[at])
		}
		r.Figures[i] = column
	}
}

// widthOfLoads returns how many figures the rows of a spec's keepers have.
func widthOfLoads(spec *digest.Spec) int {
	if spec.Coverage.IsZero() {
		return FigureCovered
	}
	return bucketFigures
}

// appendBuckets appends the times of some summaries or loads, and their first so many figures one row after another.
func appendBuckets(times []int64, figures []float64, summaries []digest.Row, loads []digest.Load, width int) ([]int64, []float64) {
	at := len(figures)
	// Each row is written whole, and the next overwrites any figure past the width.
	figures = slices.Grow(figures, (len(summaries)+len(loads))*width+bucketFigures)
	add := func(start int64) *[bucketFigures]float64 {
		times, at = append(times, start), at+width
		return (*[bucketFigures]float64)(figures[at-width : at-width+bucketFigures])
	}
	for i := range summaries {
		s, estimated := &summaries[i], 0.0
		if s.Estimated {
			estimated = 1
		}
		*add(s.Start) = [...]float64{float64(s.Count), NotNull(s.Min), NotNull(s.Max), NotNull(s.Sum), NotNull(s.First), NotNull(s.Last), 0, estimated, 0}
	}
	for i := range loads {
		l := &loads[i]
		row := add(l.Start)
		row[FigureCount], row[FigureMin], row[FigureMax], row[FigureSum] = float64(l.Count), NotNull(l.Min), NotNull(l.Max), NotNull(l.Sum)
		row[FigureFirst], row[FigureLast], row[FigureHeld], row[FigureEstimated] = math.NaN(), math.NaN(), NotNull(l.Held), float64(l.Estimated)
		if row[FigureCovered] = l.Covered(); math.IsNaN(row[FigureCovered]) {
			row[FigureCovered] = Null()
		}
	}
	return times, figures[:at]
}
