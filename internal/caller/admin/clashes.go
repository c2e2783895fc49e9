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
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// filed is a reading on one feeder.
type filed struct {
	feeder string
	settle.Reading
}

// idsAfterwards also reports whether the restore has yet to give them.
func (r *restore) idsAfterwards(ctx context.Context, read remote.SettingReader) (ids declared.IDs, owed bool, err error) {
	var stated bool // even as undeclared
	own, err := r.client.remote.DeclarationsBy(ctx, func(ctx context.Context, log setting.Log) (setting.State, error) {
		state, err := read(ctx, log)
		_, stated = declared.IDsInDoubt(state.History)
		return state, err
	})
	if err != nil || stated || !r.takesSettings() {
		return own.IDs, false, err
	}
	saved, err := r.savedDeclarations()
	return saved.IDs, saved.IDs != own.IDs, err
}

// requireOneValue refuses a restore that could not bring back a reading's value, since ids are unique and it has been
// corrected under another feeder. A correction that comes after this look counts as later than the restore. See settle.Restore.
func (r *restore) requireOneValue(ctx context.Context) error {
	if r.ids != declared.IDsUnique || r.takesSettings() {
		return nil // or the cluster is empty
	}
	unsearched, clashes := map[filed]float64{}, map[filed]float64{}
	search := func(last bool) error {
		err := r.client.findClashes(ctx, unsearched, clashes)
		if clear(unsearched); err != nil || !last && len(clashes) < hiddenAtOnce {
			return err
		}
		return r.requireOverwritten(ctx, clashes)
	}
	wanted := func(span keys.Span, _, _ int64) bool { return backup.Wanted(r.task.Only, span) }
	err := r.archive.EachBlock(ctx, r.manifest, wanted, func(name keys.Series, times []int64, values []float64) error {
		if name.Feeder == "" || !r.restores(name.Feeder) {
			return nil
		}
		for i, at := range times {
			unsearched[filed{name.Feeder, settle.Reading{Meter: name.Meter, Channel: name.Channel, Time: at}}] = values[i]
		}
		if len(unsearched) < hiddenAtOnce {
			return nil
		}
		return search(false)
	})
	if err != nil {
		return err
	}
	return search(true)
}

// findClashes adds the cluster's copies of those readings that are on another named feeder, and have another value. Each gets the value that it should have.
func (c *Client) findClashes(ctx context.Context, values, clashes map[filed]float64) error {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	byFeeder := map[string][]settle.Reading{}
	for f := range values {
		byFeeder[f.feeder] = append(byFeeder[f.feeder], f.Reading)
	}
	return remote.KeepLooking(ctx, func() error {
		l := c.remote.LookUp(ctx)
		for own, readings := range byFeeder {
			meters := map[string]bool{}
			for _, reading := range readings {
				meters[reading.Meter] = true
			}
			others, err := l.FeedersOfMeters(slices.Collect(maps.Keys(meters)))
			if err != nil {
				return err
			}
			for meter, feeders := range others {
				others[meter] = slices.DeleteFunc(feeders, func(feeder string) bool { return feeder == "" || feeder == own })
			}
			if err := l.Find(readings, others, func(feeder string, reading settle.Reading, value float64) {
				if math.Float64bits(value) != math.Float64bits(values[filed{own, reading}]) {
					clashes[filed{feeder, reading}] = values[filed{own, reading}]
				}
			}); err != nil {
				return err
			}
		}
		return nil
	})
}

// requireOverwritten empties clashes if the restore gives them all those values, and otherwise fails.
func (r *restore) requireOverwritten(ctx context.Context, clashes map[filed]float64) error {
	var spans keys.Spans
	for clash := range clashes {
		if r.restores(clash.feeder) {
			spans = append(spans, keys.Feeders(clash.feeder, clash.feeder))
		}
	}
	spans = spans.Disjoint()
	wanted := func(span keys.Span, _, _ int64) bool { return len(spans.Near(span)) > 0 }
	err := r.archive.EachBlock(ctx, r.manifest, wanted, func(name keys.Series, times []int64, values []float64) error {
		if r.restores(name.Feeder) {
			for i, at := range times {
				key := filed{name.Feeder, settle.Reading{Meter: name.Meter, Channel: name.Channel, Time: at}}
				if math.Float64bits(clashes[key]) == math.Float64bits(values[i]) {
					delete(clashes, key)
				}
			}
		}
		return nil
	})
	if err != nil || len(clashes) == 0 {
		return err
	}
	first := slices.MinFunc(slices.Collect(maps.Keys(clashes)), func(a, b filed) int { return a.Compare(b.Reading) })
	return route.Invalid(fmt.Errorf("ids are unique, and feeder %q has another value than the backup for meter %q's reading of %q at %s; "+
		"delete the meter's readings there first, or restore into a new cluster and import from it", first.feeder, first.Meter, first.Channel, keys.TimeText(first.Time)))
}
