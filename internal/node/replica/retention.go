package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A range removes what has expired by a log entry that moves its horizon. The setting that it holds may have been
// changed while it was away. So it takes the time first, then reads the setting, and steps only to that time.
//
// A copy on the empty feeder is hidden only while the reading that replaced it is stored. So that feeder's
// ranges step first, and the setting's Until keeps every other range from passing them.

const (
	leastRetentionStep = protocol.LeastRetentionStep
	// maxPhases bounds the times in a step at which ranges move, since the empty feeder's move at each.
	maxPhases = 128
)

func retain(setting protocol.Retention, now int64) *rangestate.Change {
	period := int64(setting.Period)
	return &rangestate.Change{Action: rangestate.Retain, Retention: &rangestate.Retention{Version: setting.Version, Period: period, Horizon: max(now, 0) - period}}
}

// stepTo moves the horizon under the setting that the range holds.
func (s *seat) stepTo(setting protocol.Retention, now int64) *rangestate.Change {
	change := retain(setting, now)
	change.Retention.Uncounted = max(now-s.countedTime(), 0)
	return change
}

// judgeRetention settles a request that the range has followed. If that is its setting, it says how far it has come.
func (s *seat) judgeRetention(setting protocol.Retention) (result protocol.WriteResult, settled bool) {
	held := s.state.Erased.Retention
	if result.Index = s.state.Stamp(); held.Version != setting.Version || held.Period == 0 {
		return result, held.Version >= setting.Version
	}
	result.Horizon = &held.Horizon
	return result, setting.Until == 0 || s.believedTime() >= setting.Until
}

