package transport

import (
	"errors"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

// busyNode has TLS, and all of its cores are taken.
type busyNode struct {
	*node
	t        *testing.T
	security Security
	messages chan []byte
	turns    []*admission.Turn
}

func startBusyNode(t *testing.T, maxConnections int) *busyNode {
	b, gate := &busyNode{t: t, security: testTLS(), messages: make(chan []byte, 1)}, admission.NewGate()
	b.node = startNode(t, ServerConfig{Security: b.security, Gate: gate, MaxConnections: maxConnections, Calls: echo, Messages: func(m []byte) { b.messages <- m }})
	for range runtime.GOMAXPROCS(0) {
		b.turns = append(b.turns, gate.Enter(flow.Small))
	}
	return b
}

// crowd adds handshakes from the test's own address. One that gets a core keeps it until release.
func (b *busyNode) crowd(size int) (release func()) {
	var crowd []*handshake
	for range size {
		crowd = append(crowd, b.handshakes.join(dialer{addr: netip.MustParseAddrPort(b.addr).Addr()}))
		b.config.Gate.Go(flow.Handshake, b.handshakes)
	}
	return func() {
		for _, each := range crowd {
			close(each.ended)
		}
	}
}

func (b *busyNode) awaitWaiting(count int) {
	eventually(b.t, "the client and the peer to wait", func() bool {
		b.handshakes.mu.Lock()
		defer b.handshakes.mu.Unlock()
		return b.handshakes.waiting >= count
	})
}

func TestNewHandshakesPassACrowdOfOldOnes(t *testing.T) {
	b, called := startBusyNode(t, 0), make(chan error, 1)
	release := b.crowd(flow.Few - 1)
	go func() { called <- b.security.Probe(t.Context(), b.addr) }()
	newMesh(t, b.security, nil).Send(b.addr, LaneControl, nil)
	b.awaitWaiting(flow.Few + 1)
	b.turns[0].Leave()
	must(t, <-called)
	receive(t, b.messages)
	release()
	// A handshake that kept its turn would stop those after it.
	for range 2 * runtime.GOMAXPROCS(0) {
		mustEcho(t, newPool(t, b.security), b.addr, read)
	}
}

func TestAHandshakeThatACrowdPushesOutIsDroppedButNotAPeers(t *testing.T) {
	b, called := startBusyNode(t, 4*flow.Few), make(chan error, 1)
	pool := newPool(t, b.security)
	go func() {
		_, err := call(t.Context(), pool, b.addr, read, nil)
		called <- err
	}()
	newMesh(t, b.security, nil).Send(b.addr, LaneControl, nil)
	b.awaitWaiting(2)
	b.crowd(2*flow.Few - 1)()
	if err := <-called; !errors.Is(err, ErrNotSent) || errors.Is(err, ErrDenied) {
		t.Errorf("a client's handshake: %v", err)
	}
	b.turns[0].Leave()
	if receive(t, b.messages); b.config.Gate.Refused(flow.Handshake) != 1 {
		t.Errorf("%d handshakes were refused", b.config.Gate.Refused(flow.Handshake))
	}
}

func TestAFloodOfHandshakesHoldsUpOnlyItsOwnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = time.Millisecond
		gate := admission.NewGate()
		// The test is the one core, since a gate that is full looks at the real network.
		for range runtime.GOMAXPROCS(0) {
			gate.Enter(flow.Small)
		}
		h, flooder, collector := newHandshakes(gate, 1<<20), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
		var ignored [][]netip.Addr
		h.ignore = func(from []netip.Addr) { ignored = append(ignored, slices.Clone(from)) }
		var all sync.WaitGroup
		open := func(from netip.Addr, every, longest time.Duration) {
			for range 4 * time.Second / every {
				time.Sleep(every)
				all.Go(func() {
					came := time.Now()
					turn := h.await(dialer{addr: from})
					if waited := time.Since(came); waited > longest || turn == nil && waited < longestInLine {
						t.Errorf("a handshake from %s waited %v; dropped: %t", from, waited, turn == nil)
					}
					if turn != nil {
						time.Sleep(cost)
						close(turn.ended)
					}
				})
			}
		}
		all.Go(func() {
			for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(cost / 4) {
				h.Run(nil)
			}
		})
		all.Go(func() { open(collector, 50*cost, 3*cost) })
		open(flooder, cost/4, longestInLine)
		during := h.crowded()
		if all.Wait(); !during || h.crowded() || len(h.lines) > 0 {
			t.Errorf("crowded: %t, and afterwards %t, with %d lines left", during, h.crowded(), len(h.lines))
		}
		if !slices.EqualFunc(ignored, [][]netip.Addr{{flooder}, {}}, slices.Equal) {
			t.Errorf("the dials that were ignored, in turn: %v", ignored)
		}
	})
}
