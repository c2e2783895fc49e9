package changes

import (
	"encoding/binary"
	"sync"
	"time"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
)

// Outline is boxes that cover a batch. The leader logs it beside the batch, so that no seat's loop need read the points.
//
// A box is its first pair and its last, each as a uvarint length and the bytes, then its oldest time as a varint, and its
// length of time as a uvarint. An empty last pair repeats the first.
//
// Live readings have one box, whose pairs are the batch's own first and last. Its short form is a zero byte, and then the
// seconds that it reaches before the batch's first point and after it, as uvarints.
type Outline []byte

// Full returns the outline of a batch with its boxes spelt out, given the one that was logged with it, if any.
func (o Outline) Full(points batch.Batch) Outline {
	if len(o) == 0 {
		o = OutlineOf(points)
	}
	if len(o) == 0 || o[0] != 0 {
		return o
	}
	first, last := points.Bounds()
	before, size := binary.Uvarint(o[1:])
	after, _ := binary.Uvarint(o[1+size:])
	return appendBox(make(Outline, 0, 48), turns.PairOf(first.Series), turns.PairOf(last.Series), around(first.Time, before, after))
}

const second = uint64(time.Second)

func around(at int64, secondsBefore, secondsAfter uint64) times {
	return times{at - int64(secondsBefore*second), at + int64(secondsAfter*second)}
}

// shortOutline returns nil for times that whole seconds would carry past the ends of time.
func shortOutline(points batch.Batch, when times) Outline {
	first, _ := points.Bounds()
	before, after := (uint64(first.Time-when.oldest)+second-1)/second, (uint64(when.newest-first.Time)+second-1)/second
	if rounded := around(first.Time, before, after); rounded.hull(when) != rounded {
		return nil
	}
	return binary.AppendUvarint(binary.AppendUvarint(make(Outline, 1, 8), before), after)
}

func (o Outline) cut() (first, last []byte, when times, rest Outline) {
	pair := func() (name []byte) {
		length, size := binary.Uvarint(o)
		name, o = o[size:][:length], o[size:][length:]
		return name
	}
	if first, last = pair(), pair(); len(last) == 0 {
		last = first
	}
	oldest, size := binary.Varint(o)
	length, more := binary.Uvarint(o[size:])
	return first, last, times{oldest, oldest + int64(length)}, o[size+more:]
}

func appendBox[T string | []byte](o Outline, first, last T, when times) Outline {
	if string(first) == string(last) {
		last = last[:0]
	}
	o = append(binary.AppendUvarint(o, uint64(len(first))), first...)
	o = append(binary.AppendUvarint(o, uint64(len(last))), last...)
	return binary.AppendUvarint(binary.AppendVarint(o, when.oldest), when.length())
}

func boxOf(first, last []byte, when times, index uint64) Box {
	b := Box{First: string(first), Oldest: when.oldest, Newest: when.newest, Index: index}
	if b.Last = b.First; string(last) != b.Last {
		b.Last = string(last)
	}
	return b
}

// A box with crowd series is taken for live readings.
const crowd = 16

// Outliner makes the outline of a batch from what its Walk gives.
type Outliner struct {
	// The last draft is the one that was used last. Those past the end keep their buffers.
	drafts []draft
}

type draft struct {
	first, last []byte
	times
	series int
}

var outliners = sync.Pool{New: func() any { return new(Outliner) }}

// NewOutliner returns one that serves until Finish.
func NewOutliner() *Outliner { return outliners.Get().(*Outliner) }

// OutlineOf takes a valid batch.
func OutlineOf(points batch.Batch) Outline {
	o := NewOutliner()
	points.Walk(o.AddReadings, func(series []byte, times []int64, _ []float64) { o.AddSeries(series, times) })
	return o.Finish(points)
}

