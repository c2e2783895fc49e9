package pgwire

import (
	"encoding/binary"
	"slices"

	"meterline/internal/sql/budget"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// encoding is what the rows of one statement share.
type encoding struct {
	given     int
	constants []byte
	fields    []field
	known     [knownColumns]*knownTexts
	// long says that it has had manyRows, and bytes is the memory that it has taken since.
	long  bool
	bytes int
}

// field is a column that varies within a batch, after the constant bytes that come before it.
type field struct {
	lead []byte
	// short begins with lead, if that fits. Its copy takes no call.
	short  [64]byte
	index  int
	column *vector.Vector
	known  *knownTexts
	// spread times a word has its place among the known in its high bits.
	spread uint64
}

// headBytes are a message's kind and length.
const headBytes = 5

// Rows encodes in place, since the library's messages would have each field copied twice.
func (o *output) Rows(rows *vector.Batch, b *budget.Budget) {
	tail, row := o.findFields(rows), 0
	// A cursor's budget outlasts each FETCH, whose memory is its own.
	b.Hold(o.bytes)
	defer b.Hold(-o.bytes)
	if start := len(o.data); o.lead != nil && rows.Len > 0 {
		row = o.appendRows(tail, 0, 1)
		o.data, o.lead = slices.Insert(o.data, start+headBytes, o.lead...), nil
		endMessage(o.data, start)
	}
	for row < rows.Len {
		if row = o.appendRows(tail, row, rows.Len); len(o.data) >= o.pieceBytes() {
			o.flushRows(b)
		}
	}
}

// findFields returns the constant bytes after the last.
func (o *output) findFields(rows *vector.Batch) (tail []byte) {
	if !o.long && o.given > manyRows {
		o.long, o.bytes = true, 2*longFlushBytes
	}
	constants, from := append(o.constants[:0], 'D', 0, 0, 0, 0), 0
	if o.copying != nil {
		constants[0] = 'd'
	}
	if !o.copiesText() {
		constants = binary.BigEndian.AppendUint16(constants, uint16(len(o.columns)))
	}
	o.fields = o.fields[:0]
	for i, column := range rows.Columns {
		if column.Constant {
			constants = o.appendField(constants, i, column.At(0))
			continue
		}
		f := field{lead: constants[from:], index: i, column: column}
		if column.Form == vector.Words && len(column.Nulls) == 0 && o.long {
			f.known, f.spread = o.knownTextsOf(i), spreadOf(o.columns[i].Type, column.Words)
		}
		copy(f.short[:], f.lead)
		o.fields, from = append(o.fields, f), len(constants)
	}
	if o.copiesText() {
		constants = append(constants, '\n')
	}
	o.constants, o.given = constants, o.given+rows.Len
	return constants[from:]
}

func (o *output) copiesText() bool { return o.copying != nil && !o.copying.Binary }

func (o *output) appendField(dst []byte, i int, v value.Value) []byte {
	if o.copiesText() {
		return o.copying.AppendCell(dst, o.columns, i, v, o.env)
	}
	return o.columns[i].Type.AppendField(dst, v, o.copying != nil || i < len(o.binary) && o.binary[i], o.env)
}

// appendRows appends one, and more until there is enough to send. It returns the next row.
func (o *output) appendRows(tail []byte, row, end int) int {
	data, fields, enough := o.data, o.fields, o.pieceBytes()
	for more := true; more; more = row < end && len(data) < enough {
		start := len(data)
		for i := range fields {
			f := &fields[i]
			if at := len(data); len(f.lead) > len(f.short) || cap(data)-at < len(f.short) {
				data = append(data, f.lead...)
			} else if len(f.lead) > 0 {
				*(*[len(f.short)]byte)(data[at : at+len(f.short)]) = f.short
				data = data[:at+len(f.lead)]
			}
			if f.known == nil {
				data = o.appendField(data, f.index, f.column.At(row))
				continue
			}
			word := f.column.Words[row]
			known, at := &f.known[uint64(word)*f.spread>>(64-knownBits)], len(data)
			if known.word == word && known.size > 0 && cap(data)-at >= len(known.text) {
				*(*[len(known.text)]byte)(data[at : at+len(known.text)]) = known.text
				data = data[:at+int(known.size)]
			} else if data = o.appendField(data, f.index, value.OfInt(word)); len(data)-at <= len(known.text) {
				known.word, known.size = word, uint8(copy(known.text[:], data[at:]))
			}
		}
		if len(tail) > 0 {
			data = append(data, tail...)
		}
		endMessage(data, start)
		row++
	}
	o.data = data
	return row
}

// pieceBytes of rows are sent at once.
func (e *encoding) pieceBytes() int {
	if e.long {
		return longFlushBytes
	}
	return flushBytes
}

func endMessage(data []byte, start int) {
	binary.BigEndian.PutUint32(data[start+1:], uint32(len(data)-start-1))
}

// An answer of manyRows is worth knownTexts for each of its first few columns.
const manyRows, knownColumns, knownBits = 8 << 10, 8, 13

// knownTexts has the fields of some words that a column has lately had. Series share their times, and most of their values.
type knownTexts [1 << knownBits]knownText

type knownText struct {
	word int64
	size uint8
	text [39]byte
}

// spreadOf gives evenly spaced times consecutive places, where they neither collide nor miss the processor's cache. It scatters other words.
func spreadOf(t value.Type, words []int64) uint64 {
	const perPlace = 1 << (64 - knownBits)
	if t.Category() == value.Times && len(words) > 1 && words[0] < words[1] {
		return perPlace/uint64(words[1]-words[0]) + 1
	}
	return 0x9e3779b97f4a7c15
}

func (o *output) knownTextsOf(column int) *knownTexts {
	if column >= len(o.known) {
		return nil
	} else if o.known[column] == nil {
		o.known[column], o.bytes = new(knownTexts), o.bytes+48<<knownBits
	}
	return o.known[column]
}
