package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"meterline/internal/keys"
	"meterline/internal/objects"
)

// Archive is the backups of one cluster in one place.
//
// It has no lock, which a killed command would leave behind. An attempt stores its beginning before it
// looks for a base, and looks for later beginnings before it finishes and again before it removes anything.
// So of two that overlap, the earlier gives way.
type Archive struct {
	Place objects.Place
	store objects.Store
}

// Open checks a place without reaching it.
func Open(place objects.Place) (*Archive, error) {
	store, err := place.Open()
	if err != nil {
		return nil, invalidf("%w", err)
	}
	return &Archive{Place: place, store: store}, nil
}

// Entry is an attempt at a backup.
type Entry struct {
	ID       ID
	Finished bool
}

func (e Entry) name() string {
	if e.Finished {
		return manifestsFolder + "/" + string(e.ID) + finishedSuffix
	}
	return manifestsFolder + "/" + string(e.ID) + begunSuffix
}

// List returns the attempts, newest first.
func (a *Archive) List(ctx context.Context) (entries []Entry, err error) {
	names, err := a.store.List(ctx, manifestsFolder)
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(names))) {
		if id := idOf(name); id != "" && (name[idLength:] == begunSuffix || name[idLength:] == finishedSuffix) {
			entries = append(entries, Entry{id, name[idLength:] == finishedSuffix})
		}
	}
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.ID == b.ID }), err
}

// Manifest reads an attempt's manifest.
func (a *Archive) Manifest(ctx context.Context, e Entry) (*Manifest, error) {
	data, err := get(ctx, a.store, e.name(), maxDocumentBytes)
	if err != nil {
		return nil, err
	}
	m := new(Manifest)
	if err = decode(data, m); err == nil && (m.ID != e.ID || e.Finished && slices.ContainsFunc(m.Parts, func(p Part) bool { return p.Index == "" })) {
		err = errors.New("it is not the manifest that its name says")
	}
	if err != nil {
		return nil, damaged(e.name(), err)
	}
	return m, nil
}

// Choose returns the finished backup that has a number, or for 0 the newest attempt if that was finished.
func (a *Archive) Choose(ctx context.Context, number int) (*Manifest, error) {
	entries, err := a.List(ctx)
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(entries, func(e Entry) bool { return number == 0 || e.ID.Number() == number })
	switch {
	case len(entries) == 0:
		return nil, invalidf("%s holds no backup", a.Place.Path)
	case at < 0:
		return nil, invalidf("%s holds no backup %d", a.Place.Path, number)
	case entries[at].Finished:
		return a.Manifest(ctx, entries[at])
	}
	advice := "none here is finished"
	if base := lastFinished(entries); base != "" {
		advice = fmt.Sprintf("ask for number %d, the last that is finished", base.Number())
	}
	return nil, fmt.Errorf("%w: number %d in %s was interrupted or is still running; %s", ErrUnfinished, entries[at].ID.Number(), a.Place.Path, advice)
}

func lastFinished(entries []Entry) ID {
	if at := slices.IndexFunc(entries, func(e Entry) bool { return e.Finished }); at >= 0 {
		return entries[at].ID
	}
	return ""
}

// Begin gives a manifest its ID and parts, and stores it. bounds are where the cluster's ranges begin, in order.
func (a *Archive) Begin(ctx context.Context, m *Manifest, bounds []keys.Key) (base ID, err error) {
	entries, err := a.List(ctx)
	if err != nil {
		return "", err
	}
	var parts []Part
	for _, e := range entries {
		last, err := a.Manifest(ctx, e)
		if errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return "", err
		}
		// Otherwise a new and empty cluster could, on schedule, push out the backups that it is waiting for.
		if parts = last.Parts; last.Cluster != m.Cluster {
			return "", invalidf("%s holds backups of another cluster; give this one a place of its own", a.Place.Path)
		}
		break
	}
	number, chance := 1, make([]byte, 4)
	if rand.Read(chance); len(entries) > 0 {
		number += entries[0].ID.Number()
	}
	m.ID, m.Parts = ID(fmt.Sprintf("%08d-%x", number, chance)), plan(parts, bounds)
	if err := a.store.Put(ctx, Entry{ID: m.ID}.name(), encode(m)); err != nil {
		return "", err
	}
	entries, err = a.List(ctx)
	return lastFinished(entries), err
}

