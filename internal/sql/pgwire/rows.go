package pgwire

import (
	"encoding/binary"
	"slices"

	"meterline/internal/sql/budget"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// field is a column that varies within a batch, after the constant bytes that come before it.
type field struct {
	lead     []byte
	column   *vector.Vector
	of       value.Type
	inBinary bool
	known    *knownTexts
}

// Rows encodes in place, since the library's messages would have each field copied twice.
func (o *output) Rows(rows *vector.Batch, b *budget.Budget) {
	if o.copying != nil && (!o.copying.Binary || o.lead != nil) {
		o.copyRows(rows, b)
		return
	}
	lead := binary.BigEndian.AppendUint16(append(o.constants[:0], 'D', 0, 0, 0, 0), uint16(len(o.columns)))
	if o.copying != nil {
		lead[0] = 'd'
	}
	fields, from := o.fields[:0], 0
	for i, column := range rows.Columns {
		f := field{column: column, of: o.columns[i].Type, inBinary: o.copying != nil || i < len(o.binary) && o.binary[i]}
		if column.Constant {
			lead = f.of.AppendField(lead, column.At(0), f.inBinary, o.env)
			continue
		}
		if column.Form == vector.Words && len(column.Nulls) == 0 && o.given > manyRows {
			f.known = o.knownTextsOf(i, b)
		}
		f.lead, from = lead[from:], len(lead)
		fields = append(fields, f)
	}
	o.constants, o.fields, o.given = lead, fields, o.given+rows.Len
	for row := 0; row < rows.Len; {
		if row = o.appendRows(fields, lead[from:], row, rows.Len); len(o.data) >= flushBytes {
			o.flushRows(b)
		}
	}
}

// appendRows stops once there is enough to send, and returns the next row.
func (o *output) appendRows(fields []field, tail []byte, row, end int) int {
	data := o.data
	for ; row < end && len(data) < flushBytes; row++ {
		start := len(data)
		for i := range fields {
			f := &fields[i]
			if len(f.lead) > 0 {
				data = append(data, f.lead...)
			}
			if f.known == nil {
				data = f.of.AppendField(data, f.column.At(row), f.inBinary, o.env)
				continue
			}
			word := f.column.Words[row]
			known, at := f.known.entry(word), len(data)
			if known.word == word && known.size > 0 {
				data = slices.Grow(data, len(known.text))[:at+len(known.text)]
				*(*[len(known.text)]byte)(data[at:]) = known.text
				data = data[:at+int(known.size)]
			} else if data = f.of.AppendField(data, value.OfInt(word), f.inBinary, o.env); len(data)-at <= len(known.text) {
				known.word, known.size = word, uint8(copy(known.text[:], data[at:]))
			}
		}
		if len(tail) > 0 {
			data = append(data, tail...)
		}
		binary.BigEndian.PutUint32(data[start+1:], uint32(len(data)-start-1))
	}
	o.data = data
	return row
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

func (k *knownTexts) entry(word int64) *knownText {
	return &k[uint64(word)*0x9e3779b97f4a7c15>>(64-knownBits)]
}

func (o *output) knownTextsOf(column int, b *budget.Budget) *knownTexts {
	if column >= len(o.known) {
		return nil
	} else if o.known[column] == nil {
		b.Hold(48 << knownBits)
		o.known[column] = new(knownTexts)
	}
	return o.known[column]
}

// encoding is what the rows of one statement share.
type encoding struct {
	given     int
	constants []byte
	fields    []field
	known     [knownColumns]*knownTexts
	row       []value.Value
}

func (o *output) copyRows(rows *vector.Batch, b *budget.Budget) {
	for i := range rows.Len {
		start, data := len(o.data), append(append(o.data, 'd', 0, 0, 0, 0), o.lead...)
		o.row, o.lead = rows.Row(o.row, i), nil
		o.data = o.copying.AppendRow(data, o.columns, o.row, o.env)
		binary.BigEndian.PutUint32(o.data[start+1:], uint32(len(o.data)-start-1))
		if len(o.data) >= flushBytes {
			o.flushRows(b)
		}
	}
}
