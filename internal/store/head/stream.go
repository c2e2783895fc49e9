package head

import (
	"encoding/binary"
	"math"

	"meterline/internal/store/run"
)

// stream is one series' loose points, in order of arrival. It holds the newest
// point plainly, and for each other point a token that steps back to it from
// its successor. So a query for the last minutes decodes only those, and an
// append touches only this struct until its inline bytes spill to the arena.
//
// A token is a uvarint of payload<<2 | flags. The payload is the zigzag change
// in number or, with flagRebase, the earlier scale, followed by the earlier
// number in 8 bytes. With flagTime a uvarint of change<<3 | unit<<1 | late
// follows: the zigzag change in step in one of timeUnits or, for unitRaw, 8 more bytes.
type stream struct {
	time, step int64
	number     int64 // the value times 10^scale, or its bits
	newest     int64 // the greatest time of any loose point
	spilled    ref   // earlier tokens: a link and a copy of used and inline
	sealed     ref   // the series' blocks, newest first: a link and a block
	count      uint16
	scale      uint8
	used       uint8 // tokens fill inline from its end, newest first
	inline     [inlineBytes]byte
}

const (
	inlineBytes = 51 // makes a stream 96 bytes, and a spill 56
	linkBytes   = 4

	flagTime   = 1
	flagRebase = 2
	unitRaw    = 3

	scaleBits = uint8(len(powersOfTen))
	// A series of arbitrary floats looks for a decimal scale again this often.
	rescaleEvery = 8
)

var (
	powersOfTen = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6}
	timeUnits   = [...]int64{1e9, 1e6, 1}
)

