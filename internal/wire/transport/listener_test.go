package transport

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

func TestHandshakesBeyondCapacityAreDroppedButPeersGetIn(t *testing.T) {
	gate, security, messages := admission.NewGate(), testTLS(), make(chan []byte, 1)
	n := startNode(t, ServerConfig{Security: security, Gate: gate, Calls: echo, Messages: func(m []byte) { messages <- m }})
	var turns []*admission.Turn
	for range runtime.GOMAXPROCS(0) {
		turns = append(turns, gate.Enter(flow.Small))
	}
	for range flow.Few + 1 {
		gate.Go(flow.Handshake, admission.JobFunc(func(*admission.Turn) {}))
	}
	time.Sleep(3 * flow.QueueTarget)

	if _, err := call(t.Context(), newPool(t, security), n.addr, read, nil); !errors.Is(err, ErrNotSent) || errors.Is(err, ErrDenied) {
		t.Errorf("a client's handshake: %v", err)
	}
	refused, accepted := gate.Refused(flow.Handshake), len(n.conns())
	newMesh(t, security, nil).Send(n.addr, LaneControl, nil)
	eventually(t, "the peer to dial", func() bool { return len(n.conns()) > accepted })
	time.Sleep(flow.Late)
	for _, turn := range turns {
		turn.Leave()
	}
	if receive(t, messages); refused == 0 || gate.Refused(flow.Handshake) != refused {
		t.Errorf("%d handshakes were refused before the peer's, and %d after", refused, gate.Refused(flow.Handshake))
	}
	// A handshake that kept its turn would stop those after it.
	for range 2 * runtime.GOMAXPROCS(0) {
		mustEcho(t, newPool(t, security), n.addr, read)
	}
}
