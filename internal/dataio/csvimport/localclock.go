package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meterline/internal/points/keys"
)

// RepeatedHour says which of the two passes through an hour a series means, if it has only one.
type RepeatedHour string

// The zero value tells them apart by the order of the rows. With PairedPasses, each time of
// that hour has both its rows together, the first pass on top unless the file runs backward.
const (
	FirstPass    RepeatedHour = "first"
	SecondPass   RepeatedHour = "second"
	PairedPasses RepeatedHour = "paired"
)

func (r RepeatedHour) namesAPass() bool { return r == FirstPass || r == SecondPass }

// DoubledRows says what two rows together are that have one time of the repeated hour, and the same values.
type DoubledRows string

// The zero value asks.
const (
	BothPasses DoubledRows = "passes"
	Copies     DoubledRows = "copies"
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
	// order gives nil if a row is a whole day, which always runs forward.
	order     func() (*order, error)
	rowIsADay bool
	sink      lineSink
	emitted   keys.Series

	passes map[passKey]*pass
	held   int
	// sawLocal and sawZoned say how times have been written.
	sawLocal, sawZoned bool
	autumn             autumnWatch
}

// lineSink is a Sink that is told where in the file a point is. It must not keep the pointer.
type lineSink func(line int, series *keys.Series, time int64, value float64) error

type passKey struct {
	series keys.Series
	// change is when the clocks went back, in Unix seconds or, for PairedPasses, the time itself.
	change int64
	// row is the line of a row that is a whole day, which has both passes or one. Another row of that day is a repeat.
	row int
}

// pass follows one series through one repeated hour.
type pass struct {
	line        int
	first, last int64
	turned      bool
	// row is the readings at last.
	row  []reading
	held []heldPoint
	// unordered, if set, is why its rows cannot tell the passes apart.
	unordered error
}

type heldPoint struct {
	line int
	// at holds if the series turns out to have a second pass, and named if it does not.
	at, named int64
	series    keys.Series
	value     float64
}

// deliver passes on one row's readings, or holds them. Rows with the same
// source follow one another in time.
func (c *localClock) deliver(line int, at *moment, source *keys.Series, readings []reading) error {
	if c.options.Zone == nil && (at.local || c.sawLocal) {
		if err := c.checkUTC(*at, *source); err != nil {
			return c.options.atLine(line, err)
		}
	}
	c.sawLocal, c.sawZoned = c.sawLocal || at.local, c.sawZoned || !at.local
	if at.early == at.late {
		return c.emit(line, at.early+at.length, source, readings)
	}
	return c.follow(line, *at, source, readings)
}

func (c *localClock) emit(line int, at int64, source *keys.Series, readings []reading) error {
	for _, r := range readings {
		c.emitted.Feeder, c.emitted.Meter, c.emitted.Channel = source.Feeder, source.Meter, r.channel
		if err := c.sink(line, &c.emitted, at, r.value); err != nil {
			return err
		}
	}
	return nil
}

// checkUTC holds a row to the assumption that times with no zone are in UTC.
func (c *localClock) checkUTC(at moment, series keys.Series) error {
	if !at.local || c.sawZoned {
		return errors.New("some times have a zone and others none; name that of the others with --tz")
	}
	if !c.sawLocal {
		c.options.notef("times have no zone, and were read as UTC (--tz gives another)")
	}
	return c.autumn.check(at.early, series)
}

func (c *localClock) isNewestFirst(key passKey) (bool, error) {
	order, err := c.order()
	if order == nil || err != nil {
		return false, err
	}
	direction, err := order.direction(key)
	if err == nil && direction == 0 && order.hours[key].rows > 1 && c.options.RepeatedHour != PairedPasses {
		err = errors.New("no row shows whether the oldest comes first; if it does and each time has two rows, pass --repeated-hour paired, or else write each time with its offset")
	}
	return direction < 0, err
}

