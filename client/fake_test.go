package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster/lineage"
	"meterline/internal/lab/testport"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// fake serves a model cluster over the real transport.
type fake struct {
	*routetest.Cluster
	addrs   []string
	servers []*transport.Server
	handler atomic.Pointer[handler]
	// busy is how many of the next scans find no room.
	busy atomic.Int64
	// door, if set, returns when to try a scan again, or zero to let it in.
	door atomic.Pointer[func() time.Duration]
	// buffersReplies is for pipes, and is set before any client calls.
	buffersReplies bool

	newClient func(client.Config) (*client.Client, error)
}

// call is a request as a node sees it.
type call struct {
	ctx     context.Context
	node    int
	method  protocol.Method
	request []byte
}

// handler returns the frames to send, and then an error to end with.
type handler func(call) ([][]byte, error)

var plain transport.Security

// newFakeOnSockets is for benchmarks and for TLS. Its clients wait out a busy machine.
func newFakeOnSockets(t testing.TB, nodes int, security transport.Security) *fake {
	var listeners []net.Listener
	for range nodes {
		listener, err := net.Listen("tcp", testport.NewHost()+":0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, listener)
	}
	f := newFakeOn(t, listeners, security, 0)
	f.newClient = func(config client.Config) (*client.Client, error) {
		config.Patience, config.Timeout = 5*time.Minute, 5*time.Minute
		return client.New(config)
	}
	return f
}

func newFakeOn(t testing.TB, listeners []net.Listener, security transport.Security, delay time.Duration) *fake {
	f := new(fake)
	for _, listener := range listeners {
		f.addrs = append(f.addrs, listener.Addr().String())
	}
	f.Cluster = routetest.New(1, f.addrs)
	f.handle(f.honest)
	if security.Member == nil {
		security.Member = memberAt(format.Latest)
	}
	f.LoadKey(keys.Setting("exchanges").Start.Series+"by meter", []int64{1}, []float64{0}) // as its founding would
	for node, listener := range listeners {
		server := transport.NewServer(transport.ServerConfig{
			Security: security,
			Intake:   f,
			Calls: func(ctx context.Context, method uint8, request []byte, reply *transport.Reply) error {
				time.Sleep(delay)
				frames, err := (*f.handler.Load())(call{ctx, node, method, request})
				for i, frame := range frames {
					if i == len(frames)-1 && err == nil {
						return reply.Finish(frame)
					} else if err := reply.Send(frame); err != nil {
						return err
					}
				}
				if errors.Is(err, errStall) {
					<-ctx.Done()
				}
				return err
			},
		})
		f.servers = append(f.servers, server)
		go server.Serve(listener) //nolint:errcheck // it ends with Close
		t.Cleanup(func() { f.kill(node) })
	}
	t.Cleanup(func() {
		if faults := f.Faults(); len(faults) > 0 {
			t.Error(faults)
		}
	})
	return f
}

// Admit implements transport.Intake.
func (f *fake) Admit(method uint8, _ flow.Class, _ time.Duration) (take bool, retryAfter time.Duration) {
	if method == protocol.MethodScan && f.busy.Load() > 0 && f.busy.Add(-1) >= 0 {
		retryAfter = time.Minute
	} else if door := f.door.Load(); door != nil && method == protocol.MethodScan {
		retryAfter = (*door)()
	}
	return false, retryAfter
}

// Take implements transport.Intake.
func (f *fake) Take([]*transport.Reply) {}

// errStall makes a node fall silent until its caller hangs up.
var errStall = errors.New("stalled")

func (f *fake) handle(h handler) { f.handler.Store(&h) }

func (f *fake) honest(c call) ([][]byte, error) {
	if c.method == protocol.MethodStatus {
		reply := new(protocol.StatusReply)
		reply.Status.Nodes = len(f.addrs)
		return answer(reply)
	}
	frames := f.Handle(f.addrs[c.node], c.method, c.request)
	if c.method != protocol.MethodHello {
		return frames, nil
	}
	hello := routetest.Decode[protocol.HelloReply](frames[0])
	hello.Time = time.Now().UnixNano()
	return answer(hello)
}

// on answers one method with h, and the others honestly.
func (f *fake) on(method protocol.Method, h handler) {
	f.handle(func(c call) ([][]byte, error) {
		switch c.method {
		case method:
			return h(c)
		case protocol.MethodStatus:
			return answer(&protocol.StatusReply{})
		}
		return f.honest(c)
	})
}

func (f *fake) kill(nodes ...int) {
	for _, node := range nodes {
		_ = f.servers[node].Close()
	}
}

func (f *fake) client(t testing.TB, config client.Config) *client.Client {
	if config.Addrs == nil {
		config.Addrs = f.addrs[:2]
	}
	c, err := f.newClient(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func start(t *testing.T, nodes int) (*fake, *client.Client) {
	f := newFake(t, nodes, plain)
	return f, f.client(t, client.Config{})
}

func startOnSockets(t testing.TB, nodes int) (*fake, *client.Client) {
	f := newFakeOnSockets(t, nodes, plain)
	return f, f.client(t, client.Config{})
}

func readRows(ctx context.Context, c *client.Client, q client.Query) ([]routetest.Row, error) {
	rows := c.Query(ctx, q)
	defer rows.Close()
	var all []routetest.Row
	for rows.Next() {
		all = routetest.AppendRows(all, (*read.Columns)(rows.Columns()))
	}
	return all, rows.Err()
}

func wantError(t *testing.T, err error, kinds ...error) {
	t.Helper()
	if slices.ContainsFunc(kinds, func(kind error) bool { return !errors.Is(err, kind) }) {
		t.Fatalf("got %v, want %v", err, kinds)
	}
}

func wantMention(t *testing.T, text, word string) {
	t.Helper()
	if !strings.Contains(text, word) {
		t.Errorf("%q does not mention %q", text, word)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// memberAt is that of a node which tells its clients that the cluster has reached a version.
func memberAt(reached format.Version) *transport.Member {
	m := transport.NewMember(func(error) {})
	m.Set("fake", lineage.Line{At: 1})
	m.RaiseVersion(reached)
	return m
}
