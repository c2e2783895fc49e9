package digest

import (
	"math"
	"slices"

	"meterline/internal/points/estimator"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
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
	return (other.high < c.low || c.high < other.low) && !c.mayRiseAs(other)
}

// mayRiseAs reports whether another could have the same rises, given plain use at the times that only one of them has.
func (c Course) mayRiseAs(other Course) bool {
	rate := func(c Course) float64 { return (c.high - c.low) / max(timeline.Between(c.first, c.last), 1) }
	apart := func(a, b int64) float64 { return timeline.Between(min(a, b), max(a, b)) }
	slack := estimator.PlainPace * max(rate(c), rate(other)) * (apart(c.first, other.first) + apart(c.last, other.last))
	return c.low < c.high && other.low < other.high && math.Abs(c.high-c.low-(other.high-other.low)) <= slack+sameRise*max(c.high, other.high)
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

// addRun takes those points of the series' next run with from <= time < to. With onlyTimes, the course need say nothing of their values.
func (o *outliner) addRun(r *run.Run, from, to int64, onlyTimes bool) error {
	if onlyTimes && from <= r.First && r.Last < to && (r.Hours != nil || r.Block != nil && r.Block.HasOnlyDecimals()) {
		o.course.Join(Course{first: r.First, last: r.Last, begun: true})
		return nil
	}
	o.decoded.Reset()
	if err := o.decoded.Append(r); err != nil {
		return err
	}
	inside := o.decoded.Between(from, to)
	for p := range run.FiniteRuns(inside.Times, inside.Values) {
		last := len(p.Times) - 1
		c := Course{first: p.Times[0], last: p.Times[last], low: p.Values[0], high: p.Values[last], begun: true}
		if c.fell = falls(p.Values); c.fell {
			c.low, c.high = slices.Min(p.Values), slices.Max(p.Values)
		}
		o.course.Join(c)
	}
	return nil
}

func falls(values []float64) bool {
	for i := 1; i < len(values); i++ {
		if values[i] < values[i-1] {
			return true
		}
	}
	return false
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
