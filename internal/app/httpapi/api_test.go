package httpapi

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"meterline/client"
	"meterline/internal/cluster/setting"
	"meterline/internal/dataio/export"
)

// gateway is an API over a scripted cluster. Package cli tests it over a real one.
type gateway struct {
	*API
	t     *testing.T
	url   string
	saved atomic.Int64
}

func newGateway(t *testing.T, l limits, script func(*API)) *gateway {
	g := &gateway{t: t}
	g.API = newAPI(Config{Client: new(client.Client), Ready: func() bool { return false }, Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)}, l)
	g.info.Store(&client.Info{Cluster: "test", FeederTag: "feeder", MeterTag: "meter"})
	g.buckets = setting.NewCache(func(context.Context) (setting.Versioned[client.Buckets], error) {
		return setting.Versioned[client.Buckets]{Value: client.Buckets{Names: []string{"", "b", "d", "raw", "telegraf"}, AllOrgs: true}}, nil
	})
	g.ignoredTags = setting.NewCache(func(context.Context) (none setting.Versioned[[]string], _ error) { return none, nil })
	g.save = func(_ context.Context, b *client.Batch) error { g.saved.Add(int64(b.Len())); return nil }
	g.lane = func(*client.Query) uint64 { return 0 }
	if script != nil {
		script(g.API)
	}
	server := httptest.NewServer(g.API)
	g.url = server.URL
	t.Cleanup(func() {
		server.Close()
		for _, p := range []*pool{g.writes, g.queries, g.unread} {
			if requests, memory := p.requests.Load(), p.bytes.Load(); requests != 0 || memory != 0 {
				t.Errorf("%d requests and %d bytes were never released", requests, memory)
			}
		}
	})
	return g
}

type reply struct {
	status int
	header http.Header
	body   string
	err    error
}

func (g *gateway) do(method, path, encoding, body string) reply {
	request, _ := http.NewRequest(method, g.url+path, strings.NewReader(body))
	request.Header.Set("Content-Encoding", encoding)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		g.t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode >= 400 && !json.Valid(text) || response.StatusCode == 503 && response.Header.Get("Retry-After") == "" {
		g.t.Errorf("%s: a %d with %v and %q", path, response.StatusCode, response.Header, text)
	}
	return reply{response.StatusCode, response.Header, string(text), err}
}

// stall sends the start of a request, and then neither writes nor reads.
func (g *gateway) stall(start string) *net.TCPConn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(g.url, "http://"))
	if err != nil {
		g.t.Fatal(err)
	}
	g.t.Cleanup(func() { conn.Close() })
	fmt.Fprint(conn, start)
	return conn.(*net.TCPConn)
}

func (g *gateway) awaitRequests(p *pool, want int) {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		if requests := int(p.requests.Load()); requests == want {
			return
		} else if time.Now().After(deadline) {
			g.t.Fatalf("%d requests are in flight, not %d", requests, want)
		}
	}
}

func (g *gateway) awaitAdmitted(p *pool) {
	for deadline := time.Now().Add(10 * time.Second); p.bytes.Load() == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			g.t.Fatal("no request was admitted")
		}
	}
}

func zipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = io.WriteString(w, text)
	w.Close()
	return out.String()
}

const goodLine = "p,meter=1 w=1 5\n"

