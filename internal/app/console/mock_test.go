package console_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/tinylib/msgp/msgp"

	"meterline/client"
	"meterline/internal/app/httpapi"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/tree"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

const mockNodes, mockRanges = 1000, 60_000

// mock is a cluster of the full size with no points. Range i begins at feeder i.
// Each node listens on loopback, and has a real tree that knows only its own
// ranges, their links and the highest levels.
type mock struct {
	routes  []cluster.Route
	lanes   [cluster.RootLevel + 1][]int // the ranges of at least each level
	nodes   []*mockNode
	gateway *httptest.Server
	calls   atomic.Int64
	// splitting is a range that answers once as it was before the next split off it.
	splitting atomic.Int64
}

type mockNode struct {
	cluster.Node
	server *transport.Server
	port   heldPort
	seats  []int
	down   atomic.Bool

	mu   sync.Mutex
	tree *tree.Tree // made on first use
}

func newMock(t *testing.T) *mock {
	m := new(mock)
	for i := range mockNodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		n := &mockNode{Node: cluster.Node{Name: fmt.Sprintf("db-%04d", i), Addr: listener.Addr().String(), Zone: fmt.Sprint("zone-", i%3)}}
		n.server = transport.NewServer(transport.ServerConfig{Calls: func(_ context.Context, method uint8, request []byte, reply *transport.Reply) error {
			answer, err := m.answer(n, method, request)
			if err != nil {
				return err
			}
			encoded, _ := answer.MarshalMsg(nil)
			return reply.Finish(encoded)
		}})
		n.port = heldPort{listener.(*net.TCPListener)}
		t.Cleanup(func() {
			n.stop()
			_ = listener.Close()
		})
		m.nodes = append(m.nodes, n)
	}
	m.placeRanges(rand.New(rand.NewPCG(1, 2)))
	for _, n := range m.nodes {
		go n.serve()
	}

	c, err := client.New(client.Config{Addrs: []string{m.nodes[0].Addr}})
	must(t, err)
	t.Cleanup(c.Close)
	m.gateway = httptest.NewServer(httpapi.New(httpapi.Config{Client: c, Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(m.gateway.Close)
	return m
}

// heldPort stays bound when its server closes it, or another test could be given the port and the calls meant for it.
type heldPort struct{ *net.TCPListener }

func (p heldPort) Close() error { return p.SetDeadline(time.Unix(1, 0)) }

// serve drops every connection once the node has stopped.
func (n *mockNode) serve() {
	_ = n.server.Serve(n.port)
	for n.port.SetDeadline(time.Time{}) == nil {
		if conn, err := n.port.Accept(); err == nil {
			_ = conn.Close()
		}
	}
}

func (n *mockNode) stop() {
	if !n.down.Swap(true) {
		_ = n.server.Close()
	}
}

func (m *mock) placeRanges(random *rand.Rand) {
	m.routes = make([]cluster.Route, mockRanges)
	for i := range m.routes {
		r := &m.routes[i]
		r.ID, r.Level, r.Span, r.Leader = cluster.RangeID(random.Uint64()), tree.DrawLevel(random), keys.Everything, 1
		if i == 0 {
			r.ID, r.Level = cluster.RootRange, cluster.RootLevel
		} else {
			r.Span.Start = keys.Feeders(strconv.Itoa(i), "").Start
			m.routes[i-1].Span.End = r.Span.Start
		}
		// Node 0 is the gateway's, and has no seat, so that tests may stop any node that has.
		for len(r.Seats) < cluster.Voters {
			n := m.nodes[1+random.IntN(mockNodes-1)]
			if _, seated := r.SeatOn(n.Name); !seated {
				r.Seats = append(r.Seats, cluster.Seat{ID: cluster.SeatID(len(r.Seats) + 1), Node: n.Node, Keeper: len(r.Seats) < cluster.Copies})
				n.seats = append(n.seats, i)
			}
		}
		for level := range r.Level + 1 {
			m.lanes[level] = append(m.lanes[level], i)
		}
	}
}

// stopSeats stops the nodes of a range's first seats, beginning with its leader.
func (m *mock) stopSeats(i, count int) {
	for _, n := range m.nodes {
		if slices.ContainsFunc(m.routes[i].Seats[:count], func(s cluster.Seat) bool { return s.Node == n.Node }) {
			n.stop()
		}
	}
}

// linksOf lists range i, its neighbours on each of its levels, its parent and its children.
func (m *mock) linksOf(i int) (links []int) {
	level := m.routes[i].Level
	for _, lane := range m.lanes[:level+1] {
		at := sort.SearchInts(lane, i)
		links = append(links, lane[max(at-tree.Neighbours, 0):min(at+tree.Neighbours+1, len(lane))]...)
		for _, next := range lane[at+1:] {
			if links = append(links, next); m.routes[next].Level >= level || m.routes[next].Level > m.routes[lane[at+1]].Level {
				break
			}
		}
	}
	if i > 0 {
		above := m.lanes[level+1]
		links = append(links, above[sort.SearchInts(above, i)-1])
	}
	return links
}

func (m *mock) treeOf(n *mockNode) *tree.Tree {
	if n.tree == nil {
		n.tree = tree.New(tree.Config{Self: n.Node, Rand: rand.New(rand.NewPCG(1, 1))})
		known := slices.Clone(m.lanes[2])
		for _, i := range n.seats {
			known = append(known, m.linksOf(i)...)
		}
		slices.Sort(known)
		for _, i := range slices.Compact(known) {
			n.tree.Learn(m.routes[i])
		}
		for _, i := range n.seats {
			n.tree.Hold(tree.Local{Route: m.routes[i]})
		}
	}
	return n.tree
}

// mockBytes tells ranges apart by their size.
func mockBytes(i int) int64 { return int64(i+1) << 20 }

func (m *mock) answer(n *mockNode, method uint8, request []byte) (msgp.Marshaler, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch method {
	case protocol.MethodHello:
		return &protocol.HelloReply{Node: n.Node}, nil
	case protocol.MethodStatus:
		return &protocol.StatusReply{Status: protocol.Status{Cluster: "mock", Nodes: mockNodes, Ranges: mockRanges, TreeHeight: 5}}, nil
	case protocol.MethodLocate:
		m.calls.Add(1)
		var locate protocol.LocateRequest
		_, err := locate.UnmarshalMsg(request)
		return new(m.treeOf(n).Locate(locate.Key)), err
	case protocol.MethodInspect:
		m.calls.Add(1)
		var inspect protocol.InspectRequest
		_, err := inspect.UnmarshalMsg(request)
		i := sort.Search(mockRanges, func(i int) bool { return inspect.Start.Less(m.routes[i].Span.End) })
		route := m.routes[i]
		if i > 0 && m.splitting.CompareAndSwap(int64(i), 0) {
			route.Span.End = m.routes[i+1].Span.End
		}
		return &protocol.InspectReply{
			Route: route, Leading: m.routes[i].Seats[0].Node == n.Node, Near: node.Near(m.treeOf(n), inspect.Start, inspect.Level),
			Stats: cluster.RangeStats{Bytes: mockBytes(i), Load: float64(m.routes[i].ID%100) / 2000},
		}, err
	}
	return nil, fmt.Errorf("the mock has no call %d", method)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
