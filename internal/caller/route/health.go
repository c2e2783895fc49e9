package route

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

const (
	// MaxNodes bounds those that a client remembers.
	MaxNodes = 8192
	// suspectStrikes is how many races in a row a node may lose before it is avoided.
	suspectStrikes = 2
	// A suspect is probed after firstProbe, then half as often each time down to lastProbe.
	firstProbe = 250 * time.Millisecond
	lastProbe  = 4 * time.Second
	// latencyLife is how long a latency is believed, so that a slow node gets another chance.
	latencyLife = 2 * time.Second
	// latencyNoise is the difference in latency that is not worth unbalancing the load for.
	latencyNoise = time.Millisecond
	// leastStillness gives a probe, sent half way, time for a round trip through a busy node.
	leastStillness = 60 * time.Millisecond
)

// health remembers nodes and how they have been answering.
type health struct {
	byAddr map[string]*node
	nodes  []*node
	// oldest is the slot to reuse when nodes is full.
	oldest int
	probes []string
	// reachedAt is the latest of the nodes'.
	reachedAt time.Duration
	// probesDue says, without the lock, that probes is not empty.
	probesDue atomic.Bool
}

type node struct {
	addr string
	// scans counts this client's open scans on the node.
	scans int
	// latency is a moving average of the wait for a scan's first frame.
	latency  time.Duration
	measured time.Duration
	strikes  int
	probeAt  time.Duration
	probeGap time.Duration
	windows  [flow.Handshake]flow.Window
	// tickets and offers are for a gatherer. Those calls wait for others of their class, so they cannot share its window.
	tickets, offers flow.Window
	// follows stand for hundreds of queries each, so they do not wait behind the scans that they would spare.
	follows flow.Window
	// spacing is what it has asked of scans.
	spacing Spacing
	// lagsUntil is while it is taken to have a slow disk.
	lagsUntil time.Duration
	// distance is the least time that a call has spent on its way.
	distance time.Duration
	// heardAt is when it last said anything, and wroteAt that it had saved a piece.
	heardAt, wroteAt time.Duration
	// reachedAt is when it last answered a call made apart from any operation. A query that it keeps waiting last had one made at askedAt, after askGap.
	reachedAt, askedAt, askGap time.Duration
	// failed means that it is a suspect for a failed call, and not only for lost races.
	failed bool
	doubts doubts
}

func (h *health) node(addr string) *node {
	if n := h.byAddr[addr]; n != nil {
		return n
	}
	n := &node{addr: addr}
	h.byAddr[addr] = n
	if len(h.nodes) < MaxNodes {
		h.nodes = append(h.nodes, n)
		return n
	}
	delete(h.byAddr, h.nodes[h.oldest].addr)
	h.nodes[h.oldest] = n
	h.oldest = (h.oldest + 1) % MaxNodes
	return n
}

// probe asks for a Hello, and reports false if one is asked for already.
func (h *health) probe(addr string) bool {
	if slices.Contains(h.probes, addr) {
		return false
	}
	h.probes = append(h.probes, addr)
	h.probesDue.Store(true)
	return true
}

func (n *node) suspect() bool { return n.strikes >= suspectStrikes }

func (n *node) strike(now time.Duration, strikes int) {
	if n.failed = strikes >= suspectStrikes || n.failed && n.suspect(); n.suspect() {
		return
	}
	if n.strikes += strikes; n.suspect() {
		n.postponeProbe(now)
	}
}

func (n *node) postponeProbe(now time.Duration) {
	n.probeGap = min(max(2*n.probeGap, firstProbe), lastProbe)
	n.probeAt = now + n.probeGap
}

func (n *node) measure(now, latency time.Duration) {
	if now-n.measured > latencyLife {
		n.latency = latency
	}
	n.latency += (latency - n.latency) / 4
	n.measured = now
}

func (n *node) cost(now time.Duration) time.Duration {
	wait := latencyNoise
	if now-n.measured <= latencyLife {
		wait += n.latency
	}
	if now < n.lagsUntil {
		wait += flow.Late
	}
	return wait*time.Duration(n.scans+1) + max(n.spacing.OpenAt()-now, 0)
}

// Pick chooses among one or more addresses, which it reorders. It takes one at
// random unless a second looks twice as good. A suspect is taken only if all are.
func (r *Router) Pick(now time.Duration, addrs []string) (addr string, suspect bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := &r.health
	sound := 0
	for i, addr := range addrs {
		if n := h.node(addr); !n.suspect() {
			addrs[sound], addrs[i] = addrs[i], addrs[sound]
			sound++
		} else if now >= n.probeAt && h.probe(addr) {
			n.postponeProbe(now)
		}
	}
	if sound == 0 {
		return addrs[r.rand.IntN(len(addrs))], true
	}
	i := r.rand.IntN(sound)
	if sound > 1 {
		j := (i + 1 + r.rand.IntN(sound-1)) % sound
		if 2*h.node(addrs[j]).cost(now) <= h.node(addrs[i]).cost(now) {
			i = j
		}
	}
	return addrs[i], false
}

// Avoids reports whether a node is a suspect.
func (r *Router) Avoids(now time.Duration, addr string) bool {
	_, suspect := r.Pick(now, []string{addr})
	return suspect
}