func TestRequests(t *testing.T) {
	l := defaultLimits
	l.bodyBytes = 1 << 20
	g := newGateway(t, l, nil)
	atLimit := strings.Repeat(goodLine, l.bodyBytes/len(goodLine))
	for _, c := range []struct {
		method, path, encoding, body string
		status, saved                int
		contains                     string
	}{
		{"POST", "/api/v2/write?org=o&bucket=b&precision=s", "", goodLine, 204, 1, ""},
		{"POST", "/write?db=d&precision=u", "gzip", zipped(goodLine) + zipped(goodLine), 204, 2, ""},
		{"POST", "/write", "", "", 204, 0, ""},
		{"POST", "/write", "", atLimit, 204, 65536, ""},
		{"POST", "/write", "gzip", zipped(atLimit), 204, 65536, ""},
		{"POST", "/write", "", atLimit + "\n", 413, 0, "smaller batches"},
		{"POST", "/api/v2/write", "gzip", zipped(atLimit + "\n"), 413, 0, "after decompression"},
		{"POST", "/write", "gzip", zipped(strings.Repeat(atLimit, unzippedBodies) + "\n"), 413, 0, "after decompression"},
		{"POST", "/api/v2/write", "gzip", strings.Repeat(zipped(""), 100_000), 413, 0, ""},
		{"POST", "/write", "gzip", strings.Repeat(zipped(""), unzippedBodies*100_000), 413, 0, ""},
		{"POST", "/write", "gzip", strings.Repeat(zipped(atLimit), 1000), 413, 0, ""},
		{"POST", "/write", "gzip", zipped(atLimit)[:500], 400, 0, "cut short"},
		{"POST", "/write", "gzip", goodLine, 400, 0, "gzip"},
		{"POST", "/write", "br", goodLine, 415, 0, "gzip"},
		{"POST", "/write", "", goodLine + "p w=1\n" + goodLine, 400, 2, "partial write: line 2: no meter tag"},
		{"POST", "/write", "", "p w=1\n", 400, 0, "nothing was saved: line 1: no meter tag"},
		{"POST", "/write?precision=d", "", goodLine, 400, 0, "precision"},
		{"POST", "/write?precison=s", "", goodLine, 400, 0, "unknown parameter"},
		{"POST", "/write?precision=s&precision=ms", "", goodLine, 400, 0, "twice"},
		{"POST", "/write?db=d;precision=s", "", goodLine, 400, 0, "malformed"},
		{"POST", "/write?db=staging", "", goodLine, 503, 0, "meterline buckets"},
		{"POST", "/api/v2/write?bucket=partial+write&db=d", "", goodLine, 503, 0, "partial_write"},
		{"POST", "/api/v2/write?bucket=&org=&precision=&rp=&consistency=", "", goodLine, 204, 1, ""},
		{"POST", "/write?rp=one_week", "", goodLine, 400, 0, "retention"},
		{"POST", "/write?rp=autogen&consistency=all&u=a&p=b", "", goodLine, 204, 1, ""},
		{"POST", "/write?consistency=most", "", goodLine, 400, 0, "consistency"},
		{"POST", "/write", "", goodLine + "p,meter=1 w=1\n", 400, 1, "line 2: no timestamp"},
		{"POST", "/write?stamp=true", "", "p,meter=1 w=1\n", 204, 1, ""},
		{"POST", "/write?precision=s", "", "p,meter=1 w=1 1000\n", 204, 1, ""},
		{"POST", "/write", "", `p,meter=1 kw=1,status="ok" 5`, 400, 1, `partial write: line 1: field \"status\"`},
		{"POST", "/write", "", "# readings\rp,meter=1 w=1 5\r", 400, 0, "CR alone"},
		{"POST", "/query?q=create+database+raw%3B", "", "", 200, 0, "results"},
		{"GET", "/query?q=show%20databases", "", "", 200, 0, `"series":[{"columns":["name"],"name":"databases","values":[["b"],["d"],["raw"],["telegraf"]]}]`},
		{"GET", "/query?q=SHOW+DATABASES%3B+DROP+DATABASE+raw", "", "", 400, 0, "further statement"},
		{"POST", "/query?q=CREATE+DATABASE+raw+WITH+DURATION+30d", "", "", 400, 0, "WITH"},
		{"POST", "/query?q=CREATE+DATABASE+raw%3B+DROP+DATABASE+old", "", "", 400, 0, "further statement"},
		{"POST", "/query?q=CREATE+DATABASE+raw&q=DROP+DATABASE+old", "", "", 400, 0, "further statement"},
		{"POST", "/query?q=CREATE+DATABASE+staging", "", "", 400, 0, "meterline buckets"},
		{"POST", "/query?q=CREATE+DATABASE", "", "", 400, 0, "NAME"},
		{"GET", "/ping?verbose=true", "", "", 200, 0, "version"},
		{"GET", "/write", "", "", 405, 0, "POST"},
		{"POST", "/query?q=CREATE+DATABASE+%22telegraf%22", "", "", 200, 0, "results"},
		{"GET", "/query?q=SELECT+1", "", "", 400, 0, "/v1/points"},
		{"HEAD", "/ping", "", "", 204, 0, ""},
		{"GET", "/health", "", "", 503, 0, "fail"},
		{"GET", "/metrics", "", "", 200, 0, `meterline_http_requests_total{code="413",route="/write"} 4`},
		{"GET", "/nothing", "", "", 404, 0, ""},
		{"GET", "/v1/points", "", "", 400, 0, "a meter or a feeder"},
		{"GET", "/v1/points?meter=1&form=now", "", "", 400, 0, "form"},
		{"GET", "/v1/points?meter=1&from=now&from=now", "", "", 400, 0, "twice"},
		{"GET", "/v1/points?meter=1&to=%zz", "", "", 400, 0, "malformed"},
		{"GET", "/v1/points?meter=1&format=parquet", "", "", 400, 0, "format"},
		{"GET", "/v1/points?meter=1&partial=maybe", "", "", 400, 0, "partial"},
	} {
		r := g.do(c.method, c.path, c.encoding, c.body)
		if saved := int(g.saved.Swap(0)); r.status != c.status || saved != c.saved || !strings.Contains(r.body, c.contains) {
			t.Errorf("%s %s %.30q: %d with %d saved, %.200s", c.method, c.path, c.body, r.status, saved, r.body)
		}
	}
}

