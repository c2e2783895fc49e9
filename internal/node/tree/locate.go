package tree

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	maxLocateRoutes = 8
	maxLocatePeers  = 4
	// maxBetween routes fit a small reply.
	maxBetween = 128
)

// Locate is one hop of a search, answered from what this machine knows.
func (t *Tree) Locate(key keys.Key) protocol.LocateReply {
	a := t.locate(key)
	reply := protocol.LocateReply{Owner: a.Owner, Peers: a.Peers, Routes: make([]cluster.Route, len(a.Routes))}
	for i, r := range a.Routes {
		reply.Routes[i] = *r
	}
	return reply
}

// Between returns the first ranges that this machine knows to begin after key and before until.
// Without them, a client that reads on through many ranges would learn only a few in each round trip.
func (t *Tree) Between(key, until keys.Key) (routes []cluster.Route) {
	for _, row := range firstN(t.table.rows[t.table.floor(key)+1:], maxBetween) {
		if !row.route.Span.Start.Less(until) {
			break
		}
		routes = append(routes, *row.route)
	}
	return routes
}

// RangeAt returns the range that this machine believes to hold key, or nil. It must not be changed.
func (t *Tree) RangeAt(key keys.Key) *cluster.Descriptor {
	if at := t.table.floor(key); at >= 0 && t.table.rows[at].route.Span.Contains(key) {
		return &t.table.rows[at].route.Descriptor
	}
	return nil
}

func (t *Tree) locate(key keys.Key) *Answer {
	a := &Answer{Key: key, Routes: make([]*cluster.Route, 0, maxLocateRoutes)}
	at := t.table.floor(key)
	add := func(r *cluster.Route) {
		if len(a.Routes) < maxLocateRoutes && !slices.ContainsFunc(a.Routes, func(had *cluster.Route) bool { return had.ID == r.ID }) {
			a.Routes = append(a.Routes, r)
		}
	}
	addAt := func(i int) {
		if i >= 0 && i < len(t.table.rows) {
			add(t.table.rows[i].route)
		}
	}
	if at >= 0 && t.table.rows[at].route.Span.Contains(key) {
		if s := t.heldSeat(t.table.rows[at].route); s != nil && s.route.Span.Contains(key) {
			a.Owner, a.Leading = true, s.leading
			add(s.route)
		}
		addAt(at)
	}
	if !a.Owner {
		for _, r := range t.approaches(key, at) {
			add(r)
		}
		a.Peers = t.somePeers()
	}
	for distance := range Neighbours {
		addAt(at + 1 + distance)
		addAt(at - 1 - distance)
	}
	return a
}

func (t *Tree) heldSeat(r *cluster.Route) *seat {
	if s := t.seatByID[r.ID]; s != nil && t.current(s) {
		return s
	}
	return nil
}

// approaches lists ranges that can bring a search closer to key, best first.
//
// The nearest known range is a poor guide: it may be a leaf with hundreds of
// unknown ranges between it and the key. The best is the lowest range whose
// subtree surely holds the key: one in the top, or the child of a local seat.
// The others lead around it, from both sides, in case it is down.
func (t *Tree) approaches(key keys.Key, at int) []*cluster.Route {
	var left, right, own []*cluster.Route
	t.table.stairs(at, -1, func(r *cluster.Route) bool {
		if t.heldSeat(r) != nil {
			own = append(own, r)
			return len(left) == 0
		}
		left = append(left, r)
		return !t.top.reaches(r, key)
	})
	slices.Reverse(left)
	ceiling := uint8(cluster.RootLevel)
	if len(left) > 0 {
		ceiling = left[0].Level
	}
	// A local seat knows its parent. If that is not between it and the key, no
	// higher range is, and the way is leftward along the seat's own levels.
	var next *cluster.Route
	if i := t.seatIndex(key.Next()); i < len(t.seats) {
		next = t.seats[i].route
	}
	t.table.stairs(at+1, +1, func(r *cluster.Route) bool {
		if next != nil && r.Level > next.Level && next.Span.Start.Less(r.Span.Start) {
			return false
		}
		if t.heldSeat(r) != nil {
			own = append(own, r)
			return false
		}
		if next != nil && r.Level > next.Level {
			next = nil
		}
		if len(right) == 0 || r.Level < ceiling {
			right = append(right, r)
		}
		return r.Level+1 < ceiling
	})
	slices.Reverse(right)
	return slices.Concat(left, right, own)
}

// seatsOf returns a range's nodes in random order.
func (t *Tree) seatsOf(r *cluster.Route) []cluster.Node {
	nodes := make([]cluster.Node, len(r.Seats))
	for i, j := range t.rand.Perm(len(nodes)) {
		nodes[i] = r.Seats[j].Node
	}
	return nodes
}

// somePeers returns addresses for a searcher whom the routes fail. It draws no
// random numbers, so that answering a client never changes what the tree does.
func (t *Tree) somePeers() []string {
	peers := t.knownPeers(maxLocatePeers)
	if len(peers) == 0 {
		peers = slices.Clone(firstN(t.contacts, maxLocatePeers))
	}
	return peers
}

// knownPeers returns the addresses of up to limit machines that were up lately.
func (t *Tree) knownPeers(limit int) []string {
	var addrs []string
	add := func(n cluster.Node) {
		if len(addrs) < limit && !t.isSelf(n) && !slices.Contains(addrs, n.Addr) {
			addrs = append(addrs, n.Addr)
		}
	}
	if t.relay.attached() {
		add(t.relay.path[0].Node)
	}
	for _, n := range t.partners {
		add(n)
	}
	for _, d := range t.relay.down {
		add(d.Node)
	}
	for _, s := range t.market.heard {
		add(s.machine.Node)
	}
	return addrs
}
