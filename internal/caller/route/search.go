package route

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// A search starts afresh from the cache after this many hops.
	maxHops = 48
	// maxOpenHops bounds the silent nodes that one search is waiting for.
	maxOpenHops = 6
	maxLeads    = 32
	// At most maxSearchesInHole searches start in one hole of the cache. The rest
	// watch the cache for a while, since the first may fill it for them.
	maxSearchesInHole = 2
)

// search walks the tree towards a key and caches what it hears. It never ends
// by itself: its owner calls collect, looks at the cache, and calls ask if that
// is not yet good enough. Usually a parent's hint is, which saves the last hop.
type search struct {
	env *env
	key keys.Key
	// until, if it is past key, is as far as the owner will go on.
	until keys.Key
	// wantsPlan lasts until a node has answered.
	wantsPlan bool
	began     time.Duration
	calls     []*Call
	// leads are groups of addresses to ask, best first. Each group is one range's seats.
	leads  [][]string
	asked  []string
	rounds int
	// nextAt is when the next hop is due. It equals raceAt while the last has had no answer.
	nextAt, raceAt time.Duration
	// hole is set while this search counts among those in a hole of the cache.
	hole *keys.Key
	// owner is the newest route that a seat of the key's range gave for it.
	owner      *cluster.Route
	complaints complaints
}

// searchedHole counts the searches that began in a hole of the cache, and says when the latest did.
type searchedHole struct {
	searches  int
	enteredAt time.Duration
}

func newSearch(env *env, key keys.Key) *search {
	return &search{env: env, key: key, began: env.now}
}

// collect takes in replies. It fails only if the credentials are refused.
func (s *search) collect() error {
	if s == nil {
		return nil
	}
	for i := 0; i < len(s.calls); i++ {
		call := s.calls[i]
		if !call.ended() {
			continue
		}
		var reply protocol.LocateReply
		ok := call.decode(&reply)
		s.env.end(call)
		s.calls = slices.Delete(s.calls, i, i+1)
		i--
		s.nextAt = s.env.now
		switch {
		case ok:
			for _, earlier := range s.calls[:i+1] {
				if !earlier.ended() {
					s.env.router.overtaken(s.env.now, earlier)
				}
			}
			s.follow(call.Addr, &reply)
		default:
			s.complaints.failed(call)
		}
	}
	if s.rounds > 0 && s.owner == nil && len(s.calls) == 0 {
		return s.complaints.denial()
	}
	return nil
}

func (s *search) follow(addr string, reply *protocol.LocateReply) {
	s.env.router.learn(addr, reply.Routes...)
	// More would push out of a small cache the very route that is sought.
	s.env.router.learn(addr, reply.Between[:min(len(reply.Between), s.env.router.cache.limit/8)]...)
	s.env.router.noteNodes(reply.Peers)
	if s.wantsPlan && len(reply.Routes) > 0 {
		s.wantsPlan = false
		s.env.router.plans.learn(s.env.now, reply.Plan)
	}
	if len(reply.Routes) == 0 {
		s.complaints.note(addr, "knows no range yet (`meterline status` says why)")
	} else if best := &reply.Routes[0]; reply.Owner && best.Span.Contains(s.key) {
		if s.owner == nil || s.owner.Generation() <= best.Generation() {
			s.owner = best
		}
		s.nextAt = s.env.now + s.env.router.silence()/4 // it is only watching for change now
	} else {
		s.complaints.note(addr, fmt.Sprintf("points to range %s", best.ID))
	}
	var leads [][]string
	for i := range reply.Routes[:min(len(reply.Routes), maxLeads/4)] {
		leads = append(leads, addresses(&reply.Routes[i]))
	}
	leads = append(append(leads, s.leads...), reply.Peers)
	s.leads = leads[:min(len(leads), maxLeads)]
}

func addresses(route *cluster.Route) []string {
	addrs := make([]string, len(route.Seats))
	for i, seat := range route.Seats {
		addrs[i] = seat.Node.Addr
	}
	return addrs
}