func zigzag(n int64) uint64   { return uint64(n<<1) ^ uint64(n>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// toNumber returns the number from which toValue gives back value's exact bits, if there is one.
func toNumber(value float64, scale uint8) (int64, bool) {
	if scale >= scaleBits {
		return int64(math.Float64bits(value)), true
	}
	number := int64(math.RoundToEven(value * powersOfTen[scale]))
	return number, math.Float64bits(toValue(number, scale)) == math.Float64bits(value)
}

func toValue(number int64, scale uint8) float64 {
	if scale >= scaleBits {
		return math.Float64frombits(uint64(number))
	}
	return float64(number) / powersOfTen[scale]
}

func findScale(value float64) (int64, uint8) {
	for scale := uint8(0); ; scale++ {
		if number, ok := toNumber(value, scale); ok {
			return number, scale
		}
	}
}

func (s *stream) append(a *arena, time int64, value float64) {
	number, ok := toNumber(value, s.scale)
	scale := s.scale
	if !ok || scale == scaleBits && s.count%rescaleEvery == 0 {
		number, scale = findScale(value)
	}
	step, late := time-s.time, time <= s.newest
	change := zigzag(number - s.number)
	switch {
	case s.count == 0:
		step, s.newest = 0, time
	case step == s.step && !late && scale == s.scale && change < 1<<12 && s.used <= inlineBytes-2:
		// The usual token, of one or two bytes, written without a branch on which.
		token := uint16(change << 2)
		long := uint8((0x7f - int32(token)) >> 31 & 1)
		at := inlineBytes - s.used
		s.inline[at-1] = byte(token >> 7)
		s.used += 1 + long
		s.inline[at-1-long] = byte(token)&0x7f | long<<7
	default:
		s.appendToken(a, change, scale, step-s.step, late)
	}
	s.time, s.step, s.number, s.scale, s.newest = time, step, number, scale, max(s.newest, time)
	s.count++
}

func (s *stream) appendToken(a *arena, change uint64, scale uint8, stepChange int64, late bool) {
	var buffer [32]byte
	var token []byte
	var flags uint64
	if stepChange != 0 || late {
		flags = flagTime
	}
	if scale == s.scale && change < 1<<61 {
		token = binary.AppendUvarint(buffer[:0], change<<2|flags)
	} else {
		token = binary.LittleEndian.AppendUint64(append(buffer[:0], s.scale<<2|flagRebase|byte(flags)), uint64(s.number))
	}
	if flags != 0 {
		token = appendStepChange(token, stepChange, late)
	}
	if int(s.used)+len(token) > inlineBytes {
		spill, room := a.alloc(linkBytes + 1 + inlineBytes)
		binary.LittleEndian.PutUint32(room, uint32(s.spilled))
		room[linkBytes] = s.used
		copy(room[linkBytes+1:], s.inline[:])
		s.spilled, s.used = spill, 0
	}
	s.used += uint8(len(token))
	copy(s.inline[inlineBytes-s.used:], token)
}

func appendStepChange(token []byte, change int64, late bool) []byte {
	var flags uint64
	if late {
		flags = 1
	}
	switch {
	case change%1e9 == 0:
		return binary.AppendUvarint(token, zigzag(change/1e9)<<3|flags)
	case change%1e6 == 0:
		return binary.AppendUvarint(token, zigzag(change/1e6)<<3|1<<1|flags)
	case zigzag(change) < 1<<60:
		return binary.AppendUvarint(token, zigzag(change)<<3|2<<1|flags)
	}
	return binary.LittleEndian.AppendUint64(append(token, byte(unitRaw<<1|flags)), uint64(change))
}

// uvarint reads a number that this package wrote, and returns the next position.
func uvarint(b []byte, at int) (uint64, int) {
	var n uint64
	for shift := uint(0); ; shift += 7 {
		c := b[at]
		at++
		if n |= uint64(c&0x7f) << (shift & 63); c < 0x80 {
			return n, at
		}
	}
}

// decode returns the loose points in time order, the last arrival for each
// time. It may leave out points before from. Room must hold s.count points.
func (s *stream) decode(a *arena, from int64, room run.Points) run.Points {
	times, values := room.Times[:s.count], room.Values[:s.count]
	time, step, number, scale := s.time, s.step, s.number, s.scale
	tokens, at, spilled := s.inline[:], inlineBytes-int(s.used), s.spilled
	i, sorted := len(times)-1, true
	for ; ; i-- {
		times[i], values[i] = time, toValue(number, scale)
		if i == 0 {
			break
		}
		if at == inlineBytes {
			spill := a.at(spilled)
			tokens, at = spill[linkBytes+1:], inlineBytes-int(spill[linkBytes])
			spilled = ref(binary.LittleEndian.Uint32(spill))
		}
		var token, timing uint64
		if token, at = uvarint(tokens, at); token&flagRebase == 0 {
			number -= unzigzag(token >> 2)
		} else {
			scale, number, at = uint8(token>>2), int64(binary.LittleEndian.Uint64(tokens[at:])), at+8
		}
		earlier := time - step
		if token&flagTime != 0 {
			if timing, at = uvarint(tokens, at); timing>>1&3 == unitRaw {
				step, at = step-int64(binary.LittleEndian.Uint64(tokens[at:])), at+8
			} else {
				step -= unzigzag(timing>>3) * timeUnits[timing>>1&3]
			}
		}
		if timing&1 != 0 {
			sorted = false
		} else if time < from {
			break // a point that was not late is newer than all that came before it
		}
		time = earlier
	}
	points := run.Points{Times: times[i:], Values: values[i:]}
	if sorted {
		return points
	}
	return sortArrivals(points)
}

// sortArrivals is an insertion sort, since a stream is short and few points are late.
func sortArrivals(p run.Points) run.Points {
	n := 1
	for i := 1; i < len(p.Times); i++ {
		time, value := p.Times[i], p.Values[i]
		at := n
		for at > 0 && p.Times[at-1] >= time {
			at--
		}
		if at == n {
			n++
		} else if p.Times[at] != time {
			copy(p.Times[at+1:], p.Times[at:n])
			copy(p.Values[at+1:], p.Values[at:n])
			n++
		}
		p.Times[at], p.Values[at] = time, value
	}
	return run.Points{Times: p.Times[:n], Values: p.Values[:n]}
}
