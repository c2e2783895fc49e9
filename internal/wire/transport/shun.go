package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

// A refusal through net/http costs a tenth of a small read, so at ten times capacity the cores would do little else. A sender whose
// requests are being refused is therefore shunned: while enough of them wait at the door, the rest are answered by their first bytes,
// for little more than the system calls. The connection stays open, since a new one costs several refusals, and with TLS dozens.

const (
	// The only brake on a sender who tries again at once is to keep its request for shunnedWait. But one who does not wait for answers
	// then opens more connections, which is dearer. So each of those earns promptPerConnection answers at once, up to mostPrompt.
	// A pool that was opened before any was held earns none, or its sender would spend them all in a tight loop.
	// While handshakes pile up, few new connections get this far, and all answers are prompt.
	shunnedWait, promptPerConnection, mostPrompt = time.Second, 1000, 100_000
	// Held refusals are heldGap apart on each core, unless that would keep one for over longestHold.
	heldGap, longestHold = time.Millisecond, 3 * time.Second
	// maxShunnedBody is the most that is read only to be dropped.
	maxShunnedBody = 4 << 20
	maxShunned     = 4096
)

// flooder is an address and a token, and the kind of their requests that are too many.
type flooder struct {
	addr            netip.Addr
	token           uint64
	writes, byMeter bool
}

// NamesMeters tells the reads that are mostly small from the rest, so that a flood of one kind does not get the other refused.
func NamesMeters(r *http.Request) bool { return namesMeters([]byte(r.RequestURI)) }

func namesMeters(target []byte) bool { return bytes.Contains(target, []byte("meter=")) }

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
	// shortest is the least length of a ban.
	shortest time.Duration
	held     atomic.Int64

	mu   sync.Mutex
	bans map[flooder]*ban
	// last is when the latest of those ends.
	last   atomic.Int64
	prompt int
	// refusals counts those of both kinds. While they are few, nobody is shunned.
	refusals refusalRate
	// cost is admission.RefusalCost, which takes a lock of the runtime's.
	cost time.Duration
}

// ban lasts for as long as its own refusals are many.
type ban struct {
	until    time.Duration
	refusals refusalRate
	enough   func() bool
}

type refusalRate struct{ flow.Pace }

// tooMany notes a refusal.
func (r *refusalRate) tooMany(at, cost time.Duration) bool {
	r.Spend(at, cost, flow.MaxPause)
	return r.Next() > at
}

// Shun has the server refuse requests like this one unread, whenever enough reports true. A connection whose last request was let in is spared.
// It reports false if such a request cannot be told by its first bytes.
func Shun(r *http.Request, writes bool, enough func() bool) (can bool) {
	c, served := r.Context().Value(connKey{}).(*webConn)
	begins := func(prefix string) bool { return strings.HasPrefix(r.Method+" "+r.RequestURI, prefix) }
	if !served || r.ContentLength < 0 || r.ContentLength > maxShunnedBody || r.Header.Get("Expect") != "" || !writes && !slices.ContainsFunc(readStarts, begins) {
		return false
	}
	c.spared = false
	s, from := &c.server.shunned, flooder{c.sock.holding.addr, tokenOf(r), writes, NamesMeters(r)}
	s.mu.Lock()
	defer s.mu.Unlock()
	at := now()
	if s.cost = admission.RefusalCost(); !s.refusals.tooMany(at, s.cost) {
		return true
	}
	if len(s.bans) == maxShunned {
		maps.DeleteFunc(s.bans, func(_ flooder, b *ban) bool { return b.until <= at })
	}
	if s.bans[from] == nil && len(s.bans) < maxShunned {
		s.bans[from] = new(ban)
	}
	if b := s.bans[from]; b != nil {
		b.enough = enough
		s.extend(b, at+s.shortest)
	}
	return true
}

func (s *shunned) extend(b *ban, until time.Duration) {
	b.until = max(b.until, until)
	s.last.Store(max(s.last.Load(), int64(b.until)))
}

func (s *shunned) any() bool { return int64(now()) < s.last.Load() }

// has also reports whether the answer is to be prompt.
func (s *shunned) has(from flooder, newConnection bool) (has, prompt bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, b := now(), s.bans[from]
	if b == nil || at >= b.until || !b.enough() {
		return false, false
	}
	if s.refusals.tooMany(at, s.cost); b.refusals.tooMany(at, s.cost) {
		s.extend(b, b.refusals.Next()+s.shortest)
	}
	if newConnection {
		s.prompt = min(s.prompt+promptPerConnection, mostPrompt)
	}
	prompt, s.prompt = s.prompt > 0, max(s.prompt-1, 0)
	return true, prompt
}

// hold keeps a refusal back, and the longer the more are kept, so that thousands of connections cannot fill the cores either.
func (s *shunned) hold(ctx context.Context) {
	defer s.held.Add(-1)
	crowd := time.Duration(s.held.Add(1)) * heldGap / time.Duration(runtime.GOMAXPROCS(0))
	select {
	case <-time.After(min(max(shunnedWait, crowd), longestHold)):
	case <-ctx.Done():
	}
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
	has, prompt := c.server.shunned.has(flooder{c.sock.holding.addr, g.token, g.writes, g.byMeter}, !c.used && c.sock.provoked)
	if !has {
		return false, nil
	}
	if c.server.idle.putFirst(c.sock); !prompt && !c.server.handshakes.crowded() {
		c.server.shunned.hold(c.server.ctx)
	}
	c.server.stiles.refused.Pass(unreadCost)
	if refuser, ok := c.server.config.HTTP.(Refuser); ok {
		refuser.CountUnread(g.writes)
	}
	if err = c.idleAnew(); err == nil && g.unread > 0 {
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
	writes, byMeter bool
	token           uint64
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

func beginsWrite(start []byte) bool {
	return slices.ContainsFunc(writeStarts, func(prefix string) bool { return bytes.HasPrefix(start, []byte(prefix)) })
}

// glanceAt reports false unless start has the whole head of a read or a write, and nothing of a later
// request. It leaves to net/http all that is unusual, since the two must agree on where a request ends.
func glanceAt(start []byte) (g glance, plain bool) {
	line, rest, whole := bytes.Cut(start, lineEnd)
	begins := func(prefix string) bool { return bytes.HasPrefix(line, []byte(prefix)) }
	g.writes, g.closes = beginsWrite(line), bytes.HasSuffix(line, []byte(" HTTP/1.0"))
	if !g.writes && !slices.ContainsFunc(readStarts, begins) || !g.closes && !bytes.HasSuffix(line, []byte(" HTTP/1.1")) {
		return g, false
	}
	target, authorization := line[:len(line)-len(" HTTP/1.1")], []byte(nil)
	for sized, named := false, false; whole && bytes.IndexByte(line, '\n') < 0; {
		if line, rest, whole = bytes.Cut(rest, lineEnd); whole && len(line) == 0 {
			g.unread, g.token, g.byMeter = g.unread-len(rest), hashToken(authorization, target), namesMeters(target)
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
