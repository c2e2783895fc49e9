package csvimport

import (
	"cmp"
	"fmt"
	"time"

	"meterline/internal/points/keys"
)

// Midnight says which end of its date 00:00 is.
type Midnight string

// The zero value is DayStart, unless the order of the rows contradicts it.
const (
	DayStart Midnight = "start"
	DayEnd   Midnight = "end"
)

// midnightWatch catches a file whose days run from 00:15 to 00:00 under one date, oldest or newest first.
type midnightWatch struct{ series bySeries[midnights] }

// standing is where a midnight is among the adjoining rows of its date.
type standing int

const (
	alone standing = iota
	onTop
	atBottom
	// amid is where two downloads that share a day are joined. That midnight could belong to either.
	amid
)

// midnights follows one series.
type midnights struct {
	// line and last are those of its latest row, and belowItsDate means that the one before has the same date.
	line         int
	last         int64
	belowItsDate bool
	// clocks are the steps between times other than midnight, of which lastClock is the latest.
	clocks, dates steps
	lastClock     int64
	// lines has the first midnight of each standing.
	lines [amid + 1]int
}

func (m *midnightWatch) add(line int, wall int64, source keys.Series) error {
	s, err := m.series.of(source)
	if err != nil || s.line != 0 && wall == s.last {
		return err
	}
	if s.line != 0 {
		sameDate := dateOf(wall) == dateOf(s.last)
		s.placeLast(sameDate)
		s.dates.add(dateOf(s.last), dateOf(wall))
		s.belowItsDate = sameDate
	}
	if s.line, s.last = line, wall; wall%day != 0 {
		s.clocks.add(cmp.Or(s.lastClock, wall), wall)
		s.lastClock = wall
	}
	return nil
}

func dateOf(wall int64) int64 { return wall - (wall%day+day)%day }

func (s *midnights) placeLast(aboveItsDate bool) {
	at := alone
	switch {
	case s.last%day != 0:
		return
	case aboveItsDate && s.belowItsDate:
		at = amid
	case aboveItsDate:
		at = onTop
	case s.belowItsDate:
		at = atBottom
	}
	s.lines[at] = cmp.Or(s.lines[at], s.line)
}

// fewJoins is how many steps back leave even a short series in order.
const fewJoins = 3

// dayEnd returns the line of a midnight that stands where its day ends, or zero.
func (s *midnights) dayEnd() int {
	starts, ends := s.lines[onTop], s.lines[atBottom]
	if cmp.Or(s.clocks.direction(), s.dates.direction()) < 0 {
		starts, ends = ends, starts
	}
	switch {
	case s.clocks.against() > fewJoins && s.clocks.unordered() && cmp.Or(starts, s.lines[alone], s.lines[amid]) != 0:
		return 0 // its midnights stand anywhere
	case starts == 0:
		return cmp.Or(ends, s.lines[amid])
	}
	return ends
}

func (m *midnightWatch) finish(o *Options) error {
	first := 0
	for _, s := range m.series.all {
		s.placeLast(false)
		if line := s.dayEnd(); line != 0 {
			first = min(cmp.Or(first, line), line)
		}
	}
	if first == 0 {
		return nil
	}
	return fmt.Errorf("%s %d: 00:00 is next to the latest time of the same date; pass --midnight end if it ends that day, or else --midnight start", o.place(), first)
}

// autumnWatch catches local times given without --tz, where the second pass through an hour would be mixed with the first.
type autumnWatch struct{ series bySeries[night] }

// night follows a series from noon on a Saturday to noon on Sunday.
type night struct {
	steps
	last int64
	// firstIsSmall means that the only step so far could be that of the clocks.
	firstIsSmall bool
}

func (w *autumnWatch) check(at int64, source keys.Series) error {
	const week, saturdayNoon = 7 * day, 2*day + day/2 // 1970 began on a Thursday
	if into := (at%week + week - saturdayNoon) % week; into < 0 || into >= day {
		return nil
	}
	t := time.Unix(0, at).UTC()
	if month := t.Month(); month != time.March && month != time.April && month != time.October && month != time.November {
		return nil
	}
	n, err := w.series.of(source)
	if err != nil {
		return err
	}
	step := at - n.last
	if size := max(step, -step); size >= day {
		*n = night{last: at}
		return nil
	}
	small := max(step, -step) < int64(time.Hour) && t.Weekday() == time.Sunday && t.Hour() < 4
	turns := cmp.Compare(step, 0)*n.direction() < 0
	if turns && (small || n.firstIsSmall) || step == 0 && small && at%int64(time.Hour) == 0 {
		return fmt.Errorf("the time goes back to %s, as local clocks do in autumn; name the zone with --tz, or pass --tz UTC", t.Format(time.DateTime))
	}
	n.firstIsSmall = small && n.steps == steps{}
	n.add(n.last, at)
	n.last = at
	return nil
}
