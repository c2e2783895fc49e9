package export

import (
	"io"

	"github.com/parquet-go/parquet-go"

	"meterline/client"
	"meterline/internal/keys"
)

const (
	// parquetGroupRows bounds what is held in memory before it is written.
	parquetGroupRows = 1 << 20
	parquetBatchRows = 4096
)

// pointRow and partialRow only describe the two schemas.
type pointRow struct {
	Feeder  string  `parquet:"feeder,dict"`
	Meter   string  `parquet:"meter,dict"`
	Channel string  `parquet:"channel,dict"`
	Time    int64   `parquet:"time,timestamp(nanosecond),delta"`
	Value   float64 `parquet:"value"`
}

type partialRow struct {
	Feeder  string  `parquet:"feeder,optional,dict"`
	Meter   string  `parquet:"meter,optional,dict"`
	Channel string  `parquet:"channel,optional,dict"`
	Time    int64   `parquet:"time,optional,timestamp(nanosecond),delta"`
	Value   float64 `parquet:"value,optional"`
	Missing string  `parquet:"missing,optional"`
}

// parquetWriter writes column by column. Values are stored plain, as a
// dictionary of floats would take -0 for 0.
type parquetWriter struct {
	out       *buffer
	file      *parquet.GenericWriter[any]
	groupRows int
	// present is the definition level of a value that is not null.
	present int
	cells   []parquet.Value
}

func newParquetWriter(out io.Writer, mayBePartial bool) *parquetWriter {
	w := &parquetWriter{out: newBuffer(out), cells: make([]parquet.Value, parquetBatchRows)}
	schema := parquet.SchemaOf(pointRow{})
	if mayBePartial {
		schema, w.present = parquet.SchemaOf(partialRow{}), 1
	}
	w.file = parquet.NewGenericWriter[any](w.out, schema, parquet.Compression(&parquet.Zstd), parquet.WriteBufferSize(0))
	return w
}

func (w *parquetWriter) Write(s keys.Series, times []int64, values []float64) error {
	names := [...]string{s.Feeder, s.Meter, s.Channel}
	for len(times) > 0 {
		cells := w.cells[:min(len(times), len(w.cells))]
		for c, column := range w.file.ColumnWriters() {
			switch c {
			case 0, 1, 2:
				fill(cells, parquet.ByteArrayValue([]byte(names[c])).Level(0, w.present, c))
			case 3:
				for i := range cells {
					cells[i] = parquet.Int64Value(times[i]).Level(0, w.present, c)
				}
			case 4:
				for i := range cells {
					cells[i] = parquet.DoubleValue(values[i]).Level(0, w.present, c)
				}
			default:
				fill(cells, parquet.NullValue().Level(0, 0, c))
			}
			if _, err := column.WriteRowValues(cells); err != nil {
				return err
			}
		}
		times, values = times[len(cells):], values[len(cells):]
		if w.groupRows += len(cells); w.groupRows >= parquetGroupRows {
			w.groupRows = 0
			if err := w.file.Flush(); err != nil {
				return err
			}
		}
	}
	return nil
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
			if c == len(columns)-1 {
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
