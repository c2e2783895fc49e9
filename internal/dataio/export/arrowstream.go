package export

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	flatbuffers "github.com/google/flatbuffers/go"

	"meterline/internal/dataio/export/compress"
)

const (
	arrowContinuation = "\xff\xff\xff\xff"
	arrowEnd          = arrowContinuation + "\x00\x00\x00\x00"
	arrowCutShort     = arrowContinuation + "\x00\x10\x00\x00ERROR: this answer is cut short\n"
)

// arrowSchema returns the first message of a stream. Its dictionaries are numbered as their columns are.
func arrowSchema(l layout, mayBePartial bool) []byte {
	var fields []arrow.Field
	add := func(kind arrow.DataType, names ...string) {
		for _, name := range names {
			fields = append(fields, arrow.Field{Name: name, Type: kind, Nullable: mayBePartial || l.rare != nil})
		}
	}
	// Indexes have 32 bits: readers cannot join batches whose dictionaries together outgrow the index type.
	add(&arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int32, ValueType: arrow.BinaryTypes.String}, nameColumns[:]...)
	types := [...]arrow.DataType{timeKind: arrow.FixedWidthTypes.Timestamp_ns, integerKind: arrow.PrimitiveTypes.Int64, floatKind: arrow.PrimitiveTypes.Float64, textKind: arrow.BinaryTypes.String}
	for _, column := range slices.Concat(l.numbers, l.rare) {
		add(types[column.kind], column.name)
	}
	if mayBePartial {
		add(arrow.BinaryTypes.String, missingColumn)
	}
	var empty bytes.Buffer
	_ = ipc.NewWriter(&empty, ipc.WithSchema(arrow.NewSchema(fields, nil))).Close() // a Buffer takes everything
	return bytes.TrimSuffix(empty.Bytes(), []byte(arrowEnd))
}

// arrowBatch builds one record batch at a time, a column and a buffer after another.
// The library's writer would compress with a general compressor, and allocates more than a small answer costs.
type arrowBatch struct {
	rows int
	lz4  bool
	// columns has the length and the nulls of each, and buffers the offset and the length.
	columns, buffers [][2]int
	// body begins with leadRoom bytes that are no part of it.
	body []byte
	// zeros is a buffer of zeros, which all columns with a single name share.
	zeros    [2]int
	words    compress.Words
	metadata flatbuffers.Builder
}

func (b *arrowBatch) begin(rows int, lz4 bool) {
	b.rows, b.lz4, b.columns, b.buffers, b.body, b.zeros = rows, lz4, b.columns[:0], b.buffers[:0], slices.Grow(b.body[:0], leadRoom)[:leadRoom], [2]int{}
}

// column begins one whose rows are all null, or none.
func (b *arrowBatch) column(null bool) {
	if !null {
		b.columns, b.buffers = append(b.columns, [2]int{b.rows, 0}), append(b.buffers, [2]int{len(b.body) - leadRoom, 0})
		return
	}
	b.columns = append(b.columns, [2]int{b.rows, b.rows})
	b.addZeros((b.rows + 31) / 32)
}

// addCells adds one column of some rows, to a batch that is not compressed.
func (b *arrowBatch) addCells(rows [][]Cell, column int, kind numberKind) {
	present, nulls := make([]byte, (len(rows)+7)/8), 0
	texts, integers := make([]string, len(rows)), make([]int64, len(rows))
	for i, row := range rows {
		if texts[i], integers[i] = row[column].Text, row[column].Int; row[column].Null {
			nulls++
		} else {
			present[i/8] |= 1 << (i % 8)
		}
	}
	b.columns = append(b.columns, [2]int{b.rows, nulls})
	if b.add(append(b.body, present...)); kind == textKind {
		b.addTexts(texts)
	} else {
		b.add(append(b.body, arrow.GetBytes(integers)...))
	}
}

// addNulls adds a column that has nothing else.
func (b *arrowBatch) addNulls(kind numberKind) {
	if b.column(true); kind == textKind {
		b.addZeros(b.rows + 1)
		b.add(b.body)
	} else {
		b.addZeros(2 * b.rows)
	}
}

// add ends the buffer that body has gained.
func (b *arrowBatch) add(body []byte) {
	b.buffers = append(b.buffers, [2]int{len(b.body) - leadRoom, len(body) - len(b.body)})
	b.body = append(body, make([]byte, -len(body)&7)...)
}

