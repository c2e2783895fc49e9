package admin

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/caller/attributes"
	"meterline/internal/caller/query"
	"meterline/internal/points/attribute"
	"meterline/internal/points/declared"
)

// savedAttributes is what a restore learns of its backup's attributes before it writes.
type savedAttributes struct {
	// names and loads ascend.
	names []string
	loads []int64
	// ids are the backup's, which say where its entries hold.
	ids declared.IDs
	// feeders has the restored ones of each meter, as the backup has it. It is nil if all are restored.
	feeders map[string][]string
	// disputed has those of their attributes that the backup gives a value on another feeder.
	disputed map[meterAttribute]bool
}

type meterAttribute struct{ meter, name string }

// announceAttributes follows the claim, since release 0.6.0 deletes a meter without a look for restores in a cluster that has none yet.
func (r *restore) announceAttributes(ctx context.Context) error {
	if !r.manifest.HasAttributes() {
		return nil
	}
	return r.client.attributes(ctx).Stir(1 + rand.Float64())
}

// admitAttributes reads the backup's, and refuses them where a load would be. It follows the claim, which keeps loads from adding names.
func (r *restore) admitAttributes(ctx context.Context, feeders map[string][]string) error {
	facts, err := r.savedDeclarations()
	if err != nil || !r.manifest.HasAttributes() {
		return err
	}
	saved := savedAttributes{ids: facts.IDs, feeders: feeders, disputed: map[meterAttribute]bool{}}
	loads, names := map[int64]bool{}, map[string]bool{}
	if err := r.archive.EachAttribute(ctx, r.manifest, func(e attribute.Entry) error {
		loads[e.Load] = true
		for cell := range e.Cells {
			name, _ := cell.Split()
			names[name] = true
		}
		if saved.ids != declared.IDsUnique && feeders[e.Meter] != nil {
			r.noteDisputed(saved.disputed, e)
		}
		return nil
	}); err != nil {
		return err
	}
	saved.names, saved.loads = slices.Sorted(maps.Keys(names)), slices.Sorted(maps.Keys(loads))
	catalog, err := r.client.catalogForLoads(ctx)
	if err != nil {
		return err
	} else if err := catalog.Admit(saved.names); err != nil {
		return fmt.Errorf("%w; the backup has %d, so restore it into another cluster", err, len(saved.names))
	}
	r.attributes = saved
	return nil
}

func (r *restore) noteDisputed(disputed map[meterAttribute]bool, e attribute.Entry) {
	if e.Feeder == "" || r.restores(e.Feeder) {
		return
	}
	for cell := range e.Cells {
		name, _ := cell.Split()
		disputed[meterAttribute{e.Meter, name}] = true
	}
}

// reserveLoads is for a run that is the first to write.
func (r *restore) reserveLoads(ctx context.Context) error {
	if len(r.attributes.loads) == 0 || r.options.Overwrite {
		return nil
	}
	catalog, err := r.client.catalogForLoads(ctx)
	if err != nil {
		return err
	}
	return r.client.attributes(ctx).Reserve(&catalog, r.order.Name.String(), r.attributes.names, len(r.attributes.loads))
}

// firstLoad numbers the backup's loads as earlier than all the cluster's, or with Overwrite as later.
func (r *restore) firstLoad(ctx context.Context) (int64, error) {
	if !r.options.Overwrite {
		return r.client.attributes(ctx).Reserved(r.order.Name.String())
	}
	catalog, err := r.client.catalogForLoads(ctx)
	return catalog.NextLoad(time.Now().UnixNano()), err
}

// bringAttributes stores the entries of the restored meters. The backup's loads keep their order.
func (r *restore) bringAttributes(ctx context.Context) error {
	saved, store := &r.attributes, r.client.attributes(ctx)
	if len(saved.loads) == 0 {
		return nil
	}
	first, err := r.firstLoad(ctx)
	if err == nil {
		err = store.Begin(saved.names, first+int64(len(saved.loads)))
	}
	if err != nil {
		return err
	}
	saver := attributeSaver{client: r.client, ctx: ctx, stands: func() error { return r.stands(ctx) }}
	// An id's entries of one load follow each other. They stay together, since two may become one, which must have the later line.
	var some []attribute.Meter
	pass := func() error {
		err := r.transfer(ctx, some, saver.part.Add)
		if some = some[:0]; err != nil || saver.part.Len() < attributes.EntriesPerPart {
			return err
		}
		return saver.send(nil)
	}
	if err = r.archive.EachAttribute(ctx, r.manifest, func(e attribute.Entry) (err error) {
		rank, _ := slices.BinarySearch(saved.loads, e.Load)
		e.Load = first + int64(rank)
		switch last := len(some) - 1; {
		case saved.feeders != nil && saved.feeders[e.Meter] == nil:
		case last >= 0 && some[last][0].Meter == e.Meter:
			some[last] = append(some[last], e)
		case len(some) == query.MetersPerLook:
			err = pass()
			fallthrough
		default:
			some = append(some, attribute.Meter{e})
		}
		return err
	}); err == nil {
		err = pass()
	}
	return saver.finish(err)
}

// transfer gives what to store for some meters.
func (r *restore) transfer(ctx context.Context, meters []attribute.Meter, add func(attribute.Entry)) error {
	saved := &r.attributes
	disputed, namesakes, err := r.disputedInCluster(ctx, meters)
	if err != nil {
		return err
	}
	for _, entries := range meters {
		meter := entries[0].Meter
		t := attribute.Transfer{From: saved.ids, To: r.ids, Feeders: saved.feeders[meter], Disputed: func(name string) bool {
			return namesakes[meter] || disputed[meterAttribute{meter, name}] || saved.disputed[meterAttribute{meter, name}]
		}}
		for _, e := range t.Entries(attribute.MeterOf(entries)) {
			add(e)
		}
	}
	return nil
}

// disputedInCluster returns the attributes that the cluster gives some meters on a feeder which is not restored, and the ids that are another meter there.
func (r *restore) disputedInCluster(ctx context.Context, meters []attribute.Meter) (disputed map[meterAttribute]bool, namesakes map[string]bool, err error) {
	if r.attributes.feeders == nil || r.ids == declared.IDsUnique || len(meters) == 0 {
		return nil, nil, nil
	}
	ids := make([]string, len(meters))
	for i, m := range meters {
		ids[i] = m[0].Meter
	}
	disputed, namesakes = map[meterAttribute]bool{}, map[string]bool{}
	if err := r.client.attributes(ctx).Each(ids, func(m attribute.Meter) bool {
		for _, e := range m {
			r.noteDisputed(disputed, e)
		}
		return true
	}); err != nil || r.ids != declared.IDsPerFeeder {
		return disputed, nil, err
	}
	listed, err := r.client.remote.LookUp(ctx).FeedersOfMeters(ids)
	for meter, feeders := range listed {
		namesakes[meter] = slices.ContainsFunc(feeders, func(feeder string) bool { return !r.restores(feeder) })
	}
	return disputed, namesakes, err
}
