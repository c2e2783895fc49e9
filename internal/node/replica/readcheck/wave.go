package readcheck

import (
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/cluster"
)

const (
	// patience is how long one wave holds up the next.
	patience = time.Millisecond
	// The wait before a hedge lies between these.
	leastHedge, mostHedge = 2 * time.Millisecond, 50 * time.Millisecond
	// watchFor is the start of a wait for the log, which ticks are too coarse for.
	watchFor = 25 * time.Millisecond
	// slowMemory is how long a node that kept a round waiting is asked last.
	slowMemory = 100 * time.Millisecond
)

// Peers remembers which nodes have kept a round waiting.
type Peers interface {
	NoteSlow(name string)
	// SlowAgo is zero for a node that is silent.
	SlowAgo(name string) time.Duration
}

// Wave is the rounds that a machine has out. A message costs far more than what it carries,
// so a busy machine begins the rounds of all its seats together, once the last are answered.
// An idle one begins each at once. Waves only ever delay a beginning.
type Wave struct {
	peers Peers
	rand  *rand.Rand

	out    []*round
	next   []*Checks
	asked  []string
	nextAt time.Duration
	// behind has the seats whose reads wait for the log, in order of chaseAt.
	behind []*Checks

	// A round that is slower than 19 in 20 is hedged, while the budget lasts. With a fixed
	// wait, a slow network or a busy one would have every round asked of every seat.
	usual    flow.Percentile
	budget   flow.Budget
	unhedged []hedge
}

type hedge struct {
	checks *Checks
	*round
	at time.Duration
}

// NewWave returns the wave that a machine's seats share.
func NewWave(peers Peers, rand *rand.Rand) *Wave {
	return &Wave{peers: peers, rand: rand, usual: flow.Percentile{Value: leastHedge, Least: leastHedge, Most: mostHedge, OneIn: 20}}
}

// chaseAfter is how long reads wait for word of a commit before they look for it themselves.
func (w *Wave) chaseAfter() time.Duration { return 4 * w.usual.Value }

// Advance runs the timers, and begins the next wave if it is due.
func (w *Wave) Advance(now time.Duration) {
	for len(w.behind) > 0 && (w.behind[0].chaseAt <= now || !w.behind[0].AwaitLog()) {
		c := w.behind[0]
		w.behind, c.chaseAt = w.behind[1:], 0
		c.chase(now)
		w.watch(now, c)
	}
	w.unhedged = slices.DeleteFunc(w.unhedged, func(next hedge) bool {
		if !next.over && next.at <= now {
			w.hedge(next.checks, next.round)
		}
		return next.over || next.at <= now
	})
	w.out = slices.DeleteFunc(w.out, func(r *round) bool { return r.over })
	if len(w.next) == 0 || len(w.out) > 0 && now < w.nextAt {
		return
	}
	w.out, w.asked, w.nextAt = w.out[:0], w.asked[:0], now+patience
	for _, c := range w.next {
		if c.inLine = false; len(c.queued) > 0 {
			w.begin(now, c)
		}
	}
	clear(w.next)
	w.next = w.next[:0]
}

func (w *Wave) begin(now time.Duration, c *Checks) {
	d := c.seat.Descriptor()
	r := &round{nonce: w.rand.Uint64() | 1, generation: d.Generation(), began: now, reads: c.queued}
	r.answers = append(r.room[:0], c.seat.Answer())
	c.queued, c.asking, w.out = nil, append(c.asking, r), append(w.out, r)
	if d.Moving() {
		c.askAll(r)
		return
	}
	w.budget.Earn()
	w.askBest(c, r, cluster.Quorum-1)
	w.unhedged = append(w.unhedged, hedge{c, r, now + w.usual.Value})
}

// WakeAt returns the sooner of at and the wave's next timer.
func (w *Wave) WakeAt(at time.Duration) time.Duration {
	if len(w.behind) > 0 {
		at = min(at, w.behind[0].chaseAt)
	}
	if len(w.unhedged) > 0 {
		at = min(at, w.unhedged[0].at)
	}
	if len(w.next) > 0 {
		at = min(at, w.nextAt)
	}
	return at
}

func (w *Wave) watch(now time.Duration, c *Checks) {
	if c.chaseAt == 0 && c.AwaitLog() && now-c.decided[0].began < watchFor {
		c.chaseAt, w.behind = now+w.chaseAfter(), append(w.behind, c)
	}
}

// askBest asks some of the seats that have not been asked: prompt ones, and among those
// the nodes that this wave writes to anyway, then witnesses, which serve no scans.
func (w *Wave) askBest(c *Checks, r *round, count int) {
	seats := c.seat.Descriptor().Seats
	var merits [cluster.Voters]time.Duration
	for i, other := range seats {
		if r.lacks(other) && !slices.Contains(r.first[:], other.ID) {
			merits[i] = 1 + 4*min(w.peers.SlowAgo(other.Node.Name), slowMemory)
			if slices.Contains(w.asked, other.Node.Name) {
				merits[i] += 2
			}
			if !other.Keeper {
				merits[i]++
			}
		}
	}
	for i := range count {
		best := slices.Index(merits[:], slices.Max(merits[:]))
		if merits[best] == 0 {
			return
		}
		other := seats[best]
		merits[best], r.first[i] = 0, other.ID
		if c.seat.Ask(other, r.nonce); !slices.Contains(w.asked, other.Node.Name) {
			w.asked = append(w.asked, other.Node.Name)
		}
	}
}

// hedge asks one more seat for each that has not answered. Without budget, that waits for a tick.
func (w *Wave) hedge(c *Checks, r *round) {
	d, late := c.seat.Descriptor(), 0
	for _, other := range d.Seats {
		if r.lacks(other) && slices.Contains(r.first[:], other.ID) {
			w.peers.NoteSlow(other.Node.Name)
			late++
		}
	}
	if r.generation == d.Generation() && w.budget.Spend() {
		w.askBest(c, r, late)
	}
}
