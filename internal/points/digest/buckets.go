package digest

import (
	"math"
	"sort"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

const (
	// farSeconds lies well beyond any time, and any bucket's edge.
	farSeconds = 1 << 40
	// firstMonday is 5 January 1970, from which weeks are counted.
	firstMonday = 4 * day
)

// Around returns the bucket start <= t < end, in nanoseconds.
//
// Buckets of whole days or months begin when the local clock first reaches their
// first midnight. Others begin whenever it reads a multiple of their length, or
// jumps forward over one, so the hour that comes twice is two buckets.
func (b *Buckets) Around(t int64) (start, end int64) {
	if b.Endless {
		return keys.MinTime, keys.MaxTime
	}
	if width := b.Width; width > 0 {
		into := modulo(modulo(t, width)-modulo(b.Origin, width), width)
		return timeline.Before(t, uint64(into)), timeline.After(t, uint64(width-into))
	}
	second := floorDiv(t, 1e9)
	if b.Seconds%day == 0 {
		start, end = b.calendar(second)
	} else {
		start, end = b.clockStart(second), b.clockEnd(second)
	}
	return nanoseconds(start), nanoseconds(end)
}

// Count returns about how many buckets lie between two times.
func (b *Buckets) Count(from, to int64) int64 {
	if b.Endless {
		return 1
	}
	if b.Width > 0 {
		return int64(min(uint64(to-from)/uint64(b.Width), math.MaxInt64))
	}
	const averageMonth = 2629746
	length := b.Seconds + b.Months*averageMonth
	return (to/1e9 - from/1e9 + length - 1) / length
}

// areUTCHours reports whether every bucket is an hour of UTC, as it is in most zones.
func (b *Buckets) areUTCHours() bool {
	for i, shift := range b.Zone {
		if shift.Offset%3600 != 0 || i > 0 && shift.At%3600 != 0 {
			return false
		}
	}
	return b.Seconds == 3600
}

// appendEdges appends the start of each bucket from first's to last's, and the end of that one.
func (b *Buckets) appendEdges(edges []int64, first, last int64) []int64 {
	start, end := b.Around(first)
	edges = append(edges, start, end)
	for end <= last {
		// Until the clock is next changed, buckets of a fixed length just follow each other.
		if step := b.Seconds * 1e9; step > 0 && b.Seconds%day != 0 && end > keys.MinTime+step {
			i := b.shiftAt(end / 1e9)
			steady := nanoseconds(b.shiftEnd(i)) - step
			for aligned := (end/1e9+b.Zone[i].Offset)%b.Seconds == 0; aligned && end <= last && end < steady; {
				end += step
				edges = append(edges, end)
			}
		}
		if end <= last {
			_, end = b.Around(end)
			edges = append(edges, end)
		}
	}
	return edges
}

func (b *Buckets) shiftAt(second int64) int {
	if len(b.Zone) == 1 {
		return 0
	}
	return sort.Search(len(b.Zone)-1, func(i int) bool { return b.Zone[i+1].At > second })
}

func (b *Buckets) shiftEnd(i int) int64 {
	if i+1 == len(b.Zone) {
		return farSeconds
	}
	return b.Zone[i+1].At
}

// tick returns when the clock of shift i last read a multiple of the length, up to second.
func (b *Buckets) tick(i int, second int64) int64 {
	offset := b.Zone[i].Offset
	return floorDiv(second+offset, b.Seconds)*b.Seconds - offset
}

// shiftIsEdge reports whether a bucket begins at the very moment of shift i.
func (b *Buckets) shiftIsEdge(i int) bool {
	now, before := b.Zone[i], b.Zone[i-1]
	tick := b.tick(i, now.At)
	return tick == now.At || tick+now.Offset >= now.At+before.Offset
}

func (b *Buckets) clockStart(second int64) int64 {
	for i := b.shiftAt(second); ; i-- {
		if start := b.tick(i, second); i == 0 || start >= b.Zone[i].At {
			return start
		}
		if b.shiftIsEdge(i) {
			return b.Zone[i].At
		}
		second = b.Zone[i].At - 1
	}
}

func (b *Buckets) clockEnd(second int64) int64 {
	for i := b.shiftAt(second); ; i++ {
		if end := b.tick(i, second) + b.Seconds; end < b.shiftEnd(i) {
			return end
		}
		if second = b.shiftEnd(i); b.shiftIsEdge(i + 1) {
			return second
		}
	}
}

func (b *Buckets) calendar(second int64) (start, end int64) {
	n := b.number(second + b.Zone[b.shiftAt(second)].Offset)
	start, end = b.reached(b.midnight(n)), b.reached(b.midnight(n+1))
	for end <= second { // the clock has been set back over midnight
		n++
		start, end = end, b.reached(b.midnight(n+1))
	}
	return start, end
}

// number counts the calendar buckets from 1970 to a reading of the local clock.
func (b *Buckets) number(local int64) int64 {
	if b.Months == 0 {
		return floorDiv(local-b.origin(), b.Seconds)
	}
	year, month, _ := time.Unix(local, 0).UTC().Date()
	return floorDiv(int64(year-1970)*12+int64(month-time.January), b.Months)
}

// midnight returns the reading of the local clock at which bucket n begins.
func (b *Buckets) midnight(n int64) int64 {
	if b.Months == 0 {
		return b.origin() + n*b.Seconds
	}
	return time.Date(1970, time.January+time.Month(n*b.Months), 1, 0, 0, 0, 0, time.UTC).Unix()
}

func (b *Buckets) origin() int64 {
	if b.Seconds%(7*day) == 0 {
		return firstMonday
	}
	return 0
}

// reached returns the first second at which the local clock reads local or later.
func (b *Buckets) reached(local int64) int64 {
	i := b.shiftAt(local - maxOffset)
	for local-b.Zone[i].Offset >= b.shiftEnd(i) {
		i++
	}
	if i == 0 {
		return local - b.Zone[0].Offset
	}
	return max(local-b.Zone[i].Offset, b.Zone[i].At)
}

func floorDiv(a, b int64) int64 {
	if a%b < 0 {
		return a/b - 1
	}
	return a / b
}

func modulo(a, b int64) int64 { return a - floorDiv(a, b)*b }

// nanoseconds clamps the edges of the first and last bucket that a time can lie in.
func nanoseconds(second int64) int64 {
	switch {
	case second < keys.MinTime/1_000_000_000:
		return keys.MinTime
	case second > keys.MaxTime/1_000_000_000:
		return keys.MaxTime
	}
	return second * 1e9
}