// AvoidsGatherer asks more in a large cluster, where first calls often lose races, and the next gatherer would have to find and dial all of a span's ranges.
func (r *Router) AvoidsGatherer(now time.Duration, addr string, pace time.Duration) bool {
	if !r.Avoids(now, addr) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return pace < protocol.MaxWavePace || r.health.node(addr).failed
}

// AliveAt returns when a call's node last answered anything.
func (r *Router) AliveAt(call *Call) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(call.node.heardAt, call.node.reachedAt)
}

// Stillness is how long a node may answer nothing, not even a probe, before its calls are raced.
// It is short only for a node that has been prompt. Any other is probably reading its disk, which a race would cost another keeper many times over.
func (r *Router) Stillness(now time.Duration, call *Call) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if call.node.measured == 0 || call.window().Congested(now) {
		return r.Silence()
	}
	return min(max(r.HedgeDelay(), leastStillness, 8*call.node.latency), r.Silence())
}

// Probe has a call's node asked whether it is alive, unless it just has been.
func (r *Router) Probe(now time.Duration, call *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.health.probeIfDue(now, call.node)
}

// ProbeSeats is Probe for each of a range's nodes.
func (r *Router) ProbeSeats(now time.Duration, route *cluster.Route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, seat := range route.Seats {
		r.health.probeIfDue(now, r.health.node(seat.Node.Addr))
	}
}

// OpenScans counts this client's at a call's node.
func (r *Router) OpenScans(call *Call) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return call.node.scans
}

// LastWord returns when any node last answered.
func (r *Router) LastWord() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(r.heardAt, r.health.reachedAt)
}

func (h *health) probeIfDue(now time.Duration, n *node) {
	if max(n.heardAt, n.reachedAt) >= n.askedAt {
		n.askGap = leastStillness / 4
	}
	// A node that is slow to answer has many clients waiting, so each asks ever more seldom.
	if gap := min(2*n.askGap, flow.MaxPause); now >= n.askedAt+gap && h.probe(n.addr) {
		n.askedAt, n.askGap = now, gap
	}
}

// Probes returns the nodes that are due a Hello, being avoided or slow. The driver sends it
// apart from any operation, so that no query waits on a node that is likely down.
func (r *Router) Probes() []string {
	if !r.health.probesDue.Load() {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.health.probesDue.Store(false)
	probes := r.health.probes
	r.health.probes = nil
	return probes
}

// Reached says whether a node answered a call made apart from any operation.
// One that did is on probation: a single lost race makes it a suspect again.
func (r *Router) Reached(now time.Duration, addr string, answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := r.health.node(addr); answered {
		n.doubts.settle(now)
		r.health.reachedAt = now
		n.strikes, n.reachedAt = min(n.strikes, suspectStrikes-1), now
	} else {
		n.strike(now, suspectStrikes)
	}
}

func (r *Router) callEnded(now time.Duration, call *Call) {
	r.mu.Lock()
	defer r.unlock(now)
	n := call.node
	if call.settle(now); call.Method == protocol.MethodScan {
		n.scans--
	}
	if call.blamesNode() {
		n.strike(now, suspectStrikes)
	} else if call.AnsweredAt > 0 {
		n.strikes = min(n.strikes, suspectStrikes-1)
	}
}

// Served notes the first good frame of a scan.
func (r *Router) Served(now time.Duration, call *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := call.node
	n.strikes, n.probeGap = 0, 0
	n.measure(now, call.AnsweredAt-call.Started)
	r.slowRead.observe(call.AnsweredAt - call.SentAt)
}

// Lagged notes a scan that was answered Behind. Where any keeper will do, others are then preferred.
func (r *Router) Lagged(now time.Duration, call *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	call.node.lagsUntil = now + latencyLife
}

// Overtaken notes a call that was still silent when a later one answered. One that its node has refused, or has yet to get, proves nothing.
func (r *Router) Overtaken(now time.Duration, call *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if call.refusals == 0 && (call.SentAt > 0 || now-call.node.heardAt > flow.Silence) {
		call.node.strike(now, 1)
	}
	if call.Method == protocol.MethodScan && call.AnsweredAt == 0 {
		call.node.measure(now, now-call.Started)
	}
}

// Sound notes a node's good answer, whose wait says nothing of how scans would fare there.
func (r *Router) Sound(call *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	call.node.strikes, call.node.probeGap = 0, 0
}

// Costs ranks the orders of keepers' old history for one shape of scan.
type Costs [cluster.InTiles + 1]int

// Suited cuts keepers down to the best that is not a suspect, however busy it is: overflow to a dearer
// one would take its disk down too. Suspects stay, for pick to pass over and to probe.
func (r *Router) Suited(route *cluster.Route, keepers []string, c *Costs) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	cost := func(addr string) int {
		if seat, _ := SeatAt(route, addr); !r.health.node(addr).suspect() {
			return c[min(seat.Order, cluster.InTiles)]
		}
		return 0
	}
	least := math.MaxInt
	for _, addr := range keepers {
		if c := cost(addr); c > 0 {
			least = min(least, c)
		}
	}
	return slices.DeleteFunc(keepers, func(addr string) bool { return cost(addr) > least })
}
