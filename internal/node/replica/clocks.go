package replica

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// Retention is the one use of the time of day. It takes the word of a majority of the seats' clocks. As those can be wrong
// together, the machines also count, on their monotonic clocks, from the moment that an admin set the period.
// No time of day ever moves that count, so clocks that jump or creep cannot drag it along. It is passed
// from machine to machine and stored with each step, so it misses only the time in which no machine ran.

// ClockLimits are lengths of the time of day.
type ClockLimits struct {
	// Slack is how far the clocks may be ahead of the count, in all.
	Slack time.Duration
	// Late is how long a step may be overdue before reads wait for it.
	Late time.Duration
}

// counter is a machine's Count under the latest version of the setting that it has heard of.
type counter struct {
	version int64
	// offset is the count less the machine's own time.
	offset int64
}

// NoteCount takes a count that has been reached. One of a new version that disagrees starts the counting afresh.
func (h *Host) NoteCount(now time.Duration, count Count) {
	c, offset := &h.counter, count.At-int64(now)
	switch {
	case count.Version == 0 || count.Version < c.version:
	case count.Version > c.version && (c.version == 0 || time.Duration(offset-c.offset).Abs() > h.Tuning.Clocks.Slack):
		*c = counter{count.Version, offset}
	default:
		*c = counter{count.Version, max(c.offset, offset)}
	}
}

// HearCount takes the CountOrClock of another machine.
func (h *Host) HearCount(now time.Duration, from string, count Count) {
	h.NoteCount(now, count)
	h.clockOffsets[from] = count.At - int64(now)
}

// Count is what to tell other machines. It stops at the time of day, so that one machine which counts too fast misleads no other.
func (h *Host) Count(now time.Duration) Count {
	if h.counter.version == 0 {
		return Count{}
	}
	return Count{h.counter.version, min(h.counter.offset+int64(now), h.WallClock())}
}

// CountOrClock has the time of day if there is nothing to count. Either way, the machine's clock has reached it.
func (h *Host) CountOrClock(now time.Duration) Count {
	if h.counter.version == 0 {
		return Count{At: h.WallClock()}
	}
	return h.Count(now)
}

// FreshCount is Count, with any setting that a range has adopted since the last tick.
func (h *Host) FreshCount(now time.Duration) Count {
	h.now = now
	for _, s := range h.ordered {
		s.keepCounting()
	}
	return h.Count(now)
}

func (s *seat) keepCounting() {
	if s.state != nil && s.state.Erased.Retention.Period != 0 {
		s.countedTime()
	}
}

// believedTime is the time of day by which the horizon was last set.
func (s *seat) believedTime() int64 {
	held := s.state.Erased.Retention
	return held.Horizon + held.Period
}

// countedTime returns the count under the range's retention, which it needs. The machine counts on from there.
func (s *seat) countedTime() int64 {
	h, held := s.host, s.state.Erased.Retention
	stored := s.believedTime() - held.Uncounted
	if h.NoteCount(h.now, Count{held.Version, stored}); h.counter.version != held.Version {
		return stored
	}
	return h.counter.offset + int64(h.now)
}

// believe returns a clock's time, or the count if the clock is too far ahead of that.
// The count can have missed only time from before this start, so hardly anything that a clock has gained since is believed.
func (s *seat) believe(clock int64) int64 {
	counted := s.countedTime()
	if time.Duration(clock-counted) > s.host.Tuning.Clocks.Slack {
		return counted
	}
	const gainsInSlack = 60
	return min(clock, max(counted, s.host.openedAt+int64(s.host.now))+int64(s.host.Tuning.Clocks.Slack/gainsInSlack))
}

// agreedClock returns a time that the clocks of a majority have reached. A seat that is moving in adds no vote.
func (s *seat) agreedClock() (now int64, ok bool) {
	var clocks []int64
	for _, other := range s.state.Descriptor.Seats {
		if report := s.reportOf(other); report != nil {
			clocks = append(clocks, report.Clock)
		}
	}
	slices.Sort(clocks)
	for _, clock := range slices.Backward(clocks) {
		if s.state.Descriptor.Majority(func(other cluster.Seat) bool {
			report := s.reportOf(other)
			return report != nil && report.Clock >= clock
		}) {
			return clock, true
		}
	}
	return 0, false
}

// lastHeardClock returns a time that all the seats' clocks but one have reached, if the silent ones have run on since they were heard.
// A bare majority would not do, as a silent clock may have been put right. It is zero if too few are known.
func (s *seat) lastHeardClock() int64 {
	h := s.host
	var clocks []int64
	for _, other := range s.state.Descriptor.Seats {
		if other.ID == s.id {
			clocks = append(clocks, h.WallClock())
		} else if offset, heard := h.clockOffsets[other.Node.Name]; heard {
			clocks = append(clocks, offset+int64(h.now))
		}
	}
	needed := max(len(s.state.Descriptor.Seats)-1, cluster.Quorum+1)
	if len(clocks) < needed {
		return 0
	}
	return slices.Sorted(slices.Values(clocks))[len(clocks)-needed]
}

// trustedClock is as much of the agreed clock as is believed. It needs a retention.
func (s *seat) trustedClock() (now int64, ok bool) {
	now, ok = s.agreedClock()
	return s.believe(now), ok
}

func (s *seat) clockProblem() string {
	period := time.Duration(s.state.Erased.Retention.Period)
	if period == 0 {
		return ""
	}
	// Even the briefest blackout loses the count since the last step. A second step is too little to call an admin for.
	allowed := s.host.Tuning.Clocks.Slack + 2*protocol.RetentionStep(period)
	clock, ok := s.agreedClock()
	if counted := s.countedTime(); ok && time.Duration(clock-counted).Abs() > allowed {
		return fmt.Sprintf("its nodes' clocks say %s, but retention has counted to %s; put the clocks right, or if they are, set the same period again with `meterline retention`",
			minuteText(clock), minuteText(counted))
	}
	return ""
}

func minuteText(at int64) string { return time.Unix(0, at).UTC().Format("2006-01-02 15:04 MST") }
