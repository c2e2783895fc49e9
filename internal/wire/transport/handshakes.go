package transport

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

// A sender can open connections faster than any server can shake hands, and a handshake does not say whether a read or a write
// will follow. So addresses take turns, and a flood holds up no other. Of one address the newest goes first, since a flood soon
// has no need of its older ones. To close one may fail a write, so an address with a long line has its further dials ignored by
// the kernel. That costs nothing here, and its own kernel repeats them. journal/handshake-floods.md has the ways that lost.

const (
	// peerProtocol is offered in the handshakes of peers, and never chosen. It proves nothing, and gains only a line of its own.
	peerProtocol = "meterline-peer"
	// longestInLine leaves a collector that waits 5 s the time to have its write saved.
	longestInLine = 3 * time.Second
	// A long line holds back its address's dials once it has stood for holdBackAfter. The kernel's filter has room for mostIgnored.
	holdBackAfter, mostIgnored = 10 * time.Millisecond, 64
	// Each handshake runs up a debt of about ten times its cost, or thirty if it finds many waiting, and time pays that off.
	// They are a crowd while it is over crowdedAt.
	handshakeDebt, crowdedAt, mostDebt = 5 * time.Millisecond, time.Second, 2 * time.Second
)

// handshakes gives TLS handshakes their turns at the cores, from the client's hello to the first answer.
type handshakes struct {
	gate *admission.Gate
	// While more than room wait, a long line loses its oldest for each that joins.
	room int

	mu    sync.Mutex
	lines map[dialer]*list.List
	// rota has each dialer in lines once, the next first.
	rota    []dialer
	waiting int
	debt    flow.Pace
	// ignored is the addresses that are to dial no more until their lines are empty. ignore is told of each change.
	ignored []netip.Addr
	ignore  func([]netip.Addr)
	backlog
}

type dialer struct {
	addr netip.Addr
	peer bool
}

// handshake is one's place in line, and then its turn.
type handshake struct {
	// place is nil once it has left the line, and then granted says how.
	place   *list.Element
	granted chan bool
	ended   chan struct{}
	came    time.Duration
}

func newHandshakes(gate *admission.Gate, room int) *handshakes {
	return &handshakes{gate: gate, room: room, lines: map[dialer]*list.List{}, ignore: func([]netip.Addr) {}, backlog: backlog{length: func() int { return 0 }}}
}

// HandshakesPileUp takes a request's context, and reports whether new connections have lately been a burden to its Server.
func HandshakesPileUp(ctx context.Context) bool {
	c, served := ctx.Value(connKey{}).(*webConn)
	return served && c.server.handshakes.crowded()
}

func (h *handshakes) crowded() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.ignored) > 0 || now()+crowdedAt < h.debt.Next()
}

func (h *handshakes) inTurns(config *tls.Config) *tls.Config {
	config, choose := config.Clone(), config.GetConfigForClient
	config.NextProtos = []string{"http/1.1"}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (chosen *tls.Config, err error) {
		sock, came := hello.Conn.(*socket), now()
		turn := h.await(dialer{sock.holding.addr, slices.Contains(hello.SupportedProtos, peerProtocol)})
		if sock.turn.Store(turn); turn == nil || now()-came > flow.Late && sock.hungUp() {
			// An alert would read as a verdict on the credentials, and the client would not try again.
			h.gate.Refuse(flow.Handshake)
			_ = sock.Close()
			return nil, ErrOverloaded
		}
		if choose != nil {
			chosen, err = choose(hello)
		}
		return chosen, err
	}
	return config
}

// await returns a turn that the caller must end, or nil if the handshake is to be dropped.
func (h *handshakes) await(from dialer) *handshake {
	s := h.join(from)
	h.gate.Go(flow.Handshake, h)
	defer time.AfterFunc(longestInLine, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if s.place != nil {
			h.decide(h.lines[from], s.place, false)
		}
	}).Stop()
	if <-s.granted {
		return s
	}
	return nil
}

func (h *handshakes) join(from dialer) *handshake {
	debt := handshakeDebt / time.Duration(runtime.GOMAXPROCS(0))
	h.mu.Lock()
	defer h.mu.Unlock()
	line := h.lines[from]
	if line == nil {
		line = list.New()
		h.lines[from], h.rota = line, append(h.rota, from)
	}
	if h.waiting >= h.room && line.Len() > flow.Few {
		h.decide(line, line.Front(), false)
	}
	if !from.peer && line.Len() > flow.Few && now()-line.Front().Value.(*handshake).came > holdBackAfter {
		h.holdBack(from.addr)
	}
	s := &handshake{came: now(), granted: make(chan bool, 1), ended: make(chan struct{})}
	if s.place, h.waiting = line.PushBack(s), h.waiting+1; h.waiting > flow.Few {
		debt *= 3
	}
	h.debt.Spend(now(), debt, mostDebt)
	return s
}

func (h *handshakes) decide(line *list.List, place *list.Element, granted bool) *handshake {
	s := line.Remove(place).(*handshake)
	s.place, h.waiting = nil, h.waiting-1
	s.granted <- granted
	return s
}

// Run implements admission.Job. It lends its core to the handshake whose turn it is, which need not be the one that asked.
func (h *handshakes) Run(*admission.Turn) {
	if s := h.next(); s != nil {
		<-s.ended
	}
}

func (h *handshakes) next() (s *handshake) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for s == nil && len(h.rota) > 0 {
		from := h.rota[0]
		line := h.lines[from]
		if h.rota = h.rota[1:]; line.Len() > 0 {
			s = h.decide(line, line.Back(), true)
		}
		if line.Len() > 0 {
			h.rota = append(h.rota, from)
		} else {
			h.forget(from)
		}
	}
	return s
}

func (h *handshakes) holdBack(addr netip.Addr) {
	if len(h.ignored) < mostIgnored && !slices.Contains(h.ignored, addr) {
		h.ignored = append(h.ignored, addr)
		h.tellKernel()
	}
}

func (h *handshakes) forget(from dialer) {
	delete(h.lines, from)
	if at := slices.Index(h.ignored, from.addr); at >= 0 && !from.peer {
		h.ignored = slices.Delete(h.ignored, at, at+1)
		h.tellKernel()
		h.debt.Spend(now(), mostDebt, mostDebt) // the dials that were held back are still to come
	}
}

// guard lets long lines hold back their addresses' dials to a listener. Where the system cannot, such lines only grow.
func (h *handshakes) guard(listener net.Listener) {
	if system, ok := listener.(syscall.Conn); ok {
		raw, _ := system.SyscallConn() // fails only for nil
		h.mu.Lock()
		defer h.mu.Unlock()
		h.ignore = func(from []netip.Addr) { _ = raw.Control(func(fd uintptr) { _ = ignoreDials(int(fd), from) }) }
		h.length = func() (waiting int) {
			_ = raw.Control(func(fd uintptr) { waiting = unaccepted(int(fd)) }) // a closed listener has none
			return waiting
		}
	}
}

func (s *socket) hungUp() bool {
	gone := s.direct != nil // which stands if it is closed
	s.control(func(fd int) { gone = senderOn(fd).Gone })
	return gone
}

// leaveTurn ends the turn of a handshake, which always goes on to write or to close.
func (s *socket) leaveTurn() {
	if s.turn.Load() == nil {
		return
	}
	if turn := s.turn.Swap(nil); turn != nil {
		close(turn.ended)
	}
}
