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

// Search walks the tree towards a key and caches what it hears. It never ends
// by itself: its owner calls Collect, looks at the cache, and calls Ask if that
// is not yet good enough. Usually a parent's hint is, which saves the last hop.
type Search struct {
	env *Env
	key keys.Key
	// Until, if it is past key, is as far as the owner will go on.
	Until keys.Key
	// OnPlan, if set, asks for the plan of gatherers too. It takes the first node's answer, and is then cleared.
	OnPlan func(now time.Duration, plan *protocol.GatherPlan)
	began  time.Duration
	calls  []*Call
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
	complaints Complaints
}

// searchedHole counts the searches that began in a hole of the cache, and says when the latest did.
type searchedHole struct {
	searches  int
	enteredAt time.Duration
}

// NewSearch prepares one, and sends nothing.
func NewSearch(env *Env, key keys.Key) *Search {
	return &Search{env: env, key: key, began: env.Now}
}

// BeginAtSeed has it ask a seed first, which for a node's own client is that node. It is for before the first Ask.
func (s *Search) BeginAtSeed() { s.leads = [][]string{s.env.Router.Contacts(1)} }

// Collect takes in replies. It fails only if the credentials are refused.
func (s *Search) Collect() error {
	if s == nil {
		return nil
	}
	for i := 0; i < len(s.calls); i++ {
		call := s.calls[i]
		if !call.HasOutcome() {
			continue
		}
		var reply protocol.LocateReply
		ok := call.Decode(&reply)
		s.env.End(call)
		s.calls = slices.Delete(s.calls, i, i+1)
		i--
		s.nextAt = s.env.Now
		switch {
		case ok:
			for _, earlier := range s.calls[:i+1] {
				if !earlier.HasOutcome() {
					s.env.Router.Overtaken(s.env.Now, earlier)
				}
			}
			s.follow(call.Addr, &reply)
		default:
			s.complaints.Failed(call)
		}
	}
	if s.rounds > 0 && s.owner == nil && len(s.calls) == 0 {
		return s.complaints.Denial()
	}
	return nil
}

func (s *Search) follow(addr string, reply *protocol.LocateReply) {
	s.env.Router.Learn(addr, reply.Routes...)
	// More would push out of a small cache the very route that is sought.
	s.env.Router.Learn(addr, reply.Between[:min(len(reply.Between), s.env.Router.cache.limit/8)]...)
	s.env.Router.noteNodes(reply.Peers)
	if s.OnPlan != nil && len(reply.Routes) > 0 {
		s.OnPlan(s.env.Now, reply.Plan)
		s.OnPlan = nil
	}
	if len(reply.Routes) == 0 {
		s.complaints.Note(addr, "knows no range yet (`meterline status` says why)")
	} else if best := &reply.Routes[0]; reply.Owner && best.Span.Contains(s.key) {
		if s.owner == nil || s.owner.Generation() <= best.Generation() {
			s.owner = best
		}
		s.nextAt = s.env.Now + s.env.Router.Silence()/4 // it is only watching for change now
	} else {
		s.complaints.Note(addr, fmt.Sprintf("points to range %s", best.ID))
	}
	var leads [][]string
	for i := range reply.Routes[:min(len(reply.Routes), maxLeads/4)] {
		leads = append(leads, Addresses(&reply.Routes[i]))
	}
	leads = append(append(leads, s.leads...), reply.Peers)
	s.leads = leads[:min(len(leads), maxLeads)]
}

// Addresses returns those of a range's seats.
func Addresses(route *cluster.Route) []string {
	addrs := make([]string, len(route.Seats))
	for i, seat := range route.Seats {
		addrs[i] = seat.Node.Addr
	}
	return addrs
}

