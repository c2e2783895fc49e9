package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/lineproto"
	"meterline/internal/wire/auth"
)

// takeAllCores returns once every turn is the test's.
func takeAllCores(g *gateway) (release func()) {
	var turns []*admission.Turn
	for range runtime.GOMAXPROCS(0) {
		turns = append(turns, g.config.Gate.Enter(flow.Small))
	}
	return func() {
		for _, turn := range turns {
			turn.Leave()
		}
	}
}

// flood keeps a class's door as far behind as a flood would, until the test ends.
func flood(g *gateway, class flow.Class) {
	ctx, stop := context.WithCancel(g.t.Context())
	var senders sync.WaitGroup
	g.t.Cleanup(func() { stop(); senders.Wait() })
	lane := flow.Lane{Sender: auth.NameIn(ctx)}
	if class == flow.Write {
		lane.Part = collectorOf(&http.Request{RemoteAddr: "127.0.0.1:1"})
	}
	for range 1000 {
		senders.Go(func() {
			if pass, err := g.doors[class].Enter(ctx, admission.Visit{Lane: lane}, time.Now().Add(time.Hour)); err == nil {
				defer pass.End()
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					pass.Renew()
				}
			}
		})
	}
	for _, parked := g.doors[class].State(); parked < 800; _, parked = g.doors[class].State() {
		time.Sleep(time.Millisecond)
	}
}

