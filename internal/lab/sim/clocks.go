package sim

import (
	"time"

	"meterline/internal/node/replica"
	"meterline/internal/node/replica/expiry"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// In most runs the time of day goes far faster than the machines can count, so that a few seconds
// fill hours of history. The rest keep real time, meet the limits on clocks, and have all clocks go wrong together.

const (
	forever     = 250 * 365 * 24 * time.Hour
	slowestRate = 0.8
)

var unlimitedClocks = expiry.Limits{Slack: forever, Late: forever}

// timeOfDay runs about as fast as the times of the clients' readings.
func (w *world) timeOfDay(at time.Duration) int64 {
	return int64(at) * int64(w.shape.interval/2/w.shape.think)
}

func (m *machine) wallClock() int64 {
	now := m.w.timeOfDay(m.w.now)
	if a := m.w.admin; a != nil {
		if a.expiry != nil {
			a.allowExpiry()
		}
		now += a.skews[m] + int64(a.gain)
	}
	return now
}

// allowExpiry gives up the claim to the points whose time has come.
func (a *admin) allowExpiry() {
	limit := a.w.timeOfDay(a.w.now) + int64(a.leeway-a.shortest)
	a.expiry.To, a.horizons.highest = max(a.expiry.To, limit), max(a.horizons.highest, limit)
}

func (w *world) keepRealTime() {
	s := &w.shape
	s.interval, s.tuning.Clocks = 2*s.think, expiry.Limits{Slack: time.Second, Late: replica.DefaultTuning().Clocks.Late}
	s.clockRates = []float64{1, 1, slowestRate} // nothing can check a clock by a count that is fast too
	for range 1 + len(s.faults)/8 {
		s.faults = append(s.faults, misleadClocks)
	}
}

func misleadClocks(w *world) {
	a, slack := w.admin, w.shape.tuning.Clocks.Slack
	kind, jump := pick(w, "clocks jump", "clocks jump in a blackout", "clocks creep", "clocks creep", "clocks put right"), pick(w, slack/2, 10*slack, time.Hour)
	a.leeway = slack
	switch w.note(kind); kind {
	case "clocks jump in a blackout":
		for _, m := range w.running() {
			w.crash(m, nil)
		}
		a.gain += jump
	case "clocks jump":
		a.gain += jump
	case "clocks creep":
		a.startCreeping()
	default:
		a.gain, a.creeping = 0, false
	}
}

func (a *admin) startCreeping() {
	if a.gain, a.leeway = 0, a.w.shape.tuning.Clocks.Slack; !a.creeping {
		a.creeping = true
		a.creep()
	}
}

// creep gains far less than the slack in each step of retention.
func (a *admin) creep() {
	if a.creeping {
		a.gain += a.w.shape.tuning.Clocks.Slack / 16
		a.w.after(250*time.Millisecond, a.creep)
	}
}

// gainInBlackouts has the clocks gain less than the slack in each, and far more in all. A restart is when a gain is believed.
func (a *admin) gainInBlackouts() {
	const slack = 4 * protocol.LeastRetentionStep // each restart loses up to a step, which would use up the usual slack
	w := a.w
	w.note("clocks gain in blackouts")
	a.gain, a.creeping, a.leeway, w.shape.tuning.Clocks.Slack = 0, false, slack, slack
	for range 5 {
		a.gain += slack / 2
		for _, m := range w.running() {
			m.stop(false)
			m.start()
		}
		w.runFor(3 * time.Second)
	}
	w.requireHealth()
}

// checkHorizon sees a step that was early even if no point lay in its way.
func (w *world) checkHorizon(state *rangestate.State) {
	if a, horizon := w.admin, state.Erased.Retention.Oldest(); a != nil && a.leeway > 0 && horizon > a.horizons.highest {
		w.failf("range %s has expired points %v too early", state.Descriptor.ID, time.Duration(horizon-a.horizons.highest))
	}
}

// requireCountedExpiry has the horizons move unasked by the time since healing, and by the whole time once the period is set again.
func (a *admin) requireCountedExpiry() {
	const wait = 2 * clockLag
	w := a.w
	if a.retention.Period == 0 || a.chance(0.5) { // so that clocks also go wrong from a count that no storm has held back
		w.complain(w.await(func(then func(error)) { a.retain(6*w.shape.interval, then) }))
		if a.chance(0.7) {
			a.gainInBlackouts()
		}
		a.startCreeping()
	}
	w.runFor(wait)
	a.noteExpired(time.Duration(a.retention.Version)+time.Duration(slowestRate*float64(wait)), w.ledger.tick())
	w.requireService("after healing")
	a.gain, a.creeping = 0, false
	w.complain(w.await(func(then func(error)) { a.retain(a.retention.Period, then) }))
}
