package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/usage"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/ctxtime"
	"meterline/internal/points/meters"
)

// maxOutstanding bounds the driver's memory when the store stalls. Reaching it voids the run.
const maxOutstanding = 100_000

// The periods.
const (
	calm    = "calm"
	burst   = "burst"
	failure = "failure"
	after   = "after"
)

// schedule sends each request when it is due, however the earlier ones fare.
type schedule struct {
	*run
	// bounds[i] is when period i begins. The last is the end of the run.
	bounds      []time.Duration
	outstanding atomic.Int64
}

func (r *run) openLoop(ctx context.Context) error {
	c := &r.config
	s := &schedule{run: r}
	s.planPeriods()
	r.log.Printf("running for %v", c.Warmup+c.Duration)

	streams, ctx := errgroup.WithContext(ctx)
	streams.Go(func() error { return s.markPeriods(ctx, streams) })
	ask := func(rate float64, from, to time.Duration) {
		streams.Go(func() error { return s.sendQueries(ctx, r.mix.Steady, rate, from, to) })
		if r.mix.Burst != nil && c.HotFeeder == 0 {
			streams.Go(func() error {
				return s.sendQueries(ctx, r.mix.Burst, rate*workload.BurstFactor, max(from, c.burstFrom()), to)
			})
		}
	}
	if len(c.Rates) == 0 {
		ask(c.Rate, 0, s.end())
	} else {
		ask(c.Rates[0], 0, c.Warmup)
	}
	for i, rate := range c.Rates {
		ask(rate, s.bounds[i], s.bounds[i+1])
	}
	if c.HotFeeder != 0 {
		streams.Go(func() error { return s.sendHotFeeder(ctx) })
	}
	if c.Collectors != noCollectors {
		streams.Go(func() error { return s.sendFeed(ctx, r.live, 0) })
		if r.mix.Burst != nil {
			streams.Go(func() error { return s.sendFeed(ctx, r.backlog, c.burstFrom()) })
		}
	}
	return streams.Wait()
}

func (s *schedule) planPeriods() {
	c := &s.config
	names, starts := []string{calm}, []time.Duration{0}
	switch {
	case c.HotFeeder != 0:
		names, starts = hotFeederPeriods(c.Duration)
	case len(c.Rates) > 0:
		names, starts = nil, nil
		for i, rate := range c.Rates {
			names, starts = append(names, fmt.Sprint("rate ", rate)), append(starts, c.Duration*time.Duration(i)/time.Duration(len(c.Rates)))
		}
	case s.mix.Burst != nil:
		names, starts = append(names, burst), append(starts, max(c.BurstAt, 0))
	}
	if c.Fault != "" {
		names, starts = append(names, failure, after), append(starts, c.FaultAt, c.FaultAt+c.FaultFor)
	}
	starts = append(starts, c.Duration)
	for i, name := range names {
		if length := starts[i+1] - starts[i]; length > 0 {
			s.report.Periods = append(s.report.Periods, &report.Period{Name: name, Seconds: length.Seconds()})
			s.bounds = append(s.bounds, c.Warmup+starts[i])
		}
	}
	s.bounds = append(s.bounds, c.Warmup+c.Duration)
}

func (s *schedule) end() time.Duration { return s.bounds[len(s.bounds)-1] }

// periodAt returns nil during the warm-up.
func (s *schedule) periodAt(due time.Duration) *report.Period {
	next, _ := slices.BinarySearch(s.bounds, due+1)
	if next == 0 {
		return nil
	}
	return s.report.Periods[next-1]
}

// markPeriods reads the servers' use at each bound, and sets off the fault.
func (s *schedule) markPeriods(ctx context.Context, streams *errgroup.Group) error {
	var ownBefore time.Duration
	var followedBefore report.Following
	for i, bound := range s.bounds {
		if err := ctxtime.Sleep(ctx, bound-s.elapsed()); err != nil {
			return err
		}
		own, followed, used := usage.OwnCPU(), s.store.following(), s.monitor.Cut(ctx)
		if i > 0 {
			ended := s.report.Periods[i-1]
			ended.Server, ended.DriverCores = used, (own-ownBefore).Seconds()/ended.Seconds
			ended.Following = followed.Since(followedBefore)
			ended.DriverBusy = ended.DriverCores / float64(runtime.GOMAXPROCS(0))
			s.report.Driver.Busy = max(s.report.Driver.Busy, ended.DriverBusy)
		}
		ownBefore, followedBefore = own, followed
		if bound < s.end() && s.report.Periods[i].Name == failure {
			streams.Go(func() error { return s.inflictFault(ctx, used) })
		}
	}
	return nil
}

// sendQueries spaces queries as independent analysts would: a Poisson stream.
func (s *schedule) sendQueries(ctx context.Context, shares []workload.Share, rate float64, from, to time.Duration) error {
	requests := newCrew()
	defer requests.dismiss()
	random := rand.New(rand.NewPCG(s.config.Seed, uint64(from)))
	if c := &s.config; c.WholeFleet {
		random, rate = rand.New(rand.NewPCG(c.Seed, uint64(from)+uint64(c.Shard))), rate/float64(c.Shards)
	}
	for seconds := from.Seconds(); ctx.Err() == nil; {
		if seconds += random.ExpFloat64() / rate; seconds >= to.Seconds() {
			break
		}
		due := time.Duration(seconds * float64(time.Second))
		if kind, q, owned := s.picker.Pick(random, shares, due, s.newestAt(due)); owned {
			period := s.periodAt(due)
			s.dispatch(ctx, requests, period, due, func() { s.query(ctx, period, due, kind, q) })
		}
	}
	return ctx.Err()
}

// newestAt returns the slot that the collectors are sending.
func (s *schedule) newestAt(due time.Duration) meters.Slot {
	if s.config.Collectors == noCollectors {
		return s.dataset.Epoch - 1
	}
	return s.dataset.Epoch + meters.Slot(due/meters.Interval)
}

func (s *schedule) sendFeed(ctx context.Context, feed *workload.Feed, from time.Duration) error {
	requests := newCrew()
	defer requests.dismiss()
	for batch := 0; batch < feed.Batches() && ctx.Err() == nil; batch++ {
		if due := from + feed.Due(batch); due < s.end() {
			period := s.periodAt(due)
			s.dispatch(ctx, requests, period, due, func() { s.write(ctx, period, due, feed, batch) })
		}
	}
	return ctx.Err()
}

// dispatch waits until a request is due, and starts it.
func (s *schedule) dispatch(ctx context.Context, requests *crew, period *report.Period, due time.Duration, request func()) {
	const coarse = 2 * time.Millisecond
	if wait := due - s.elapsed(); wait > coarse && ctxtime.Sleep(ctx, wait-coarse) != nil {
		return
	}
	for wait := due - s.elapsed(); wait > 0; wait = due - s.elapsed() {
		requests.alarm.sleep(wait)
	}
	if s.outstanding.Load() >= maxOutstanding {
		s.recorder.Dropped()
		return
	}
	s.outstanding.Add(1)
	requests.run(func() {
		defer s.outstanding.Add(-1)
		if period != nil {
			s.recorder.Began(period, s.elapsed()-due)
		}
		request()
	})
}
