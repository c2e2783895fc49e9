package backup

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/base/format"
)

func backUpSampled(t *testing.T, a *Archive, from model, oneIn int) *Manifest {
	m := &Manifest{Cluster: "c", Began: time.Now()}
	check(t, m.Sample.Set(format.V6{}, Sample{OneIn: oneIn}))
	base, err := a.Begin(t.Context(), m, nil)
	check(t, err)
	results, err := crewOf(&Worker{Points: from}).Run(t.Context(), Task{Action: Copy, Place: a.Place, Backup: m.ID, Base: base, Resumes: m.Resumes, Sample: m.Sample}, m.Parts)
	check(t, err)
	m.Parts[0] = results[0].Part
	check(t, a.Finish(t.Context(), m))
	return m
}

func TestSampledBackupsReadEveryFileInTurn(t *testing.T) {
	const oneIn = 4
	dir, live := t.TempDir(), model{}
	a := openArchive(t, dir)
	live.report(8, 0, 140_000)
	first, _ := backUp(t, a, live)
	names, _ := filesOf(t, dir)
	pieces := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, pieceSuffix) })
	check(t, os.Remove(pieces[0]))
	for _, name := range pieces[1:] {
		data, err := os.ReadFile(name)
		check(t, err)
		data[len(data)/2]++
		check(t, os.WriteFile(name, data, 0o600))
	}
	// Each damaged file is stored afresh when it is read, so the new ones count the reads.
	var stored []int
	for range oneIn {
		m := backUpSampled(t, a, live, oneIn)
		x, err := getIndex(t.Context(), a.store, m.Parts[0].Span.folder(), m.Parts[0].Index)
		check(t, err)
		old := 0
		for p := range x.pieces {
			if idOf(p.Name) == first.ID {
				old++
			}
		}
		if stored = append(stored, old); !slices.Equal(m.Parts[0].Holds, first.Parts[0].Holds) {
			t.Errorf("it holds %v, not %v", m.Parts[0].Holds, first.Parts[0].Holds)
		}
	}
	if stored[0] == 0 || stored[oneIn-1] != 0 {
		t.Errorf("of %d damaged files, these many were still in use after each backup: %v", len(pieces), stored)
	}
	mustRestore(t, a, 0, live)
	if _, err := restore(t.Context(), a, 2); !errors.Is(err, ErrDamaged) {
		t.Errorf("a backup with unread damage gave %v", err)
	}
}

func TestSlicesOfAPartRestoreItOnce(t *testing.T) {
	a, live, into := openArchive(t, t.TempDir()), model{}, model{}
	live.report(8, 0, 200_000)
	m, _ := backUp(t, a, live)
	parts := Sliced(m.Parts, 5)
	crew := &Crew{Machines: []string{"one"}, Do: func(ctx context.Context, _ string, task Task) (Result, error) {
		return (&Worker{Points: into}).Do(ctx, task)
	}}
	for _, repeated := range []bool{false, true} {
		results, err := crew.Run(t.Context(), Task{Action: Load, Place: a.Place, Backup: m.ID}, parts)
		check(t, err)
		var points, moved int64
		for _, result := range results {
			points, moved = points+result.Points, moved+result.Moved
		}
		if len(parts) != 3 || points != m.Parts[0].Points || !into.equal(live) || repeated != (moved == 0) {
			t.Errorf("%d slices restored %d of %d points from %d bytes", len(parts), points, m.Parts[0].Points, moved)
		}
	}
}

func TestASampledBackupIsAsOldAsItsLeastRecentlyReadFile(t *testing.T) {
	a, live := openArchive(t, t.TempDir()), model{}
	live.report(1, 0, 10)
	var all []*Manifest
	wantSince := func(which int) {
		t.Helper()
		if since, err := a.ReadSince(t.Context(), all[len(all)-1]); err != nil || !since.Equal(all[which].Began) {
			t.Errorf("backup %d was read since %v, and not since backup %d: %v", len(all)-1, since, which, err)
		}
	}
	for _, each := range []struct{ oneIn, since int }{{3, 0}, {3, 0}, {3, 0}, {3, 1}, {3, 2}, {2, 2}, {2, 5}, {9, 5}} {
		all = append(all, backUpSampled(t, a, live, each.oneIn))
		wantSince(each.since)
	}
	check(t, a.PruneWithoutAdding(t.Context(), all[7].ID, 2))
	wantSince(6)
}
