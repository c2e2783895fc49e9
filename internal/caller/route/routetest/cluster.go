// Package routetest is a model of a cluster for testing clients. It answers the
// calls of package protocol from one copy of the points, with no consensus, and
// lets a test split and move ranges between calls.
package routetest

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Cluster is safe for concurrent use, and deterministic without it.
type Cluster struct {
	// BlockPoints and FrameBytes shape scan replies. Set them before the first call.
	BlockPoints, FrameBytes int
	// Relays means that the seats reach their leaders, even those that clients do not.
	Relays bool
	// IDs is the rule that frames give, unless IDsAt is set. That takes a frame's first key.
	IDs   declared.IDs
	IDsAt func(keys.Key) declared.IDs
	// Orders are those of the keepers that are seated from now on.
	Orders [cluster.Voters]cluster.Order

	mu     sync.Mutex
	rand   *rand.Rand
	nodes  []cluster.Node
	shards []*shard
	// series is in key order.
	series []*series
	// notes are what nodes remember of the ranges that they gave up.
	notes  map[string][]cluster.Route
	saves  map[uint64]int
	faults []string
	// removed has the deleted points. Each begins a new era in every range.
	removed []Row
	record  changes.Record
	pins    map[protocol.PinID]pinned
	lastPin protocol.PinID
}

// shard is a range.
type shard struct {
	route cluster.Route
	index uint64
	// sequences is the retry table, last emptied at index evicted.
	sequences map[uint64]uint64
	evicted   uint64
	// deleted is the index of the last Delete.
	deleted uint64
}

// New founds a cluster of one range on five or more nodes, named n0, n1 and so on.
func New(seed uint64, addrs []string) *Cluster {
	c := &Cluster{
		BlockPoints: 4096, FrameBytes: 256 << 10,
		rand: rand.New(rand.NewPCG(seed, 1)), notes: map[string][]cluster.Route{}, saves: map[uint64]int{}, pins: map[protocol.PinID]pinned{},
	}
	for i, addr := range addrs {
		c.nodes = append(c.nodes, cluster.Node{Name: fmt.Sprint("n", i), Addr: addr})
	}
	root := &shard{sequences: map[uint64]uint64{}}
	root.route.Descriptor = cluster.Descriptor{ID: cluster.RootRange, Span: keys.Everything, Level: cluster.RootLevel}
	c.shards = []*shard{root}
	c.seat(root, []int{0, 1, 2, 3, 4})
	return c
}

// Shape sets BlockPoints and FrameBytes while calls may be under way.
func (c *Cluster) Shape(blockPoints, frameBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.BlockPoints, c.FrameBytes = blockPoints, frameBytes
}

func (s *shard) change() {
	s.index++
	s.route.Changed = cluster.Position{Term: 1, Index: s.index}
}

func (c *Cluster) holder(key keys.Key) int {
	return slices.IndexFunc(c.shards, func(s *shard) bool { return s.route.Span.Contains(key) })
}

// Route returns the range that holds key.
func (c *Cluster) Route(key keys.Key) cluster.Route {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shards[c.holder(key)].route
}

// Split starts a new range at key, on the same nodes.
func (c *Cluster) Split(key keys.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := c.holder(key)
	left := c.shards[i]
	if left.route.Span.Start == key {
		return
	}
	left.change()
	left.route.Leader = cmp.Or(left.route.Leader, left.route.Seats[0].ID) // only a leader can split
	right := *left
	right.sequences = maps.Clone(left.sequences)
	right.route.ID, right.route.Level = cluster.RangeID(c.rand.Uint64()), 0
	for right.route.Level < cluster.RootLevel-1 && c.rand.IntN(16) == 0 {
		right.route.Level++
	}
	left.route.Span.End, right.route.Span.Start = key, key
	c.shards = slices.Insert(c.shards, i+1, &right)
}