// AddReadings takes the next series of one point each.
func (o *Outliner) AddReadings(readings []batch.Reading) {
	for len(readings) > 0 {
		d, n := o.add(readings[0].Key().Series(), times{readings[0].Time, readings[0].Time}), 1
		for oldest, length := d.oldest, d.length(); n < len(readings) && uint64(readings[n].Time-oldest) <= length; {
			n++
		}
		if n > 1 {
			d.last, d.series = append(d.last[:0], readings[n-1].Key().Series()...), d.series+n-1
		}
		readings = readings[n:]
	}
}

// AddSeries takes the next series, and its ascending times. It is cut into no more stretches than the next series could share.
func (o *Outliner) AddSeries(series []byte, at []int64) {
	rest := times{at[0], at[len(at)-1]}
	if gap := max(while, rest.length()/openBoxes); rest.length() > gap {
		const stride = 32
		for i := 1; i < len(at); i++ {
			if i+stride < len(at) && uint64(at[i+stride]-at[i-1]) <= gap {
				i += stride
			} else if uint64(at[i]-at[i-1]) > gap {
				o.add(series, times{rest.oldest, at[i-1]})
				rest.oldest = at[i]
			}
		}
	}
	o.add(series, rest)
}

func (o *Outliner) add(series []byte, when times) *draft {
	if len(o.drafts) == openBoxes {
		o.joinIfLive()
	}
	open := o.drafts[max(0, len(o.drafts)-openBoxes):]
	for i := len(open) - 1; i >= 0; i-- {
		if !o.suits(&open[i], series, when) {
			continue
		}
		for ; i < len(open)-1; i++ {
			open[i], open[i+1] = open[i+1], open[i]
		}
		d := &open[i]
		d.last, d.times, d.series = append(d.last[:0], series...), d.hull(when), d.series+1
		return d
	}
	if len(o.drafts) == cap(o.drafts) {
		o.drafts = append(o.drafts, draft{})
	} else {
		o.drafts = o.drafts[:len(o.drafts)+1]
	}
	d := &o.drafts[len(o.drafts)-1]
	*d = draft{append(d.first[:0], series...), append(d.last[:0], series...), when, 1}
	return d
}

// joinIfLive makes one draft of all if they lie within a while, as do readings of meters that each have their own phase.
func (o *Outliner) joinIfLive() {
	all := o.drafts[0]
	for _, d := range o.drafts {
		if all.times = all.hull(d.times); string(d.first) < string(all.first) {
			all.first = d.first
		}
	}
	if d := &o.drafts[0]; all.length() <= while {
		*d = draft{append(d.first[:0], all.first...), append(d.last[:0], o.drafts[len(o.drafts)-1].last...), all.times, crowd}
		o.drafts = o.drafts[:1]
	}
}

func (o *Outliner) suits(d *draft, series []byte, when times) bool {
	if hull := d.hull(when).length(); hull <= moment || hull <= while && d.series >= crowd {
		return true
	}
	// A few meters' days are corrections, and many are a backfill.
	return when.alike(d.times) && (len(o.drafts) >= openBoxes || string(turns.PairOf(series)) == string(turns.PairOf(d.last)))
}

// Finish returns the outline, and ends the life of the Outliner.
func (o *Outliner) Finish(points batch.Batch) (outline Outline) {
	if len(o.drafts) == 1 {
		outline = shortOutline(points, o.drafts[0].times)
	}
	if outline == nil {
		for _, d := range o.drafts {
			outline = appendBox(outline, turns.PairOf(d.first), turns.PairOf(d.last), d.times)
		}
	}
	if len(outline) > maxOutline {
		return outline.squeezed()
	}
	o.drafts = o.drafts[:0]
	outliners.Put(o)
	return outline
}

// maxOutline has room for about as many boxes as a record.
const maxOutline = DefaultLimit / 2

func (o Outline) squeezed() (fewer Outline) {
	var boxes []Box
	for len(o) > 0 {
		first, last, when, rest := o.cut()
		boxes, o = append(boxes, boxOf(first, last, when, 0)), rest
	}
	for _, b := range squeeze(boxes, 0, maxOutline) {
		fewer = appendBox(fewer, b.First, b.Last, b.times())
	}
	return fewer
}
