package record

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"meterline/client"
	"meterline/internal/lab/check/history"
	"meterline/internal/lab/ctxtime"
)

const (
	floodClients, floodCallersEach = 64, 32
	floodPause                     = 10 * time.Millisecond
	floodFeeders, floodMeters      = 4, 500
)

// Flood calls as fast as it can until the context ends, whatever the answers. It records nothing:
// its queries are dear for the nodes, and its writes go to the same few keys, which no recorded query selects.
func (r *Recorder) Flood(ctx context.Context) error {
	var callers sync.WaitGroup
	defer callers.Wait()
	for range floodClients {
		gateway, err := newWeb(r.config.Credentials)
		if err != nil {
			return err
		}
		c, err := r.newClient()
		if err != nil {
			return err
		}
		callers.Go(func() {
			defer c.Close()
			defer gateway.client.CloseIdleConnections()
			var own sync.WaitGroup
			for i := range floodCallersEach {
				own.Go(func() {
					for ctxtime.Sleep(ctx, floodPause) == nil {
						r.floodOnce(ctx, i, c, gateway)
					}
				})
			}
			own.Wait()
		})
	}
	return nil
}

func (r *Recorder) floodOnce(ctx context.Context, kind int, c *client.Client, gateway *web) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nodes := *r.nodes.Load()
	node, feeder := nodes[rand.IntN(len(nodes))], rand.IntN(feeders-4)
	q := history.Query{FirstFeeder: r.workload.feederName(feeder), LastFeeder: r.workload.feederName(feeder + 4), From: math.MinInt64, To: math.MaxInt64}
	switch kind % 4 {
	case 0:
		_ = native{client: c}.write(ctx, &history.Write{Runs: r.floodRuns()})
	case 1:
		_ = gateway.write(ctx, &history.Write{Call: history.Call{Gateway: node}, Runs: r.floodRuns()})
	case 2:
		q.Total, q.Every = true, 24*time.Hour
		_ = native{client: c}.read(ctx, &history.Read{Query: q})
	case 3:
		q.From = clockAt(r.out.Elapsed() - 10*time.Second)
		q.To = q.From + int64(time.Minute)
		_, _, _ = gateway.do(ctx, http.MethodGet, node, "/v1/points?"+parameters(q).Encode(), nil)
	}
}

func (r *Recorder) floodRuns() []history.Run {
	feeder, runs := r.config.Prefix+"zflood"+strconv.Itoa(rand.IntN(floodFeeders)), make([]history.Run, floodMeters)
	for i := range runs {
		series := history.Series{Feeder: feeder, Meter: feeder + "-" + strconv.Itoa(i), Channel: power}
		runs[i] = history.Run{Series: series, Times: []int64{origin}, Values: []float64{rand.Float64()}}
	}
	return runs
}
