// Package csvimport reads meter readings from CSV files as people save them.
//
// It works out the layout from the head of the file, then streams the rest.
// Where two readings of a file are both reasonable it does not choose: it stops
// and names the flag of `meterline import` that settles the matter.
package csvimport

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"meterline/internal/keys"
	"meterline/internal/safetext"
)

// Options say what a file does not. Each is a flag of `meterline import`, and
// the zero value leaves it to be worked out.
type Options struct {
	Feeder, Meter, Channel string
	// TimeColumns is one column, or a date and a time of day, by name or number.
	TimeColumns   []string
	IgnoreColumns []string
	// ColumnNames replaces or supplies the header.
	ColumnNames []string
	HeaderLine  int
	Separator   rune
	// Decimal is '.' or ','.
	Decimal    byte
	Encoding   string
	TimeFormat TimeFormat
	// Zone is that of times written without one.
	Zone         *time.Location
	RepeatedHour RepeatedHour
	SkipBadRows  bool
	// Note is told what was assumed or left out. It may be nil.
	Note func(string)
}

func (o *Options) notef(format string, args ...any) {
	if o.Note != nil {
		o.Note(fmt.Sprintf(format, args...))
	}
}

// Sink takes one point. Its error ends the import.
type Sink func(series keys.Series, time int64, value float64) error

// Report counts what was read.
type Report struct {
	Rows, Points int
	// EmptyCells held no reading. BadRows were skipped by request.
	EmptyCells, BadRows int
}

// maxBadRowNotes bounds how many skipped rows are described.
const maxBadRowNotes = 20

// Read gives sink every point of a file. If in is also an io.ReaderAt, Read may
// look through the whole file first to settle the order of day and month.
// After an error, a goroutine may go on reading in for a moment.
func Read(in io.Reader, o Options, sink Sink) (Report, error) {
	file, err := openFile(in, o.Encoding)
	if err != nil {
		return Report{}, err
	}
	layout, err := findLayout(file, &o)
	if err != nil {
		return Report{}, err
	}
	r := reader{layout: layout, options: &o}
	r.clock = newLocalClock(&o, layout.newestFirst, func(series keys.Series, at int64, value float64) error {
		r.report.Points++
		return sink(series, at, value)
	})
	err = r.readAll(file.rows(layout.separator))
	return r.report, err
}

// reader turns rows into points.
type reader struct {
	*layout
	options *Options
	clock   *localClock
	// source is the names that the last row gave, and readings its values.
	source   keys.Series
	readings []reading
	report   Report
	doubted  bool
}

// reading is one value of a row.
type reading struct {
	series keys.Series
	value  float64
}

// ambiguity is an error about the whole file, which skipping a row would hide.
type ambiguity struct{ error }

func (a ambiguity) Unwrap() error { return a.error }

func (r *reader) readAll(rows *rows) error {
	for row, err := range rows.readAhead {
		switch {
		case err != nil && !errors.Is(err, errQuoting):
			return err
		case row.line < r.firstLine || err == nil && row.blank():
			continue
		}
		var at moment
		if err == nil {
			at, err = r.parse(row.cells)
		}
		if err != nil {
			err = r.reject(row, err)
		} else {
			r.report.Rows++
			err = r.clock.deliver(row.line, at, r.source, r.readings)
		}
		if err != nil {
			return err
		}
	}
	return r.clock.finish()
}

// reject decides whether a row that gave no points ends the import.
func (r *reader) reject(row row, reason error) error {
	if _, ambiguous := errors.AsType[ambiguity](reason); ambiguous {
		return fmt.Errorf("line %d: %w", row.line, reason)
	}
	switch {
	case r.header != nil && slices.Equal(row.cells, r.header): // files joined end to end
	case r.isTotals(row.cells):
		r.options.notef("line %d holds totals, and was left out", row.line)
	case !r.options.SkipBadRows:
		return fmt.Errorf("line %d: %w (--skip-bad-rows leaves such rows out)", row.line, reason)
	default:
		if r.report.BadRows++; r.report.BadRows <= maxBadRowNotes {
			r.options.notef("skipped line %d: %v", row.line, reason)
		}
	}
	return nil
}

