package tests

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	influxdb "github.com/influxdata/influxdb-client-go/v2"
	influxhttp "github.com/influxdata/influxdb-client-go/v2/api/http"
	influxlog "github.com/influxdata/influxdb-client-go/v2/log"

	"meterline/client"
)

// The client does its own batching and retrying, through the loss of a leader,
// of the node that it writes to, and of a majority.
func TestInfluxClientLosesNothingThroughNodeFailures(t *testing.T) {
	c := startCluster(t, setup{})
	leader := c.settle()[0].leader
	others := without(c.nodes, leader)
	gateway := others[0]
	// By default it gives a batch up after five tries.
	options := influxdb.DefaultOptions().SetPrecision(time.Second).SetBatchSize(50).SetFlushInterval(50).
		SetRetryInterval(200).SetMaxRetryInterval(1000).SetMaxRetries(1000).SetRetryBufferLimit(1 << 20)
	influxlog.Log = nil
	influx := influxdb.NewClientWithOptions(gateway.url(""), "unused", options)
	defer influx.Close()
	writer := influx.WriteAPI("org", "bucket")
	var broken, refused atomic.Int64
	writer.SetWriteFailedCallback(func(_ string, err influxhttp.Error, _ uint) bool {
		if err.StatusCode == http.StatusServiceUnavailable {
			refused.Add(1)
		} else {
			broken.Add(1)
		}
		return true
	})

	sent := 0
	sendUntil := func(what string, done func() error) {
		eventually(t, what, func() error {
			for range 50 {
				tags := map[string]string{"feeder": "1", "meter": strconv.Itoa(sent % 10)}
				writer.WritePoint(influxdb.NewPoint("power", tags, map[string]any{"kw": float64(sent)}, time.Unix(epoch+int64(sent), 0)))
				sent++
			}
			return done()
		})
	}
	saved := func(count int) func() error {
		return func() error {
			rows, got := c.db.Query(t.Context(), client.Query{Feeders: feederOne.Feeders, To: time.Unix(epoch+int64(count), 0)}), 0
			for rows.Next() {
				for i, value := range rows.Columns().Values {
					got++
					if at := rows.Columns().Times[i]; at != (epoch+int64(value))*int64(time.Second) {
						return fmt.Errorf("%v at %d", value, at)
					}
				}
			}
			return expect(got == count && rows.Err() == nil, "%d of %d points; %v", got, count, rows.Err())
		}
	}
	sendUntil("the first points", saved(200))
	kill(leader)
	sendUntil("points past the dead leader", saved(sent+200))
	kill(gateway)
	sendUntil("a broken connection", func() error { return expect(broken.Load() > 0, "none") })
	start(leader, gateway)
	c.awaitHealthy()
	sendUntil("points past the restart", saved(sent+200))
	before := refused.Load()
	kill(others[1:]...)
	sendUntil("a refusal", func() error { return expect(refused.Load() > before, "none") })
	start(others[1:]...)
	sendUntil("every point", saved(sent+200))
}

func TestCollectorsProbesAreAnswered(t *testing.T) {
	n := startCluster(t, setup{}).nodes[0]
	check(t, n.get("/ping").is(http.StatusNoContent))
	check(t, n.get("/health").is(http.StatusOK, `"pass"`))
	answer, _ := n.send(http.MethodPost, "/query", `q=CREATE+DATABASE+"telegraf"`, "Content-Type", "application/x-www-form-urlencoded")
	check(t, answer.is(http.StatusOK))
	answer, _ = n.send(http.MethodPost, "/write?db=telegraf", zipped("power,meter=1 kw=1 1767225600000000000"), "Content-Encoding", "gzip")
	check(t, answer.is(http.StatusNoContent))
	wantPoints(t, n, "meter=1", "0=1")
}