func TestUnsavedWriteIsRetryableEvenWithBadLines(t *testing.T) {
	g := newGateway(t, defaultLimits, func(a *API) {
		a.save = func(ctx context.Context, _ *client.Batch) error {
			if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) >= 4*time.Second {
				t.Errorf("the write may wait until %v", deadline)
			}
			return errors.New(`no majority for feeder "partial write" meter "unable to parse" channel "retention policy not found"`)
		}
	})
	r := g.do("POST", "/write", "", goodLine+"bad\n")
	if r.status != 503 || strings.Contains(r.body, "partial write") || strings.Contains(r.body, "unable to parse") || strings.Contains(r.body, "policy not found") {
		t.Errorf("%d %s", r.status, r.body)
	}
}

func TestCutBodySavesNothing(t *testing.T) {
	g := newGateway(t, defaultLimits, nil)
	conn := g.stall("POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99\r\n\r\n" + goodLine + "p,meter=1 w=1.2")
	_ = conn.CloseWrite()
	if text, _ := io.ReadAll(conn); !bytes.HasPrefix(text, []byte("HTTP/1.1 503")) || g.saved.Load() != 0 {
		t.Errorf("saved %d points: %s", g.saved.Load(), text)
	}
}

func TestWriteMemoryIsBounded(t *testing.T) {
	g := newGateway(t, defaultLimits, func(a *API) { a.writes.limit = 1 << 20 })
	large := zipped(strings.Repeat(goodLine, 100_000))
	if r := g.do("POST", "/write", "gzip", large); r.status != 204 {
		t.Errorf("a large write alone: %d %s", r.status, r.body)
	}
	g.awaitRequests(g.writes, 0)
	g.stall("POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99\r\n\r\n")
	g.awaitAdmitted(g.writes)
	if r := g.do("POST", "/write", "gzip", large); r.status != 503 {
		t.Errorf("a large write: %d %s", r.status, r.body)
	}
	if r := g.do("POST", "/write", "", goodLine); r.status != 204 {
		t.Errorf("a small write: %d %s", r.status, r.body)
	}
}

// scriptedRows gives runs of a thousand points, and then err.
type scriptedRows struct {
	runs int
	err  error
}

var oneRun = client.Columns{Feeder: "14", Meter: "1", Channel: "p.w", Times: make([]int64, 1000), Values: make([]float64, 1000)}

func (s *scriptedRows) Next() bool               { s.runs--; return s.runs >= 0 }
func (s *scriptedRows) Columns() *client.Columns { return &oneRun }
func (s *scriptedRows) Err() error               { return s.err }
func (s *scriptedRows) Close()                   {}

