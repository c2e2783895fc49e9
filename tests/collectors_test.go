package tests

import (
	"net/http"
	"testing"
)

func TestHealthFailsOnlyWhileANodeIsCutOffFromMostPeers(t *testing.T) {
	c := startCluster(t, setup{})
	n := c.nodes[0]
	healthy := func() error { return n.get("/health").is(http.StatusOK) }
	c.nodes[1].pause()
	c.nodes[2].pause()
	c.awaitSilent(c.nodes[1:3]...)
	throughout(t, settleTime, healthy)
	c.nodes[3].pause()
	eventually(t, "a failing /health", func() error { return n.get("/health").is(http.StatusServiceUnavailable, "cut off") })
	for _, frozen := range c.nodes[1:4] {
		frozen.resume()
	}
	eventually(t, "a passing /health", healthy)
}

func TestAWriteForAnotherClusterIsCountedAndSuitsItsClient(t *testing.T) {
	c := startCluster(t, setup{})
	n := c.nodes[0]
	waits := map[string]string{"Telegraf/1.39.3": "1", "influxdb-client-go/2.14.0": "1", "influxdb-client-js/1.35.0": "", "influxdb-client-python/1.49.0": ""}
	for agent, wait := range waits {
		answer, header := n.send(http.MethodPost, "/api/v3/write_lp", "p,feeder=1,meter=1 kw=1 1767225600000000000", "Meterline-Cluster", "0123456789abcdef", "User-Agent", agent)
		check(t, answer.is(http.StatusServiceUnavailable))
		check(t, expect(header.Get("Retry-After") == wait, "%s got %v", agent, header))
	}
	n.awaitMetric(`meterline_http_writes_refused_total{reason="cluster"}`, func(count float64) bool { return int(count) == len(waits) })
	eventually(t, "a line in the log", func() error { return expect(c.logged(`"refusing writes" reason=cluster`) > 0, "there is none") })
}