// Move seats the range that holds key on five nodes, or on random ones if none
// is given. The first three are its keepers, and the first leads.
func (c *Cluster) Move(key keys.Key, nodes ...int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(nodes) == 0 {
		nodes = c.rand.Perm(len(c.nodes))[:cluster.Voters]
	}
	c.seat(c.shards[c.holder(key)], nodes)
}

func (c *Cluster) seat(s *shard, nodes []int) {
	former := s.route.Seats
	s.route.Seats = nil
	for i, node := range nodes {
		s.route.Seats = append(s.route.Seats, cluster.Seat{ID: cluster.SeatID(c.rand.Uint64()), Node: c.nodes[node], Keeper: i < cluster.Copies, Order: c.Orders[i]})
	}
	s.route.Leader = s.route.Seats[0].ID
	s.change()
	for _, seat := range former {
		c.notes[seat.Node.Addr] = append(c.notes[seat.Node.Addr], s.route)
	}
}

// Elect gives the lead of the range that holds key to its given seat, or to none if that is negative.
func (c *Cluster) Elect(key keys.Key, seat int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	route := &c.shards[c.holder(key)].route
	route.Leader = 0
	if seat >= 0 {
		route.Leader = route.Seats[seat].ID
	}
}

// Evict empties the retry table of the range that holds key.
func (c *Cluster) Evict(key keys.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.shards[c.holder(key)]
	s.index++
	s.sequences, s.evicted = map[uint64]uint64{}, s.index
}

func (c *Cluster) roster(addr string, request *protocol.RosterRequest) *protocol.RosterReply {
	reply := &protocol.RosterReply{Linked: c.nodes}
	reply.Node = c.nodes[slices.IndexFunc(c.nodes, func(n cluster.Node) bool { return n.Addr == addr })]
	for _, s := range c.shards {
		_, seated := s.route.SeatOn(reply.Node.Name)
		if seated {
			reply.Condition.Seats++
		}
		for _, seat := range s.route.Seats {
			if seated && slices.Contains(request.Names, seat.Node.Name) {
				reply.Seats = append(reply.Seats, protocol.NamedSeat{Range: s.route.ID, Seat: seat.ID, Node: seat.Node})
			}
		}
	}
	return reply
}

// Faults lists the ways in which clients have broken the protocol.
func (c *Cluster) Faults() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.faults)
}

