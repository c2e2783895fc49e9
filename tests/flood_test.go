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

	"meterline/internal/lab/knownbug"
)

// readsServed repeats a request on so many connections for a second, and counts the whole answers.
func readsServed(t *testing.T, n *node, path string, connections int) int64 {
	conns := make([]net.Conn, connections)
	for i := range conns {
		conns[i] = dial(t, n, "")
	}
	var served atomic.Int64
	var readers sync.WaitGroup
	end := time.Now().Add(time.Second)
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
				if _, err = io.Copy(io.Discard, response.Body); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
					served.Add(1)
				}
			}
		})
	}
	readers.Wait()
	return served.Load()
}

func TestAFloodOverHTTPIsServedAtCapacity(t *testing.T) {
	n := startCluster(t, setup{}).nodes[0]
	var lines strings.Builder
	for meter := range 1000 {
		fmt.Fprintf(&lines, "power,feeder=1,meter=%d kw=1 1767225600\n", meter)
	}
	eventually(t, "the write", func() error { return n.post(lines.String()).is(http.StatusNoContent) })
	const path = "/v1/points?feeder=1"
	capacity := readsServed(t, n, path, 16)
	var symptom error
	if served := readsServed(t, n, path, 900); served < capacity*9/10 {
		symptom = fmt.Errorf("900 connections were served %d reads, and 16 were served %d", served, capacity)
	}
	knownbug.MayShow(t, symptom)
}
