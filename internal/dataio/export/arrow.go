package export

import (
	"io"
	"slices"
	"sync"

	"github.com/apache/arrow-go/v18/arrow"

	"meterline/client"
	"meterline/internal/dataio/export/compress"
	"meterline/internal/points/keys"
)

const (
	// arrowBatchRows keeps a record batch within a core's cache.
	arrowBatchRows = compress.MaxWords
	// Under minCompressedRows, the frames would take about as much as they save.
	minCompressedRows = 64
)

// arrowWriter writes the IPC stream format. Each batch has its own dictionaries.
type arrowWriter struct {
	out          *buffer
	format       Format
	layout       layout
	mayBePartial bool
	*arrowMemory
	// numbers are the columns after the names. Integers and floats are kept as their bits.
	numbers []*[arrowBatchRows]uint64
	rows    int
}

// arrowMemory is what answers pass on to later ones.
type arrowMemory struct {
	columns      []*[arrowBatchRows]uint64
	dictionaries [len(nameColumns)]dictionary
	batch        arrowBatch
	schemas      map[schemaKey][]byte
}

type schemaKey struct {
	numbers, rare int
	mayBePartial  bool
}

var spareArrowMemory = sync.Pool{New: func() any { return &arrowMemory{schemas: map[schemaKey][]byte{}} }}

// dictionary numbers the names of one column in one batch.
type dictionary struct {
	names []string
	index map[string]int32
	runs  []compress.Run
	// sent is the names that the reader has, if known is set.
	sent  []string
	known bool
}

// extend gives so many more rows a name.
func (d *dictionary) extend(name string, rows int) {
	if last := len(d.runs) - 1; last >= 0 && d.names[d.runs[last].Value] == name {
		d.runs[last].Count += int32(rows)
		return
	}
	i, known := d.index[name]
	if !known {
		if i = int32(len(d.names)); d.index == nil {
			d.index = map[string]int32{}
		}
		d.index[name], d.names = i, append(d.names, name)
	}
	d.runs = append(d.runs, compress.Run{Value: i, Count: int32(rows)})
}

func (d *dictionary) reset() {
	// Clearing a map costs by the most that it has held.
	for _, name := range d.names {
		delete(d.index, name)
	}
	d.names, d.runs = d.names[:0], d.runs[:0]
}

func newArrowWriter(out io.Writer, format Format, l layout, mayBePartial bool) *arrowWriter {
	w := &arrowWriter{out: newBuffer(out), format: format, layout: l, mayBePartial: mayBePartial, arrowMemory: spareArrowMemory.Get().(*arrowMemory)}
	key := schemaKey{len(l.numbers), len(l.rare), mayBePartial}
	for len(w.columns) < key.numbers {
		w.columns = append(w.columns, new([arrowBatchRows]uint64))
	}
	if w.numbers = w.columns[:key.numbers]; w.schemas[key] == nil {
		w.schemas[key] = arrowSchema(l, mayBePartial)
	}
	w.out.data = append(w.out.data, w.schemas[key]...)
	return w
}

