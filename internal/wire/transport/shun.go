package transport

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"meterline/internal/base/flow"
)

// A refusal on a new connection costs net/http several times what the system calls do, and with TLS a handshake too. So an
// address that floods is shunned for a moment: its new connections get no goroutine, and are refused by their first bytes.

const (
	// shunnedWait is how long such a connection is kept, which is all that slows a sender who tries again at once.
	shunnedWait = 3 * time.Second
	maxShunned  = 4096
)

// flooder is an address, and whether it is its writes or its reads that are too many.
type flooder struct {
	addr   netip.Addr
	writes bool
}

type shunned struct {
	mu    sync.Mutex
	until map[flooder]time.Duration
}

type serverKey struct{}

// Shun has the server refuse new connections like the request's for a while. The request's own ends with its answer, unless a new one would take a handshake.
func Shun(w http.ResponseWriter, r *http.Request, writes bool, length time.Duration) {
	s, served := r.Context().Value(serverKey{}).(*Server)
	if !served {
		return
	}
	if r.TLS == nil {
		w.Header().Set("Connection", "close")
	}
	from := flooder{r.Context().Value(socketKey{}).(*socket).holding.addr, writes}
	s.shunned.mu.Lock()
	defer s.shunned.mu.Unlock()
	if until, known := s.shunned.until[from]; known || len(s.shunned.until) < maxShunned {
		s.shunned.until[from] = max(until, now()+length)
	} else {
		maps.DeleteFunc(s.shunned.until, func(_ flooder, until time.Duration) bool { return until <= now() })
	}
}

func (s *shunned) has(addr netip.Addr) (reads, writes bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now() < s.until[flooder{addr, false}], now() < s.until[flooder{addr, true}]
}

// sheds reports whether it has taken a new connection in order to refuse it.
func (s *Server) sheds(sock *socket) bool {
	reads, writes := s.shunned.has(sock.holding.addr)
	if !reads && !writes {
		return false
	}
	var room [2 << 10]byte
	start := sock.receiveNow(room[:], unix.MSG_PEEK)
	begins := func(prefix string) bool { return bytes.HasPrefix(start, []byte(prefix)) }
	has := func(text string) bool { return bytes.Contains(start, []byte(text)) }
	var answer []byte
	switch security := s.config.Security; {
	case security.ListenTLS != nil:
		// A hello does not tell a write from a read, so it is refused only while some must be. Peers and Go clients ask for the name that all nodes have.
		if !s.config.Gate.Load(flow.Handshake).Congested || len(start) == 0 || security.DialTLS == nil || has(security.DialTLS.ServerName) {
			return false
		}
	case writes && slices.ContainsFunc(writeStarts, begins), reads && slices.ContainsFunc(readStarts, begins):
		if answer = shunnedAnswer; slices.ContainsFunc(misreadRetryAfter, has) {
			answer = bytes.Replace(answer, []byte(retryAfterLine), nil, 1)
		}
	default:
		return false
	}
	if s.connections.Load() > int64(s.config.MaxConnections)/8*7 {
		sock.refuse(answer)
		return true
	}
	s.idle.putFirst(sock)
	keep := context.AfterFunc(s.ctx, func() { _ = sock.Close() })
	time.AfterFunc(shunnedWait, func() {
		keep()
		s.idle.note(sock, http.StateClosed)
		sock.refuse(answer)
	})
	return true
}

func (s *socket) refuse(answer []byte) {
	if answer != nil {
		// Closing with bytes unread would reset the connection, and might take the answer with it.
		scratch := borrow(512 << 10)
		s.receiveNow(scratch.bytes, 0)
		scratch.release()
		_, _ = s.Conn.Write(answer) // it fits in any new socket's buffer, and the sender may have gone
	}
	_ = s.Close()
}

// receiveNow returns what has arrived, without waiting.
func (s *socket) receiveNow(room []byte, flags int) []byte {
	n := 0
	s.control(func(fd int) { n, _, _ = unix.Recvfrom(fd, room, flags|unix.MSG_DONTWAIT) })
	return room[:max(n, 0)]
}

const retryAfterLine = "Retry-After: 1\r\n"

var (
	writeStarts = []string{"POST /write", "POST /api/v2/write", "POST /api/v3/write"}
	readStarts  = []string{"GET /v1/points", "GET /v1/summary"}

	shunnedAnswer = func() []byte {
		const message = "this node is busy: it has far too many requests from this address; try again, or try another node"
		body := fmt.Sprintf(`{"code":"unavailable","message":%q,"error":%[1]q}`+"\n", message)
		return fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json; charset=utf-8\r\nContent-Length: %d\r\nConnection: close\r\n%s\r\n%s", len(body), retryAfterLine, body)
	}()
)