func (c *localClock) follow(line int, at moment, source *keys.Series, readings []reading) error {
	key := passKey{series: *source, change: clockChange(at, c.options.Zone)}
	newestFirst, unordered := c.isNewestFirst(key)
	if unordered != nil && !c.options.RepeatedHour.namesAPass() {
		return c.cannotTell(line, unordered)
	}
	// In file order, a series meets `now` first and `later` on its second pass.
	now, later, position := at.early+at.length, at.late+at.lateLength, at.early
	named := now
	if c.options.RepeatedHour == SecondPass {
		named = later
	}
	if newestFirst {
		now, later, position = later, now, -position
	}
	if c.options.RepeatedHour == PairedPasses {
		key.change = at.early
	}
	if c.rowIsADay {
		key.row = line
	}
	p := c.passes[key]
	// Other values make it another reading, unless later rows may correct earlier ones.
	doubled := p != nil && position == p.last && !c.rowIsADay && (c.options.LastWins || slices.EqualFunc(p.row, readings, reading.equal))
	switch {
	case p == nil:
		p = &pass{line: line, first: position, unordered: unordered}
		c.passes[passKey{detached(*source), key.change, key.row}] = p
	case p.unordered != nil:
	case doubled && c.options.DoubledRows == Copies:
	case p.turned && position != p.first && position == p.last:
		return fmt.Errorf("%s %d: a time of the repeated hour comes twice in a row; if the passes alternate, with the first on top, pass --repeated-hour paired, or if it is a copy --doubled-rows copies", c.options.place(), line)
	case p.turned && position <= p.last:
		return fmt.Errorf("%s %d: the rows go through the repeated hour more than twice; sort them by time, or write each time with its offset", c.options.place(), line)
	case doubled && position == p.first && c.options.DoubledRows == "" && c.options.RepeatedHour != PairedPasses:
		return c.cannotTell(line, errors.New("this row may be its second pass or repeat the first; pass --doubled-rows passes or --doubled-rows copies"))
	case !p.turned && (position < p.last || position == p.last && position == p.first):
		for _, point := range p.held {
			if err := c.sink(point.line, &point.series, point.at, point.value); err != nil {
				return err
			}
		}
		c.held -= len(p.held)
		p.turned, p.held = true, nil
	}
	p.last, p.row = position, p.row[:0]
	for _, r := range readings {
		p.row = append(p.row, reading{strings.Clone(r.channel), r.value})
	}
	if p.turned {
		return c.emit(line, later, source, readings)
	}
	for _, r := range readings {
		p.held = append(p.held, heldPoint{line, now, named, detached(r.of(source)), r.value})
	}
	if c.held += len(readings); c.held > maxHeld || len(c.passes) > maxHeld {
		return fmt.Errorf("%s %d: over %d points or series lie in the first pass through a repeated hour; split the file by meter, or write each time with its offset", c.options.place(), line, maxHeld)
	}
	return nil
}

func (c *localClock) cannotTell(line int, why error) error {
	return fmt.Errorf("%s %d: this hour came twice in %s, and %w", c.options.place(), line, c.options.Zone, why)
}

// detached copies names that are to be kept, since a cell keeps its whole block of text in memory.
func detached(s keys.Series) keys.Series {
	return keys.Series{Feeder: strings.Clone(s.Feeder), Meter: strings.Clone(s.Meter), Channel: strings.Clone(s.Channel)}
}

// finish settles the series that went through a repeated hour only once.
func (c *localClock) finish() error {
	if zone := c.options.Zone; zone != nil && zone != time.UTC && c.sawZoned && !c.sawLocal {
		c.options.notef("--tz changed nothing, as every time has its own zone or is a Unix time")
	}
	stuck := slices.DeleteFunc(slices.Collect(maps.Values(c.passes)), func(p *pass) bool { return len(p.held) == 0 })
	slices.SortFunc(stuck, func(a, b *pass) int { return cmp.Compare(a.line, b.line) })
	for _, p := range stuck {
		if err := c.putInNamedPass(p); err != nil {
			return err
		}
	}
	return nil
}

func (c *localClock) putInNamedPass(p *pass) error {
	if !c.options.RepeatedHour.namesAPass() {
		return fmt.Errorf("%s %d: %s came twice in %s, and the file has it once; pass --repeated-hour first or --repeated-hour second",
			c.options.place(), p.line, time.Unix(0, p.held[0].at).In(c.options.Zone).Format(time.DateTime), c.options.Zone)
	}
	if p.unordered != nil {
		seen := map[heldPoint]bool{}
		for _, point := range p.held {
			key := heldPoint{at: point.at, series: point.series}
			if seen[key] {
				return c.cannotTell(point.line, p.unordered)
			}
			seen[key] = true
		}
	}
	for _, point := range p.held {
		if err := c.sink(point.line, &point.series, point.named, point.value); err != nil {
			return err
		}
	}
	return nil
}
