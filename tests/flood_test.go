package tests

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// readsServed repeats a request on so many connections for a second, and counts the whole answers.
// Opening them comes before that second.
func readsServed(t *testing.T, n *node, path string, connections int) int64 {
	conns := make([]net.Conn, connections)
	for i := range conns {
		conns[i] = dial(t, n, "")
	}
	var served atomic.Int64
	var readers sync.WaitGroup
	from := time.Now().Add(time.Second / 3)
	end := from.Add(time.Second)
	for _, conn := range conns {
		check(t, conn.SetDeadline(end))
		readers.Go(func() {
			defer conn.Close()
			for in := bufio.NewReader(conn); ; {
				_, _ = io.WriteString(conn, getRequest(path)) // a failure shows in the answer
				response, err := http.ReadResponse(in, nil)
				if err != nil {
					return
				}
				if _, err = io.Copy(io.Discard, response.Body); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK && time.Now().After(from) {
					served.Add(1)
				}
			}
		})
	}
	readers.Wait()
	return served.Load()
}

// What else the machine does changes from one second to the next. So the two loads take turns, and all their rounds add up.
//
//stage:deadlines
func TestAFloodOverHTTPIsServedAtCapacity(t *testing.T) {
	n := startCluster(t, setup{}).nodes[0]
	var lines strings.Builder
	for meter := range 1000 {
		fmt.Fprintf(&lines, "power,feeder=1,meter=%d kw=1 1767225600\n", meter)
	}
	eventually(t, "the write", func() error { return n.post(lines.String()).is(http.StatusNoContent) })
	const path = "/v1/points?feeder=1"
	const rounds = 10
	var capacity, served int64
	for range rounds {
		capacity += readsServed(t, n, path, 16)
		served += readsServed(t, n, path, 900)
		n.awaitMetric(`meterline_http_in_flight_requests{kind="query"}`, zero)
	}
	t.Logf("the flood was served at %d%% of capacity", 100*served/capacity)
	check(t, expect(served >= capacity*9/10, "900 connections were served %d reads, and 16 were served %d", served, capacity))
}
