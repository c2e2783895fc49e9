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
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster/lineage"
	"meterline/internal/points/keys"
	"meterline/internal/storage/objects"
	"meterline/internal/storage/vfs"
)

// Archive is the backups of one cluster in one place.
//
// It has no lock, which a killed command would leave behind. An attempt stores its beginning before it
// looks for a base, and looks for later beginnings before it finishes and again before it removes anything.
// So of two that overlap, the earlier gives way. A pruning ends an attempt by removing its beginning, and then looks
// for its notice of finishing. The attempt stores that notice, and then looks for its beginning. So one sees the other.
//
// A place may seem empty for a while, as when its disks are away. So a listing that decides what is removed must show
// a name that is known to be there, and a pruning reads each manifest before it removes that.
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

// List returns the attempts, newest first. It leaves out one that was overtaken, and killed before it could take its manifest back.
func (a *Archive) List(ctx context.Context) ([]Entry, error) {
	entries, err := a.listNames(ctx)
	if err != nil {
		return nil, err
	}
	finished := slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return !e.Finished })
	if len(finished) < 2 {
		return entries, nil
	}
	last, err := a.lastReadable(ctx, finished)
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrInvalid) {
		return entries, nil // whoever needs that manifest reports it
	} else if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(entries, func(e Entry) bool {
		return e.Finished && e.ID < last.ID && last.Follows != nil && !slices.Contains(last.Follows, e.ID)
	}), nil
}

func (a *Archive) listNames(ctx context.Context) (entries []Entry, err error) {
	names, err := a.store.List(ctx, manifestsFolder)
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(names))) {
		if id := idOf(name); id != "" && (name[idLength:] == begunSuffix || name[idLength:] == finishedSuffix) {
			entries = append(entries, Entry{id, name[idLength:] == finishedSuffix})
		}
	}
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.ID == b.ID }), err
}

