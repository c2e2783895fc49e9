package batch

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

// minBlock is the least run of one series that is worth a block's header and the time to plan it.
const minBlock = 32

// Encode begins with room for live readings, up to a limit because long runs take far less.
const usualPointBytes, usualOverhead, maxFirstRoom = 8, 96, 64 << 10

// Encode appends points [from, next) as one Batch, after Sort. next is `to`
// unless that would pass a Weight of maxBytes, or MaxPoints; the first point is taken
// whatever its size. Encode only reads b, so calls may run at once.
func (b *Builder) Encode(dst []byte, from, to, maxBytes int) (out []byte, next int) {
	if b.unsorted {
		panic("batch: Encode before Sort")
	}
	to = min(to, from+MaxPoints)
	w := writer{base: chooseBase(b.points[from:to])}
	dst = slices.Grow(dst, min(usualPointBytes*(to-from)+usualOverhead, maxFirstRoom))
	w.out = binary.AppendVarint(append(dst, version), w.base/second)
	var last trailer
	keyBytes := 0
	for next = from; next < to; {
		series, end := b.series(next), next+1
		if keyBytes += len(series); keyBytes/keyBytesPerByte > maxBytes && next > from {
			break
		}
		for end < to && b.sameSeries(b.points[end].series, b.points[next].series) {
			end++
		}
		w.limit = len(dst) + min(maxBytes, math.MaxInt32) - trailerRoom - len(series)
		taken := w.series(series, b.points[next:end], next == from)
		if next += taken; taken > 0 {
			last = trailer{next - from, b.points[next-1].time - w.base, series}
		}
		if next < end {
			break
		}
	}
	return last.append(w.out), next
}

// chooseBase puts a typical time in the middle of those that a control word can hold.
func chooseBase(points []point) int64 {
	if len(points) == 0 {
		return 0
	}
	a, b, c := points[0].time, points[len(points)/2].time, points[len(points)-1].time
	median := max(min(a, b), min(max(a, b), c))
	return max(median/second-timeSame/2, math.MinInt64/second) * second
}

// A writer keeps the state that a Reader will have at the same record.
type writer struct {
	out        []byte
	limit      int // on len(out)
	base, time int64

	pair []byte
	// number masks the bytes of the pair's last word that may change and leave a pair of the same form.
	number         uint64
	channel, known int
	channels       [tableSize][]byte
	// exponents[i] suited the last value on channel i.
	exponents [tableSize]uint8
}

// series appends as many of a series' points as fit, and returns how many.
// Once it has left one out, w is good for nothing but its bytes.
func (w *writer) series(series []byte, points []point, mustTakeOne bool) (taken int) {
	start := w.startRecord()
	control := w.key(series)
	from, most := w.base, block.MaxPoints
	for {
		body, size := len(w.out), min(len(points)-taken, most)
		if size >= minBlock {
			w.block(points[taken : taken+size])
			if len(w.out) > w.limit {
				w.out, most = w.out[:body], size/2
				continue
			}
			control |= timeBlock << timeShift
		} else {
			control, size = control|w.point(&points[taken], from), 1
			if len(w.out) > w.limit && (taken > 0 || !mustTakeOne) {
				w.out = w.out[:start]
				return taken
			}
		}
		binary.LittleEndian.PutUint16(w.out[start:], uint16(control))
		taken += size
		if w.time = points[taken-1].time; taken == len(points) {
			return taken
		}
		start, control, from = w.startRecord(), 0, w.time
	}
}

func (w *writer) startRecord() (start int) {
	w.out = append(w.out, 0, 0)
	return len(w.out) - 2
}

func (w *writer) key(series []byte) (control uint) {
	if size := len(w.pair); w.number != 0 && len(series) >= size {
		word := binary.BigEndian
		tail, front := word.Uint64(series[size-8:]), word.Uint64(series)^word.Uint64(w.pair)
		if changed := tail ^ word.Uint64(w.pair[size-8:]); changed&^w.number == 0 && front>>(8*uint(16-size)) == 0 {
			control = uint(bits.Len64(changed)+7) / 8
			w.out, w.pair = appendLow(w.out, tail, int(control)), series[:size]
			return control | w.channelName(series[size:])<<channelShift
		}
	}
	// A malformed key has no channel here, and is left for Validate to refuse.
	_, second, channel, ok := keys.Cut(series)
	pair := series[:len(series)-len(channel)]
	if w.number = 0; ok && len(pair) >= 8 && len(pair) <= 16 && len(second) <= pairLiteral {
		w.number = numberIn(second, 0).mask
	}
	shared := commonPrefix(w.pair, pair)
	if size := len(pair) - shared; len(pair) == len(w.pair) && size < pairLiteral {
		var tail uint64
		for _, b := range pair[shared:] {
			tail = tail<<8 | uint64(b)
		}
		w.out, control = appendLow(w.out, tail, size), uint(size)
	} else {
		w.out = binary.AppendUvarint(binary.AppendUvarint(w.out, uint64(shared)), uint64(size))
		w.out, control = append(w.out, pair[shared:]...), pairLiteral
	}
	w.pair = pair
	return control | w.channelName(channel)<<channelShift
}

