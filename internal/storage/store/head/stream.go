package head

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// stream is one series' loose points, in order of arrival, and fills one cache
// line. Each point but the first has a token, which leads from the state after
// it to the state before. So a query for the last minutes decodes only those,
// and an append touches only this struct until its tokens spill to the arena.
//
// A token is 16-bit words, and is read from its last. The low four bits of that
// are the step in time, as 1 to 14 seconds or stepMillis, and the rest the change
// in number. If those four bits are zero, the word is padding or ends a long token.
type stream struct {
	newest  int64 // the greatest time of any loose point
	number  int64 // the last value to arrive, in form
	spilled ref   // earlier tokens: a link and a copy of tokens
	sealed  ref   // the series' blocks, newest first
	count   uint16
	form    form
	used    uint8
	tokens  [tokenBytes]byte
}

const (
	tokenBytes = 36
	linkBytes  = 4

	stepBits   = 4
	stepMillis = 1<<stepBits - 1 // the word before holds the step
	maxChange  = 1 << (15 - stepBits)

	// A long token is the earlier form if it changed, the zigzag change in
	// number, the step, and a word with these flags and two-bit fields.
	longToken        = 1 << 15
	longLate         = 1 << 4 // the step is back from newest, which stays
	longForm         = 1 << 5
	unitShift        = 6 // a place in timeUnits
	stepWordsShift   = 8 // less one
	changeWordsShift = 10

	// A series whose values are no decimals, or jump about, looks for a better form this often.
	reformEvery = 8
)

var (
	timeUnits = [4]uint64{1e9, 1e6, 1}
	words     = binary.LittleEndian
)

// appendUsual adds a point, whose value is number in s.form, if its token is
// short and fits. It does not branch on the kind of clock.
func (s *stream) appendUsual(time, number int64) bool {
	step, used := uint64(time-s.newest), uint(s.used)
	millis := step / 1e6
	change, seconds := number-s.number, uint32(millis)/1000
	long := uint((uint32(millis) - seconds*1000 + (stepMillis-1-seconds)>>31 + 1023) >> 10)
	if s.count == 0 || time <= s.newest || millis > math.MaxUint16 || millis*1e6 != step ||
		uint64(change+maxChange) >= 2*maxChange || used+2*long > tokenBytes-2 {
		return false
	}
	words.PutUint16(s.tokens[used:], uint16(millis))
	words.PutUint16(s.tokens[used+2*long:], uint16(change)<<stepBits|uint16(uint(seconds)|-long)&stepMillis)
	s.newest, s.number, s.used, s.count = time, number, uint8(used+2+2*long), s.count+1
	return true
}

// append adds any point. usual is the decimal form that last suited the series.
func (s *stream) append(a *arena, time int64, value float64, usual *form) {
	f, reform := *usual, s.count%reformEvery == 0
	number, ok := f.digits(value)
	switch {
	case ok && reform && s.count > 0 && uint64(number-s.number+1<<15) >= 1<<16:
		f, number = findForm(value, 0)
	case ok:
	case s.form == formBits && !reform:
		f, number = formBits, int64(math.Float64bits(value))
	default:
		f, number = findForm(value, f&15)
	}
	if f != formBits {
		*usual = f
	}
	if s.used > tokenBytes-4 {
		s.spill(a)
	}
	switch {
	case s.count == 0:
		s.newest = time
	case f == s.form && s.appendUsual(time, number):
		return
	default:
		s.appendLong(a, time, number-s.number, f)
	}
	s.newest, s.number, s.form, s.count = max(s.newest, time), number, f, s.count+1
}

func (s *stream) appendLong(a *arena, time, change int64, f form) {
	var room [32]byte
	token, last, step := room[:0], uint16(longToken), uint64(time-s.newest)
	if f != s.form {
		token, last = words.AppendUint16(token, uint16(s.form)), last|longForm
	}
	if time <= s.newest {
		step, last = -step, last|longLate
	}
	switch {
	case step%1e9 == 0:
		step /= 1e9
	case step%1e6 == 0:
		step, last = step/1e6, last|1<<unitShift
	default:
		last |= 2 << unitShift
	}
	token, changeWords := appendWords(token, uint64(change<<1^change>>63))
	token, stepWords := appendWords(token, step)
	token = words.AppendUint16(token, last|changeWords<<changeWordsShift|stepWords<<stepWordsShift)
	if int(s.used)+len(token) > tokenBytes {
		s.spill(a)
	}
	s.used += uint8(copy(s.tokens[s.used:], token))
}

