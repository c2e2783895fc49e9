// Package export writes answers as CSV, JSON, a table, Arrow or Parquet.
//
// Every format has three endings that a reader cannot confuse: whole, partial
// with its missing intervals, and failed.
package export

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"meterline/internal/keys"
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
)

// Formats lists them all.
var Formats = []Format{Table, CSV, JSON, Arrow, Parquet}

// ParseFormat accepts one of the allowed formats.
func ParseFormat(name string, allowed ...Format) (Format, error) {
	if f := Format(strings.ToLower(name)); slices.Contains(allowed, f) {
		return f, nil
	}
	return "", fmt.Errorf("format: %.32q is not one of %s", name, allowed)
}

// Binary reports whether the format is unfit for a terminal.
func (f Format) Binary() bool { return f == Arrow || f == Parquet }

// Gap is an interval of keys that a partial answer lacks, described for people.
type Gap struct {
	Interval string `json:"interval"`
	Reason   string `json:"reason"`
}

func (g Gap) String() string { return "missing " + g.Interval + ": " + g.Reason }

// Writer writes one answer. Nothing reaches the output before there is a
// buffer's worth, and the answer ends with one call of Finish or Fail.
type Writer interface {
	// Write adds points of one series. It does not keep the slices.
	Write(series keys.Series, times []int64, values []float64) error
	// Finish ends an answer, which is partial if anything is missing.
	Finish(missing []Gap) error
	// Fail spoils whatever has reached the output, so that readers reject it.
	Fail(reason error)
}

// NewWriter starts an answer. Finish may report gaps only if mayBePartial,
// which adds a column for them to the formats that have a schema.
func NewWriter(out io.Writer, format Format, mayBePartial bool) Writer {
	switch format {
	case Table:
		return &tableWriter{out: newBuffer(out)}
	case CSV:
		return newTextWriter(out, csvSyntax{})
	case JSON:
		return newTextWriter(out, jsonSyntax{})
	case Arrow:
		return newArrowWriter(out, mayBePartial)
	case Parquet:
		return newParquetWriter(out, mayBePartial)
	}
	panic("export: unknown format " + format)
}