func commonPrefix(a, b []byte) (n int) {
	if len(a) >= 8 && len(b) >= 8 {
		if n = bits.TrailingZeros64(binary.LittleEndian.Uint64(a)^binary.LittleEndian.Uint64(b)) / 8; n < 8 {
			return n
		}
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func (w *writer) channelName(name []byte) (how uint) {
	if w.known > 0 && bytes.Equal(w.channels[w.channel], name) {
		return channelSame
	}
	for how, place := range [...]int{channelSame: tableSize, channelNext: w.channel + 1, channelFirst: 0} {
		if place < w.known && bytes.Equal(w.channels[place], name) {
			w.channel = place
			return uint(how)
		}
	}
	for place, known := range w.channels[:w.known] {
		if bytes.Equal(known, name) {
			w.channel, w.out = place, append(w.out, byte(place))
			return channelNamed
		}
	}
	w.known = min(w.known+1, tableSize)
	w.channel = w.known - 1
	w.channels[w.channel] = name
	w.out = append(binary.AppendUvarint(append(w.out, newChannel), uint64(len(name))), name...)
	return channelNamed
}

func (w *writer) point(p *point, from int64) (control uint) {
	// The distance may wrap. The reader's sum wraps back.
	switch distance := p.time - from; {
	case distance%second == 0 && uint64(distance) < timeSame*second:
		control = uint(distance / second)
	case p.time == w.time:
		control = timeSame
	case distance%millisecond == 0 && uint64(distance) <= math.MaxUint16*millisecond:
		w.out, control = appendLow(w.out, uint64(distance/millisecond), 2), timeMillis
	case distance%second == 0:
		w.out, control = binary.AppendVarint(w.out, distance/second), timeSeconds
	default:
		w.out, control = appendLow(w.out, uint64(p.time), 8), timeAbsolute
	}
	return control<<timeShift | w.value(p.value)
}

// formsOf[e] lists the places in decimals with exponent e.
var formsOf = func() (forms [7][]uint) {
	for form, d := range decimals {
		forms[d.Exponent] = append(forms[d.Exponent], uint(form))
	}
	return forms
}()

func (w *writer) value(value float64) (control uint) {
	pattern := math.Float64bits(value)
	if pattern == 0 {
		return formZero << formShift
	}
	guess := &w.exponents[w.channel]
	// Forms up to 6 are their own exponents, and most values are in the one that the last was.
	if digits := decimals[*guess].Digits(value); digits == int64(int32(digits)) && math.Float64bits(float64(digits)/decimals[*guess].Power()) == pattern {
		return w.digits(digits, uint(*guess))
	}
	for try, exponent := 0, *guess; try <= len(formsOf); try, exponent = try+1, uint8(try) {
		digits := decimals[exponent].Digits(value)
		if digits != int64(int32(digits)) {
			continue
		}
		for _, form := range formsOf[exponent] {
			if math.Float64bits(decimals[form].Float(digits)) == pattern {
				*guess = exponent
				return w.digits(digits, form)
			}
		}
	}
	w.out = appendLow(w.out, pattern, 8)
	return formRaw << formShift
}

func (w *writer) digits(digits int64, form uint) (control uint) {
	size := bits.Len64(uint64(digits^digits>>63))/8 + 1
	w.out = appendLow(w.out, uint64(digits), size)
	return form<<formShift | uint(size-1)<<sizeShift
}

type columns struct {
	times  [block.MaxPoints]int64
	values [block.MaxPoints]float64
}

var columnPool = sync.Pool{New: func() any { return new(columns) }}

func (w *writer) block(points []point) {
	c := columnPool.Get().(*columns)
	times, values := c.times[:len(points)], c.values[:len(points)]
	for i, p := range points {
		times[i], values[i] = p.time, p.value
	}
	w.out = block.Append(w.out, times, values)
	columnPool.Put(c)
}
