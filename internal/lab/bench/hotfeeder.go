package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"meterline/client"
	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/ctxtime"
)

// A run with --hot-feeder aims the whole burst at one feeder. Closed loops first
// find what its keepers can serve before the cluster has had time to react, and
// then a multiple of that is offered on a schedule.
const (
	alone = "alone"
	// The rate alone is that of the best of aloneSlices, so that opening connections does not lower it.
	aloneFor, aloneSlices = 2 * time.Second, 4
	hotPeriod             = 5 * time.Second
	// maxFeedersTried bounds the search for one that lies in a single range.
	maxFeedersTried = 100
)

func hotFeederPeriods(duration time.Duration) (names []string, starts []time.Duration) {
	names, starts = []string{alone}, []time.Duration{0}
	for from := aloneFor; from < duration; from = from.Truncate(hotPeriod) + hotPeriod {
		to := min(from.Truncate(hotPeriod)+hotPeriod, duration)
		names, starts = append(names, fmt.Sprintf("%g-%gs", from.Seconds(), to.Seconds())), append(starts, from)
	}
	return names, starts
}

// strikeOneFeeder picks the feeder nearest the wanted size that lies in one range.
func (r *run) strikeOneFeeder(ctx context.Context) (err error) {
	fleet := r.dataset.Fleet
	oddness := func(feeder int) int {
		first, end := fleet.Members(feeder)
		return max(end-first-r.config.HotMeters, r.config.HotMeters-end+first)
	}
	feeders := firstNodes(fleet.Feeders())
	slices.SortStableFunc(feeders, func(a, b int) int { return oddness(a) - oddness(b) })
	for _, feeder := range feeders[:min(len(feeders), maxFeedersTried)] {
		ranges, _, err := r.whereabouts(ctx, feeder)
		if err != nil {
			return err
		}
		if ranges == 1 {
			r.hotFeeder = feeder
			r.dataset.Strike(feeder)
			r.picker, err = workload.NewPicker(r.dataset, r.mix)
			return err
		}
	}
	return errors.New("every feeder is already cut into several ranges; give more --meters")
}

// rangesVisited returns the ids of those that a query of a feeder goes to.
func (r *run) rangesVisited(ctx context.Context, feeder int, from, to time.Time) (map[string]bool, error) {
	id := strconv.Itoa(int(workload.FeederID(feeder)))
	rows := r.store.direct.Query(ctx, client.Query{Feeders: []client.FeederSpan{client.Feeder(id)}, From: from, To: to})
	if err := rows.Drain(); err != nil {
		return nil, err
	}
	visited := map[string]bool{}
	for _, visit := range rows.Explain().Visits {
		visited[visit.Range] = true
	}
	return visited, nil
}

// whereabouts counts the ranges that hold a feeder, and the nodes that keep them.
func (r *run) whereabouts(ctx context.Context, feeder int) (ranges, keepers int, err error) {
	visited, err := r.rangesVisited(ctx, feeder, time.Time{}, time.Unix(0, 1))
	if err != nil {
		return 0, 0, err
	}
	nodes := map[string]bool{}
	all, err := r.store.direct.Ranges(ctx)
	for _, each := range all {
		for _, seat := range each.Seats {
			if visited[each.ID] && seat.Role == "keeper" {
				nodes[seat.Node.Name] = true
			}
		}
	}
	return len(visited), len(nodes), err
}

func (s *schedule) sendHotFeeder(ctx context.Context) error {
	c := &s.config
	// A trickle lets the client learn the meters' feeder, as a gateway in use would have.
	if err := s.sendQueries(ctx, s.mix.Burst, c.Rate, 0, c.Warmup); err != nil {
		return err
	}
	if err := ctxtime.Sleep(ctx, c.Warmup-s.elapsed()); err != nil {
		return err
	}
	s.report.RateAlone = s.rateAlone(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { s.watchHotFeeder(ctx) })
	return s.sendQueries(ctx, s.mix.Burst, c.HotFeeder*s.report.RateAlone, s.elapsed(), s.end())
}

func (s *schedule) rateAlone(ctx context.Context) (best float64) {
	const slice = aloneFor / aloneSlices
	var served [aloneSlices]atomic.Int64
	s.repeat(ctx, s.periodAt(s.config.Warmup), s.config.Warmup+aloneFor, func(period *report.Period, random *rand.Rand) bool {
		now := s.elapsed()
		kind, q, _ := s.picker.Pick(random, s.mix.Burst, now, s.newestAt(now))
		if s.query(ctx, period, now, kind, q) {
			if i := (s.elapsed() - s.config.Warmup) / slice; i < aloneSlices {
				served[i].Add(1)
			}
		}
		return true
	})
	for i := range served {
		best = max(best, float64(served[i].Load())/slice.Seconds())
	}
	return best
}

func (s *schedule) watchHotFeeder(ctx context.Context) {
	for _, bound := range s.bounds[1:] {
		if ctxtime.Sleep(ctx, bound-s.elapsed()) != nil {
			return
		}
		// An overloaded feeder may refuse this query too.
		_, _ = persist(ctx, func(ctx context.Context) error {
			ranges, keepers, err := s.whereabouts(ctx, s.hotFeeder)
			if err == nil {
				s.event(fmt.Sprintf("the feeder has %d range(s) on %d keepers", ranges, keepers))
			}
			return err
		})
	}
}
