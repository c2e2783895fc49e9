package csvimport

import (
	"errors"
	"time"

	"meterline/internal/keys"
)

// order is how the times of a series run in a file's head.
type order struct{ newestFirst, shuffled bool }

// steps counts how often a time is later or earlier than the one before.
type steps struct{ forward, backward, farForward, farBackward int }

func (s *steps) add(from, to int64) {
	far := 0
	// The repeated hour itself steps back by less than an hour.
	if max(to-from, from-to) >= int64(time.Hour) {
		far = 1
	}
	if to > from {
		s.forward, s.farForward = s.forward+1, s.farForward+far
	} else if to < from {
		s.backward, s.farBackward = s.backward+1, s.farBackward+far
	}
}

func (l *layout) findOrder() order {
	var s steps
	previous := map[keys.Series]int64{}
	for _, r := range l.sample {
		if len(r.cells) < l.minWidth {
			continue
		}
		if stamp, err := l.times.parser.parse(periodStart(l.timeText(r.cells))); err == nil {
			source := l.sourceOf(r.cells)
			if before, ok := previous[source]; ok {
				s.add(before, stamp.nanos)
			}
			previous[source] = stamp.nanos
		}
	}
	newestFirst, against := s.backward > s.forward, s.farBackward
	if newestFirst {
		against = s.farForward
	}
	return order{newestFirst, 10*against > s.forward+s.backward}
}

// Midnight says which end of its date 00:00 is, where the time of day has a column of its own.
type Midnight string

// The zero value is DayStart, unless the rows suggest otherwise.
const (
	DayStart Midnight = "start"
	DayEnd   Midnight = "end"
)

var errMidnight = ambiguity{errors.New("00:00 is next to the late evening of the same date; pass --midnight end if it ends that day, or else --midnight start")}

// midnightWatch catches a file whose days run from 00:15 to 00:00, under one date.
type midnightWatch struct {
	// wall is the last row's time. The rows that had it began with first and ended with last.
	wall        int64
	first, last keys.Series
}

func (m *midnightWatch) check(wall int64, source keys.Series, newestFirst bool) error {
	evening, midnight := m.wall, wall
	if newestFirst {
		evening, midnight = midnight, evening
	}
	if gap := evening - midnight; midnight%day == 0 && gap >= 22*int64(time.Hour) && gap < day && (source == m.first || source == m.last) {
		return errMidnight
	}
	if m.last = source; wall != m.wall {
		m.wall, m.first = wall, source
	}
	return nil
}
