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

// Result writes rows of any columns. It is never partial.
type Result interface {
	// Write adds a row. It does not keep the slice.
	Write([]Cell) error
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
	return &textResult{newSheet(out, format, "rows", columns), fields, zone}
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
}

func (w *textResult) Write(cells []Cell) error {
	row := w.beginRow()
	for i, c := range cells {
		switch kind := w.fields[i].Kind; {
		case c.Null:
			row = w.appendNothing(row, i)
		case kind == TextKind:
			row = w.appendName(row, i, c.Text)
		case kind == FloatKind || kind == DecimalKind && !(math.Abs(c.Float) <= math.MaxFloat64):
			row = w.appendNumber(row, i, c.Float)
		default:
			row = append(row, w.before[i]...)
			row = w.pad(w.appendPlain(row, kind, c), i, len(row))
		}
	}
	return w.endRow(row)
}

func (w *textResult) appendPlain(row []byte, kind Kind, c Cell) []byte {
	at, layout, quote := time.UnixMicro(c.Int).UTC(), time.DateOnly, ""
	switch kind {
	case IntegerKind:
		return strconv.AppendInt(row, c.Int, 10)
	case BoolKind:
		return strconv.AppendBool(row, c.Int != 0)
	case DecimalKind:
		return append(row, c.Text...)
	case InstantKind:
		at, layout = at.In(w.zone), time.RFC3339Nano
	case LocalKind:
		layout = "2006-01-02T15:04:05.999999"
	}
	if w.format == JSON {
		quote = `"`
	}
	if c.Text != "" {
		return append(row, quote+c.Text+quote...)
	}
	return append(at.AppendFormat(append(row, quote...), layout), quote...)
}
