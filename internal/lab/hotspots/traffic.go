package hotspots

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"meterline/client"
	"meterline/internal/points/meters"
)

const (
	batchPoints = 1000
	flowWorkers = 32
)

// epoch is where history ends and the stream begins. The stream's clock runs as fast as its points are sent.
var epoch = time.Date(2026, time.March, 1, 0, 0, 0, 0, time.UTC)

var batches = sync.Pool{New: func() any { return new(client.Batch) }}

// flow repeats a request at a rate, or as near it as the cluster allows, until the context ends.
func (r *run) flow(ctx context.Context, perSecond float64, request func(ctx context.Context, n int64) error) {
	pace := rate.NewLimiter(rate.Limit(perSecond), flowWorkers)
	var next atomic.Int64
	for range flowWorkers {
		r.work.Go(func() {
			for pace.Wait(ctx) == nil {
				r.note(ctx, request(ctx, next.Add(1)-1))
			}
		})
	}
}

func (r *run) note(ctx context.Context, err error) {
	if err == nil {
		r.done.Add(1)
	} else if ctx.Err() == nil {
		r.failed.Add(1)
		r.firstFailure.CompareAndSwap(nil, &err)
	}
}

func (r *run) historyStart() meters.Slot {
	return meters.SlotOf(epoch.UnixNano()) - meters.Slot(r.History)*meters.SlotsPerHour
}

func (r *run) loadHistory(ctx context.Context) error {
	const group = 200
	began := time.Now()
	loaders, ctx := errgroup.WithContext(ctx)
	loaders.SetLimit(4)
	for first := 0; first < r.Meters; first += group {
		loaders.Go(func() error {
			return r.write(ctx, first, first+group, r.historyStart(), meters.SlotOf(epoch.UnixNano()))
		})
	}
	err := loaders.Wait()
	fmt.Fprintf(r.out, "history took %.0f s to load\n", time.Since(began).Seconds())
	return err
}

// startSteadyLoad has collectors that each serve a district, and queries spread evenly.
func (r *run) startSteadyLoad(ctx context.Context) {
	collectors := int64((r.Meters + batchPoints - 1) / batchPoints)
	order := rand.New(rand.NewPCG(r.Seed, 0)).Perm(int(collectors))
	r.flow(ctx, r.Points/batchPoints, func(ctx context.Context, n int64) error {
		r.rounds.Store(n / collectors)
		first, slot := order[n%collectors]*batchPoints, meters.SlotOf(epoch.UnixNano())+meters.Slot(n/collectors)
		return r.write(ctx, first, first+batchPoints, slot, slot+1)
	})
	r.flow(ctx, r.Queries, func(ctx context.Context, n int64) error { return r.query(ctx, rand.IntN(r.Meters), n%10 < 3) })
}

// write sends the readings of the meters first <= i < end in the slots from <= s < to.
func (r *run) write(ctx context.Context, first, end int, from, to meters.Slot) error {
	batch := batches.Get().(*client.Batch)
	defer batches.Put(batch)
	batch.Reset()
	var times []int64
	var values []float64
	var sum uint64
	for i := first; i < min(end, r.Meters); i++ {
		m := r.fleet.Meter(i)
		p := client.Point{Feeder: r.fleet.FeederName(m.Home), Meter: m.Name(), Channel: meters.Power.String()}
		times, values = m.Append(times[:0], values[:0], meters.Power, from, to)
		sum += checksum(times, values)
		for j := range times {
			p.Time, p.Value = times[j], values[j]
			if err := batch.Add(p); err != nil {
				return err
			}
		}
	}
	if from == r.historyStart() && to == meters.SlotOf(epoch.UnixNano()) {
		r.history.Add(sum)
	}
	return r.store.WriteBatch(ctx, batch)
}

func checksum(times []int64, values []float64) (sum uint64) {
	for i, t := range times {
		sum += (uint64(t) ^ math.Float64bits(values[i])) * 0x9e3779b97f4a7c15 >> 1
	}
	return sum
}

func (r *run) checkHistory(ctx context.Context) error {
	all := client.FeederSpan{First: r.fleet.FeederName(0), Last: r.fleet.FeederName(r.fleet.Feeders() - 1)}
	rows := r.store.Query(ctx, client.Query{Feeders: []client.FeederSpan{all}, From: time.Unix(0, r.historyStart().Start()), To: epoch})
	var sum uint64
	for rows.Next() {
		sum += checksum(rows.Columns().Times, rows.Columns().Values)
	}
	if rows.Err() == nil && sum != r.history.Load() {
		return errors.New("the history does not read back as it was written")
	}
	return rows.Err()
}

// query reads a meter's last hour, or the last five minutes of its feeder.
func (r *run) query(ctx context.Context, meter int, wholeFeeder bool) error {
	m, now := r.fleet.Meter(meter), epoch.Add(time.Duration(r.rounds.Load())*meters.Interval)
	q := client.Query{Meters: []string{m.Name()}, From: now.Add(-time.Hour)}
	if wholeFeeder {
		q = client.Query{Feeders: []client.FeederSpan{client.Feeder(r.fleet.FeederName(m.Home))}, From: now.Add(-5 * time.Minute)}
	}
	rows := r.store.Query(ctx, q)
	points := 0
	for rows.Next() {
		points += len(rows.Columns().Times)
	}
	r.pointsRead.Add(int64(points))
	return rows.Err()
}
