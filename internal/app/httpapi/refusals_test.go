package httpapi

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"meterline/client"
)

func TestEveryWriteThatIsNotAcknowledgedIsCountedAndLogged(t *testing.T) {
	counted := regexp.MustCompile(`(?m)^meterline_http_(writes|lines)_refused_total\S* [1-9].*`)
	for _, c := range []struct {
		method, path, body string
		reason             refusalReason
		says               string
	}{
		{"POST", "/write?rp=week", goodLine, refusedRequest, "retention policies"},
		{"POST", "/api/v3/write_lp?db=raw&accept_partial=false", goodLine, refusedRequest, "accept_partial"},
		{"POST", "/api/v3/write_lp?db=staging", goodLine, refusedBucket, "staging"},
		{"POST", "/api/v1/write", goodLine, refusedPath, "no such path"},
		{"POST", "/api/v2/write/api/v2/write", goodLine, refusedPath, "no such path"},
		{"POST", "/", goodLine, refusedPath, "takes GET"},
		{"PUT", "/write", goodLine, refusedPath, "takes POST"},
		{"POST", "/write", goodLine, refusedUnavailable, "no majority"},
		{"POST", "/write", "power,meter=1 secret=\"1234\" 1767225600000000000\n", refusedLines, "1 lines"},
	} {
		var log bytes.Buffer
		g := newGateway(t, defaultLimits, func(a *API) {
			a.refusals.logger = slog.New(slog.NewTextHandler(&log, nil))
			a.save = func(_ context.Context, b *client.Batch) error {
				if b.Len() == 0 {
					return nil
				}
				return errors.New("no majority")
			}
		})
		g.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(c.method, g.url+c.path, strings.NewReader(c.body)))
		g.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, g.url+"/v1/points", nil)) // fails too, but is no write

		want := `meterline_http_writes_refused_total{reason="` + string(c.reason) + `"} 1`
		if c.reason == refusedLines {
			want = "meterline_http_lines_refused_total 1"
		}
		if got := counted.FindAllString(g.do("GET", "/metrics", "", "").body, -1); len(got) != 1 || got[0] != want {
			t.Errorf("%s %s: counted %q, want %s", c.method, c.path, got, want)
		}
		if line := log.String(); !strings.Contains(line, "reason="+string(c.reason)) || !strings.Contains(line, c.says) || strings.Contains(line, "secret") {
			t.Errorf("%s %s: logged %q", c.method, c.path, line)
		}
	}
}

func TestVersion3WritesAreSavedAndGuessNoUnit(t *testing.T) {
	g := newGateway(t, defaultLimits, nil)
	for _, c := range []struct {
		query, timestamp string
		status           int
	}{
		{"", "1767225600000000000", 204},
		{"&no_sync=true&accept_partial=true&precision=nanosecond", "1767225600000000000", 204},
		{"&precision=microsecond", "1767225600000000", 204},
		{"&precision=millisecond", "1767225600000", 204},
		{"&precision=second", "1767225600", 204},
		{"&precision=auto", "1767225600000000000", 204},
		{"&precision=auto", "1767225600", 400},
		{"&no_sync=perhaps", "1767225600000000000", 400},
	} {
		r := g.do("POST", "/api/v3/write_lp?db=raw"+c.query, "", "power,feeder=1,meter=1 kw=1 "+c.timestamp)
		if saved := g.saved.Swap(0); r.status != c.status || (saved == 1) != (c.status == 204) {
			t.Errorf("%q: %d with %d saved, %s", c.query, r.status, saved, r.body)
		}
	}
}
