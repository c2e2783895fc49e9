package export

import (
	"io"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"meterline/client"
	"meterline/internal/points/keys"
)

const (
	// parquetGroupRows bounds what is held in memory before it is written.
	parquetGroupRows = 1 << 20
	parquetBatchRows = 4096
)

// nanosColumn has a point's exact time as a plain integer. Timestamps are in microseconds, since Spark refuses a file with finer ones.
// It comes last, so that the other columns are where Arrow has them.
const nanosColumn = "time_ns"

// microsDown returns the microsecond that a time lies in.
func microsDown(nanos int64) int64 { return time.Unix(0, nanos).UnixMicro() }

// microsUp is for the bounds of a window, which then holds the same whole microseconds as before.
func microsUp(nanos int64) int64 { return time.Unix(0, nanos).Add(time.Microsecond - 1).UnixMicro() }

// parquetSchema goes by way of a struct, since only that keeps the columns in order.
func parquetSchema(l layout, mayBePartial bool) *parquet.Schema {
	var fields []reflect.StructField
	add := func(kind reflect.Type, options string, names ...string) {
		if mayBePartial || l.rare != nil {
			options = ",optional" + options
		}
		for _, name := range names {
			fields = append(fields, reflect.StructField{Name: strings.ToUpper(name), Type: kind, Tag: reflect.StructTag(`parquet:"` + name + options + `"`)})
		}
	}
	add(reflect.TypeFor[string](), ",dict", nameColumns[:]...)
	for _, column := range slices.Concat(l.numbers, l.rare) {
		switch column.kind {
		case textKind:
			add(reflect.TypeFor[string](), "", column.name)
		case timeKind:
			add(reflect.TypeFor[int64](), ",timestamp(microsecond),delta", column.name)
		case integerKind:
			add(reflect.TypeFor[int64](), ",delta", column.name)
		case floatKind:
			add(reflect.TypeFor[float64](), "", column.name)
		}
	}
	if mayBePartial {
		add(reflect.TypeFor[string](), "", missingColumn)
	}
	if l.finerThanMicros {
		add(reflect.TypeFor[int64](), ",delta", nanosColumn)
	}
	return parquet.NewSchema("row", parquet.SchemaOf(reflect.New(reflect.StructOf(fields)).Interface()))
}

// parquetWriter writes column by column. Values are stored plain, as a
// dictionary of floats would take -0 for 0.
type parquetWriter struct {
	out       *buffer
	file      *parquet.GenericWriter[any]
	groupRows int
	// present is the definition level of a value that is not null.
	present int
	// missingAt and nanosAt are the positions of those columns, or past the last.
	missingAt, nanosAt int
	// kinds are those of the columns that follow the names.
	kinds []numberKind
	cells []parquet.Value
}

func newParquetWriter(out io.Writer, l layout, mayBePartial bool) *parquetWriter {
	w := &parquetWriter{out: newBuffer(out), cells: make([]parquet.Value, parquetBatchRows)}
	if mayBePartial || l.rare != nil {
		w.present = 1
	}
	w.missingAt = len(nameColumns) + len(l.numbers) + len(l.rare)
	if w.nanosAt = w.missingAt; mayBePartial {
		w.nanosAt++
	}
	var floats []string
	for _, column := range slices.Concat(l.numbers, l.rare) {
		if w.kinds = append(w.kinds, column.kind); column.kind == floatKind {
			floats = append(floats, column.name)
		}
	}
	w.open(parquetSchema(l, mayBePartial), floats)
	return w
}

func (w *parquetWriter) open(schema *parquet.Schema, floats []string) {
	options := []parquet.WriterOption{schema, parquet.Compression(&parquet.Zstd), parquet.WriteBufferSize(0)}
	// Bounds leave NaN out, so a reader that filters by them skips rows that match.
	for _, name := range floats {
		options = append(options, parquet.SkipPageBounds(name), parquet.SkipPageStatistics(name))
	}
	w.file = parquet.NewGenericWriter[any](w.out, options...)
}

