package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Prune removes all but the last keep finished backups, of which newest is one, and all that only the others hold.
// It removes nothing unless it can read the manifest and indexes of newest.
func (a *Archive) Prune(ctx context.Context, newest ID, keep int) error {
	entries, err := a.listIfNewest(ctx, newest)
	if err != nil {
		return err
	}
	return a.ExplainPruning(ctx, newest, a.prune(ctx, entries, newest, keep))
}

// PruneWithoutAdding is Prune for a place that is too full to finish another backup. It also ends the attempts after newest, and removes what they have stored.
// newest is empty if no backup is finished.
func (a *Archive) PruneWithoutAdding(ctx context.Context, newest ID, keep int) error {
	entries, err := a.List(ctx)
	if err != nil {
		return err
	}
	if LastFinished(entries) != newest {
		return invalidf("the last finished backup in %s has changed meanwhile, so nothing was removed", a.Place.Path)
	}
	if err := a.removeUnfinished(ctx, entries, newest); err != nil || newest == "" {
		return err
	}
	return a.ExplainPruning(ctx, newest, a.prune(ctx, entries, newest, keep))
}

// ExplainPruning names the cause if a pruning up to newest has missed files that the pruning of a later backup may have removed.
func (a *Archive) ExplainPruning(ctx context.Context, newest ID, err error) error {
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnseen) {
		if entries, listErr := a.List(ctx); listErr == nil && LastFinished(entries) > newest {
			return invalidf("a later backup to %s has finished meanwhile, and takes over from number %d", a.Place.Path, newest.Number())
		}
	}
	return err
}

// removeUnfinished takes away the beginnings first. An attempt neither begins to finish without its own, nor builds on one that has none.
// So once the place is seen to have no sign of an attempt after newest, nobody needs what those had stored by then.
func (a *Archive) removeUnfinished(ctx context.Context, entries []Entry, newest ID) error {
	for _, e := range entries {
		if e.ID > newest {
			if err := a.store.Remove(ctx, e.name()); err != nil {
				return err
			}
		}
	}
	stored, err := a.attemptsStored(ctx)
	if err != nil {
		return err
	}
	folders, err := a.partFolders(ctx)
	if err != nil {
		return err
	}
	// A listing can miss a name that comes and one that goes, so an attempt that finishes could hide from one.
	for range 2 {
		if err := a.requireNoneAfter(ctx, newest); err != nil {
			return err
		}
	}
	return sideBySide(ctx, folders, func(ctx context.Context, folder string) error {
		return a.remove(ctx, folder, func(name string) bool { return idOf(name) > newest && stored[idOf(name)] })
	})
}

func (a *Archive) requireNoneAfter(ctx context.Context, newest ID) error {
	names, err := a.store.List(ctx, manifestsFolder)
	for name := range names {
		if id := idOf(name); id > newest {
			switch name[idLength:] {
			case finishingSuffix:
				return invalidf("number %d is about to finish, so nothing was removed; if no backup is running, delete %s/%s/%s and prune again", id.Number(), a.Place.Path, manifestsFolder, name)
			case begunSuffix, finishedSuffix:
				return invalidf("number %d in %s has begun or finished meanwhile, so nothing was removed", id.Number(), a.Place.Path)
			}
		}
	}
	return err
}

// keptBackup is one that pruning spares.
type keptBackup struct {
	id ID
	// follows is the kept backup before it, if there is one.
	follows ID
	// indexes are by folder. They are unknown if the manifest has damage.
	indexes map[string]string
	damage  error
}

func (a *Archive) prune(ctx context.Context, entries []Entry, newest ID, keep int) error {
	kept, err := a.lastBackups(ctx, entries, keep)
	if err != nil {
		return err
	}
	if len(kept) == 0 || kept[0].id != newest {
		return invalidf("%s no longer lists number %d as finished", a.Place.Path, newest.Number())
	}
	if kept[0].damage != nil {
		return kept[0].damage
	}
	folders, err := a.partFolders(ctx)
	if err != nil {
		return err
	}
	// The newest one's indexes are read twice, since the names in all of them might not fit in memory.
	if err := sideBySide(ctx, slices.Collect(maps.Keys(kept[0].indexes)), func(ctx context.Context, folder string) error {
		return a.addObjects(ctx, map[string]bool{}, folder, kept[0].indexes[folder])
	}); err != nil {
		return err
	}
	manifests := map[string]bool{}
	for _, b := range kept {
		manifests[string(b.id)+finishedSuffix] = true
	}
	// Manifests go first, so that none is left without its objects.
	if err := a.sweep(ctx, manifestsFolder, newest, manifests); err != nil {
		return err
	}
	var leftover atomic.Pointer[error]
	err = sideBySide(ctx, folders, func(ctx context.Context, folder string) error {
		names, doubt, err := a.needed(ctx, folder, kept)
		if err != nil {
			return err
		} else if doubt != nil {
			leftover.Store(&doubt)
		}
		return a.sweep(ctx, folder, newest, names)
	})
	if doubt := leftover.Load(); err == nil && doubt != nil {
		return fmt.Errorf("files of removed backups stay for as long as number %d is kept, since it may need them: %w", kept[len(kept)-1].id.Number(), *doubt)
	}
	return err
}

