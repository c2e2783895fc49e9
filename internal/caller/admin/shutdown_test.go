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

func TestAShutdownFailsIfASupervisorUndoesIt(t *testing.T) {
	t.Parallel()
	security, _, err := auth.ForNode("")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := transport.NewServer(transport.ServerConfig{Security: security, Calls: new(supervisedNode).answer})
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	nodes := remote.New(route.Config{Seeds: []string{listener.Addr().String()}}, transport.NewPool(transport.Security{}), time.Minute)
	defer nodes.Close()

	if _, err := New(nodes).Shutdown(t.Context()); !errors.Is(err, route.ErrUnavailable) || !strings.Contains(err.Error(), "undoes the shutdown: phoenix") {
		t.Errorf("it ends with %v", err)
	}
}
