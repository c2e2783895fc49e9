package route

import "time"

// A piece whose leader is silent goes to the other seats, to ask who leads. That
// is right if the leader has died, and multiplies the load if it is only slow. So
// a leader is doubted only when it has answered none of this client's writes for
// much longer than writes now take, and one seat's word for it is enough for a while.
const (
	// leaderPatience is how long a leader may be silent before other seats are asked who leads.
	leaderPatience = 300 * time.Millisecond
	// maxLeaderPatience is that in a slow cluster, where writes must still resume within 2 s.
	maxLeaderPatience = time.Second
	// seatPatience is the longest pause between rounds in which every seat has refused.
	seatPatience = leaderPatience / 2
	// The question is the piece itself, which also wakes a sleeping range. Big
	// pieces are given longer, or asking would swamp a cluster that is merely slow.
	patiencePerByte = 400 * time.Nanosecond
	// minResendAfter is when a silent node is sent the piece again, in case the connection has died unnoticed.
	minResendAfter = 2 * time.Second
	// slowFactor times the usual wait is what counts as silence.
	slowFactor = 3
)

// wrote notes a call that saved a piece. The usual wait rises four times as fast
// as it falls, and by steps, so that the few answers of one paused node hardly move it.
func (r *Router) wrote(call *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.health.node(call.Addr)
	n.wroteAt = max(n.wroteAt, call.started+call.latency)
	usual := max(r.usualWrite.get(), leaderPatience/slowFactor)
	if call.latency > usual {
		usual += usual / 8
	} else {
		usual -= usual / 32
	}
	r.usualWrite.set(usual)
}

func (r *Router) lastWrote(addr string) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.health.node(addr).wroteAt
}

// SlowWrite returns the wait beyond which a write call stands out from the rest.
func (r *Router) SlowWrite() time.Duration { return max(slowFactor*r.usualWrite.get(), leaderPatience) }

func (r *Router) leaderPatience() time.Duration { return min(r.SlowWrite(), maxLeaderPatience) }

func (r *Router) resendAfter() time.Duration { return max(r.SlowWrite(), minResendAfter) }

// slowness is how much longer than in a sound cluster a write call now takes. It is usually zero.
func (r *Router) slowness() time.Duration {
	return min((r.SlowWrite()-leaderPatience)/slowFactor, maxLeaderPatience)
}

// patienceAfter returns how long a piece waits once it has so many attempts out.
// Two silent seats may have died together. More than that are probably just slow.
func (r *Router) patienceAfter(open int) time.Duration {
	switch open {
	case 1:
		return r.leaderPatience()
	case 2:
		return r.leaderPatience() / 2
	}
	return r.SlowWrite() / 2
}
