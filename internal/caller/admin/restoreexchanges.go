package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/backup"
	"meterline/internal/caller/exchange"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// planExchanges has the restore store exchanges under their meters.
// The marks of a restore that was begun before version 6 keep the cluster's own from being moved, and then none is replaced by them.
func (r *restore) planExchanges(ctx context.Context, marked bool) error {
	format.Put(&r.task.OnlyReadings, true)
	err := r.client.MoveExchanges(ctx)
	if refusal, ok := errors.AsType[*write.RestoreError](err); marked && ok && !refusal.Fenced {
		return nil
	}
	return err
}

// readExchanges follows the check of the backup.
func (r *restore) readExchanges(ctx context.Context) error {
	saved, err := r.savedDeclarations()
	switch {
	case err != nil:
	case r.manifest.ByMeter.IsZero():
		r.exchanges, err = r.oldExchanges(ctx, r.inScope(r.exchanged...), saved.IDs)
	default:
		r.exchanges, err = r.archive.Exchanges(ctx, r.manifest)
	}
	return err
}

// oldExchanges returns those that a backup from before version 6 has on some of the restored feeders, and on any others that may have had their meters.
func (r *restore) oldExchanges(ctx context.Context, own keys.Spans, ids declared.IDs) ([]exchange.Record, error) {
	records, err := r.archive.OldExchanges(ctx, r.manifest, own.Disjoint(), ids)
	if err != nil || len(r.task.Only) == 0 || ids == declared.IDsPerFeeder {
		return records, err
	}
	scope := r.scope().Disjoint()
	_, lenders := scope.Divide(r.manifest.MayLend(scope))
	lent, err := r.archive.OldExchanges(ctx, r.manifest, lenders, ids)
	if errors.Is(err, backup.ErrDamaged) && !r.options.Partial {
		return nil, fmt.Errorf("%w; that file may have exchanges of the restored meters, so ask for a partial restore, and then declare them again", err)
	} else if errors.Is(err, backup.ErrDamaged) {
		err = nil
	}
	return exchange.Merged(lent, records), err
}

// passOnDoubt is for a backup that may lack exchanges or attributes, which come with any restore, or the settings that this one takes.
// It comes before the marks are opened. So each restore leaves the doubt, and only its repeats let a confirmation stand.
func (r *restore) passOnDoubt(ctx context.Context) error {
	saved, err := r.savedDeclarations()
	lost := r.manifest.MayLack(exchange.Space) || r.manifest.MayLack(attributes.Space)
	if err != nil || r.manifest.ByMeter.IsZero() && !r.takesSettings() || !saved.Unsure && !lost {
		return err
	}
	r.order.Follows = r.order.Run // so that no further claim revives a restore that has been given up
	return r.changeSetting(ctx, r.client.remote.Setting(remote.DeclarationsSetting), func(read setting.State) (string, error) {
		var since []string
		if r.opened {
			since = read.History // release 0.6.0 opens its marks first
		}
		doubt, err := declared.Lacking(since, declared.Facts{Unsure: true}, string(r.manifest.ID))
		if err != nil || len(doubt) == 0 {
			return "", err
		}
		return r.client.entryAfter(read, doubt[0])
	})
}

// bringExchanges takes one of the two steps of an exchange.Restore.
func (r *restore) bringExchanges(ctx context.Context, step func(exchange.Restore, []exchange.Record) error) error {
	saved, err := r.savedDeclarations()
	if err != nil {
		return err
	}
	store := r.client.movedExchanges(ctx)
	store.Declared = saved.Channels
	kept := slices.DeleteFunc(slices.Clone(r.exchanges), func(e exchange.Record) bool { return e.Time < r.horizon })
	return step(exchange.Restore{Store: store, IDs: r.ids, Restores: r.restores, Overwrite: r.options.Overwrite, Stands: func() error { return r.stands(ctx) }}, kept)
}

// stands fails if the run has been given up or taken over. It only looks, since any other step would turn back the write that asks.
func (r *restore) stands(ctx context.Context) error {
	look := *r
	look.order.Step = restoring.Look
	marks, err := look.tell(ctx, directory)
	// Any phase will do, since an earlier run may have sealed the directory alone.
	own := slices.ContainsFunc(marks, func(m restoring.Mark) bool { return m.Run == r.order.Run })
	if err == nil && len(written(r.order.Holds)) > 0 && !own {
		return fmt.Errorf("%w: %w", backup.ErrInvalid, restoring.ErrOver)
	}
	return err
}
