package main

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A static rANS coder with two interleaved states. A symbol is a bin, four to
// an octave; a code's place in its bin goes in a second stream as plain bits.
const (
	scaleBits = 10
	scale     = 1 << scaleBits
	lowState  = 1 << 16
	bins      = 124
)

func binOf(code uint32) (bin, extra int) {
	extra = bits.Len32(code|4) - 3
	return 4*extra + int(code>>extra), extra
}

// frequencies sum to scale, and none that occurs is zero.
func frequencies(codes []uint32) (freq []uint32) {
	var counts [bins]uint32
	top := 0
	for _, code := range codes {
		bin, _ := binOf(code)
		counts[bin]++
		top = max(top, bin)
	}
	freq = counts[:top+1]
	var total uint32
	for bin, count := range freq {
		if count > 0 {
			freq[bin] = max(1, (count*scale+uint32(len(codes)/2))/uint32(len(codes)))
		}
		total += freq[bin]
	}
	for ; total > scale; total-- {
		freq[slices.Index(freq, slices.Max(freq))]--
	}
	freq[slices.Index(freq, slices.Max(freq))] += scale - total
	return freq
}

var ransWords []uint16

func encodeRANS(dst []byte, codes []uint32) []byte {
	freq := frequencies(codes)
	var starts [bins + 1]uint32
	w := bitWriter{out: append(dst, byte(len(freq)))}
	for bin, f := range freq {
		starts[bin+1] = starts[bin] + f
		// Elias gamma, so that an empty bin takes one bit.
		width := bits.Len32(f+1) - 1
		w.write(1<<width, width+1)
		w.write(f+1, width)
	}
	words, states := ransWords[:0], [2]uint32{lowState, lowState}
	for i, code := range slices.Backward(codes) {
		bin, _ := binOf(code)
		x, f := states[i&1], freq[bin]
		if uint64(x) >= uint64(f)<<(32-scaleBits) {
			words, x = append(words, uint16(x)), x>>16
		}
		states[i&1] = x/f<<scaleBits + x%f + starts[bin]
	}
	ransWords = words
	dst = binary.AppendUvarint(w.finish(), uint64(len(words)))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(states[1])<<32|uint64(states[0]))
	for _, word := range slices.Backward(words) {
		dst = binary.LittleEndian.AppendUint16(dst, word)
	}
	w = bitWriter{out: dst}
	for _, code := range codes {
		_, extra := binOf(code)
		w.write(code, extra)
	}
	return w.finish()
}

var slots [scale]struct {
	freq, offset uint16
	lead, extra  uint8
}

func decodeRANS(codes []uint32, src []byte) {
	at, filled := uint(8), 0
	for bin := range int(src[0]) {
		width := uint(bits.TrailingZeros32(readBits(src, at, 16)))
		f := int(1<<width|readBits(src, at+width+1, width)) - 1
		at += 2*width + 1
		extra := max(0, bin/4-1)
		for offset := range f {
			slot := &slots[filled+offset]
			slot.freq, slot.offset, slot.lead, slot.extra = uint16(f), uint16(offset), uint8(bin-4*extra), uint8(extra)
		}
		filled += f
	}
	src = src[(at+7)/8:]
	count, size := binary.Uvarint(src)
	x, other := binary.LittleEndian.Uint32(src[size:]), binary.LittleEndian.Uint32(src[size+4:])
	word := uint(size + 8)
	at = 8 * (word + 2*uint(count))
	for i := range codes {
		slot := &slots[x%scale]
		x = uint32(slot.freq)*(x>>scaleBits) + uint32(slot.offset)
		refill := uint32((uint64(x) - lowState) >> 63)
		x = x<<(refill<<4&31) | uint32(binary.LittleEndian.Uint16(src[word:word+2]))&-refill
		word += 2 * uint(refill)
		codes[i] = uint32(slot.lead)<<(slot.extra&31) | readBits(src, at, uint(slot.extra))
		at += uint(slot.extra)
		x, other = other, x
	}
}
