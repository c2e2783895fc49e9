package tests

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/client"
)

// ownMemory returns the bytes that a node's process holds, apart from the page cache.
func ownMemory(t *testing.T, n *node) (bytes int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.program.PID()))
	check(t, err)
	_, rest, _ := strings.Cut(string(status), "RssAnon:")
	_, err = fmt.Sscan(rest, &bytes)
	check(t, err)
	return bytes << 10
}

func TestANodeStaysWithinItsMemoryWithAllLimitsReachedAtOnce(t *testing.T) {
	const budget, connections = 512 * megabyte, 2048
	c := startCluster(t, setup{flags: []string{"--memory=512MiB"}})
	f := c.fill(4)
	n := c.nodes[0]
	for range connections - 600 {
		dial(t, n, getRequest("/ping"))
	}
	for range 300 { // these read nothing
		dial(t, n, getRequest("/v1/points?feeder=0..7"))
	}

	var wide, list strings.Builder
	wide.WriteString(strings.Repeat("m", 500) + ",feeder=100,meter=wide f=1")
	for field := range 7000 {
		fmt.Fprintf(&wide, ",f%d=1", field)
	}
	wide.WriteString(" 1767225600\n")
	for meter := range 400_000 {
		fmt.Fprintln(&list, 1_000_000+meter)
	}
	large := zipped(strings.Repeat("power,feeder=100,meter=flood kw=1 1767225600\n", 20*megabyte/45))

	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	var load sync.WaitGroup
	repeat := func(senders int, method, path, body, encoding string) {
		for range senders {
			load.Go(func() {
				for ctx.Err() == nil {
					request, _ := http.NewRequestWithContext(ctx, method, n.url(path), strings.NewReader(body))
					request.Header.Set("Content-Encoding", encoding)
					request.Header.Set("Content-Type", "text/plain")
					if response, err := n.web.Do(request); err == nil {
						response.Body.Close()
						if code := response.StatusCode; code/100 != 2 && code != http.StatusServiceUnavailable {
							t.Errorf("%s %s: %s", method, path, response.Status)
							return
						}
					}
					time.Sleep(pollEvery)
				}
			})
		}
	}
	repeat(60, http.MethodPost, writePath, wide.String(), "identity")
	repeat(8, http.MethodPost, writePath, large, "gzip")
	repeat(4, http.MethodPost, "/v1/points?partial=true", list.String(), "identity")
	repeat(8, http.MethodGet, "/v1/summary?feeder=0..7&channel=kw&every=10s&total=true&from=2026-01-01T00:00:00Z&to=2026-01-02T00:00:00Z", "", "identity")
	// New series with the longest channels take the most memory for their bytes.
	for writer := range 8 {
		load.Go(func() {
			var b client.Batch
			channel := fmt.Sprint(strings.Repeat("c", 500), writer)
			for meter := range 100_000 {
				_ = b.Add(client.Point{Feeder: "101", Meter: fmt.Sprint(2_000_000 + meter), Channel: channel, Time: slotTime(0), Value: 1})
			}
			for c.db.WriteBatch(ctx, &b) != nil && ctx.Err() == nil {
				time.Sleep(pollEvery)
			}
		})
	}
	peaks := make([]int, len(c.nodes))
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		for i, each := range c.nodes {
			peaks[i] = max(peaks[i], ownMemory(t, each))
		}
	}
	load.Wait()
	peak := slices.Max(peaks)
	t.Logf("a node held %d MiB", peak/megabyte)
	check(t, expect(peak <= budget, "a node held %d MiB", peak/megabyte))
	eventually(t, "the node to serve again", func() error {
		return errors.Join(n.post("power,feeder=100,meter=after kw=1 1767225600").is(http.StatusNoContent), n.get("/v1/points?meter=1").is(http.StatusOK))
	})
	f.verify()
}
