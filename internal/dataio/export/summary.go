package export

import (
	"cmp"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"meterline/client"
	"meterline/internal/base/decimal"
)

// summaryColumns follow the names. A total or an increase has one more.
var summaryColumns = []column{{"time", 20}, {"count", 6}, {"min", 9}, {"max", 9}, {"sum", 12}, {"mean", 11}, {"first", 9}, {"last", 9}, {"estimated", 9}}

// The positions of a summary's columns.
const (
	timeColumn = iota + 3
	countColumn
	minColumn
	maxColumn
	sumColumn
	meanColumn
	firstColumn
	lastColumn
	estimatedColumn
	coveredColumn
)

// CopySummaries is Copy for the answer to q.
func CopySummaries(out io.Writer, format Format, q *client.SummaryQuery, answer Summaries) (rows int64, err error) {
	defer answer.Close()
	total, binary, text := q.AddsMeters() || q.Increase, layoutOf(q), withNames(summaryColumns...)
	if total {
		text = append(text, column{"covered", 7})
	}
	for _, name := range q.By {
		text = append(text, column{name, 8})
	}
	if format.Binary() && len(q.By) > 0 {
		return copyAttributedColumns(out, format, q.By, answer)
	} else if format.Binary() {
		return copySummaryColumns(newColumnWriter(out, format, binary, q.Partial), binary, answer)
	}
	w := summaryWriter{sheet: newSheet(out, format, "summaries", text), total: total, zone: cmp.Or(q.Zone, time.UTC)}
	if w.tellsHeld = format == JSON && w.total && !q.Increase; w.zone != time.UTC {
		w.columns[timeColumn].width = len(time.RFC3339)
	}
	var names []byte
	for err == nil && answer.Next() {
		run := answer.Run()
		names = w.appendNames(names[:0], run.Feeder, run.Meter, run.Channel)
		for i := 0; i < len(run.Summaries) && err == nil; i++ {
			row := w.appendSummary(append(w.beginRow(), names...), &run.Summaries[i])
			for at, value := range run.Attributes {
				row = w.appendName(row, coveredColumn+1+at, value)
			}
			err = w.endRow(row)
		}
	}
	return w.rows, conclude(w, cmp.Or(err, answer.Err()))
}

type summaryWriter struct {
	*sheet
	total bool
	// tellsHeld adds Held to the rows whose sum over their mean is not that.
	tellsHeld bool
	zone      *time.Location
	clock     timeText
}

func (w *summaryWriter) appendSummary(row []byte, s *client.Summary) []byte {
	row = append(row, w.before[timeColumn]...)
	sum, mean := s.Sum, s.Mean()
	switch w.format {
	case Table: // people get their own clock, and are spared the last bits
		row = w.pad(time.Unix(0, s.Time).In(w.zone).AppendFormat(row, time.RFC3339), timeColumn, len(row))
		sum, mean = rounded(sum, 10), rounded(mean, 7)
	case JSON:
		row = append(w.clock.append(append(row, '"'), s.Time), '"')
	default:
		row = w.clock.append(row, s.Time)
	}
	row = w.appendInteger(row, countColumn, s.Count)
	least, greatest := s.Min, s.Max
	if w.total && w.format == Table {
		least, greatest = rounded(least, 7), rounded(greatest, 7)
	}
	row = w.appendNumber(w.appendNumber(row, minColumn, least), maxColumn, greatest)
	row = w.appendNumber(w.appendNumber(row, sumColumn, sum), meanColumn, mean)
	if w.total {
		row = w.appendNothing(w.appendNothing(row, firstColumn), lastColumn)
	} else {
		row = w.appendNumber(w.appendNumber(row, firstColumn, s.First), lastColumn, s.Last)
	}
	if row = w.appendInteger(row, estimatedColumn, s.Estimated); w.total {
		row = w.appendCovered(row, s.Covered)
	}
	if w.tellsHeld && s.Held > 0 && !(math.Abs(sum/mean) <= math.MaxFloat64) {
		row = decimal.Append(append(row, `,"held":`...), s.Held)
	}
	return row
}

func (w *summaryWriter) appendCovered(row []byte, covered float64) []byte {
	switch {
	case math.IsNaN(covered):
		return w.appendNothing(row, coveredColumn)
	case w.format == Table && covered < 1:
		covered = min(rounded(covered, 3), 0.999) // a short bucket must not round to a whole one
	}
	return w.appendNumber(row, coveredColumn, covered)
}

func (w *summaryWriter) appendInteger(row []byte, column int, n int64) []byte {
	row = append(row, w.before[column]...)
	return w.pad(strconv.AppendInt(row, n, 10), column, len(row))
}

func rounded(value float64, digits int) float64 {
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', digits, 64), 64) // any float's text parses
	return value
}

// CopyNames is Copy for a listing at the given level, in one of TextFormats.
func CopyNames(out io.Writer, format Format, level client.Level, answer Names) (rows int64, err error) {
	defer answer.Close()
	depth := 1 + slices.Index([]client.Level{client.Feeders, client.Meters, client.Channels}, level)
	s := newSheet(out, format, string(level), withNames()[:depth])
	var cells []byte
	for err == nil && answer.Next() {
		name := answer.Name()
		cells = s.appendNames(cells[:0], []string{name.Feeder, name.Meter, name.Channel}[:depth]...)
		err = s.endRow(append(s.beginRow(), cells...))
	}
	return s.rows, conclude(s, cmp.Or(err, answer.Err()))
}
