// Package csvimport reads meter readings from CSV files as people save them.
//
// It works out the layout from the head of the file, then streams the rest.
// Where two readings of a file are both reasonable it does not choose: it stops
// and names the flag of `meterline import` that settles the matter.
package csvimport

import (
	"cmp"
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
	// Columns are given by name or number.
	FeederColumn, MeterColumn                   string
	ChannelColumns, ValueColumns, IgnoreColumns []string
	// TimeColumns is one column, or a date and then a time of day or a period's number.
	TimeColumns []string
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
	// Period is the length of a day's numbered periods, which count from one unless PeriodsFromZero.
	Period          time.Duration
	PeriodsFromZero bool
	PeriodEdge      PeriodEdge
	Midnight        Midnight
	SkipBadRows     bool
	// LastWins lets a later value for a key replace an earlier one.
	LastWins bool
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

// Read gives sink every point of a file, not always in the file's order, and unless
// o.LastWins never two values for one key. A file with none is an error, but for an
// export of no rows. If in is also an io.ReaderAt, Read may
// look through the whole file first to settle the order of day and month.
// After an error, a goroutine may go on reading in for a moment.
func Read(in io.Reader, o Options, sink Sink) (Report, error) {
	file, err := openFile(in, o.Encoding)
	if err != nil {
		return Report{}, err
	}
	if file.isEmptyExport() {
		return Report{}, nil
	}
	layout, err := findLayout(file, &o)
	if err != nil {
		return Report{}, err
	}
	r := reader{layout: layout, options: &o, isExport: file.isExport}
	guard := newClashGuard(sink, defaultClashLimits)
	defer guard.close()
	next := guard.add
	if o.LastWins {
		next = func(_ int, series keys.Series, at int64, value float64) error { return sink(series, at, value) }
	}
	r.clock = newLocalClock(&o, layout.order, next)
	if err = r.readAll(file.rows(layout.separator)); err == nil {
		err = guard.release()
	}
	if err == nil && r.report.Points == 0 {
		err = fmt.Errorf("the file gave no reading (empty cells: %d; bad rows: %d)", r.report.EmptyCells, r.report.BadRows)
	}
	return r.report, err
}

// reader turns rows into points.
type reader struct {
	*layout
	options  *Options
	clock    *localClock
	isExport bool
	// source is the names that the last row gave, readings its values, and moments their times.
	source    keys.Series
	readings  []reading
	moments   []timedReadings
	report    Report
	midnights midnightWatch
	// skipped means that the last row was a bad one, and no title seen before.
	skipped, doubted bool
}

// reading is one value of a row.
type reading struct {
	channel string
	value   float64
}

func (r reading) of(source *keys.Series) keys.Series {
	return keys.Series{Feeder: source.Feeder, Meter: source.Meter, Channel: r.channel}
}

// timedReadings is those of a row's readings that share a time.
type timedReadings struct {
	at       moment
	readings []reading
}

// ambiguity is an error about the whole file, which skipping a row would hide.
type ambiguity struct{ error }

func (a ambiguity) Unwrap() error { return a.error }

func (r *reader) readAll(rows *rows) error {
	for row, err := range rows.readAhead {
		switch {
		case err != nil && !errors.Is(err, errQuoting):
			return err
		case err != nil && row.line < r.headerLine, err == nil && (row.line < r.firstLine || row.blank()):
			continue
		}
		if err == nil {
			err = r.parse(row.cells)
		}
		if err != nil {
			err = r.reject(row, err)
		} else {
			err = r.deliver(row.line)
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(r.clock.finish(), r.times.finish())
}

func (r *reader) deliver(line int) error {
	r.skipped = false
	r.report.Rows++
	r.report.Points += len(r.readings)
	for i := range r.moments {
		if err := r.clock.deliver(line, r.moments[i].at, &r.source, r.moments[i].readings); err != nil {
			return err
		}
	}
	return nil
}

// reject decides whether a row that gave no points ends the import.
func (r *reader) reject(row row, reason error) error {
	if _, ambiguous := errors.AsType[ambiguity](reason); ambiguous {
		return fmt.Errorf("line %d: %w", row.line, reason)
	}
	switch {
	case r.header != nil && slices.EqualFunc(row.cells, r.header, func(a, b string) bool { return strings.TrimPrefix(a, "\ufeff") == b }): // files joined end to end
		if r.skipped {
			return fmt.Errorf("line %d: another table begins, under another title; import each by itself", row.line)
		}
	case slices.ContainsFunc(r.titles, func(title []string) bool { return slices.Equal(title, row.cells) }):
	case len(row.cells) > 0 && row.cells[0] == partialMark:
		return fmt.Errorf("line %d: %w", row.line, errPartialExport)
	case len(row.cells) > 1 && namesTime(row) && !slices.ContainsFunc(row.cells, looksLikeTime):
		return fmt.Errorf("line %d: another table begins, with other columns; import each by itself", row.line)
	case r.isTotals(row.cells):
		r.options.notef("line %d holds totals, and was left out", row.line)
	case !r.options.SkipBadRows:
		return fmt.Errorf("line %d: %w (--skip-bad-rows leaves such rows out)", row.line, reason)
	default:
		r.skipped = true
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
	return slices.ContainsFunc(cells, isTotal)
}

func isTotal(cell string) bool {
	return slices.Contains([]string{"total", "totals", "grandtotal", "sum"}, plainName(cell))
}

// parse checks a whole row, and leaves its values in r.moments.
func (r *reader) parse(cells []string) error {
	if len(cells) < r.minWidth || len(cells) > len(r.names) && !(row{cells: cells[len(r.names):]}).blank() {
		return fmt.Errorf("the table has %d columns, but this row has %d", len(r.names), len(cells))
	}
	var at moment
	var err error
	if r.slotted {
		_, err = r.times.parser.parse(cells[r.timeColumn])
	} else {
		at, err = r.timeOf(cells, "")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.describe(r.timeColumn), err)
	}
	if err := r.parseNames(cells); err != nil {
		return err
	}
	if r.clockColumn != none && r.options.Midnight == "" && r.options.Period == 0 && !r.options.PeriodEdge.chosen() {
		if err := r.midnights.check(at.wall, r.source, r.order.newestFirst); err != nil {
			return err
		}
	}
	r.readings, r.moments = r.readings[:0], r.moments[:0]
	for i := range r.values {
		column, before := &r.values[i], len(r.readings)
		err := r.parseValue(cells[column.index], column.channel)
		if err == nil && r.slotted {
			err = r.placeSlot(cells, column.slot, r.readings[before:])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", r.describe(column.index), err)
		}
	}
	if !r.slotted {
		r.moments = append(r.moments, timedReadings{at, r.readings})
	}
	for i := range r.sides {
		if side := &r.sides[i]; side.index < len(cells) && (len(r.readings) > 0 || !side.qualifier) {
			if err := side.check(cells[side.index], r.source); err != nil {
				return ambiguity{fmt.Errorf("%s %w", r.describe(side.index), err)}
			}
		}
	}
	return nil
}

func (r *reader) parseNames(cells []string) error {
	series := r.sourceOf(cells)
	// Most rows change no name, or only go on to another numbered meter.
	if r.report.Rows == 0 || series.Feeder != r.source.Feeder || series.Channel != r.source.Channel ||
		series.Meter != r.source.Meter && (len(series.Meter) > keys.MaxIDLength || !isDigits(series.Meter)) {
		if err := checkNames(series, r.channelColumns != nil && r.values[0].channel == ""); err != nil {
			return err
		}
		if !r.isExport && (r.feederColumn != none && isNoID(series.Feeder) || r.meterColumn != none && isNoID(series.Meter)) {
			return fmt.Errorf("feeder %q, meter %q: one of these is no id", series.Feeder, series.Meter)
		}
		r.doubtID("feeder", series.Feeder)
		r.doubtID("meter", series.Meter)
	}
	r.source = series
	return nil
}

func (r *reader) parseValue(cell, channel string) error {
	value, present, err := r.numbers.parse(cell)
	if err != nil {
		return err
	}
	if !present {
		r.report.EmptyCells++
		return nil
	}
	if channel = joinChannel(channel, r.source.Channel); len(channel) > keys.MaxChannelLength {
		return checkName("channel", channel, keys.MaxChannelLength)
	}
	r.readings = append(r.readings, reading{channel, value})
	return nil
}

// placeSlot lets an empty cell stand at a time that the day does not have. At any
// other it is kept, since it may be what shows the pass through the repeated hour.
func (r *reader) placeSlot(cells []string, slot string, readings []reading) error {
	at, err := r.timeOf(cells, slot)
	if err == nil && (len(readings) > 0 || at.early != at.late) {
		r.moments = append(r.moments, timedReadings{at, readings})
	}
	if len(readings) == 0 {
		return nil
	}
	return err
}

// isNoID matches what a database or a spreadsheet puts where it has no id.
func isNoID(cell string) bool {
	return cell != "" && cell[len(cell)-1] > '9' && len(cell) <= 5 &&
		slices.ContainsFunc([]string{"null", "nan", "n/a", "#n/a", `\N`, "total"}, func(word string) bool { return strings.EqualFold(cell, word) })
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