// sized begins a compressed buffer.
func (b *arrowBatch) sized(size int) []byte {
	return binary.LittleEndian.AppendUint64(b.body, uint64(size))
}

func (b *arrowBatch) addWords(words *[arrowBatchRows]uint64, search bool) {
	switch raw := arrow.GetBytes(words[:b.rows]); {
	case !b.lz4:
		b.add(append(b.body, raw...))
	case search:
		b.add(b.words.AppendFrame(b.sized(len(raw)), words, b.rows))
	default:
		b.add(compress.AppendStored(b.sized(len(raw)), raw))
	}
}

func (b *arrowBatch) addRuns(count int, runs ...compress.Run) {
	if b.lz4 {
		b.add(compress.AppendRuns(b.sized(4*count), runs))
		return
	}
	body := slices.Grow(b.body, 4*count)[:len(b.body)+4*count]
	fillRuns(arrow.GetData[int32](body[len(b.body):]), runs)
	b.add(body)
}

func (b *arrowBatch) addZeros(count int) { b.addRuns(count, compress.Run{Count: int32(count)}) }

func (b *arrowBatch) addIndexes(runs []compress.Run) {
	switch b.column(false); {
	case len(runs) > 1:
		b.addRuns(b.rows, runs...)
	case b.zeros[1] > 0:
		b.buffers = append(b.buffers, b.zeros)
	default:
		b.addZeros(b.rows)
		b.zeros = b.buffers[len(b.buffers)-1]
	}
}

// addStrings is for a batch that is not compressed.
func (b *arrowBatch) addStrings(texts []string) {
	b.column(false)
	b.addTexts(texts)
}

func (b *arrowBatch) addTexts(texts []string) {
	body, end := append(b.body, 0, 0, 0, 0), 0
	for _, text := range texts {
		end += len(text)
		body = binary.LittleEndian.AppendUint32(body, uint32(end))
	}
	b.add(body)
	body = b.body
	for _, text := range texts {
		body = append(body, text...)
	}
	b.add(body)
}

// notDictionary is in place of a dictionary's number, for a batch of rows.
const notDictionary = -1

// writeTo sends the batch as a message. The numbers of the slots are from Arrow's Message.fbs.
func (b *arrowBatch) writeTo(out *buffer, dictionary int) error {
	m := &b.metadata
	m.Reset()
	pairs := func(list [][2]int) flatbuffers.UOffsetT {
		m.StartVector(16, len(list), 8)
		for _, pair := range slices.Backward(list) {
			m.PlaceInt64(int64(pair[1]))
			m.PlaceInt64(int64(pair[0]))
		}
		return m.EndVector(len(list))
	}
	columns, buffers := pairs(b.columns), pairs(b.buffers)
	var compression flatbuffers.UOffsetT
	if b.lz4 {
		m.StartObject(0) // the defaults are LZ4 frames, a buffer at a time
		compression = m.EndObject()
	}
	m.StartObject(4)
	m.PrependInt64Slot(0, int64(b.rows), 0)
	m.PrependUOffsetTSlot(1, columns, 0)
	m.PrependUOffsetTSlot(2, buffers, 0)
	m.PrependUOffsetTSlot(3, compression, 0)
	kind, header := ipc.MessageRecordBatch, m.EndObject()
	if dictionary != notDictionary {
		m.StartObject(2)
		m.PrependInt64Slot(0, int64(dictionary), 0)
		m.PrependUOffsetTSlot(1, header, 0)
		kind, header = ipc.MessageDictionaryBatch, m.EndObject()
	}
	m.StartObject(4)
	m.PrependInt64Slot(3, int64(len(b.body)-leadRoom), 0)
	m.PrependUOffsetTSlot(2, header, 0)
	m.PrependInt16Slot(0, int16(ipc.MetadataV5), 0)
	m.PrependByteSlot(1, byte(kind), 0)
	m.Finish(m.EndObject()) // which pads to 8 bytes, for the sake of the pairs
	m.PrependUint32(uint32(m.Offset()))
	m.PrependInt32(-1)
	_, _ = out.Write(m.FinishedBytes()) // the error is kept
	if out.lend(b.body) {
		b.body = nil
	}
	return out.err
}
