package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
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
	if err = a.removeUnfinished(ctx, entries, newest); err == nil && newest != "" {
		err = a.prune(ctx, entries, newest, keep)
	}
	return a.ExplainPruning(ctx, newest, err)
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
	var known witnesses
	if newest != "" {
		m, err := a.Manifest(ctx, Entry{newest, true})
		if err != nil {
			return err
		}
		known = m.witnesses()
	}
	for _, e := range entries {
		if e.ID > newest {
			if err := a.store.Remove(ctx, e.name()); err != nil {
				return err
			}
		}
	}
	stored, err := a.attemptsStored(ctx, known)
	if err != nil {
		return err
	}
	folders, err := a.partFolders(ctx, known)
	if err != nil {
		return err
	}
	// A listing can miss a name that comes and one that goes, so an attempt that finishes could hide from one.
	for range 2 {
		if err := a.requireNoneAfter(ctx, newest, known); err != nil {
			return err
		}
	}
	return sideBySide(ctx, folders, func(ctx context.Context, folder string) error {
		names, err := a.listShowing(ctx, folder, known)
		if err != nil {
			return err
		}
		return a.remove(ctx, folder, known, names, func(name string) bool { return idOf(name) > newest && stored[idOf(name)] })
	})
}

func (a *Archive) requireNoneAfter(ctx context.Context, newest ID, known witnesses) error {
	names, err := a.listShowing(ctx, manifestsFolder, known)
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

func manifestName(id ID) string { return string(id) + finishedSuffix }

// witnesses has, by folder, a name that is known to be in it.
type witnesses map[string]string

// witnesses is for a manifest that is stored as finished.
func (m *Manifest) witnesses() witnesses {
	known := witnesses(m.indexes())
	known[manifestsFolder], known[partsFolder] = manifestName(m.ID), path.Base(m.Parts[0].Span.folder())
	return known
}

// listShowing fails if a listing lacks its folder's witness, so that a place which only seems empty is not taken for pruned.
func (a *Archive) listShowing(ctx context.Context, folder string, known witnesses) (map[string]int64, error) {
	names, err := a.store.List(ctx, folder)
	if _, shown := names[known[folder]]; err == nil && known[folder] != "" && !shown {
		return nil, fmt.Errorf("%w: %s does not list %s/%s", ErrUnseen, a.Place.Path, folder, known[folder])
	}
	return names, err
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
	if LastFinished(entries) != newest {
		return invalidf("%s no longer lists number %d as finished", a.Place.Path, newest.Number())
	}
	m, err := a.Manifest(ctx, Entry{newest, true})
	if err != nil {
		return err
	}
	kept, err := a.lastBackups(ctx, m, entries, keep)
	if err != nil {
		return err
	}
	known := m.witnesses()
	folders, err := a.partFolders(ctx, known)
	if err != nil {
		return err
	}
	// The newest one's indexes are read twice, since the names in all of them might not fit in memory.
	if err := sideBySide(ctx, m.AllParts(), func(ctx context.Context, part Part) error {
		return a.addObjects(ctx, map[string]bool{}, part.Span.folder(), part.Index)
	}); err != nil {
		return err
	}
	// Manifests go first, so that none is left without its objects.
	if err := a.sweepManifests(ctx, m, known, kept); err != nil {
		return err
	}
	var leftover atomic.Pointer[error]
	err = sideBySide(ctx, folders, func(ctx context.Context, folder string) error {
		stored, err := a.listShowing(ctx, folder, known)
		if err != nil {
			return err
		}
		names, doubt, err := a.needed(ctx, folder, stored, kept)
		if err != nil {
			return err
		} else if doubt != nil {
			leftover.Store(&doubt)
		}
		return a.remove(ctx, folder, known, stored, func(name string) bool { return storedUpTo(name, newest) && !names[name] })
	})
	if doubt := leftover.Load(); err == nil && doubt != nil {
		return fmt.Errorf("files of removed backups stay for as long as number %d is kept, since it may need them: %w", kept[len(kept)-1].id.Number(), *doubt)
	}
	return err
}

func storedUpTo(name string, newest ID) bool { return idOf(name) != "" && idOf(name) <= newest }

// lastBackups returns up to so many finished ones, newest first. It also looks for those that newest follows, in case the listing lacks them.
func (a *Archive) lastBackups(ctx context.Context, newest *Manifest, entries []Entry, most int) ([]keptBackup, error) {
	listed := map[ID]bool{}
	for _, id := range newest.Follows {
		listed[id] = false
	}
	for _, e := range entries {
		if e.Finished && e.ID < newest.ID {
			listed[e.ID] = true
		}
	}
	kept := []keptBackup{{id: newest.ID, indexes: newest.indexes()}}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(listed))) {
		if len(kept) == most || id >= newest.ID {
			continue
		}
		b := keptBackup{id: id}
		switch m, err := a.Manifest(ctx, Entry{id, true}); {
		case errors.Is(err, errMissing) && !listed[id]:
			continue
		case errors.Is(err, ErrDamaged):
			b.damage = err
		case err != nil:
			return nil, err
		default:
			b.indexes = m.indexes()
		}
		kept[len(kept)-1].follows = id
		kept = append(kept, b)
	}
	return kept, nil
}

