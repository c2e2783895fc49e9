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

// NoteRetention gives the cluster's setting as this node has read it. It reaches
// the ranges that the admin's own command did not.
func (h *Host) NoteRetention(setting protocol.Retention) {
	if setting.Version > h.retention.Version {
		h.retention = setting
	}
}

func (s *seat) expireIfDue() {
	held, setting := s.state.Erased.Retention, s.host.retention
	if setting.Version <= held.Version {
		if held.Period == 0 {
			return
		}
		setting = protocol.Retention{Version: held.Version, Period: time.Duration(held.Period)}
	}
	e := &s.leader.erasing
	if s.host.now < e.expireAt || !s.state.Descriptor.Span.Overlaps(pointsOnward) {
		return
	}
	// Each range steps at a time of its own, or all would flush together.
	step := int64(retentionStep(setting.Period))
	phase := int64(uint64(s.rangeID) % uint64(step))
	change := s.retentionChange(setting)
	if change != nil && (setting.Version > held.Version || (change.Retention.Horizon+phase)/step > (held.Horizon+phase)/step) {
		// As the range's one change at a time, frequent steps would keep out its moves.
		s.propose(change)
		e.expireAt = s.host.now + leastRetentionStep
	}
}
