// Package csvimport reads meter readings from CSV files as people save them, and by the same rules from Parquet.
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
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"meterline/internal/points/keys"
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
	DoubledRows  DoubledRows
	// Period is the length of a day's numbered periods, which count from one unless PeriodsFromZero.
	Period          time.Duration
	PeriodsFromZero bool
	PeriodEdge      PeriodEdge
	Midnight        Midnight
	SkipBadRows     bool
	// PeriodsElapsed says that periods are numbered by the time since midnight, also on a day when the clocks change.
	PeriodsElapsed bool
	// NoBlankCells says that every row between spaces has all its cells.
	NoBlankCells bool
	// WholeFile says that a last row with no line end was not cut.
	WholeFile bool
	// LastWins lets a later value for a key replace an earlier one.
	LastWins bool
	// IDsAsWritten believes ids that look as if a spreadsheet had changed them, or left them out.
	IDsAsWritten bool
	// Folders are those above the file.
	Folders []Folder
	// Note is told what was assumed or left out. It may be nil.
	Note func(string)
	// Flush is called where the points so far must be saved apart from later ones. It may be nil.
	Flush func() error
	// IDsPerFeeder reports whether an id with no feeder is known to be a meter of its own. It is asked only if that settles a clash, and may be nil.
	IDsPerFeeder func() bool
	// IDsUnique reports whether an id may be one meter on all feeders. It may be nil too.
	IDsUnique func() bool

	// countsRows is set for a format that has no lines.
	countsRows bool
}

// place is what messages call a row.
func (o *Options) place() string {
	if o.countsRows {
		return "row"
	}
	return "line"
}

// atLine adds where in the file something is.
func (o *Options) atLine(line int, err error) error {
	return fmt.Errorf("%s %d: %w", o.place(), line, err)
}

