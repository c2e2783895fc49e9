// Package export writes answers as CSV, JSON, a table, Arrow or Parquet.
//
// Every format has three endings that a reader cannot confuse: whole, partial
// with its missing intervals, and failed.
package export

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
)

// Format names an output format.
type Format string

// The formats.
const (
	Table   Format = "table"
	CSV     Format = "csv"
	JSON    Format = "json"
	Arrow   Format = "arrow"
	Parquet Format = "parquet"
	// PlainArrow is for readers that lack LZ4.
	PlainArrow Format = "arrow-plain"
	// NearArrow is Arrow for a reader on the same machine. It compresses only the names, as numbers cost more to compress than to copy.
	NearArrow Format = "arrow-near"
)

// Formats lists them all.
var Formats = []Format{Table, CSV, JSON, Arrow, PlainArrow, Parquet}

// ParseFormat accepts one of the allowed formats.
func ParseFormat(name string, allowed ...Format) (Format, error) {
	if f := Format(strings.ToLower(name)); slices.Contains(allowed, f) {
		return f, nil
	}
	return "", fmt.Errorf("format: %.32q is not one of %s", name, allowed)
}

// Binary reports whether the format is unfit for a terminal.
func (f Format) Binary() bool { return f == Arrow || f == PlainArrow || f == NearArrow || f == Parquet }

// Rows is an answer as it streams in, usually a *client.Rows.
type Rows interface {
	Next() bool
	Columns() *client.Columns
	Err() error
	Close()
}

// Ahead is client.Rows.Ahead, for any rows that have it.
func Ahead(rows any) bool {
	marked, ok := rows.(interface{ Ahead() bool })
	return ok && marked.Ahead()
}

// Summaries is to a *client.Summaries what Rows is to points.
type Summaries interface {
	Next() bool
	Run() *client.SummaryRun
	Err() error
	Close()
}

// Names is that to a *client.Names.
type Names interface {
	Next() bool
	Name() client.Name
	Err() error
	Close()
}

// Copy writes an answer and closes it. After a partial answer has been written
// and marked, it returns the *client.PartialError. After any other error, out
// has received nothing, or something that readers reject.
//
// Formats with a schema need to be told that the answer mayBePartial.
func Copy(out io.Writer, format Format, rows Rows, mayBePartial bool) (points int64, err error) {
	return copyTo(rows, func() Writer { return NewWriter(out, format, mayBePartial) })
}

// CopyTable is Copy for a table whose times are on the clock of zone.
func CopyTable(out io.Writer, zone *time.Location, rows Rows) (points int64, err error) {
	return copyTo(rows, func() Writer { return newTableWriter(out, zone) })
}

func copyTo(rows Rows, newWriter func() Writer) (points int64, err error) {
	defer rows.Close()
	more := rows.Next() // a query that waits for its first rows holds no buffers
	w := newWriter()
	for ; more; more = err == nil && rows.Next() {
		c := rows.Columns()
		err = w.Write(keys.Series{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel}, c.Times, c.Values)
		points += int64(len(c.Times))
	}
	if text, ok := w.(*textWriter); ok && text.syntax == (jsonSyntax{}) {
		text.syntax = jsonSyntax{ahead: Ahead(rows)}
	} else if columns, ok := w.(*pointColumns); ok && Ahead(rows) {
		if parquet, ok := columns.columnWriter.(*parquetWriter); ok {
			parquet.file.SetKeyValueMetadata("meterline.ahead", "true")
		}
	}
	return points, conclude(w, cmp.Or(err, rows.Err()))
}

// conclude gives the output the ending that err calls for.
func conclude(w Ender, err error) error {
	missing, failure := Gaps(err)
	if failure != nil {
		w.Fail(failure)
		return failure
	}
	return cmp.Or(w.Finish(missing), err)
}

// Gaps tells an answer's endings apart: it returns what a partial one misses, or why a failed one failed.
func Gaps(err error) (missing []client.Gap, failure error) {
	if partial, ok := errors.AsType[*client.PartialError](err); ok {
		return partial.Missing, nil
	}
	return nil, err
}

// Interval names the keys of a gap.
func Interval(g client.Gap) string { return "[" + g.From + ", " + g.To + ")" }

func describe(g client.Gap) string { return "missing " + Interval(g) + ": " + g.Reason }

// Writer writes one answer. Nothing reaches the output before there is a
// buffer's worth, and the answer ends with one call of Finish or Fail.
type Writer interface {
	// Write adds points of one series. It does not keep the slices.
	Write(series keys.Series, times []int64, values []float64) error
	Ender
}

// Ender ends an answer.
type Ender interface {
	// Finish ends an answer, which is partial if anything is missing.
	Finish(missing []client.Gap) error
	// Fail spoils whatever has reached the output, so that readers reject it.
	Fail(reason error)
}

// NewWriter starts an answer. Finish may report gaps only if mayBePartial.
func NewWriter(out io.Writer, format Format, mayBePartial bool) Writer {
	switch format {
	case Table:
		return newTableWriter(out, time.UTC)
	case CSV:
		return newTextWriter(out, csvSyntax{})
	case JSON:
		return newTextWriter(out, jsonSyntax{})
	case Arrow, PlainArrow, NearArrow, Parquet:
		return &pointColumns{columnWriter: newColumnWriter(out, format, pointLayout, mayBePartial)}
	}
	panic("export: unknown format " + format)
}
