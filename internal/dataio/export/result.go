package export

import (
	"io"
	"math"
	"strconv"
	"time"

	"meterline/internal/base/safetext"
)

// Kind is the type of a Result's column.
type Kind uint8

// The kinds, and what of a Cell they use.
const (
	TextKind    Kind = iota // Text
	IntegerKind             // Int
	BoolKind                // Int, 0 or 1
	FloatKind               // Float
	DecimalKind             // Text in the text formats, and Float in the others
	InstantKind             // Int, in microseconds since 1970; or in the text formats Text, if it has a word such as "infinity"
	LocalKind               // the same, on a clock with no zone
	DateKind                // the same, at midnight
)

// Field is a column of a Result.
type Field struct {
	Name string
	Kind Kind
}

// Cell is one value of a Result.
type Cell struct {
	Null  bool
	Int   int64
	Float float64
	Text  string
}

// Column is some rows of a Field. Each slice is empty, or has that part of each row's Cell.
type Column struct {
	// Constant says that the first row stands for all.
	Constant bool
	Nulls    []bool
	Ints     []int64
	Floats   []float64
	Texts    []string
}

func (c *Column) entry(row int) int {
	if c.Constant {
		return 0
	}
	return row
}

func (c *Column) isNull(row int) bool { return len(c.Nulls) > 0 && c.Nulls[c.entry(row)] }

func (c *Column) cell(row int) (cell Cell) {
	row, cell.Null = c.entry(row), c.isNull(row)
	if len(c.Ints) > 0 {
		cell.Int = c.Ints[row]
	}
	if len(c.Floats) > 0 {
		cell.Float = c.Floats[row]
	}
	if len(c.Texts) > 0 {
		cell.Text = c.Texts[row]
	}
	return cell
}

// bytes is about what so many rows take in a binary format.
func (c *Column) bytes(rows int) (bytes int) {
	for _, text := range c.Texts {
		bytes += len(text)
	}
	if c.Constant {
		bytes *= rows
	}
	return bytes + 8*rows
}

// Result writes rows of any columns. It is never partial.
type Result interface {
	// Write adds so many rows. It does not keep the slices.
	Write(rows int, columns []Column) error
	Ender
}

// NewResult starts one. A table shows instants on the clock of zone.
func NewResult(out io.Writer, format Format, fields []Field, zone *time.Location) Result {
	if format != CSV && format != Table {
		fields = withDistinctNames(fields)
	}
	if format == Parquet {
		return newParquetResult(out, fields)
	} else if format.Binary() {
		return newArrowResult(out, format, fields)
	}
	columns := make([]column, len(fields))
	for i, f := range fields {
		columns[i] = column{f.Name, [...]int{TextKind: 8, IntegerKind: 6, BoolKind: 5, FloatKind: 19, DecimalKind: 12, InstantKind: 20, LocalKind: 19, DateKind: 10}[f.Kind]}
		if format == Table {
			columns[i].name = safetext.Line(f.Name)
		}
		if f.Kind == InstantKind && zone != time.UTC {
			columns[i].width = len(time.RFC3339)
		}
	}
	if format != Table {
		zone = time.UTC
	}
	return &textResult{sheet: newSheet(out, format, "rows", columns), fields: fields, zone: zone, constants: make([][]byte, len(fields))}
}

// withDistinctNames numbers those that come again, for the formats whose readers go by name.
func withDistinctNames(fields []Field) (distinct []Field) {
	uses := map[string]int{}
	for _, f := range fields {
		for name := f.Name; uses[f.Name] > 0; f.Name = name + "_" + strconv.Itoa(uses[name]) {
			uses[name]++
		}
		uses[f.Name], distinct = 1, append(distinct, f)
	}
	return distinct
}

type textResult struct {
	*sheet
	fields []Field
	zone   *time.Location
	clock  timeText
	// constants has the text of each column that is constant in the present rows.
	constants [][]byte
}

func (w *textResult) Write(rows int, columns []Column) error {
	for at := range rows {
		row := w.beginRow()
		for i := range columns {
			if c := &columns[i]; !c.Constant {
				row = w.appendCell(row, i, c.cell(at))
				continue
			} else if at == 0 {
				w.constants[i] = w.appendCell(w.constants[i][:0], i, c.cell(0))
			}
			row = append(row, w.constants[i]...)
		}
		if err := w.endRow(row); err != nil {
			return err
		}
	}
	return nil
}

func (w *textResult) appendCell(row []byte, column int, c Cell) []byte {
	switch kind := w.fields[column].Kind; {
	case c.Null:
		return w.appendNothing(row, column)
	case kind == TextKind:
		return w.appendName(row, column, c.Text)
	case kind == FloatKind || kind == DecimalKind && !(math.Abs(c.Float) <= math.MaxFloat64):
		return w.appendNumber(row, column, c.Float)
	default:
		row = append(row, w.before[column]...)
		return w.pad(w.appendPlain(row, kind, c), column, len(row))
	}
}

func (w *textResult) appendPlain(row []byte, kind Kind, c Cell) []byte {
	switch kind {
	case IntegerKind:
		return strconv.AppendInt(row, c.Int, 10)
	case BoolKind:
		return strconv.AppendBool(row, c.Int != 0)
	case DecimalKind:
		return append(row, c.Text...)
	}
	if w.format == JSON {
		return append(w.appendTime(append(row, '"'), kind, c), '"')
	}
	return w.appendTime(row, kind, c)
}

func (w *textResult) appendTime(row []byte, kind Kind, c Cell) []byte {
	switch {
	case c.Text != "":
		return append(row, c.Text...)
	case kind == DateKind:
		return time.UnixMicro(c.Int).UTC().AppendFormat(row, time.DateOnly)
	case kind == LocalKind:
		return time.UnixMicro(c.Int).UTC().AppendFormat(row, "2006-01-02T15:04:05.999999")
	case w.zone == time.UTC && c.Int*1000/1000 == c.Int:
		return w.clock.append(row, c.Int*1000)
	}
	return time.UnixMicro(c.Int).In(w.zone).AppendFormat(row, time.RFC3339Nano)
}
