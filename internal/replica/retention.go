package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/protocol"
	"meterline/internal/replica/rangestate"
)

// A range removes what has expired by a log entry that moves its horizon. That is
// the one use of the time of day, and it takes the word of three seats' clocks.

const leastRetentionStep = time.Second

// retentionStep is how far the horizon moves at once. Each step costs a flush.
func retentionStep(period time.Duration) time.Duration {
	return min(max(period/100, leastRetentionStep), time.Hour)
}

// agreedClock returns a time that the clocks of three seats have reached.
func (s *seat) agreedClock() (now int64, ok bool) {
	var room [cluster.Voters + 1]int64
	clocks := room[:0]
	for _, other := range s.state.Descriptor.Seats {
		if report := s.reportOf(other); report != nil {
			clocks = append(clocks, report.Clock)
		}
	}
	if len(clocks) < cluster.Quorum {
		return 0, false
	}
	slices.Sort(clocks)
	return clocks[len(clocks)-cluster.Quorum], true
}

// retentionChange returns nil until enough seats have reported.
func (s *seat) retentionChange(setting protocol.Retention) *rangestate.Change {
	now, ok := s.agreedClock()
	if !ok && setting.Period != 0 {
		return nil
	}
	period := int64(setting.Period)
	return &rangestate.Change{Action: rangestate.Retain, Retention: &rangestate.Retention{Version: setting.Version, Period: period, Horizon: max(now, 0) - period}}
}

// NoteRetention takes the cluster's setting, just read, to the ranges led here that the admin's own
// command did not reach. It is not kept, or a range that comes back could adopt one that has since been undone.
func (h *Host) NoteRetention(now time.Duration, setting protocol.Retention) {
	h.now = now
	for _, s := range h.ordered {
		if s.leader != nil && s.state.Erased.Retention.Version < setting.Version && s.state.Descriptor.Span.Overlaps(pointsOnward) {
			if change := s.retentionChange(setting); change != nil {
				s.propose(change)
			}
		}
	}
}

func (s *seat) expireIfDue() {
	held, e := s.state.Erased.Retention, &s.leader.erasing
	if held.Period == 0 || s.host.now < e.expireAt {
		return
	}
	setting := protocol.Retention{Version: held.Version, Period: time.Duration(held.Period)}
	// Each range steps at a time of its own, or all would flush together.
	step := int64(retentionStep(setting.Period))
	phase := int64(uint64(s.rangeID) % uint64(step))
	if change := s.retentionChange(setting); change != nil && (change.Retention.Horizon+phase)/step > (held.Horizon+phase)/step {
		// As the range's one change at a time, frequent steps would keep out its moves.
		s.propose(change)
		e.expireAt = s.host.now + leastRetentionStep
	}
}
