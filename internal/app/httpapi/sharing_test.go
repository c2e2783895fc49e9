package httpapi

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

func TestOneLargeUploadLeavesRoomForSmallWrites(t *testing.T) {
	g := newGateway(t, defaultLimits, func(a *API) { a.writes.limit = 2 << 20 })
	g.stall("POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9000000\r\n\r\n" + strings.Repeat("#", 5<<20))
	for deadline := time.Now().Add(10 * time.Second); g.writes.bytes.Load() <= g.writes.limit; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the upload was not let in")
		}
	}
	if r := g.do("POST", "/write", "", goodLine); r.status != 204 {
		t.Errorf("a small write: %d %s", r.status, r.body)
	}
}

func TestAListOfMetersThatNeedsMoreThanAllTheMemoryIsRefused(t *testing.T) {
	g := newGateway(t, defaultLimits, func(a *API) {
		answering(1, nil)(a)
		a.queries.limit = 4 * queryMemory
	})
	for lines, want := range map[int]int{100_000: 200, 300_000: 413} {
		response, err := http.Post(g.url+"/v1/points", "text/plain", strings.NewReader(strings.Repeat("7\n", lines)))
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%d lines: %s", lines, response.Status)
		}
		g.awaitRequests(g.queries, 0)
	}
}

func TestStalledScrapersGiveTheMetricsPageBack(t *testing.T) {
	l := defaultLimits
	l.slowPeer = 200 * time.Millisecond
	g := newGateway(t, l, nil)
	conn := g.stall("")
	_ = conn.SetReadBuffer(4 << 10)
	_ = conn.SetWriteDeadline(time.Now().Add(20 * time.Second))
	var err error
	for err == nil {
		_, err = conn.Write([]byte(strings.Repeat("GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n", 1000)))
	}
	if strings.Contains(err.Error(), "timeout") {
		t.Error("a reader that takes nothing keeps its connection")
	}
}

func TestOpenRoutesRefuseOtherOriginsAndHosts(t *testing.T) {
	g := newGateway(t, defaultLimits, nil)
	for _, path := range []string{"/health", "/ready", "/ping"} {
		for _, headers := range []string{"Host: other.example", "Host: localhost\r\nSec-Fetch-Site: cross-site", "Host: localhost\r\nOrigin: https://other.example"} {
			if line, _ := bufio.NewReader(g.stall("GET " + path + " HTTP/1.1\r\n" + headers + "\r\n\r\n")).ReadString('\n'); !strings.Contains(line, "403") {
				t.Errorf("%s with %q: %s", path, headers, line)
			}
		}
	}
}

// A reader can have the whole of one total, and ask for the next, before the first has given its memory back.
func TestATotalWaitsForTheMemoryOfTheOneBeforeIt(t *testing.T) {
	g := newGateway(t, defaultLimits, func(a *API) { a.queries.limit = int64(admission.MinBudget.HTTPQueries()) })
	const total = queryMemory + totalOverhead
	first, second, reply := g.queries.lease(), g.queries.lease(), httptest.NewRecorder()
	defer second.release()
	if !g.admit(t.Context(), reply, first, visit{class: flow.Scan, memory: total}) {
		t.Fatal(reply.Body)
	}
	ended := make(chan bool, 1)
	go func() { ended <- g.admit(t.Context(), reply, second, visit{class: flow.Scan, memory: total}) }()
	for g.queries.waiting.Load() == 0 && len(ended) == 0 {
		time.Sleep(time.Millisecond)
	}
	if first.release(); !<-ended {
		t.Fatal(reply.Body)
	}
	third := g.queries.lease()
	defer third.release()
	if g.admit(t.Context(), reply, third, visit{class: flow.Scan, memory: total}) || reply.Code != http.StatusServiceUnavailable {
		t.Errorf("a total beside one that does not end got %d", reply.Code)
	}
}
