package route

import (
	"time"

	"meterline/internal/base/flow"
)

// A piece whose leader is silent goes to the other seats, to ask who leads. That
// is right if the leader has died, and multiplies the load if it is only slow. So
// a leader is doubted only when it has answered none of this client's writes for
// much longer than writes now take, and one seat's word for it is enough for a while.
const (
	// slowFactor times the usual wait, and at least as many times flow.Late, counts as silence.
	slowFactor = 3
	// SeatPatience is the longest pause between rounds in which every seat has refused.
	SeatPatience = slowFactor * flow.Late / 2
	// Big pieces are given longer, or asking would swamp a cluster that is merely slow.
	PatiencePerByte = 400 * time.Nanosecond
)

// Wrote notes a call that saved a piece.
func (r *Router) Wrote(call *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	call.node.wroteAt = max(call.node.wroteAt, call.AnsweredAt)
	r.usualWrite.observe(call.AnsweredAt - call.SentAt)
}

// LastSignOfLife returns when the node of a write call last saved a piece or, if the call is being held back, said anything.
func (r *Router) LastSignOfLife(call *Call) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if call.SentAt == 0 || call.refusals > 0 {
		return max(call.node.heardAt, call.SentAt)
	}
	return call.node.wroteAt
}

// slowWrite returns the wait beyond which a write call stands out from the rest.
func (r *Router) slowWrite() time.Duration { return slowFactor * r.usualWrite.Get() }

// LeaderPatience is bounded, since even in a slow cluster writes must resume within 2 s.
func (r *Router) LeaderPatience() time.Duration { return min(r.slowWrite(), flow.Memory) }

// ResendAfter is when a silent node is sent a piece again, in case it has lost the first.
func (r *Router) ResendAfter() time.Duration { return max(r.slowWrite(), 2*flow.Memory) }

// PatienceAfter returns how long a piece waits once it has so many attempts out.
// Two silent seats may have died together. More than that are probably just slow.
func (r *Router) PatienceAfter(open int) time.Duration {
	switch open {
	case 1:
		return r.LeaderPatience()
	case 2:
		return r.LeaderPatience() / 2
	}
	return r.slowWrite() / 2
}

// WritesArePrompt reports whether they usually take no longer than flow.Late.
func (r *Router) WritesArePrompt() bool { return r.usualWrite.Get() == flow.Late }
