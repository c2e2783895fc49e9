package transport

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

// A refusal through net/http costs a tenth of a small read, so at ten times capacity the cores would do little else. A sender whose
// requests are being refused is therefore shunned until its door has room again: its requests are answered by their first bytes,
// for little more than the system calls. The connection stays open, since a new one costs several refusals, and with TLS dozens.

const (
	// The only brake on a sender who tries again at once is to keep its request for shunnedWait. But one who does not wait for answers
	// then opens more connections, which is dearer. So each of those earns promptPerConnection answers at once, up to mostPrompt.
	// While handshakes pile up, few new connections get this far, and all answers are prompt.
	shunnedWait, promptPerConnection, mostPrompt = time.Second, 1000, 100_000
	// maxShunnedBody is the most that is read only to be dropped.
	maxShunnedBody = 4 << 20
	maxShunned     = 4096
)

// flooder is an address and a token, and whether it is their writes or their reads that are too many.
type flooder struct {
	addr   netip.Addr
	token  uint64
	writes bool
}

// tokenOf hashes both places where a request can have its token.
func tokenOf(r *http.Request) uint64 {
	return hashToken([]byte(r.Header.Get("Authorization")), []byte(r.RequestURI))
}

func hashToken(authorization, target []byte) uint64 {
	_, query, _ := bytes.Cut(target, []byte("?"))
	for parameter := range bytes.SplitSeq(query, []byte("&")) {
		if bytes.HasPrefix(parameter, []byte("p=")) {
			return xxhash.Sum64(authorization) + xxhash.Sum64(parameter)
		}
	}
	return xxhash.Sum64(authorization)
}

type shunned struct {
	mu    sync.Mutex
	until map[flooder]time.Duration
	// last is the latest of those.
	last   time.Duration
	prompt int
	// refusals counts those of both kinds. While they are few, nobody is shunned.
	refusals flow.Pace
}

// Shun has the server refuse requests like this one for a while, unread. A connection whose last request was let in is spared.
// It reports false if such a request cannot be told by its first bytes.
func Shun(r *http.Request, writes bool, length time.Duration) (can bool) {
	c, served := r.Context().Value(connKey{}).(*webConn)
	begins := func(prefix string) bool { return strings.HasPrefix(r.Method+" "+r.RequestURI, prefix) }
	if !served || r.ContentLength < 0 || r.ContentLength > maxShunnedBody || r.Header.Get("Expect") != "" || !writes && !slices.ContainsFunc(readStarts, begins) {
		return false
	}
	c.spared = false
	s, from := &c.server.shunned, flooder{c.sock.holding.addr, tokenOf(r), writes}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.tooMany() {
		return true
	}
	if until, known := s.until[from]; known || len(s.until) < maxShunned {
		s.until[from] = max(until, now()+length)
		s.last = max(s.last, s.until[from])
	} else {
		maps.DeleteFunc(s.until, func(_ flooder, until time.Duration) bool { return until <= now() })
	}
	return true
}

// tooMany notes a refusal.
func (s *shunned) tooMany() bool {
	at := now()
	s.refusals.Spend(at, admission.RefusalCost(), flow.Late)
	return s.refusals.Next() > at
}

func (s *shunned) any() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now() < s.last
}

// has also reports whether the answer is to be prompt.
func (s *shunned) has(from flooder, newConnection bool) (has, prompt bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now() >= s.until[from] {
		return false, false
	}
	if s.tooMany(); newConnection {
		s.prompt = min(s.prompt+promptPerConnection, mostPrompt)
	}
	prompt, s.prompt = s.prompt > 0, max(s.prompt-1, 0)
	return true, prompt
}