// lastBackups returns up to so many finished ones, newest first.
func (a *Archive) lastBackups(ctx context.Context, entries []Entry, most int) (kept []keptBackup, err error) {
	for _, e := range entries {
		if !e.Finished || len(kept) == most {
			continue
		}
		b := keptBackup{id: e.ID}
		if m, err := a.Manifest(ctx, e); errors.Is(err, ErrDamaged) {
			b.damage = err
		} else if err != nil {
			return nil, err
		} else {
			b.indexes = m.indexes()
		}
		if len(kept) > 0 {
			kept[len(kept)-1].follows = b.id
		}
		kept = append(kept, b)
	}
	return kept, nil
}

// needed returns the objects in a folder that the kept backups may need. doubt is the damage, if any, for which that takes in some of removed ones.
//
// Damage may pass or be mended, so it costs a backup no object. A backup has only what the one before it has, and what was stored since that began.
func (a *Archive) needed(ctx context.Context, folder string, kept []keptBackup) (names map[string]bool, doubt, err error) {
	names = map[string]bool{}
	for _, b := range kept {
		damage := b.damage
		if index, ok := b.indexes[folder]; ok {
			damage = a.addObjects(ctx, names, folder, index)
		}
		if damage == nil {
			continue
		} else if !errors.Is(damage, ErrDamaged) {
			return nil, nil, damage
		}
		stored, err := a.store.List(ctx, folder)
		if err != nil {
			return nil, nil, err
		}
		for name := range stored {
			id := idOf(name)
			if id == "" || id < b.follows || id > b.id || names[name] {
				continue
			}
			if names[name] = true; b.follows == "" && id < b.id {
				doubt = damage
			}
			// A task that was repeated leaves an index which no manifest names, and an earlier release would build on that.
			if id == b.follows && strings.HasSuffix(name, indexSuffix) {
				if err := a.addObjects(ctx, names, folder, name); err != nil && !errors.Is(err, ErrDamaged) {
					return nil, nil, err
				}
			}
		}
	}
	return names, doubt, nil
}

// addObjects adds the names of an index and of its pieces.
func (a *Archive) addObjects(ctx context.Context, names map[string]bool, folder, index string) error {
	x, err := getIndex(ctx, a.store, folder, index)
	if err != nil {
		return err
	}
	names[index] = true
	for p := range x.pieces {
		names[p.Name] = true
	}
	return nil
}

// sweep removes what attempts up to newest have stored in a folder, unless it is kept.
func (a *Archive) sweep(ctx context.Context, folder string, newest ID, kept map[string]bool) error {
	return a.remove(ctx, folder, func(name string) bool { return idOf(name) != "" && idOf(name) <= newest && !kept[name] })
}

func (a *Archive) remove(ctx context.Context, folder string, chosen func(name string) bool) error {
	names, err := a.store.List(ctx, folder)
	for name := range names {
		if err == nil && chosen(name) {
			err = a.store.Remove(ctx, folder+"/"+name)
		}
	}
	return err
}

// attemptsStored returns those that have left an object of a part.
func (a *Archive) attemptsStored(ctx context.Context) (map[ID]bool, error) {
	folders, err := a.partFolders(ctx)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	stored := map[ID]bool{}
	err = sideBySide(ctx, folders, func(ctx context.Context, folder string) error {
		names, err := a.store.List(ctx, folder)
		mu.Lock()
		defer mu.Unlock()
		for name := range names {
			stored[idOf(name)] = true
		}
		return err
	})
	return stored, err
}

func (a *Archive) partFolders(ctx context.Context) (folders []string, err error) {
	names, err := a.store.List(ctx, partsFolder)
	for name := range names {
		if folderPattern.MatchString(name) {
			folders = append(folders, partsFolder+"/"+name)
		}
	}
	return folders, err
}

// partsAtOnce is how many parts' folders are dealt with side by side.
const partsAtOnce = 16

func sideBySide[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for _, item := range items {
		group.Go(func() error { return do(ctx, item) })
	}
	return group.Wait()
}
