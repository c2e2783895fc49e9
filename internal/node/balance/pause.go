package balance

import (
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/wire/protocol"
)

// An operator pauses all but repairs by a cluster setting, and waits until leaders that know of it lead every key.
// A machine may have been away just then. So it leaves a range alone until it has asked for the setting since it took the lead.

// pause is what a machine knows of that setting.
type pause struct {
	// ask is nil where there is no setting, as in the simulator.
	ask    func()
	paused bool
	// version is zero until the setting has been read.
	version int64
	askedAt time.Duration
}

// FollowPause makes the balancer heed the setting. It calls ask, which must not block, for a read that ends in NoteSetting.
func (b *Balancer) FollowPause(ask func()) { b.pause.ask = ask }

// NoteSetting takes the result of a read that began at askedAt. Version zero means that it failed, and
// the last value then stands, so that one range's outage does not stop the splits of all the others.
func (b *Balancer) NoteSetting(askedAt time.Duration, version int64, paused bool) {
	p := &b.pause
	if p.askedAt = askedAt; version == 0 {
		return
	}
	if paused != p.paused {
		b.logger.Info("balancing is paused or resumed", "paused", paused)
	}
	p.version, p.paused = version, paused
}

// Paused returns the setting as it was last read.
func (b *Balancer) Paused() bool { return b.pause.paused }

// holds reports whether a range may only be repaired, and asks for the setting if that is why.
func (p *pause) holds(r *Range) bool {
	if p.ask == nil {
		return false
	}
	if p.askedAt < r.since {
		p.ask()
		return true
	}
	return p.paused || p.version == 0
}

// Progress says how far this machine has followed a version of the setting, and asks for it if it is behind.
func (b *Balancer) Progress(version int64, led []replica.LedRange) protocol.Balancing {
	if b.pause.version != version && b.pause.ask != nil {
		b.pause.ask()
	}
	progress := protocol.Balancing{Version: b.pause.version}
	for i := range led {
		r := &Range{LedRange: &led[i], history: b.histories[led[i].Descriptor.ID]}
		if r.history == nil || b.isMoving(r) {
			progress.Moving = append(progress.Moving, r.Descriptor.Span)
		} else {
			progress.Still = append(progress.Still, r.Descriptor.Span)
		}
	}
	return progress
}

// isMoving reports whether a split, a move or a repair has a step left. A seat that is away is not one until its repair begins.
func (b *Balancer) isMoving(r *Range) bool {
	copying := r.count(func(m *replica.Member) bool { return m.Keeper && m.Silence == 0 && (!m.Whole || m.Replaying) })
	return r.begun || r.Plan != nil || r.Descriptor.Moving() || copying > 0 || r.count(whole) > cluster.Copies && !b.needsKeepers(r)
}
