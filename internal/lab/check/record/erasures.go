package record

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"time"

	"meterline/client"
	"meterline/internal/lab/check/history"
)

const (
	deletesPerSecond = 2
	retentionEvery   = 8 * time.Second
)

// nextDelete takes a part of what is being written, corrected, followed or summarized.
func (w *workload) nextDelete(now time.Duration) history.Query {
	switch rand.IntN(8) {
	case 0:
		q := w.crowdQuery(now)
		q.To = q.From + int64(time.Second)
		return q
	case 1:
		q := w.liveQuery(now)
		q.To = min(q.To, time.Now().UnixNano())
		return q
	case 2:
		q := w.archiveQuery(now)
		q.To = min(q.To, q.From+int64(5*time.Hour))
		return q
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	q := history.Query{Meters: []string{w.meterName(w.rng.IntN(w.meters))}, From: math.MinInt64, To: math.MaxInt64}
	if w.rng.IntN(3) == 0 {
		q.Meters = []string{w.meterName(w.rng.IntN(fleetMeters)/5*5 + 4)} // one that changes feeder
	} else if w.sent > 0 {
		runs := w.recentWrite()
		run := runs[w.rng.IntN(len(runs))]
		if q.Meters = []string{run.Meter}; w.rng.IntN(3) > 0 {
			q.Meters = nil
			w.aim(&q, run.Series, run.Times[0])
		}
	}
	return q
}

// delete removes some points, and at once asks for them by several ways.
func (r *Recorder) delete(now time.Duration) {
	q := r.workload.nextDelete(now)
	q.AllowPartial, q.Every = false, 0
	r.erase(q, nil)
	for range 3 {
		r.read(q, 0, nil)
	}
}

func (r *Recorder) erase(q history.Query, via caller) history.Outcome {
	e := &history.Erasure{Query: q}
	e.Outcome = history.Unknown
	r.call(&e.Call, 0, via, func(ctx context.Context, via caller) error { return via.delete(ctx, e) })
	r.out.Erasures.Add(e)
	return e.Outcome
}

func (n native) delete(ctx context.Context, e *history.Erasure) error {
	err := n.client.Delete(ctx, clientQuery(e.Query))
	e.Outcome = outcomeOf(err)
	return err
}

func (h *web) delete(ctx context.Context, e *history.Erasure) error {
	for query := parameters(e.Query); ; {
		status, reply, err := h.do(ctx, http.MethodDelete, e.Gateway, "/v1/points?"+query.Encode(), nil)
		if err == nil {
			e.Outcome = history.Acknowledged
		}
		var question struct{ Yes string }
		if status != http.StatusConflict || json.Unmarshal(reply, &question) != nil {
			return err
		}
		query.Set("yes", question.Yes)
	}
}

func outcomeOf(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Acknowledged
	case errors.Is(err, client.ErrRefused):
		return history.Refused
	}
	return history.Unknown
}

// toggleRetention now and then keeps only the newer part of the archive, and leaves the retention off.
func (r *Recorder) toggleRetention(ctx context.Context) {
	rest := func() {
		select {
		case <-ctx.Done():
		case <-time.After(retentionEvery):
		}
	}
	for rest(); ctx.Err() == nil; rest() {
		r.workload.mu.Lock()
		_, oldest := r.workload.stretchOf(r.workload.archived)
		r.workload.mu.Unlock()
		r.setRetention(time.Since(time.Unix(0, oldest).Add(rand.N(2 * stretch))).Truncate(time.Second))
		rest()
		for began := time.Now(); r.setRetention(0) != history.Acknowledged && time.Since(began) < auditTimeout; {
			time.Sleep(layoutPeriod)
		}
	}
}

func (r *Recorder) setRetention(period time.Duration) history.Outcome {
	e, via := &history.Erasure{SetsRetention: true, Period: period}, native{client: r.clients[0]}
	r.call(&e.Call, callTimeout, via, func(ctx context.Context, _ caller) error {
		err := via.client.SetRetention(ctx, period)
		e.Outcome = outcomeOf(err)
		return err
	})
	r.out.Erasures.Add(e)
	return e.Outcome
}