func (r *reader) isTotals(cells []string) bool {
	if len(cells) > r.timeColumn && strings.ContainsAny(cells[r.timeColumn], "0123456789") {
		return false
	}
	return slices.ContainsFunc(cells, func(cell string) bool {
		return slices.Contains([]string{"total", "totals", "grandtotal", "sum"}, plainName(cell))
	})
}

// parse checks a whole row, and leaves its values in r.readings.
func (r *reader) parse(cells []string) (moment, error) {
	if len(cells) < r.minWidth || len(cells) > len(r.names) && !(row{cells: cells[len(r.names):]}).blank() {
		return moment{}, fmt.Errorf("the table has %d columns, but this row has %d", len(r.names), len(cells))
	}
	stamp, err := r.times.parse(r.timeText(cells))
	if err != nil {
		return moment{}, fmt.Errorf("%s: %w", r.describe(r.timeColumn), err)
	}
	at, err := r.clock.place(stamp)
	if err != nil {
		return moment{}, err
	}
	series := keys.Series{
		Feeder:  nameIn(cells, r.feederColumn, r.options.Feeder),
		Meter:   nameIn(cells, r.meterColumn, r.options.Meter),
		Channel: nameIn(cells, r.channelColumn, ""),
	}
	if series != r.source || r.report.Rows == 0 {
		if err := checkNames(series, r.channelColumn != none); err != nil {
			return moment{}, err
		}
		r.doubtID("feeder", series.Feeder)
		r.doubtID("meter", series.Meter)
	}
	r.source, r.readings = series, r.readings[:0]
	for _, column := range r.values {
		value, present, err := r.numbers.parse(cells[column.index])
		if err != nil {
			return moment{}, fmt.Errorf("%s: %w", r.describe(column.index), err)
		}
		if !present {
			r.report.EmptyCells++
			continue
		}
		if r.channelColumn == none {
			series.Channel = column.channel
		}
		r.readings = append(r.readings, reading{series, value})
	}
	return at, nil
}

// reformattedID matches 8812.0, 8.812E+03, and 8,812 with any mark between the thousands.
var reformattedID = regexp.MustCompile(`^(\d+[.,]0+|\d([.,]\d+)?[eE]\+\d+|\d{1,3}([.,' \x{a0}\x{202f}]\d{3})+)$`)

// doubtID notes the first id that a spreadsheet or a data frame seems to have taken for a number.
func (r *reader) doubtID(what, id string) {
	if !r.doubted && strings.ContainsAny(id, ".,+' \u00a0\u202f") && reformattedID.MatchString(id) {
		r.doubted = true
		r.options.notef("%s %q looks like a reformatted number; ids are text, so it is saved just as written", what, id)
	}
}

func nameIn(cells []string, column int, otherwise string) string {
	if column == none {
		return otherwise
	}
	return safetext.FromCell(cells[column])
}

func checkNames(s keys.Series, needsChannel bool) error {
	if s.Meter == "" {
		return errors.New("the meter is empty")
	}
	if needsChannel && s.Channel == "" {
		return errors.New("the channel is empty")
	}
	if err := checkName("feeder", s.Feeder, keys.MaxIDLength); err != nil {
		return err
	}
	if err := checkName("meter", s.Meter, keys.MaxIDLength); err != nil {
		return err
	}
	return checkName("channel", s.Channel, keys.MaxChannelLength)
}

func checkName(what, name string, limit int) error {
	err := keys.CheckName(what, name, limit)
	if err != nil && len(name) <= limit {
		return ambiguity{fmt.Errorf("%w; name the file's encoding, as in --encoding windows-1252", err)}
	}
	return err
}
