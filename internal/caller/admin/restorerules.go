package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"meterline/internal/caller/backup"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// The ids, the ignored tags and the buckets are the rules of writes: they say whether a reading is taken, and as what.
// Live readings go on during a restore, so it gives those first, and holds all writes until the nodes follow them.
// The declared channels come with them, since totals of the live readings go by those.

var allWrites = restoring.Hold{Span: keys.Space(keys.SpacePoints), From: keys.MinTime, To: keys.MaxTime, Guard: true}

// rulesGrace is within the 30 s that supervisors commonly allow after SIGTERM.
const rulesGrace = 25 * time.Second

// owedRules says which of them a restore has yet to give.
type owedRules struct {
	ids, tags, channels, buckets bool
	// pause says that an earlier run may have given them, and ended before the nodes followed.
	pause bool
}

func (o owedRules) any() bool { return o != owedRules{} }

// planRules takes the marks of the restore's earlier runs.
func (r *restore) planRules(ctx context.Context, begun restoring.Marks) (err error) {
	if r.ids, r.owes.ids, err = r.idsAfterwards(ctx, setting.Get); err != nil || !r.takesSettings() {
		return err
	}
	saved, err := r.savedDeclarations()
	if err != nil {
		return err
	}
	own, err := declarations{r.client.remote, ctx}.Get()
	if err != nil {
		return err
	}
	// Once it has begun, an admin's declaration is the later word.
	if facts, err := declared.Fold(own.History); err != nil {
		return err
	} else if err := facts.AdmitSaved(saved.Channels); err != nil && len(begun) == 0 {
		return route.Invalid(err)
	}
	lacking, err := declared.Lacking(own.History, declared.Facts{IgnoredTags: saved.IgnoredTags, TagsLost: saved.TagsLost, Channels: saved.Channels}, string(r.manifest.ID))
	if err != nil {
		return err
	}
	for _, change := range lacking {
		r.owes.tags, r.owes.channels = r.owes.tags || change.Channel == nil, r.owes.channels || change.Channel != nil
	}
	if _, has := r.manifest.Settings[bucketsSetting]; has {
		own, err = r.bucketsSetting(ctx)
		r.owes.buckets = !own.IsChosen()
	}
	r.owes.pause = slices.ContainsFunc(begun, func(m restoring.Mark) bool {
		return !m.Tentative && slices.ContainsFunc(m.Holds, func(h restoring.Hold) bool { h.Span = allWrites.Span; return h == allWrites })
	})
	return err
}

func (r *restore) bucketsSetting(ctx context.Context) (setting.State, error) {
	ctx, cancel := r.client.remote.Bounded(ctx)
	defer cancel()
	return setting.Get(ctx, r.client.remote.Setting(bucketsSetting))
}

// claim marks the restore's keys, and gives the rules that it owes. Nothing else ends the hold on all writes, so an interrupt waits for that.
func (r *restore) claim(ctx context.Context) (restoring.Marks, error) {
	if r.owes.any() && ctx.Err() == nil {
		lasting, cancel := backup.Outlast(ctx, rulesGrace)
		defer cancel()
		ctx = lasting
	}
	marks, err := r.step(ctx, restoring.Claim)
	if err == nil {
		err = r.announceAttributes(ctx)
	}
	if err == nil {
		err = r.requirePlannedIDs(ctx)
	}
	if err == nil && r.owes.any() {
		return r.giveRules(ctx)
	}
	return marks, err
}

// giveRules follows the claim, and returns the marks that are left once other writes may go on.
func (r *restore) giveRules(ctx context.Context) (restoring.Marks, error) {
	r.order.Follows = r.order.Run // so that no further claim revives a restore that has been given up
	saved, err := r.savedDeclarations()
	if err == nil && (r.owes.ids || r.owes.tags || r.owes.channels || r.owes.pause) {
		err = r.giveDeclarations(ctx, declared.Facts{IDs: r.ids, IgnoredTags: saved.IgnoredTags, TagsLost: saved.TagsLost, Channels: saved.Channels})
	}
	var buckets setting.State
	if err == nil && r.owes.buckets {
		if err = r.giveBuckets(ctx, r.manifest.Settings[bucketsSetting]); err == nil {
			buckets, err = r.bucketsSetting(ctx)
		}
	}
	if err == nil && (r.owes.buckets || r.owes.pause) {
		err = r.client.spreadBuckets(ctx)
	}
	if err == nil && (r.owes.tags || r.owes.pause) {
		err = r.client.spreadIgnoredTags(ctx)
	}
	if err != nil {
		return nil, err
	}
	// A node that knows of no bucket looks again before it takes a write. One that knows of an earlier list does not.
	if r.owes.tags || r.owes.pause || len(buckets.History) > 1 {
		select {
		case <-time.After(setting.MaxAge):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	extents, _ := r.manifest.Extents()
	r.owes = owedRules{}
	r.order.Holds = r.holds(extents)
	return r.step(ctx, restoring.Claim)
}

// admitSeries refuses channels with a tag that the cluster ignores, and the backup did not. It follows the claim, whose marks keep that list from growing.
// If only some feeders are restored, and attributes with them, it returns those of each meter.
func (r *restore) admitSeries(ctx context.Context) (feeders map[string][]string, err error) {
	saved, err := r.savedDeclarations()
	if err != nil {
		return nil, err
	}
	own, err := r.client.remote.DeclarationsBy(ctx, setting.Get)
	if err != nil {
		return nil, err
	}
	tags := slices.DeleteFunc(own.IgnoredTags, func(tag string) bool { return slices.Contains(saved.IgnoredTags, tag) })
	if len(r.task.Only) > 0 && r.manifest.HasAttributes() {
		feeders = map[string][]string{}
	} else if len(tags) == 0 {
		return nil, nil
	}
	wanted := func(span keys.Span, _, _ int64) bool { return backup.Wanted(r.task.Only, span) }
	return feeders, r.archive.EachBlock(ctx, r.manifest, wanted, func(name keys.Series, _ []int64, _ []float64) error {
		if !r.restores(name.Feeder) {
			return nil
		}
		if feeders != nil && !slices.Contains(feeders[name.Meter], name.Feeder) {
			feeders[name.Meter] = append(feeders[name.Meter], name.Feeder)
		}
		if tag, has := firstTagIn(name.Channel, tags); has {
			return route.Invalid(fmt.Errorf("the backup's meter %q has the channel %q, whose later readings would go to another, as the cluster ignores the tag %q; "+
				"take that out of `meterline declare ignored-tags`, or restore into another cluster", name.Meter, name.Channel, tag))
		}
		return nil
	})
}
