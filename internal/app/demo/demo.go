// Package demo fills a cluster with a small made-up district and keeps it reporting.
package demo

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"meterline/client"
	"meterline/internal/points/meters"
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
	// progressFile has the first slot not yet written. The points cannot tell, since people correct and delete them.
	progressFile = "demo-progress"
)

// Description says what the demo holds.
const Description = "meters 8760 to 8859 on feeders 12 to 16 report power.kw, voltage.v and energy.kwh every 10 s;\n" +
	"all have the last day, and meters 8812 and 8813 have 90 days of power.kw"

// District writes the readings, each of them once.
type District struct {
	client       *client.Client
	fleet        *meters.Fleet
	progressPath string
	// next is the first slot not yet written.
	next   meters.Slot
	batch  client.Batch
	times  []int64
	values []float64
}

// Load writes the history since the last run, of which it keeps a note in dir.
func Load(ctx context.Context, c *client.Client, dir string) (*District, error) {
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: meterCount, Clock: meters.GridClock, HeadEnd: meters.ExactHeadEnd})
	if err != nil {
		return nil, err
	}
	d := &District{client: c, fleet: fleet, progressPath: filepath.Join(dir, progressFile)}
	if d.next, err = d.progress(ctx); err != nil {
		return nil, err
	}
	if d.next == 0 {
		if err := d.declare(ctx); err != nil {
			return nil, err
		}
	}
	d.next = max(d.next, meters.SlotOf(time.Now().UnixNano())-longHistory)
	if err := d.noteProgress(); err != nil {
		return nil, err
	}
	return d, d.catchUp(ctx)
}

// declare says what the channels are, for the demo's meters alone. Some of the homes have solar panels, so the register runs both ways.
func (d *District) declare(ctx context.Context) (err error) {
	for _, channel := range []client.Channel{
		{Name: meters.Power.String(), Kind: client.KindLoad},
		{Name: meters.Voltage.String(), Kind: client.KindLoad},
		{Name: meters.Energy.String(), Kind: client.KindNet, MaxRate: 25},
	} {
		channel.FirstMeter, channel.LastMeter = strconv.Itoa(firstMeter), strconv.Itoa(firstMeter+meterCount-1)
		if channel.Interval = 10 * time.Second; err == nil {
			err = d.client.DeclareChannel(ctx, channel)
		}
	}
	return err
}

// progress goes by the newest reading in a folder that has no note.
func (d *District) progress(ctx context.Context) (next meters.Slot, err error) {
	text, _ := os.ReadFile(d.progressPath)
	if _, err := fmt.Sscanln(string(text), &next); err == nil {
		return next, nil
	}
	feeders := client.FeederSpan{First: strconv.Itoa(firstFeeder), Last: strconv.Itoa(firstFeeder + (meterCount-1)/feederMeters)}
	rows := d.client.Query(ctx, client.Query{Feeders: []client.FeederSpan{feeders}, Latest: true})
	defer rows.Close()
	for rows.Next() {
		next = max(next, meters.SlotOf(rows.Columns().Times[0])+1)
	}
	return next, rows.Err()
}

func (d *District) noteProgress() error {
	file, err := os.Create(d.progressPath + ".new")
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%d\n", d.next)
	if err = cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), d.progressPath)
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
				if number := firstMeter + i; channel != meters.Power || number != 8812 && number != 8813 {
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
		if err := d.noteProgress(); err != nil {
			return err
		}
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
