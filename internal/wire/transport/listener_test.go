package transport

import (
	"runtime"
	"testing"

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
