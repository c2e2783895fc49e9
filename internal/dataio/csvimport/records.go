package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"meterline/internal/base/safetext"
)

// Records is a CSV file of something other than readings, such as attributes. Its header names its columns, and one of them is the meter.
// Its text, ids, times and numbers are read as those of readings are.
type Records struct {
	// Names are those of the header, which is at HeaderLine. One that is empty heads no cells.
	Names      []string
	HeaderLine int

	file    *file
	layout  layout
	options Options
	// padded is the width that all rows of the head have, if there are several.
	padded int
	// numbered means that the first column numbers the rows.
	numbered bool
}

// IsMeterName reports whether a header stands for the meter, as "Meter ID" does.
func IsMeterName(name string) bool { return slices.Contains(meterNames, plainName(name)) }

// IsFeederName is the same for the feeder.
func IsFeederName(name string) bool { return slices.Contains(feederNames, plainName(name)) }

// IsCalled compares two headers, but for their case, spaces and punctuation.
func IsCalled(name, other string) bool { return plainName(name) == plainName(other) }

// ErrNoHeader means that no line at the top of a file names a meter's column and another.
var ErrNoHeader = errors.New("no line names the columns")

// OpenRecords finds the header. If the file begins with ownHeader, quotes keep the spaces around its first three cells.
// Of the options it heeds Encoding, TimeFormat, Decimal, Zone, IDsAsWritten, WholeFile and Note.
func OpenRecords(in *io.SectionReader, ownHeader string, o Options) (*Records, error) {
	if in.Size() == 0 {
		return nil, ErrNoHeader
	}
	f, err := openText(in, o.Encoding, func(start []byte) (origin, bool) {
		return origin{hasExportHeader: strings.HasPrefix(strings.TrimPrefix(string(start), "\ufeff"), ownHeader)}, false
	})
	if err != nil {
		return nil, err
	}
	r := &Records{file: f, options: o}
	var rows []row
	header := none
	for _, separator := range []rune{'\t', ';', '|', ','} {
		sample := f.sample(separator)
		at := slices.IndexFunc(sample, func(r row) bool { return r.width() > 1 && slices.ContainsFunc(r.cells, IsMeterName) })
		if at >= 0 && (header == none || sample[at].line < rows[header].line || sample[at].line == rows[header].line && sample[at].width() > rows[header].width()) {
			rows, header, r.layout.separator = sample, at, separator
		}
	}
	// A line above that is as full may be the real header, and this one a row with the word in it.
	if header == none || slices.ContainsFunc(rows[:header], func(above row) bool { return above.filled() >= rows[header].filled() }) {
		return nil, ErrNoHeader
	}
	r.takeTable(rows[:header], rows[header], rows[header+1:])
	return r, nil
}

func (r *Records) takeTable(above []row, header row, below []row) {
	l := &r.layout
	l.header, l.headerLine, l.firstLine, l.sample = header.cells, header.line, header.line+1, below
	l.names, l.timeColumn, l.clockColumn = slices.Clone(header.cells), none, none
	for _, title := range above {
		if !strings.HasPrefix(title.cells[0], "sep=") {
			l.titles = append(l.titles, title.cells)
			r.options.notef("line %d is above the table, and was left out", title.line)
		}
	}
	l.dropStrayRows()
	if len(l.sample) > 1 && !slices.ContainsFunc(l.sample, func(other row) bool { return len(other.cells) != len(l.sample[0].cells) }) {
		r.padded = len(l.sample[0].cells)
	}
	r.numbered = blankName.MatchString(l.names[0]) && l.nearlyAll(0, isDigits)
	for i, name := range l.names {
		if l.names[i] = safetext.FromCell(name); blankName.MatchString(name) {
			l.names[i] = ""
		}
	}
	r.Names, r.HeaderLine = l.names, header.line
}

// SetTimes says which column has times, and settles their format.
func (r *Records) SetTimes(column int) error {
	l := &r.layout
	l.timeColumn, l.times.zone.zone = column, r.options.Zone
	if err := l.findTimeFormat(r.file, &r.options); err != nil {
		return err
	}
	if !slices.ContainsFunc(l.cellsOf(column), l.times.isLocal) {
		return nil
	}
	if r.options.Zone == nil {
		r.options.notef("times have no zone, and were read as UTC (--tz gives another)")
	}
	return checkTitlesZone(strings.Join(slices.Concat(l.titles...), " "), r.options.Zone)
}

// SetNumbers says which columns have numbers, and settles their decimal mark.
func (r *Records) SetNumbers(columns ...int) {
	l := &r.layout
	for _, column := range columns {
		l.values = append(l.values, valueColumn{index: column})
	}
	if len(l.sample) > 0 {
		l.findDecimalMark(r.file, &r.options)
	}
	l.numbers.keepsNaN = true
}

// Record is one row. It is valid until the next.
type Record struct {
	Line  int
	of    *Records
	cells []string
}

// Text returns a cell, or nothing for a column that the file lacks, which is -1.
func (r *Record) Text(column int) string { return nameIn(r.cells, column, "") }

