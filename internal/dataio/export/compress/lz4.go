// Package compress writes LZ4 and gzip that any reader takes. General compressors search for
// repeats, and cost more than sending the bytes would. These know where an answer's repeats lie.
package compress

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

const (
	// MaxFrameBytes is the most that one LZ4 frame here may hold, as it has a single block.
	MaxFrameBytes = 256 << 10
	// frameStart is the magic number, the flags for that size with no checksums, their hash, and room for the block's size.
	frameStart = "\x04\x22\x4d\x18\x60\x50\xfb\x00\x00\x00\x00"
	maxOffset  = 1<<16 - 1
	// A block must end in endBytes of literals.
	endBytes = 12
)

// Words compresses columns of 8-byte numbers, looking only for whole numbers that repeat:
// a reading seen lately, or the times of the series before. The zero value is ready to use.
type Words struct {
	// seen has the last position of each hash. Those of earlier columns do no harm, since a match is checked.
	seen [1 << 13]uint16
}

// MaxWords fill a frame.
const MaxWords = MaxFrameBytes / 8

// AppendFrame appends the first count words as an LZ4 frame.
func (w *Words) AppendFrame(dst []byte, words *[MaxWords]uint64, count int) []byte {
	raw, start := (*[MaxFrameBytes]byte)(unsafe.Pointer(words)), len(dst)+len(frameStart)
	dst = append(slices.Grow(dst, len(frameStart)+8*count+count/16+64), frameStart...)
	out, at, done := dst[:cap(dst)], start, uint(0)
	for i, end := uint(0), uint(max(0, count-2)); ; {
		var back, to uint
		if at, done, i, back = w.shortMatches(out, at, words, done, i, end); i >= end {
			break
		}
		for to = i + 1; to < end && words[to%MaxWords] == words[(to-back)%MaxWords]; {
			to++
		}
		at = len(appendSequence(out[:at], raw[8*done:8*i], int(8*back), int(8*(to-i))))
		i, done = to, to
	}
	if done > 0 {
		if dst = appendLiterals(out[:at], raw[8*done:8*count], 0); len(dst)-start < 8*count {
			return endFrame(dst, start, 0)
		}
	}
	return AppendStored(dst[:start-len(frameStart)], raw[:8*count])
}

// shortMatches writes matches of one word, with at most one literal before them, and stops at
// any other kind. It calls nothing, and so keeps all in registers. Words before done are written.
func (w *Words) shortMatches(out []byte, at int, words *[MaxWords]uint64, done, i, end uint) (_ int, _, _, back uint) {
	for i < end {
		word := words[i%MaxWords]
		seen := &w.seen[word*0x9e3779b97f4a7c15>>51]
		from := uint(*seen)
		if *seen, back = uint16(i), i-from; words[from%MaxWords] != word || back-1 >= maxOffset/8 {
			i += 1 + (i-done)>>8 // a column with no repeats is soon passed over
			continue
		}
		literals := 8 * (i - done)
		if literals > 8 || words[(i+2)%MaxWords] == words[(from+2)%MaxWords] {
			break
		}
		room := (*[16]byte)(out[at:])
		room[0] = byte(literals<<4 | 4)
		binary.LittleEndian.PutUint64(room[1:], words[done%MaxWords])
		binary.LittleEndian.PutUint16(room[1+literals:], uint16(8*back))
		i++
		at, done = at+3+int(literals), i
	}
	return at, done, i, back
}

// AppendStored appends bytes as an LZ4 frame, as they are.
func AppendStored(dst, raw []byte) []byte {
	return endFrame(append(append(dst, frameStart...), raw...), len(dst)+len(frameStart), 1<<31)
}

// Run is Count numbers of 4 bytes that all have one Value.
type Run struct{ Value, Count int32 }

// AppendRuns appends runs as an LZ4 frame. They must not be empty.
func AppendRuns(dst []byte, runs []Run) []byte {
	dst = append(dst, frameStart...)
	start, size := len(dst), 0
	for _, r := range runs {
		size += 4 * int(r.Count)
	}
	literals, left := make([]byte, 0, 64), size
	for _, r := range runs {
		for have, want := 0, 4*int(r.Count); have < want; {
			// A match never touches its own output, which some readers would copy a byte at a time.
			offset := min(have, maxOffset&^3)
			n := min(offset-4, want-have, left-endBytes)
			if n < 8 {
				literals, n = binary.LittleEndian.AppendUint32(literals, uint32(r.Value)), 4
			} else {
				dst, literals = appendSequence(dst, literals, offset, n), literals[:0]
			}
			have, left = have+n, left-n
		}
	}
	return endFrame(appendLiterals(dst, literals, 0), start, 0)
}

func endFrame(dst []byte, block int, flag uint32) []byte {
	binary.LittleEndian.PutUint32(dst[block-4:], uint32(len(dst)-block)|flag)
	return append(dst, 0, 0, 0, 0)
}

func appendSequence(dst, literals []byte, offset, length int) []byte {
	length -= 4
	return appendExcess(binary.LittleEndian.AppendUint16(appendLiterals(dst, literals, min(length, 15)), uint16(offset)), length)
}

func appendLiterals(dst, literals []byte, matchCode int) []byte {
	return append(appendExcess(append(dst, byte(min(len(literals), 15)<<4|matchCode)), len(literals)), literals...)
}

// appendExcess adds what a length has beyond the 15 that its token can hold.
func appendExcess(dst []byte, length int) []byte {
	if length < 15 {
		return dst
	}
	for length -= 15; length >= 255; length -= 255 {
		dst = append(dst, 255)
	}
	return append(dst, byte(length))
}
