package httpapi

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"meterline/client"
	"meterline/internal/wire/auth"
)

// scanNothing are the routes that a reader reaches with no place among its queries. What they cost does not grow with the points or meters.
var scanNothing = strings.Fields(`/query /ping /health /ready /metrics /v1/status /v1/nodes /v1/balance /v1/buckets /v1/retention /v1/declarations
	/{$} /console/assets/{name...} /console/window /console/feeders /console/ranges /console/load /console/search`)

func TestATokenAtItsLimitIsRefusedAtEveryRoute(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	const token = "mtl_limited"
	dir := filepath.Join(t.TempDir(), "secrets")
	must(auth.Create(dir))
	must(os.WriteFile(filepath.Join(dir, "node", "tokens.sha256"), fmt.Appendf(nil, "read queries=1 %x\n", sha256.Sum256([]byte(token))), 0o600))
	_, guard, err := auth.ForNode(filepath.Join(dir, "node"))
	must(err)
	ctx, err := guard.Login(t.Context(), token, auth.Read)
	must(err)
	_, err = auth.Allot(ctx, time.Minute)
	must(err)

	// It has no client, so a handler that goes on to the cluster panics.
	a := New(Config{Client: new(client.Client), Guard: guard, Ready: func() bool { return true }, Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)})
	a.AddSQL()
	a.lane = func(*client.Query) uint64 { return 0 }
	parameters := map[string]string{"/v1/points": "all=true", "/v1/changes": "all=true", "/v1/summary": "all=true&every=1h", "/v1/channels": "meter=1"}
	var all sync.WaitGroup
	for _, pattern := range slices.DeleteFunc(a.patterns, func(p string) bool { return slices.Contains(scanNothing, p) }) {
		methods, path := []string{"GET", "POST", "PUT", "DELETE"}, pattern
		if method, rest, named := strings.Cut(pattern, " "); named {
			methods, path = []string{method}, rest
		}
		for _, method := range methods {
			all.Go(func() {
				query, body := parameters[path], ""
				if method == http.MethodPost {
					if body = "1"; path != "/v1/changes" {
						query = strings.TrimPrefix(query, "all=true")
					}
				}
				request, got := httptest.NewRequest(method, path+"?"+query, strings.NewReader(body)), httptest.NewRecorder()
				request.Header = http.Header{"Authorization": {"Token " + token}, "Content-Type": {"text/plain"}}
				a.ServeHTTP(got, request)
				if got.Code != http.StatusForbidden && got.Code != http.StatusMethodNotAllowed && !strings.Contains(got.Body.String(), "limit of 1 queries") {
					t.Errorf("%s %s: %d %s", method, path, got.Code, got.Body)
				}
			})
		}
	}
	all.Wait()
}
