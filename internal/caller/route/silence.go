package route

import (
	"cmp"
	"errors"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

// Gatherers and couriers keep calls waiting on purpose, so only a Hello can tell that one has gone.

// In a large cluster a first call can be slow, and those to the next gatherers and to the ranges would be first calls too.
const firstCallPatience = 1500 * time.Millisecond

// LongestHold bounds the time for which a gatherer keeps a call waiting.
const LongestHold = 2*protocol.MaxWavePace + 3*time.Second

// lagMemory is how long a slow answer to a Hello is remembered.
const lagMemory = 5 * time.Second

// FirstOr returns the patience that is due to a node of a large cluster.
func (e *Env) FirstOr(call *Call, usual time.Duration) time.Duration {
	if e.Router.AliveAt(call) == 0 {
		return firstCallPatience
	}
	return usual
}

// HasFallenSilent reports whether a call's node has said nothing for patience, or has kept it for well over life. Nothing is asked of the node during the expected wait.
func (e *Env) HasFallenSilent(call *Call, expected, patience, life time.Duration) bool {
	if !e.Due(call.Started + expected + flow.Silence) {
		return false
	}
	aliveAt := e.Router.AliveAt(call)
	if e.Due(aliveAt + patience/4) {
		e.Due(e.Router.probeEvery(e.Now, call, patience/4))
	}
	sentAt, _ := e.Router.Progress(call)
	return e.Due(max(call.Started, sentAt, aliveAt)+patience) || sentAt != 0 && e.Due(sentAt+life+max(patience, flow.Memory))
}

// probeEvery shares one Hello in each gap among all that wait for a node, since a slow one has many waiting. It returns when the next may go.
func (r *Router) probeEvery(now time.Duration, call *Call, gap time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := &call.node.doubts
	if now >= d.askedAt+gap {
		d.askedAt, d.since = now, cmp.Or(d.since, now)
		r.health.probe(call.Addr)
	}
	return d.askedAt + gap
}

// doubts times the Hellos that probeEvery has had sent to a node.
type doubts struct {
	// The latest went at askedAt. since is the first after the node's last answer, or zero.
	askedAt, since time.Duration
	// lag is the longest that one has lately waited, as found at lagAt.
	lag, lagAt time.Duration
}

func (d *doubts) settle(now time.Duration) {
	// A longer wait than a wave's was an outage.
	if lag := now - d.since; d.since != 0 && lag < LongestHold && lag > d.recentLag(now) {
		d.lag, d.lagAt = lag, now
	}
	d.since = 0
}

func (d *doubts) recentLag(now time.Duration) time.Duration {
	if now > d.lagAt+lagMemory {
		return 0
	}
	return d.lag
}

// ParcelPatience is longer for a node that has lately been slow. To take it for dead would send all its senders to the ranges, which slows others.
func (r *Router) ParcelPatience(now time.Duration, call *Call) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return flow.Memory + slowFactor*call.node.doubts.recentLag(now)
}

// ErrSilent is the error of a call that has been given up.
var ErrSilent = errors.New("no answer")

// FailAsSilent gives a call up. One that still awaits its connection leaves nothing in doubt.
func (c *Call) FailAsSilent() {
	if c.Stream.Withdraw() {
		c.Fail(NotSent, ErrSilent)
	} else {
		c.Fail(Broken, ErrSilent)
	}
}
