package record

import (
	"context"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"time"

	"meterline/internal/lab/check/history"
)

// scatterers are clients whose writes are gathered however few ranges there are.
const scatterers = 3

// scatter sends writes that meet at the gatherers. A short deadline would pass those by, so some are cancelled on their way.
func (r *Recorder) scatter(now time.Duration) {
	var writes sync.WaitGroup
	for i, runs := range r.workload.volley(now) {
		writes.Go(func() {
			w := &history.Write{Runs: runs}
			w.Outcome, w.Hasty = history.Refused, rand.IntN(6) == 0
			r.call(&w.Call, callTimeout, native{client: r.scatterers[i%scatterers]}, func(ctx context.Context, via caller) error {
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				if w.Hasty {
					defer time.AfterFunc(rand.N(100*time.Millisecond), cancel).Stop()
				}
				return via.write(ctx, w)
			})
			r.out.Writes.Add(w)
		})
	}
	writes.Wait()
}

var offersTaken = regexp.MustCompile(`(?m)^meterline_gathered_offers_total (\S+)$`)

// Offers counts the parts of scattered writes that the nodes have gathered since they last started.
func (r *Recorder) Offers(ctx context.Context) (sum int) {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	for _, node := range *r.nodes.Load() {
		_, metrics, _ := r.web.do(ctx, http.MethodGet, node, "/metrics", nil) // a silent node adds none
		if match := offersTaken.FindSubmatch(metrics); match != nil {
			count, _ := strconv.ParseFloat(string(match[1]), 64)
			sum += int(count)
		}
	}
	return sum
}
