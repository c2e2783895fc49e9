package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"meterline/internal/storage/objects"
)

// damagedPlace has five backups. Only the first has an erased meter, the rest share its oldest points, and a file of the third is damaged.
type damagedPlace struct {
	*Archive
	dir     string
	backups []*Manifest
	points  []model
	mend    func()
}

func newDamagedPlace(t *testing.T, pattern func(third *Manifest) string) *damagedPlace {
	p, live := &damagedPlace{dir: t.TempDir()}, model{}
	p.Archive = openArchive(t, p.dir)
	for day := range int64(5) {
		live.report(4, day*2000, (day+1)*2000)
		if live.put(seriesOf(9), start+1999*step, 1); day > 0 {
			delete(live, seriesOf(9))
		}
		live.put(seriesOf(0), start+2001*step, float64(day))
		m, _ := backUp(t, p.Archive, live)
		held := model{}
		for series, points := range live {
			held[series] = maps.Clone(points)
		}
		p.backups, p.points = append(p.backups, m), append(p.points, held)
	}
	name := objectsLike(t, p.dir, pattern(p.backups[2]))[0]
	changeAByte(t, name)
	p.mend = func() { changeAByte(t, name) }
	return p
}

// unneeded lists the objects that no backup from a number on has.
func (p *damagedPlace) unneeded(t *testing.T, number int) []string {
	needed := map[string]bool{}
	for _, m := range p.backups[number-1:] {
		check(t, p.addObjects(t.Context(), needed, m.Parts[0].Span.folder(), m.Parts[0].Index))
	}
	return slices.DeleteFunc(objectsLike(t, p.dir, "parts/*/*"), func(name string) bool { return needed[filepath.Base(name)] })
}

var damages = map[string]func(*Manifest) string{
	"index":    func(m *Manifest) string { return "parts/*/" + m.Parts[0].Index },
	"manifest": func(m *Manifest) string { return Entry{m.ID, true}.name() },
}

func TestPruneGoesOnPastAKeptBackupThatIsDamaged(t *testing.T) {
	for name, pattern := range damages {
		t.Run(name, func(t *testing.T) {
			p := newDamagedPlace(t, pattern)
			check(t, p.Prune(t.Context(), p.backups[4].ID, 4))
			p.mend()
			for number := 2; number <= 5; number++ {
				mustRestore(t, p.Archive, number, p.points[number-1])
			}
			if left := p.unneeded(t, 2); len(left) > 0 {
				t.Errorf("these remain of the first backup: %q", left)
			}
		})
	}
}

func TestPruneSaysThatFilesStayForADamagedOldestBackup(t *testing.T) {
	for name, pattern := range damages {
		t.Run(name, func(t *testing.T) {
			p := newDamagedPlace(t, pattern)
			if err := p.Prune(t.Context(), p.backups[4].ID, 3); !errors.Is(err, ErrDamaged) {
				t.Errorf("pruning gave %v", err)
			}
			if _, err := os.Stat(filepath.Join(p.dir, Entry{p.backups[1].ID, true}.name())); err == nil {
				t.Error("the second backup is still listed")
			}
			p.mend()
			mustRestore(t, p.Archive, 3, p.points[2])
			p.mend() // which damages it again
			check(t, p.Prune(t.Context(), p.backups[4].ID, 2))
			if left := p.unneeded(t, 4); len(left) > 0 {
				t.Errorf("these remain of removed backups: %q", left)
			}
		})
	}
}

// withUnfinished has one finished backup, and an attempt that has stored other points.
func withUnfinished(t *testing.T) (a *Archive, first, unfinished *Manifest, live model) {
	a, live = openArchive(t, t.TempDir()), someReadings()
	first, _ = backUp(t, a, live)
	live.report(4, 100, 200)
	unfinished, _, err := attempt(t.Context(), a, &Worker{Points: live})
	check(t, err)
	return a, first, unfinished, live
}

func TestPruningAFullPlaceRemovesWhatFailedRunsStored(t *testing.T) {
	a, first, _, _ := withUnfinished(t)
	check(t, a.PruneWithoutAdding(t.Context(), first.ID, 1))
	names, _ := filesOf(t, a.Place.Path)
	if left := slices.DeleteFunc(names, func(name string) bool { return idOf(filepath.Base(name)) == first.ID }); len(left) > 0 {
		t.Errorf("these remain: %q", left)
	}
	mustRestore(t, a, 0, someReadings())
}

func TestABackupThatIsPrunedAsItFinishesIsNotListed(t *testing.T) {
	a, first, running, _ := withUnfinished(t)
	slow := openArchive(t, a.Place.Path)
	slow.store = watched{slow.store, func(string) error { return a.PruneWithoutAdding(t.Context(), first.ID, 1) }}
	if err := slow.Finish(t.Context(), running); err == nil {
		t.Error("it has finished")
	}
	mustRestore(t, a, 0, someReadings())
}

// slowToRemove calls a function before each Remove.
type slowToRemove struct {
	objects.Store
	before func(name string)
}

func (s slowToRemove) Remove(ctx context.Context, name string) error {
	s.before(name)
	return s.Store.Remove(ctx, name)
}

func TestABackupThatRunsDuringAPruningLosesNothing(t *testing.T) {
	for _, at := range []string{manifestsFolder, partsFolder} {
		a, first, _, live := withUnfinished(t)
		slow, ran := openArchive(t, a.Place.Path), false
		slow.store = slowToRemove{slow.store, func(name string) {
			if !ran && strings.HasPrefix(name, at) {
				ran = true
				backUp(t, a, live)
			}
		}}
		if err := slow.PruneWithoutAdding(t.Context(), first.ID, 1); !ran || err != nil && !errors.Is(err, ErrInvalid) {
			t.Fatalf("ran is %t, and pruning gave %v", ran, err)
		}
		mustRestore(t, a, 0, live)
	}
}

func TestAFullPlaceEndsABackupAtOnce(t *testing.T) {
	a, tries := openArchive(t, t.TempDir()), 0
	_, _, err := attempt(t.Context(), a, &Worker{Points: someReadings(), Pause: func() (time.Duration, error) {
		tries++
		return 0, syscall.ENOSPC
	}})
	if !errors.Is(err, errFull) || tries != 1 {
		t.Errorf("%d tries gave %v", tries, err)
	}
}
