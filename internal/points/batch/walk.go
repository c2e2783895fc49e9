package batch

import (
	"encoding/binary"
	"math"

	"meterline/internal/points/block/kernel"
)

// MaxShortKey is the length of the longest series key that a ShortKey holds.
const MaxShortKey = 31

// ShortKey is a series key padded with zeros, and its length in the last byte.
// It can be compared and hashed as four words.
type ShortKey [MaxShortKey + 1]byte

// Set makes k hold series, which must be short enough.
func (k *ShortKey) Set(series []byte) {
	*k = ShortKey{MaxShortKey: byte(len(series))}
	copy(k[:MaxShortKey], series)
}

// Series returns the key that k holds.
func (k *ShortKey) Series() []byte {
	length := k[MaxShortKey] & MaxShortKey
	return k[:length:length]
}

// Reading is a series that has a short key and one point, as nearly all live ones do.
type Reading struct {
	key  [keyLead + MaxShortKey + 1]byte
	Time int64
	// The value is kept as it was sent, since whoever stores it wants digits too.
	number  int64
	decimal kernel.Decimal
}

// noDecimal says that a Reading's number is the bits of its value.
var noDecimal = kernel.Decimal{Exponent: math.MaxUint8}

// usualForms gives the decimal of each form that has digits, and a mask for them.
var usualForms = func() (forms [16]struct {
	decimal kernel.Decimal
	mask    int32
}) {
	for form, d := range decimals {
		forms[form].decimal, forms[form].mask = d, -1
	}
	return forms
}()

// Value returns the reading's value.
func (r *Reading) Value() float64 {
	if r.decimal == noDecimal {
		return math.Float64frombits(uint64(r.number))
	}
	return r.decimal.Float(r.number)
}

// Digits returns the value's digits in d, if that is how it was sent.
func (r *Reading) Digits(d kernel.Decimal) (digits int64, ok bool) { return r.number, r.decimal == d }

// Key returns the reading's series.
func (r *Reading) Key() *ShortKey { return (*ShortKey)(r.key[keyLead:]) }

// MaxReadings bounds the readings that Walk gives at a time.
const MaxReadings = 128

// Walk gives each series in order to one of two functions: readings, many at a
// time, to the first, and any other to the second. Neither may keep its arguments.
func (b Batch) Walk(readings func([]Reading), other func(series []byte, times []int64, values []float64)) {
	r := b.parser()
	defer r.release()
	n := 0
	give := func() {
		if n > 0 {
			readings(r.readings[:n])
		}
		n = 0
	}
	for {
		if n += r.usualReadings(r.readings[n:]); n == MaxReadings {
			give()
			continue
		}
		if !r.next() {
			give()
			return
		}
		if series := r.series(); len(r.times) == 0 && len(series) <= MaxShortKey {
			out := &r.readings[n]
			out.Key().Set(series)
			out.Time, out.number, out.decimal = r.time[0], int64(math.Float64bits(r.value[0])), noDecimal
			n++
		} else {
			give()
			times, values := r.points()
			other(series, times, values)
		}
	}
}

// A usual record changes the end of the pair or goes to a known channel, has a
// time near the base, and has a decimal value. The loops over such records have
// no branch that depends on a reading.
const (
	// usualRoom covers every load from a usual record, and the next record's first byte.
	usualRoom = 32
	unusual   = 0x80
)

// keySizes and pointSizes give the bytes of a usual record, by the two parts of its control word.
var keySizes, pointSizes = func() (key [keyMask + 1]uint8, point [1 << (16 - timeShift)]uint8) {
	for control := range key {
		if key[control] = uint8(2 + control&pairMask); control == 0 || control&pairMask == pairLiteral || control>>channelShift == channelNamed {
			key[control] = unusual
		}
	}
	for i := range point {
		control := i << timeShift
		code, form := control>>timeShift&timeMask, control>>formShift
		if form < formZero {
			point[i] = uint8(control>>sizeShift&3 + 1)
		}
		if code == timeMillis {
			point[i] += 2
		} else if code >= timeSame {
			point[i] = unusual
		}
		if form == formRaw {
			point[i] = unusual
		}
	}
	return key, point
}()

// usualSize returns the size of the record that starts with word, or at least unusual.
func usualSize(word uint64) int {
	return int(keySizes[word&keyMask]) + int(pointSizes[uint16(word)>>timeShift])
}

// usualKey returns the pair's tail and the channel after a usual record.
func usualKey(word, tail uint64, channel int) (uint64, int) {
	how := int(word >> channelShift & 3)
	return tail ^ (tail^word>>16)&lowBytes(int(word&pairMask)), (channel + how) & (how>>1 - 1)
}

// usualReadings reads series of one usual record into room, and returns how many.
func (r *parser) usualReadings(room []Reading) (n int) {
	data, at, tail, channel := r.data, r.at, r.tail, r.channel
	end, tailAt := min(r.end, len(data)-usualRoom), r.pairEnd-8
	if r.pairEnd > keyLead+MaxShortKey {
		return 0
	}
	var ready uint // which of r.patterns are made
	for ; n < len(room) && at < end; n++ {
		record := (*[usualRoom]byte)(data[at:])
		word := binary.LittleEndian.Uint64(record[:])
		size := usualSize(word)
		if size >= unusual || record[size&15]&keyMask == 0 {
			break
		}
		nextTail, nextChannel := usualKey(word, tail, channel)
		place := uint(nextChannel) % tableSize
		if ready>>place&1 == 0 {
			if !r.makePattern(place) {
				break
			}
			ready |= 1 << place
		}
		at, tail, channel = at+size, nextTail, nextChannel

		out := &room[n]
		*out.Key() = r.patterns[place]
		binary.BigEndian.PutUint64(out.key[tailAt&31:], tail)
		code, rest := word>>timeShift&timeMask, binary.LittleEndian.Uint64(record[2+word&pairMask:])
		isMillis := -((code + 32 - timeMillis) >> 5 & 1)
		out.Time = r.base + int64(code*second&^isMillis|rest&0xffff*millisecond&isMillis)
		form := &usualForms[word>>formShift&15]
		out.number, out.decimal = int64(digitsOf(uint32(rest>>(isMillis&16)), word)&form.mask), form.decimal
	}
	if n > 0 {
		r.time[0] = room[n-1].Time
		r.skipTo(at, n, tail, channel)
	}
	return n
}

// makePattern prepares the key of the current pair with one channel, if that is short.
func (r *parser) makePattern(channel uint) bool {
	pair, name := r.key[keyLead:r.pairEnd], r.channels[channel].of(r.data)
	if len(pair)+len(name) > MaxShortKey {
		return false
	}
	pattern := &r.patterns[channel]
	pattern.Set(pair)
	pattern[MaxShortKey] += byte(copy(pattern[len(pair):], name))
	return true
}

// skipTo moves past some usual records, given the key that they end with.
func (r *parser) skipTo(at, records int, tail uint64, channel int) {
	r.at, r.left, r.tail = at, r.left-records, tail
	binary.BigEndian.PutUint64(r.key[r.pairEnd-8:], tail)
	if channel != r.channel {
		r.channel = channel
		r.readChannel(channelSame)
	}
}
