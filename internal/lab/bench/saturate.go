package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/ctxtime"
	"meterline/internal/points/meters"
)

// Saturating writes outrun the clock, so their epoch is this far in the past,
// and they end early if they catch up.
const saturatedSlots = 7 * meters.SlotsPerDay

// saturatedRounds also keeps the record of writes to about 128 MB.
func saturatedRounds(owned, batchMeters int) int {
	const maxBatches = 16 << 20
	return max(1, min(int(saturatedSlots), maxBatches/(owned/batchMeters+1)))
}

// saturate runs each kind of query alone and then live writes alone, each as a
// period of its own, so that all the servers' CPU can be put down to it.
func (r *run) saturate(ctx context.Context) error {
	if err := ctxtime.Sleep(ctx, -r.elapsed()); err != nil {
		return err
	}
	for _, kind := range r.mix.Kinds() {
		alone := []workload.Share{{Kind: kind, Percent: 100}}
		r.closedLoop(ctx, kind.Name, func(period *report.Period, random *rand.Rand) bool {
			if r.cache != nil {
				r.cache.enforce(ctx)
			}
			if _, q, owned := r.picker.Pick(random, alone, r.elapsed(), r.dataset.Epoch-1); owned {
				r.query(ctx, period, r.elapsed(), kind, q)
			}
			return true
		})
	}
	if r.config.Collectors != noCollectors {
		var next atomic.Int64
		r.closedLoop(ctx, "write", func(period *report.Period, _ *rand.Rand) bool {
			batch := int(next.Add(1) - 1)
			if batch < r.live.Batches() {
				r.write(ctx, period, r.elapsed(), r.live, batch)
			}
			return batch < r.live.Batches()
		})
	}
	return ctx.Err()
}

// repeat has each worker repeat step until the end, or until it returns false.
func (r *run) repeat(ctx context.Context, period *report.Period, end time.Duration, step func(*report.Period, *rand.Rand) bool) {
	var workers sync.WaitGroup
	for range r.config.Workers {
		random := rand.New(rand.NewPCG(r.config.Seed, rand.Uint64()))
		workers.Go(func() {
			for more := true; more && r.elapsed() < end && ctx.Err() == nil; {
				more = step(period, random)
			}
		})
	}
	workers.Wait()
}

// closedLoop warms up with step, and then repeats it as a period.
func (r *run) closedLoop(ctx context.Context, name string, step func(*report.Period, *rand.Rand) bool) {
	r.log.Printf("saturating with %s", name)
	r.repeat(ctx, nil, r.elapsed()+r.config.Warmup, step)
	r.monitor.Cut(ctx)
	period, began := &report.Period{Name: name}, time.Now()
	r.repeat(ctx, period, r.elapsed()+r.config.Duration, step)
	period.Seconds, period.Server = time.Since(began).Seconds(), r.monitor.Cut(ctx)
	r.report.Periods = append(r.report.Periods, period)
}
