// Package block compresses a run of one series' points without loss. The same
// bytes are stored and sent, and only the client decodes them, so the format is
// shaped for vector decoding. docs/internals/formats/block.md gives every byte.
//
// Times and values each become a column of integers (times.go, values.go). A
// column is its first integer and the steps from there (column.go). Steps are
// folded into small codes, which are bit-packed in tiers (list.go, plan.go).
//
// Every function is safe for concurrent use.
package block

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"

	"meterline/internal/points/block/kernel"
)

// MaxPoints bounds the points in one block. A full block unpacks within the first-level cache.
const MaxPoints = 4096

var (
	// ErrCorrupt reports bytes that are not a sound block.
	ErrCorrupt = errors.New("corrupt block")
	// ErrVersion reports a format that this program does not know. One damaged
	// bit can look the same, so it comes wrapped together with ErrCorrupt.
	ErrVersion = errors.New("unknown format version: damaged, or written by a newer Meterline")
)

// Block is an encoded run of points. It ends by itself and has its own checksum.
type Block []byte

const checksumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// origin is the block of one point at time 0 with value 0: every directory entry.
var origin = seal([]byte{tagOrigin}, 0)

// Append appends one block of 1 to MaxPoints points whose times strictly ascend.
// Values come back bit for bit.
func Append(dst []byte, times []int64, values []float64) []byte {
	n := len(times)
	if n == 0 || n > MaxPoints || n != len(values) {
		panic(fmt.Sprintf("block: %d times and %d values", n, len(values)))
	}
	if n == 1 && times[0] == 0 && math.Float64bits(values[0]) == 0 {
		return append(dst, origin...)
	}
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	decimal, misses, ok := e.quantize(values)
	if ok && len(misses) == 0 && n < QuickPoints {
		if out, ok := AppendQuick(dst, times, e.digits[:n], decimal); ok {
			return out
		}
	}
	e.out = e.out[:0]
	if ok {
		e.decimalValues(values, decimal, misses)
	} else {
		e.rawValues(values)
	}
	h := header{count: n, first: times[0], last: times[n-1]}
	e.times(&h, times)
	return seal(h.append(dst, e.out), len(dst))
}

func seal(dst []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// Cut splits off the block at the front of b. It checks framing, not the checksum.
func Cut(b []byte) (blk Block, rest []byte, err error) {
	if size := UsualSize(b); size > 0 {
		return b[:size], b[size:], nil
	}
	return cutLong(b)
}

// UsualSize returns the bytes of the block at the front of b, or 0 if only Cut can tell.
func UsualSize(b []byte) int {
	if len(b) < 3 || b[0]>>versionShift != version || b[0] == tagOrigin {
		return 0
	}
	length, head := int(b[1]), 2
	if length >= 0x80 {
		length, head = length&0x7f|int(b[2])<<7, 3
	}
	if length <= checksumSize || length >= 1<<14 || head+length > len(b) {
		return 0
	}
	return head + length
}

func cutLong(b []byte) (blk Block, rest []byte, err error) {
	if len(b) < len(origin) {
		return nil, nil, fmt.Errorf("%w: only %d bytes", ErrCorrupt, len(b))
	}
	if found := b[0] >> versionShift; found != version {
		return nil, nil, fmt.Errorf("%w: %w (%d)", ErrCorrupt, ErrVersion, found)
	}
	size := len(origin)
	if b[0] != tagOrigin {
		length, width := binary.Uvarint(b[1:])
		if width <= 0 || length <= checksumSize || length > uint64(len(b)-1-width) {
			return nil, nil, fmt.Errorf("%w: bad length", ErrCorrupt)
		}
		size = 1 + width + int(length)
	}
	return b[:size], b[size:], nil
}

// Verify checks the checksum.
func (b Block) Verify() error {
	end := len(b) - checksumSize
	if end < 1 || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	return nil
}

// Count returns the number of points, or 0 if the header is unreadable.
func (b Block) Count() int {
	if count, _ := usualCount(b); count > 0 {
		return count
	}
	var r reader
	return r.readCount(b)
}

// IsEvenlySpaced reports whether the header alone gives all the times.
func (b Block) IsEvenlySpaced() bool {
	var r reader
	return r.readHeader(b) && r.header.clock == evenClock
}

// Times returns the first and last time.
func (b Block) Times() (first, last int64) {
	_, at := usualCount(b)
	if first, last, end := usualTimes(b, at); end > 0 {
		return first, last
	}
	var r reader
	r.readHeader(b)
	return r.header.first, r.header.last
}

var errUnreadable = fmt.Errorf("%w: its parts do not fit together", ErrCorrupt)

// Decode appends the points of a verified block. Bad bytes never make it panic,
// but only Verify is sure to notice them. On an error nothing is appended.
func (b Block) Decode(times []int64, values []float64) ([]int64, []float64, error) {
	var r reader
	if !r.readHeader(b) {
		return times, values, errUnreadable
	}
	t, v, n := len(times), len(values), r.header.count
	times, values = slices.Grow(times, n), slices.Grow(values, n)
	if _, ok := r.decode(times[t:t+n:t+n], values[v:v+n:v+n], math.MinInt64); !ok {
		return times, values, errUnreadable
	}
	return times[:t+n], values[:v+n], nil
}

// Window decodes blocks, and finds their points at the times From <= t < To as it does so.
type Window struct {
	From, To int64
	// These have one length.
	times  []int64
	values []float64
}

func (w *Window) reserve(points int) {
	if points > len(w.times) {
		// A power of two lies on a cache line, as the vectors then do.
		room := max(1<<bits.Len(uint(points-1)), QuickPoints)
		w.times, w.values = make([]int64, room), make([]float64, room)
	}
}

// Decode returns the points of a verified block that are in the window. They are valid until the next call.
func (w *Window) Decode(b Block) ([]int64, []float64, error) {
	var r reader
	if !r.readHeader(b) {
		return nil, nil, errUnreadable
	}
	n := r.header.count
	w.reserve(n)
	times, values, end := w.times[:n], w.values[:n], n
	first, ok := r.decode(times, values, w.From)
	if !ok {
		return nil, nil, errUnreadable
	}
	if r.header.last >= w.To {
		end = max(first, kernel.Before(times, w.To))
	}
	return times[first:end:end], values[first:end:end], nil
}

// decode reads the rest of the block, and counts its points before from.
func (r *reader) decode(times []int64, values []float64, from int64) (before int, ok bool) {
	var short kernel.Short
	if len(times) < kernel.FewDeltas() && readQuick(&short, r.data[:len(r.data)+checksumSize], &r.header, r.at) {
		before = short.Decode(times, values, from)
		return before, times[len(times)-1] == r.header.last
	}
	ok = r.decodePlanned(times, values)
	return kernel.Before(times, from), ok
}

// decodePlanned can read any block.
func (r *reader) decodePlanned(times []int64, values []float64) bool {
	if r.header.clock == originClock && r.finished() {
		times[0], values[0] = 0, 0
		return true
	}
	d := r.decoder()
	defer d.close()
	var column valueColumn
	d.values(&column)
	d.floats(&column, values)
	d.times(times)
	return d.finished()
}
