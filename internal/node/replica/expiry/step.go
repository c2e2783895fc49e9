package expiry

import (
	"time"

	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// A range removes what has expired by a log entry that moves its horizon. The setting that it holds may have been
// changed while it was away. So it takes the time first, then reads the setting, and steps only to that time.
//
// A copy on the empty feeder is hidden only while the reading that replaced it is stored. So that feeder's
// ranges step first, and the setting's Until keeps every other range from passing them.

// maxPhases bounds the times in a step at which ranges move, since the empty feeder's move at each.
const maxPhases = 128

func retain(setting protocol.Retention, now int64) *rangestate.Change {
	period := int64(setting.Period)
	return &rangestate.Change{Action: rangestate.Retain, Retention: &rangestate.Retention{Version: setting.Version, Period: period, Horizon: max(now, 0) - period}}
}

// stepTo moves the horizon under the setting that the range holds.
func (r Range) stepTo(setting protocol.Retention, now int64) *rangestate.Change {
	change := retain(setting, now)
	change.Retention.Uncounted = max(now-r.counted(), 0)
	return change
}

// Judge settles a request that the range has followed. If that is its setting, it says how far it has come.
func (r Range) Judge(setting protocol.Retention) (horizon *int64, settled bool) {
	if r.Held.Version != setting.Version || r.Held.Period == 0 {
		return nil, r.Held.Version >= setting.Version
	}
	return new(r.Held.Horizon), setting.Until == 0 || r.believed() >= setting.Until
}

// Change steps under the setting that is held, or else adopts it. It returns nil until enough seats have reported.
// Adopting goes no further than the version, which is the admin's time of day at the change: the setting may not have lasted, and the seats' clocks may be fast.
func (r Range) Change(setting protocol.Retention, seats Seats) *rangestate.Change {
	now, ok := seats.agreed()
	if !ok && setting.Period != 0 {
		return nil
	}
	if setting.Witnessed { // it is no later than the admin's own clock, by which the points were counted
		return retain(setting, setting.Within(setting.Version))
	}
	if r.Held.Version != setting.Version {
		if time.Duration(setting.Version-now) > r.Clock.limits.Slack {
			now = max(now, r.Clock.lastHeard(r.Now, seats))
		}
		return retain(setting, setting.Within(min(now, setting.Version)))
	}
	now, _ = r.trusted(seats)
	return r.stepTo(setting, setting.Within(now))
}

// stride is how far the horizon moves at once. It leaves a quarter of the lag, in which a step that is stuck does no harm.
func (r Range) stride() time.Duration {
	return max(protocol.RetentionLag(r.period())/4*3, protocol.LeastRetentionStep)
}

// stepAt returns the time to step to if the clock says so much, and whether that is due.
// Each range steps at a phase of its own, or all would flush together.
func (r Range) stepAt(clock int64) (to int64, due bool) {
	step := r.stride()
	phases := int64(min(step/protocol.LeastRetentionStep, maxPhases))
	grain, phase := int64(step)/phases, int64(uint64(r.ID)%uint64(phases))
	return clock / grain * grain, (clock/grain+phase)/phases > (r.believed()/grain+phase)/phases
}

// Due returns the time to step to, if a step is due. It needs a retention.
func (r Range) Due(seats Seats) (to int64, due bool) {
	clock, ok := r.trusted(seats)
	to, due = r.stepAt(clock)
	return to, ok && due
}

// Step returns the change that takes the range to a time, or nil if none is due by then.
func (r Range) Step(setting protocol.Retention, to int64) *rangestate.Change {
	if _, due := r.stepAt(to); !due {
		return nil
	}
	return r.stepTo(setting, to)
}
