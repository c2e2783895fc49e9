package httpapi

import (
	"strings"
	"testing"
)

func TestACrowdOfGoroutinesIsProfiledButNotDumped(t *testing.T) {
	g := newGateway(t, defaultLimits, nil)
	for range maxDumped {
		go func() { <-t.Context().Done() }()
	}
	if r := g.do("GET", "/debug/pprof/goroutine?debug=2", "", ""); r.status != 503 || !strings.Contains(r.body, "debug=1") {
		t.Errorf("a dump: %d %.100s", r.status, r.body)
	}
	if r := g.do("GET", "/debug/pprof/goroutine?debug=1", "", ""); r.status != 200 || !strings.Contains(r.body, "goroutine profile") {
		t.Errorf("a profile: %d %.100s", r.status, r.body)
	}
}
