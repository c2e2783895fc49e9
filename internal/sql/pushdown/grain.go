package pushdown

import (
	"time"

	"meterline/internal/points/plan"
	"meterline/internal/sql/value"
)

// century is the longest bucket.
const century = 36500 * value.Day

// grain is a way to cut time, such that an expression has one value throughout each bucket. The expression can then be
// computed from a bucket's start just as it is written. The zero grain makes no cut.
type grain struct {
	cut bool
	// Cuts are at origin and every width from it, in microseconds. With no width there is only the one.
	width, origin int64
	// With a zone they follow its calendar instead, by width or by months.
	zone   *time.Location
	months int64
}

// finest tells all times apart.
var finest = fixed(1, 0)

func fixed(width, origin int64) grain {
	if width > century {
		return grain{cut: true, width: 1}
	}
	return grain{cut: true, width: width, origin: value.FloorMod(origin, width)}
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}

// and returns a grain that has the cuts of both.
func (g grain) and(other grain) grain {
	switch {
	case !g.cut || g == other:
		return other
	case !other.cut:
		return g
	case g.zone == other.zone && g.months > 0 && other.months > 0:
		g.months = gcd(g.months, other.months)
		return g
	case g.months > 0 && g.zone == time.UTC:
		return fixed(value.Day, 0).and(other)
	case g.months > 0:
		return grain{cut: true, zone: g.zone, width: value.Day}.and(other)
	case other.months > 0:
		return other.and(g)
	case g.zone != other.zone:
		return finest
	case g.zone != nil:
		g.width = gcd(g.width, other.width)
		return g
	}
	return fixed(gcd(gcd(g.width, other.width), g.origin-other.origin), g.origin)
}

func (g grain) bucket() plan.Bucket {
	if g.cut && g.zone == nil && g.width == 0 {
		g = fixed(century, g.origin)
	}
	return plan.Bucket{Every: time.Duration(g.width) * time.Microsecond, Months: int(g.months), Zone: g.zone, Fixed: g.cut && g.zone == nil, Origin: g.origin * 1000}
}

// clockChanges looks at a zone between two times. It reports whether its clock is ever changed, and whether each change is
// tidy: it leaves a unit's buckets meaning the same in a plan as in PostgreSQL.
func clockChanges(zone *time.Location, from, to, unit int64) (changes, tidy bool) {
	for at := time.UnixMicro(from).In(zone); ; {
		_, end := at.ZoneBounds()
		if end.IsZero() || end.UnixMicro() > to {
			return changes, true
		}
		if !end.After(at) { // as on the last day of a leap year, past the zone's table
			end = at.Add(24 * time.Hour)
		}
		at = end
		instant := at.UnixMicro()
		before, after := instant+value.Offset(instant-1, zone), instant+value.Offset(instant, zone)
		if before == after {
			continue
		}
		changes = true
		offBeat := unit < value.Day && (value.FloorMod(before, unit) != 0 || value.FloorMod(after, unit) != 0)
		secondMidnight := unit >= value.Day && value.FloorDiv(after-1, value.Day) < value.FloorDiv(before-1, value.Day)
		if offBeat || secondMidnight {
			return true, false
		}
	}
}
