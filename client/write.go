package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"meterline/internal/batch"
	"meterline/internal/keys"
	"meterline/internal/route"
)

// Point is one reading. Writing the same feeder, meter, channel and time again replaces the value.
type Point struct {
	// Feeder may be empty. Ids are text, so "007" is not "7".
	Feeder, Meter, Channel string
	// Time is nanoseconds since 1970, as from time.Time.UnixNano.
	Time int64
	// Value comes back bit for bit.
	Value float64
}

// Batch collects points for WriteBatch, and is for one goroutine at a time.
// The zero value is ready to use. Of points with the same key, the last added wins.
type Batch struct {
	points batch.Builder
	series []byte
}

// Add adds a point, or returns ErrInvalid and leaves the batch as it was.
func (b *Batch) Add(p Point) error { return add(b, p.Feeder, p.Meter, p.Channel, p.Time, p.Value) }

// AddBytes is Add for a parser that holds its names as bytes. It copies them.
func (b *Batch) AddBytes(feeder, meter, channel []byte, time int64, value float64) error {
	return add(b, feeder, meter, channel, time, value)
}

func add[T keys.Text](b *Batch, feeder, meter, channel T, time int64, value float64) error {
	err := cmp.Or(
		keys.CheckName("feeder", feeder, keys.MaxIDLength),
		checkMeter(meter),
		keys.CheckName("channel", channel, keys.MaxChannelLength),
		checkTime(time))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	b.series = keys.AppendSeries(b.series[:0], feeder, meter, channel)
	b.points.Add(b.series, time, value)
	return nil
}

func checkMeter[T keys.Text](meter T) error {
	if len(meter) == 0 {
		return errors.New("the meter is empty")
	}
	return keys.CheckName("meter", meter, keys.MaxIDLength)
}

func checkTime(time int64) error {
	if time == keys.MaxTime {
		return fmt.Errorf("time %d is too late to store", time)
	}
	return nil
}

// Len returns the number of points. A write may lower it, by dropping points that later ones replace.
func (b *Batch) Len() int { return b.points.Len() }

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() { b.points.Reset() }

var batches = sync.Pool{New: func() any { return new(Batch) }}

// Write saves points, as WriteBatch does. If any is invalid, none is saved.
func (c *Client) Write(ctx context.Context, points []Point) error {
	b := batches.Get().(*Batch)
	defer batches.Put(b)
	b.Reset()
	for i := range points {
		p := &points[i]
		// History comes a series at a time, and its names need checking only once.
		if i > 0 && p.Meter == points[i-1].Meter && p.Channel == points[i-1].Channel && p.Feeder == points[i-1].Feeder && checkTime(p.Time) == nil {
			b.points.Add(b.series, p.Time, p.Value)
		} else if err := b.Add(*p); err != nil {
			return fmt.Errorf("%w: point %d: %w", ErrRefused, i, err)
		}
	}
	return c.WriteBatch(ctx, b)
}

// WriteBatch returns nil once every point is durable. It retries until the
// context ends, or for Config.Timeout if that has no deadline, and then returns
// ErrRefused or ErrUnknown. A write is not atomic: queries may see part of it.
//
// The batch keeps its points, and may be written again or Reset straight away.
func (c *Client) WriteBatch(ctx context.Context, b *Batch) error {
	if b.Len() == 0 {
		return nil
	}
	b.points.Sort()
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	d := c.newDriver(ctx)
	defer d.end()
	write := c.router.Write(d, &b.points, time.Until(deadline))
	for interrupt := ctx.Done(); !write.Done(); d.step(write, interrupt) {
		// The context's end also ends the calls, and each says whether it got as far as a node.
		if err := ctx.Err(); err != nil && interrupt != nil {
			if errors.Is(err, context.DeadlineExceeded) {
				err = route.ErrTimeout
			}
			write.Stop(err)
			interrupt = nil
		}
	}
	return write.Err()
}
