package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestBrowserNeedsAReadTokenAndGetsNoMoreRights(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	s.save(t, steady("a", 2, 0, 60, time.Minute, 1))
	b := s.openConsole(t, chromium)
	status := func(path, options string) string {
		t.Helper()
		b.evaluate(`void (window.answered = "", fetch(location.origin + %q, %s).then((r) => (answered = r.status), (e) => (answered = e)))`, path, options)
		b.until("an answer", func() bool { return b.evaluate("answered") != "" })
		return b.evaluate("answered")
	}
	for _, path := range []string{"/", "/console/assets/main.js", "/console/window", "/console/feeders?feeder=a", "/console/ranges", "/console/search?feeder=a", "/v1/declarations"} {
		for token, want := range map[string]string{"": "401", "wrong": "401", s.token(t, "write"): "403", s.token(t, "read"): "200"} {
			options := `{credentials: "omit"}`
			if token != "" {
				options = fmt.Sprintf(`{credentials: "omit", headers: {Authorization: "Basic " + btoa("anyone:" + %q)}}`, token)
			}
			if got := status(path, options); got != want {
				t.Errorf("%s: got %s, want %s", path, got, want)
			}
		}
	}
	if got := status("/write", `{method: "POST", body: "p,feeder=a,meter=1 kw=1"}`); got != "403" {
		t.Errorf("a write from the page: %s", got)
	}

	b.look("feeder=a", "00:00", "01:00")
	b.seeTotals("Mean total 2")
	if strings.Contains(b.evaluate("document.documentElement.outerHTML"), s.token(t, "read")) {
		t.Error("the page holds the token")
	}
	for _, path := range []string{"/v1/status", "/console/window"} {
		s.stand(t, "GET "+path, http.StatusUnauthorized, `{"message":"the token is no longer valid"}`)
	}
	b.see("#health", "Status unknown")
	b.visit("#readings?feeder=a&tz=UTC&last=7d")
	b.seeRefusal("the token is no longer valid")
}
