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

// arrowBatchRows keeps a record batch within a core's cache.
const arrowBatchRows = 32 << 10

// Names are dictionaries with 32-bit indexes: readers cannot join batches
// whose dictionaries together outgrow the index type.
var (
	arrowName = &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int32, ValueType: arrow.BinaryTypes.String}
	arrowTime = arrow.FixedWidthTypes.Timestamp_ns
)

// arrowColumns is the memory of one record batch.
type arrowColumns struct {
	names  [3][arrowBatchRows]int32
	times  [arrowBatchRows]int64
	values [arrowBatchRows]float64
}

var spareArrowColumns = sync.Pool{New: func() any { return new(arrowColumns) }}

// arrowWriter writes the IPC stream format. Each batch has its own dictionaries.
type arrowWriter struct {
	out          *buffer
	stream       *ipc.Writer
	framing      arrowStream
	schema       *arrow.Schema
	columns      *arrowColumns
	rows         int
	dictionaries [3]dictionary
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

func newArrowWriter(out io.Writer, mayBePartial bool) *arrowWriter {
	fields := []arrow.Field{
		{Name: "feeder", Type: arrowName}, {Name: "meter", Type: arrowName}, {Name: "channel", Type: arrowName},
		{Name: "time", Type: arrowTime}, {Name: "value", Type: arrow.PrimitiveTypes.Float64},
	}
	if mayBePartial {
		fields = append(fields, arrow.Field{Name: "missing", Type: arrow.BinaryTypes.String})
		for i := range fields {
			fields[i].Nullable = true
		}
	}
	w := &arrowWriter{out: newBuffer(out), schema: arrow.NewSchema(fields, nil), columns: spareArrowColumns.Get().(*arrowColumns)}
	w.framing.out = w.out
	w.stream = ipc.NewWriterWithPayloadWriter(&w.framing, ipc.WithSchema(w.schema))
	for i := range w.dictionaries {
		w.dictionaries[i].index = map[string]int32{}
	}
	return w
}

func (w *arrowWriter) Write(s keys.Series, times []int64, values []float64) error {
	for len(times) > 0 {
		n := copy(w.columns.times[w.rows:], times)
		copy(w.columns.values[w.rows:], values[:n])
		for i, name := range [...]string{s.Feeder, s.Meter, s.Channel} {
			w.dictionaries[i].extend(w.columns.names[i][:w.rows+n], w.rows, name)
		}
		times, values = times[n:], values[n:]
		if w.rows += n; w.rows == arrowBatchRows {
			if err := w.writePoints(); err != nil {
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

func (w *arrowWriter) writePoints() error {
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
	columns = append(columns,
		array.MakeFromData(over(arrowTime, arrow.GetBytes(w.columns.times[:rows]))),
		array.MakeFromData(over(arrow.PrimitiveTypes.Float64, arrow.GetBytes(w.columns.values[:rows]))))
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
		err = w.writePoints()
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
