package batch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"meterline/internal/base/format"
	"meterline/internal/points/keys"
)

// Validate checks all that a batch from outside could get wrong: its framing,
// the order and spelling of its keys, its times, and its trailer.
func (b Batch) Validate() error {
	_, err := b.Inspect()
	return err
}

// Findings are what validating a batch shows.
type Findings struct {
	// Exchanges says that some of the points store them.
	Exchanges bool
	Weight    int
}

// Inspect is Validate, and returns what it has found.
func (b Batch) Inspect() (_ Findings, err error) {
	var names nameChecker
	if err = b.CheckVersion(); err == nil {
		err = b.validate(&names)
	}
	if err != nil {
		return Findings{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	// With usual names, that needs no second pass.
	if names.series*(names.longestPair+names.longestChannel)/keyBytesPerByte <= len(b) {
		return Findings{names.exchanges, len(b)}, nil
	}
	return Findings{names.exchanges, b.Weight()}, nil
}

// CheckVersion is all that a batch needs if a node has validated it, which may have been a newer one.
func (b Batch) CheckVersion() error {
	if len(b) == 0 {
		return errors.New("a batch is empty")
	}
	return format.Check("a batch", b[0], version)
}

func (b Batch) validate(names *nameChecker) error {
	t, _ := b.trailer()
	if t.count == 0 || uint64(len(b)) > math.MaxUint32 {
		return fmt.Errorf("it must hold 1 to %d points", MaxPoints)
	}
	r := b.parser()
	defer r.release()
	for r.next() {
		names.series++
		err := names.check(r)
		if err == nil {
			err = checkPoints(r)
		}
		if err != nil {
			return fmt.Errorf("series %d: %w", names.series, err)
		}
		names.series += names.skim(r)
	}
	switch {
	case r.bad:
		return errors.New("a record is unreadable or out of order")
	case r.left != 0:
		return errors.New("it holds fewer points than it says")
	case t.count > 1 && (r.base+t.time != r.time[0] || !bytes.Equal(t.series, r.series())):
		return errors.New("its last key is not what it says")
	}
	return nil
}

// A nameChecker remembers enough of the key before to look only at what changed.
type nameChecker struct {
	// The pair's two ids, where they are numbers in its last 8 bytes.
	first, second numberField
	channel       []byte
	// ascending has a bit for each channel in the table that comes after the one before it.
	ascending uint
	tail      uint64
	exchanges bool

	series, longestPair, longestChannel int
}

type numberField struct{ mask, greatest uint64 }

// numberIn returns the field of an encoded id that has `after` bytes of the pair after it.
func numberIn(id []byte, after int) numberField {
	size, limit := len(id)-1, keys.NumberLimit(id)
	if limit == 0 || size+after > 8 || size == 8 {
		return numberField{}
	}
	return numberField{lowBytes(size) << (8 * after), (limit - 1) << (8 * after)}
}

// fits reports whether the pair that was last checked in full would be as sound with this tail.
func (c *nameChecker) fits(tail uint64) bool {
	return (tail^c.tail)&^(c.first.mask|c.second.mask) == 0 && tail&c.first.mask <= c.first.greatest && tail&c.second.mask <= c.second.greatest
}

func (c *nameChecker) check(r *parser) error {
	changed, how := int(r.control&pairMask), r.control>>channelShift&3
	if before := c.channel; how != channelSame || changed == 0 {
		if c.channel = r.channelName(); changed == 0 && bytes.Compare(before, c.channel) >= 0 {
			return errors.New("channels are out of order")
		}
	}
	if how == channelNamed && r.channel > 0 {
		c.ascending &^= 1 << r.channel
		if bytes.Compare(r.channels[r.channel-1].of(r.data), c.channel) < 0 {
			c.ascending |= 1 << r.channel
		}
	}
	series := r.series()
	if changed != pairLiteral && how != channelNamed && c.fits(r.tail) && series[0] == keys.SpacePoints {
		return nil
	}
	if err := keys.CheckSeries(series); err != nil {
		return err
	}
	first, second, channel, _ := keys.Cut(series)
	if len(channel) != r.keyEnd-r.pairEnd {
		return keys.ErrMalformed
	}
	c.longestPair, c.longestChannel = max(c.longestPair, len(series)-len(channel)), max(c.longestChannel, len(channel))
	c.exchanges = c.exchanges || keys.IsExchangeChannel(channel)
	c.first, c.second, c.tail = numberIn(first, len(second)), numberIn(second, 0), r.tail
	return nil
}

// skim steps over the sound, usual records that follow a checked series, and
// returns how many. It leaves the last of them, so that r.next knows its time.
func (c *nameChecker) skim(r *parser) int {
	if r.base >= keys.MaxTime-math.MaxUint16*millisecond {
		return 0
	}
	// A directory entry must have the channel, time and value of the one before.
	var fixed, wanted uint64
	if r.key[keyLead] == keys.SpaceDirectory {
		fixed, wanted = math.MaxUint16&^pairMask, uint64(r.control&^keyMask)
		if wanted>>formShift != formZero || wanted>>timeShift&timeMask >= timeSame {
			return 0
		}
	}
	data, end, pairSize := r.data, min(r.end, len(r.data)-8), uint64(r.pairEnd-keyLead)
	at, tail, channel := r.at, r.tail, r.channel
	lastAt, lastTail, lastChannel, records := at, tail, channel, 0
	for ; at < end; records++ {
		word := binary.LittleEndian.Uint64(data[at:])
		size := usualSize(word)
		nextTail, nextChannel := usualKey(word, tail, channel)
		if size >= unusual || word&fixed != wanted || nextChannel >= r.known {
			break
		}
		if changed := word & pairMask; changed == 0 {
			if nextChannel != channel+1 || c.ascending>>(nextChannel&63)&1 == 0 {
				break
			}
		} else if nextTail <= tail || changed > pairSize || !c.fits(nextTail) {
			break
		}
		lastAt, lastTail, lastChannel = at, tail, channel
		at, tail, channel = at+size, nextTail, nextChannel
	}
	if records < 2 {
		return 0
	}
	r.skipTo(lastAt, records-1, lastTail, lastChannel)
	c.channel = r.channelName()
	return records - 1
}

func checkPoints(r *parser) error {
	times := r.times
	for i := 1; i < len(times); i++ {
		if times[i] <= times[i-1] {
			return errors.New("times are out of order")
		}
	}
	if r.time[0] == keys.MaxTime {
		return errors.New("a time is too late")
	}
	if r.key[keyLead] == keys.SpaceDirectory && (len(times) > 0 || r.time[0] != 0 || math.Float64bits(r.value[0]) != 0) {
		return errors.New("a directory entry must be one point, at time 0 with value 0")
	}
	return nil
}
