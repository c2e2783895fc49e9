package compress

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
	"unsafe"
)

// Rows gzips text whose lines are much like the line before, as rows of CSV and JSON are. It looks
// for repeats only there, and has one Huffman code for all text. The zero value begins a stream.
type Rows struct {
	begun     bool
	crc, size uint32
}

// Append appends the next piece of the stream. A reader can unzip all that it has been given so far.
func (r *Rows) Append(dst, text []byte) []byte {
	if !r.begun {
		dst, r.begun = append(dst, "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"...), true
	}
	r.crc, r.size = crc32.Update(r.crc, crc32.IEEETable, text), r.size+uint32(len(text))
	dst = slices.Grow(append(dst, blockStart...), len(text)*maxCodeBits/8+32)
	out := dst[:cap(dst)]
	w := deflate(out, bitWriter{len(dst), startBits.pending, startBits.count}, text)
	// An empty stored block brings the stream to a whole byte.
	w = w.add(symbols[endOfBlock].then(code(3))).store(out)
	return append(out[:w.at+int(w.count+7)/8], 0, 0, 0xff, 0xff)
}

// End appends the mark that the stream is whole.
func (r *Rows) End(dst []byte) []byte {
	if !r.begun {
		dst = r.Append(dst, nil)
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(append(dst, 1, 0, 0, 0xff, 0xff), r.crc), r.size)
}

const minMatch, maxMatch, maxDistance = 4, 256, 1024

func deflate(out []byte, w bitWriter, text []byte) bitWriter {
	// Both ends are checked once for each match. Checking each load doubles the time.
	base := unsafe.Pointer(unsafe.SliceData(text))
	load := func(at int) uint64 { return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(base, at))[:]) }
	// back is the length of the line before the one that begins at line, or else zero.
	at, line, back := 0, 0, 0
	for at < len(text) {
		if back > 0 && at+maxMatch+8 <= len(text) {
			if differ := load(at) ^ load(at-back); uint32(differ) == 0 {
				n := 0
				for ; differ == 0 && n < maxMatch-8; differ = load(at+n) ^ load(at+n-back) {
					n += 8
				}
				n += bits.TrailingZeros64(differ) / 8
				w = w.add(lengths[n].then(distances[back])).store(out)
				for at += n; line+back <= at; {
					line += back // the match has copied a line's end
				}
				continue
			}
		}
		c := text[at]
		if w, at = w.add(symbols[c]), at+1; w.count > 63-maxMatchBits {
			w = w.store(out)
		}
		if c == '\n' {
			if back, line = at-line, at; back >= maxDistance {
				back = 0
			}
		}
	}
	return w
}

// A code is up to 56 bits, first lowest, above a byte that counts them.
type code uint64

func codeOf(value, count int) code { return code(value<<8 | count) }

func (c code) then(next code) code { return c + next&0xff + next&^0xff<<(c&63) }

// bitWriter goes by value, so that it stays in registers. It has count bits pending at out[at].
type bitWriter struct {
	at             int
	pending, count uint64
}

func (w bitWriter) add(c code) bitWriter {
	w.pending, w.count = w.pending|uint64(c>>8)<<(w.count&63), w.count+uint64(c&0xff)
	return w
}

func (w bitWriter) store(out []byte) bitWriter {
	binary.LittleEndian.PutUint64(out[w.at:], w.pending)
	w.at, w.pending, w.count = w.at+int(w.count/8), w.pending>>(w.count&56), w.count%8
	return w
}

// The tables follow RFC 1951, section 3.2.
const (
	endOfBlock, maxCodeBits = 256, 11
	// A match is a length and a distance, each with extra bits.
	maxMatchBits = maxCodeBits + 5 + 5 + 8
)

var symbols, lengths, distances, blockStart, startBits = func() (symbols [286]code, lengths [maxMatch + 1]code, distances [maxDistance]code, out []byte, start bitWriter) {
	// Digits and punctuation are nearly all the literals.
	sizes, distanceSizes := slices.Repeat([]int{maxCodeBits}, len(symbols)), slices.Repeat([]int{5}, 20)
	for _, c := range "0123456789" {
		sizes[c] = 4
	}
	for _, c := range "\n.,}Z" {
		sizes[c] = 6
	}
	for s := 258; s <= 278; s++ {
		sizes[s] = 7
	}
	symbols = [286]code(huffman(sizes))
	distanceCodes := huffman(distanceSizes)
	for n := minMatch; n < len(lengths); n++ {
		extra := max(bits.Len(uint(n-3))-3, 0)
		lengths[n] = symbols[257+4*extra+(n-3)>>extra].then(codeOf((n-3)&(1<<extra-1), extra))
	}
	for d := 1; d < len(distances); d++ {
		extra := max(bits.Len(uint(d-1))-2, 0)
		distances[d] = distanceCodes[2*extra+(d-1)>>extra].then(codeOf((d-1)&(1<<extra-1), extra))
	}
	// The block's header gives each size in four bits, and so does without the three codes for repeats.
	header := []code{codeOf(2<<1, 3), codeOf(len(sizes)-257, 5), codeOf(len(distanceSizes)-1, 5), codeOf(15, 4), codeOf(0, 3*3)}
	header = append(header, slices.Repeat([]code{codeOf(4, 3)}, 16)...)
	for _, size := range slices.Concat(sizes, distanceSizes) {
		header = append(header, codeOf(int(bits.Reverse8(uint8(size))>>4), 4))
	}
	out = make([]byte, len(header))
	for _, c := range header {
		start = start.add(c).store(out)
	}
	return symbols, lengths, distances, out[:start.at], start
}()

// huffman returns the canonical code for the sizes. It first shortens the last of them until none of the code is unused, as readers demand.
func huffman(sizes []int) []code {
	spare := 1 << maxCodeBits
	for _, size := range sizes {
		spare -= 1 << (maxCodeBits - size)
	}
	for i := len(sizes) - 1; spare > 0; i-- {
		if more := 1 << (maxCodeBits - sizes[i]); more <= spare {
			sizes[i], spare = sizes[i]-1, spare-more
		}
	}
	codes, next := make([]code, len(sizes)), uint16(0)
	for size := 1; size <= maxCodeBits; size, next = size+1, 2*next {
		for i := range sizes {
			if sizes[i] == size {
				codes[i], next = codeOf(int(bits.Reverse16(next)>>(16-size)), size), next+1
			}
		}
	}
	return codes
}
