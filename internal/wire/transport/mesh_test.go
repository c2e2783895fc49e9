package transport

import (
	"bytes"
	"net"
	"testing"
)

func inbox(t *testing.T, security Security) (ServerConfig, <-chan []byte) {
	messages := make(chan []byte)
	return ServerConfig{Security: security, Calls: echo, Messages: func(m []byte) {
		select {
		case messages <- m:
		case <-t.Context().Done():
		}
	}}, messages
}

// Senders that write for themselves must neither block nor reorder when the socket fills.
// The socket must not stay full for peerSilence.
//
//stage:deadlines
func TestPushKeepsOrderPastAFullSocket(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		const messages = 1000
		release, received := make(chan struct{}), make(chan []byte, messages)
		n := startNode(t, ServerConfig{Security: security, Messages: func(message []byte) {
			if received <- message; len(message) == 1 {
				<-release
			}
		}})
		mesh := NewMesh(security, nil)
		defer mesh.Close()
		mesh.Queue(n.addr, LaneBulk, []byte{0}).Do()
		receive(t, received)
		for i := range messages {
			mesh.Queue(n.addr, LaneBulk, noise()[i:][:20_000]).Do()
		}
		close(release)
		for i := range messages {
			if !bytes.Equal(receive(t, received), noise()[i:][:20_000]) {
				t.Fatalf("message %d is not the one that was sent", i)
			}
		}
	})
}

func TestMessagesArriveInOrder(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		config, messages := inbox(t, security)
		n, mesh := startNode(t, config), newMesh(t, security, nil)
		var sent [][]byte
		for i := range 3000 {
			sent = append(sent, noise()[i:][:i*i%(3*smallestBuffer)])
		}
		sent = append(sent, noise()[:MaxFrameBytes], nil)
		mesh.Send(n.addr, LaneBulk, noise()) // too large
		for _, message := range sent {
			mesh.Send(n.addr, LaneBulk, message)
		}
		for i, want := range sent {
			if got := receive(t, messages); !bytes.Equal(got, want) {
				t.Fatalf("message %d has %d bytes, want %d", i, len(got), len(want))
			}
		}
		if mesh.Dropped() != 1 {
			t.Errorf("dropped %d", mesh.Dropped())
		}
		eventually(t, "the queue to be given back", func() bool { return queued(mesh, LaneBulk) == 0 })
	})
}

func queued(mesh *Mesh, lane Lane) int {
	mesh.mu.Lock()
	defer mesh.mu.Unlock()
	return mesh.laneBytes[lane]
}

func TestBlockedPeersHoldUpNoOtherPeerOrLane(t *testing.T) {
	t.Parallel()
	mesh, small := newMesh(t, Security{}, nil), make(chan []byte, 1)
	config := ServerConfig{Messages: func(m []byte) {
		if len(m) > 1 {
			<-t.Context().Done()
			return
		}
		small <- m
	}}
	var blocked *node
	for range 6 {
		blocked = startNode(t, config)
		for range 100 {
			mesh.Send(blocked.addr, LaneBulk, noise()[:1<<20])
		}
	}
	if got := queued(mesh, LaneBulk); got > maxLaneBytes || mesh.Dropped() == 0 {
		t.Errorf("%d bytes are queued and %d messages dropped", got, mesh.Dropped())
	}
	mesh.Send(blocked.addr, LaneControl, nil)
	receive(t, small)
	mesh.Send(startNode(t, config).addr, LaneBulk, nil)
	receive(t, small)
}

func TestMeshReportsAStoppedPeerAndFindsItAgain(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		config, messages := inbox(t, security)
		n, down := startNode(t, config), make(chan string, 1)
		mesh := newMesh(t, security, func(addr string) { down <- addr })
		mesh.Send(n.addr, LaneControl, nil)
		receive(t, messages)
		n.stop()
		if addr := receive(t, down); addr != n.addr { // with nothing being sent
			t.Errorf("%s was reported", addr)
		}
		startNodeAt(t, n.addr, config)
		mesh.Send(n.addr, LaneControl, nil)
		receive(t, messages)
	})
}

func TestAPeerThatOnlyHangsUpIsNotReportedAsStopped(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		config, messages := inbox(t, security)
		n := startNode(t, config)
		mesh := newMesh(t, security, func(string) { t.Error("a live peer was reported as stopped") })
		mesh.Send(n.addr, LaneControl, nil)
		receive(t, messages)
		must(t, n.conns()[0].(*net.TCPConn).SetLinger(0))
		must(t, n.conns()[0].Close())
		eventually(t, "a new connection", func() bool { return len(n.conns()) > 1 || t.Failed() })
		mesh.Send(n.addr, LaneControl, nil)
		receive(t, messages)
		mesh.Close()
	})
}

func TestIdleLinksRetire(t *testing.T) {
	config, messages := inbox(t, Security{})
	n := startNode(t, config)
	mesh := newMesh(t, Security{}, func(string) { t.Error("an idle peer was reported down") })
	mesh.idleTimeout = redialPause
	for range 2 {
		mesh.Send(n.addr, LaneControl, nil)
		receive(t, messages)
		eventually(t, "the connection to close", func() bool { return n.connections.Load() == 0 })
	}
}
