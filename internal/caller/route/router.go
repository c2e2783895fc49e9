package route

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/follow"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// Unless told otherwise, a query waits so long for a range that makes no progress, and for a keeper that is only slow.
const defaultPatience, longestWait = 3 * time.Second, 30 * time.Second

// Config sets up a Router.
type Config struct {
	// Seeds are addresses to ask when no better one is known.
	Seeds []string
	// Rand also draws writer ids, so no two routers may share its seed.
	Rand *rand.Rand
	// Patience is how long a query waits for a range that makes no progress. The default is 3 s, or 30 s while a keeper is only slow.
	Patience time.Duration
	// IndexLife, unless zero, is how long a range is expected to take, at least, to evict a writer from its retry table.
	// A write that knows no newer index of a range asks for one first. With an old one, an unanswered attempt could never be settled.
	IndexLife time.Duration
	// MaxRoutes bounds the cache of ranges. The default is 65,536.
	MaxRoutes int
	// Scattered is how many ranges a write must meet to be gathered. The default is 24.
	Scattered int
	// TimeOfDay, if set, gives nanoseconds since 1970. It tells recent windows from old ones, which affects only speed.
	TimeOfDay func() int64
	// Cluster, if set, knows the cluster's version.
	Cluster format.Speaker
}

// Router is all that a client remembers between operations. All of it but the
// writers' sequence numbers is hints.
type Router struct {
	seeds               []string
	patience, indexLife time.Duration
	// grace is how much longer a keeper that is only slow is waited for.
	grace time.Duration
	// shelf is nil unless the router follows.
	shelf     *follow.Shelf
	timeOfDay func() int64
	cluster   format.Speaker

	// Every query comes here a few dozen times, from many cores, so the parts are locked apart.
	guesses  guesses
	alarmed  alarmed
	plans    plans
	spares   spares
	throttle throttle
	// consignments.mu may be held while mu is taken.
	consignments consignments
	// proofMeters is how many meters the next proof may take.
	proofMeters atomic.Int64
	// slowRead is about the 95th percentile of the wait for a scan, and usualWrite the 80th for a write call.
	slowRead, usualWrite wait

	deletions deletions

	// routesMu may be taken while mu is held.
	routesMu sync.Mutex
	cache    cache
	// searching counts the searches under way in each hole of the cache, by the hole's start.
	searching map[keys.Key]searchedHole

	mu     sync.Mutex
	rand   *rand.Rand
	health health
	budget flow.Budget
	// nearest is the least distance of any node.
	nearest time.Duration
	// heardAt is when any node last answered.
	heardAt time.Duration
	// The gates hold back whole queries and writes.
	queryGate, writeGate flow.Window
	// scoutGate takes the place of queryGate for the queries that a copy is about to serve.
	scoutGate flow.Window
	// readsLateUntil is a while after the answer to a query was last held up on its way.
	readsLateUntil time.Duration
	// throngedUntil is a while after any node last asked for a pause between scans.
	throngedUntil time.Duration
	// granted has the calls that must be sent when mu is released.
	granted []*Call
	// writers is a stack, so that the next write fences one just abandoned.
	writers []*writer
}

// Version is the cluster's as far as the client has heard. Before its first call, that is the earliest.
func (r *Router) Version() format.Version {
	if r.cluster == nil {
		return format.Earliest
	}
	return r.cluster.Version()
}

// published is a time that is written under a lock, and may be read without it.
type published struct{ value atomic.Int64 }

func (p *published) get() time.Duration  { return time.Duration(p.value.Load()) }
func (p *published) set(t time.Duration) { p.value.Store(int64(t)) }

// New returns a Router that knows only the seeds.
func New(config Config) *Router {
	r := &Router{
		seeds:     slices.Clone(config.Seeds),
		cluster:   config.Cluster,
		patience:  min(cmp.Or(config.Patience, defaultPatience), Forever),
		indexLife: config.IndexLife,
		rand:      config.Rand,
		cache:     cache{limit: cmp.Or(config.MaxRoutes, 1<<16)},
		health:    health{byAddr: map[string]*node{}},
		searching: map[keys.Key]searchedHole{},
	}
	if r.plans.scattered = cmp.Or(config.Scattered, defaultScattered); config.Patience == 0 {
		r.grace = longestWait - defaultPatience
	}
	if r.timeOfDay = config.TimeOfDay; r.timeOfDay == nil {
		r.timeOfDay = func() int64 { return keys.MaxTime }
	}
	r.queryGate, r.writeGate = flow.Entrance(flow.Small), flow.Entrance(flow.Write)
	r.slowRead.init(flow.Percentile{OneIn: 20, Value: 5 * time.Millisecond, Least: time.Millisecond, Most: flow.MaxPause})
	r.usualWrite.init(flow.Percentile{OneIn: 5, Value: flow.Late, Least: flow.Late, Most: time.Minute})
	return r
}

func (r *Router) lookup(key keys.Key) place {
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	return r.cache.lookup(key)
}

// learn caches the routes that the node at addr sent.
func (r *Router) learn(addr string, routes ...cluster.Route) {
	if len(routes) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	for _, route := range routes {
		_, firsthand := seatAt(&route, addr)
		r.cache.learn(route, firsthand)
		for _, seat := range route.Seats {
			r.health.node(seat.Node.Addr)
		}
	}
}

// noteNodes keeps addresses to fall back on, should all the seats that are cached be gone.
func (r *Router) noteNodes(addrs []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, addr := range addrs {
		r.health.node(addr)
	}
}

// update changes the cached entry of a range, if it is still there.
func (r *Router) update(route *cluster.Route, change func(*entry)) {
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	if i, found := r.cache.find(route.Span.Start); found && r.cache.entries[i].route.ID == route.ID {
		change(r.cache.entries[i])
	}
}

// Patience is how long a query waits for a range that makes no progress.
func (r *Router) Patience() time.Duration { return r.patience }

// Contacts lists up to limit addresses for a call that any node can answer:
// seeds before learnt nodes, and suspects last.
func (r *Router) Contacts(limit int) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var sound, suspect []string
	add := func(addr string) {
		if r.health.node(addr).suspect() {
			suspect = append(suspect, addr)
		} else {
			sound = append(sound, addr)
		}
	}
	for _, addr := range r.seeds {
		add(addr)
	}
	nodes := r.health.nodes
	first := r.rand.IntN(len(nodes) + 1)
	for i := 0; i < len(nodes) && len(sound) < limit; i++ {
		if addr := nodes[(first+i)%len(nodes)].addr; !slices.Contains(r.seeds, addr) {
			add(addr)
		}
	}
	sound = append(sound, suspect...)
	return sound[:min(limit, len(sound))]
}
