package scale

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/client"
)

const (
	metersEach, pointsEach = 8, 2048
	// The values are noise, so that few points make many ranges.
	feederBytes = metersEach * pointsEach * 7
	workers     = 16
	interval    = 10 * time.Second
)

var epoch = time.Date(2026, time.March, 1, 0, 0, 0, 0, time.UTC)

// dataset is a fleet whose every reading follows from its meter's number.
type dataset struct {
	feeders int
	// done counts the feeders that the running pass has finished.
	done atomic.Int64
}

func datasetFor(nodes int, mibEach float64) *dataset {
	const copies = 3
	return &dataset{feeders: int(math.Ceil(float64(nodes) * mibEach * (1 << 20) / copies / feederBytes))}
}

func (d *dataset) points() int { return d.feeders * metersEach * pointsEach }

func readings(meter int) *rand.Rand { return rand.New(rand.NewPCG(uint64(meter), 0)) }

func timeOf(reading int) int64 { return epoch.UnixNano() + int64(reading)*int64(interval) }

// eachFeeder visits the feeders in a shuffled order, several at a time.
func (d *dataset) eachFeeder(ctx context.Context, visit func(ctx context.Context, feeder int) error) error {
	d.done.Store(0)
	group, visiting := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for _, feeder := range rand.New(rand.NewPCG(1, 0)).Perm(d.feeders) {
		if visiting.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := visit(visiting, feeder); err != nil {
				return fmt.Errorf("feeder %d: %w", feeder, err)
			}
			d.done.Add(1)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (d *dataset) write(ctx context.Context, store *client.Client) error {
	return d.eachFeeder(ctx, func(ctx context.Context, feeder int) error {
		var batch client.Batch
		for meter := feeder * metersEach; meter < (feeder+1)*metersEach; meter++ {
			p, values := client.Point{Feeder: strconv.Itoa(feeder), Meter: strconv.Itoa(meter), Channel: "noise"}, readings(meter)
			for i := range pointsEach {
				p.Time, p.Value = timeOf(i), values.Float64()
				if err := batch.Add(p); err != nil {
					return err
				}
			}
		}
		return store.WriteBatch(ctx, &batch)
	})
}

// check reads every point back by its feeder, and one meter of each feeder through the directory.
func (d *dataset) check(ctx context.Context, store *client.Client) error {
	return d.eachFeeder(ctx, func(ctx context.Context, feeder int) error {
		first := feeder * metersEach
		byFeeder := client.Query{Feeders: []client.FeederSpan{client.Feeder(strconv.Itoa(feeder))}}
		if err := expect(store.Query(ctx, byFeeder), first, metersEach); err != nil {
			return err
		}
		meter := first + feeder%metersEach
		return expect(store.Query(ctx, client.Query{Meters: []string{strconv.Itoa(meter)}}), meter, 1)
	})
}

// expect fails unless the rows are exactly the readings of so many meters from first on.
func expect(rows *client.Rows, first, meters int) error {
	defer rows.Close()
	var values *rand.Rand
	seen := 0
	for rows.Next() {
		got := rows.Columns()
		for i, t := range got.Times {
			meter, reading := first+seen/pointsEach, seen%pointsEach
			if reading == 0 {
				values = readings(meter)
			}
			if t != timeOf(reading) || got.Values[i] != values.Float64() {
				return fmt.Errorf("wrong answer: reading %d of meter %d", reading, meter)
			}
			seen++
		}
	}
	if rows.Err() == nil && seen != meters*pointsEach {
		return fmt.Errorf("wrong answer: %d points from meter %d on, not %d", seen, first, meters*pointsEach)
	}
	return rows.Err()
}
