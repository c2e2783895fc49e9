package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"meterline/internal/points/keys"
)

// Midnight says which end of its date 00:00 is.
type Midnight string

// The zero value is DayStart, unless the rows suggest otherwise.
const (
	DayStart Midnight = "start"
	DayEnd   Midnight = "end"
)

const midnightAdvice = "; pass --midnight end if it ends that day, or else --midnight start"

var (
	errMidnight      = ambiguity{errors.New("00:00 is next to the late evening of the same date" + midnightAdvice)}
	errMidnightOrder = ambiguity{errors.New("the rows are in order only if 00:00 comes after the other times of its date" + midnightAdvice)}
)

// midnightWatch catches a file whose days run from 00:15 to 00:00 under one date, oldest or newest first.
type midnightWatch struct{ series bySeries[midnights] }

// midnights follows one series.
type midnights struct {
	// last has its last two times, as they were written.
	last [2]int64
	// asStart and asEnd are its steps, by each meaning of 00:00.
	asStart, asEnd steps
	// suspect means that some midnight has stood where it would if it ended its day.
	suspect bool
}

// check needs less to go on where the date stands apart from the time of day, since such files often count so.
func (m *midnightWatch) check(wall int64, source keys.Series, dateStandsApart bool) error {
	s, err := m.series.of(source)
	if err != nil || wall == s.last[1] {
		return err
	}
	a, b, c := s.last[0], s.last[1], wall
	if s.last = [2]int64{b, c}; b != 0 {
		s.asStart.add(b, c)
		s.asEnd.add(asDayEnd(b), asDayEnd(c))
	}
	// Each is a midnight, the row next to it, and the one beyond that.
	for _, times := range [][3]int64{{c, b, a}, {a, b, c}, {b, c, 0}} {
		midnight, near, beyond := times[0], times[1]-times[0], times[2]-times[0]
		if midnight == 0 || midnight%day != 0 || near <= 0 || near >= day {
			continue
		}
		late, leadsUp := near >= 22*int64(time.Hour), beyond > 0 && beyond < near
		s.suspect = s.suspect || late && leadsUp || dateStandsApart && (late || leadsUp)
	}
	if s.suspect && s.asStart.mixed() {
		return errMidnight
	}
	return nil
}

func asDayEnd(wall int64) int64 {
	if wall%day == 0 {
		return wall + day
	}
	return wall
}

// finish goes by which meaning puts the rows in order. That also tells for readings that are many hours apart.
func (m *midnightWatch) finish() error {
	var asStart, asEnd int
	for _, s := range m.series.all {
		if s.suspect && !s.asEnd.mixed() {
			return errMidnight
		}
		asStart, asEnd = asStart+s.asStart.against(), asEnd+s.asEnd.against()
	}
	// Rows in no order are about as bad by either.
	if asStart > 3*asEnd {
		return errMidnightOrder
	}
	return nil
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
