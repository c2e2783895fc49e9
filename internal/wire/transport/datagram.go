package transport

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"
)

// Over TCP nearly every small message draws a bare acknowledgement, which costs both ends as much
// as the message. So the control lane, whose messages may be lost, late or doubled anyway, sends
// sealed datagrams where they are known to arrive. Their key goes over the lane's connection and
// dies with it, so credentials, revocation and the cluster's identity are all settled there.
const (
	// A ticket is an id and a key. It follows ticketMark, which stands where a message's length would.
	idBytes, ticketBytes = 8, idBytes + 32
	ticketMark           = 1<<32 - 1
	// A datagram is an id, a counter, and the message sealed with AES-GCM. An empty message is a probe.
	datagramHeaderBytes = idBytes + 8
	// maxDatagramMessage fits in the smallest packet that IPv6 allows.
	maxDatagramMessage = 1200

	// The receiver writes these bytes back on the connection.
	ticketTaken, probeHeard, probeHeardAfterGap, lossSeen = 'T', 'P', 'G', 'L'
	// A lost message is sent again only by a timer, so one loss turns datagrams off, for longer each time.
	minBackOff, maxBackOff = 10 * time.Second, 5 * time.Minute
	// probeEvery spaces out probes, which go unanswered for good behind some firewalls. They go on
	// while datagrams are in use, since a receiver that gets none at all sees no gap.
	probeEvery = time.Second
	// A probe costs three packets. While all messages are short, missed heartbeats show that loss sooner, so retestEvery is enough.
	retestEvery = 5 * time.Second
	// A node whose datagrams pass while its connections do not would seem well, and could send no entry. So
	// after probeEvery, and at least streak datagrams, a message goes by the connection. It has ackPatience to be acknowledged.
	streak, ackPatience = 4, 300 * time.Millisecond
)

func sealerOf(ticket []byte) cipher.AEAD {
	block, _ := aes.NewCipher(ticket[idBytes:]) // fails only for a key of the wrong size
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

// nonceOf ends in the counter, which no key uses twice.
func nonceOf(datagram []byte) []byte { return datagram[datagramHeaderBytes-12 : datagramHeaderBytes] }

// shortcut is the sending side of one connection's datagrams.
type shortcut struct {
	conn   *net.UDPConn
	stream *socket
	ticket []byte
	sealer cipher.AEAD

	mu       sync.Mutex
	direct   *direct
	counter  uint64
	room     []byte
	parts    [1][]byte
	proven   bool
	probedAt time.Time
	backOff  backOff
	// retesting means that the latest probe was sent while proven, and has had no answer yet.
	retesting bool
	// sentLong means that a message has been too long for a datagram since then.
	sentLong bool
	// The connection was last used at streamAt, and so many datagrams ago. It is checked once after that.
	streamAt time.Time
	since    int
	checked  bool
}

// backOff is how long a link that has lost a datagram keeps to its connection.
type backOff struct {
	length time.Duration
	until  time.Time
}

func (b *backOff) noteLoss(now time.Time) {
	if now.Sub(b.until) > maxBackOff {
		b.length = 0
	}
	b.length = min(max(2*b.length, minBackOff), maxBackOff)
	b.until = now.Add(b.length)
}

func newShortcut(stream *socket) (*shortcut, error) {
	tcp, ok := stream.RemoteAddr().(*net.TCPAddr)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(tcp.AddrPort()))
	if err != nil {
		return nil, err
	}
	raw, _ := conn.SyscallConn() // fails only for nil
	ticket := make([]byte, ticketBytes)
	_, _ = rand.Read(ticket) // never fails
	return &shortcut{conn: conn, stream: stream, ticket: ticket, sealer: sealerOf(ticket), direct: newDirect(raw), probedAt: time.Now()}, nil
}

// usable reports whether a message should go as a datagram. After one that must be sure
// to arrive, none does until a probe has, since datagrams may be what was being lost.
func (s *shortcut) usable(message []byte, sure bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if !s.checked && now.Sub(s.streamAt) > ackPatience {
		s.checked, sure = true, sure || s.stream.awaitsAck()
	}
	unanswered := s.retesting && now.Sub(s.probedAt) > ackPatience
	s.proven, s.since = s.proven && !sure && !unanswered, s.since+1
	s.sentLong = s.sentLong || len(message) > maxDatagramMessage
	if s.proven && len(message) > 0 && len(message) <= maxDatagramMessage && (s.since <= streak || now.Sub(s.streamAt) < probeEvery) {
		return true
	}
	if s.since = 0; s.checked {
		s.streamAt, s.checked = now, false
	}
	return false
}