// Manifest reads an attempt's manifest.
func (a *Archive) Manifest(ctx context.Context, e Entry) (m *Manifest, err error) {
	_, err = get(ctx, a.store, e.name(), maxDocumentBytes, func(data []byte) error {
		m = new(Manifest)
		err := decode(data, m)
		if err == nil && (m.ID != e.ID || e.Finished && slices.ContainsFunc(m.AllParts(), func(p Part) bool { return p.Index == "" })) {
			return errors.New("it is not the manifest that its name says")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return m, nil
}

// Choose returns the finished backup that has a number, or for 0 the newest attempt if that was finished.
func (a *Archive) Choose(ctx context.Context, number int) (*Manifest, error) {
	entries, err := a.List(ctx)
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(entries, func(e Entry) bool { return number == 0 || e.Finished && e.ID.Number() == number })
	if at < 0 { // two attempts can take one number
		at = slices.IndexFunc(entries, func(e Entry) bool { return e.ID.Number() == number })
	}
	switch {
	case len(entries) == 0:
		return nil, invalidf("%s holds no backup", a.Place.Path)
	case at < 0:
		return nil, invalidf("%s holds no backup %d", a.Place.Path, number)
	case entries[at].Finished:
		return a.Manifest(ctx, entries[at])
	}
	advice := "none here is finished"
	if base := LastFinished(entries); base != "" {
		advice = fmt.Sprintf("ask for number %d, the last that is finished", base.Number())
	}
	return nil, fmt.Errorf("%w: number %d in %s was interrupted or is still running; %s", ErrUnfinished, entries[at].ID.Number(), a.Place.Path, advice)
}

// LastFinished returns the first of the entries that is finished, or the empty ID.
func LastFinished(entries []Entry) ID {
	if at := slices.IndexFunc(entries, func(e Entry) bool { return e.Finished }); at >= 0 {
		return entries[at].ID
	}
	return ""
}

// Begin gives a manifest its ID and parts, and stores it. bounds are where the cluster's ranges begin, in order.
// No part reaches across any of cuts. The parts are left with the indexes that the base has for them, and a Sample with its turn.
func (a *Archive) Begin(ctx context.Context, m *Manifest, bounds []keys.Key, cuts ...keys.Key) (base ID, err error) {
	entries, err := a.List(ctx)
	if err != nil {
		return "", err
	}
	parts, err := a.admit(ctx, m, entries)
	if err != nil {
		return "", err
	}
	// Pruning spares higher numbers than its own, which a removed manifest may have left.
	stored, err := a.attemptsStored(ctx, nil)
	if err != nil {
		return "", err
	}
	var highest ID
	for id := range stored {
		highest = max(highest, id)
	}
	chance := make([]byte, 4)
	if rand.Read(chance); len(entries) > 0 {
		highest = max(highest, entries[0].ID)
	}
	m.ID, m.Parts = ID(fmt.Sprintf("%08d-%x", highest.Number()+1, chance)), plan(parts, bounds)
	for _, key := range cuts {
		m.Parts = cutAt(m.Parts, key)
	}
	if err := a.put(ctx, m.ID, Entry{ID: m.ID}.name(), encode(m)); err != nil {
		return "", err
	}
	// An earlier attempt that is not finished by now will find this one, and give way.
	if entries, err = a.readmit(ctx, m); err != nil {
		return "", errors.Join(err, a.tidy(ctx, Entry{ID: m.ID}.name()))
	}
	m.Follows, m.Resumes = []ID{}, m.ID
	for _, e := range entries {
		if e.Finished {
			m.Follows = append(m.Follows, e.ID)
		} else if len(m.Follows) == 0 {
			m.Resumes = min(m.Resumes, e.ID)
		}
	}
	base = LastFinished(entries)
	return base, a.inherit(ctx, base, m)
}

// readmit returns the attempts once m has begun. Only now can a place that seems empty be told from one that is.
func (a *Archive) readmit(ctx context.Context, m *Manifest) ([]Entry, error) {
	entries, err := a.List(ctx)
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.ID == m.ID })
	if _, err := a.admit(ctx, m, others); err != nil {
		return nil, err
	}
	return entries, a.requireNewest(entries, m.ID)
}

// tidyGrace is how long tidy goes on once its context has ended.
const tidyGrace = 5 * time.Second

// tidy removes a file that would stand in the way of later commands, also if this one has been interrupted.
func (a *Archive) tidy(ctx context.Context, name string) error {
	lasting, cancel := Outlast(ctx, tidyGrace)
	defer cancel()
	return a.store.Remove(lasting, name)
}

// Outlast returns a context that ends a while after ctx, for a step that an interrupted command must still finish.
func Outlast(ctx context.Context, grace time.Duration) (context.Context, context.CancelFunc) {
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(grace, cancel) })
	return lasting, func() { stop(); cancel() }
}

