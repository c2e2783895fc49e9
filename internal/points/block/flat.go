package block

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"meterline/internal/points/block/kernel"
)

// Flat is up to MaxPoints points at a place in a slice of words, which each method is given. They take about three
// times a block's memory, but a fraction of its time to read or to add to. It is never stored or sent. The zero value has none.
//
// Add writes only past the points, so a copy of a Flat may be read meanwhile.
type Flat struct {
	form kernel.Flat
	at   uint32
	// room is how many points its place can hold.
	count, room uint16
}

// FlatSlack is the spare capacity that a slice of words needs for its last points to be read at full speed.
const FlatSlack = 2 * kernel.FlatGroup

// AppendFlat appends points whose times strictly ascend, and room for so many more. Values come back bit for bit.
func AppendFlat(words []uint32, times []int64, values []float64, spare int) ([]uint32, Flat) {
	n := len(times)
	f := Flat{form: kernel.Flat{FirstTime: times[0], Words: kernel.RawWords}, at: uint32(len(words)), room: uint16(min(n+spare, MaxPoints))}
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	digits, steps := e.digits[:n], e.codes[:n]
	if decimal, misses, ok := e.quantize(values); ok && len(misses) == 0 {
		if unit, ok := findSteps(steps, times); ok {
			f.choose(decimal, digits, unit, steps[n-1])
		}
	}
	words = slices.Grow(words, f.Size())[:len(words)+f.Size()]
	switch out, least, shift := words[f.at:], f.form.LeastDigits, f.form.Shift&31; f.form.Words {
	case 1:
		for i, step := range steps {
			out[i] = step<<shift | uint32(digits[i]-least)
		}
	case 2:
		for i, step := range steps {
			out[2*i], out[2*i+1] = uint32(digits[i]-least), step
		}
	default:
		for i, time := range times {
			putRaw(out[kernel.RawWords*i:], time, values[i])
		}
	}
	f.count = uint16(n)
	return words, f
}

// findSteps counts the times from the first, in the largest unit that divides them all. It reports whether they fit.
func findSteps(steps []uint32, times []int64) (unit int64, ok bool) {
	first, span := times[0], times[len(times)-1]-times[0]
	if span < 0 {
		return 0, false
	}
	for scale := int(coarsestScale(0, uint64(span))); scale >= 0; scale-- {
		var all uint64
		for i, time := range times {
			step := quickUnits[scale].quotient(time - first)
			steps[i], all = uint32(step), all|step
		}
		if all <= math.MaxUint32 {
			return scales[scale], true
		}
	}
	return 0, false
}

// choose takes the fewest words that leave as much again for later times, and puts the codes in the middle of theirs.
func (f *Flat) choose(decimal kernel.Decimal, digits []int64, unit int64, lastStep uint32) {
	least, greatest := digits[0], digits[0]
	for _, d := range digits {
		least, greatest = min(least, d), max(greatest, d)
	}
	if greatest-least > math.MaxUint32 {
		return
	}
	form := &f.form
	form.Decimal, form.Unit, form.Shift, form.Words = decimal, uint32(unit), 32, 2
	if shift := 32 - bits.Len64(2*uint64(lastStep)+math.MaxUint8); shift > bits.Len64(uint64(greatest-least)) {
		form.Shift, form.Words = uint8(shift), 1
	}
	form.LeastDigits = least - (1<<form.Shift-1-(greatest-least))/2
}

func putRaw(out []uint32, time int64, value float64) {
	bits := math.Float64bits(value)
	out[0], out[1], out[2], out[3] = uint32(time), uint32(time>>32), uint32(bits), uint32(bits>>32)
}

// Len returns the number of points.
func (f *Flat) Len() int { return int(f.count) }

// Size returns the words of its place.
func (f *Flat) Size() int { return int(f.room) * int(f.form.Words) }

// Move appends its place to dst, and is then about those words.
func (f *Flat) Move(dst, words []uint32) []uint32 {
	at := f.at
	f.at = uint32(len(dst))
	return append(dst, words[at:][:f.Size()]...)
}