// sheds reports whether start begins a request of a shunned sender, which it has then answered.
func (c *webConn) sheds(start []byte) (shed bool, err error) {
	if c.spared || !c.server.shunned.any() {
		return false, nil
	}
	g, plain := glanceAt(start)
	if !plain {
		return false, nil
	}
	has, prompt := c.server.shunned.has(flooder{c.sock.holding.addr, g.token, g.writes}, !c.used)
	if !has {
		return false, nil
	}
	if c.server.idle.putFirst(c.sock); !prompt && !c.server.handshakes.crowded() {
		select {
		case <-time.After(shunnedWait):
		case <-c.server.ctx.Done():
		}
	}
	if refuser, ok := c.server.config.HTTP.(Refuser); ok {
		refuser.CountUnread(g.writes)
	}
	if err = c.SetDeadline(time.Now().Add(httpIdleTimeout)); err == nil && g.unread > 0 {
		err = c.discard(g.unread)
	}
	if err == nil {
		_, err = c.Write(shunnedAnswers[g.manner])
	}
	if err == nil && g.closes {
		err = io.EOF
	}
	return true, err
}

func (c *webConn) discard(bytes int) error {
	scratch := borrow(64 << 10)
	defer scratch.release()
	for bytes > 0 {
		n, err := c.Conn.Read(scratch.bytes[:min(bytes, len(scratch.bytes))])
		if bytes -= n; err != nil {
			return err
		}
	}
	return nil
}

// glance is all that a refusal needs of a request.
type glance struct {
	writes bool
	token  uint64
	// unread is the bytes of its body that have yet to be read.
	unread int
	manner
}

type manner struct{ closes, misreadsRetryAfter bool }

var (
	writeStarts = []string{"POST /write", "POST /api/v2/write", "POST /api/v3/write"}
	readStarts  = []string{"GET /v1/points", "GET /v1/summary"}
	lineEnd     = []byte("\r\n")
)

// glanceAt reports false unless start has the whole head of a read or a write, and nothing of a later
// request. It leaves to net/http all that is unusual, since the two must agree on where a request ends.
func glanceAt(start []byte) (g glance, plain bool) {
	line, rest, whole := bytes.Cut(start, lineEnd)
	begins := func(prefix string) bool { return bytes.HasPrefix(line, []byte(prefix)) }
	g.writes, g.closes = slices.ContainsFunc(writeStarts, begins), bytes.HasSuffix(line, []byte(" HTTP/1.0"))
	if !g.writes && !slices.ContainsFunc(readStarts, begins) || !g.closes && !bytes.HasSuffix(line, []byte(" HTTP/1.1")) {
		return g, false
	}
	target, authorization := line[:len(line)-len(" HTTP/1.1")], []byte(nil)
	for sized, named := false, false; whole && bytes.IndexByte(line, '\n') < 0; {
		if line, rest, whole = bytes.Cut(rest, lineEnd); whole && len(line) == 0 {
			g.unread, g.token = g.unread-len(rest), hashToken(authorization, target)
			return g, g.unread >= 0
		}
		name, value, isField := bytes.Cut(line, []byte(":"))
		is := func(text string) bool { return len(name) == len(text) && bytes.EqualFold(name, []byte(text)) }
		switch value = bytes.Trim(value, " \t"); {
		case !isField, bytes.ContainsAny(name, " \t"), is("Transfer-Encoding"), is("Expect"):
			return g, false
		case is("Content-Length"):
			length, err := strconv.ParseUint(string(value), 10, 32)
			if err != nil || sized || length > maxShunnedBody {
				return g, false
			}
			g.unread, sized = int(length), true
		case is("Authorization") && !named:
			authorization, named = value, true
		case is("Connection"):
			g.closes = g.closes || !bytes.EqualFold(value, []byte("keep-alive"))
		case is("User-Agent"):
			product, _, _ := bytes.Cut(value, []byte("/"))
			g.misreadsRetryAfter = slices.Contains(misreadRetryAfter, string(product))
		}
	}
	return g, false
}

var shunnedAnswers = func() map[manner][]byte {
	const message = "this node is busy: it has too many requests from this sender; try again, or try another node"
	body, answers := fmt.Sprintf(`{"code":"unavailable","message":%q,"error":%[1]q}`+"\n", message), map[manner][]byte{}
	for closes, connection := range map[bool]string{false: "", true: "Connection: close\r\n"} {
		for misreads, retryAfter := range map[bool]string{false: "Retry-After: 1\r\n", true: ""} {
			answers[manner{closes, misreads}] = fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json; charset=utf-8\r\nCache-Control: no-store\r\nContent-Length: %d\r\n%s%s\r\n%s",
				len(body), connection, retryAfter, body)
		}
	}
	return answers
}()
