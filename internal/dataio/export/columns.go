package export

import (
	"cmp"
	"io"

	"meterline/internal/points/keys"
)

// nameColumns come first in the binary formats, and missingColumn last if the answer may be partial.
var nameColumns = [...]string{"feeder", "meter", "channel"}

const missingColumn = "missing"

// A layout names the columns between those. The first integer is the time.
type layout struct {
	integers, floats []string
	finerThanMicros  bool
}

var (
	pointLayout   = layout{[]string{"time"}, []string{"value"}, true}
	summaryLayout = layout{[]string{"time", "count"}, []string{"min", "max", "sum", "mean", "first", "last"}, false}
)

// A columnWriter writes a binary format.
type columnWriter interface {
	// writeColumns adds rows of one series, given as its layout lists them.
	writeColumns(series keys.Series, integers [][]int64, floats [][]float64) error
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
	times  [1][]int64
	values [1][]float64
}

func (w *pointColumns) Write(series keys.Series, times []int64, values []float64) error {
	w.times[0], w.values[0] = times, values
	return w.writeColumns(series, w.times[:], w.values[:])
}

func copySummaryColumns(w columnWriter, answer Summaries) (rows int64, err error) {
	integers, floats := make([][]int64, len(summaryLayout.integers)), make([][]float64, len(summaryLayout.floats))
	for err == nil && answer.Next() {
		run := answer.Run()
		for row, s := range run.Summaries {
			for i, integer := range [...]int64{s.Time, s.Count} {
				integers[i] = append(integers[i][:row], integer)
			}
			for i, float := range [...]float64{s.Min, s.Max, s.Sum, s.Mean(), s.First, s.Last} {
				floats[i] = append(floats[i][:row], float)
			}
		}
		err = w.writeColumns(keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}, integers, floats)
		rows += int64(len(run.Summaries))
	}
	return rows, conclude(w, cmp.Or(err, answer.Err()))
}
