// Package expiry decides when a range's horizon moves, and to where, so that wrong clocks remove nothing early.
//
// Retention is the one use of the time of day. It takes the word of a majority of the seats' clocks. As those can be wrong
// together, the machines also count, on their monotonic clocks, from the moment that an admin set the period.
// No time of day ever moves that count, so clocks that jump or creep cannot drag it along. It is passed
// from machine to machine and stored with each step, so it misses only the time in which no machine ran.
package expiry

import (
	"slices"
	"time"

	"meterline/internal/cluster"
)

// Limits are lengths of the time of day.
type Limits struct {
	// Slack is how far the clocks may be ahead of the count, in all.
	Slack time.Duration
	// Late is how long a step may be overdue before reads wait for it.
	Late time.Duration
}

// Count is a time of day that has surely come, whatever the clocks say, if the admin's was right who set that Version of the retention.
// With no Version, it is only the sender's time of day.
type Count struct{ Version, At int64 }

// Clock is what one machine knows of the time of day. Its methods take the machine's own, monotonic time.
type Clock struct {
	limits Limits
	wall   func() int64
	// version is the latest of the setting that the machine has heard of, and offset the count under it less the machine's own time.
	version, offset int64
	// heard has, by name, the time that each machine's clock had last reached, less this one's own time.
	heard map[string]int64
	// openedAt is the time of day at the start, less the machine's own time. No later setting of the clock moves it.
	openedAt int64
}

// NewClock takes the source of the time of day, in nanoseconds.
func NewClock(now time.Duration, wall func() int64, limits Limits) *Clock {
	return &Clock{limits: limits, wall: wall, heard: map[string]int64{}, openedAt: wall() - int64(now)}
}

// Note takes a count that has been reached. One of a new version that disagrees starts the counting afresh.
func (c *Clock) Note(now time.Duration, count Count) {
	switch offset := count.At - int64(now); {
	case count.Version == 0 || count.Version < c.version:
	case count.Version > c.version && (c.version == 0 || time.Duration(offset-c.offset).Abs() > c.limits.Slack):
		c.version, c.offset = count.Version, offset
	default:
		c.version, c.offset = count.Version, max(c.offset, offset)
	}
}

// Hear takes the CountOrTime of another machine.
func (c *Clock) Hear(now time.Duration, from string, count Count) {
	c.Note(now, count)
	c.heard[from] = count.At - int64(now)
}

// Count is what to tell other machines. It stops at the time of day, so that one machine which counts too fast misleads no other.
func (c *Clock) Count(now time.Duration) Count {
	if c.version == 0 {
		return Count{}
	}
	return Count{c.version, min(c.offset+int64(now), c.wall())}
}

// CountOrTime has the time of day if there is nothing to count. Either way, the machine's clock has reached it.
func (c *Clock) CountOrTime(now time.Duration) Count {
	if c.version == 0 {
		return Count{At: c.wall()}
	}
	return c.Count(now)
}

// Seats is a range's seats, as its leader knows them.
type Seats struct {
	Descriptor *cluster.Descriptor
	Self       cluster.SeatID
	// Reported returns the time of day in a seat's latest report.
	Reported func(cluster.Seat) (clock int64, ok bool)
}

// agreed returns a time that the clocks of a majority have reached. A seat that is moving in adds no vote.
func (s Seats) agreed() (now int64, ok bool) {
	var clocks []int64
	for _, other := range s.Descriptor.Seats {
		if clock, ok := s.Reported(other); ok {
			clocks = append(clocks, clock)
		}
	}
	slices.Sort(clocks)
	for _, clock := range slices.Backward(clocks) {
		if s.Descriptor.Majority(func(other cluster.Seat) bool {
			reported, ok := s.Reported(other)
			return ok && reported >= clock
		}) {
			return clock, true
		}
	}
	return 0, false
}

// lastHeard returns a time that all the seats' clocks but one have reached, if the silent ones have run on since they were heard.
// A bare majority would not do, as a silent clock may have been put right. It is zero if too few are known.
func (c *Clock) lastHeard(now time.Duration, s Seats) int64 {
	var clocks []int64
	for _, other := range s.Descriptor.Seats {
		if other.ID == s.Self {
			clocks = append(clocks, c.wall())
		} else if offset, heard := c.heard[other.Node.Name]; heard {
			clocks = append(clocks, offset+int64(now))
		}
	}
	needed := max(len(s.Descriptor.Seats)-1, cluster.Quorum+1)
	if len(clocks) < needed {
		return 0
	}
	return slices.Sorted(slices.Values(clocks))[len(clocks)-needed]
}