// maxPartRanges is how many ranges a part may grow to. Then it is cut, and stored afresh, which adds a constant share to what is copied.
const maxPartRanges = 8

func plan(last []Part, bounds []keys.Key) (parts []Part) {
	most := maxPartRanges
	if last == nil {
		last, most = []Part{{Span: Span(allPoints)}}, 1
	}
	for _, part := range last {
		span := part.Span
		first, _ := slices.BinarySearchFunc(bounds, span.Start.Next(), keys.Key.Compare)
		end, _ := slices.BinarySearchFunc(bounds, span.End, keys.Key.Compare)
		if end-first >= most {
			for _, bound := range bounds[first:end] {
				parts, span.Start = append(parts, Part{Span: Span{Start: span.Start, End: bound}}), bound
			}
		}
		parts = append(parts, Part{Span: span})
	}
	return parts
}

// Finish stores a manifest whose parts are all filled in.
func (a *Archive) Finish(ctx context.Context, m *Manifest) error {
	if _, err := a.listIfNewest(ctx, m.ID); err != nil {
		return err
	}
	if err := a.store.Put(ctx, Entry{m.ID, true}.name(), encode(m)); err != nil {
		return err
	}
	return a.store.Remove(ctx, Entry{ID: m.ID}.name())
}

func (a *Archive) listIfNewest(ctx context.Context, id ID) ([]Entry, error) {
	entries, err := a.List(ctx)
	if err == nil && (len(entries) == 0 || entries[0].ID != id) {
		err = invalidf("a later backup to %s has begun, and takes over from number %d", a.Place.Path, id.Number())
	}
	return entries, err
}

// pruneAtOnce is how many parts are pruned side by side.
const pruneAtOnce = 16

// Prune removes all but the last keep finished backups, of which newest is one, and all that only the others hold.
func (a *Archive) Prune(ctx context.Context, newest ID, keep int) error {
	entries, err := a.listIfNewest(ctx, newest)
	if err != nil {
		return err
	}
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
	// Manifests go first, so that none is left without its objects.
	if err := a.sweep(ctx, manifestsFolder, newest, manifests); err != nil {
		return err
	}
	folders, err := a.store.List(ctx, partsFolder)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pruneAtOnce)
	for name := range folders {
		if folder := partsFolder + "/" + name; folderPattern.MatchString(name) {
			group.Go(func() error { return a.prunePart(ctx, folder, newest, indexes[folder]) })
		}
	}
	return group.Wait()
}

func (a *Archive) prunePart(ctx context.Context, folder string, newest ID, indexes []string) error {
	kept := map[string]bool{}
	for _, name := range indexes {
		x, err := getIndex(ctx, a.store, folder, name)
		if err != nil {
			return err
		}
		kept[name] = true
		for _, b := range x.Bands {
			for _, p := range b.Pieces {
				kept[p.Name] = true
			}
		}
	}
	return a.sweep(ctx, folder, newest, kept)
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

func get(ctx context.Context, store objects.Store, name string, limit int64) ([]byte, error) {
	data, err := store.Get(ctx, name, limit)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = damaged(name, errors.New("it is missing"))
	case errors.Is(err, objects.ErrTooLarge):
		err = damaged(name, objects.ErrTooLarge)
	}
	return data, err
}

// getObject returns an index or a piece that has the checksum in its name.
func getObject(ctx context.Context, store objects.Store, folder, name string, limit int64) ([]byte, error) {
	data, err := get(ctx, store, folder+"/"+name, limit)
	if err == nil && !strings.Contains(name, checksum(data)) {
		return nil, damaged(folder+"/"+name, errors.New("its checksum is wrong"))
	}
	return data, err
}

func getIndex(ctx context.Context, store objects.Store, folder, name string) (*index, error) {
	data, err := getObject(ctx, store, folder, name, maxDocumentBytes)
	if err != nil {
		return nil, err
	}
	x := new(index)
	if err := decode(data, x); err != nil {
		return nil, damaged(folder+"/"+name, err)
	}
	return x, nil
}