// Handle returns the frames with which the node at addr answers Hello, Locate, Roster, Write, Pin or Scan.
func (c *Cluster) Handle(addr string, method protocol.Method, request []byte) [][]byte {
	if method == protocol.MethodHello { // with no lock, or one long scan would make every node seem dead
		node := c.nodes[slices.IndexFunc(c.nodes, func(n cluster.Node) bool { return n.Addr == addr })]
		settings := cluster.Settings{ID: "model", FeederTag: "feeder", MeterTag: "meter"}
		return [][]byte{Encode(&protocol.HelloReply{Node: node, Settings: settings})}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch method {
	case protocol.MethodLocate:
		locate := Decode[protocol.LocateRequest](request)
		reply := c.locate(addr, locate.Key)
		reply.Between = c.between(addr, locate)
		return [][]byte{Encode(reply)}
	case protocol.MethodRoster:
		return [][]byte{Encode(c.roster(addr, Decode[protocol.RosterRequest](request)))}
	case protocol.MethodWrite:
		return [][]byte{Encode(c.write(addr, Decode[protocol.WriteRequest](request)))}
	case protocol.MethodPin:
		return [][]byte{Encode(c.pin(addr, Decode[protocol.PinRequest](request)))}
	case protocol.MethodYield, protocol.MethodJoin, protocol.MethodCloseListing, protocol.MethodCopySetting: // the model's ranges take no turns, and have no fences or copies
		return [][]byte{Encode(&protocol.WriteResult{})}
	case protocol.MethodSettings:
		return [][]byte{Encode(&protocol.SettingsReply{})}
	case protocol.MethodScan, protocol.MethodLookUp:
		scan := Decode[protocol.ScanRequest](request)
		if scan.ChangesSince != 0 {
			return c.changes(addr, scan)
		}
		if scan.Digest != nil {
			return bounded(digestFrames(scan, c.scanned(addr, scan)), scan)
		}
		return bounded(trimmed(scan, c.scanned(addr, scan)), scan)
	}
	panic(fmt.Sprint("routetest: no model of method ", method))
}

// bounded ends a reply with the frame that takes it past the size that was asked for.
func bounded(frames [][]byte, request *protocol.ScanRequest) [][]byte {
	room := int(cmp.Or(request.Bytes, protocol.MaxReplyBytes))
	for i, frame := range frames {
		if room -= len(frame); room <= 0 {
			return append(frames[:i], AsLast(frame))
		}
	}
	return frames
}

// AsLast returns a scan's frame, marked as the end of its reply.
func AsLast(frame []byte) []byte {
	var head protocol.ScanFrame
	body, err := head.UnmarshalMsg(frame)
	if err != nil {
		return frame
	}
	head.Last = true
	return append(Encode(&head), body...)
}

// Encode returns the bytes of a message.
func Encode(message msgp.Marshaler) []byte {
	encoded, err := message.MarshalMsg(nil)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Decode reads the message at the front of encoded.
func Decode[T any, P interface {
	*T
	msgp.Unmarshaler
}](encoded []byte) *T {
	message := new(T)
	if _, err := P(message).UnmarshalMsg(encoded); err != nil {
		panic(err)
	}
	return message
}

func (s *shard) seatAt(addr string) (cluster.Seat, bool) {
	for _, seat := range s.route.Seats {
		if seat.Node.Addr == addr {
			return seat, true
		}
	}
	return cluster.Seat{}, false
}

// locate answers from what a real node would know: the root, its own ranges
// with their children and next three neighbours, and its forwarding notes.
func (c *Cluster) locate(addr string, key keys.Key) *protocol.LocateReply {
	holder := c.holder(key)
	if _, ok := c.shards[holder].seatAt(addr); ok {
		return &protocol.LocateReply{Owner: true, Routes: []cluster.Route{c.shards[holder].route}}
	}
	known := make([]bool, len(c.shards))
	known[0] = true
	for i, own := range c.shards[:holder] {
		if _, ok := own.seatAt(addr); !ok {
			continue
		}
		var highest uint8
		for j := i + 1; j <= holder && (j <= i+3 || highest < own.route.Level); j++ {
			level := c.shards[j].route.Level
			known[j] = known[j] || j <= i+3 || level >= highest
			highest = max(highest, level)
		}
	}
	reply := new(protocol.LocateReply)
	for i := holder; i >= 0 && len(reply.Routes) < 3; i-- {
		if known[i] {
			reply.Routes = append(reply.Routes, c.shards[i].route)
		}
	}
	return reply
}

// between has the ranges that a node knows for lying just after its own.
func (c *Cluster) between(addr string, request *protocol.LocateRequest) (routes []cluster.Route) {
	for i, s := range c.shards {
		near := slices.ContainsFunc(c.shards[max(i-3, 0):i+1], func(own *shard) bool { _, ok := own.seatAt(addr); return ok })
		if start := s.route.Span.Start; near && request.Key.Less(start) && start.Less(request.Until) && len(routes) < 128 {
			routes = append(routes, s.route)
		}
	}
	return routes
}

// serving returns the range if the node has a seat in it, and otherwise the node's Moved.
func (c *Cluster) serving(addr string, id cluster.RangeID) (*shard, cluster.Seat, protocol.Fault) {
	for _, s := range c.shards {
		if s.route.ID == id {
			if seat, ok := s.seatAt(addr); ok {
				return s, seat, protocol.Fault{}
			}
		}
	}
	moved := protocol.Fault{Code: protocol.Moved}
	for _, note := range c.notes[addr] {
		if note.ID == id {
			moved.Routes = []cluster.Route{note}
		}
	}
	return nil, cluster.Seat{}, moved
}

func (s *shard) fault(code protocol.Code) protocol.Fault {
	return protocol.Fault{Code: code, Routes: []cluster.Route{s.route}}
}
