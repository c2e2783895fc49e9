package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"meterline/internal/cluster/lineage"
	"meterline/internal/storage/objects"
)

func someReadings() model {
	live := model{}
	live.report(4, 0, 100)
	return live
}

func objectsLike(t *testing.T, dir, pattern string) []string {
	t.Helper()
	names, err := filepath.Glob(filepath.Join(dir, pattern))
	if check(t, err); len(names) == 0 {
		t.Fatalf("nothing is like %s", pattern)
	}
	return names
}

func changeAByte(t *testing.T, name string) {
	data, err := os.ReadFile(name)
	check(t, err)
	data[len(data)/2] ^= 1
	check(t, os.WriteFile(name, data, 0o600))
}

func TestABackupReusesNoDamagedObject(t *testing.T) {
	for _, finished := range []bool{true, false} {
		dir, live := t.TempDir(), someReadings()
		a := openArchive(t, dir)
		first, _, err := attempt(t.Context(), a, &Worker{Points: live})
		if check(t, err); finished {
			check(t, a.Finish(t.Context(), first))
		} else {
			check(t, os.Remove(objectsLike(t, dir, "parts/*/*.index")[0]))
		}
		changeAByte(t, objectsLike(t, dir, "parts/*/*.points")[0])
		second, _ := backUp(t, a, live)
		check(t, a.Prune(t.Context(), second.ID, 1))
		mustRestore(t, a, 0, live)
	}
}

func TestATaskThatLosesItsFolderStoresNothingMore(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "mount")
	_, _, err := attempt(t.Context(), openArchive(t, dir), &Worker{Points: someReadings(), Pause: func() (time.Duration, error) {
		return 0, os.RemoveAll(filepath.Join(dir, manifestsFolder))
	}})
	if names, _ := filesOf(t, dir); !errors.Is(err, ErrUnseen) || len(names) > 0 {
		t.Errorf("it stored %q, and ended with %v", names, err)
	}
}

func TestNoBackupIsFinishedWithoutItsObjects(t *testing.T) {
	for _, pattern := range []string{"parts/*/*.points", "parts/*/*.index"} {
		dir := t.TempDir()
		a := openArchive(t, dir)
		m, _, err := attempt(t.Context(), a, &Worker{Points: someReadings()})
		check(t, err)
		check(t, os.Remove(objectsLike(t, dir, pattern)[0]))
		finishing := a.Finish(t.Context(), m)
		if _, err := a.Choose(t.Context(), 0); finishing == nil || !errors.Is(err, ErrUnfinished) {
			t.Errorf("without %s: finishing gave %v, and choosing %v", pattern, finishing, err)
		}
	}
}

func TestPruneRemovesNothingUnlessWhatStaysCanBeRead(t *testing.T) {
	dir, live := t.TempDir(), someReadings()
	a := openArchive(t, dir)
	backUp(t, a, live)
	second, _ := backUp(t, a, live)
	changeAByte(t, objectsLike(t, dir, "parts/*/"+second.Parts[0].Index)[0])
	if err := a.Prune(t.Context(), second.ID, 1); !errors.Is(err, ErrDamaged) {
		t.Errorf("pruning gave %v", err)
	}
	mustRestore(t, a, 1, live)
}

func TestAPlaceRefusesAnotherHistory(t *testing.T) {
	a := openArchive(t, t.TempDir())
	begin := func(at uint64, branches ...lineage.Branch) error {
		_, err := a.Begin(t.Context(), &Manifest{Cluster: "c", Lineage: lineage.Line{Branches: branches, At: at}.String()}, nil)
		return err
	}
	check(t, begin(100))
	if err := begin(200, lineage.Branch{ID: 3, From: 90}); !errors.Is(err, ErrInvalid) {
		t.Errorf("a copy from before the last backup: %v", err)
	}
	check(t, begin(120, lineage.Branch{ID: 5, From: 110})) // after a blackout
	if err := begin(200, lineage.Branch{ID: 7, From: 110}); !errors.Is(err, ErrInvalid) {
		t.Errorf("a copy from that blackout: %v", err)
	}
}

// admits reports whether a place takes a cluster at some addresses, after a backup from a, b and c.
func admits(t *testing.T, blackout bool, nodes ...string) bool {
	a, line := openArchive(t, t.TempDir()), lineage.Line{At: 100}
	_, err := a.Begin(t.Context(), &Manifest{Lineage: line.String(), Nodes: []string{"a", "b", "c"}}, nil)
	if check(t, err); blackout {
		line = lineage.Line{Branches: []lineage.Branch{{ID: 5, From: 110}}, At: 120}
	}
	if _, err = a.Begin(t.Context(), &Manifest{Lineage: line.String(), Nodes: nodes}, nil); !errors.Is(err, ErrInvalid) {
		check(t, err)
	}
	return err == nil
}

func TestAPlaceRefusesAClusterThatWasStartedElsewhere(t *testing.T) {
	if admits(t, true, "x", "y", "z") || admits(t, true, "a", "y", "z") {
		t.Error("a copy was let in")
	}
	if !admits(t, true, "a", "b", "v", "w", "x", "y", "z") || !admits(t, false, "x", "y", "z") {
		t.Error("a cluster that has grown, or has moved while it ran, was refused")
	}
}

