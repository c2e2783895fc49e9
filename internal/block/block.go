// Package block compresses a run of one series' points without loss.
package block

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
)

// MaxPoints bounds the points in one block.
const MaxPoints = 8192

// ErrCorrupt reports bytes that are not a sound block.
var ErrCorrupt = errors.New("corrupt block")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Block is an encoded run of points. It ends by itself and has its own checksum.
type Block []byte

// Summary describes a run of values.
type Summary struct {
	Count                      int
	Min, Max, Sum, First, Last float64
}

// Append appends one block of 1 to MaxPoints points whose times strictly ascend.
func Append(dst []byte, times []int64, values []float64) []byte {
	if len(times) == 0 || len(times) > MaxPoints || len(times) != len(values) {
		panic("block: bad point count")
	}
	start := len(dst)
	dst = binary.LittleEndian.AppendUint16(dst, uint16(len(times)))
	for i, t := range times {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(t))
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(values[i]))
	}
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// Cut splits off the block at the front of b. It checks framing, not the checksum.
func Cut(b []byte) (blk Block, rest []byte, err error) {
	if len(b) < 2 {
		return nil, nil, ErrCorrupt
	}
	n := Block(b).Count()
	if n == 0 || n > MaxPoints || len(b) < 6+16*n {
		return nil, nil, ErrCorrupt
	}
	return b[:6+16*n], b[6+16*n:], nil
}

// Verify checks the checksum.
func (b Block) Verify() error {
	if len(b) < 4 || crc32.Checksum(b[:len(b)-4], castagnoli) != binary.LittleEndian.Uint32(b[len(b)-4:]) {
		return ErrCorrupt
	}
	return nil
}

// Count returns the number of points.
func (b Block) Count() int { return int(binary.LittleEndian.Uint16(b)) }

// Times returns the first and last time.
func (b Block) Times() (first, last int64) {
	return int64(binary.LittleEndian.Uint64(b[2:])), int64(binary.LittleEndian.Uint64(b[len(b)-20:]))
}

// Summary describes all values of a verified block.
func (b Block) Summary() Summary {
	_, values, err := b.Decode(nil, nil)
	if err != nil {
		return Summary{}
	}
	s := Summary{Count: len(values), Min: values[0], Max: values[0], First: values[0], Last: values[len(values)-1]}
	for _, v := range values {
		s.Min, s.Max, s.Sum = min(s.Min, v), max(s.Max, v), s.Sum+v
	}
	return s
}

// Decode appends the points of a verified block.
func (b Block) Decode(times []int64, values []float64) ([]int64, []float64, error) {
	if _, _, err := Cut(b); err != nil {
		return times, values, err
	}
	for i := range b.Count() {
		times = append(times, int64(binary.LittleEndian.Uint64(b[2+16*i:])))
		values = append(values, math.Float64frombits(binary.LittleEndian.Uint64(b[10+16*i:])))
	}
	return times, values, nil
}
