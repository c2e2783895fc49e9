package console_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"meterline/internal/app/console"
	"meterline/internal/wire/auth"
)

// pageAlone serves the console with no cluster behind it.
func pageAlone(t *testing.T) http.Handler {
	mux := http.NewServeMux()
	console.Register(nil, func(pattern, methods string, right auth.Right, serve http.HandlerFunc) {
		if methods != http.MethodGet || right != auth.Read {
			t.Errorf("%s takes %s with the %s right", pattern, methods, right)
		}
		mux.Handle(pattern, serve)
	})
	return mux
}

func TestEveryFileThatThePageNeedsIsEmbedded(t *testing.T) {
	node := httptest.NewServer(pageAlone(t))
	defer node.Close()

	reference := regexp.MustCompile(`(?:src="|href="|from "\./)([^"#]+)"`)
	seen := map[string]bool{}
	var follow func(path string)
	follow = func(path string) {
		seen[path] = true
		status, header, body := fetch(t, node.URL+path)
		if policy := header.Get("Content-Security-Policy"); status != http.StatusOK || header.Get("Content-Type") == "" ||
			!strings.HasPrefix(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") || !strings.Contains(policy, "require-trusted-types-for") {
			t.Errorf("%s: %d %v", path, status, header)
		}
		for _, match := range reference.FindAllSubmatch(body, -1) {
			if next := "/console/assets/" + strings.TrimPrefix(string(match[1]), "/console/assets/"); !seen[next] {
				follow(next)
			}
		}
	}
	follow("/")
	if !seen["/console/assets/chart.js"] {
		t.Errorf("the page leads only to %v", seen)
	}
	for _, path := range []string{"/console/assets/", "/console/assets/third_party", "/console/assets/none.js", "/console/assets/..%2fconsole.go"} {
		if status, _, _ := fetch(t, node.URL+path); status != http.StatusNotFound {
			t.Errorf("%s: %d", path, status)
		}
	}
}
