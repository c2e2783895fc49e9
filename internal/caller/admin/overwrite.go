package admin

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"meterline/internal/caller/backup"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// A backup's reading with no feeder may since have been sent with one, which hides whatever a restore writes on the empty feeder.
// So an overwrite corrects it on that feeder too, as any write with no feeder would.

// hiddenAtOnce bounds the readings that share one look through the backup, and pointsPerLook those that share one at the cluster.
const hiddenAtOnce, pointsPerLook = 1 << 17, 8192

// hiddenReading has no feeder in the backup, and another value on a feeder in the cluster.
type hiddenReading struct {
	value float64
	// feeders are all that hold it.
	feeders []string
}

type hiddenReadings map[settle.Reading]hiddenReading

// requireCorrectable refuses an overwrite that would leave a reading hidden, or have to guess its feeder.
func (r *restore) requireCorrectable(ctx context.Context) error {
	leftOut := map[string]bool{}
	err := r.eachHidden(ctx, func(hidden hiddenReadings) error {
		ambiguous := map[settle.Reading][]string{}
		for reading, h := range hidden {
			if len(h.feeders) > 1 {
				ambiguous[reading] = h.feeders
			} else if !r.restores(h.feeders[0]) {
				leftOut[h.feeders[0]] = true
			}
		}
		if len(ambiguous) == 0 {
			return nil
		}
		first := slices.MinFunc(slices.Collect(maps.Keys(ambiguous)), settle.Reading.Compare)
		return route.Invalid(fmt.Errorf("meter %q has no feeder in the backup, and the feeders %q now each hold its reading of %q at %s; delete those that are wrong first",
			first.Meter, ambiguous[first], first.Channel, keys.TimeText(first.Time)))
	})
	if err != nil || len(leftOut) == 0 {
		return err
	}
	return route.Invalid(fmt.Errorf("readings with no feeder have since been replaced by ones that name one, and would stay hidden; restore these feeders too: %s",
		listFeeders(slices.SortedFunc(maps.Keys(leftOut), keys.CompareIDs))))
}

// correctHidden follows the loading, so that each replacement which the backup has is among its reading's holders.
func (r *restore) correctHidden(ctx context.Context) error {
	return r.eachHidden(ctx, func(hidden hiddenReadings) error {
		return r.client.BackupPoints("").Write(ctx, &r.task, func(points *batch.Builder) {
			var series []byte
			for reading, h := range hidden {
				for _, feeder := range h.feeders {
					if r.restores(feeder) {
						series = keys.AppendSeries(series[:0], feeder, reading.Meter, reading.Channel)
						points.Add(series, reading.Time, h.value)
					}
				}
			}
		})
	})
}

func (r *restore) restores(feeder string) bool {
	return backup.Wanted(r.task.Only, keys.Feeders(feeder, feeder))
}

// eachHidden visits the hidden readings, some at a time.
func (r *restore) eachHidden(ctx context.Context, visit func(hiddenReadings) error) error {
	if !r.restores("") {
		return nil
	}
	unsearched, hidden := map[settle.Reading]float64{}, hiddenReadings{}
	search := func(last bool) error {
		if err := r.client.findHidden(ctx, unsearched, hidden); err != nil {
			return err
		}
		if clear(unsearched); !last && len(hidden) < hiddenAtOnce {
			return nil
		}
		defer clear(hidden)
		if err := r.leaveOutReplaced(ctx, hidden); err != nil {
			return err
		}
		return visit(hidden)
	}
	err := r.archive.EachFeederless(ctx, r.manifest, func(name keys.Series, times []int64, values []float64) error {
		for i, at := range times {
			unsearched[settle.Reading{Meter: name.Meter, Channel: name.Channel, Time: at}] = values[i]
		}
		if len(unsearched) < pointsPerLook {
			return nil
		}
		return search(false)
	})
	if err != nil {
		return err
	}
	return search(true)
}