// send never blocks. A failure is a loss like any other.
func (s *shortcut) send(message []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counter++
	header := binary.BigEndian.AppendUint64(append(s.room[:0], s.ticket[:idBytes]...), s.counter)
	s.room = s.sealer.Seal(header, nonceOf(header), message, nil)
	s.parts[0] = s.room
	if _, err := s.direct.write(s.parts[:], true); err != nil {
		s.proven = false
	}
}

// probeIfDue comes before a message goes by the connection, which must have taken all those before.
func (s *shortcut) probeIfDue() {
	s.mu.Lock()
	every := probeEvery
	if s.proven && !s.sentLong {
		every = retestEvery
	}
	due := time.Since(s.probedAt) >= every && (s.proven || time.Now().After(s.backOff.until) && !s.stream.awaitsAck())
	if due {
		s.probedAt, s.retesting, s.sentLong = time.Now(), s.proven, false
	}
	s.mu.Unlock()
	if due {
		s.send(nil)
	}
}

// heard takes a byte that the receiver has written back.
func (s *shortcut) heard(what byte) {
	if what == ticketTaken {
		s.send(nil)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Reports that were under way when the back-off began neither end it nor lengthen it.
	if now := time.Now(); now.After(s.backOff.until) {
		// A gap before a probe is no news if datagrams had already been given up.
		s.proven, s.retesting = what == probeHeard || what == probeHeardAfterGap && !s.retesting, false
		if !s.proven {
			s.backOff.noteLoss(now)
		}
	}
}

// tickets is the receiving side of all connections' datagrams.
type tickets struct {
	byID sync.Map // of *ticket
}

type ticket struct {
	sealer cipher.AEAD
	// These ask the connection's writer to answer a probe, or to report a gap in the counters.
	probed, probedAfterGap, lost chan struct{}
	// seen has a bit for each of the counters up to highest. Only the socket's reader uses them.
	highest, seen uint64
}

// take honours a ticket until done is closed.
func (t *tickets) take(data []byte, conn *wire, done <-chan struct{}) {
	id := binary.BigEndian.Uint64(data)
	taken := &ticket{sealer: sealerOf(data), probed: make(chan struct{}, 1), probedAfterGap: make(chan struct{}, 1), lost: make(chan struct{}, 1)}
	if _, clash := t.byID.LoadOrStore(id, taken); clash {
		return
	}
	defer t.byID.Delete(id)
	for answer := []byte{ticketTaken}; ; {
		if _, err := conn.Write(answer); err != nil {
			return
		}
		select {
		case <-taken.probed:
			answer[0] = probeHeard
		case <-taken.probedAfterGap:
			answer[0] = probeHeardAfterGap
		case <-taken.lost:
			answer[0] = lossSeen
		case <-done:
			return
		}
	}
}

// open returns a datagram's message, or nil for a probe and for all that is forged, damaged or replayed.
func (t *tickets) open(datagram []byte) []byte {
	if len(datagram) < datagramHeaderBytes {
		return nil
	}
	found, ok := t.byID.Load(binary.BigEndian.Uint64(datagram))
	if !ok {
		return nil
	}
	from := found.(*ticket)
	message, err := from.sealer.Open(nil, nonceOf(datagram), datagram[datagramHeaderBytes:], nil)
	counter, next := binary.BigEndian.Uint64(datagram[idBytes:]), from.highest+1
	if err != nil || !from.isNew(counter) {
		return nil
	}
	switch probe, gap := len(message) == 0, counter > next; {
	case probe && gap:
		nudge(from.probedAfterGap)
	case probe:
		nudge(from.probed)
	case gap:
		nudge(from.lost)
	}
	return message
}

func nudge(waiter chan<- struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}

func (t *ticket) isNew(counter uint64) bool {
	if counter > t.highest {
		t.highest, t.seen = counter, t.seen<<(counter-t.highest)
	}
	bit := uint64(1) << (t.highest - counter) // zero if it is too old to tell
	fresh := bit != 0 && t.seen&bit == 0
	t.seen |= bit
	return fresh
}

// ServeDatagrams delivers the peer messages that come to the UDP port with the number
// of the server's own, until the server is closed. Call it before Serve. Without it they all come by TCP.
func (s *Server) ServeDatagrams(conn *net.UDPConn) {
	_ = conn.SetReadBuffer(4 << 20) // the system may allow less
	raw, _ := conn.SyscallConn()    // fails only for nil
	context.AfterFunc(s.ctx, func() { _ = conn.Close() })
	s.upgraded.Go(func() {
		socket, room := newDirect(raw), make([]byte, 2*maxDatagramMessage)
		for {
			n, err := socket.read(room)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if message := s.tickets.open(room[:n]); len(message) > 0 {
				s.config.Messages(message)
			}
		}
	})
}
