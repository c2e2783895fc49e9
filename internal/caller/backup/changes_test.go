package backup

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"meterline/internal/points/keys"
)

// recorded is a model that knows what has changed. A cursor counts the changes before it.
type recorded struct {
	model
	changes []keys.Selection
	// read counts the points that scans have given, and afterScan follows each.
	read      int
	afterScan func() error
	lost      []keys.Span
}

func (r *recorded) set(series string, at int64, value float64) {
	r.put(series, at, value)
	r.changes = append(r.changes, keys.Selection{From: at, To: at + 1})
}

func (r *recorded) clear(from, to int64) {
	r.remove(func(_ string, at int64) bool { return from <= at && at < to })
	r.changes = append(r.changes, keys.Selection{From: from, To: to})
}

func (r *recorded) Changes(_ context.Context, span keys.Span, cursor string) ([]keys.Selection, string, error) {
	changed := []keys.Selection{keys.All(span)}
	if since, err := strconv.Atoi(cursor); err == nil {
		changed = r.changes[since:]
	}
	return changed, strconv.Itoa(len(r.changes)), nil
}

func (r *recorded) Scan(ctx context.Context, selection keys.Selection, visit func(Run) error) ([]keys.Span, error) {
	_, err := r.model.Scan(ctx, selection, func(run Run) error {
		r.read += len(run.Times)
		return visit(run)
	})
	if err == nil && r.afterScan != nil {
		err = r.afterScan()
	}
	return r.lost, err
}

func (r *recorded) backUp(t *testing.T, a *Archive) *Manifest {
	t.Helper()
	r.read = 0
	m, _, err := attempt(t.Context(), a, &Worker{Points: r})
	check(t, err)
	check(t, a.Finish(t.Context(), m))
	return m
}

// Each of so many backups adds a band, of so many slots.
const recordedBands, bandSlots = 8, leastSeriesPoints + 1

func newRecorded(t *testing.T, a *Archive) *recorded {
	r := &recorded{model: model{}}
	for slot := range int64(recordedBands * bandSlots) {
		if r.set(seriesOf(0), start+slot*step, float64(slot)); (slot+1)%bandSlots == 0 {
			r.backUp(t, a)
		}
	}
	return r
}

func TestABackupReadsOnlyTheBandsThatHaveChanged(t *testing.T) {
	a := openArchive(t, t.TempDir())
	r := newRecorded(t, a)
	if r.backUp(t, a); r.read > 0 {
		t.Errorf("with nothing new, %d points were read", r.read)
	}
	r.set(seriesOf(0), start+3*bandSlots*step, -1)
	if r.backUp(t, a); r.read > 3*bandSlots { // to compare, to cut and to store
		t.Errorf("after one correction, %d points were read", r.read)
	}
	mustRestore(t, a, 0, r.model)
}

func TestChangesDuringABackupAreInTheNext(t *testing.T) {
	a, random := openArchive(t, t.TempDir()), rand.New(rand.NewPCG(1, 0))
	r := newRecorded(t, a)
	change := func() {
		// Bands begin a nanosecond after a point.
		at := start + (random.Int64N(recordedBands+1)*bandSlots-1)*step + random.Int64N(3)
		if random.IntN(4) == 0 {
			r.clear(at, at+1+random.Int64N(2)*20*step)
		} else {
			r.set(seriesOf(0), at, random.Float64())
		}
	}
	for range 20 {
		change()
		left := 1 + random.IntN(8)
		r.afterScan = func() error {
			change()
			if left--; left == 0 {
				return invalidf("killed")
			}
			return nil
		}
		if m, _, err := attempt(t.Context(), a, &Worker{Points: r}); err == nil && random.IntN(2) == 0 {
			check(t, a.Finish(t.Context(), m))
		}
		r.afterScan = nil
		check(t, a.Prune(t.Context(), r.backUp(t, a).ID, 1))
		mustRestore(t, a, 0, r.model)
	}
}

// copyOnePart begins a backup, and does its task with the options of the given one.
func copyOnePart(t *testing.T, a *Archive, from Points, task Task) (*Manifest, Task, Result) {
	t.Helper()
	m := &Manifest{Cluster: "c"}
	base, err := a.Begin(t.Context(), m, nil)
	check(t, err)
	task.Action, task.Place, task.Backup, task.Base, task.Resumes, task.Part = Copy, a.Place, m.ID, base, m.Resumes, m.Parts[0]
	result, err := (&Worker{Points: from}).Do(t.Context(), task)
	check(t, err)
	m.Parts[0] = result.Part
	return m, task, result
}

func TestMarksAreFoundAgainThoughNothingHasChanged(t *testing.T) {
	a := openArchive(t, t.TempDir())
	r := &recorded{model: model{}, lost: []keys.Span{allPoints}}
	for range 2 {
		m, _, result := copyOnePart(t, a, r, Task{Partial: true})
		if check(t, a.Finish(t.Context(), m)); len(result.Part.Lost) == 0 {
			t.Fatalf("backup %d passes for whole", m.ID.Number())
		}
	}
}

func TestDamageThatACopyLeftUnreadIsFoundAndMended(t *testing.T) {
	dir := t.TempDir()
	a := openArchive(t, dir)
	r := newRecorded(t, a)
	r.set(seriesOf(0), start, -1)
	m, task, unread := copyOnePart(t, a, r, Task{Unread: true})
	names, _ := filepath.Glob(dir + "/parts/*/*.points")
	for _, name := range []string{names[3], slices.Max(names)} { // a shared piece, and a new one
		check(t, os.WriteFile(name, []byte("rotten"), 0o600))
	}
	reading := Task{Action: Check, Place: a.Place, Backup: m.ID, Part: unread.Part}
	if _, err := new(Worker).Do(t.Context(), reading); !unread.Unread || !errors.Is(err, ErrDamaged) {
		t.Fatalf("the copy gave %+v, and its check %v", unread, err)
	}
	task.Unread = false
	mended, err := (&Worker{Points: r}).Do(t.Context(), task)
	check(t, err)
	m.Parts[0], reading.Part = mended.Part, mended.Part
	if found, err := new(Worker).Do(t.Context(), reading); err != nil || !slices.Equal(found.Extents, mended.Part.Holds) {
		t.Fatalf("a check finds %v and the error %v, where the copy holds %v", found.Extents, err, mended.Part.Holds)
	}
	check(t, a.Finish(t.Context(), m))
	mustRestore(t, a, 0, r.model)
}
