package transport

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

// webSender speaks HTTP on one connection.
type webSender struct {
	t    *testing.T
	conn net.Conn
	in   *bufio.Reader
}

func newWebSender(t *testing.T, security Security, addr string) webSender {
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn = security.secure(conn, addr, "")
	return webSender{t, conn, bufio.NewReader(conn)}
}

func (s webSender) want(status int, request, headers, body string) (retryAfter string, closes bool) {
	s.t.Helper()
	_, err := fmt.Fprintf(s.conn, "%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", request, headers, len(body), body)
	must(s.t, err)
	response, err := http.ReadResponse(s.in, nil)
	must(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if refused := status != http.StatusOK; err != nil || response.StatusCode != status || refused != strings.Contains(string(text), "busy") {
		s.t.Errorf("%s: %s %s %v", request, response.Status, text, err)
	}
	return response.Header.Get("Retry-After"), response.Close
}

// shunning shuns those who ask for it.
type shunning struct {
	Refuser
	handled, unread atomic.Int64
}

func always() bool { return true }

func (s *shunning) CountUnread(bool) { s.unread.Add(1) }

func (s *shunning) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	bans := &r.Context().Value(connKey{}).(*webConn).server.shunned
	bans.mu.Lock()
	bans.shortest = time.Hour
	bans.mu.Unlock()
	for i := 0; i < 100_000 && strings.HasPrefix(r.URL.RawQuery, "flood"); i++ {
		Shun(r, r.Method == http.MethodPost, always)
	}
	s.handled.Add(1)
}

func TestAShunnedSenderIsRefusedUnreadAndNobodyElse(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		api := new(shunning)
		n, handled := startNode(t, ServerConfig{Security: security, Calls: echo, HTTP: api}), &api.handled
		const ok, busy, alice, bob = http.StatusOK, http.StatusServiceUnavailable, "Authorization: Token a\r\n", "Authorization: Token b\r\n"
		var senders []webSender
		fresh := func() webSender {
			senders = append(senders, newWebSender(t, security, n.addr))
			return senders[len(senders)-1]
		}
		earlier := fresh()
		earlier.want(ok, "GET /v1/points", alice, "")
		fresh().want(ok, "GET /v1/points?flood", alice, "")
		fresh().want(ok, "POST /write?flood", bob, "")

		reader, writer, before := fresh(), fresh(), handled.Load()
		for range 3 {
			if retryAfter, _ := reader.want(busy, "GET /v1/points", alice, ""); retryAfter == "" {
				t.Error("no time to try again")
			}
			// Its body looks like more requests.
			if retryAfter, _ := writer.want(busy, "POST /write", bob+"User-Agent: influxdb-client-js/1\r\n", strings.Repeat("GET /health HTTP/1.1\r\n\r\n", 9000)); retryAfter != "" {
				t.Error("a client that misreads the time to try again was given one")
			}
		}
		if _, closes := fresh().want(busy, "GET /v1/summary", alice+"Connection: close\r\n", ""); !closes || handled.Load() != before {
			t.Errorf("%d refusals reached the handler, or a connection was kept against its sender's wish", handled.Load()-before)
		}
		if api.unread.Load() != 7 {
			t.Errorf("%d of 7 refusals were counted", api.unread.Load())
		}
		reader.want(ok, "POST /write", alice, "x")
		writer.want(ok, "GET /v1/points", bob, "")
		earlier.want(ok, "GET /v1/points", alice, "")
		fresh().want(ok, "GET /v1/points?meter=1", alice, "")
		fresh().want(ok, "GET /health", alice, "")
		for _, s := range senders {
			s.conn.Close()
		}
		eventually(t, "no connection to be counted", func() bool { return n.connections.Load() == 0 })
		mustEcho(t, newPool(t, security), n.addr, read)
	})
}

func TestTokensInTheURLAreShunnedApart(t *testing.T) {
	n := startNode(t, ServerConfig{HTTP: new(shunning)})
	fresh := func() webSender { return newWebSender(t, Security{}, n.addr) }
	fresh().want(http.StatusOK, "POST /write?flood&p=alice", "", "")
	fresh().want(http.StatusServiceUnavailable, "POST /write?p=alice&db=x", "", "")
	fresh().want(http.StatusOK, "POST /write?rp=alice&p=bob", "", "")
}

