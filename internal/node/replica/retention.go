package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/expiry"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// This is the seats' side of package expiry.

// retention has no period while the seat has no state.
func (s *seat) retention() expiry.Range {
	r := expiry.Range{ID: s.rangeID, Clock: s.host.Clock, Now: s.host.now}
	if s.state != nil {
		r.Held = s.state.Erased.Retention
	}
	return r
}

// clocks needs the lead.
func (s *seat) clocks() expiry.Seats {
	return expiry.Seats{Descriptor: &s.state.Descriptor, Self: s.id, Reported: func(other cluster.Seat) (int64, bool) {
		if report := s.reportOf(other); report != nil {
			return report.Clock, true
		}
		return 0, false
	}}
}

// FreshCount is the clock's count, with any setting that a range has adopted since the last tick.
func (h *Host) FreshCount(now time.Duration) expiry.Count {
	h.now = now
	for _, s := range h.ordered {
		s.retention().KeepCounting()
	}
	return h.Clock.Count(now)
}

// DueSteps has the time to step to, for each range led here whose horizon is to move.
type DueSteps map[cluster.RangeID]dueStep

type dueStep struct {
	to int64
	// named says that the range reaches beyond the empty feeder.
	named bool
}

// Until returns the time that the empty feeder's ranges should reach first, or zero.
func (d DueSteps) Until() (until int64) {
	for _, step := range d {
		if step.named {
			until = max(until, step.to)
		}
	}
	return until
}

// DueSteps is to be followed by a read of the setting, and then by NoteRetention.
func (h *Host) DueSteps(now time.Duration) DueSteps {
	h.now = now
	due := DueSteps{}
	for _, s := range h.ordered {
		if s.leader == nil || s.state.Erased.Retention.Period == 0 || now < s.leader.erasing.expireAt {
			continue
		}
		if to, isDue := s.retention().Due(s.clocks()); isDue {
			due[s.rangeID] = dueStep{to, keys.EmptyFeeder.End.Less(s.state.Descriptor.Span.End)}
		}
	}
	return due
}

// NoteRetention takes the cluster's setting, from a read that began after the steps were found due. It also takes it to the ranges led
// here that the admin's own command did not reach. It is not kept, or a range that comes back could go by one that has since been undone.
func (h *Host) NoteRetention(now time.Duration, setting protocol.Retention, due DueSteps) {
	h.now = now
	for _, s := range h.ordered {
		if s.leader == nil || !s.state.Descriptor.Span.Overlaps(pointsOnward) {
			continue
		}
		held := s.state.Erased.Retention
		if held.Version < setting.Version {
			if change := s.retention().Change(setting, s.clocks()); change != nil {
				s.propose(change)
			}
		} else if step, isDue := due[s.rangeID]; isDue && held.Version == setting.Version {
			if step.named {
				step.to = setting.Within(step.to)
			}
			if change := s.retention().Step(setting, step.to); change != nil {
				s.propose(change)
				// As the range's one change at a time, frequent steps would keep out its moves.
				s.leader.erasing.expireAt = now + protocol.LeastRetentionStep
			}
		}
	}
}

// hasOverduePoints reports whether a write would save points that only a stuck step has yet to refuse.
func (w *Write) hasOverduePoints(r expiry.Range) bool {
	return w.savesBetween(r.Held.Horizon, r.UnexpiredFrom())
}

// awaitsExpiry holds a write back as long as reads, if the step that they wait for would remove some of its points.
func (w *Write) awaitsExpiry(r expiry.Range, wait *expiry.Wait) bool {
	return r.IsOverdue() && w.savesBetween(r.Held.Horizon, r.OverdueHorizon()) && wait.Holds(r)
}

// savesBetween is false if to is zero.
func (w *Write) savesBetween(from, to int64) bool {
	return to != 0 && w.Readings && w.Kind == whereabouts.Points && len(positionsBetween(w.Batch, from, to)) > 0
}

// positionsBetween returns those of the series that have a point with from <= time < to.
func positionsBetween(points batch.Batch, from, to int64) []uint32 {
	return points.Positions(func(_ []byte, times []int64) bool {
		at, _ := slices.BinarySearch(times, from)
		return at < len(times) && times[at] < to
	})
}

func (s *seat) tickExpiry() {
	r := s.retention()
	r.KeepCounting() // also while the range is out of service
	if s.recovery != nil || !s.hasLiveMajority() {
		s.expiryWait.Reset()
	} else if s.expiryWait.Tick(r) && s.reads.AwaitLog() {
		s.touch()
	}
}