// findHidden adds those of the readings that a named feeder holds with another value. It passes over the restore's marks.
func (c *Client) findHidden(ctx context.Context, values map[settle.Reading]float64, hidden hiddenReadings) error {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	readings, meters := slices.Collect(maps.Keys(values)), []string(nil)
	for _, reading := range readings {
		meters = append(meters, reading.Meter)
	}
	return remote.KeepLooking(ctx, func() error {
		l := c.remote.LookUp(ctx)
		feeders, err := l.FeedersOfMeters(meters)
		if err != nil || l.Standing.IDs == declared.IDsPerFeeder {
			return err
		}
		holders, differs := map[settle.Reading][]string{}, map[settle.Reading]bool{}
		if err := l.Find(readings, settle.Named(feeders), func(feeder string, reading settle.Reading, value float64) {
			if !slices.Contains(holders[reading], feeder) {
				holders[reading] = append(holders[reading], feeder)
			}
			differs[reading] = differs[reading] || math.Float64bits(value) != math.Float64bits(values[reading])
		}); err != nil {
			return err
		}
		for reading, feeders := range holders {
			if differs[reading] {
				hidden[reading] = hiddenReading{values[reading], feeders}
			}
		}
		return nil
	})
}

// leaveOutReplaced drops the readings that the backup itself has on one of their holders, or may lack there.
func (r *restore) leaveOutReplaced(ctx context.Context, hidden hiddenReadings) error {
	lacking, holders := r.lacking().Disjoint(), map[string]bool{}
	first, last := int64(keys.MaxTime), int64(keys.MinTime)
	for reading, h := range hidden {
		first, last = min(first, reading.Time), max(last, reading.Time)
		for _, feeder := range h.feeders {
			if holders[feeder] = true; len(lacking) > 0 && lacking.Overlaps(keys.Meter(feeder, reading.Meter)) {
				delete(hidden, reading)
			}
		}
	}
	var spans keys.Spans
	for feeder := range holders {
		spans = append(spans, keys.Feeders(feeder, feeder))
	}
	spans = spans.Disjoint()
	wanted := func(span keys.Span, from, to int64) bool {
		return from <= last && first < to && len(spans.Near(span)) > 0
	}
	return r.archive.EachBlock(ctx, r.manifest, wanted, func(name keys.Series, times []int64, _ []float64) error {
		if holders[name.Feeder] {
			for _, at := range times {
				delete(hidden, settle.Reading{Meter: name.Meter, Channel: name.Channel, Time: at})
			}
		}
		return nil
	})
}

// dropOverwritten removes the cluster's own readings with no feeder that the backup has under one. The survey might take them for hidden corrections.
func (r *restore) dropOverwritten(ctx context.Context) error {
	within := keys.Selection{From: keys.MaxTime, To: keys.MinTime}
	for _, h := range r.order.Holds {
		if h.Guard && keys.EmptyFeeder.Covers(h.Span) {
			within.Span, within.From, within.To = within.Span.Hull(h.Span), min(within.From, h.From), max(within.To, h.To)
		}
	}
	return persist(ctx, func() error {
		return settle.DropOverwritten(r.client.remote.Operations(ctx), within, func(rivals map[settle.Reading][]string) ([]settle.Reading, error) {
			return r.restoredOnlyNamed(ctx, rivals)
		})
	})
}

// restoredOnlyNamed returns, in order, the readings that the restore writes on one of their given feeders, and not on the empty one.
func (r *restore) restoredOnlyNamed(ctx context.Context, feeders map[settle.Reading][]string) ([]settle.Reading, error) {
	spans, first, last := keys.Spans{keys.EmptyFeeder}, int64(keys.MaxTime), int64(keys.MinTime)
	for reading, named := range feeders {
		first, last = min(first, reading.Time), max(last, reading.Time)
		for _, feeder := range named {
			spans = append(spans, keys.Feeders(feeder, feeder))
		}
	}
	spans = spans.Disjoint()
	wanted := func(span keys.Span, from, to int64) bool {
		return from <= last && first < to && len(spans.Near(span)) > 0
	}
	named, unnamed := map[settle.Reading]bool{}, map[settle.Reading]bool{}
	err := r.archive.EachBlock(ctx, r.manifest, wanted, func(name keys.Series, times []int64, _ []float64) error {
		for _, at := range times {
			switch reading := (settle.Reading{Meter: name.Meter, Channel: name.Channel, Time: at}); {
			case feeders[reading] == nil || !r.restores(name.Feeder):
			case name.Feeder == "":
				unnamed[reading] = true
			case slices.Contains(feeders[reading], name.Feeder):
				named[reading] = true
			}
		}
		return nil
	})
	maps.DeleteFunc(named, func(reading settle.Reading, _ bool) bool { return unnamed[reading] })
	return slices.SortedFunc(maps.Keys(named), settle.Reading.Compare), err
}
