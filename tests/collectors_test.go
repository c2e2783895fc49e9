package tests

import (
	"net/http"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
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

// A courier asks for no permit, so the offer itself must be refused.
func TestANodeThatIsCutOffGathersNothing(t *testing.T) {
	c := startCluster(t, setup{})
	n := c.nodes[0]
	for _, other := range c.nodes[1:4] {
		other.pause()
	}
	eventually(t, "a failing /health", func() error { return n.get("/health").is(http.StatusServiceUnavailable, "cut off") })
	var points batch.Builder
	points.Add(keys.AppendSeries(nil, "1", "1", "kw"), 1767225600e9, 1)
	points.Sort()
	offer := protocol.GatherRequest{Span: keys.PointSpace, Pace: protocol.MaxWavePace}
	offer.Batch, _ = points.Encode(nil, 0, points.Len(), protocol.MaxPieceBytes)
	check(t, offer.Era.Set(format.V7{}, 1))
	pool := transport.NewPool(transport.Security{})
	defer pool.Close()
	var reply protocol.GatherReply
	check(t, pool.Ask(t.Context(), n.addr, protocol.MethodGather, &offer, &reply))
	check(t, expect(reply.Fault.Code == protocol.Unavailable, "it has answered %+v", reply))
	for _, other := range c.nodes[1:4] {
		other.resume()
	}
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
