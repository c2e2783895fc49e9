package admin

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// supervisedNode is back as soon as it has exited.
type supervisedNode struct{ exits atomic.Uint64 }

func (n *supervisedNode) answer(_ context.Context, method uint8, data []byte, reply *transport.Reply) error {
	start := 1 + n.exits.Load()
	var answer msgp.Marshaler = &protocol.RosterReply{Node: cluster.Node{Name: "phoenix"}, Start: start, Condition: protocol.Condition{Seats: 1}}
	if request := new(protocol.ShutdownRequest); method == protocol.MethodShutdown {
		if _, err := request.UnmarshalMsg(data); err != nil {
			return err
		}
		if answer = (&protocol.ShutdownReply{Done: true}); request.Start != start {
			answer = &protocol.ShutdownReply{Fault: protocol.Fault{Code: protocol.Unavailable}}
		} else if request.Step == protocol.ShutdownExit {
			n.exits.Add(1)
		}
	}
	encoded, err := answer.MarshalMsg(nil)
	return errors.Join(err, reply.Finish(encoded))
}

func serveCalls(t *testing.T, calls func(context.Context, uint8, []byte, *transport.Reply) error) (addr string) {
	t.Helper()
	security, _, err := auth.ForNode("")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := transport.NewServer(transport.ServerConfig{Security: security, Calls: calls})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func shutDownAt(t *testing.T, seed string) error {
	t.Helper()
	nodes := remote.New(route.Config{Seeds: []string{seed}}, transport.NewPool(transport.Security{}), time.Minute)
	defer nodes.Close()
	_, err := New(nodes).Shutdown(t.Context())
	return err
}

func TestAShutdownFailsIfASupervisorUndoesIt(t *testing.T) {
	t.Parallel()
	if err := shutDownAt(t, serveCalls(t, new(supervisedNode).answer)); !errors.Is(err, route.ErrUnavailable) || !strings.Contains(err.Error(), "undoes the shutdown: phoenix") {
		t.Errorf("it ends with %v", err)
	}
}

func TestAShutdownWaitsUntilNodesHearAPartnerThatIsBack(t *testing.T) {
	t.Parallel()
	partner := cluster.Node{Name: "phoenix", Addr: serveCalls(t, new(supervisedNode).answer)}
	var heard, early atomic.Bool
	var rosters atomic.Int64
	seed := serveCalls(t, func(_ context.Context, method uint8, _ []byte, reply *transport.Reply) error {
		roster := &protocol.RosterReply{Node: cluster.Node{Name: "deaf"}, Linked: []cluster.Node{partner}, Condition: protocol.Condition{Seats: 1}}
		var answer msgp.Marshaler = roster
		switch {
		case method == protocol.MethodShutdown:
			early.CompareAndSwap(false, !heard.Load())
			answer = &protocol.ShutdownReply{Fault: protocol.Fault{Code: protocol.Invalid}}
		case rosters.Add(1) == 1:
			roster.Seats = []protocol.NamedSeat{{Range: cluster.RootRange, Seat: 1, Node: partner}}
		default:
			heard.Store(true)
		}
		encoded, err := answer.MarshalMsg(nil)
		return errors.Join(err, reply.Finish(encoded))
	})
	if err := shutDownAt(t, seed); !errors.Is(err, route.ErrInvalid) || early.Load() {
		t.Errorf("it ends with %v, and began while the partner was taken for silent: %t", err, early.Load())
	}
}
