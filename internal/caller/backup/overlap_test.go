package backup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"meterline/internal/storage/objects"
)

// beforeManifest returns the archive as seen by a command that calls meanwhile just before it stores a finished manifest.
func beforeManifest(t *testing.T, a *Archive, meanwhile func(name string) error) *Archive {
	slow := openArchive(t, a.Place.Path)
	slow.store = watched{slow.store, func(name string) error {
		if strings.HasSuffix(name, finishedSuffix) {
			return meanwhile(name)
		}
		return nil
	}}
	return slow
}

func TestAStalledPruningTakesNothingFromALaterBackup(t *testing.T) {
	a, live := openArchive(t, t.TempDir()), someReadings()
	backUp(t, a, model{})
	// A task runs twice, with a correction between, and the manifest names the index that sorts first.
	m, _, err := attempt(t.Context(), a, &Worker{Points: live})
	check(t, err)
	corrected := someReadings()
	corrected.put(seriesOf(0), start, 7)
	again, err := (&Worker{Points: corrected}).Do(t.Context(), Task{Action: Copy, Place: a.Place, Backup: m.ID, Resumes: m.ID, Part: m.Parts[0]})
	if check(t, err); again.Part.Index < m.Parts[0].Index {
		m.Parts[0] = again.Part
	} else {
		live = corrected
	}
	check(t, a.Finish(t.Context(), m))

	slow, ran := openArchive(t, a.Place.Path), false
	slow.store = slowToRemove{slow.store, func(string) {
		if !ran {
			ran = true
			backUp(t, a, live)
		}
	}}
	check(t, slow.Prune(t.Context(), m.ID, 1))
	mustRestore(t, a, 3, live)
}

func TestABackupThatIsPrunedAndKilledAsItFinishesRestores(t *testing.T) {
	a, first, running, live := withUnfinished(t)
	killed := beforeManifest(t, a, func(name string) error {
		if err := a.PruneWithoutAdding(t.Context(), first.ID, 1); !errors.Is(err, ErrInvalid) {
			t.Errorf("pruning gave %v", err)
		}
		return errors.Join(a.store.Put(t.Context(), name, encode(running)), fs.ErrClosed)
	})
	if err := killed.Finish(t.Context(), running); !errors.Is(err, fs.ErrClosed) {
		t.Fatal(err)
	}
	mustRestore(t, a, 0, live)
}

func TestABackupThatAPruningHasKeptIsNotTakenBack(t *testing.T) {
	a, _, running, live := withUnfinished(t)
	stalled := beforeManifest(t, a, func(name string) error {
		return errors.Join(a.store.Put(t.Context(), name, encode(running)), a.PruneWithoutAdding(t.Context(), running.ID, 1))
	})
	finishing := stalled.Finish(t.Context(), running)
	mustRestore(t, a, 0, live)
	check(t, finishing)

	running, _, err := attempt(t.Context(), a, &Worker{Points: live})
	check(t, err)
	overtaken := beforeManifest(t, a, func(name string) error {
		err := errors.Join(a.store.Put(t.Context(), name, encode(running)), a.PruneWithoutAdding(t.Context(), running.ID, 1))
		_, _, failure := attempt(t.Context(), a, &Worker{Points: model{}})
		return errors.Join(err, failure)
	})
	if err := overtaken.Finish(t.Context(), running); !errors.Is(err, ErrInvalid) {
		t.Errorf("the earlier of two gave %v", err)
	}
	mustRestore(t, a, 3, live)
}

func TestAManifestThatLandsAfterALaterBackupHasPrunedIsTakenBack(t *testing.T) {
	a, _, running, _ := withUnfinished(t)
	err := beforeManifest(t, a, func(string) error {
		third, _ := backUp(t, a, model{})
		return a.Prune(t.Context(), third.ID, 2)
	}).Finish(t.Context(), running)
	if left, _ := filepath.Glob(filepath.Join(a.Place.Path, manifestsFolder, string(running.ID)+"*")); err == nil || len(left) > 0 {
		t.Errorf("finishing gave %v, and left %q", err, left)
	}
}

func TestAManifestThatLandsUnderABareMountPointIsTakenBack(t *testing.T) {
	a, _, running, _ := withUnfinished(t)
	err := beforeManifest(t, a, func(string) error { return os.RemoveAll(a.Place.Path) }).Finish(t.Context(), running)
	if left, _ := filesOf(t, a.Place.Path); err == nil || len(left) > 0 {
		t.Errorf("finishing gave %v, and left %q", err, left)
	}
}

