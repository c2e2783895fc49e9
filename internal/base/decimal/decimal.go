// Package decimal converts readings to and from text without losing a bit.
//
// Meters report short decimals. An integer below 1e15 and a small power of ten
// are both exact in a float64, so one correctly rounded division converts such
// a number. Everything else goes to strconv.
package decimal

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
)

const exactDigits = 15

var powersOfTen = [exactDigits + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// ParseShort reads an optional minus sign and up to 15 digits with at most one
// point among them. It reports false for any other text, valid or not.
func ParseShort[T ~string | ~[]byte](text T, point byte) (float64, bool) {
	sign, start := 1.0, 0
	if len(text) > 0 && text[0] == '-' {
		sign, start = -1, 1
	}
	var mantissa int64
	digits, whole := 0, -1
	for i := start; i < len(text); i++ {
		switch c := text[i]; {
		case c-'0' <= 9:
			mantissa = mantissa*10 + int64(c-'0')
			digits++
		case c == point && whole < 0:
			whole = digits
		default:
			return 0, false
		}
	}
	if digits == 0 || digits > exactDigits {
		return 0, false
	}
	if whole < 0 {
		return sign * float64(mantissa), true
	}
	return sign * float64(mantissa) / powersOfTen[digits-whole], true
}

// shortRoom is the room that putShort needs.
const shortRoom = 16

// wholes and fractions hold the text of 0 to 999 and of .000 to .999, less idle zeros. The top byte is its length.
var wholes, fractions = func() (wholes, fractions [1000]uint64) {
	pack := func(text string) uint64 {
		word := [8]byte{7: byte(len(text))}
		copy(word[:], text)
		return binary.LittleEndian.Uint64(word[:])
	}
	for n := range wholes {
		wholes[n], fractions[n] = pack(strconv.Itoa(n)), pack(strings.TrimRight("."+strconv.Itoa(1000 + n)[1:], ".0"))
	}
	return wholes, fractions
}()

// Fraction returns the text of under 1,000 thousandths, such as ".25" or none, with its length in the top byte.
func Fraction(thousandths uint32) uint64 { return fractions[thousandths] }

// putShort writes what Append would, if v is a count of thousandths below a million, as
// most readings are. It returns the length, or 0 for any other value.
func putShort(dst *[shortRoom]byte, v float64) int {
	size, sign := math.Abs(v), math.Float64bits(v)>>63
	thousandths := uint64(int64(size*1e3 + 0.5))
	if thousandths-sign >= 1e9-1 || float64(int64(thousandths))/1e3 != size {
		return 0
	}
	whole, fraction := uint32(thousandths)/1000, fractions[uint32(thousandths)%1000]
	var text uint64
	if whole < 1000 {
		text = wholes[whole]
	} else {
		digits := eightDigits(uint64(whole))
		leadingZeros := uint(bits.TrailingZeros64(digits)) / 8
		text = (digits|0x30303030_30303030)>>(8*leadingZeros) | uint64(8-leadingZeros)<<56
	}
	dst[0] = '-'
	binary.LittleEndian.PutUint64(dst[sign:], text)
	n := (sign + text>>56) & 7
	binary.LittleEndian.PutUint64(dst[n:], fraction)
	return int(n + fraction>>56)
}

// Append appends the shortest text that reads back as v. Values that are not
// finite are +Inf, -Inf, NaN or, for a NaN other than math.NaN(), NaN(0xBITS).
func Append(dst []byte, v float64) []byte {
	dst = slices.Grow(dst, shortRoom)
	if n := putShort((*[shortRoom]byte)(dst[len(dst):cap(dst)]), v); n > 0 {
		return dst[:len(dst)+n]
	}
	size := math.Abs(v)
	if !(size < 1e8) || size == 0 {
		return appendGeneral(dst, v)
	}
	whole := int64(size)
	var millionths int64
	if float64(whole) != size {
		scaled := int64(size*1e6 + 0.5)
		if float64(scaled)/1e6 != size {
			return appendGeneral(dst, v)
		}
		millionths = scaled - whole*1e6
	}
	digits := eightDigits(uint64(whole))
	leadingZeros := min(bits.TrailingZeros64(digits)/8, 7)
	dst = appendDigits(appendSign(dst, v), digits>>(8*leadingZeros), 8-leadingZeros)
	if millionths == 0 {
		return dst
	}
	digits = eightDigits(uint64(millionths) * 100)
	return appendDigits(append(dst, '.'), digits, 8-bits.LeadingZeros64(digits)/8)
}

func appendSign(dst []byte, v float64) []byte {
	if v < 0 {
		return append(dst, '-')
	}
	return dst
}

// eightDigits spreads n < 1e8 over eight bytes, most significant digit in the
// lowest byte. It halves all groups at once, dividing by multiplication, so
// that no branch depends on the length of the number.
func eightDigits(n uint64) uint64 {
	fours := n/1e4 | n%1e4<<32
	high := fours * 10486 >> 20 & 0x0000007f_0000007f
	twos := high | (fours-high*100)<<16
	high = twos * 103 >> 10 & 0x000f_000f_000f_000f
	return high | (twos-high*10)<<8
}

func appendDigits(dst []byte, digits uint64, count int) []byte {
	return binary.LittleEndian.AppendUint64(dst, digits|0x30303030_30303030)[:len(dst)+count]
}

func appendGeneral(dst []byte, v float64) []byte {
	switch size := math.Abs(v); {
	case v == 0 && math.Signbit(v):
		// Many readers take "-0" for an integer, which has no sign at zero.
		return append(dst, "-0.0"...)
	case v == 0:
		return append(dst, '0')
	case math.IsNaN(v) && math.Float64bits(v) != math.Float64bits(math.NaN()):
		return fmt.Appendf(dst, "NaN(%#x)", math.Float64bits(v))
	case size < 1e-6 || size >= 1e21:
		return strconv.AppendFloat(dst, v, 'e', -1, 64)
	default:
		return strconv.AppendFloat(dst, v, 'f', -1, 64)
	}
}

// ParseNonFinite reads what Append writes for an infinity or a NaN.
func ParseNonFinite(text string) (float64, bool) {
	switch text {
	case "+Inf":
		return math.Inf(1), true
	case "-Inf":
		return math.Inf(-1), true
	case "NaN":
		return math.NaN(), true
	}
	if !strings.HasPrefix(text, "NaN(0x") || !strings.HasSuffix(text, ")") {
		return 0, false
	}
	raw, err := strconv.ParseUint(text[len("NaN(0x"):len(text)-1], 16, 64)
	v := math.Float64frombits(raw)
	return v, err == nil && math.IsNaN(v)
}
