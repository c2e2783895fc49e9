package export

import (
	"io"
	"sync"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"meterline/client"
	"meterline/internal/keys"
)

// arrowBatchRows keeps a record batch within a core's cache, and lets its columns of numbers leave without a copy.
const arrowBatchRows = largeBytes / 8

// Names are dictionaries with 32-bit indexes: readers cannot join batches
// whose dictionaries together outgrow the index type.
var (
	arrowName = &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int32, ValueType: arrow.BinaryTypes.String}
	arrowTime = arrow.FixedWidthTypes.Timestamp_ns
)

// arrowColumns is the memory of one record batch. Integers and floats are kept as their bytes.
type arrowColumns struct {
	names   [len(nameColumns)][arrowBatchRows]int32
	numbers []*[8 * arrowBatchRows]byte
}

var spareArrowColumns = sync.Pool{New: func() any { return new(arrowColumns) }}

// arrowWriter writes the IPC stream format. Each batch has its own dictionaries.
type arrowWriter struct {
	out          *buffer
	stream       *ipc.Writer
	framing      arrowStream
	schema       *arrow.Schema
	numbers      []arrow.Field
	columns      *arrowColumns
	rows         int
	dictionaries [len(nameColumns)]dictionary
}

// dictionary numbers the names of one column in one batch.
type dictionary struct {
	names []string
	index map[string]int32
}

// extend gives the rows from start on a name. While there is only one, indexes is not used.
func (d *dictionary) extend(indexes []int32, start int, name string) {
	i, known := d.index[name]
	if !known {
		i = int32(len(d.names))
		d.index[name], d.names = i, append(d.names, name)
		if i == 1 {
			clear(indexes[:start])
		}
	}
	if len(d.names) > 1 {
		fill(indexes[start:], i)
	}
}

// firstNames is the indexes of a column that has only one name.
var firstNames [arrowBatchRows]int32

func newArrowWriter(out io.Writer, l layout, mayBePartial bool) *arrowWriter {
	var fields []arrow.Field
	add := func(kind arrow.DataType, names ...string) {
		for _, name := range names {
			fields = append(fields, arrow.Field{Name: name, Type: kind, Nullable: mayBePartial})
		}
	}
	add(arrowName, nameColumns[:]...)
	add(arrowTime, l.integers[0])
	add(arrow.PrimitiveTypes.Int64, l.integers[1:]...)
	add(arrow.PrimitiveTypes.Float64, l.floats...)
	w := &arrowWriter{out: newBuffer(out), numbers: fields[len(nameColumns):], columns: spareArrowColumns.Get().(*arrowColumns)}
	if mayBePartial {
		add(arrow.BinaryTypes.String, missingColumn)
	}
	for len(w.columns.numbers) < len(w.numbers) {
		w.columns.numbers = append(w.columns.numbers, new([8 * arrowBatchRows]byte))
	}
	w.schema = arrow.NewSchema(fields, nil)
	w.framing.out = w.out
	w.stream = ipc.NewWriterWithPayloadWriter(&w.framing, ipc.WithSchema(w.schema))
	for i := range w.dictionaries {
		w.dictionaries[i].index = map[string]int32{}
	}
	return w
}

func (w *arrowWriter) writeColumns(s keys.Series, integers [][]int64, floats [][]float64) error {
	for from := 0; from < len(integers[0]); {
		n := min(len(integers[0])-from, arrowBatchRows-w.rows)
		for i, column := range integers {
			copy(w.columns.numbers[i][8*w.rows:], arrow.GetBytes(column[from:from+n]))
		}
		for i, column := range floats {
			copy(w.columns.numbers[len(integers)+i][8*w.rows:], arrow.GetBytes(column[from:from+n]))
		}
		for i, name := range [...]string{s.Feeder, s.Meter, s.Channel} {
			w.dictionaries[i].extend(w.columns.names[i][:w.rows+n], w.rows, name)
		}
		from += n
		if w.rows += n; w.rows == arrowBatchRows {
			if err := w.writeBatch(); err != nil {
				return err
			}
		}
	}
	return nil
}

func fill[T any](s []T, v T) {
	s[0] = v
	for done := 1; done < len(s); done *= 2 {
		copy(s[done:], s[:done])
	}
}

func (w *arrowWriter) writeBatch() error {
	rows := w.rows
	w.rows = 0
	over := func(kind arrow.DataType, values []byte) *array.Data {
		return array.NewData(kind, rows, []*memory.Buffer{nil, memory.NewBufferBytes(values)}, nil, 0, 0)
	}
	var columns []arrow.Array
	for i := range w.dictionaries {
		d, numbers := &w.dictionaries[i], w.columns.names[i][:rows]
		if len(d.names) == 1 {
			// A column's buffers are its validity and then its values.
			numbers, w.framing.equal = firstNames[:rows], append(w.framing.equal, 2*i+1)
		}
		indexes := array.MakeFromData(over(arrowName.IndexType, arrow.GetBytes(numbers)))
		columns = append(columns, array.NewDictionaryArray(arrowName, indexes, arrowStrings(d.names)))
		d.names = d.names[:0]
		clear(d.index)
	}
	for i, field := range w.numbers {
		columns = append(columns, array.MakeFromData(over(field.Type, w.columns.numbers[i][:8*rows])))
	}
	if w.schema.NumFields() > len(columns) {
		columns = append(columns, array.MakeArrayOfNull(memory.DefaultAllocator, arrow.BinaryTypes.String, rows))
	}
	return w.stream.Write(array.NewRecordBatch(w.schema, columns, int64(rows)))
}

func arrowStrings(texts []string) arrow.Array {
	builder := array.NewStringBuilder(memory.DefaultAllocator)
	builder.AppendValues(texts, nil)
	return builder.NewArray()
}

// writeGaps adds one row a gap, null but for the column "missing".
func (w *arrowWriter) writeGaps(missing []client.Gap) error {
	builder := array.NewRecordBuilder(memory.DefaultAllocator, w.schema)
	last := w.schema.NumFields() - 1
	for _, column := range builder.Fields()[:last] {
		column.AppendNulls(len(missing))
	}
	for _, gap := range missing {
		builder.Field(last).(*array.StringBuilder).Append(describe(gap))
	}
	return w.stream.Write(builder.NewRecordBatch())
}

func (w *arrowWriter) Finish(missing []client.Gap) (err error) {
	if w.rows > 0 {
		err = w.writeBatch()
	}
	if err == nil && len(missing) > 0 {
		err = w.writeGaps(missing)
	}
	if err == nil {
		err = w.stream.Close()
	}
	if err != nil {
		w.Fail(err)
		return err
	}
	spareArrowColumns.Put(w.columns)
	return w.out.close()
}

// Fail announces a message that never comes. Arrow readers take a stream that
// merely stops between two batches for a whole one.
func (w *arrowWriter) Fail(error) {
	spareArrowColumns.Put(w.columns)
	w.out.spoil([]byte(arrowContinuation + "\x00\x10\x00\x00ERROR: this answer is cut short\n"))
}