func TestTheDoorRefusesBeforeTheBodyAndOnlyTheClassThatIsBehind(t *testing.T) {
	l := defaultLimits
	l.patience = time.Second
	g := newGateway(t, l, answering(1, nil))
	flood(g, flow.Write)
	release := takeAllCores(g)
	response, err := http.ReadResponse(bufio.NewReader(g.stall("POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99\r\nExpect: 100-continue\r\n\r\n")), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != 503 || response.Header.Get("Retry-After") == "" {
		t.Errorf("a write got %s and %v", response.Status, response.Header)
	}
	time.AfterFunc(flow.Late, release)
	if r := g.do("GET", "/v1/points?meter=1", "", ""); r.status != 200 {
		t.Errorf("a query got %d", r.status)
	}
}

func TestTheDoorShutsWhileTheClusterIsBehind(t *testing.T) {
	l := defaultLimits
	l.patience = time.Second
	g := newGateway(t, l, answering(1, nil))
	flood(g, flow.Write)
	if w, q := g.do("POST", "/write", "", goodLine), g.do("GET", "/v1/points?meter=1", "", ""); w.status != 503 || q.status != 200 || g.saved.Load() != 0 {
		t.Errorf("a write got %d and a query %d", w.status, q.status)
	}
}

func TestNothingIsDoneForAReaderWhoHasGone(t *testing.T) {
	g := newGateway(t, defaultLimits, func(a *API) {
		a.query = func(context.Context, client.Query) export.Rows {
			t.Error("the query was run")
			return new(scriptedRows)
		}
	})
	flood(g, flow.Small)
	reader := g.stall("GET /v1/points?meter=1&last=1h HTTP/1.1\r\nHost: localhost\r\n\r\n")
	g.awaitRequests(g.queries, 1)
	reader.Close()
	g.awaitRequests(g.queries, 0)
	if r := g.do("POST", "/write", "", goodLine); r.status != 204 {
		t.Errorf("a write beside the flood got %d", r.status)
	}
}

func TestStalledPeersHoldNoTurn(t *testing.T) {
	g := newGateway(t, defaultLimits, answering(1<<30, nil))
	if _, err := g.stall("GET /v1/points?meter=1 HTTP/1.1\r\nHost: localhost\r\n\r\n").Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	g.stall("POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Encoding: gzip\r\nContent-Length: 999\r\n\r\n" + zipped(goodLine))
	g.awaitAdmitted(g.writes)
	taken := make(chan func())
	go func() { taken <- takeAllCores(g) }()
	select {
	case release := <-taken:
		release()
	case <-time.After(10 * time.Second):
		t.Error("a core is held by a request that only waits")
	}
}

func TestWideQueriesLeaveMemoryForOthers(t *testing.T) {
	g := newGateway(t, defaultLimits, func(a *API) {
		answering(1000, nil)(a)
		a.queries.limit, a.limits.patience = 4*queryMemory, time.Hour
	})
	for i, want := range []string{"200", "200", "200", "503"} {
		if line, _ := bufio.NewReader(g.stall("GET /v1/points?feeder=1 HTTP/1.1\r\nHost: localhost\r\n\r\n")).ReadString('\n'); !strings.Contains(line, want) {
			t.Errorf("wide query %d: %s", i, line)
		}
	}
	if r := g.do("GET", "/v1/points?feeder=1&last=1h", "", ""); r.status != 200 {
		t.Errorf("a feeder's hour beside them: %d", r.status)
	}
}

func TestBadLinesEndWithTheirSender(t *testing.T) {
	parts := 0
	ctx, cancel := context.WithCancel(t.Context())
	g := newGateway(t, defaultLimits, func(a *API) {
		a.save = func(context.Context, *client.Batch) error { parts++; cancel(); return nil }
	})
	parser := new(lineproto.Parser)
	lease := g.writes.lease()
	defer lease.release()
	if err := g.saveInParts(ctx, parser, &lines{text: []byte(strings.Repeat("x\n", 1e6))}, lease, 1<<20, time.Now().Add(time.Second)); err == nil || parts != 1 || parser.LinesRead() > 1e5 {
		t.Errorf("%d lines were read in %d parts: %v", parser.LinesRead(), parts, err)
	}
}

func TestClassOf(t *testing.T) {
	for query, want := range map[string]flow.Class{
		"meter=1&last=1d": flow.Small, "meter=1,2&latest=true": flow.Small, "meter=1&last=90d": flow.Scan, "meter=1": flow.Scan, "feeder=1&last=1h": flow.Scan,
		"feeder=1": flow.Bulk, "feeder=1&last=1d": flow.Bulk, "feeder=1..900&last=1h": flow.Bulk, "all=true&last=1m": flow.Bulk, "meter=1,2": flow.Bulk,
	} {
		if p, err := new(API).points(query, nil); err != nil || p.class != want {
			t.Errorf("%s is of class %v, not %v: %v", query, p.class, want, err)
		}
	}
}

func TestALineOfManyLongChannelsIsChargedForItsPoints(t *testing.T) {
	var line strings.Builder
	line.WriteString(strings.Repeat("m", 500) + ",meter=1 f=1")
	for field := range 7000 {
		fmt.Fprintf(&line, ",f%d=1", field)
	}
	var charged atomic.Int64
	g := newGateway(t, defaultLimits, func(a *API) {
		a.save = func(context.Context, *client.Batch) error { charged.Store(a.writes.bytes.Load()); return nil }
	})
	if r := g.do("POST", "/write", "", line.String()+" 1767225600000000000\n"); r.status != 204 || charged.Load() < 7000*500 {
		t.Errorf("%d bytes were charged: %d %s", charged.Load(), r.status, r.body)
	}
}

func TestSendersWhoTryAgainAtOnceAreRefusedSeldom(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	g := newGateway(t, defaultLimits, func(a *API) { a.queries.limit = 1 })
	all := g.queries.lease()
	defer all.release()
	_ = all.grow(1) // the first always has room
	var refused atomic.Int64
	var senders sync.WaitGroup
	began := time.Now()
	for range 16 {
		senders.Go(func() {
			for time.Since(began) < time.Second {
				if g.do("GET", "/v1/points?meter=1", "", "").status == 503 {
					refused.Add(1)
				}
			}
		})
	}
	senders.Wait()
	if most := int64((time.Since(began) + flow.Silence) / (admission.RefusalGap / 2)); refused.Load() == 0 || refused.Load() > most {
		t.Errorf("%d refusals, where there was time for %d", refused.Load(), most)
	}
}

func TestWhatAQueryMustKeepIsChargedToThePool(t *testing.T) {
	var used atomic.Int64
	g := newGateway(t, defaultLimits, func(a *API) {
		a.query = func(ctx context.Context, _ client.Query) export.Rows {
			err := admission.Charge(ctx, queryMemory)
			used.Store(a.queries.bytes.Load())
			return &scriptedRows{1, err}
		}
	})
	if r := g.do("GET", "/v1/points?all=true", "", ""); r.status != 200 || used.Load() != 2*queryMemory {
		t.Errorf("got %d, with %d bytes in use", r.status, used.Load())
	}
}