// ask takes the next hop, if one is due.
func (s *search) ask() {
	if !s.env.due(s.nextAt) || s.queued() {
		return
	}
	// A hop that races a silent one is a hedge.
	if n := len(s.calls); n > 0 && s.raceAt == s.nextAt && !s.env.due(s.calls[n-1].started+s.env.router.silence()) && !s.env.router.afford() {
		return
	}
	if len(s.asked) == 0 {
		s.leads = append(s.leads, s.env.router.approaches(s.key)...)
	}
	addr, ok := s.choose()
	if !ok {
		s.leads, s.asked = nil, nil
		s.nextAt = s.env.now + s.env.pause(s.rounds+1, flow.MaxPause)
		s.rounds++
		s.env.due(s.nextAt)
		return
	}
	if len(s.calls) == maxOpenHops {
		s.complaints.silent(s.calls[0].Addr)
		s.env.router.overtaken(s.env.now, s.calls[0])
		s.env.end(s.calls[0])
		s.calls = s.calls[1:]
	}
	s.nextAt = s.env.now + min(s.env.router.hedgeDelay()<<(len(s.calls)+1), s.env.router.silence())
	s.raceAt = s.nextAt
	s.env.due(s.nextAt)
	s.env.trace.Hops++
	s.asked = append(s.asked, addr)
	s.calls = append(s.calls, s.env.send(&Call{Addr: addr, Method: protocol.MethodLocate, Class: flow.Small}, &protocol.LocateRequest{Key: s.key, Until: s.until, Plan: s.wantsPlan}))
}

// choose prefers a sound node of a worse lead to a suspect of a better one,
// which takes the search round dead ranges.
func (s *search) choose() (string, bool) {
	if len(s.asked) >= maxHops {
		return "", false
	}
	var lastResort string
	for i := 0; i <= len(s.leads); i++ {
		var addrs []string
		if i < len(s.leads) {
			addrs = slices.Clone(s.leads[i])
		} else {
			addrs = s.env.router.Contacts(maxHops)
		}
		addrs = slices.DeleteFunc(addrs, func(addr string) bool {
			return slices.Contains(s.asked, addr) || slices.ContainsFunc(s.calls, func(c *Call) bool { return c.awaited(addr, s.env.now, reaskAfter) })
		})
		if len(addrs) == 0 {
			continue
		}
		addr, suspect := s.env.router.pick(s.env.now, addrs)
		// Suspects get every fourth hop, or in a large cluster their turn would never come.
		if !suspect || len(s.asked)%4 == 3 {
			return addr, true
		}
		if lastResort == "" {
			lastResort = addr
		}
	}
	return lastResort, lastResort != ""
}

// queued reports whether to leave the first hop to other searches for now.
func (s *search) queued() bool {
	if len(s.asked) > 0 || s.rounds > 0 || s.env.now >= s.began+2*s.env.router.hedgeDelay() {
		return false
	}
	r := s.env.router
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	at := r.cache.lookup(s.key)
	if at.route != nil {
		return false
	}
	hole := r.searching[at.span.Start]
	if hole.searches >= maxSearchesInHole {
		// Nobody may be stepping those searches.
		if s.env.now >= hole.enteredAt+2*r.hedgeDelay() {
			return false
		}
		s.env.due(s.env.now + max(time.Millisecond, r.hedgeDelay()/8))
		s.env.queuedSearch = true
		return true
	}
	r.searching[at.span.Start] = searchedHole{searches: hole.searches + 1, enteredAt: s.env.now}
	s.hole = &at.span.Start
	return false
}

func (r *Router) approaches(key keys.Key) [][]string {
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	var leads [][]string
	for _, route := range r.cache.approaches(key) {
		leads = append(leads, addresses(route))
	}
	return leads
}

// describe says why the search has not found its range.
func (s *search) describe() string {
	for _, call := range s.calls {
		s.complaints.silent(call.Addr)
	}
	return fmt.Sprintf("found no range that holds %s: %s", s.key, s.complaints.describe(nil))
}

// giveUp is for an owner that has run out of time. If the seats that answered
// know nothing as new as the cache does, it is the cache that is wrong: the
// cluster was founded afresh, or restarted from older data.
func (s *search) giveUp() {
	if s == nil || s.owner == nil {
		return
	}
	r := s.env.router
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	if at := r.cache.lookup(s.key); at.route == nil || at.route.ID != s.owner.ID || at.route.Generation() > s.owner.Generation() {
		r.cache.drop(s.owner.Span)
	}
}

func (s *search) close() {
	if s == nil {
		return
	}
	for _, call := range s.calls {
		s.env.end(call)
	}
	s.calls = nil
	if s.hole != nil {
		r := s.env.router
		r.routesMu.Lock()
		defer r.routesMu.Unlock()
		if hole := r.searching[*s.hole]; hole.searches > 1 {
			hole.searches--
			r.searching[*s.hole] = hole
		} else {
			delete(r.searching, *s.hole)
		}
		s.hole = nil
	}
}