// inherit gives parts the indexes that a backup's manifest names. A task that ran twice has left another, which a pruning may be removing.
func (a *Archive) inherit(ctx context.Context, base ID, m *Manifest) error {
	if base == "" {
		return nil
	}
	last, err := a.Manifest(ctx, Entry{base, true})
	if errors.Is(err, ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	earlier := map[Span]Part{}
	for _, part := range last.AllParts() {
		earlier[part.Span] = part
	}
	sample, sampled := m.Sample.Get()
	for _, parts := range [][]Part{m.MeterParts(), m.Parts} {
		for i := range parts {
			if parts[i].Index = earlier[parts[i].Span].Index; sampled {
				parts[i].Holds = earlier[parts[i].Span].Holds
			}
		}
	}
	if before, _ := last.Sample.Get(); sampled {
		format.Put(&m.Sample, Sample{Base: base, OneIn: sample.OneIn, Turn: before.Turn + 1})
	}
	return nil
}

// indexes returns those of its parts, by folder.
func (m *Manifest) indexes() map[string]string {
	indexes := map[string]string{}
	for _, part := range m.AllParts() {
		indexes[part.Span.folder()] = part.Index
	}
	return indexes
}

func (a *Archive) lastReadable(ctx context.Context, entries []Entry) (m *Manifest, err error) {
	for _, e := range entries {
		if m, err = a.Manifest(ctx, e); !errors.Is(err, ErrDamaged) {
			return m, err
		}
	}
	return nil, fmt.Errorf("no manifest in %s can be read, so it may hold another cluster's backups: %w", a.Place.Path, err)
}

// admit keeps an empty cluster, or a copy, from pushing out on schedule the backups of the one that has the points.
// It returns the parts of the cluster's last attempt.
func (a *Archive) admit(ctx context.Context, m *Manifest, entries []Entry) ([]Part, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	last, err := a.lastReadable(ctx, entries)
	if err != nil {
		return nil, err
	}
	// A stranger that was killed before it was refused has left its beginning, which gives it no right to the place.
	if id := LastFinished(entries); id != "" && id < last.ID {
		if finished, err := a.Manifest(ctx, Entry{id, true}); err == nil && finished.Cluster != last.Cluster {
			last = finished
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return last.Parts, a.requireKin(m, last)
}

func (a *Archive) errStranger() error {
	return invalidf("%s holds backups of another cluster; give this one a place of its own", a.Place.Path)
}

func (a *Archive) requireKin(m, last *Manifest) error {
	if last.Cluster != m.Cluster {
		return a.errStranger()
	}
	own, ownErr := lineage.Parse(m.Lineage)
	stored, err := lineage.Parse(last.Lineage)
	switch err = errors.Join(ownErr, err); {
	case err != nil:
		return err
	case own.Judge(stored.Mark()) != lineage.Kin:
		return invalidf("%s holds backups of another copy of this cluster, or of a history that this one was put back from; give this one a place of its own", a.Place.Path)
	case own.Head() != stored.Head() && mostlyDiffer(m.Nodes, last.Nodes) && shared(m.Starts, last.Starts) == 0:
		return invalidf("%s holds backups of this cluster from before it was started at other addresses, so this may be a copy; give this one a place of its own", a.Place.Path)
	}
	return nil
}

// mostlyDiffer reports whether most of the shorter list is not in the other.
func mostlyDiffer(a, b []string) bool { return 2*shared(a, b) < min(len(a), len(b)) }

func shared(a, b []string) int {
	return len(slices.DeleteFunc(slices.Clone(a), func(each string) bool { return !slices.Contains(b, each) }))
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

func cutAt(parts []Part, key keys.Key) []Part {
	at := slices.IndexFunc(parts, func(p Part) bool { return p.Span.Start.Less(key) && key.Less(p.Span.End) })
	if at < 0 {
		return parts
	}
	span := parts[at].Span
	return slices.Replace(parts, at, at+1, Part{Span: Span{Start: span.Start, End: key}}, Part{Span: Span{Start: key, End: span.End}})
}

// Finish stores a manifest whose parts are all filled in, if the place has their objects.
// Those who stored them have read them back, but perhaps from another folder with the same path.
func (a *Archive) Finish(ctx context.Context, m *Manifest) error {
	if err := sideBySide(ctx, m.AllParts(), a.confirm); err != nil {
		return err
	}
	notice, finished := manifestsFolder+"/"+string(m.ID)+finishingSuffix, Entry{m.ID, true}
	err := a.put(ctx, m.ID, notice, []byte(m.ID)) // some stores refuse an empty object
	if err == nil {
		err = a.MayFinish(ctx, m.ID)
	}
	if err == nil {
		if err = a.put(ctx, m.ID, finished.name(), encode(m)); err != nil && !objects.NotStored(err) {
			return err // the manifest may yet arrive, so the notice stays
		}
	}
	if err := errors.Join(err, a.tidy(ctx, notice)); err != nil {
		return err
	}
	return a.settle(ctx, m)
}

// put stores a file of an attempt among the manifests. The pruning of a later one may remove it half-way.
func (a *Archive) put(ctx context.Context, id ID, name string, data []byte) error {
	err := a.store.Put(ctx, name, data)
	if errors.Is(err, fs.ErrNotExist) {
		if _, overtaken := a.listIfNewest(ctx, id); errors.Is(overtaken, ErrInvalid) {
			return overtaken
		}
	}
	return explainFull(err)
}

// settle follows the storing of a manifest, during which a later attempt may have begun, or the mount have gone.
// It takes back only one that is of no use, since a pruning may by now have kept no other.
func (a *Archive) settle(ctx context.Context, m *Manifest) error {
	finished, folder := Entry{m.ID, true}, m.Parts[0].Span.folder()
	entries, err := a.listIfNewest(ctx, m.ID)
	if errors.Is(err, ErrInvalid) && !slices.Contains(entries, finished) {
		return errors.Join(err, a.store.Remove(ctx, finished.name()))
	} else if err != nil {
		return err
	}
	if _, err = a.Manifest(ctx, finished); err == nil {
		_, err = getIndex(ctx, a.store, folder, m.Parts[0].Index)
	}
	if errors.Is(err, ErrDamaged) {
		return errors.Join(err, a.store.Remove(ctx, finished.name()))
	} else if err != nil {
		return err
	}
	return a.store.Remove(ctx, Entry{ID: m.ID}.name())
}

// MayFinish fails with ErrInvalid if an attempt has been overtaken, or ended by PruneWithoutAdding.
func (a *Archive) MayFinish(ctx context.Context, id ID) error {
	entries, err := a.List(ctx)
	if err != nil {
		return err
	}
	return a.requireNewest(entries, id)
}

func (a *Archive) requireNewest(entries []Entry, id ID) error {
	switch {
	case len(entries) == 0:
		return invalidf("%s no longer has number %d: `meterline backup prune` has ended it, or the place is no longer mounted", a.Place.Path, id.Number())
	case entries[0].ID > id:
		return invalidf("a later backup to %s has begun, and takes over from number %d", a.Place.Path, id.Number())
	case entries[0].ID != id:
		return invalidf("%s no longer has number %d: `meterline backup prune` has ended it", a.Place.Path, id.Number())
	}
	return nil
}

func (a *Archive) confirm(ctx context.Context, part Part) error {
	folder := part.Span.folder()
	x, err := getIndex(ctx, a.store, folder, part.Index)
	if err != nil {
		return err
	}
	sizes, err := a.store.List(ctx, folder)
	for p := range x.pieces {
		if err == nil && sizes[p.Name] != p.Bytes {
			err = damaged(folder+"/"+p.Name, errors.New("it is missing or cut"))
		}
	}
	return err
}

// listIfNewest is List, but also fails if there is an attempt after id.
func (a *Archive) listIfNewest(ctx context.Context, id ID) ([]Entry, error) {
	entries, err := a.List(ctx)
	if err == nil && len(entries) > 0 && entries[0].ID > id {
		err = a.requireNewest(entries, id)
	}
	return entries, err
}

// unsound is what is wrong with an object's bytes.
type unsound struct{ error }

// get returns an object that passes a check. One in cold storage counts as damaged, so that a backup stores its points afresh.
func get(ctx context.Context, store objects.Store, name string, limit int64, check func([]byte) error) ([]byte, error) {
	data, err := store.Get(ctx, name, limit, func(data []byte) error {
		if err := check(data); err != nil {
			return unsound{err}
		}
		return nil
	})
	switch fault, isUnsound := errors.AsType[unsound](err); {
	case isUnsound:
		err = damaged(name, fault.error)
	case errors.Is(err, fs.ErrNotExist):
		err = damaged(name, errMissing)
	case errors.Is(err, objects.ErrTooLarge):
		err = damaged(name, objects.ErrTooLarge)
	case errors.Is(err, objects.ErrCold):
		err = damaged(name, objects.ErrCold)
	case vfs.Damage(err):
		err = damaged(name, err)
	}
	return data, err
}

var errMissing = errors.New("it is missing")

// getObject returns an index or a piece that has the checksum in its name.
func getObject(ctx context.Context, store objects.Store, folder, name string, limit int64) ([]byte, error) {
	return get(ctx, store, folder+"/"+name, limit, func(data []byte) error {
		if !strings.Contains(name, checksum(data)) {
			return errors.New("its checksum is wrong")
		}
		return nil
	})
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
