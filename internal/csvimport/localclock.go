package csvimport

import (
	"fmt"
	"math"
	"strings"
	"time"

	"meterline/internal/keys"
)

// RepeatedHour says which of the two passes through an hour a file means.
type RepeatedHour string

// The zero value tells them apart by the order of the rows.
const (
	FirstPass  RepeatedHour = "first"
	SecondPass RepeatedHour = "second"
)

// maxHeld bounds the points that wait for their series to enter its second pass.
const maxHeld = 2 << 20

const day = int64(24 * time.Hour)

// moment is a time in Unix nanoseconds. Early and late differ only in the hour that comes twice.
type moment struct {
	early, late int64
	// assumedUTC marks a time with no zone, when the user named none either.
	assumedUTC bool
}

// localClock turns wall-clock times into instants.
//
// When clocks go back, a series runs through one hour twice, and only the step
// back between two of its rows shows which pass is which. Points of that hour
// are held until the step is seen. If it never is, the file does not say.
type localClock struct {
	options     *Options
	newestFirst bool
	sink        Sink

	// Wall times from steadyFrom to steadyTo all have this offset.
	steadyFrom, steadyTo, offset int64

	passes map[passKey]*pass
	held   int
	// previous is the last row's time and source, while UTC is assumed.
	previous       int64
	previousSeries keys.Series
}

type passKey struct {
	series keys.Series
	// change is when the clocks went back, in Unix seconds.
	change int64
}

// pass follows one series through one repeated hour.
type pass struct {
	line        int
	first, last int64
	turned      bool
	held        []heldPoint
}

type heldPoint struct {
	at int64
	reading
}

func newLocalClock(o *Options, newestFirst bool, sink Sink) *localClock {
	return &localClock{options: o, newestFirst: newestFirst, sink: sink, passes: map[passKey]*pass{}}
}

func (c *localClock) place(s stamp) (moment, error) {
	zone := c.options.Zone
	if !s.local || zone == nil {
		return moment{s.nanos, s.nanos, s.local}, nil
	}
	if s.nanos >= c.steadyFrom && s.nanos < c.steadyTo {
		return moment{early: s.nanos - c.offset, late: s.nanos - c.offset}, nil
	}
	offsetAt := func(nanos int64) int64 {
		_, seconds := time.Unix(0, nanos).In(zone).Zone()
		return int64(seconds) * 1e9
	}
	before, after := offsetAt(s.nanos-day), offsetAt(s.nanos+day)
	at := moment{early: math.MaxInt64, late: math.MinInt64}
	for _, offset := range []int64{before, after} {
		if instant := s.nanos - offset; offsetAt(instant) == offset {
			at.early, at.late = min(at.early, instant), max(at.late, instant)
		}
	}
	if at.early > at.late {
		return at, fmt.Errorf("%s never happened in %s, as the clocks went forward; if the meter keeps standard time, pass its offset, as in --tz +01:00",
			time.Unix(0, s.nanos).UTC().Format(time.DateTime), zone)
	}
	if before == after {
		c.steadyFrom, c.steadyTo, c.offset = s.nanos-day/4, s.nanos+day/4, before
	}
	return at, nil
}

// deliver passes on one row's readings, or holds them. Rows with the same
// source follow one another in time.
func (c *localClock) deliver(line int, at moment, source keys.Series, readings []reading) error {
	if at.assumedUTC {
		if err := c.checkUTC(line, at.early, source); err != nil {
			return err
		}
	}
	switch {
	case at.early == at.late || c.options.RepeatedHour == FirstPass:
		return c.emit(at.early, readings)
	case c.options.RepeatedHour == SecondPass:
		return c.emit(at.late, readings)
	}
	return c.follow(line, at, source, readings)
}

func (c *localClock) emit(at int64, readings []reading) error {
	for _, r := range readings {
		if err := c.sink(r.series, at, r.value); err != nil {
			return err
		}
	}
	return nil
}

// checkUTC catches local times given without --tz, where the second pass
// through the hour would silently replace the first.
func (c *localClock) checkUTC(line int, at int64, series keys.Series) error {
	if c.previous == 0 {
		c.options.notef("times have no zone, and were read as UTC (--tz gives another)")
	}
	back := c.previous - at
	if c.newestFirst {
		back = -back
	}
	if back >= 0 && back < int64(time.Hour) && series == c.previousSeries {
		t := time.Unix(0, at).UTC()
		season := t.Month() == time.March || t.Month() == time.April || t.Month() == time.October || t.Month() == time.November
		if season && t.Weekday() == time.Sunday && t.Hour() < 4 && (back > 0 || t.Minute() == 0 && t.Second() == 0) {
			return fmt.Errorf("line %d: the time goes back to %s, as local clocks do in autumn; name the zone with --tz, or pass --tz UTC", line, t.Format(time.DateTime))
		}
	}
	c.previous, c.previousSeries = at, series
	return nil
}

func (c *localClock) follow(line int, at moment, source keys.Series, readings []reading) error {
	// In file order, a series meets `now` first and `later` on its second pass.
	now, later, position := at.early, at.late, at.early
	if c.newestFirst {
		now, later, position = later, now, -position
	}
	change, _ := time.Unix(0, at.late).In(c.options.Zone).ZoneBounds()
	key := passKey{source, change.Unix()}
	p := c.passes[key]
	switch {
	case p == nil:
		p = &pass{line: line, first: position}
		c.passes[passKey{detached(source), key.change}] = p
	case p.turned && position < p.last:
		return fmt.Errorf("line %d: the rows go through the repeated hour more than twice; sort them by time, or write each time with its offset", line)
	case !p.turned && (position < p.last || position == p.last && position == p.first):
		for _, point := range p.held {
			if err := c.sink(point.series, point.at, point.value); err != nil {
				return err
			}
		}
		c.held -= len(p.held)
		p.turned, p.held = true, nil
	}
	p.last = position
	if p.turned {
		return c.emit(later, readings)
	}
	for _, r := range readings {
		p.held = append(p.held, heldPoint{now, reading{detached(r.series), r.value}})
	}
	if c.held += len(readings); c.held > maxHeld {
		return fmt.Errorf("line %d: over %d points lie in the first pass through a repeated hour; split the file by meter, or write each time with its offset", line, maxHeld)
	}
	return nil
}

// detached copies names that are to be kept, since a cell keeps its whole block of text in memory.
func detached(s keys.Series) keys.Series {
	return keys.Series{Feeder: strings.Clone(s.Feeder), Meter: strings.Clone(s.Meter), Channel: strings.Clone(s.Channel)}
}

// finish reports the earliest series that went through a repeated hour only once.
func (c *localClock) finish() error {
	var stuck *pass
	for _, p := range c.passes {
		if len(p.held) > 0 && (stuck == nil || p.line < stuck.line) {
			stuck = p
		}
	}
	if stuck == nil {
		return nil
	}
	return fmt.Errorf("line %d: %s came twice in %s, and the file has it once; pass --repeated-hour first or --repeated-hour second",
		stuck.line, time.Unix(0, stuck.held[0].at).In(c.options.Zone).Format(time.DateTime), c.options.Zone)
}
