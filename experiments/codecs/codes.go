package main

import (
	"encoding/binary"
	"math/bits"

	"meterline/internal/points/block"
	"meterline/internal/points/block/kernel"
)

// overCodes makes a codec from a coder of zigzagged differences. The steps
// around the coder use the product's vector loops, and it is charged the
// product's header, so that only the coder differs.
func overCodes(name string, encode func([]byte, []uint32) []byte, decode func([]uint32, []byte)) codec {
	const room = block.MaxPoints + kernel.Slack
	codes, misses, steps, digits := make([]uint32, room), make([]uint32, room), make([]int32, room), make([]int64, room)
	deltas, fold := make([]int32, room), kernel.Fold{Zigzag: 1}
	// Tag, length, count, times, form, unit and checksum; and the summary of a long block.
	header := func(n int) int { return 14 + 8*min(1, n/512) }
	return codec{
		name,
		func(dst []byte, _ []int64, values []float64) []byte {
			n := len(values)
			kernel.Quantize(digits, misses, values, kernel.Decimal{})
			kernel.Narrow(steps, digits[:n], digits[0], kernel.NewDivisor(1))
			kernel.Differences(deltas, steps[:n])
			kernel.Codes(codes, deltas[:n-1], fold)
			return encode(binary.AppendVarint(append(dst, make([]byte, header(n))...), digits[0]), codes[:n-1])
		},
		func(src []byte, times []int64, values []float64) {
			n := len(values)
			first, size := binary.Varint(src[header(n):])
			decode(codes[:n-1], src[header(n)+size:])
			steps[0] = 0
			kernel.Accumulate(steps[1:], codes[:n-1], fold)
			kernel.Floats(values, steps[:n], first, 1, kernel.Decimal{})
			kernel.Ramp(times, 0, 1)
		},
	}
}

type bitWriter struct {
	out     []byte
	pending uint64
	filled  int
}

func (w *bitWriter) write(number uint32, width int) {
	w.pending |= uint64(number) & (1<<width - 1) << w.filled
	for w.filled += width; w.filled >= 8; w.filled -= 8 {
		w.out, w.pending = append(w.out, byte(w.pending)), w.pending>>8
	}
}

// finish leaves spare capacity for readBits.
func (w *bitWriter) finish() []byte {
	w.write(0, 7)
	return append(w.out, make([]byte, 8)...)[:len(w.out)]
}

func readBits(src []byte, at, width uint) uint32 {
	return uint32(binary.LittleEndian.Uint64(src[at/8:at/8+8]) >> (at % 8) & (1<<(width&63) - 1))
}

// Plain bit-packing gives each group of codes the width of its largest.
const group = 16

func packGroups(dst []byte, codes []uint32) []byte {
	w := bitWriter{out: dst}
	for ; len(codes) > 0; codes = codes[min(group, len(codes)):] {
		some, all := codes[:min(group, len(codes))], uint32(0)
		for _, code := range some {
			all |= code
		}
		width := bits.Len32(all)
		w.write(uint32(width), 5)
		for _, code := range some {
			w.write(code, width)
		}
	}
	return w.finish()
}

func unpackGroups(codes []uint32, src []byte) {
	for at := uint(0); len(codes) > 0; codes = codes[min(group, len(codes)):] {
		width := uint(readBits(src, at, 5))
		at += 5
		for i := range codes[:min(group, len(codes))] {
			codes[i] = readBits(src, at, width)
			at += width
		}
	}
}
