package admin

import (
	"context"
	"math/rand/v2"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// SearchPath is the way that one search took through the tree.
type SearchPath struct {
	Hops []Hop `json:"hops"`
	// Found is nil if the search failed.
	Found   *PlacedRange  `json:"found"`
	Elapsed time.Duration `json:"elapsed_ns"`
}

// Hop is one question to one node.
type Hop struct {
	// Node has only an address if no reply named it.
	Node Node `json:"node"`
	// Answered is false if the call failed, or another was answered first.
	Answered bool `json:"answered"`
	// Next is the best range that the node knew. Owner says that it holds the key, and has a seat there.
	Next  *PlacedRange  `json:"next"`
	Owner bool          `json:"owner"`
	Wait  time.Duration `json:"wait_ns"`
}

// PlacedRange is a Range with the Place where it begins.
type PlacedRange struct {
	Range
	Start Place `json:"start"`
}

func placedRange(r *cluster.Route, silent bool) PlacedRange {
	return PlacedRange{rangeOf(r, silent), placeOf(r.Span.Start)}
}

// Search looks for the range that holds a place, as a client with nothing
// cached would, and tells each hop. With an error it returns the hops so far.
func (c *Client) Search(ctx context.Context, place Place) (SearchPath, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	d := c.remote.NewDriver(ctx)
	defer d.End()
	// It never writes, so its seed need not be unique.
	cold := caller.New(route.Config{Seeds: c.remote.Router().Contacts(1), Rand: rand.New(rand.NewPCG(rand.Uint64(), 0))})
	began, recorder := c.remote.Now(), &hopRecorder{driver: d}
	find := cold.Find(recorder, place.key())
	for !find.Done() {
		d.Advance(find)
	}
	path := SearchPath{Hops: recorder.hops, Elapsed: c.remote.Now() - began}
	nodes := map[string]Node{}
	for _, r := range recorder.heard {
		for _, seat := range r.Seats {
			nodes[seat.Node.Addr] = Node(seat.Node)
		}
	}
	for i, hop := range path.Hops {
		if named, ok := nodes[hop.Node.Addr]; ok {
			path.Hops[i].Node = named
		}
	}
	if found := find.Found(); find.Err() == nil {
		path.Found = new(placedRange(&found.Route, !found.Confirmed))
	}
	return path, find.Err()
}

// hopRecorder is a route.Network that notes the calls of a search and their replies.
type hopRecorder struct {
	driver *remote.Driver
	hops   []Hop
	heard  []cluster.Route
}

func (r *hopRecorder) Open(call *route.Call) route.Stream {
	r.hops = append(r.hops, Hop{Node: Node{Addr: call.Addr}})
	return &recordedStream{Stream: r.driver.Open(call), recorder: r, hop: len(r.hops) - 1, began: r.driver.Now()}
}

func (r *hopRecorder) Wake() { r.driver.Wake() }

type recordedStream struct {
	route.Stream
	recorder *hopRecorder
	hop      int
	began    time.Duration
	closed   bool
}

func (s *recordedStream) Release(frame []byte) {
	defer s.Stream.Release(frame)
	var reply protocol.LocateReply
	if _, err := reply.UnmarshalMsg(frame); err != nil || s.closed {
		return
	}
	hop := &s.recorder.hops[s.hop]
	hop.Answered, hop.Owner = true, reply.Owner
	if len(reply.Routes) > 0 {
		hop.Next = new(placedRange(&reply.Routes[0], false))
	}
	s.recorder.heard = append(s.recorder.heard, reply.Routes...)
}

func (s *recordedStream) Close() {
	s.closed, s.recorder.hops[s.hop].Wait = true, s.recorder.driver.Now()-s.began
	s.Stream.Close()
}
