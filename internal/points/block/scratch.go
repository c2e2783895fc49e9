package block

import (
	"encoding/binary"
	"unsafe"

	"meterline/internal/points/block/kernel"
)

const (
	room = MaxPoints + 2*kernel.Slack
	// stepsLead puts a column's second step, where the vector loops start, on a cache line.
	stepsLead = 15
)

// listRoom is what kernel.Unpack needs. Sound blocks touch only the first half.
type listRoom [2 * room]uint32

// An encoder is the working memory of one Append. Nothing in it carries over
// to the next, so equal points always give equal bytes.
type encoder struct {
	steps, deltas, spare      [room]int32
	codes, high, places       [room]uint32
	misses                    [room]uint32
	digits, patches, deltas64 [room]int64
	planner                   planner
	out                       []byte
}

// A decoder is the working memory for reading one block.
type decoder struct {
	codes, high, places, sparse, patched listRoom
	valueSteps, timeSteps                listRoom
	wide                                 [room]int64
	plain                                [MaxPoints]float64
	padded                               [2*MaxPoints + kernel.Slack]byte
	grid                                 grid
	counts                               []int32
	reader
}

var (
	encoders = pool{New: func() any { return new(encoder) }}
	decoders = pool{New: func() any { return new(decoder) }}
)

// decoder returns working memory to go on reading from where r is.
func (r *reader) decoder() *decoder {
	d := decoders.Get().(*decoder)
	d.reader = *r
	return d
}

func (d *decoder) err() error {
	if !d.finished() {
		return errUnreadable
	}
	return nil
}

func (d *decoder) close() {
	d.data = nil
	decoders.Put(d)
}

func (e *encoder) byte(b byte)           { e.out = append(e.out, b) }
func (e *encoder) uvarint(number uint64) { e.out = binary.AppendUvarint(e.out, number) }
func (e *encoder) varint(number int64)   { e.uvarint(zigzag(number)) }

// bitsOf views floats as their bit patterns.
func bitsOf(values []float64) []int64 {
	return unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(values))), len(values))
}

func unsigned(numbers []int32) []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(numbers))), cap(numbers))[:len(numbers)]
}

func signed(codes []uint32) []int32 {
	return unsafe.Slice((*int32)(unsafe.Pointer(unsafe.SliceData(codes))), cap(codes))[:len(codes)]
}
