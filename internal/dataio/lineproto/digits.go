package lineproto

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unicode/utf8"
)

// Numbers are read eight bytes at a time, so that no branch depends on their length.
const eachByte = 0x01010101_01010101

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

// digitsAt returns the eight bytes from text[at] on, with digits turned into their values.
func digitsAt(text []byte, at int) uint64 {
	if at+8 <= len(text) {
		return binary.LittleEndian.Uint64(text[at:]) ^ '0'*eachByte
	}
	var padded [8]byte
	copy(padded[:], text[at:])
	return binary.LittleEndian.Uint64(padded[:]) ^ '0'*eachByte
}

// countDigits returns how many of the lowest bytes are digits.
func countDigits(word uint64) int {
	return bits.TrailingZeros64((word+(0x80-10)*eachByte|word)&(0x80*eachByte)) / 8
}

// joinDigits returns the number that the lowest count bytes spell.
func joinDigits(word uint64, count int) uint64 {
	word <<= 64 - 8*uint(count)
	word = (word*10 + word>>8) & 0x00ff00ff_00ff00ff
	word = (word*100 + word>>16) & 0x0000ffff_0000ffff
	return (word*10000 + word>>32) & 0xffffffff
}

// integerAt reads up to 19 digits that make an int64. If there are none, or more, end is start.
func integerAt(text []byte, start int) (number int64, end int) {
	var n uint64
	end = start
	for count := 8; count == 8; end += count {
		word := digitsAt(text, end)
		count = countDigits(word)
		n = n*powersOfTen[count] + joinDigits(word, count)
	}
	if end-start > 19 || n > math.MaxInt64 {
		return 0, start
	}
	return int64(n), end
}

// numberAt reads a field's value as plainNumber does. If it cannot, end is start.
func numberAt(text []byte, start int) (number float64, end int) {
	word := digitsAt(text, start)
	whole := countDigits(word)
	if size, count := whole, whole; whole > 0 && whole < 7 {
		if byte(word>>(8*whole)) == '.'^'0' {
			before := uint64(1)<<(8*whole) - 1
			word = word&before | word>>8&^before | 0xff<<56
			count = countDigits(word)
			size = count + 1
		}
		if end = start + size; end < len(text) && !plainBytes[text[end]] {
			return float64(int64(joinDigits(word, count))) / float64(int64(powersOfTen[count-whole])), end
		}
	}
	end = asciiWordEnd(text, start)
	if number, ok := plainNumber(text[start:end]); ok {
		return number, end
	}
	return 0, start
}

// asciiWordEnd returns the end of the plain ASCII bytes from text[at] on.
func asciiWordEnd(text []byte, at int) int {
	at += countDigits(digitsAt(text, at))
	for at < len(text) && plainBytes[text[at]] && text[at] < utf8.RuneSelf {
		at++
	}
	return at
}
