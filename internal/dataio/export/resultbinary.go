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

	"meterline/client"
)

const (
	microsPerDay = 24 * 3600 * 1_000_000
	// A batch of Arrow, and a row group of Parquet, ends once its cells have about so many bytes.
	resultBatchBytes, resultGroupBytes = 1 << 20, 32 << 20
)

func bytesOf(cells []Cell) (bytes int) {
	for i := range cells {
		bytes += 8 + len(cells[i].Text)
	}
	return bytes
}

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

func (w *arrowResult) Write(cells []Cell) error {
	for i, c := range cells {
		if c.Null {
			w.batch.Field(i).AppendNull()
			continue
		}
		switch column := w.batch.Field(i).(type) {
		case *array.StringBuilder:
			column.Append(c.Text)
		case *array.Int64Builder:
			column.Append(c.Int)
		case *array.BooleanBuilder:
			column.Append(c.Int != 0)
		case *array.Float64Builder:
			column.Append(c.Float)
		case *array.TimestampBuilder:
			column.Append(arrow.Timestamp(c.Int))
		case *array.Date32Builder:
			column.Append(arrow.Date32(c.Int / microsPerDay))
		}
	}
	if w.bytes += bytesOf(cells); w.bytes < resultBatchBytes {
		return nil
	}
	return w.writeBatch()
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

func newParquetResult(out io.Writer, fields []Field) *parquetResult {
	nodes := [...]parquet.Node{
		TextKind: parquet.String(), IntegerKind: parquet.Int(64), BoolKind: parquet.Leaf(parquet.BooleanType),
		FloatKind: parquet.Leaf(parquet.DoubleType), DecimalKind: parquet.Leaf(parquet.DoubleType), DateKind: parquet.Date(),
		InstantKind: parquet.Timestamp(parquet.Microsecond), LocalKind: parquet.TimestampAdjusted(parquet.Microsecond, false),
	}
	root := inOrder{Group: parquet.Group{}}
	var floats []string
	for _, f := range fields {
		root.Group[f.Name] = parquet.Optional(nodes[f.Kind])
		root.fields = slices.Concat(root.fields, parquet.Group{f.Name: root.Group[f.Name]}.Fields())
		if f.Kind == FloatKind || f.Kind == DecimalKind {
			floats = append(floats, f.Name)
		}
	}
	w := &parquetResult{parquetWriter: parquetWriter{out: newBuffer(out), cells: make([]parquet.Value, len(fields))}, fields: fields}
	w.open(parquet.NewSchema("row", root), floats)
	return w
}

func (w *parquetResult) Write(cells []Cell) error {
	for i, c := range cells {
		v := parquet.Int64Value(c.Int)
		switch w.fields[i].Kind {
		case TextKind:
			v = parquet.ByteArrayValue([]byte(c.Text))
		case BoolKind:
			v = parquet.BooleanValue(c.Int != 0)
		case FloatKind, DecimalKind:
			v = parquet.DoubleValue(c.Float)
		case DateKind:
			v = parquet.Int32Value(int32(c.Int / microsPerDay))
		}
		if w.cells[i] = v.Level(0, 1, i); c.Null {
			w.cells[i] = parquet.NullValue().Level(0, 0, i)
		}
	}
	_, err := w.file.WriteRows([]parquet.Row{w.cells})
	if w.bytes += bytesOf(cells); err != nil || w.bytes < resultGroupBytes {
		return err
	}
	w.bytes = 0
	return w.file.Flush()
}
