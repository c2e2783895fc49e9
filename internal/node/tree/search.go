package tree

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

const (
	maxSearches = 256
	// A machine that is cut off finds all its links silent, so repairs get few of those.
	maxRepairSearches = 8
	maxSearchAsks     = 64
	maxSearchRoutes   = 32
	// searchRest is how long a failed search blocks another for the same key.
	searchRest = 500 * time.Millisecond
)

// Found is the result of a Find: the route that a seat of Key's range gave as its own.
// A route of a later epoch than one of this machine's seats has for its keys is found unasked.
type Found struct {
	Key   keys.Key
	Route cluster.Route
}

// search asks one machine after another, so that a dead one costs a wait and
// not the search. Whatever it hears goes in the table.
type search struct {
	key keys.Key
	// wanted is set for Find; offering, to offer this machine to the range found.
	wanted, offering bool

	routes   []*cluster.Route // to try, best first
	peers    []string         // to try after those
	asked    []string
	deadline time.Duration
	failed   bool

	// best is the newest answer from a seat of the range, and owner who gave it.
	best  *cluster.Route
	owner cluster.Node
}

// Find starts a search for the range that holds key. Another machine's seat
// answers it, the leader if possible. It may end with no result.
func (t *Tree) Find(now time.Duration, key keys.Key) {
	t.advance(now)
	if s := t.startSearch(key); s != nil {
		s.wanted = true
	}
}

// Found returns the searches that have ended well since the last call.
func (t *Tree) Found() []Found {
	found := t.found
	t.found = nil
	return found
}

func (t *Tree) searchFor(key keys.Key) *search {
	for _, s := range t.searches {
		if s.key == key {
			return s
		}
	}
	return nil
}

// seek searches for key only to fill the table.
func (t *Tree) seek(key keys.Key) {
	if len(t.searches) < maxRepairSearches {
		t.startSearch(key)
	}
}

// startSearch returns the search for key, or nil if too many are running.
func (t *Tree) startSearch(key keys.Key) *search {
	if s := t.searchFor(key); s != nil || len(t.searches) == maxSearches {
		return s
	}
	s := &search{key: key, routes: t.locate(key).Routes}
	s.peers = append(t.knownPeers(maxLocatePeers), shuffled(t.rand, t.contacts)...)
	t.searches = append(t.searches, s)
	t.pursue(s, 1)
	return s
}

func (t *Tree) tickSearches() {
	if len(t.searches) == 0 {
		return
	}
	for _, s := range slices.Clone(t.searches) {
		switch {
		case t.now < s.deadline:
		case s.failed:
			t.endSearch(s)
		default:
			t.pursue(s, cluster.Voters)
		}
	}
}

// pursue asks the next few machines, or ends the search if there are none.
func (t *Tree) pursue(s *search, width int) {
	next := firstN(t.unasked(s), min(width, maxSearchAsks-len(s.asked)))
	for _, n := range next {
		s.asked = append(s.asked, n.Addr)
		t.send(n, &Message{Query: &Query{Key: s.key}})
	}
	switch {
	case len(next) > 0:
		s.deadline, s.failed = t.now+patience, false
	case width == 1 && len(s.asked) > 0:
		// Answers to earlier questions may still come before the deadline.
	case s.best != nil:
		t.endSearch(s)
	default:
		s.deadline, s.failed = t.now+searchRest, true
	}
}

func (t *Tree) unasked(s *search) []cluster.Node {
	spent := func(n cluster.Node) bool { return t.isSelf(n) || slices.Contains(s.asked, n.Addr) }
	for _, r := range s.routes {
		r = t.table.newest(r)
		if s.best != nil && r.Generation() < s.best.Generation() || s.best != nil && !r.Span.Overlaps(s.best.Span) {
			continue
		}
		nodes := t.seatsOf(r)
		if leader, ok := r.Seat(r.Leader); ok && r.Span.Contains(s.key) {
			i := slices.Index(nodes, leader.Node)
			nodes[0], nodes[i] = nodes[i], nodes[0]
		}
		if nodes = slices.DeleteFunc(nodes, spent); len(nodes) > 0 {
			return nodes
		}
	}
	if s.best != nil {
		return nil
	}
	var nodes []cluster.Node
	for _, addr := range s.peers {
		if n := (cluster.Node{Addr: addr}); !spent(n) && !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (t *Tree) onQuery(from cluster.Node, key keys.Key) {
	t.send(from, &Message{Answer: t.locate(key)})
}

func (t *Tree) onAnswer(from cluster.Node, a *Answer) {
	s := t.searchFor(a.Key)
	if s == nil || slices.ContainsFunc(a.Routes, func(r *cluster.Route) bool { return !usable(r) }) {
		return
	}
	t.learnAll(a.Routes)
	if a.Owner && len(a.Routes) > 0 && a.Routes[0].Span.Contains(s.key) {
		own := a.Routes[0]
		t.learn(own, firsthand)
		if s.best == nil || own.Generation() >= s.best.Generation() {
			s.best, s.owner = own, from
			if a.Leading {
				t.endSearch(s)
				return
			}
		}
	}
	s.routes = firstN(slices.Concat(a.Routes, s.routes), maxSearchRoutes)
	if t.Ready() {
		// Before the cluster is founded, following peers would ask every node.
		s.peers = firstN(append(s.peers, a.Peers...), maxSearchAsks)
	}
	t.pursue(s, 1)
}

func (t *Tree) endSearch(s *search) {
	t.searches = slices.DeleteFunc(t.searches, func(other *search) bool { return other == s })
	if s.best == nil {
		return
	}
	if s.wanted && len(t.found) < maxSearches {
		t.found = append(t.found, Found{Key: s.key, Route: *s.best})
	}
	if s.offering {
		machine := t.machine
		t.send(s.owner, &Message{Offer: &machine})
	}
}