func (w *parquetWriter) isTimestamp(column int) bool {
	return column >= len(nameColumns) && column < w.missingAt && w.kinds[column-len(nameColumns)] == timeKind
}

func (w *parquetWriter) writeColumns(s keys.Series, columns []numbers) error {
	names := [...]string{s.Feeder, s.Meter, s.Channel}
	for from := 0; from < len(columns[0].integers); from += len(w.cells) {
		cells := w.cells[:min(len(columns[0].integers)-from, len(w.cells))]
		for c, column := range w.file.ColumnWriters() {
			number := c - len(names)
			if c == w.nanosAt {
				number = 0
			}
			switch {
			case number < 0:
				fill(cells, parquet.ByteArrayValue([]byte(names[c])).Level(0, w.present, c))
			case number < len(columns) && w.isTimestamp(c):
				for i, nanos := range columns[number].integers[from:][:len(cells)] {
					cells[i] = parquet.Int64Value(microsDown(nanos)).Level(0, w.present, c)
				}
			case number < len(columns) && columns[number].floats == nil:
				for i, integer := range columns[number].integers[from:][:len(cells)] {
					cells[i] = parquet.Int64Value(integer).Level(0, w.present, c)
				}
			case number < len(columns):
				for i, float := range columns[number].floats[from:][:len(cells)] {
					cells[i] = parquet.DoubleValue(float).Level(0, w.present, c)
				}
			default:
				fill(cells, parquet.NullValue().Level(0, 0, c))
			}
			if _, err := column.WriteRowValues(cells); err != nil {
				return err
			}
		}
		if err := w.endRows(len(cells)); err != nil {
			return err
		}
	}
	return nil
}

func (w *parquetWriter) endRows(rows int) error {
	if w.groupRows += rows; w.groupRows < parquetGroupRows {
		return nil
	}
	w.groupRows = 0
	return w.file.Flush()
}

func (w *parquetWriter) writeRows(rows [][]Cell) error {
	cells := make([]parquet.Value, len(rows))
	for c, column := range w.file.ColumnWriters() {
		source, isText := c, w.file.Schema().Fields()[c].Type().Kind() == parquet.ByteArray
		if c == w.nanosAt {
			source = len(nameColumns)
		}
		for i, row := range rows {
			switch cell := row[source]; {
			case cell.Null:
				cells[i] = parquet.NullValue().Level(0, 0, c)
			case isText:
				cells[i] = parquet.ByteArrayValue([]byte(cell.Text)).Level(0, 1, c)
			case w.isTimestamp(c):
				cells[i] = parquet.Int64Value(microsUp(cell.Int)).Level(0, 1, c)
			default:
				cells[i] = parquet.Int64Value(cell.Int).Level(0, 1, c)
			}
		}
		if _, err := column.WriteRowValues(cells); err != nil {
			return err
		}
	}
	return w.endRows(len(rows))
}

func (w *parquetWriter) Finish(missing []client.Gap) error {
	err := w.writeGaps(missing)
	if err == nil {
		err = w.file.Close()
	}
	if err != nil {
		w.Fail(err)
		return err
	}
	return w.out.close()
}

// writeGaps adds one row a gap, null but for the column "missing", and marks the footer.
func (w *parquetWriter) writeGaps(missing []client.Gap) error {
	columns := w.file.ColumnWriters()
	for _, gap := range missing {
		w.file.SetKeyValueMetadata("meterline.partial", "true")
		for c, column := range columns {
			cell := parquet.NullValue().Level(0, 0, c)
			if c == w.missingAt {
				cell = parquet.ByteArrayValue([]byte(describe(gap))).Level(0, 1, c)
			}
			if _, err := column.WriteRowValues([]parquet.Value{cell}); err != nil {
				return err
			}
		}
	}
	return nil
}

// Fail leaves out the footer, without which nothing can read the file.
func (w *parquetWriter) Fail(error) { w.out.spoil(nil) }
