package transport

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

func TestNewHandshakesPassACrowdOfOldOnes(t *testing.T) {
	gate, security, messages := admission.NewGate(), testTLS(), make(chan []byte, 1)
	n := startNode(t, ServerConfig{Security: security, Gate: gate, Calls: echo, Messages: func(m []byte) { messages <- m }})
	var turns []*admission.Turn
	for range runtime.GOMAXPROCS(0) {
		turns = append(turns, gate.Enter(flow.Small))
	}
	// The first of these to get the one free core keeps it, so only those that pass them all are served.
	passed := make(chan struct{})
	for range flow.Few - 1 {
		gate.Go(flow.Handshake, admission.JobFunc(func(*admission.Turn) { <-passed }))
	}
	called := make(chan error, 1)
	go func() { called <- security.Probe(t.Context(), n.addr) }()
	newMesh(t, security, nil).Send(n.addr, LaneControl, nil)
	eventually(t, "the client and the peer to wait", func() bool { return gate.Crowded(flow.Handshake) })
	turns[0].Leave()
	must(t, <-called)
	receive(t, messages)
	close(passed)
	for _, turn := range turns[1:] {
		turn.Leave()
	}
	// A handshake that kept its turn would stop those after it.
	for range 2 * runtime.GOMAXPROCS(0) {
		mustEcho(t, newPool(t, security), n.addr, read)
	}
}

func TestAHandshakeThatACrowdHasHeldUpIsDroppedButNotAPeers(t *testing.T) {
	gate, security, messages := admission.NewGate(), testTLS(), make(chan []byte, 1)
	n := startNode(t, ServerConfig{Security: security, Gate: gate, Calls: echo, Messages: func(m []byte) { messages <- m }})
	var turns []*admission.Turn
	for range runtime.GOMAXPROCS(0) {
		turns = append(turns, gate.Enter(flow.Small))
	}
	crowd := func(size int) {
		for range size {
			gate.Go(flow.Handshake, admission.JobFunc(func(*admission.Turn) {}))
		}
	}
	crowd(flow.Few - 1)
	called, pool := make(chan error, 1), newPool(t, security)
	go func() {
		_, err := call(t.Context(), pool, n.addr, read, nil)
		called <- err
	}()
	newMesh(t, security, nil).Send(n.addr, LaneControl, nil)
	eventually(t, "the client and the peer to wait", func() bool { return gate.Crowded(flow.Handshake) })
	time.Sleep(flow.MaxPause)
	crowd(2 * flow.Few)
	// The first of the later crowd are by now old enough to count.
	time.Sleep(3 * flow.QueueTarget)
	turns[0].Leave()
	if err := <-called; !errors.Is(err, ErrNotSent) || errors.Is(err, ErrDenied) {
		t.Errorf("a client's handshake: %v", err)
	}
	if receive(t, messages); gate.Refused(flow.Handshake) != 1 {
		t.Errorf("%d handshakes were refused", gate.Refused(flow.Handshake))
	}
	for _, turn := range turns[1:] {
		turn.Leave()
	}
}
