// Package batch holds the points of one write, as they are sent to a leader and
// kept in its range's logs. docs/internals/formats/batch.md gives every byte.
//
// A batch is records in key order. A record is a 16-bit control word and the
// few bytes that it calls for, so that reading one takes no search and few
// branches. It holds one point, or a block of many.
package batch

import (
	"encoding/binary"
	"errors"

	"meterline/internal/points/block/kernel"
	"meterline/internal/points/keys"
)

// MaxPoints bounds a batch, and so the memory that reading it takes: a block
// can hold thousands of points in a few bytes.
const MaxPoints = 1 << 20

// keyBytesPerByte is how many bytes of series keys weigh as much as one of a batch. Usual keys come to less.
const keyBytesPerByte = 8

// ErrMalformed reports bytes that are not a sound batch.
var ErrMalformed = errors.New("malformed batch")

// Batch is encoded points in key order. Only Validate may be called on bytes
// from outside; the other methods assume that it passed.
type Batch []byte

const version = 1

// The control word, from its lowest bits up.
const (
	// A key is a pair (its space and two ids) and a channel. 0 to 6 here replace
	// that many bytes at the end of the pair.
	pairMask    = 7
	pairLiteral = 7

	channelShift = 3
	channelSame  = 0
	channelNext  = 1 // in the table
	channelFirst = 2
	channelNamed = 3 // a byte follows: a place in the table, or newChannel

	// keyMask covers both. All zeros go on with the series of the record before.
	keyMask = 1<<timeShift - 1

	// Times count from the batch's base or, within a series, from the point before.
	timeShift    = 5
	timeMask     = 31
	timeSame     = 27 // as in the record before; smaller codes are whole seconds
	timeMillis   = 28
	timeSeconds  = 29
	timeAbsolute = 30
	timeBlock    = 31 // a block follows, and no value

	sizeShift = 10 // the bytes of a value's digits, less one
	formShift = 12 // a place in decimals, or one of these
	formZero  = 14
	formRaw   = 15
)

const (
	second      = 1_000_000_000
	millisecond = 1_000_000

	// tableSize is how many channel names a batch remembers. Further ones take the last place in turn.
	tableSize  = 16
	newChannel = 0xff
)

var decimals = [formZero]kernel.Decimal{
	{Exponent: 0}, {Exponent: 1}, {Exponent: 2}, {Exponent: 3}, {Exponent: 4}, {Exponent: 5}, {Exponent: 6},
	{Exponent: 1, Rounding: kernel.Multiplied}, {Exponent: 2, Rounding: kernel.Multiplied}, {Exponent: 3, Rounding: kernel.Multiplied},
	{Exponent: 1, Rounding: kernel.Single}, {Exponent: 2, Rounding: kernel.Single}, {Exponent: 3, Rounding: kernel.Single},
	{Exponent: 4, Rounding: kernel.Single},
}

// A trailer ends a batch with what is known only after the last record.
type trailer struct {
	count int
	// The last key, with its time counted from the base. A batch of one point leaves it out.
	time   int64
	series []byte
}

// trailerRoom bounds a trailer's size, less its series.
const trailerRoom = 3 + binary.MaxVarintLen64 + 2

func (t trailer) append(dst []byte) []byte {
	start := len(dst)
	dst = binary.AppendUvarint(dst, uint64(t.count))
	if t.count > 1 {
		dst = append(binary.AppendVarint(dst, t.time), t.series...)
	}
	return binary.LittleEndian.AppendUint16(dst, uint16(len(dst)-start))
}

// trailer returns where the trailer starts, and a zero count if it is unreadable.
func (b Batch) trailer() (t trailer, start int) {
	end := len(b) - 2
	if end < 1 {
		return t, 0
	}
	if start = end - int(binary.LittleEndian.Uint16(b[end:])); start < 1 {
		return t, 0
	}
	count, size := binary.Uvarint(b[start:end])
	if size <= 0 || count > MaxPoints {
		return t, 0
	}
	rest := b[start+size : end]
	if count > 1 {
		if t.time, size = binary.Varint(rest); size <= 0 {
			return t, 0
		}
		t.series = rest[size:]
	} else if len(rest) > 0 {
		return t, 0
	}
	t.count = int(count)
	return t, start
}

// Len returns the number of points.
func (b Batch) Len() int {
	t, _ := b.trailer()
	return t.count
}

// Bounds returns the first and last key.
func (b Batch) Bounds() (first, last keys.Key) {
	r := b.parser()
	defer r.release()
	first.Time = r.firstTime()
	first.Series = string(r.series())
	if t, _ := b.trailer(); t.count > 1 {
		return first, keys.Key{Series: string(t.series), Time: r.base + t.time}
	}
	return first, first
}

// Within reports whether all keys lie in span.
func (b Batch) Within(span keys.Span) bool {
	r := b.parser()
	defer r.release()
	r.readKey()
	first, last := r.series(), r.series()
	if t, _ := b.trailer(); t.count > 1 {
		last = t.series
	}
	if string(first) > span.Start.Series && string(last) < span.End.Series {
		return true
	}
	firstKey, lastKey := b.Bounds()
	return span.Contains(firstKey) && span.Contains(lastKey)
}

// load reads up to 8 bytes as a little-endian number. Callers mask what they need.
func load(data []byte, at int) uint64 {
	if at+8 <= len(data) {
		return binary.LittleEndian.Uint64(data[at:])
	}
	return loadShort(data, at)
}

func loadShort(data []byte, at int) uint64 {
	var padded [8]byte
	copy(padded[:], data[min(at, len(data)):])
	return binary.LittleEndian.Uint64(padded[:])
}

// appendLow appends the low bytes of a number, least first.
func appendLow(dst []byte, number uint64, size int) []byte {
	return binary.LittleEndian.AppendUint64(dst, number)[:len(dst)+size]
}

func lowBytes(size int) uint64 { return 1<<(8*size&63) - 1 }

// Weight is the size by which a batch is limited: its bytes, or a share of its series keys' if that is more.
// A record of three bytes can repeat a key of a thousand, which a store then holds in full.
func (b Batch) Weight() int {
	keyBytes := 0
	for r := b.Reader(); r.Next(); {
		keyBytes += len(r.Series())
	}
	return max(len(b), keyBytes/keyBytesPerByte)
}
