package vector

import (
	"iter"
	"unsafe"

	"meterline/internal/sql/value"
)

// MaxRows is how many a batch has that is cut from more. Its columns then fit a core's cache.
const MaxRows = 4096

// Batch is some rows. A column that nothing uses may be nil.
type Batch struct {
	Len     int
	Columns []*Vector
	// Stretch changes between rows that are known to differ in some columns, whose earlier values will not come again.
	Stretch int
}

// Row puts one of them in a slice.
func (b *Batch) Row(dst []value.Value, row int) []value.Value {
	dst = Sized(dst, len(b.Columns))
	for i, column := range b.Columns {
		if column != nil {
			dst[i] = column.At(row)
		}
	}
	return dst
}

// Bytes estimates the memory that the rows take once they are kept, where a constant may need an entry for each.
func (b *Batch) Bytes() (bytes int) {
	for _, column := range b.Columns {
		if column != nil && column.Constant {
			bytes += b.Len * column.Bytes()
		} else if column != nil {
			bytes += column.Bytes()
		}
	}
	return bytes
}

// OwnBytes is the memory of a copy of another batch's rows, whose texts it shares.
func (b *Batch) OwnBytes() (bytes int) {
	for _, v := range b.Columns {
		if v != nil {
			bytes += 8*len(v.Words) + 16*len(v.Texts) + int(unsafe.Sizeof(value.Value{}))*len(v.Values) + len(v.Nulls)
		}
	}
	return bytes
}

// View is a batch that shares another's memory.
type View struct {
	batch   Batch
	vectors []Vector
}

// Slice returns some consecutive rows of a batch. They are valid until the view is next used.
func (v *View) Slice(b *Batch, from, to int) *Batch {
	if to-from == b.Len {
		return b
	}
	v.vectors = Sized(v.vectors, len(b.Columns))
	v.batch = Batch{Len: to - from, Columns: append(v.batch.Columns[:0], b.Columns...), Stretch: b.Stretch}
	for i, column := range b.Columns {
		if column != nil {
			v.vectors[i], v.batch.Columns[i] = column.Slice(from, to), &v.vectors[i]
		}
	}
	return &v.batch
}

// Parts lends the rows, up to MaxRows at a time.
func (b *Batch) Parts() iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		var view View
		for from := 0; from < b.Len; from += MaxRows {
			if !yield(view.Slice(b, from, min(from+MaxRows, b.Len))) {
				return
			}
		}
	}
}

// Buffer is a batch with memory of its own. All that it is given until it is next empty must have the same columns.
type Buffer struct {
	Batch
	vectors []Vector
}

// shape empties it, and gives it the columns of another batch.
func (b *Buffer) shape(like *Batch) {
	if len(b.vectors) != len(like.Columns) {
		b.vectors, b.Columns = make([]Vector, len(like.Columns)), make([]*Vector, len(like.Columns))
	}
	b.Len, b.Stretch = 0, like.Stretch
	for i, column := range like.Columns {
		if b.Columns[i] = nil; column != nil {
			b.Columns[i] = &b.vectors[i]
		}
	}
}

// Gather makes it some rows of another batch, and returns them.
func (b *Buffer) Gather(from *Batch, rows []int32) *Batch {
	b.shape(from)
	for i, column := range b.Columns {
		if column != nil {
			column.Gather(from.Columns[i], rows)
		}
	}
	b.Len = len(rows)
	return &b.Batch
}

// Extend appends the rows of another batch.
func (b *Buffer) Extend(from *Batch) {
	if b.Len == 0 {
		b.shape(from)
	}
	for i, column := range b.Columns {
		if column != nil {
			column.Extend(b.Len, from.Columns[i], from.Len)
		}
	}
	b.Len += from.Len
}

// Of returns a batch of some rows, which have a value for each type.
func Of(types []value.Type, rows [][]value.Value) *Batch {
	b := &Batch{Len: len(rows)}
	for i, t := range types {
		column := &Vector{Form: FormOf(t)}
		for _, row := range rows {
			column.Add(row[i])
		}
		b.Columns = append(b.Columns, column)
	}
	return b
}

// Count returns the rows from 0 up to some number, in the memory of a slice.
func Count(rows []int32, count int) []int32 {
	rows = Sized(rows, count)
	for i := range rows {
		rows[i] = int32(i)
	}
	return rows
}
