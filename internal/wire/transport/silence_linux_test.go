package transport

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meterline/internal/base/format"
	"meterline/internal/lab/knownbug"
)

// deafen has the node's own sockets drop every packet, as in a partition, or stop doing so.
func deafen(t *testing.T, n *node, deaf bool) {
	verdict := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)}
	if deaf {
		verdict.K = 0
	}
	filter := func(fd int) {
		must(t, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &verdict}))
	}
	raw, err := n.Listener.(*net.TCPListener).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { filter(int(fd)) }))
	for _, conn := range n.conns() {
		newSocket(conn).control(filter)
	}
}

// TCP by itself retransmits about 0.2, 0.6, 1.4, 3, 6.5 and 13 s after a loss.
// So after a partition of 7 s it would stay silent for 6 s more.
//
//stage:deadlines
func TestMeshRecoversSoonAfterAPartition(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		config, messages := inbox(t, security)
		n := startNode(t, config)
		mesh := newMesh(t, security, func(string) { t.Error("silence was reported as a stopped process") })
		mesh.Send(n.addr, LaneControl, nil)
		receive(t, messages)

		deafen(t, n, true)
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
				mesh.Send(n.addr, LaneControl, nil)
			}
		}()
		select {
		case <-messages:
			t.Fatal("a message crossed the partition")
		case <-time.After(7200 * time.Millisecond):
		}
		deafen(t, n, false)
		healed := time.Now()
		receive(t, messages)
		t.Logf("recovered in %v", time.Since(healed))
		if time.Since(healed) > 2500*time.Millisecond {
			t.Error("too slow")
		}
		mesh.Close()
	})
}

func TestCallWithNoDeadlineOutlivesNoMachine(t *testing.T) {
	t.Parallel()
	n, _ := waitingNode(t, Security{})
	stream := startWaiting(t.Context(), t, newPool(t, Security{}), n.addr)
	deafen(t, n, true)
	failed := make(chan error)
	go func() {
		_, err := stream.Recv()
		failed <- err
	}()
	if err := receive(t, failed); !errors.Is(err, unix.ETIMEDOUT) {
		t.Error(err)
	}
}

func TestAnOlderClientWhoseMachineHasGoneStopsCounting(t *testing.T) {
	t.Parallel()
	member := speaking(NewMember(func(error) {}), format.Latest, nextVersion)
	member.Set("ours", lineOf(1))
	n, pool := startNode(t, ServerConfig{Calls: echo, Security: Security{Member: member}}), newPool(t, Security{})
	if mustEcho(t, pool, n.addr, write); len(n.OlderClients()) != 1 {
		t.Fatal("the client does not count")
	}
	deafen(t, n, true)
	for end := time.Now().Add(time.Minute); len(n.OlderClients()) > 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("it still counts")
		}
	}
}

func loseConnection(t *testing.T, n *node, pool *Pool) {
	conns := n.conns()
	old, stale := conns[len(conns)-1], pool.hosts[n.addr].main.out.wire
	// The client misses the reset that closing sends.
	drop := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	stale.socket.control(func(fd int) { must(t, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, drop)) })
	must(t, errors.Join(old.(*net.TCPConn).SetLinger(0), old.Close()))
	time.Sleep(250 * time.Millisecond)
	stale.socket.control(func(fd int) { must(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)) })
}

func TestAWriteIsNotSentOnAConnectionThatAPowerLossEnded(t *testing.T) {
	n, pool := startNode(t, ServerConfig{Calls: echo}), newPool(t, Security{})
	mustEcho(t, pool, n.addr, write)
	loseConnection(t, n, pool)
	_, err := call(t.Context(), pool, n.addr, write, nil)
	knownbug.Shows(t, err)
}

// A machine that loses power closes nothing. When it is back, or another has
// its address, the first packet on an old connection is answered by a reset.
func TestPooledConnectionsSurviveAPowerLoss(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		n := startNode(t, ServerConfig{Security: security, Calls: echo})
		for _, method := range []uint8{read, write} {
			pool := newPool(t, security)
			mustEcho(t, pool, n.addr, method)
			conns := n.conns()
			loseConnection(t, n, pool)
			// Nobody can tell whether the write ran, so it is left to its caller, who has the retry table.
			if method == write {
				if _, err := call(t.Context(), pool, n.addr, method, nil); err == nil || errors.Is(err, ErrNotSent) {
					t.Errorf("a write on the old connection ended with %v", err)
				}
			}
			mustEcho(t, pool, n.addr, method)
			if len(n.conns()) != len(conns)+1 {
				t.Error("the old connection was not replaced")
			}
		}
	})
}

// Otherwise the node would seem well, and be given leads, though it could send no entry.
//
//stage:deadlines
func TestDatagramsStopWhenTheirConnectionDoes(t *testing.T) {
	t.Parallel()
	p, mesh := newDatagramPath(t, Security{}), newMesh(t, Security{}, nil)
	p.prove(t, mesh)
	deafen(t, p.node, true)
	began := time.Now()
	for heardAt := began; time.Since(heardAt) < probeEvery; {
		mesh.Send(p.addr, LaneDatagram, []byte("well"))
		select {
		case <-p.messages:
			if heardAt = time.Now(); heardAt.Sub(began) > probeEvery+peerSilence {
				t.Fatal("datagrams went on")
			}
			time.Sleep(20 * time.Millisecond)
		case <-time.After(20 * time.Millisecond):
		}
	}
}