func (w *arrowWriter) writeColumns(s keys.Series, columns []numbers) error {
	for from := 0; from < len(columns[0].integers); {
		n := min(len(columns[0].integers)-from, arrowBatchRows-w.rows)
		copyNumbers(columns, from, n, func(i int) []uint64 { return w.numbers[i][w.rows:] })
		for i, name := range [...]string{s.Feeder, s.Meter, s.Channel} {
			w.dictionaries[i].extend(name, n)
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

// copyNumbers copies n rows of each column.
func copyNumbers(columns []numbers, from, n int, to func(column int) []uint64) {
	for i, column := range columns {
		if dst := arrow.GetBytes(to(i)); column.floats != nil {
			copy(dst, arrow.GetBytes(column.floats[from:from+n]))
		} else {
			copy(dst, arrow.GetBytes(column.integers[from:from+n]))
		}
	}
}

func fillRuns(numbers []int32, runs []compress.Run) {
	for _, r := range runs {
		fill(numbers[:r.Count], r.Value)
		numbers = numbers[r.Count:]
	}
}

func fill[T any](s []T, v T) {
	s[0] = v
	for done := 1; done < len(s); done *= 2 {
		copy(s[done:], s[:done])
	}
}

// writeDictionaries leaves out those that the reader has.
func (w *arrowWriter) writeDictionaries() {
	for i := range w.dictionaries {
		if d := &w.dictionaries[i]; !d.known || len(d.names) > 0 && !slices.Equal(d.names, d.sent) {
			w.batch.begin(len(d.names), false)
			w.batch.addStrings(d.names)
			_ = w.batch.writeTo(w.out, i) // the error is kept
			d.sent, d.known = append(d.sent[:0], d.names...), true
		}
	}
}

func (w *arrowWriter) writeBatch() error {
	w.writeDictionaries()
	b := &w.batch
	b.begin(w.rows, w.format != PlainArrow && w.rows >= minCompressedRows)
	series := 0
	for i := range w.dictionaries {
		series = max(series, len(w.dictionaries[i].runs))
		b.addIndexes(w.dictionaries[i].runs)
		w.dictionaries[i].reset()
	}
	for i, column := range w.numbers {
		b.column(false)
		b.addWords(column, w.format == Arrow && (i > 0 || series > 1)) // the times of one series never repeat
	}
	for _, column := range w.layout.rare {
		b.addNulls(column.kind)
	}
	if w.mayBePartial {
		b.addNulls(textKind)
	}
	w.rows = 0
	return b.writeTo(w.out, notDictionary)
}

func (w *arrowWriter) writeRows(rows [][]Cell) error {
	if w.rows > 0 {
		_ = w.writeBatch() // the error is kept
	}
	for _, row := range rows {
		for i := range w.dictionaries {
			w.dictionaries[i].extend(row[i].Text, 1)
		}
	}
	w.writeDictionaries()
	w.batch.begin(len(rows), false)
	for i := range w.dictionaries {
		w.batch.addIndexes(w.dictionaries[i].runs)
		w.dictionaries[i].reset()
	}
	for i, column := range slices.Concat(w.layout.numbers, w.layout.rare) {
		w.batch.addCells(rows, len(nameColumns)+i, column.kind)
	}
	return w.batch.writeTo(w.out, notDictionary)
}

// writeGaps adds one row a gap, null but for the column "missing".
func (w *arrowWriter) writeGaps(missing []client.Gap) error {
	w.writeDictionaries()
	b, texts := &w.batch, make([]string, len(missing))
	for i, gap := range missing {
		texts[i] = describe(gap)
	}
	b.begin(len(missing), false)
	for range len(w.dictionaries) + len(w.numbers) {
		b.column(true)
		b.addZeros(2 * len(missing)) // enough for a column of either width
	}
	b.addStrings(texts)
	return b.writeTo(w.out, notDictionary)
}

func (w *arrowWriter) Finish(missing []client.Gap) (err error) {
	if w.rows > 0 {
		err = w.writeBatch()
	}
	if err == nil && len(missing) > 0 {
		err = w.writeGaps(missing)
	}
	if err != nil {
		w.Fail(err)
		return err
	}
	w.release()
	w.out.data = append(w.out.data, arrowEnd...)
	return w.out.close()
}

// Fail announces a message that never comes. Arrow readers take a stream that
// merely stops between two batches for a whole one.
func (w *arrowWriter) Fail(error) {
	w.release()
	w.out.spoil([]byte(arrowCutShort))
}

func (w *arrowWriter) release() {
	for i := range w.dictionaries {
		w.dictionaries[i].reset()
		w.dictionaries[i].known = false
	}
	spareArrowMemory.Put(w.arrowMemory)
	w.arrowMemory, w.numbers = nil, nil
}