func TestAPlaceWithNoReadableManifestIsRefused(t *testing.T) {
	dir := t.TempDir()
	a := openArchive(t, dir)
	backUp(t, a, someReadings())
	changeAByte(t, objectsLike(t, dir, "backups/*")[0])
	if _, err := a.Begin(t.Context(), &Manifest{Cluster: "another"}, nil); !errors.Is(err, ErrDamaged) {
		t.Errorf("another cluster got %v", err)
	}
}

func TestNumbersGoOnAfterTheLastManifestIsDeleted(t *testing.T) {
	dir := t.TempDir()
	a := openArchive(t, dir)
	backUp(t, a, model{})
	second, _ := backUp(t, a, someReadings())
	check(t, a.Prune(t.Context(), second.ID, 1))
	check(t, os.Remove(objectsLike(t, dir, "backups/*")[0]))
	third, _ := backUp(t, a, model{})
	check(t, a.Prune(t.Context(), third.ID, 1))
	if left, _ := filepath.Glob(dir + "/parts/*/*.points"); len(left) > 0 {
		t.Errorf("erased points remain in %q", left)
	}
}

func TestNumbersGoOnAfterTheNewestOfTwoManifestsIsDeleted(t *testing.T) {
	dir := t.TempDir()
	a := openArchive(t, dir)
	backUp(t, a, model{})
	second, _ := backUp(t, a, someReadings())
	check(t, os.Remove(objectsLike(t, dir, "backups/"+string(second.ID)+"*")[0]))
	third, _ := backUp(t, a, model{})
	check(t, a.Prune(t.Context(), third.ID, 1))
	if left, _ := filepath.Glob(dir + "/parts/*/*.points"); len(left) > 0 || third.ID.Number() != 3 {
		t.Errorf("after number %d, erased points remain in %q", third.ID.Number(), left)
	}
}

// unreadable fails every Get.
type unreadable struct {
	objects.Store
	cause error
}

func (u unreadable) Get(_ context.Context, name string, _ int64, _ func([]byte) error) ([]byte, error) {
	return nil, &os.PathError{Op: "read", Path: name, Err: u.cause}
}

// What is damaged is stored afresh, and any other error ends the backup.
func TestAFileOnABadSectorIsDamaged(t *testing.T) {
	for cause, want := range map[error]bool{syscall.EIO: true, syscall.EBADMSG: true, syscall.EACCES: false} {
		if _, err := getObject(t.Context(), unreadable{cause: cause}, "folder", "file", 1); errors.Is(err, ErrDamaged) != want || !errors.Is(err, cause) {
			t.Errorf("%v gave %v", cause, err)
		}
	}
}

// watched calls a function before each Put, which may refuse it.
type watched struct {
	objects.Store
	before func(name string) error
}

func (w watched) Put(ctx context.Context, name string, data []byte) error {
	if err := w.before(name); err != nil {
		return err
	}
	return w.Store.Put(ctx, name, data)
}

func TestABackupThatIsOvertakenIsNotListedAsFinished(t *testing.T) {
	dir := t.TempDir()
	slow, quick := openArchive(t, dir), openArchive(t, dir)
	first, _, err := attempt(t.Context(), slow, &Worker{Points: someReadings()})
	check(t, err)
	slow.store = watched{slow.store, func(string) error {
		second, _ := backUp(t, quick, model{})
		return quick.Prune(t.Context(), second.ID, 1)
	}}
	finishing := slow.Finish(t.Context(), first)
	if _, err := quick.Choose(t.Context(), 1); finishing == nil || err == nil {
		t.Errorf("finishing gave %v, and choosing %v", finishing, err)
	}
}

func TestABackupThatIsKilledBesideAPruningIsNotListed(t *testing.T) {
	a, live := openArchive(t, t.TempDir()), model{}
	backUp(t, a, live)
	killed, _, err := attempt(t.Context(), a, &Worker{Points: someReadings()})
	check(t, err)
	third, _ := backUp(t, a, live)
	check(t, a.Prune(t.Context(), third.ID, 2))
	check(t, a.store.Put(t.Context(), Entry{killed.ID, true}.name(), encode(killed)))
	for range 2 {
		entries, err := a.List(t.Context())
		if check(t, err); slices.Contains(entries, Entry{killed.ID, true}) {
			t.Fatalf("it is among %v", entries)
		}
		next, _ := backUp(t, a, live)
		check(t, a.Prune(t.Context(), next.ID, 4))
		mustRestore(t, a, 1, live)
	}
}

func TestANumberThatTwoAttemptsTookChoosesTheFinishedOne(t *testing.T) {
	a, live := openArchive(t, t.TempDir()), someReadings()
	backUp(t, a, live)
	check(t, a.store.Put(t.Context(), Entry{ID: "00000001-ffffffff"}.name(), nil))
	mustRestore(t, a, 1, live)
}

func TestATaskThatMayNotWriteIsLeftToItsCaller(t *testing.T) {
	a, m := openArchive(t, t.TempDir()), new(Manifest)
	_, err := a.Begin(t.Context(), m, nil)
	check(t, err)
	for _, refusal := range []error{syscall.EROFS, syscall.EACCES} {
		j := &job{
			Worker: &Worker{Points: someReadings()}, Task: &Task{Action: Copy, Backup: m.ID, Part: m.Parts[0]}, ctx: t.Context(),
			store: watched{a.store, func(string) error { return refusal }}, folder: m.Parts[0].Span.folder(),
		}
		if err := j.do(); !errors.Is(err, ErrUnseen) || !strings.Contains(err.Error(), refusal.Error()) {
			t.Errorf("after %q it ended with %v", refusal, err)
		}
	}
}
