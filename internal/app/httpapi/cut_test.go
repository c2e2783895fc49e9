package httpapi

import (
	"bufio"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/dataio/export"
)

// endlessRows ends only with its context, as the client's rows then do.
type endlessRows struct {
	scriptedRows
	ctx context.Context
}

func (e *endlessRows) Next() bool { return e.ctx.Err() == nil }
func (e *endlessRows) Err() error { return e.ctx.Err() }

func endless(a *API) {
	a.query = func(ctx context.Context, _ client.Query) export.Rows { return &endlessRows{ctx: ctx} }
}

func TestAReaderThatPausesTooLongStillGetsTheSpoiltEnding(t *testing.T) {
	l := defaultLimits
	l.slowPeer = 200 * time.Millisecond
	for _, format := range []string{"csv", "json", "arrow-plain"} {
		g := newGateway(t, l, endless)
		response, err := http.ReadResponse(bufio.NewReader(g.stall("GET /v1/points?meter=1&format="+format+" HTTP/1.1\r\nHost: localhost\r\n\r\n")), nil)
		if err != nil {
			t.Fatal(err)
		}
		g.awaitRequests(g.queries, 0)
		time.Sleep(2 * l.slowPeer)
		body, err := io.ReadAll(response.Body)
		if response.Body.Close(); err == nil || !strings.Contains(string(body[len(body)-200:]), "cut short") {
			t.Errorf("%s: %v, ending %q", format, err, body[len(body)-60:])
		}
	}
}

func TestA206NamesItsGapsThoughTheyCloseBeforeTheSecondRead(t *testing.T) {
	gap := func(to string) error { return &client.PartialError{Missing: []client.Gap{{From: "a", To: to}}} }
	l := defaultLimits
	l.heldPoints = 10_000
	for _, format := range []string{"csv", "json", "arrow-plain"} {
		for second, want := range map[error]int{nil: 0, gap("first-gap"): 0, gap("second-gap"): 1} {
			r := newGateway(t, l, answering(100, gap("first-gap"), second)).do("GET", "/v1/points?meter=1&partial=true&format="+format, "", "")
			if r.status != 206 || r.err != nil || strings.Count(r.body, "first-gap") != 1 || strings.Count(r.body, "second-gap") != want {
				t.Errorf("%s, then %v: %d, %v, ending %q", format, second, r.status, r.err, r.body[len(r.body)-100:])
			}
		}
	}
}

func TestAWriteWithNoLengthIsRefused(t *testing.T) {
	g := newGateway(t, defaultLimits, nil)
	chunks := fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(goodLine), goodLine)
	for _, c := range []struct {
		version, rest string
		status        int
	}{{"1.0", chunks, 411}, {"1.0", "\r\n" + goodLine, 411}, {"1.1", "\r\n" + goodLine, 411}, {"1.1", "Content-Length: 0\r\n\r\n", 204}, {"1.1", chunks, 204}} {
		line, _ := bufio.NewReader(g.stall("POST /write HTTP/" + c.version + "\r\nHost: localhost\r\n" + c.rest)).ReadString('\n')
		if !strings.Contains(line, fmt.Sprint(c.status)) {
			t.Errorf("HTTP/%s with %q: %s", c.version, c.rest, line)
		}
	}
	if g.saved.Load() != 1 {
		t.Errorf("%d points were saved", g.saved.Load())
	}
}

// countingRows numbers its points, and ends only with its context.
type countingRows struct {
	endlessRows
	run client.Columns
}

func (c *countingRows) Columns() *client.Columns {
	first := len(c.run.Values) * c.runs
	c.runs, c.run = c.runs+1, oneRun
	c.run.Values = make([]float64, len(oneRun.Values))
	for i := range c.run.Values {
		c.run.Values[i] = float64(first + i)
	}
	return &c.run
}

func TestAStalledPieceIsNotWrittenOverByOtherAnswers(t *testing.T) {
	l := defaultLimits
	l.slowPeer = 200 * time.Millisecond
	for _, encoding := range []string{"identity", "gzip"} {
		g := newGateway(t, l, func(a *API) {
			a.query = func(ctx context.Context, q client.Query) export.Rows {
				if q.Meters[0] == "1" {
					return &countingRows{endlessRows: endlessRows{ctx: ctx}}
				}
				return &scriptedRows{runs: 50}
			}
		})
		response, err := http.ReadResponse(bufio.NewReader(g.stall("GET /v1/points?meter=1 HTTP/1.1\r\nHost: localhost\r\nAccept-Encoding: "+encoding+"\r\n\r\n")), nil)
		if err != nil {
			t.Fatal(err)
		}
		g.awaitRequests(g.queries, 0)
		for range 20 {
			other := httptest.NewRequest(http.MethodGet, "http://localhost/v1/points?meter=2", nil)
			other.Header.Set("Accept-Encoding", encoding)
			g.ServeHTTP(httptest.NewRecorder(), other)
		}
		var body io.Reader = response.Body
		if encoding == "gzip" {
			if body, err = gzip.NewReader(body); err != nil {
				t.Fatal(err)
			}
		}
		lines := bufio.NewScanner(body)
		lines.Buffer(nil, 8<<20)
		lines.Scan()
		for n := 0; lines.Scan() && lines.Text() == "14,1,p.w,1970-01-01T00:00:00Z,"+strconv.Itoa(n); {
			n++
		}
		if rest := lines.Text(); !strings.Contains(rest, "cut short") {
			t.Errorf("%s: the rows end with %.100q: %v", encoding, rest, lines.Err())
		}
		response.Body.Close()
	}
}