// sweepManifests removes none if one of those that would go is another cluster's.
func (a *Archive) sweepManifests(ctx context.Context, newest *Manifest, known witnesses, kept []keptBackup) error {
	names, err := a.listShowing(ctx, manifestsFolder, known)
	if err != nil {
		return err
	}
	for _, b := range kept {
		delete(names, manifestName(b.id))
	}
	old := func(name string) bool { return storedUpTo(name, newest.ID) }
	if err := sideBySide(ctx, slices.Collect(maps.Keys(names)), func(ctx context.Context, name string) error {
		if !old(name) || name != manifestName(idOf(name)) {
			return nil
		}
		switch m, err := a.Manifest(ctx, Entry{idOf(name), true}); {
		case err == nil && m.Cluster != newest.Cluster:
			return a.errStranger()
		case errors.Is(err, ErrDamaged):
			return nil
		default:
			return err
		}
	}); err != nil {
		return err
	}
	return a.remove(ctx, manifestsFolder, known, names, old)
}

// needed returns those of a folder's stored objects that the kept backups may need. doubt is the damage, if any, for which that takes in some of removed ones.
//
// Damage may pass or be mended, so it costs a backup no object. A backup has only what the one before it has, and what was stored since that began.
func (a *Archive) needed(ctx context.Context, folder string, stored map[string]int64, kept []keptBackup) (names map[string]bool, doubt, err error) {
	names = map[string]bool{}
	for _, b := range kept {
		damage := b.damage
		if index, ok := b.indexes[folder]; ok {
			damage = a.addObjects(ctx, names, folder, index)
		}
		if damage == nil {
			continue
		} else if !errors.Is(damage, ErrDamaged) || b.id == kept[0].id {
			return nil, nil, damage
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

// remove takes away the chosen ones of a folder's listing, and sees that they are gone.
func (a *Archive) remove(ctx context.Context, folder string, known witnesses, listed map[string]int64, chosen func(name string) bool) error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(listed)), func(name string) bool { return !chosen(name) })
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if err := a.store.Remove(ctx, folder+"/"+name); err != nil {
			return err
		}
	}
	left, err := a.listShowing(ctx, folder, known)
	for _, name := range names {
		if _, stays := left[name]; stays {
			return fmt.Errorf("%s still has %s/%s, though it answered that this was removed", a.Place.Path, folder, name)
		}
	}
	return err
}

// attemptsStored returns those that have left an object of a part.
func (a *Archive) attemptsStored(ctx context.Context, known witnesses) (map[ID]bool, error) {
	folders, err := a.partFolders(ctx, known)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	stored := map[ID]bool{}
	err = sideBySide(ctx, folders, func(ctx context.Context, folder string) error {
		names, err := a.listShowing(ctx, folder, known)
		mu.Lock()
		defer mu.Unlock()
		for name := range names {
			stored[idOf(name)] = true
		}
		return err
	})
	return stored, err
}

func (a *Archive) partFolders(ctx context.Context, known witnesses) (folders []string, err error) {
	names, err := a.listShowing(ctx, partsFolder, known)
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