// ID refuses one that a spreadsheet or a data frame seems to have spoilt.
func (r *Record) ID(column int) (string, error) {
	var problem string
	id := r.Text(column)
	switch {
	case r.of.options.IDsAsWritten || isDigits(id) || id == "":
		return id, nil
	case safetext.LooksReformatted(id):
		problem = "a reformatted number"
	case IsMeterName(id):
		problem = "part of another header"
	case isNoID(id) || isMissing(id) || saysSum(id):
		problem = "no id"
	default:
		return id, nil
	}
	return "", fmt.Errorf("%s: %.40q looks like %s; mend the file, or pass --ids-as-written if it is right", r.of.layout.describe(column), id, problem)
}

// Time is zero if the file has no such column, or the cell is empty or NULL. Other words for no value may be a failed lookup. A date stands for its start.
func (r *Record) Time() (time.Time, error) {
	l := &r.of.layout
	if l.timeColumn == none || r.cells[l.timeColumn] == "" || r.cells[l.timeColumn] == "NULL" {
		return time.Time{}, nil
	}
	cell := r.cells[l.timeColumn]
	stamp, err := l.times.parser.parse(cell)
	var at moment
	if err == nil {
		if err = l.times.place(&at, stamp); (err != nil || at.early != at.late) && !strings.Contains(cell, ":") && stamp.nanos%day == 0 {
			return time.Unix(0, l.times.zone.dayStart(stamp)).UTC(), nil
		}
	}
	if err == nil && at.early != at.late {
		err = fmt.Errorf("%.40q came twice in %s; write it with its offset", cell, l.times.zone.zone)
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("%s: %w", l.names[l.timeColumn], err)
	}
	return time.Unix(0, at.early).UTC(), nil
}

// Number refuses an empty cell.
func (r *Record) Number(column int) (float64, error) {
	value, present, err := r.of.layout.numbers.parse(r.Text(column))
	if err == nil && !present {
		err = fmt.Errorf("%.40q is not a number", r.Text(column))
	}
	return value, err
}

// All reads the file from its start. It ends with the first error, which names its line.
func (r *Records) All() iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		rows, record, last := r.file.split(r.file.again(), r.layout.separator), &Record{of: r}, lastCells{seen: map[string]bool{}}
		for {
			next, err := rows.next()
			switch {
			case errors.Is(err, io.EOF):
				return
			case err == nil && (next.line < r.layout.firstLine || next.blank() || r.layout.repeatsTop(next)):
				continue
			case errors.Is(err, errQuoting) && next.line < r.HeaderLine:
				continue
			case err == nil:
				err = cmp.Or(r.checkCells(next.cells), r.checkEnd(&next, &last))
			}
			if err != nil && next.line > 0 {
				err = r.options.atLine(next.line, err)
			}
			if record.Line, record.cells = next.line, next.cells; !yield(record, err) || err != nil {
				return
			}
		}
	}
}

// checkCells lets only some rows be padded with commas, as one in an unquoted name would push an empty cell out.
func (r *Records) checkCells(cells []string) error {
	l := &r.layout
	if err := markOf(cells[0]); err != nil {
		return err
	}
	if r.isOtherHeader(cells) {
		return errors.New("this is a header that differs from the first; load each file by itself")
	}
	if named := (&row{cells: l.names}).width(); len(cells) < named ||
		len(cells) > len(l.names) && (!l.isPadded(cells) || l.separator == ',' && len(cells) != r.padded) {
		return cmp.Or(markIn(cells), l.wrongWidth(cells))
	}
	for i, cell := range cells[:min(len(cells), len(l.names))] {
		if cell != "" && l.names[i] == "" && (i > 0 || !r.numbered) {
			return fmt.Errorf("%s has no name, but holds %.40q", l.describe(i), cell)
		}
	}
	return nil
}

// isOtherHeader reports whether a row holds only the header's names, as where files with their columns in different orders are joined.
func (r *Records) isOtherHeader(cells []string) bool {
	isData := func(cell string) bool {
		return cell != "" && !IsMeterName(cell) && !slices.ContainsFunc(r.Names, func(name string) bool { return IsCalled(name, cell) })
	}
	return slices.ContainsFunc(cells, IsMeterName) && !slices.ContainsFunc(cells, isData)
}

// lastCells is what the rows so far have ended in.
type lastCells struct {
	longest cellSize
	seen    map[string]bool
}

// maxLastCells bounds the words that are remembered.
const maxLastCells = 1 << 10

// checkEnd is checkLastCell, but also takes a word that has come before and begins no other.
func (r *Records) checkEnd(next *row, last *lastCells) error {
	column := len(next.cells) - 1
	if r.options.WholeFile || column >= len(r.Names) || r.Names[column] == "" {
		return nil
	}
	cell := next.cells[column]
	size, isNumber := cellSize{length: len(cell)}, slices.ContainsFunc(r.layout.values, func(v valueColumn) bool { return v.index == column })
	if isNumber {
		size = sizeOfNumber(cell, cmp.Or(r.layout.numbers.mark, '.'))
	}
	if !next.unended {
		if last.longest = last.longest.atLeast(size); !isNumber && len(last.seen) < maxLastCells && !last.seen[cell] {
			last.seen[strings.Clone(cell)] = true
		}
		return nil
	}
	known := last.seen[cell] && len(last.seen) < maxLastCells
	for other := range last.seen {
		known = known && (other == cell || !strings.HasPrefix(other, cell))
	}
	if known || size.fills(last.longest) {
		return nil
	}
	return errMayBeCut(cell)
}
