package csvimport

import (
	"fmt"
	"math"
	"time"
)

const day = int64(24 * time.Hour)

// moment is a time in Unix nanoseconds. Early and late differ only in the hour that comes twice.
type moment struct {
	early, late int64
	// wall is the time as it was written.
	wall int64
	// length is added once the pass is known, to give the end of a period: to early, and lateLength to late.
	length, lateLength int64
	// local marks a time that was written with no zone.
	local bool
}

// zoneTable turns wall-clock times into instants. Without a zone, they are in UTC.
type zoneTable struct {
	zone *time.Location
	// Wall times from steadyFrom to steadyTo all have this offset.
	steadyFrom, steadyTo, offset int64
}

// steadyOffset returns a time's offset, if it is known to have just one.
func (z *zoneTable) steadyOffset(s stamp) (offset int64, known bool) {
	if !s.local || z.zone == nil {
		return 0, true
	}
	return z.offset, s.nanos >= z.steadyFrom && s.nanos < z.steadyTo
}

func (at *moment) set(s stamp, offset int64) {
	at.early, at.late, at.wall, at.length, at.lateLength, at.local = s.nanos-offset, s.nanos-offset, s.nanos, 0, 0, s.local
}

func (z *zoneTable) place(s stamp) (at moment, _ error) {
	if offset, known := z.steadyOffset(s); known {
		at.set(s, offset)
		return at, nil
	}
	zone := z.zone
	offsetAt := func(nanos int64) int64 {
		_, seconds := time.Unix(0, nanos).In(zone).Zone()
		return int64(seconds) * 1e9
	}
	before, after := offsetAt(s.nanos-day), offsetAt(s.nanos+day)
	at = moment{early: math.MaxInt64, late: math.MinInt64, wall: s.nanos, local: true}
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
		z.steadyFrom, z.steadyTo, z.offset = s.nanos-day/4, s.nanos+day/4, before
	}
	return at, nil
}

// dayStart is midnight or, where the clocks skip that, the moment when they do.
func (z *zoneTable) dayStart(midnight stamp) int64 {
	at, err := z.place(midnight)
	if err != nil {
		at, _ = z.place(stamp{midnight.nanos - 1, true})
		return at.late + 1
	}
	return at.early
}