// Ask takes the next hop, if one is due.
func (s *Search) Ask() {
	if !s.env.Due(s.nextAt) || s.queued() {
		return
	}
	// A hop that races a silent one is a hedge.
	if n := len(s.calls); n > 0 && s.raceAt == s.nextAt && !s.env.Due(s.calls[n-1].Started+s.env.Router.Silence()) && !s.env.Router.Afford() {
		return
	}
	if len(s.asked) == 0 {
		s.leads = append(s.leads, s.env.Router.approaches(s.key)...)
	}
	addr, ok := s.choose()
	if !ok {
		s.leads, s.asked = nil, nil
		s.nextAt = s.env.Now + s.env.Pause(s.rounds+1, flow.MaxPause)
		s.rounds++
		s.env.Due(s.nextAt)
		return
	}
	if len(s.calls) == maxOpenHops {
		s.complaints.Silent(s.calls[0].Addr)
		s.env.Router.Overtaken(s.env.Now, s.calls[0])
		s.env.End(s.calls[0])
		s.calls = s.calls[1:]
	}
	s.nextAt = s.env.Now + min(s.env.Router.HedgeDelay()<<(len(s.calls)+1), s.env.Router.Silence())
	s.raceAt = s.nextAt
	s.env.Due(s.nextAt)
	s.env.Tally.Hops++
	s.asked = append(s.asked, addr)
	s.calls = append(s.calls, s.env.Send(&Call{Addr: addr, Method: protocol.MethodLocate, Class: flow.Small}, &protocol.LocateRequest{Key: s.key, Until: s.Until, Plan: s.OnPlan != nil}))
}

// choose prefers a sound node of a worse lead to a suspect of a better one,
// which takes the search round dead ranges.
func (s *Search) choose() (string, bool) {
	if len(s.asked) >= maxHops {
		return "", false
	}
	var lastResort string
	for i := 0; i <= len(s.leads); i++ {
		var addrs []string
		if i < len(s.leads) {
			addrs = slices.Clone(s.leads[i])
		} else {
			addrs = s.env.Router.Contacts(maxHops)
		}
		addrs = slices.DeleteFunc(addrs, func(addr string) bool {
			return slices.Contains(s.asked, addr) || slices.ContainsFunc(s.calls, func(c *Call) bool { return c.Awaited(addr, s.env.Now, ReaskAfter) })
		})
		if len(addrs) == 0 {
			continue
		}
		addr, suspect := s.env.Router.Pick(s.env.Now, addrs)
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
func (s *Search) queued() bool {
	if len(s.asked) > 0 || s.rounds > 0 || s.env.Now >= s.began+2*s.env.Router.HedgeDelay() {
		return false
	}
	r := s.env.Router
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	at := r.cache.lookup(s.key)
	if at.Route != nil {
		return false
	}
	hole := r.searching[at.Span.Start]
	if hole.searches >= maxSearchesInHole {
		// Nobody may be stepping those searches.
		if s.env.Now >= hole.enteredAt+2*r.HedgeDelay() {
			return false
		}
		s.env.Due(s.env.Now + max(time.Millisecond, r.HedgeDelay()/8))
		s.env.QueuedSearch = true
		return true
	}
	r.searching[at.Span.Start] = searchedHole{searches: hole.searches + 1, enteredAt: s.env.Now}
	s.hole = &at.Span.Start
	return false
}

func (r *Router) approaches(key keys.Key) [][]string {
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	var leads [][]string
	for _, route := range r.cache.approaches(key) {
		leads = append(leads, Addresses(route))
	}
	return leads
}

// Describe says why the search has not found its range.
func (s *Search) Describe() string {
	for _, call := range s.calls {
		s.complaints.Silent(call.Addr)
	}
	return fmt.Sprintf("found no range that holds %s: %s", s.key, s.complaints.Describe(nil))
}

// GiveUp is for an owner that has run out of time. If the seats that answered
// know nothing as new as the cache does, it is the cache that is wrong: the
// cluster was founded afresh, or restarted from older data.
func (s *Search) GiveUp() {
	if s == nil || s.owner == nil {
		return
	}
	r := s.env.Router
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	if at := r.cache.lookup(s.key); at.Route == nil || at.Route.ID != s.owner.ID || at.Route.Generation() > s.owner.Generation() {
		r.cache.drop(s.owner.Span)
	}
}

// Close ends its calls. The search may be nil.
func (s *Search) Close() {
	if s == nil {
		return
	}
	for _, call := range s.calls {
		s.env.End(call)
	}
	s.calls = nil
	if s.hole != nil {
		r := s.env.Router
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

// IsOnItsWay reports whether the search has neither reached a seat of its range nor run out of nodes to ask.
func (s *Search) IsOnItsWay() bool { return s != nil && s.owner == nil && s.rounds == 0 }