func TestTheBodyOfAPipelinedRequestIsNotTakenForARequest(t *testing.T) {
	n := startNode(t, ServerConfig{HTTP: new(shunning)})
	s := newWebSender(t, Security{}, n.addr)
	const head = "POST /write%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
	_, err := fmt.Fprintf(s.conn, head+head, "?flood", 0, "", len(fmt.Sprintf(head, "", 0)))
	must(t, err)
	first, err := http.ReadResponse(s.in, nil)
	must(t, err)
	must(t, first.Body.Close())
	s.want(http.StatusOK, "POST /write", "", "")
}

func TestOnlyNewConnectionsEarnPromptRefusals(t *testing.T) {
	s := shunned{bans: map[flooder]*ban{{}: {until: now() + time.Hour, enough: always}}}
	prompt := 0
	for i := range 5 * promptPerConnection {
		if _, is := s.has(flooder{}, i == 10 || i == 20); is {
			prompt++
		}
	}
	if prompt != 2*promptPerConnection {
		t.Errorf("%d refusals were prompt", prompt)
	}
}

// If the two disagreed on where a request ends, a body could pass for a request.
func FuzzAGlanceAgreesWithNetHTTP(f *testing.F) {
	for _, headers := range []string{
		"", "Content-Length: 3\r\n", "content-length:\t10 \r\nAuthorization: x\r\n", "Content-Length: 3\r\nContent-Length: 4\r\n", "Content-Length: +3\r\n",
		"Transfer-Encoding: chunked\r\n", "A: b\nContent-Length: 9\r\n", "Content-Length: 3\r\n 4\r\n", "A: b\n\nContent-Length: 3\r\n", "Connection: close\r\nContent-Length: 3\r\n",
		"Authorization: x\r\nAuthorization: y\r\nContent-Length: 3\r\n",
	} {
		f.Add([]byte("POST /write HTTP/1.1\r\nHost: h\r\n" + headers + "\r\nabc"))
		f.Add([]byte("GET /v1/points?meter=1 HTTP/1.0\r\n" + headers + "\r\n"))
	}
	f.Fuzz(func(t *testing.T, start []byte) {
		g, plain := glanceAt(start)
		if !plain {
			return
		}
		in := bufio.NewReaderSize(bytes.NewReader(start), len(start))
		r, err := http.ReadRequest(in)
		if err != nil {
			return // it would have been refused too
		}
		if r.ContentLength != int64(in.Buffered()+g.unread) || r.Close && !g.closes || g.writes != (r.Method == http.MethodPost) || g.token != tokenOf(r) || g.byMeter != NamesMeters(r) {
			t.Errorf("%+v, where net/http has %+v and %d bytes of its body", g, r, in.Buffered())
		}
	})
}

func TestABanLastsWhileItsOwnRefusalsAreMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flooding, light, enough := flooder{token: 1}, flooder{token: 2}, true
		s := shunned{shortest: flow.Late, cost: admission.RefusalGap, bans: map[flooder]*ban{}}
		for _, from := range []flooder{flooding, light} {
			s.bans[from] = &ban{until: now() + s.shortest, enough: func() bool { return enough }}
			s.bans[from].refusals.Spend(now(), 0, -time.Hour) // a bubble's clock is before the zero value's
		}
		refuses := func(from flooder) bool { has, _ := s.has(from, false); return has }
		for i := range 1000 {
			if time.Sleep(time.Millisecond); !refuses(flooding) || i%50 == 0 && refuses(light) != (i < 100) {
				t.Fatalf("after %d ms, the wrong sender is refused", i)
			}
		}
		if enough = false; refuses(flooding) {
			t.Error("a request is refused while its door has room")
		}
		enough = true
		if time.Sleep(time.Second); refuses(flooding) {
			t.Error("the ban outlasts the flood")
		}
	})
}