func appendWords(token []byte, number uint64) (out []byte, lessOne uint16) {
	extra := (bits.Len64(number|1) - 1) / 16
	return words.AppendUint64(token, number)[:len(token)+2+2*extra], uint16(extra)
}

// takeWords reads the number that ends at `at`, and returns where it starts.
func takeWords(tokens *[tokenBytes]byte, at uint, lessOne uint16) (number uint64, start uint) {
	for range lessOne&3 + 1 {
		at -= 2
		number = number<<16 | uint64(words.Uint16(tokens[at:]))
	}
	return number, at
}

func (s *stream) spill(a *arena) {
	at, room := a.alloc(linkBytes + tokenBytes)
	words.PutUint32(room, uint32(s.spilled))
	copy(room[linkBytes:], s.tokens[:s.used]) // the rest is zeros: padding
	s.spilled, s.used = at, 0
}

// loose is points with their values as numbers in one form.
type loose struct {
	times, numbers []int64
	form           form
}

type looseRoom struct{ times, numbers [maxLoose]int64 }

// decode returns the loose points from a time on, in time order, with the last
// arrival for each time. There must be some.
func (s *stream) decode(a *arena, from int64, room *looseRoom) loose {
	count := int(s.count)
	times, numbers := room.times[:count], room.numbers[:count]
	time, number, f := s.newest, s.number, s.form
	tokens, at, spilled := &s.tokens, uint(s.used), s.spilled
	// Points are written from the end. Those from `converted` on are in formBits.
	i, converted, firstLate := count, count, count
	for time >= from {
		if at == 0 {
			if spilled == 0 {
				i--
				times[i], numbers[i] = time, number
				break
			}
			spill := a.at(spilled)
			tokens, at, spilled = (*[tokenBytes]byte)(spill[linkBytes:]), tokenBytes, ref(words.Uint32(spill))
		}
		var taken int
		if taken, at, time, number = takeShort(times[:i], numbers[:i], tokens, at, time, number, from); taken > 0 {
			i -= taken
			continue
		}
		at -= 2
		last := words.Uint16(tokens[at:])
		if last == 0 {
			continue
		}
		var step, change uint64
		step, at = takeWords(tokens, at, last>>stepWordsShift)
		change, at = takeWords(tokens, at, last>>changeWordsShift)
		other := time - int64(step*timeUnits[last>>unitShift&3])
		if last&longLate == 0 {
			i--
			times[i], numbers[i], time = time, number, other
		} else if other >= from {
			i--
			times[i], numbers[i], firstLate = other, number, i
		}
		if number -= int64(change>>1) ^ -int64(change&1); last&longForm != 0 {
			f.floats(numbers[i:converted])
			at -= 2
			f, converted = form(tokens[at]), i
		}
	}
	if converted < count {
		f.floats(numbers[i:converted])
		f = formBits
	}
	points := loose{times[i:], numbers[i:], f}
	if firstLate < count {
		points.sortArrivals(max(firstLate-i, 1))
	}
	return points
}

// takeShort decodes short tokens into the end of times and numbers, while their points are not before from.
func takeShort(times, numbers []int64, tokens *[tokenBytes]byte, at uint, time, number, from int64) (taken int, _ uint, _, _ int64) {
	i := len(times)
	for numbers = numbers[:i]; at-2 <= tokenBytes-2 && i > 0 && time >= from; {
		last := words.Uint16(tokens[at-2:])
		step := int64(last&stepMillis) * 1e9
		if step == 0 {
			break
		}
		if at -= 2; last&stepMillis == stepMillis {
			at -= 2
			step = int64(words.Uint16(tokens[at:])) * 1e6
		}
		i--
		times[i], numbers[i] = time, number
		time, number = time-step, number-int64(int16(last)>>stepBits)
	}
	return len(times) - i, at, time, number
}

// sortArrivals is an insertion sort, since a stream is short and few points are late. The first n are in order.
func (p *loose) sortArrivals(n int) {
	times, numbers := p.times, p.numbers[:len(p.times)]
	for i := n; i < len(times); i++ {
		time, number := times[i], numbers[i]
		at := n
		for at > 0 && times[at-1] >= time {
			at--
		}
		if at == n {
			n++
		} else if times[at] != time {
			copy(times[at+1:], times[at:n])
			copy(numbers[at+1:], numbers[at:n])
			n++
		}
		times[at], numbers[at] = time, number
	}
	p.times, p.numbers = times[:n], numbers[:n]
}
