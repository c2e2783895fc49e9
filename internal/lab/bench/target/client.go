package target

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"meterline/client"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
	"meterline/internal/points/run"
)

// Client reads and writes through the Go client.
type Client struct {
	Client *client.Client
	// Drain leaves undecoded the answers that are only to be counted, and counts none of their points.
	Drain bool
}

func clientQuery(q workload.Query) client.Query {
	request := client.Query{From: time.Unix(0, q.From.Start()), To: time.Unix(0, q.To.Start())}
	if q.Slide > 0 {
		request.From, request.To = request.From.Add(q.Slide-meters.Interval), request.To.Add(q.Slide)
	}
	if id := strconv.FormatUint(uint64(q.ID), 10); q.ByFeeder {
		request.Feeders = []client.FeederSpan{{First: id, Last: strconv.FormatUint(uint64(q.ID)+uint64(q.More), 10)}}
	} else {
		request.Meters = []string{id}
	}
	return request
}

// Query implements Reader.
func (c Client) Query(ctx context.Context, q workload.Query, sink workload.Sink) error {
	rows := c.Client.Query(ctx, clientQuery(q))
	defer rows.Close()
	count, counting := sink.(*Count)
	if counting && c.Drain {
		return rows.Drain()
	}
	for rows.Next() {
		columns := rows.Columns()
		if counting {
			*count += Count(len(columns.Times))
			continue
		}
		points := run.Points{Times: columns.Times, Values: columns.Values}
		if q.Slide > 0 {
			if points = points.Between(q.From.Start(), q.To.Start()); len(points.Times) == 0 {
				continue
			}
		}
		series, err := parseSeries(columns.Feeder, columns.Meter, columns.Channel)
		if err != nil {
			return err
		}
		sink.Add(series, points.Times, points.Values)
	}
	return rows.Err()
}

// NewBatch implements Writer.
func (c Client) NewBatch() Batch { return &clientBatch{client: c.Client} }

type clientBatch struct {
	client                 *client.Client
	batch                  client.Batch
	feeder, meter, channel []byte
	err                    error
}

func (b *clientBatch) Add(series workload.Series, times []int64, values []float64) {
	if b.feeder = b.feeder[:0]; series.Feeder != workload.NoFeeder {
		b.feeder = strconv.AppendUint(b.feeder, uint64(series.Feeder), 10)
	}
	b.meter = strconv.AppendUint(b.meter[:0], uint64(series.Meter), 10)
	b.channel = append(b.channel[:0], series.Channel.String()...)
	for i := 0; i < len(times) && b.err == nil; i++ {
		b.err = b.batch.AddBytes(b.feeder, b.meter, b.channel, times[i], values[i])
	}
}

func (b *clientBatch) Send(ctx context.Context) error {
	if b.err != nil {
		return b.err
	}
	err := b.client.WriteBatch(ctx, &b.batch)
	if errors.Is(err, client.ErrRefused) {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return err
}

func (b *clientBatch) Reset() {
	b.batch.Reset()
	b.err = nil
}
