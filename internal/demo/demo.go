// Package demo fills a cluster with a small made-up district and keeps it reporting.
package demo

import (
	"context"
	"strconv"
	"time"

	"meterline/client"
	"meterline/internal/meters"
)

// Meters 8760 to 8859 sit twenty to a feeder on feeders 12 to 16. All have the
// last day or so, and meters 8812 and 8813 have 90 days of power.
const (
	firstMeter, meterCount    = 8760, 100
	firstFeeder, feederMeters = 12, 20

	shortHistory = 27 * meters.SlotsPerHour
	longHistory  = 90 * meters.SlotsPerDay
	// step is how much time goes into one write, and longStep that while only two meters report.
	step, longStep = 3 * meters.SlotsPerHour, 10 * meters.SlotsPerDay
	// marker shows how far an earlier run got. People try their own writes on its neighbour.
	marker = 8813
)

// Description says what the demo holds.
const Description = "meters 8760 to 8859 on feeders 12 to 16 report power.kw, voltage.v and energy.kwh every 10 s;\n" +
	"all have the last day, and meters 8812 and 8813 have 90 days of power.kw"

// District writes the readings. They are the same on every run, so writing any twice is harmless.
type District struct {
	client *client.Client
	fleet  *meters.Fleet
	// next is the first slot not yet written.
	next   meters.Slot
	batch  client.Batch
	times  []int64
	values []float64
}

// Load writes whatever history the cluster lacks.
func Load(ctx context.Context, c *client.Client) (*District, error) {
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: meterCount, Clock: meters.GridClock, HeadEnd: meters.ExactHeadEnd})
	if err != nil {
		return nil, err
	}
	now := time.Now()
	d := &District{client: c, fleet: fleet, next: meters.SlotOf(now.UnixNano()) - longHistory}
	rows := c.Query(ctx, client.Query{Meters: []string{strconv.Itoa(marker)}, From: time.Unix(0, d.next.Start()), To: now})
	defer rows.Close()
	var last meters.Slot
	for rows.Next() {
		times := rows.Columns().Times
		last = max(last, meters.SlotOf(times[len(times)-1]))
	}
	if rows.Err() != nil {
		return nil, rows.Err()
	}
	// The earlier run's last write may have been saved only in part.
	d.next = max(d.next, last-longStep)
	if last > meters.SlotOf(now.UnixNano())-shortHistory+step {
		d.next = last - step
	}
	return d, d.catchUp(ctx)
}

// Report writes new readings until ctx ends. After a failure it catches up later.
func (d *District) Report(ctx context.Context, failed func(error)) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if err := d.catchUp(ctx); err != nil && ctx.Err() == nil {
				failed(err)
			}
		}
	}
}

func (d *District) catchUp(ctx context.Context) error {
	// Only whole slots are written, so no reading lies in the future.
	now := meters.SlotOf(time.Now().UnixNano())
	for d.next < now {
		end := min(d.next+step, now)
		if everyone := now - shortHistory; end < everyone {
			end = min(d.next+longStep, everyone)
		}
		d.batch.Reset()
		for i := range meterCount {
			for channel := range meters.Channel(meters.Channels) {
				from := d.next
				if number := firstMeter + i; channel != meters.Power || number != 8812 && number != marker {
					from = max(from, now-shortHistory)
				}
				if err := d.add(i, channel, from, end); err != nil {
					return err
				}
			}
		}
		if err := d.client.WriteBatch(ctx, &d.batch); err != nil {
			return err
		}
		d.next = end
	}
	return nil
}

func (d *District) add(i int, channel meters.Channel, from, to meters.Slot) error {
	if from >= to {
		return nil
	}
	meter := d.fleet.Meter(i)
	d.times, d.values = meter.Append(d.times[:0], d.values[:0], channel, from, to)
	point := client.Point{Feeder: strconv.Itoa(firstFeeder + i/feederMeters), Meter: strconv.Itoa(firstMeter + i), Channel: channel.String()}
	for j := range d.times {
		point.Time, point.Value = d.times[j], d.values[j]
		if err := d.batch.Add(point); err != nil {
			return err
		}
	}
	return nil
}