// Add reports false, and adds none, unless the points are later than all others and fit the room and the form. Their times ascend.
func (f *Flat) Add(words []uint32, times []int64, values []float64) bool {
	form, own := &f.form, words[f.at:]
	if f.count == 0 || f.Len()+len(times) > int(f.room) || len(times) > 0 && times[0] <= form.Time(own, f.Len()-1) {
		return false
	}
	for i, time := range times {
		out := own[(f.Len()+i)*int(form.Words):]
		if form.Words == kernel.RawWords {
			putRaw(out, time, values[i])
			continue
		}
		digits, passed, unit := form.Decimal.Digits(values[i]), uint64(time-form.FirstTime), uint64(form.Unit)
		step, code := passed/unit, uint64(digits-form.LeastDigits)
		if passed%unit != 0 || step>>(32*form.Words-form.Shift) != 0 || code>>form.Shift != 0 || math.Float64bits(form.Decimal.Float(digits)) != math.Float64bits(values[i]) {
			return false
		}
		point := step<<form.Shift | code
		if out[0] = uint32(point); form.Words == 2 {
			out[1] = uint32(point >> 32)
		}
	}
	f.count += uint16(len(times))
	return true
}

// DropBefore gives up the points before a time.
func (f *Flat) DropBefore(words []uint32, time int64) {
	n := f.before(words[f.at:], time, 0)
	if f.at, f.count, f.room = f.at+uint32(n)*uint32(f.form.Words), f.count-uint16(n), f.room-uint16(n); f.count == 0 {
		*f = Flat{}
	}
}

// before counts the points before a time. It is quickest if the guess is near.
func (f *Flat) before(own []uint32, time int64, guess int) int {
	const near = 4
	n := f.Len()
	i := max(min(guess, n), 0)
	for range near {
		switch {
		case i > 0 && f.form.Time(own, i-1) >= time:
			i--
		case i < n && f.form.Time(own, i) < time:
			i++
		default:
			return i
		}
	}
	return sort.Search(n, func(i int) bool { return f.form.Time(own, i) >= time })
}

// Decode appends the points.
func (f *Flat) Decode(words []uint32, times []int64, values []float64) ([]int64, []float64) {
	t, v, n := len(times), len(values), f.Len()
	if n == 0 {
		return times, values
	}
	times, values = slices.Grow(times, n+kernel.FlatGroup)[:t+n], slices.Grow(values, n+kernel.FlatGroup)[:v+n]
	f.form.Decode(times[t:], values[v:], words[f.at:])
	return times, values
}

// Hint is where a window lay in the last flat points that were read. Neighbours are usually alike.
type Hint struct{ afterFrom, afterTo int }

// DecodeFlat is Decode for flat points, of which it reads only those in the window.
func (w *Window) DecodeFlat(f *Flat, words []uint32, hint *Hint) ([]int64, []float64) {
	own, first := words[f.at:], 0
	if f.form.FirstTime < w.From {
		first = f.before(own, w.From, f.Len()-hint.afterFrom)
	}
	end := f.before(own, w.To, f.Len()-hint.afterTo)
	*hint = Hint{f.Len() - first, f.Len() - end}
	n := end - first
	if n <= 0 {
		return nil, nil
	}
	w.reserve(n)
	f.form.Decode(w.times[:n], w.values[:n], own[first*int(f.form.Words):])
	return w.times[:n:n], w.values[:n:n]
}

// Expect says that DecodeFlat will soon be called. Finding the window would otherwise wait for memory several times in a row.
func (f *Flat) Expect(words []uint32, hint Hint) {
	const margin = 2
	if first, end := max(f.Len()-hint.afterFrom-margin, 0), min(f.Len()-hint.afterTo+margin, f.Len()); first < end {
		kernel.Prefetch(words[f.at:][first*int(f.form.Words) : end*int(f.form.Words)])
	}
}