// check refuses options that could not be honoured in any file.
func (o *Options) check() error {
	switch {
	case o.HeaderLine < 0:
		return errors.New("--header-line: lines count from 1")
	case len(o.TimeColumns) > 2:
		return errors.New("--time-column takes one column, or a date column and a time of day")
	case o.Period != 0 && (o.Period < time.Second || day%int64(o.Period) != 0):
		return fmt.Errorf("--period: a day cannot be cut into periods of %s", o.Period)
	case o.Period != 0 && !o.PeriodEdge.chosen():
		return errors.New("--period needs --period-edge start or end, to say when a period's reading is saved")
	case o.PeriodsFromZero && o.Period == 0:
		return errors.New("--periods-from-zero needs --period")
	case o.PeriodsElapsed && o.Period == 0:
		return errors.New("--periods-elapsed needs --period")
	case o.DoubledRows != "" && (o.Zone == nil || o.Period != 0 || o.RepeatedHour == PairedPasses):
		return errors.New("--doubled-rows needs --tz, and is not for numbered periods or --repeated-hour paired")
	case o.Midnight == DayEnd && o.PeriodEdge.chosen():
		return errors.New("--midnight end is not for periods, which begin on their own date")
	case o.RepeatedHour != "" && o.Zone == nil:
		return errors.New("--repeated-hour needs --tz, to say which hour comes twice")
	case o.RepeatedHour != "" && o.Period != 0:
		return errors.New("--repeated-hour is not for numbered periods, which never repeat")
	}
	return nil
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
// export of no rows. If in can seek, Read may look through all of it more than once.
// After an error, a goroutine may go on reading in for a moment.
func Read(in io.Reader, o Options, sink Sink) (Report, error) {
	file, err := openFile(in, o.Encoding)
	if err != nil {
		return Report{}, err
	}
	defer file.close()
	if file.isEmptyExport() {
		return Report{}, nil
	}
	return read(file, o, sink)
}

func read(file source, o Options, sink Sink) (Report, error) {
	layout, err := findLayout(file, &o)
	if err != nil {
		return Report{}, err
	}
	order := sync.OnceValues(func() (*order, error) {
		if layout.slotted || !layout.local {
			return nil, nil
		}
		return layout.surveyOrder(file)
	})
	if layout.local {
		// The last row may show that all local times were misread, and a point at a wrong time is not mended by importing again.
		if err := file.keep(); err != nil {
			return Report{}, err
		}
		trial := newReader(file, *layout, o, order)
		trial.options.Flush = nil
		if report, err := trial.run(file.reread(layout), func(keys.Series, int64, float64) error { return nil }); err != nil {
			return report, err
		}
		o.Note = nil // all has been said
	}
	return newReader(file, *layout, o, order).run(file.lastRead(layout), sink)
}

// reader turns rows into points, in one pass through a file. What it carries from row to row must be known to draft.go.
type reader struct {
	layout
	origin
	options *Options
	clock   localClock
	// guard is at the far end of conveyor, which must be drained before any other use of it.
	conveyor *conveyor
	guard    *clashGuard
	// source is the names that the last row gave, readings its values, and moments their times. It has just one, unless it is a day.
	source    keys.Series
	readings  []reading
	moments   []timedReadings
	report    Report
	midnights midnightWatch
	ids       idWatch
	// longest is the most that the rows' last cells have had.
	longest cellSize
	// skipped means that the last row was a bad one, and no title seen before.
	skipped bool
	// newHeader is a skipped line that could head another table.
	newHeader int
}

func newReader(f source, l layout, o Options, order func() (*order, error)) *reader {
	l.sides = slices.Clone(l.sides)
	for i := range l.sides {
		l.sides[i].said = map[keys.Series]string{}
	}
	return &reader{layout: l, origin: f.writer(), options: &o, moments: make([]timedReadings, 1), clock: localClock{options: &o, order: order, rowIsADay: l.slotted, passes: map[passKey]*pass{}}}
}

func (r *reader) run(rows rowStream, sink Sink) (Report, error) {
	r.guard = newClashGuard(sink, defaultClashLimits)
	defer r.guard.close()
	r.guard.idsPerFeeder, r.guard.idsUnique, r.guard.place = r.options.IDsPerFeeder, r.options.IDsUnique, r.options.place()
	receive := r.guard.add
	if r.options.LastWins {
		receive = func(_ int, series *keys.Series, at int64, value float64) error { return sink(*series, at, value) }
	}
	r.conveyor = newConveyor(receive)
	r.clock.sink, r.guard.leadingCopies = r.conveyor.add, r.isExport
	err := r.readAll(rows)
	// An error of the receiver's is of an earlier line.
	if err = cmp.Or(r.conveyor.end(), err); err == nil {
		err = r.guard.release()
	}
	if err == nil && r.report.Points == 0 {
		err = fmt.Errorf("the file gave no reading (empty cells: %d; bad rows: %d)", r.report.EmptyCells, r.report.BadRows)
	}
	return r.report, err
}

// reading is one value of a row.
type reading struct {
	channel string
	value   float64
}

func (r reading) of(source *keys.Series) keys.Series {
	return keys.Series{Feeder: source.Feeder, Meter: source.Meter, Channel: r.channel}
}

func (r reading) equal(other reading) bool {
	return r.channel == other.channel && math.Float64bits(r.value) == math.Float64bits(other.value)
}

// timedReadings is those of a row's readings that share a time.
type timedReadings struct {
	at       moment
	readings []reading
}

// ambiguity is an error about the whole file, which skipping a row would hide.
type ambiguity struct{ error }

func (a ambiguity) Unwrap() error { return a.error }

func (r *reader) readAll(rows rowStream) error {
	var drafts drafter
	for b := range rows.blocks(drafts.prepare) {
		if err := r.readBlock(b); err != nil {
			return err
		}
		drafts.follow(r)
	}
	return cmp.Or(r.midnights.finish(r.options), r.clock.finish(), r.times.finish())
}

func (r *reader) readBlock(b *block) error {
	for row, err := range b.all {
		switch {
		case err != nil && !errors.Is(err, errQuoting):
			return err
		case err != nil && row.line < r.headerLine, err == nil && (row.line < r.firstLine || row.blank()):
			continue
		}
		if err == nil {
			err = r.parse(row)
		}
		if err != nil {
			err = r.reject(*row, err)
		} else if err = r.deliver(row.line); err == nil && b.draft.fits(r, row.line) {
			return r.adopt(&b.draft)
		} else if err == nil {
			err = r.deliverSequels(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) deliver(line int) error {
	if r.newHeader != 0 {
		return fmt.Errorf("%s %d: another table seems to begin, with other columns; import each by itself, or delete the line if it is no header", r.options.place(), r.newHeader)
	}
	if r.isExport && r.guard.leadingCopies && r.source.Feeder != "" {
		if err := r.endLeadingCopies(); err != nil {
			return err
		}
	}
	r.skipped = false
	r.report.Rows++
	r.report.Points += len(r.readings)
	for i := range r.moments {
		if err := r.clock.deliver(line, &r.moments[i].at, &r.source, r.moments[i].readings); err != nil {
			return err
		}
	}
	return nil
}

// endLeadingCopies follows the rows of the empty feeder, with which an export begins. Some may be
// replaced copies of later rows, and one write of both would make a single reading of the two.
func (r *reader) endLeadingCopies() error {
	if err := r.conveyor.drain(); err != nil {
		return err
	}
	r.guard.leadingCopies = false
	if err := r.guard.release(); err != nil || r.report.Points == 0 || r.options.Flush == nil {
		return err
	}
	return r.options.Flush()
}

// reject decides whether a row that gave no points ends the import.
func (r *reader) reject(row row, reason error) error {
	if _, ambiguous := errors.AsType[ambiguity](reason); ambiguous {
		return r.options.atLine(row.line, reason)
	}
	if err := markIn(row.cells); err != nil {
		return r.options.atLine(row.line, err)
	}
	switch {
	case row.repeats(r.header) && r.skipped:
		return fmt.Errorf("%s %d: another table begins, under another title; import each by itself", r.options.place(), row.line)
	case r.repeatsTop(row), r.isTable && strings.Join(row.cells, " ")+"\n" == emptyTable:
		// The next export may begin with the empty feeder.
		r.ids.feedersUnmerged = r.ids.feedersUnmerged || r.isExport
	case r.isTable:
		return r.options.atLine(row.line, errInexactTable)
	case r.sharesName(row):
		return fmt.Errorf("%s %d: another table begins, with other columns; import each by itself", r.options.place(), row.line)
	case r.isTotals(row.cells):
		r.options.notef("%s %d holds totals, and was left out", r.options.place(), row.line)
	case !r.options.SkipBadRows:
		return fmt.Errorf("%s %d: %w (--skip-bad-rows leaves such rows out)", r.options.place(), row.line, reason)
	default:
		if r.skipped = true; mayBeHeader(row) || r.resemblesTop(row) {
			r.newHeader = row.line
		}
		if r.report.BadRows++; r.report.BadRows <= maxBadRowNotes {
			r.options.notef("skipped %s %d: %v", r.options.place(), row.line, reason)
		}
	}
	return nil
}

func (l *layout) isTotals(cells []string) bool {
	if len(cells) > l.timeColumn && strings.ContainsAny(cells[l.timeColumn], "0123456789") {
		return false
	}
	return slices.ContainsFunc(cells, isTotal)
}

func isTotal(cell string) bool {
	return slices.Contains([]string{"total", "totals", "grandtotal", "sum"}, plainName(cell))
}

// parse checks a whole row, and leaves its values in r.moments.
func (r *reader) parse(record *row) error {
	cells := record.cells
	if r.separator == ' ' && record.width() < r.minWidth {
		return fmt.Errorf("the table has %d columns, but this row has %d; between spaces, write - for a missing value", r.minWidth, record.width())
	}
	if len(cells) < r.minWidth || len(cells) > len(r.names) && !r.isPadded(cells) {
		return r.wrongWidth(cells)
	}
	if r.separator == ',' && len(cells) > len(r.names) {
		if err := r.checkPadding(cells); err != nil {
			return err
		}
	}
	if r.separator == ' ' && !r.options.NoBlankCells && !r.isTable { // ours has none
		if err := r.checkSpacing(*record); err != nil {
			return err
		}
	}
	var err error
	if r.slotted {
		r.moments = r.moments[:0]
		_, err = r.times.parser.parse(cells[r.timeColumn])
	} else {
		err = r.readTime(&r.moments[0].at, cells, "")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.describe(r.timeColumn), err)
	}
	if err := r.parseNames(record); err != nil {
		return err
	}
	if r.local && !r.slotted {
		if err := r.checkWallClock(record.line, r.moments[0].at, cells); err != nil {
			return err
		}
	}
	r.readings = r.readings[:0]
	for i := range r.values {
		column, before := &r.values[i], len(r.readings)
		err := r.parseValue(record, column)
		if err == nil && r.slotted {
			err = r.placeSlot(cells, column.slot, r.readings[before:])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", r.describe(column.index), err)
		}
	}
	if !r.slotted {
		r.moments[0].readings = r.readings
	}
	for i := range r.sides {
		side, cell := &r.sides[i], ""
		if side.index < len(cells) {
			cell = cells[side.index]
		}
		if err := r.checkSide(side, cell); err != nil {
			return ambiguity{fmt.Errorf("%s %w", r.describe(side.index), err)}
		}
	}
	return r.checkLastCell(record)
}

// checkWallClock holds a row's time to what was assumed of the way that times are written.
func (r *reader) checkWallClock(line int, at moment, cells []string) error {
	for _, other := range r.copies {
		if at.local && other < len(cells) && !r.agrees(at, cells[other]) {
			return r.disagreement(other)
		}
	}
	if r.options.Midnight != "" || r.options.PeriodEdge.chosen() || r.clockColumn == none && (!at.local || isBareNumber(cells[r.timeColumn])) {
		return nil
	}
	if !at.local {
		w, _ := scanWritten(r.timeText(cells))
		at.wall += int64(w.offset)
	}
	return r.midnights.add(line, at.wall, r.source)
}

func (r *reader) parseValue(record *row, column *valueColumn) (err error) {
	var value float64
	var present bool
	if record.numbers != nil && record.numbers[column.index].exact {
		value = record.numbers[column.index].value
		present, err = r.numbers.admit(value)
	} else {
		value, present, err = r.numbers.parse(record.cells[column.index])
	}
	if err != nil {
		return err
	}
	if !present {
		r.report.EmptyCells++
		return nil
	}
	channel := joinChannel(column.channel, r.source.Channel)
	if len(channel) > keys.MaxChannelLength {
		return checkName("channel", channel, keys.MaxChannelLength)
	}
	r.readings = append(r.readings, reading{channel, value})
	return nil
}

// placeSlot lets an empty cell stand at a time that the day does not have. At any
// other it is kept, since it may be what shows the pass through the repeated hour.
func (r *reader) placeSlot(cells []string, slot string, readings []reading) error {
	var at moment
	err := r.readTime(&at, cells, slot)
	if err == nil && (len(readings) > 0 || at.early != at.late) {
		r.moments = append(r.moments, timedReadings{at, readings})
	}
	if len(readings) == 0 {
		return nil
	}
	return err
}
