package target

import (
	"bytes"
	"io"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"meterline/internal/lab/bench/workload"
)

// recycler is an Arrow allocator that clears nothing, since the reader fills every buffer. New memory for each batch took a third of a driver.
// It has a pool for each power of two.
type recycler [bits.UintSize]sync.Pool

var arrowBuffers recycler

func (r *recycler) Allocate(size int) []byte {
	const alignment = 64
	class := bits.Len(uint(max(size, alignment) - 1))
	if first, ok := r[class].Get().(*byte); ok {
		return unsafe.Slice(first, 1<<class)[:size]
	}
	return make([]byte, size, 1<<class)
}

func (r *recycler) Reallocate(size int, b []byte) []byte {
	defer r.Free(b)
	larger := r.Allocate(size)
	copy(larger, b)
	return larger
}

func (r *recycler) Free(b []byte) {
	if cap(b) > 0 {
		r[bits.Len(uint(cap(b)))-1].Put(unsafe.SliceData(b))
	}
}

func decodeArrow(body io.Reader, sink workload.Sink) error {
	stream, err := ipc.NewReader(body, ipc.WithAllocator(&arrowBuffers))
	if err != nil {
		return err
	}
	defer stream.Release()
	for stream.Next() {
		if err := addRecords(stream.RecordBatch(), sink); err != nil {
			return err
		}
	}
	if err := stream.Err(); err != nil {
		return err
	}
	return drain(body)
}

// nameColumn is a column of dictionary-encoded text.
type nameColumn struct {
	indexes []int32
	names   *array.String
}

func (c *nameColumn) at(row int) string { return c.names.Value(int(c.indexes[row])) }

// runLength counts the indexes that begin a list and are all the same. It compares blocks, each with itself moved by one.
func runLength(indexes []int32) int {
	n := 1
	for _, block := range [...]int{256, 16} {
		for n+block <= len(indexes) && bytes.Equal(arrow.GetBytes(indexes[n:n+block]), arrow.GetBytes(indexes[n-1:n-1+block])) {
			n += block
		}
	}
	for n < len(indexes) && indexes[n] == indexes[0] {
		n++
	}
	return n
}

func addRecords(records arrow.RecordBatch, sink workload.Sink) error {
	unexpected := func() error { return garbled("the Arrow schema is %v", records.Schema()) }
	if records.NumCols() != 5 {
		return unexpected()
	}
	var names [3]nameColumn
	for i := range names {
		column, ok := records.Column(i).(*array.Dictionary)
		if !ok {
			return unexpected()
		}
		indexes, indexesOK := column.Indices().(*array.Int32)
		if names[i].names, ok = column.Dictionary().(*array.String); !ok || !indexesOK {
			return unexpected()
		}
		names[i].indexes = indexes.Values()
	}
	stamps, timesOK := records.Column(3).(*array.Timestamp)
	values, valuesOK := records.Column(4).(*array.Float64)
	if !timesOK || !valuesOK {
		return unexpected()
	}
	times := arrow.GetData[int64](arrow.GetBytes(stamps.Values()))
	var ends [len(names)]int
	for start := 0; start < len(times); {
		for i := range ends {
			if ends[i] == start {
				ends[i] += runLength(names[i].indexes[start:len(times)])
			}
		}
		end := slices.Min(ends[:])
		series, err := parseSeries(names[0].at(start), names[1].at(start), names[2].at(start))
		if err != nil {
			return err
		}
		sink.Add(series, times[start:end], values.Values()[start:end])
		start = end
	}
	return nil
}
