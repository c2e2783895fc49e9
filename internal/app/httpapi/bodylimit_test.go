package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAnAdminsBodyOverItsLimitIsRefused(t *testing.T) {
	t.Parallel()
	g := newGateway(t, defaultLimits, nil)
	for request, limit := range map[string]int{
		"POST /v1/attributes": 16 << 20, "POST /v1/declarations/exchanges": 4 << 20,
		"PUT /v1/buckets": 64 << 10, "POST /v1/restore": 64 << 10, "POST /v1/backup/verify": 64 << 10,
	} {
		method, path, _ := strings.Cut(request, " ")
		if r := g.do(method, path, "", strings.Repeat("\n", limit+1)); r.status != http.StatusRequestEntityTooLarge {
			t.Errorf("%s: got %d %s", request, r.status, r.body)
		}
	}
}

func TestAHandlerGetsAllOfABodyOrIsNotCalled(t *testing.T) {
	t.Parallel()
	a, limit := &API{limits: defaultLimits}, bodyLimit{bytes: 100}
	for size, want := range map[int]int{0: 0, 99: 99, 100: 100, 101: -1, 1000: -1} {
		for _, stated := range []int{size, -1} {
			got, request := -1, httptest.NewRequestWithContext(t.Context(), "POST", "/", strings.NewReader(strings.Repeat("x", size)))
			request.ContentLength = int64(stated)
			a.withBody(limit, func(_ http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				got = len(body)
			})(httptest.NewRecorder(), request)
			if got != want {
				t.Errorf("of %d bytes, stated as %d, the handler got %d", size, stated, got)
			}
		}
	}
}