func TestAPlaceThatHadNoRoomForAManifestIsPruned(t *testing.T) {
	a, first, running, _ := withUnfinished(t)
	if err := beforeManifest(t, a, func(string) error { return syscall.ENOSPC }).Finish(t.Context(), running); !errors.Is(err, errFull) {
		t.Errorf("finishing gave %v", err)
	}
	check(t, a.PruneWithoutAdding(t.Context(), first.ID, 1))
}

func TestPruningNamesTheFileOfABackupThatMayYetFinish(t *testing.T) {
	a, first, running, _ := withUnfinished(t)
	if err := beforeManifest(t, a, func(string) error { return fs.ErrClosed }).Finish(t.Context(), running); err == nil {
		t.Fatal("it has finished")
	}
	name := objectsLike(t, a.Place.Path, manifestsFolder+"/*.finishing")[0]
	if err := a.PruneWithoutAdding(t.Context(), first.ID, 1); err == nil || !strings.Contains(err.Error(), name) {
		t.Errorf("pruning gave %v", err)
	}
	check(t, os.Remove(name))
	check(t, a.PruneWithoutAdding(t.Context(), first.ID, 1))
}

func TestAPlaceWithNoFinishedBackupIsPruned(t *testing.T) {
	a := openArchive(t, t.TempDir())
	_, _, err := attempt(t.Context(), a, &Worker{Points: someReadings()})
	check(t, err)
	check(t, a.PruneWithoutAdding(t.Context(), "", 1))
	if left, _ := filesOf(t, a.Place.Path); len(left) > 0 {
		t.Errorf("these remain: %q", left)
	}
}

// slowToGet calls before ahead of each read.
type slowToGet struct {
	objects.Store
	before func()
}

func (s slowToGet) Get(ctx context.Context, name string, limit int64, check func([]byte) error) ([]byte, error) {
	s.before()
	return s.Store.Get(ctx, name, limit, check)
}

// overtake adds a backup, and removes all others.
func overtake(t *testing.T, a *Archive) {
	later, _ := backUp(t, a, someReadings())
	check(t, a.Prune(t.Context(), later.ID, 1))
}

func wantOvertaken(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "a later backup") {
		t.Errorf("it ended with %v", err)
	}
}

func TestAPruningThatIsOvertakenSaysSo(t *testing.T) {
	for _, prune := range []func(*Archive, context.Context, ID, int) error{(*Archive).Prune, (*Archive).PruneWithoutAdding} {
		a := openArchive(t, t.TempDir())
		m, _ := backUp(t, a, model{})
		if err := a.ExplainPruning(t.Context(), m.ID, ErrDamaged); !errors.Is(err, ErrDamaged) {
			t.Errorf("with no later backup, damage became %v", err)
		}
		slow := openArchive(t, a.Place.Path)
		slow.store = slowToGet{slow.store, sync.OnceFunc(func() { overtake(t, a) })}
		wantOvertaken(t, prune(slow, t.Context(), m.ID, 1))
		_, err := new(Worker).Do(t.Context(), Task{Action: Check, Place: a.Place, Backup: m.ID, Part: m.Parts[0]})
		wantOvertaken(t, a.ExplainPruning(t.Context(), m.ID, err))
		mustRestore(t, a, 2, someReadings())
	}
}

func TestABackupWhoseDraftIsPrunedSaysThatItWasOvertaken(t *testing.T) {
	for _, suffix := range []string{begunSuffix, finishingSuffix, finishedSuffix} {
		a := openArchive(t, t.TempDir())
		slow := openArchive(t, a.Place.Path)
		slow.store = watched{slow.store, func(name string) error {
			if !strings.HasSuffix(name, suffix) {
				return nil
			}
			draft := name + ".tmp"
			check(t, a.store.Put(t.Context(), draft, []byte("half")))
			overtake(t, a)
			overtake(t, a) // the first may have taken the same number
			return os.Rename(filepath.Join(a.Place.Path, draft), filepath.Join(a.Place.Path, name))
		}}
		m, _, err := attempt(t.Context(), slow, &Worker{Points: model{}})
		if err == nil {
			err = slow.Finish(t.Context(), m)
		}
		wantOvertaken(t, err)
		mustRestore(t, a, 0, someReadings())
	}
}
