package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

// nameServer has one name, which leads to one of two nodes. They stand for machines of different addresses.
type nameServer struct {
	nodes    [2]*node
	messages [2]<-chan []byte
	// at is the node that the name leads to.
	at, lookUps atomic.Int32
	down        atomic.Bool
}

const hostAddr = "b-0.nodes.test:8420"

var machineIPs = [2]netip.Addr{netip.MustParseAddr("127.0.0.11"), netip.MustParseAddr("127.0.0.12")}

type connOfMachine struct {
	*net.TCPConn
	ip netip.Addr
}

func (c connOfMachine) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.ip, 8420))
}

// newNameServer gives the name to the second node, but it leads to the first.
func newNameServer(t *testing.T) (*nameServer, Security) {
	names := new(nameServer)
	for i, address := range []string{"a-0.nodes.test:8420", hostAddr} {
		var config ServerConfig
		config, names.messages[i] = inbox(t, Security{})
		config.Address = address
		config.Calls = func(_ context.Context, _ uint8, _ []byte, reply *Reply) error { return reply.Finish([]byte(address)) }
		names.nodes[i] = startNode(t, config)
	}
	return names, Security{
		Connect: func(ctx context.Context, network, _ string) (net.Conn, error) {
			at := names.at.Load()
			conn, err := new(net.Dialer).DialContext(ctx, network, names.nodes[at].addr)
			if err != nil {
				return nil, err
			}
			return connOfMachine{conn.(*net.TCPConn), machineIPs[at]}, nil
		},
		lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
			defer names.lookUps.Add(1)
			if names.down.Load() {
				return nil, errors.New("the name server is down")
			}
			return []netip.Addr{machineIPs[names.at.Load()]}, nil
		},
	}
}

func (n *nameServer) answerer(t *testing.T, pool *Pool) string {
	got, err := call(t.Context(), pool, hostAddr, read, nil)
	must(t, err)
	return string(got)
}

func TestBusyConnectionsFollowANameThatLedToAnotherNode(t *testing.T) {
	t.Parallel()
	names, security := newNameServer(t)
	pool, mesh := newPool(t, security), newMesh(t, security, func(addr string) { t.Errorf("%s is reported as stopped", addr) })
	reaches := func(node int) bool {
		mesh.Send(hostAddr, LaneControl, []byte("beat"))
		select {
		case <-names.messages[node]:
			return true
		case <-names.messages[1-node]:
		case <-time.After(10 * time.Millisecond):
		}
		return false
	}
	eventually(t, "the other node is reached", func() bool { return reaches(0) && names.answerer(t, pool) != hostAddr })
	names.at.Store(1)
	eventually(t, "the name's own node is reached", func() bool { return reaches(1) && names.answerer(t, pool) == hostAddr })
}

func TestAConnectionByAnAliasStays(t *testing.T) {
	t.Parallel()
	names, security := newNameServer(t)
	pool := newPool(t, security)
	names.answerer(t, pool)
	for _, down := range []bool{false, true} {
		names.down.Store(down)
		before := names.lookUps.Load()
		eventually(t, "the name is looked up", func() bool { return names.answerer(t, pool) != "" && names.lookUps.Load() > before })
	}
	if names.answerer(t, pool); len(names.nodes[0].conns()) != 1 {
		t.Errorf("it dialled %d times", len(names.nodes[0].conns()))
	}
}
