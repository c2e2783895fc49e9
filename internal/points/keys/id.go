package keys

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"
)

// An encoded id is a tag byte and a body. It ends by itself, and encoded ids
// compare as bytes in the order users expect: the empty id, ids of digits
// alone (shorter first), then all other text.
const (
	tagEmpty = 0x00 // tags 1 to MaxIDLength count the digits of a numeric id
	tagText  = 0xf0 // followed by the text and a zero byte

	// MaxIDLength bounds a feeder or meter id, in bytes.
	MaxIDLength = 128
	// MaxChannelLength bounds a channel name, in bytes.
	MaxChannelLength = 512
)

// packedWidth[n] is the number of bytes that hold any n-digit number. Longer
// numbers than it lists keep their digits as text.
var packedWidth = [...]int{0, 1, 1, 2, 2, 3, 3, 3, 4, 4, 5, 5, 5, 6, 6, 7, 7, 8, 8, 8}

// ErrMalformed reports bytes that are not a series key.
var ErrMalformed = errors.New("malformed series key")

// Text is a name held either way, so that parsers need not allocate.
type Text interface{ ~string | ~[]byte }

// CheckName reports why name cannot be stored as an id or channel.
func CheckName[T Text](what string, name T, maxLength int) error {
	if len(name) > maxLength {
		return fmt.Errorf("%s is %d bytes long; the limit is %d", what, len(name), maxLength)
	}
	var seen byte
	for i := range len(name) {
		if name[i] == 0 {
			return fmt.Errorf("%s %q contains a zero byte", what, string(name))
		}
		seen |= name[i]
	}
	if seen >= utf8.RuneSelf && !utf8.ValidString(string(name)) {
		return fmt.Errorf("%s %q is not valid UTF-8", what, string(name))
	}
	return nil
}

// AppendID appends the encoding of an id that has passed CheckName.
func AppendID[T Text](dst []byte, id T) []byte {
	number, ok := numberOf(id)
	switch {
	case !ok:
		return append(append(append(dst, tagText), id...), 0)
	case len(id) >= len(packedWidth):
		return append(append(dst, byte(len(id))), id...)
	}
	return appendPacked(dst, number, len(id))
}

// AppendCheckedID is CheckName and AppendID, in one pass over a number.
func AppendCheckedID[T Text](dst []byte, what string, id T) ([]byte, error) {
	if number, ok := numberOf(id); ok && len(id) < len(packedWidth) {
		return appendPacked(dst, number, len(id)), nil
	}
	if err := CheckName(what, id, MaxIDLength); err != nil {
		return dst, err
	}
	return AppendID(dst, id), nil
}

// numberOf reports whether id is digits alone. The number wraps if they are many.
func numberOf[T Text](id T) (number uint64, ok bool) {
	for i := range len(id) {
		digit := id[i] - '0'
		if digit > 9 {
			return 0, false
		}
		number = number*10 + uint64(digit)
	}
	return number, true
}

func appendPacked(dst []byte, number uint64, digits int) []byte {
	dst = append(dst, byte(digits))
	for i := packedWidth[digits] - 1; i >= 0; i-- {
		dst = append(dst, byte(number>>(8*i&63)))
	}
	return dst
}

// CompareIDs orders two ids as the key space does.
func CompareIDs(a, b string) int {
	if a == b {
		return 0
	}
	if len(a) == len(b) {
		_, first := numberOf(a)
		if _, second := numberOf(b); first == second {
			return strings.Compare(a, b)
		}
	}
	var x, y [MaxIDLength + 2]byte
	return strings.Compare(string(AppendID(x[:0], a)), string(AppendID(y[:0], b)))
}

// IDsThrough lists the ids from first through last. It returns nil unless those are one id, or numbers of one length and no more than most.
func IDsThrough(first, last string, most int) (ids []string) {
	if first == last {
		return []string{first}
	}
	from, fromIsNumber := numberOf(first)
	to, toIsNumber := numberOf(last)
	if !fromIsNumber || !toIsNumber || len(first) != len(last) || len(first) >= len(packedWidth) || to-from >= uint64(most) {
		return nil
	}
	for number := from; number <= to; number++ {
		ids = append(ids, fmt.Sprintf("%0*d", len(first), number))
	}
	return ids
}

// idSize returns the length of the encoded id at the front of b, or 0 if there is none.
func idSize[T Text](b T) int {
	if len(b) == 0 {
		return 0
	}
	size := 0
	switch tag := int(b[0]); {
	case tag < len(packedWidth):
		size = 1 + packedWidth[tag]
	case tag <= MaxIDLength:
		size = 1 + tag
	case tag == tagText:
		for size = 2; size <= len(b) && b[size-1] != 0; {
			size++
		}
	}
	if size > len(b) {
		return 0
	}
	return size
}

// AppendIDText appends the text of an encoded id, as returned by Cut.
func AppendIDText[T Text](dst []byte, encoded T) []byte {
	switch tag := int(encoded[0]); {
	case tag == tagEmpty:
		return dst
	case tag == tagText:
		return append(dst, encoded[1:len(encoded)-1]...)
	case tag >= len(packedWidth):
		return append(dst, encoded[1:]...)
	default:
		var number uint64
		for i := 1; i < len(encoded); i++ {
			number = number<<8 | uint64(encoded[i])
		}
		if tag <= 8 {
			return appendLow(dst, eightDigits(number%1e8)>>((64-8*tag)&63), tag)
		}
		var text [24]byte
		binary.LittleEndian.PutUint64(text[0:], eightDigits(number/1e16))
		binary.LittleEndian.PutUint64(text[8:], eightDigits(number/1e8%1e8))
		binary.LittleEndian.PutUint64(text[16:], eightDigits(number%1e8))
		return append(dst, text[len(text)-tag:]...)
	}
}

// appendLow leaves dst's spare capacity as it was.
func appendLow(dst []byte, word uint64, size int) []byte {
	var room [8]byte
	binary.LittleEndian.PutUint64(room[:], word)
	return append(dst, room[:size]...)
}

// eightDigits returns the text of a number below 1e8, with its first digit in the lowest byte. It halves all parts at once, three times.
func eightDigits(number uint64) uint64 {
	fours := number/1e4 | number%1e4<<32
	upper := fours * 5243 >> 19 & 0x0000007f0000007f
	twos := upper | (fours-100*upper)<<16
	upper = twos * 103 >> 10 & 0x000f000f000f000f
	return upper | (twos-10*upper)<<8 | 0x3030303030303030
}

// CheckMeter is CheckName for a meter, which cannot be empty.
func CheckMeter(meter string) error {
	if meter == "" {
		return errors.New("the meter is empty")
	}
	return CheckName("meter", meter, MaxIDLength)
}