// retentionChange steps under the setting that is held, or else adopts it. It returns nil until enough seats have reported.
// Adopting goes no further than the version, which is the admin's time of day at the change: the setting may not have lasted, and the seats' clocks may be fast.
func (s *seat) retentionChange(setting protocol.Retention) *rangestate.Change {
	now, ok := s.agreedClock()
	if !ok && setting.Period != 0 {
		return nil
	}
	if setting.Witnessed { // it is no later than the admin's own clock, by which the points were counted
		return retain(setting, setting.Within(setting.Version))
	}
	if s.state.Erased.Retention.Version != setting.Version {
		if time.Duration(setting.Version-now) > s.host.Tuning.Clocks.Slack {
			now = max(now, s.lastHeardClock())
		}
		return retain(setting, setting.Within(min(now, setting.Version)))
	}
	now, _ = s.trustedClock()
	return s.stepTo(setting, setting.Within(now))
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

// stepAt returns the time to step to if the clock says so much, and whether that is due.
// Each range steps at a phase of its own, or all would flush together.
func (s *seat) stepAt(clock int64) (to int64, due bool) {
	step := protocol.RetentionStep(time.Duration(s.state.Erased.Retention.Period))
	phases := int64(min(step/leastRetentionStep, maxPhases))
	grain, phase := int64(step)/phases, int64(uint64(s.rangeID)%uint64(phases))
	return clock / grain * grain, (clock/grain+phase)/phases > (s.believedTime()/grain+phase)/phases
}

// DueSteps is to be followed by a read of the setting, and then by NoteRetention.
func (h *Host) DueSteps(now time.Duration) DueSteps {
	h.now = now
	due := DueSteps{}
	for _, s := range h.ordered {
		if s.leader == nil || s.state.Erased.Retention.Period == 0 || now < s.leader.erasing.expireAt {
			continue
		}
		clock, ok := s.trustedClock()
		if to, isDue := s.stepAt(clock); ok && isDue {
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
			if change := s.retentionChange(setting); change != nil {
				s.propose(change)
			}
		} else if step, isDue := due[s.rangeID]; isDue && held.Version == setting.Version {
			if step.named {
				step.to = setting.Within(step.to)
			}
			if _, isDue = s.stepAt(step.to); !isDue {
				continue
			}
			// As the range's one change at a time, frequent steps would keep out its moves.
			s.propose(s.stepTo(setting, step.to))
			s.leader.erasing.expireAt = now + leastRetentionStep
		}
	}
}

// expiryPatience is how long reads wait for a step. It may never come, if the setting cannot be read or this clock is wrong.
const expiryPatience = 5 * time.Second

func (s *seat) stepIsOverdue() bool {
	period := time.Duration(s.state.Erased.Retention.Period)
	return period != 0 && time.Duration(s.believe(s.host.WallClock())-s.believedTime())-protocol.RetentionStep(period) > s.host.Tuning.Clocks.Late
}

// unexpiredFrom is zero unless a step is stuck. Points before it have then expired, by the count and the clock alike, and no answer may have them.
// They are not hidden either, since the setting that cannot be read may have changed.
func (s *seat) unexpiredFrom() int64 {
	period := time.Duration(s.state.Erased.Retention.Period)
	if period == 0 {
		return 0
	}
	const patience = 3 // times the wait of reads, which outlasts an election in the first range
	overdue := time.Duration(min(s.host.WallClock(), s.countedTime())-s.believedTime()) - protocol.RetentionStep(period)
	if late := s.host.Tuning.Clocks.Late; overdue/patience > late {
		return s.state.Erased.Retention.Horizon + int64(overdue-patience*late)
	}
	return 0
}

// hasOverduePoints reports whether a write would save points that only a stuck step has yet to refuse.
func (s *seat) hasOverduePoints(w *Write) bool { return s.wouldSaveBefore(w, s.unexpiredFrom()) }

// writeAwaitsExpiry holds a write back as long as reads, if the step that they wait for would remove some of its points.
func (s *seat) writeAwaitsExpiry(w *Write) bool {
	period := time.Duration(s.state.Erased.Retention.Period)
	return s.stepIsOverdue() && s.wouldSaveBefore(w, s.believe(s.host.WallClock())-int64(period+protocol.RetentionStep(period))) && s.awaitsExpiry()
}

func (s *seat) wouldSaveBefore(w *Write, from int64) bool {
	if from == 0 || !w.Readings || w.Kind != whereabouts.Points {
		return false
	}
	for reader := batch.Batch(w.Batch).Reader(); reader.Next(); {
		times, _ := reader.Points()
		if at, _ := slices.BinarySearch(times, s.state.Erased.Retention.Horizon); at < len(times) && times[at] < from {
			return true
		}
	}
	return false
}

// expiryWait holds reads back for an overdue step.
type expiryWait struct {
	// heldUntil is when they stop waiting, or zero.
	heldUntil time.Duration
	// onTimeAt is when the range last ran with no such step.
	onTimeAt time.Duration
}

// wasJustOnTime reports whether the range was running, with no step overdue, too lately for an outage to lie between.
func (s *seat) wasJustOnTime() bool {
	return s.expiryWait.onTimeAt != 0 && s.host.now-s.expiryWait.onTimeAt <= 2*time.Second
}

// awaitsExpiry holds reads after an outage, until what expired meanwhile has gone. That only delays, so a wrong clock removes nothing.
func (s *seat) awaitsExpiry() bool {
	if !s.stepIsOverdue() {
		return false
	}
	if r := &s.expiryWait; r.heldUntil == 0 {
		// If the range has run all along, the step is stuck, and waiting would only fail queries.
		if r.heldUntil = s.host.now; !s.wasJustOnTime() {
			r.heldUntil += expiryPatience
		}
	}
	return s.host.now < s.expiryWait.heldUntil
}

func (s *seat) tickExpiryWait() {
	s.keepCounting() // also while the range is out of service
	switch r := &s.expiryWait; {
	case s.recovery != nil || !s.hasLiveMajority():
		r.heldUntil = 0
	case !s.stepIsOverdue():
		r.heldUntil, r.onTimeAt = 0, s.host.now
	case r.heldUntil == 0 && s.wasJustOnTime():
		r.heldUntil = s.host.now
	case r.heldUntil != 0 && s.reads.AwaitLog():
		s.touch()
	}
}
