package admin

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/points/attribute"
)

// requireRoomForAttributes refuses a backup with any before version 6.
func (r *restore) requireRoomForAttributes() error {
	if r.manifest.HasAttributes() && r.task.OnlyReadings.IsZero() {
		return route.Invalid(format.NotYetError(6))
	}
	return nil
}

// announceAttributes follows the claim, so that deletes of meters mind the restore even in a cluster that has none yet.
func (r *restore) announceAttributes(ctx context.Context) error {
	if !r.manifest.HasAttributes() {
		return nil
	}
	return r.client.attributes(ctx).Stir(1 + rand.Float64())
}

// bringAttributes comes after the readings, which show the meters of the restored feeders.
// The backup's loads keep their order. They count as earlier than the cluster's own, or with Overwrite as later.
func (r *restore) bringAttributes(ctx context.Context) error {
	if !r.manifest.HasAttributes() {
		return nil
	}
	loads, names := map[int64]int64{}, map[string]bool{}
	if err := r.archive.EachAttribute(ctx, r.manifest, func(e attribute.Entry) error {
		loads[e.Load] = 0
		for cell := range e.Cells {
			name, _ := cell.Split()
			names[name] = true
		}
		return nil
	}); err != nil || len(loads) == 0 {
		return err
	}
	store, load := r.client.attributes(ctx), int64(1)
	catalog, err := store.Catalog()
	if err != nil {
		return err
	} else if r.options.Overwrite {
		load = catalog.NextLoad(time.Now().UnixNano())
	}
	for i, saved := range slices.Sorted(maps.Keys(loads)) {
		loads[saved] = load + int64(i)
	}
	if err := store.Begin(slices.Sorted(maps.Keys(names)), load+int64(len(loads))); err != nil {
		return err
	}
	saver := attributeSaver{client: r.client, ctx: ctx, stands: func() error { return r.stands(ctx) }}
	var some []attribute.Entry
	pass := func() error {
		restored, err := r.ofRestoredFeeders(ctx, some)
		for _, e := range restored {
			saver.part.Add(e)
		}
		if some = some[:0]; err != nil || saver.part.Len() < attributes.EntriesPerPart {
			return err
		}
		return saver.send(nil)
	}
	if err = r.archive.EachAttribute(ctx, r.manifest, func(e attribute.Entry) error {
		e.Load = loads[e.Load]
		if some = append(some, e); len(some) < query.MetersPerLook {
			return nil
		}
		return pass()
	}); err == nil {
		err = pass()
	}
	return saver.finish(err)
}

// ofRestoredFeeders keeps the entries that hold on a restored feeder which their meter has been on.
func (r *restore) ofRestoredFeeders(ctx context.Context, entries []attribute.Entry) ([]attribute.Entry, error) {
	if len(r.task.Only) == 0 || len(entries) == 0 {
		return entries, nil
	}
	meters := make([]string, len(entries))
	for i, e := range entries {
		meters[i] = e.Meter
	}
	feeders, err := r.client.remote.LookUp(ctx).FeedersOfMeters(meters)
	return slices.DeleteFunc(entries, func(e attribute.Entry) bool {
		return !slices.ContainsFunc(feeders[e.Meter], func(feeder string) bool { return r.restores(feeder) && e.HoldsOn(feeder, r.ids) })
	}), err
}
