package tests

import (
	"cmp"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// begin sends a request, and returns the answer with its body unread.
func (n *node) begin(method, path string, body io.Reader, token string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(n.t.Context(), method, n.url(path), body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Token "+token)
	return n.web.Do(request)
}

// spoilt reads an answer to its end, with a pause after each piece, and requires both a break and the failed ending.
func spoilt(answer io.Reader, pause time.Duration) error {
	var tail []byte
	for piece := make([]byte, 64<<10); ; time.Sleep(pause) {
		n, err := io.ReadFull(answer, piece)
		if tail = append(tail[max(0, len(tail)-200):], piece[:n]...); err != nil {
			return expect(strings.Contains(string(tail), "this answer is cut short"), "the answer ends %q, with %v", tail[max(0, len(tail)-60):], err)
		}
	}
}

func TestANodeThatStopsSpoilsTheAnswersThatItCannotFinish(t *testing.T) {
	c := startCluster(t, setup{})
	c.fill(4)
	n := c.nodes[0]
	answer, err := n.begin(http.MethodGet, "/v1/points?all=true", nil, "")
	check(t, err)
	defer answer.Body.Close()
	body, read := answer.Body, make(chan error)
	go func() { read <- spoilt(body, 15*time.Millisecond) }()
	n.terminate()
	check(t, <-read)
}

func TestARevokedTokensRunningRequestsEnd(t *testing.T) {
	c, visitor := startSecured(t)
	c.fill(4)
	export, err := visitor.begin(http.MethodGet, "/v1/points?all=true", nil, secret(t, c.secrets, "read", "token"))
	check(t, err)
	defer export.Body.Close()
	body, sender := io.Pipe()
	uploaded := make(chan int, 1)
	go func() {
		status := 0
		if answer, err := visitor.begin(http.MethodPost, writePath, body, secret(t, c.secrets, "write", "token")); err == nil {
			status, _ = answer.StatusCode, answer.Body.Close()
		}
		uploaded <- status
	}()
	_, err = io.WriteString(sender, copyLines("late", "9@0=1")+"\n")
	check(t, err)
	c.nodes[0].awaitMetric(`meterline_http_in_flight_requests{kind="write"}`, positive)

	var kept []string
	for line := range strings.Lines(secret(t, c.secrets, "node", "tokens.sha256")) {
		if strings.HasPrefix(line, "admin") {
			kept = append(kept, line)
		}
	}
	c.setNodeFile("tokens.sha256", kept...)
	hangUp(c.nodes, reloaded)
	check(t, cmp.Or(sender.Close(), expect(<-uploaded != http.StatusNoContent, "the upload was acknowledged")))
	c.wantCopies("late", "")
	check(t, spoilt(export.Body, 0))
}
