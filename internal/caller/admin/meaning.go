package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"meterline/internal/caller/backup"
	"meterline/internal/caller/exchange"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// requireSameMeaning refuses a backup whose readings would mean something else by the cluster's ids:
// two meters would become one, or a replaced copy would become a reading.
func (r *restore) requireSameMeaning(ctx context.Context, begun restoring.Marks) error {
	saved, err := r.savedDeclarations()
	if err != nil || (saved.IDs == declared.IDsPerFeeder) == (r.ids == declared.IDsPerFeeder) {
		return err
	}
	reached := func(phase restoring.Phase) bool {
		return slices.ContainsFunc(begun, func(m restoring.Mark) bool { return m.Name == r.order.Name && m.Phase == phase && !leftOver(m) })
	}
	// The claim's run has looked, and a restore that has written everything can only end.
	if r.order.Follows != 0 || reached(restoring.Sealed) {
		return nil
	}
	refuse := func(consequence string) error {
		return route.Invalid(fmt.Errorf("the backup's ids are %s and the cluster's are %s, so %s; run `meterline declare ids %[1]s` first", saved.IDs, r.ids, consequence))
	}
	if r.ids == declared.IDsUnique {
		if err := r.eachNamesake(ctx, func(meter, a, b string) error {
			return refuse(fmt.Sprintf("the meters %q of feeders %q and %q would become one", meter, a, b))
		}); err != nil {
			return err
		}
	}
	if !r.restores("") {
		return nil
	}
	copies, err := r.archive.Copies(ctx, r.manifest, keys.MinTime)
	// What has come since it began to write goes by the cluster's ids.
	if err == nil && copies.Count == 0 && !reached(restoring.Loading) {
		copies.Count, err = r.countNamedInCluster(ctx)
	}
	switch {
	case err != nil || copies.Count == 0:
		return err
	case r.ids == declared.IDsPerFeeder:
		return refuse(fmt.Sprintf("%d readings with no feeder that were replaced under one would come back", copies.Count))
	default:
		return refuse(fmt.Sprintf("%d readings with no feeder would give way to other meters' readings", copies.Count))
	}
}

// countNamedInCluster counts the backup's readings with no feeder that the cluster has under one.
func (r *restore) countNamedInCluster(ctx context.Context) (count int64, err error) {
	var readings []settle.Reading
	var meters []string
	look := func() error {
		l := r.client.remote.LookUp(ctx)
		feeders, err := l.FeedersOfMeters(meters)
		if err != nil {
			return err
		}
		holders, err := l.HoldersAmong(readings, settle.Named(feeders))
		count, readings, meters = count+int64(len(holders)), nil, nil
		return err
	}
	err = r.archive.EachFeederless(ctx, r.manifest, func(name keys.Series, times []int64, _ []float64) error {
		if keys.IsExchangeChannel(name.Channel) {
			return nil
		}
		for _, at := range times {
			readings = append(readings, settle.Reading{Meter: name.Meter, Channel: name.Channel, Time: at})
		}
		if meters = append(meters, name.Meter); len(readings) < pointsPerLook {
			return nil
		}
		return look()
	})
	if err == nil && len(readings) > 0 {
		err = look()
	}
	return count, err
}

// eachNamesake visits the ids that the backup has on a feeder which is restored, and on another where the cluster has or gets them too.
func (r *restore) eachNamesake(ctx context.Context, visit func(meter, a, b string) error) error {
	feeders := map[string]string{}
	compare := func(spans keys.Spans) error {
		wanted := func(span keys.Span, _, _ int64) bool { return len(spans.Near(span)) > 0 }
		return r.archive.EachBlock(ctx, r.manifest, wanted, func(name keys.Series, _ []int64, _ []float64) error {
			if !wanted(keys.Meter(name.Feeder, name.Meter), 0, 0) {
				return nil
			}
			if other, met := feeders[name.Meter]; met && other != name.Feeder {
				return visit(name.Meter, other, name.Feeder)
			}
			feeders[name.Meter] = name.Feeder
			return nil
		})
	}
	if err := compare(r.scope().Disjoint()); err != nil || len(r.task.Only) == 0 || len(feeders) == 0 {
		return err
	}
	// An earlier restore may have brought them.
	meters := slices.Collect(maps.Keys(feeders))
	listed, err := r.client.remote.LookUp(ctx).FeedersOfMeters(meters)
	if err != nil {
		return err
	}
	var others keys.Spans
	for meter, on := range listed {
		for _, feeder := range slices.DeleteFunc(on, r.restores) {
			others = append(others, keys.Meter(feeder, meter))
		}
	}
	// An entry outlives its readings.
	if others, err = r.client.remote.LookUp(ctx).MetersHeld(others.Disjoint()); err != nil {
		return err
	}
	// An exchange that outlives them would hold on the restored namesake.
	exchanges, err := r.client.movedExchanges(ctx).All(exchange.Selection{Meters: meters, From: keys.MinTime, To: keys.MaxTime})
	if err != nil {
		return err
	}
	for _, e := range exchanges {
		if e.Live() && !r.restores(e.Feeder) {
			others = append(others, keys.Meter(e.Feeder, e.Meter))
		}
	}
	return compare(others.Disjoint())
}

// requirePlannedIDs follows the claim, whose marks refuse any later change of the ids. One that has looked for them already must begin again.
func (r *restore) requirePlannedIDs(ctx context.Context) error {
	ids, _, err := r.idsAfterwards(ctx, setting.Overtake)
	if err == nil && ids != r.ids {
		return route.Invalid(fmt.Errorf("the ids have been declared %s since the restore began; run it again", ids))
	}
	return err
}

// copies are those that the restore writes and its survey then drops or disputes, from a time on.
func (r *restore) copies(ctx context.Context, oldest int64) (backup.Copies, error) {
	if r.ids == declared.IDsPerFeeder || !r.restores("") {
		return backup.Copies{}, nil
	}
	return r.archive.Copies(ctx, r.manifest, oldest)
}

// loadReplacements comes first, so that a restore which is given up leaves no copy without the reading that replaced it.
func (r *restore) loadReplacements(ctx context.Context, copies backup.Copies) error {
	if copies.Count == 0 {
		return nil
	}
	task := r.task
	task.Action, task.Only = backup.Load, nil
	for _, span := range r.scope().Disjoint().Within(copies.ReplacedIn) {
		task.Only = append(task.Only, backup.Span(span))
	}
	_, err := r.crew.Run(ctx, task, slices.DeleteFunc(slices.Clone(r.parts), func(p backup.Part) bool { return !backup.Wanted(task.Only, keys.Span(p.Span)) }))
	return err
}
