package replica

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/cluster"
)

// Retention is the one use of the time of day. It takes the word of a majority of the seats' clocks, and as those can be
// wrong together, only as far as it agrees with the time that has been counted since a time that was believed before.

// ClockLimits are lengths of the time of day.
type ClockLimits struct {
	// Slack is how far the clocks may run ahead of the count.
	Slack time.Duration
	// Outage is the same for when no seat has been counting, as after a blackout.
	Outage time.Duration
	// Late is how long a step may be overdue before reads wait for it.
	Late time.Duration
}

// reckoner is a machine's Reckoning under the latest version of the setting. A new one that disagrees with it starts it afresh.
type reckoner struct {
	version int64
	// offset is the Reckoning less the machine's own time.
	offset  int64
	counted bool
}

// believedTime is the time of day by which the horizon was last set.
func (s *seat) believedTime() int64 {
	held := s.state.Erased.Retention
	return held.Horizon + held.Period
}

func (s *seat) reckon(clock int64) Reckoning {
	h, r, held := s.host, &s.host.reckoner, s.state.Erased.Retention
	if held.Period == 0 || held.Version < r.version {
		return Reckoning{}
	}
	offset := s.believedTime() - int64(h.now)
	if r.version == 0 || held.Version > r.version && time.Duration(offset-r.offset).Abs() > h.Tuning.Clocks.Slack {
		*r = reckoner{offset: offset}
	}
	r.version, r.offset = held.Version, max(r.offset, offset)
	r.counted = r.counted || time.Duration(clock-s.believedTime()).Abs() < h.Tuning.Clocks.Slack/2
	return Reckoning{At: r.offset + int64(h.now), Counted: r.counted}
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

// reckoned returns the seats' latest Reckoning, and by how much the clocks may differ from it.
func (s *seat) reckoned() (now int64, allowed time.Duration) {
	limits := &s.host.Tuning.Clocks
	now, allowed = s.believedTime(), limits.Outage+retentionStep(time.Duration(s.state.Erased.Retention.Period))
	for _, other := range s.state.Descriptor.Seats {
		if report := s.reportOf(other); report != nil {
			if now = max(now, report.Reckoning.At); report.Reckoning.Counted {
				allowed = limits.Slack
			}
		}
	}
	return now, allowed
}

// trustedClock is the agreed clock, or the count if that clock has jumped ahead. It needs a retention.
func (s *seat) trustedClock() (now int64, ok bool) {
	now, ok = s.agreedClock()
	if reckoned, allowed := s.reckoned(); time.Duration(now-reckoned) > allowed {
		now = reckoned
	}
	return now, ok
}

func (s *seat) clockProblem() string {
	if s.state.Erased.Retention.Period == 0 {
		return ""
	}
	clock, ok := s.agreedClock()
	reckoned, allowed := s.reckoned()
	if off := time.Duration(clock - reckoned); ok && off.Abs() > allowed {
		return fmt.Sprintf("its nodes' clocks say %s, but retention has counted to %s; put the clocks right, or if they are, set the same period again with `meterline retention`",
			minuteText(clock), minuteText(reckoned))
	}
	return ""
}

func minuteText(at int64) string { return time.Unix(0, at).UTC().Format("2006-01-02 15:04 MST") }
