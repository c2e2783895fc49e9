package export

import (
	"cmp"
	"io"
	"slices"

	"meterline/client"
	"meterline/internal/points/keys"
)

// nameColumns come first in the binary formats, and missingColumn last if the answer may be partial.
var nameColumns = [...]string{"feeder", "meter", "channel"}

const missingColumn = "missing"

// A layout names the columns between those. The first is the time.
type layout struct {
	numbers         []numberColumn
	finerThanMicros bool
	// rare columns follow, and are null but in the rows of writeRows. With any, all columns may be null.
	rare []numberColumn
}

type numberColumn struct {
	name string
	kind numberKind
}

type numberKind uint8

const (
	timeKind numberKind = iota
	integerKind
	floatKind
	// textKind is only for rare columns.
	textKind
)

// numbers is some rows of one column, in the slice that its kind calls for.
type numbers struct {
	integers []int64
	floats   []float64
}

var (
	pointLayout   = layout{numbers: []numberColumn{{"time", timeKind}, {"value", floatKind}}, finerThanMicros: true}
	summaryLayout = layout{numbers: []numberColumn{
		{"time", timeKind}, {"count", integerKind}, {"min", floatKind}, {"max", floatKind}, {"sum", floatKind}, {"mean", floatKind}, {"first", floatKind}, {"last", floatKind}, {"estimated", integerKind},
	}}
	totalLayout = layout{numbers: append(slices.Clip(summaryLayout.numbers), numberColumn{"covered", floatKind})}
)

// layoutOf takes nil for points.
func layoutOf(summary *client.SummaryQuery) layout {
	switch {
	case summary == nil:
		return pointLayout
	case summary.AddsMeters() || summary.Increase:
		return totalLayout
	}
	return summaryLayout
}

// A columnWriter writes a binary format.
type columnWriter interface {
	// writeColumns adds rows of one series, given as its layout lists them.
	writeColumns(series keys.Series, columns []numbers) error
	// writeRows adds rows that have a cell for each name, number and rare column. Names are never null, and floats always.
	// Their times are the bounds of windows.
	writeRows(rows [][]Cell) error
	Ender
}

func newColumnWriter(out io.Writer, format Format, l layout, mayBePartial bool) columnWriter {
	if format == Parquet {
		return newParquetWriter(out, l, mayBePartial)
	}
	return newArrowWriter(out, format, l, mayBePartial)
}

// pointColumns is the Writer of a binary format.
type pointColumns struct {
	columnWriter
	columns [2]numbers
}

func (w *pointColumns) Write(series keys.Series, times []int64, values []float64) error {
	w.columns[0].integers, w.columns[1].floats = times, values
	return w.writeColumns(series, w.columns[:])
}

func copySummaryColumns(w columnWriter, l layout, answer Summaries) (rows int64, err error) {
	columns := make([]numbers, len(l.numbers))
	var integers, floats []*numbers
	for i, column := range l.numbers {
		if column.kind == floatKind {
			floats = append(floats, &columns[i])
		} else {
			integers = append(integers, &columns[i])
		}
	}
	for err == nil && answer.Next() {
		run := answer.Run()
		for row, s := range run.Summaries {
			for i, integer := range [...]int64{s.Time, s.Count, s.Estimated} {
				integers[i].integers = append(integers[i].integers[:row], integer)
			}
			figures := [...]float64{s.Min, s.Max, s.Sum, s.Mean(), s.First, s.Last, s.Covered}
			for i, float := range figures[:len(floats)] {
				floats[i].floats = append(floats[i].floats[:row], float)
			}
		}
		err = w.writeColumns(keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}, columns)
		rows += int64(len(run.Summaries))
	}
	return rows, conclude(w, cmp.Or(err, answer.Err()))
}
