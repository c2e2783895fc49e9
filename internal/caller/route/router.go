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
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// DefaultPatience is how long a query waits for a range that makes no progress, and longestWait for a keeper that is only slow.
const DefaultPatience, longestWait = 3 * time.Second, 30 * time.Second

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

// Router is what a client remembers of ranges and nodes. All of it is hints.
// Every query comes here a few dozen times, from many cores, so the parts are locked apart.
type Router struct {
	seeds               []string
	patience, IndexLife time.Duration
	// Grace is how much longer a keeper that is only slow is waited for.
	Grace     time.Duration
	TimeOfDay func() int64
	cluster   format.Speaker

	// slowRead is about the 95th percentile of the wait for a scan, and usualWrite the 80th for a write call.
	slowRead, usualWrite wait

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
	// writeGate holds back whole writes. mu also guards the gates that queries bring to Admit.
	writeGate flow.Window
	// readsLateUntil is a while after the answer to a query was last held up on its way.
	readsLateUntil time.Duration
	// throngedUntil is a while after any node last asked for a pause between scans.
	throngedUntil time.Duration
	// granted has the calls that must be sent when mu is released.
	granted []*Call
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

func (p *published) Get() time.Duration  { return time.Duration(p.value.Load()) }
func (p *published) set(t time.Duration) { p.value.Store(int64(t)) }

// New returns a Router that knows only the seeds.
func New(config Config) *Router {
	r := &Router{
		seeds:     slices.Clone(config.Seeds),
		cluster:   config.Cluster,
		patience:  min(cmp.Or(config.Patience, DefaultPatience), Forever),
		IndexLife: config.IndexLife,
		rand:      config.Rand,
		cache:     cache{limit: cmp.Or(config.MaxRoutes, 1<<16)},
		health:    health{byAddr: map[string]*node{}},
		searching: map[keys.Key]searchedHole{},
	}
	if config.Patience == 0 {
		r.Grace = longestWait - DefaultPatience
	}
	if r.TimeOfDay = config.TimeOfDay; r.TimeOfDay == nil {
		r.TimeOfDay = func() int64 { return keys.MaxTime }
	}
	r.writeGate = flow.Entrance(flow.Write)
	r.slowRead.init(flow.Percentile{OneIn: 20, Value: 5 * time.Millisecond, Least: time.Millisecond, Most: flow.MaxPause})
	r.usualWrite.init(flow.Percentile{OneIn: 5, Value: flow.Late, Least: flow.Late, Most: time.Minute})
	return r
}

// Lookup returns what the cache knows about a key.
func (r *Router) Lookup(key keys.Key) Place {
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	return r.cache.lookup(key)
}

// Learn caches the routes that the node at addr sent.
func (r *Router) Learn(addr string, routes ...cluster.Route) {
	if len(routes) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	for _, route := range routes {
		_, firsthand := SeatAt(&route, addr)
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
	if i, found := r.cache.find(route.Span.Start); found && r.cache.entries[i].Route.ID == route.ID {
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

// LookupEach takes the cache's lock once for many keys, since queries contend for it. It extends places to count.
func (r *Router) LookupEach(places []Place, count int, key func(i int) keys.Key) []Place {
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	for i := len(places); i < count; i++ {
		places = append(places, r.cache.lookup(key(i)))
	}
	return places
}

// NodeCount is how many the client knows of.
func (r *Router) NodeCount() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.health.nodes)
}

// LeastTrip is the least time that a call to any node has spent on its way, or zero.
func (r *Router) LeastTrip() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.nearest
}
