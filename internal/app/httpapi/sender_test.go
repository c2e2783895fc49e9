package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
)

func TestARefusalComesWithinThePatience(t *testing.T) {
	const waitForVerdicts = 100 * time.Millisecond // what a client's write takes beyond its deadline
	left := make(chan time.Duration, 1)
	g := newGateway(t, defaultLimits, func(a *API) {
		a.save = func(ctx context.Context, _ *client.Batch) error {
			deadline, _ := ctx.Deadline()
			left <- time.Until(deadline)
			return client.ErrUnknown
		}
	})
	if r := g.do("POST", "/write", "", goodLine); r.status != 503 {
		t.Fatalf("got %d %s", r.status, r.body)
	}
	if given := <-left; given+waitForVerdicts > defaultLimits.patience {
		t.Errorf("the cluster was given %v", given)
	}
}

func TestABodyThatStallsIsRefusedUnlessItIsMadeAsItIsSent(t *testing.T) {
	t.Parallel()
	sized, stall := fmt.Sprintf("Content-Length: %d\r\n\r\n", len(goodLine)), defaultLimits.patience
	for name, c := range map[string]struct {
		framing string
		pieces  []string
		pause   time.Duration
		status  int
	}{
		"stalled": {sized, []string{goodLine[:5], goodLine[5:]}, stall, http.StatusServiceUnavailable},
		"slow":    {sized, strings.Split(goodLine, ""), stall / time.Duration(len(goodLine)-1), http.StatusNoContent},
		"chunked": {"Transfer-Encoding: chunked\r\n\r\n", []string{fmt.Sprintf("%x\r\n%s\r\n", len(goodLine), goodLine), "0\r\n\r\n"}, stall, http.StatusNoContent},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var saved atomic.Bool
			g := newGateway(t, defaultLimits, func(a *API) {
				a.save = func(context.Context, *client.Batch) error { saved.Store(true); return nil }
			})
			conn := g.stall("POST /write HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n" + c.framing)
			answers := bufio.NewReader(conn)
			await := func(status int) {
				answer, err := http.ReadResponse(answers, nil)
				if err != nil {
					t.Fatal(err)
				}
				defer answer.Body.Close()
				if answer.StatusCode != status || saved.Load() != (status == http.StatusNoContent) {
					t.Fatalf("got %s for %d, and saved is %v", answer.Status, status, saved.Load())
				}
			}
			await(http.StatusContinue) // so the node is reading before the first pause
			for i, piece := range c.pieces {
				if i > 0 {
					time.Sleep(c.pause)
				}
				if _, err := io.WriteString(conn, piece); err != nil {
					t.Fatal(err)
				}
			}
			await(c.status)
		})
	}
}
