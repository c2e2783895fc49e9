package digest

import (
	"meterline/internal/points/run"
)

const courseWords = 5

// Course is the outline of some finite readings of a series. The zero value has none.
type Course struct {
	first, last int64
	low, high   float64
	begun, fell bool
}

// Join adds the readings that come next.
func (c *Course) Join(later Course) {
	if !c.begun {
		*c = later
		return
	}
	c.fell = c.fell || later.fell || later.low < c.high
	c.last, c.low, c.high = later.last, min(c.low, later.low), max(c.high, later.high)
}

// ClearOf reports whether the id's readings on another feeder can claim no step of c in a window. Both cover the window's margins.
//
// The steps are read later, and by then the meter may have come back from that feeder. So it is not enough that none is claimed now.
// The other must be a second register beside this one, or lie beyond readings that close the window.
func (c Course) ClearOf(other Course, w Window) bool {
	switch {
	case !c.begun || !other.begun:
		return true
	case c.fell:
		return false
	case other.first >= c.last:
		return c.last >= w.To
	case other.last <= c.first:
		return c.first <= w.From
	}
	return other.high < c.low || c.high < other.low
}

// ApartFrom is ClearOf for a unique id, whose values say nothing.
func (c Course) ApartFrom(other Course, w Window) bool {
	return !c.begun || !other.begun || c.EndsWindowBefore(other, w) || other.last < c.first && c.first <= w.From
}

// EndsWindowBefore reports whether it has a reading at or past a window's end, and has had them all before another begins.
func (c Course) EndsWindowBefore(other Course, w Window) bool {
	return c.begun && w.To <= c.last && c.last < other.first
}

// MayClose reports whether any of its readings could close a step in a window.
func (c Course) MayClose(w Window) bool { return c.begun && w.From < c.last }

// Times returns those of the first reading and the last.
func (c Course) Times() (first, last int64) { return c.first, c.last }

// Meets reports whether any time between the first reading and the last is in a window.
func (c Course) Meets(w Window) bool { return c.begun && c.first < w.To && w.From < c.last }

// Within reports whether another begins no later, and ends no earlier.
func (c Course) Within(other Course) bool {
	return other.begun && other.first <= c.first && c.last <= other.last
}

// outliner follows a series' runs.
type outliner struct {
	course  Course
	decoded run.Points
}

// addRun takes those points of the series' next run with from <= time < to.
func (o *outliner) addRun(r *run.Run, from, to int64) error {
	o.decoded.Reset()
	if err := o.decoded.Append(r); err != nil {
		return err
	}
	p := o.decoded.Between(from, to)
	for i, value := range p.Values {
		if run.Finite(value) {
			o.course.Join(Course{first: p.Times[i], last: p.Times[i], low: value, high: value, begun: true})
		}
	}
	return nil
}

// endSeries appends the series' record to body, if it has a reading.
func (o *outliner) endSeries(body, series []byte) []byte {
	c := o.course
	if o.course = (Course{}); !c.begun {
		return body
	}
	var fell int64
	if c.fell {
		fell = 1
	}
	var room [8 * courseWords]byte
	return appendPayloadRecord(body, series, appendWords(room[:0], []int64{c.first, c.last, fell}, c.low, c.high))
}

// Course returns that of the current record. The digest must be of the kind Courses.
func (r *Reader) Course() Course {
	w := words(r.payload)
	return Course{first: w.integer(0), last: w.integer(1), fell: w.integer(2) != 0, low: w.float(3), high: w.float(4), begun: true}
}
