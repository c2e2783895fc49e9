package export

import (
	"cmp"
	"io"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"meterline/client"
)

const (
	microsPerDay = 24 * 3600 * 1_000_000
	// A batch of Arrow, and a row group of Parquet, ends once its cells have about so many bytes.
	resultBatchBytes, resultGroupBytes = 1 << 20, 32 << 20
)

type arrowResult struct {
	out    *buffer
	stream *ipc.Writer
	batch  *array.RecordBuilder
	bytes  int
}

func newArrowResult(out io.Writer, format Format, fields []Field) *arrowResult {
	types := [...]arrow.DataType{
		TextKind: arrow.BinaryTypes.String, IntegerKind: arrow.PrimitiveTypes.Int64, BoolKind: arrow.FixedWidthTypes.Boolean,
		FloatKind: arrow.PrimitiveTypes.Float64, DecimalKind: arrow.PrimitiveTypes.Float64, DateKind: arrow.FixedWidthTypes.Date32,
		InstantKind: arrow.FixedWidthTypes.Timestamp_us, LocalKind: &arrow.TimestampType{Unit: arrow.Microsecond},
	}
	var columns []arrow.Field
	for _, f := range fields {
		columns = append(columns, arrow.Field{Name: f.Name, Type: types[f.Kind], Nullable: true})
	}
	schema := arrow.NewSchema(columns, nil)
	options := []ipc.Option{ipc.WithSchema(schema)}
	if format == Arrow {
		options = append(options, ipc.WithLZ4())
	}
	w := &arrowResult{out: newBuffer(out), batch: array.NewRecordBuilder(memory.DefaultAllocator, schema)}
	w.stream = ipc.NewWriter(w.out, options...)
	return w
}

func (w *arrowResult) Write(rows int, columns []Column) error {
	for i := range columns {
		c := &columns[i]
		switch builder := w.batch.Field(i).(type) {
		case *array.StringBuilder:
			appendEach(builder, c, rows, func(at int) string { return c.Texts[at] })
		case *array.Int64Builder:
			appendAll(builder, c, rows, c.Ints)
		case *array.Float64Builder:
			appendAll(builder, c, rows, c.Floats)
		case *array.TimestampBuilder:
			appendAll(builder, c, rows, arrow.GetData[arrow.Timestamp](arrow.GetBytes(c.Ints)))
		case *array.BooleanBuilder:
			appendEach(builder, c, rows, func(at int) bool { return c.Ints[at] != 0 })
		case *array.Date32Builder:
			appendEach(builder, c, rows, func(at int) arrow.Date32 { return arrow.Date32(c.Ints[at] / microsPerDay) })
		}
		w.bytes += c.bytes(rows)
	}
	if w.bytes < resultBatchBytes {
		return nil
	}
	return w.writeBatch()
}

type builderOf[T any] interface {
	Append(T)
	AppendNull()
	AppendValues(values []T, valid []bool)
}

func appendEach[T any](b builderOf[T], c *Column, rows int, entry func(at int) T) {
	for row := range rows {
		if c.isNull(row) {
			b.AppendNull()
		} else {
			b.Append(entry(c.entry(row)))
		}
	}
}

func appendAll[T any](b builderOf[T], c *Column, rows int, entries []T) {
	if c.Constant || len(c.Nulls) > 0 {
		appendEach(b, c, rows, func(at int) T { return entries[at] })
	} else {
		b.AppendValues(entries, nil)
	}
}

func (w *arrowResult) writeBatch() error {
	w.bytes = 0
	return w.stream.Write(w.batch.NewRecordBatch())
}

func (w *arrowResult) Finish([]client.Gap) error {
	return cmp.Or(w.writeBatch(), w.stream.Close(), w.out.close())
}

func (w *arrowResult) Fail(error) { w.out.spoil([]byte(arrowCutShort)) }

// inOrder is a group whose fields are not sorted by name.
type inOrder struct {
	parquet.Group
	fields []parquet.Field
}

func (g inOrder) Fields() []parquet.Field { return g.fields }

type parquetResult struct {
	parquetWriter
	fields []Field
	bytes  int
}

// quickZstd takes about half the time of the usual level, for a twelfth more bytes; see journal/columns-in-sql.md.
var quickZstd = &zstd.Codec{Level: zstd.SpeedFastest}

func newParquetResult(out io.Writer, fields []Field) *parquetResult {
	nodes := [...]parquet.Node{
		TextKind: parquet.String(), IntegerKind: parquet.Int(64), BoolKind: parquet.Leaf(parquet.BooleanType),
		FloatKind: parquet.Leaf(parquet.DoubleType), DecimalKind: parquet.Leaf(parquet.DoubleType), DateKind: parquet.Date(),
		InstantKind: parquet.Timestamp(parquet.Microsecond), LocalKind: parquet.TimestampAdjusted(parquet.Microsecond, false),
	}
	root := inOrder{Group: parquet.Group{}}
	var floats []string
	for _, f := range fields {
		node := parquet.Compressed(nodes[f.Kind], quickZstd)
		switch f.Kind {
		case TextKind:
			node = parquet.Encoded(node, &parquet.RLEDictionary)
		case InstantKind, LocalKind:
			node = parquet.Encoded(node, &parquet.DeltaBinaryPacked)
		}
		root.Group[f.Name] = parquet.Optional(node)
		root.fields = slices.Concat(root.fields, parquet.Group{f.Name: root.Group[f.Name]}.Fields())
		if f.Kind == FloatKind || f.Kind == DecimalKind {
			floats = append(floats, f.Name)
		}
	}
	w := &parquetResult{parquetWriter: parquetWriter{out: newBuffer(out)}, fields: fields}
	w.open(parquet.NewSchema("row", root), floats)
	return w
}

func (w *parquetResult) Write(rows int, columns []Column) error {
	w.cells = slices.Grow(w.cells[:0], rows)[:rows]
	for i, writer := range w.file.ColumnWriters() {
		c := &columns[i]
		w.setCells(c, i, w.cells[:c.entry(rows-1)+1])
		if c.Constant {
			fill(w.cells, w.cells[0])
		}
		if _, err := writer.WriteRowValues(w.cells); err != nil {
			return err
		}
		w.bytes += c.bytes(rows)
	}
	if w.bytes < resultGroupBytes {
		return nil
	}
	w.bytes = 0
	return w.file.Flush()
}

func (w *parquetResult) setCells(c *Column, column int, cells []parquet.Value) {
	kind := w.fields[column].Kind
	for i := range cells {
		switch kind {
		case TextKind:
			cells[i] = parquet.ByteArrayValue([]byte(c.Texts[i])).Level(0, 1, column)
		case BoolKind:
			cells[i] = parquet.BooleanValue(c.Ints[i] != 0).Level(0, 1, column)
		case FloatKind, DecimalKind:
			cells[i] = parquet.DoubleValue(c.Floats[i]).Level(0, 1, column)
		case DateKind:
			cells[i] = parquet.Int32Value(int32(c.Ints[i]/microsPerDay)).Level(0, 1, column)
		default:
			cells[i] = parquet.Int64Value(c.Ints[i]).Level(0, 1, column)
		}
	}
	for i, null := range c.Nulls {
		if null {
			cells[i] = parquet.NullValue().Level(0, 0, column)
		}
	}
}
