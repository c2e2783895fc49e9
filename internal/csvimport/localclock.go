package csvimport

import (
	"fmt"
	"strings"
	"time"

	"meterline/internal/keys"
)

// RepeatedHour says which of the two passes through an hour a file means.
type RepeatedHour string

// The zero value tells them apart by the order of the rows. With PairedPasses, each time of
// that hour has both its rows together, the first pass on top unless the file runs backward.
const (
	FirstPass    RepeatedHour = "first"
	SecondPass   RepeatedHour = "second"
	PairedPasses RepeatedHour = "paired"
)

// maxHeld bounds the points that wait for their series to enter its second pass.
const maxHeld = 2 << 20

// localClock puts each reading in its pass through the repeated hour.
//
// When clocks go back, a series runs through one hour twice, and only the step
// back between two of its rows shows which pass is which. Points of that hour
// are held until the step is seen. If it never is, the file does not say.
type localClock struct {
	options *Options
	order
	sink lineSink

	passes map[passKey]*pass
	held   int
	// previous is the last row's time and source, while UTC is assumed.
	previous       int64
	previousSeries keys.Series
}

// lineSink is a Sink that is told where in the file a point is.
type lineSink func(line int, series keys.Series, time int64, value float64) error

type passKey struct {
	series keys.Series
	// change is when the clocks went back, in Unix seconds or, for PairedPasses, the time itself.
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
	line   int
	at     int64
	series keys.Series
	value  float64
}

func newLocalClock(o *Options, rows order, sink lineSink) *localClock {
	return &localClock{options: o, order: rows, sink: sink, passes: map[passKey]*pass{}}
}

// deliver passes on one row's readings, or holds them. Rows with the same
// source follow one another in time.
func (c *localClock) deliver(line int, at moment, source *keys.Series, readings []reading) error {
	if at.assumedUTC {
		if err := c.checkUTC(line, at.early, *source); err != nil {
			return err
		}
	}
	switch {
	case at.early == at.late || c.options.RepeatedHour == FirstPass:
		return c.emit(line, at.early+at.length, source, readings)
	case c.options.RepeatedHour == SecondPass:
		return c.emit(line, at.late+at.length, source, readings)
	}
	return c.follow(line, at, source, readings)
}

func (c *localClock) emit(line int, at int64, source *keys.Series, readings []reading) error {
	for _, r := range readings {
		if err := c.sink(line, r.of(source), at, r.value); err != nil {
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

func (c *localClock) follow(line int, at moment, source *keys.Series, readings []reading) error {
	if c.shuffled {
		return fmt.Errorf("line %d: this hour came twice in %s, and the rows are in no order that tells which is meant; sort them by time, or write each time with its offset", line, c.options.Zone)
	}
	// In file order, a series meets `now` first and `later` on its second pass.
	now, later, position := at.early+at.length, at.late+at.length, at.early
	if c.newestFirst {
		now, later, position = later, now, -position
	}
	change, _ := time.Unix(0, at.late).In(c.options.Zone).ZoneBounds()
	key := passKey{*source, change.Unix()}
	if c.options.RepeatedHour == PairedPasses {
		key.change = at.early
	}
	p := c.passes[key]
	switch {
	case p == nil:
		p = &pass{line: line, first: position}
		c.passes[passKey{detached(*source), key.change}] = p
	case p.turned && position == p.last && position != p.first:
		return fmt.Errorf("line %d: a time of the repeated hour comes twice in a row; if the passes alternate, with the first on top, pass --repeated-hour paired", line)
	case p.turned && position <= p.last:
		return fmt.Errorf("line %d: the rows go through the repeated hour more than twice; sort them by time, or write each time with its offset", line)
	case !p.turned && (position < p.last || position == p.last && position == p.first):
		for _, point := range p.held {
			if err := c.sink(point.line, point.series, point.at, point.value); err != nil {
				return err
			}
		}
		c.held -= len(p.held)
		p.turned, p.held = true, nil
	}
	p.last = position
	if p.turned {
		return c.emit(line, later, source, readings)
	}
	for _, r := range readings {
		p.held = append(p.held, heldPoint{line, now, detached(r.of(source)), r.value})
	}
	if c.held += len(readings); c.held > maxHeld || len(c.passes) > maxHeld {
		return fmt.Errorf("line %d: over %d points or series lie in the first pass through a repeated hour; split the file by meter, or write each time with its offset", line, maxHeld)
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
