// Package batch holds the points of one write, as they are sent and logged.
package batch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"

	"meterline/internal/keys"
)

// ErrMalformed reports bytes that are not a sound batch.
var ErrMalformed = errors.New("malformed batch")

type point struct {
	key   keys.Key
	value float64
}

// Builder collects points. The zero value is ready to use.
type Builder struct{ points []point }

// Reset empties b.
func (b *Builder) Reset() { b.points = b.points[:0] }

// Add adds a point. It copies series.
func (b *Builder) Add(series []byte, time int64, value float64) {
	b.points = append(b.points, point{keys.Key{Series: string(series), Time: time}, value})
}

// Len returns the number of points.
func (b *Builder) Len() int { return len(b.points) }

// Sort puts points in key order. Of equal keys, the last added wins.
func (b *Builder) Sort() {
	slices.Reverse(b.points)
	slices.SortStableFunc(b.points, func(x, y point) int { return x.key.Compare(y.key) })
	b.points = slices.CompactFunc(b.points, func(x, y point) bool { return x.key == y.key })
}

// Key returns the key of point i.
func (b *Builder) Key(i int) keys.Key { return b.points[i].key }

// Search returns the first i with Key(i) >= k.
func (b *Builder) Search(k keys.Key) int {
	return sort.Search(len(b.points), func(i int) bool { return !b.points[i].key.Less(k) })
}

// Encode appends points [from, next) as one Batch.
func (b *Builder) Encode(dst []byte, from, to, maxBytes int) (out []byte, next int) {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint64(dst, 0)
	for next = from; next < to; next++ {
		p := b.points[next]
		if next > from && len(dst)-start+18+len(p.key.Series) > maxBytes {
			break
		}
		binary.LittleEndian.PutUint32(dst[start:], uint32(next-from+1))
		binary.LittleEndian.PutUint32(dst[start+4:], uint32(len(dst)-start))
		dst = append(binary.LittleEndian.AppendUint16(dst, uint16(len(p.key.Series))), p.key.Series...)
		dst = binary.LittleEndian.AppendUint64(dst, uint64(p.key.Time))
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(p.value))
	}
	return dst, next
}

// Batch is encoded points in key order.
type Batch []byte

func cutPoint(b []byte) (series []byte, time int64, value float64, rest []byte) {
	n := 2 + int(binary.LittleEndian.Uint16(b))
	return b[2:n], int64(binary.LittleEndian.Uint64(b[n:])), math.Float64frombits(binary.LittleEndian.Uint64(b[n+8:])), b[n+16:]
}

// Validate checks a batch from outside. The other methods assume it passed.
func (b Batch) Validate() error {
	if len(b) <= 8 {
		return ErrMalformed
	}
	var previous keys.Key
	count, last := 0, 0
	for rest := []byte(b[8:]); len(rest) > 0; count++ {
		if len(rest) < 18 || len(rest) < 18+int(binary.LittleEndian.Uint16(rest)) {
			return ErrMalformed
		}
		last = len(b) - len(rest)
		series, time, _, after := cutPoint(rest)
		key := keys.Key{Series: string(series), Time: time}
		if _, _, _, ok := keys.Cut(series); !ok || len(series) > keys.MaxSeriesLength || time == keys.MaxTime || !previous.Less(key) {
			return ErrMalformed
		}
		previous, rest = key, after
	}
	if count != b.Len() || last != int(binary.LittleEndian.Uint32(b[4:])) {
		return ErrMalformed
	}
	return nil
}

// Len returns the number of points.
func (b Batch) Len() int { return int(binary.LittleEndian.Uint32(b)) }

// Bounds returns the first and last key.
func (b Batch) Bounds() (first, last keys.Key) {
	s, t, _, _ := cutPoint(b[8:])
	z, u, _, _ := cutPoint(b[binary.LittleEndian.Uint32(b[4:]):])
	return keys.Key{Series: string(s), Time: t}, keys.Key{Series: string(z), Time: u}
}

// Reader steps through a batch one series at a time.
type Reader struct {
	rest, series []byte
	times        []int64
	values       []float64
}

// Reader returns a Reader placed before the first series.
func (b Batch) Reader() Reader { return Reader{rest: b[8:]} }

// Next moves to the next series.
func (r *Reader) Next() bool {
	r.times, r.values = r.times[:0], r.values[:0]
	for len(r.rest) > 0 {
		series, time, value, rest := cutPoint(r.rest)
		if len(r.times) > 0 && !bytes.Equal(series, r.series) {
			break
		}
		r.series, r.rest = series, rest
		r.times, r.values = append(r.times, time), append(r.values, value)
	}
	return len(r.times) > 0
}

// Series returns the current series key, valid until Next.
func (r *Reader) Series() []byte { return r.series }

// Points returns the current series' points, valid until Next.
func (r *Reader) Points() ([]int64, []float64) { return r.times, r.values }
