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
	"meterline/internal/wire/transport"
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

// A collector drops its batch on 400. It sends it again on 503, or if it gets no answer.
func TestAWriteWhoseHeadersStallIsToBeSentAgain(t *testing.T) {
	t.Parallel()
	limits := defaultLimits
	limits.patience = time.Second
	for pause, want := range map[time.Duration]string{4 * limits.patience: "HTTP/1.1 503", 0: ""} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			var saved atomic.Bool
			g := newGateway(t, limits, func(a *API) {
				a.save = func(context.Context, *client.Batch) error { saved.Store(true); return nil }
			})
			listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			port := transport.NewServer(transport.ServerConfig{HTTP: g.API})
			defer port.Close()
			go func() { _ = port.Serve(listener) }()
			g.url = "http://" + listener.Addr().String()
			conn := g.stall("POST /write HTTP/1.1\r\nHost: localhost\r\nContent-")
			if pause > 0 { // otherwise the rest never comes
				time.Sleep(pause)
				_, _ = fmt.Fprintf(conn, "Length: %d\r\n\r\n%s", len(goodLine), goodLine) // on busy cores it may be too late
			}
			status := make([]byte, len("HTTP/1.1 503"))
			if n, _ := io.ReadFull(conn, status); saved.Load() || n > 0 && string(status) != want {
				t.Errorf("got %q, and saved is %v", status, saved.Load())
			}
		})
	}
}
