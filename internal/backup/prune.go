package backup

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Prune removes all but the last keep finished backups, of which newest is one, and all that only the others hold.
// It removes nothing unless it can read the manifests and indexes of all that stay.
func (a *Archive) Prune(ctx context.Context, newest ID, keep int) error {
	entries, err := a.listIfNewest(ctx, newest)
	if err != nil {
		return err
	}
	return a.prune(ctx, entries, newest, keep)
}

// PruneWithoutAdding is Prune for a place that is too full to finish another backup. It spares the attempts after newest, which build on no earlier one.
func (a *Archive) PruneWithoutAdding(ctx context.Context, newest ID, keep int) error {
	entries, err := a.List(ctx)
	if err != nil {
		return err
	}
	if LastFinished(entries) != newest {
		return invalidf("number %d is no longer the last finished backup in %s", newest.Number(), a.Place.Path)
	}
	return a.prune(ctx, entries, newest, keep)
}

func (a *Archive) prune(ctx context.Context, entries []Entry, newest ID, keep int) error {
	indexes, manifests := map[string][]string{}, map[string]bool{}
	for _, e := range entries {
		if e.Finished && len(manifests) < keep {
			m, err := a.Manifest(ctx, e)
			if err != nil {
				return err
			}
			manifests[string(e.ID)+finishedSuffix] = true
			for _, part := range m.Parts {
				indexes[part.Span.folder()] = append(indexes[part.Span.folder()], part.Index)
			}
		}
	}
	if !manifests[string(newest)+finishedSuffix] {
		return invalidf("%s no longer lists number %d as finished", a.Place.Path, newest.Number())
	}
	folders, err := a.partFolders(ctx)
	if err != nil {
		return err
	}
	// The indexes are read twice, since the names in all of them might not fit in memory.
	if err := sideBySide(ctx, slices.Collect(maps.Keys(indexes)), func(ctx context.Context, folder string) error {
		_, err := a.objectsOf(ctx, folder, indexes[folder])
		return err
	}); err != nil {
		return err
	}
	// Manifests go first, so that none is left without its objects.
	if err := a.sweep(ctx, manifestsFolder, newest, manifests); err != nil {
		return err
	}
	return sideBySide(ctx, folders, func(ctx context.Context, folder string) error {
		kept, err := a.objectsOf(ctx, folder, indexes[folder])
		if err != nil {
			return err
		}
		return a.sweep(ctx, folder, newest, kept)
	})
}

// objectsOf returns the names of some indexes and of their pieces.
func (a *Archive) objectsOf(ctx context.Context, folder string, indexes []string) (map[string]bool, error) {
	names := map[string]bool{}
	for _, name := range indexes {
		x, err := getIndex(ctx, a.store, folder, name)
		if err != nil {
			return nil, err
		}
		names[name] = true
		for p := range x.pieces {
			names[p.Name] = true
		}
	}
	return names, nil
}

// sweep removes what attempts up to newest have stored in a folder, unless it is kept.
func (a *Archive) sweep(ctx context.Context, folder string, newest ID, kept map[string]bool) error {
	names, err := a.store.List(ctx, folder)
	for name := range names {
		if id := idOf(name); err == nil && id != "" && id <= newest && !kept[name] {
			err = a.store.Remove(ctx, folder+"/"+name)
		}
	}
	return err
}

// highestStored returns the latest attempt that has left an object of a part.
func (a *Archive) highestStored(ctx context.Context) (highest ID, err error) {
	folders, err := a.partFolders(ctx)
	if err != nil {
		return "", err
	}
	var mu sync.Mutex
	err = sideBySide(ctx, folders, func(ctx context.Context, folder string) error {
		names, err := a.store.List(ctx, folder)
		mu.Lock()
		defer mu.Unlock()
		for name := range names {
			highest = max(highest, idOf(name))
		}
		return err
	})
	return highest, err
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
