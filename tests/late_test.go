package tests

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

var consentInAnswer = regexp.MustCompile(`"yes":"([^"]+)"`)

// agree asks what a request would remove, and returns it with the consent.
func (n *node) agree(method, path string) string {
	n.t.Helper()
	return path + "&" + n.consentTo(method, path, "")
}

func (n *node) consentTo(method, path, body string) string {
	n.t.Helper()
	question, _ := n.send(method, path, body)
	check(n.t, question.is(http.StatusConflict, `"yes"`))
	return "yes=" + consentInAnswer.FindStringSubmatch(question.text)[1]
}

// sendAgreed asks again if the consent has lapsed, as it does when a range splits or changes its leader.
func (n *node) sendAgreed(method, path string) (answer outcome) {
	n.t.Helper()
	eventually(n.t, "a consent that holds", func() error {
		answer, _ = n.send(method, n.agree(method, path), "")
		return expect(answer.is(http.StatusConflict) != nil, "%v", answer)
	})
	return answer
}

func TestAnHTTPDeleteThatWasHeldUpTakesNoLaterWrite(t *testing.T) {
	c := startCluster(t, setup{})
	u := customer{c, "u", 1000}
	const path = "/v1/points?meter=u&to=now"
	for _, repeated := range []bool{false, true} {
		u.write(0, 4)
		heldUp := c.nodes[0].agree(http.MethodDelete, path)
		if repeated {
			check(t, c.nodes[1].sendAgreed(http.MethodDelete, path).is(http.StatusNoContent))
			check(t, u.has(c.db))
		}
		u.write(0, 4)
		answer, _ := c.nodes[0].send(http.MethodDelete, heldUp, "")
		check(t, answer.is(http.StatusConflict, "nothing has changed"))
		check(t, u.has(c.db, 0, 1, 2, 3))
	}
}

func TestAnHTTPRetentionThatWasHeldUpUndoesNothing(t *testing.T) {
	c := startCluster(t, setup{})
	u, n := customer{c, "u", 1000}, c.nodes[0]
	const path = "/v1/retention?period=1h"
	for _, meanwhile := range []func(){
		func() { check(t, c.db.SetRetention(t.Context(), 0)) },
		func() { u.write(0, 4) },
	} {
		heldUp := n.agree(http.MethodPut, path)
		meanwhile()
		answer, _ := n.send(http.MethodPut, heldUp, "")
		check(t, answer.is(http.StatusConflict, "nothing has changed"))
		check(t, n.get("/v1/retention").is(http.StatusOK, "off"))
	}
	check(t, u.has(c.db, 0, 1, 2, 3))
}

// The count of old points cannot decide this, as it goes by one machine's clock.
func TestAShorterRetentionAlwaysNeedsConsent(t *testing.T) {
	c := startCluster(t, setup{})
	answer, _ := c.nodes[0].send(http.MethodPut, "/v1/retention?period=7d", "")
	check(t, answer.is(http.StatusConflict, `"points":0`))
	check(t, c.command("retention", "7d").is(1, "nothing has changed"))
	check(t, c.command("retention", "7d", "--yes").is(0))
	check(t, c.command("retention", "6d").is(1, "nothing has changed"))
	check(t, c.command("retention", "8d").is(0, "retention: 8d"))
}

func TestAWriteThatLayAtAPausedNodeUndoesNoCorrection(t *testing.T) {
	// A proxy may keep the connection open after its caller has gone.
	for name, closes := range map[string]bool{"sender gone": true, "left unread": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, setup{})
			n := c.nodes[4]
			line := func(meter, value int) string {
				return fmt.Sprintf("p,feeder=1,meter=%d kw=%d 1767225600\n", meter, value)
			}
			const meters = 20
			var first, corrections string
			for meter := range meters {
				first, corrections = first+line(meter, 0), corrections+line(meter, 2)
			}
			check(t, n.post(first).is(http.StatusNoContent))
			n.pause()
			eventually(t, "the signal to take hold", func() error {
				answer, err := (&http.Client{Timeout: 300 * time.Millisecond}).Get(n.url("/ping"))
				if err == nil {
					return errors.Join(errors.New("it still answers"), answer.Body.Close())
				}
				return nil
			})
			var senders []*net.TCPConn
			for meter := range meters {
				conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", n.addr)
				check(t, err)
				defer conn.Close()
				body := line(meter, 1)
				_, err = fmt.Fprintf(conn, "POST /api/v2/write?precision=s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", n.addr, len(body), body)
				check(t, err)
				if senders = append(senders, conn.(*net.TCPConn)); closes {
					check(t, senders[meter].CloseWrite())
				}
			}
			eventually(t, "the corrections", func() error { return c.nodes[0].post(corrections).is(http.StatusNoContent) })
			if !closes {
				time.Sleep(3500 * time.Millisecond)
			}
			n.resume()
			for _, sender := range senders {
				answer, err := http.ReadResponse(bufio.NewReader(sender), nil)
				check(t, err)
				check(t, answer.Body.Close())
				check(t, expect(answer.StatusCode == http.StatusServiceUnavailable, "a late write got %s", answer.Status))
			}
			rows := c.db.Query(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}})
			corrected := 0
			for rows.Next() {
				if rows.Columns().Values[0] == 2 {
					corrected++
				}
			}
			check(t, rows.Err())
			check(t, expect(corrected == meters, "%d of %d corrections stand", corrected, meters))
		})
	}
}

// Its bytes are those of a new write, which must win. See journal/bugs/late-http-write.md.
func TestAWriteThatAProxyHeldUpCountsFromItsArrival(t *testing.T) {
	c := startCluster(t, setup{})
	n := c.nodes[0]
	held, deliver, delivered := make(chan struct{}), make(chan struct{}), make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		close(held)
		<-deliver
		n.post(string(body))
		close(delivered)
	}))
	defer proxy.Close()
	ctx, giveUp := context.WithCancel(t.Context())
	go func() { <-held; giveUp() }()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, proxy.URL, strings.NewReader("p,feeder=1,meter=1 kw=1111 1767225600"))
	check(t, err)
	answer, err := proxy.Client().Do(request)
	if err == nil {
		t.Fatal("the proxy answered", answer.Body.Close())
	}
	corrected := n.post("p,feeder=1,meter=1 kw=2222 1767225600")
	close(deliver)
	<-delivered
	check(t, corrected.is(http.StatusNoContent))
	after := n.get("/v1/points?feeder=1")
	check(t, after.is(http.StatusOK, "1111"))

	// With nothing more on its way, a correction stands.
	check(t, n.post("p,feeder=1,meter=1 kw=2222 1767225600").is(http.StatusNoContent))
	check(t, n.get("/v1/points?feeder=1").is(http.StatusOK, "2222"))
}

func TestAFarDeadlineIsNoLimit(t *testing.T) {
	c := startCluster(t, setup{})
	db, err := client.New(client.Config{Addrs: addrs(c.nodes), Timeout: math.MaxInt64, Patience: math.MaxInt64})
	check(t, err)
	defer db.Close()
	far, cancel := context.WithDeadline(t.Context(), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC))
	defer cancel()
	u, all := customer{c, "u", 1000}, client.Query{Meters: []string{"u"}}
	for _, ctx := range []context.Context{t.Context(), far} {
		check(t, db.Write(ctx, []client.Point{u.point(0)}))
		check(t, db.Query(ctx, all).Drain())
		check(t, db.Delete(ctx, all))
		_, err := db.Status(ctx)
		check(t, err)
	}
}
