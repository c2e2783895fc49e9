package batch

import (
	"bytes"
	"encoding/binary"
	"math"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

// keyLead is spare room before a key, so that the last 8 bytes of any pair can be written at once.
const keyLead = 8

// A parser reads records. Bad bytes make it stop early, and so do pairs and
// times that do not ascend.
type parser struct {
	data    []byte
	at, end int // the records not yet read
	left    int // points that the trailer still allows
	base    int64
	bad     bool

	pairEnd, keyEnd int    // in key
	tail            uint64 // the 8 bytes before pairEnd, big-endian
	control         uint   // of the series' first record
	channel, known  int    // the current place in channels, and how many are filled
	channels        [tableSize]extent

	// A series of one point, the usual case, stays out of the slices.
	time   [1]int64
	value  [1]float64
	times  []int64
	values []float64

	key [keyLead + keys.MaxSeriesLength]byte

	// Working memory for Walk.
	patterns [tableSize]ShortKey
	readings [MaxReadings]Reading
}

// An extent is a stretch of a byte slice that is known from context.
type extent struct{ start, size uint32 }

func (e extent) of(data []byte) []byte { return data[e.start:][:e.size] }

func (r *parser) start(b Batch) {
	t, end := b.trailer()
	r.data, r.at, r.end, r.left, r.bad = b, 1, end, t.count, false
	r.pairEnd, r.keyEnd, r.tail, r.channel, r.known, r.time[0] = keyLead, keyLead, 0, 0, 0, 0
	r.channels[0] = extent{}
	r.base = r.varint() * second
}

func (r *parser) series() []byte { return r.key[keyLead:r.keyEnd:r.keyEnd] }

func (r *parser) points() ([]int64, []float64) {
	if len(r.times) == 0 {
		return r.time[:], r.value[:]
	}
	return r.times, r.values
}

// digitsOf returns the digits at the low end of word, whose size is in a control word.
func digitsOf(word uint32, control uint64) int32 {
	unused := ^control >> (sizeShift - 3) & 24
	return int32(word<<unused) >> unused
}

// next reads a series.
func (r *parser) next() bool {
	if r.at >= r.end {
		return false
	}
	control := r.readKey()
	r.times = r.times[:0]
	if control>>timeShift&timeMask == timeBlock {
		r.readBlock()
	} else {
		r.readPoint(control, r.base)
	}
	if r.continues() {
		r.readRest()
	}
	r.require(r.at <= r.end && r.left >= 0)
	return !r.bad
}

func (r *parser) require(ok bool) bool {
	if !ok {
		r.at, r.bad = len(r.data), true
	}
	return ok
}

func (r *parser) continues() bool { return r.at < r.end && r.data[r.at]&keyMask == 0 }

// readKey reads a series' first control word and the changes to the key.
func (r *parser) readKey() (control uint) {
	word := load(r.data, r.at)
	control = uint(word & 0xffff)
	r.control, r.at = control, r.at+2
	if size := int(control & pairMask); size != pairLiteral {
		tail := r.tail&^lowBytes(size) | word>>16&lowBytes(size)
		r.require(size <= r.pairEnd-keyLead && (tail > r.tail || size == 0))
		binary.BigEndian.PutUint64(r.key[r.pairEnd-8:], tail)
		r.tail, r.at = tail, r.at+size
		if control>>channelShift&3 == channelSame {
			return control
		}
	} else {
		r.readPair()
	}
	r.readChannel(control >> channelShift & 3)
	return control
}

func (r *parser) readPair() {
	start := keyLead + r.count(r.pairEnd-keyLead)
	rest := r.extent(len(r.key) - start).of(r.data)
	r.require(bytes.Compare(rest, r.key[start:r.pairEnd]) > 0)
	r.pairEnd = start + copy(r.key[start:], rest)
	r.loadTail()
}

func (r *parser) loadTail() { r.tail = binary.BigEndian.Uint64(r.key[r.pairEnd-8:]) }

func (r *parser) readChannel(how uint) {
	switch how {
	case channelNext:
		r.channel++
	case channelFirst:
		r.channel = 0
	case channelNamed:
		r.channel = int(load(r.data, r.at) & 0xff)
		if r.at++; r.channel == newChannel {
			r.known = min(r.known+1, tableSize)
			r.channel = r.known - 1
			r.channels[r.channel] = r.extent(keys.MaxChannelLength)
		}
	}
	if r.require(r.channel < r.known) {
		name := r.channelName()
		r.keyEnd = r.pairEnd + copy(r.key[r.pairEnd:], name)
		r.require(r.keyEnd == r.pairEnd+len(name))
	}
}

func (r *parser) channelName() []byte { return r.channels[r.channel%tableSize].of(r.data) }

func (r *parser) readPoint(control uint, from int64) {
	switch code := control >> timeShift & timeMask; {
	case code < timeSame:
		r.time[0] = from + int64(code)*second
	case code == timeMillis:
		r.time[0] = from + int64(load(r.data, r.at)&0xffff)*millisecond
		r.at += 2
	case code == timeSeconds:
		r.time[0] = from + r.varint()*second
	case code == timeAbsolute:
		r.time[0] = int64(load(r.data, r.at))
		r.at += 8
	}
	switch form, word := control>>formShift, load(r.data, r.at); {
	case form < formZero:
		r.value[0] = decimals[form].Float(int64(digitsOf(uint32(word), uint64(control))))
		r.at += int(control>>sizeShift&3 + 1)
	case form == formZero:
		r.value[0] = 0
	default:
		r.value[0] = math.Float64frombits(word)
		r.at += 8
	}
	r.left--
}

// readRest reads the further records of a series.
func (r *parser) readRest() {
	if len(r.times) == 0 {
		r.times, r.values = append(r.times, r.time[0]), append(r.values[:0], r.value[0])
	}
	for r.continues() && r.require(r.left > 0) {
		control, before, count := uint(load(r.data, r.at)&0xffff), r.time[0], len(r.times)
		if r.at += 2; control>>timeShift&timeMask == timeBlock {
			r.readBlock()
		} else {
			r.readPoint(control, before)
			r.times, r.values = append(r.times, r.time[0]), append(r.values, r.value[0])
		}
		r.require(len(r.times) > count && r.times[count] > before)
	}
}

func (r *parser) cutBlock() block.Block {
	blk, _, err := block.Cut(r.data[min(r.at, r.end):r.end])
	r.at += len(blk)
	r.require(err == nil)
	return blk
}

// readBlock does not verify the block: whatever carries a batch has its own
// checksum, and Validate checks what the block decodes to.
func (r *parser) readBlock() {
	blk := r.cutBlock()
	times, values, err := blk.Decode(r.times, r.values[:len(r.times)])
	if r.require(err == nil) {
		r.left -= len(times) - len(r.times)
		r.times, r.values, r.time[0] = times, values, times[len(times)-1]
	}
}

// firstTime reads the first key and no more.
func (r *parser) firstTime() int64 {
	control := r.readKey()
	if control>>timeShift&timeMask == timeBlock {
		first, _ := r.cutBlock().Times()
		return first
	}
	r.readPoint(control, r.base)
	return r.time[0]
}

func (r *parser) uvarint() uint64 {
	number, size := binary.Uvarint(r.data[min(r.at, r.end):r.end])
	r.at += size
	r.require(size > 0)
	return number
}

func (r *parser) varint() int64 {
	code := r.uvarint()
	return int64(code>>1) ^ -int64(code&1)
}

func (r *parser) count(limit int) int {
	if n := r.uvarint(); r.require(n <= uint64(limit)) {
		return int(n)
	}
	return 0
}

// extent reads a length and steps over that many bytes.
func (r *parser) extent(limit int) extent {
	size := r.count(limit)
	if !r.require(size <= r.end-r.at) {
		return extent{}
	}
	r.at += size
	return extent{uint32(r.at - size), uint32(size)}
}
