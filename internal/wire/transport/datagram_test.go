package transport

import (
	"bytes"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"meterline/internal/lab/testport"
)

// datagramPath is a node whose UDP port is a relay that the test controls.
type datagramPath struct {
	*node
	messages <-chan []byte
	// seen has the datagrams that carry messages, and inner is where the node really takes them.
	seen    chan []byte
	inner   net.Conn
	blocked atomic.Bool
	// lossy drops every other datagram.
	lossy atomic.Bool
}

func newDatagramPath(t *testing.T, security Security) *datagramPath {
	config, messages := inbox(t, security)
	p := &datagramPath{node: startNodeAt(t, testport.Reserve(t), config), messages: messages, seen: make(chan []byte, 1000)}
	outer, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(p.addr)))
	must(t, err)
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	p.ServeDatagrams(socket)
	p.inner, err = net.Dial("udp", socket.LocalAddr().String())
	must(t, err)
	t.Cleanup(func() { _, _ = outer.Close(), p.inner.Close() })
	go func() {
		for room, odd := make([]byte, 2000), false; ; odd = !odd {
			n, err := outer.Read(room)
			if err != nil {
				return
			}
			// This is settled first, since a test may unblock the path once it has seen the datagram.
			passes := !p.blocked.Load() && (odd || !p.lossy.Load())
			if n > datagramHeaderBytes+16 {
				p.seen <- bytes.Clone(room[:n])
			}
			if passes {
				_, _ = p.inner.Write(room[:n])
			}
		}
	}()
	return p
}

// prove sends until a message has gone as a datagram, and returns that datagram.
func (p *datagramPath) prove(t *testing.T, mesh *Mesh) []byte {
	for began := time.Now(); len(p.seen) == 0; time.Sleep(5 * time.Millisecond) {
		mesh.Send(p.addr, LaneDatagram, []byte("a secret"))
		if string(receive(t, p.messages)) != "a secret" || time.Since(began) > patience {
			t.Fatal("no datagram brought the message")
		}
	}
	return <-p.seen
}

func TestOnlyFreshSealedDatagramsOfALiveConnectionAreDelivered(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		p, mesh, other := newDatagramPath(t, security), newMesh(t, security, nil), newMesh(t, security, nil)
		replayed := p.prove(t, mesh)
		if p.prove(t, other); bytes.Contains(replayed, []byte("secret")) {
			t.Error("the message is in the clear")
		}
		p.blocked.Store(true)
		mesh.Send(p.addr, LaneDatagram, []byte("held back"))
		held := receive(t, p.seen)
		p.blocked.Store(false)
		deliverNone := func(datagrams ...[]byte) {
			for _, datagram := range datagrams {
				_, _ = p.inner.Write(datagram)
			}
			other.Send(p.addr, LaneDatagram, []byte("the end"))
			if got := string(receive(t, p.messages)); got != "the end" {
				t.Fatalf("%q was delivered", got)
			}
		}
		deliverNone(replayed, held[:5], held[:len(held)-1])
		for i := range held {
			damaged := bytes.Clone(held)
			damaged[i]++
			deliverNone(damaged)
		}
		mesh.Close()
		for count := 2; count > 1; time.Sleep(time.Millisecond) {
			count = 0
			p.tickets.byID.Range(func(any, any) bool { count++; return true })
		}
		deliverNone(held)
	})
}

func TestALinkWhoseDatagramsAreLostGoesBackToItsConnection(t *testing.T) {
	p, mesh := newDatagramPath(t, Security{}), newMesh(t, Security{}, nil)
	p.prove(t, mesh)
	p.blocked.Store(true)
	for _, lane := range []Lane{LaneControl, LaneDatagram, LaneDatagram} {
		mesh.Send(p.addr, lane, []byte("through"))
		receive(t, p.messages)
	}
	p.blocked.Store(false)
	p.prove(t, mesh)
}

func FuzzCountersAreTakenOnce(f *testing.F) {
	f.Add([]byte{1, 3, 2, 2, 200, 137, 136, 3, 200})
	f.Fuzz(func(t *testing.T, counters []byte) {
		var from ticket
		taken, highest := map[byte]bool{}, 0
		for _, counter := range counters {
			highest = max(highest, int(counter))
			if want := !taken[counter] && highest-int(counter) < 64; from.isNew(uint64(counter)) != want {
				t.Fatalf("counter %d of %v: want %t", counter, counters, want)
			}
			taken[counter] = true
		}
	})
}

func TestALinkThatLosesSomeDatagramsKeepsToItsConnection(t *testing.T) {
	p, mesh := newDatagramPath(t, Security{}), newMesh(t, Security{}, nil)
	p.prove(t, mesh)
	p.lossy.Store(true)
	lost := 0
	for began := time.Now(); time.Since(began) < 3*probeEvery && lost < 20; time.Sleep(5 * time.Millisecond) {
		mesh.Send(p.addr, LaneDatagram, []byte("a vote"))
		select {
		case <-p.messages:
		case <-time.After(200 * time.Millisecond):
			lost++
		}
	}
	if datagrams := len(p.seen); datagrams > 6 {
		t.Errorf("%d messages went as datagrams, and %d were lost or late", datagrams, lost)
	}
}

func TestEachLossSoonAfterAnotherKeepsDatagramsOffForLonger(t *testing.T) {
	var off backOff
	now := time.Now()
	for _, want := range []time.Duration{10 * time.Second, 20 * time.Second, 40 * time.Second, 80 * time.Second, 160 * time.Second, maxBackOff, maxBackOff} {
		if off.noteLoss(now); off.until.Sub(now) != want {
			t.Fatalf("off for %v, not %v", off.until.Sub(now), want)
		}
		now = off.until.Add(time.Second)
	}
	now = now.Add(maxBackOff)
	if off.noteLoss(now); off.until.Sub(now) != minBackOff {
		t.Errorf("after a long time with no loss, off for %v", off.until.Sub(now))
	}
}

// Long messages go by the connection, so the peer is never overdue, and no datagram arrives to show it a gap.
func TestLongMessagesHideNoLossOfAllDatagrams(t *testing.T) {
	p, mesh := newDatagramPath(t, Security{}), newMesh(t, Security{}, nil)
	p.prove(t, mesh)
	p.blocked.Store(true)
	for began := time.Now(); time.Since(began) < 5*probeEvery; {
		mesh.Send(p.addr, LaneDatagram, []byte("a vote"))
		mesh.Send(p.addr, LaneDatagram, make([]byte, maxDatagramMessage+1))
		if string(receive(t, p.messages)) == "a vote" {
			return
		}
		time.Sleep(ackPatience / 3)
	}
	t.Error("short messages still go as datagrams, though none arrives")
}

func TestAProbeHidesNoLossJustBeforeIt(t *testing.T) {
	p, mesh := newDatagramPath(t, Security{}), newMesh(t, Security{}, nil)
	p.prove(t, mesh)
	mesh.mu.Lock()
	s := mesh.links[linkKey{p.addr, LaneControl}].shortcut.Load()
	mesh.mu.Unlock()

	s.mu.Lock()
	s.counter++ // as if a datagram had been lost
	s.proven, s.probedAt = true, time.Time{}
	s.mu.Unlock()
	s.probeIfDue()
	backsOff := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.backOff.length > 0
	}
	for began := time.Now(); !backsOff(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("the link goes on with datagrams")
		}
	}
}