// answering scripts the endings of successive queries. As with the client, a gap fails a strict query.
func answering(runs int, endings ...error) func(*API) {
	var asked atomic.Int64
	return func(a *API) {
		a.query = func(_ context.Context, q client.Query) export.Rows {
			err := endings[min(int(asked.Add(1)), len(endings))-1]
			if err != nil && !q.Partial {
				err = client.ErrUnavailable
			}
			return &scriptedRows{runs, err}
		}
	}
}

func TestAnswersThatAreNotWhole(t *testing.T) {
	gap := &client.PartialError{Missing: []client.Gap{{From: "feeder \"Süd\r\nX: y\"", To: "the-gap-ends", Reason: "no majority"}}}
	l := defaultLimits
	l.heldPoints = 10_000
	for _, format := range []string{"csv", "json", "arrow"} {
		for name, c := range map[string]struct {
			script  func(*API)
			partial bool
			status  int
			broken  bool
		}{
			"whole":                     {answering(100, nil), false, 200, false},
			"early failure":             {answering(1, gap), false, 503, false},
			"late failure":              {answering(100, gap), false, 200, true},
			"whole, partial allowed":    {answering(5, nil, gap), true, 200, false},
			"partial with no points":    {answering(0, gap), true, 206, false},
			"partial, held":             {answering(5, gap, nil), true, 206, false},
			"partial, asked again":      {answering(100, gap), true, 206, false},
			"gap opens after the probe": {answering(100, nil, gap), true, 200, true},
		} {
			r := newGateway(t, l, c.script).do("GET", fmt.Sprintf("/v1/points?meter=1&format=%s&partial=%v", format, c.partial), "", "")
			inBody, inHeader := strings.Contains(r.body, "the-gap-ends"), r.header.Get("Meterline-Missing")
			if r.status != c.status || (r.err != nil) != c.broken || inBody != (c.status == 206) || strings.Contains(r.body, "cut short") != c.broken {
				t.Errorf("%s, %s: %d, %v, ending %q", format, name, r.status, r.err, r.body[max(0, len(r.body)-100):])
			}
			if want := `"[feeder \"S\u00fcd\r\nX: y\", the-gap-ends)"`; (inHeader == want) != (c.status == 206) {
				t.Errorf("%s, %s: the header is %s", format, name, inHeader)
			}
		}
	}
}

func TestStalledPeersAreRefusedRoomAndDropped(t *testing.T) {
	const endless = 1 << 30
	stallBoth := func(slowPeer time.Duration) (g *gateway, writer, reader net.Conn) {
		l := defaultLimits
		l.slowPeer, l.patience = slowPeer, time.Hour
		g = newGateway(t, l, func(a *API) {
			answering(endless, nil)(a)
			a.writes.limit, a.queries.limit = writeOverhead, queryMemory
		})
		reader = g.stall("GET /v1/points?meter=1 HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if _, err := reader.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		if r := g.do("POST", "/write", "", goodLine); r.status != 204 {
			t.Errorf("a write beside a stalled reader: %d", r.status)
		}
		g.awaitRequests(g.writes, 0)
		return g, g.stall("POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99\r\n\r\n"), reader
	}

	g, _, _ := stallBoth(time.Hour)
	g.awaitAdmitted(g.writes)
	if w, q := g.do("POST", "/write", "", goodLine), g.do("GET", "/v1/points?meter=1", "", ""); w.status != 503 || q.status != 503 {
		t.Errorf("beyond the limits, a write gets %d and a query %d", w.status, q.status)
	}

	g, writer, _ := stallBoth(time.Second)
	if text, _ := io.ReadAll(writer); !bytes.HasPrefix(text, []byte("HTTP/1.1 503")) {
		t.Errorf("the stalled writer got %s", text)
	}
	g.awaitRequests(g.queries, 0)
}

func TestStalledReadersGoSoonerWhenMemoryIsShort(t *testing.T) {
	l := defaultLimits
	l.slowPeer, l.patience = time.Hour, 500*time.Millisecond
	g := newGateway(t, l, func(a *API) {
		answering(1<<30, nil)(a)
		a.queries.limit = queryMemory
	})
	if _, err := g.stall("GET /v1/points?meter=1 HTTP/1.1\r\nHost: localhost\r\n\r\n").Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	g.awaitRequests(g.queries, 0)
}
