package backup

import (
	"context"
	"errors"
	"slices"
	"testing"

	"meterline/internal/points/keys"
)

func TestARestoreOfTheEmptyFeederNeedsWhatMayHaveReplacedIt(t *testing.T) {
	a, live := openArchive(t, t.TempDir()), model{}
	put := func(feeder, meter, channel string, slot int64) {
		live.put(keys.Series{Feeder: feeder, Meter: meter, Channel: channel}.Key(), start+slot*step, 1)
	}
	put("", "m", "kw", 1)
	put("", "m", "kw", 5)
	put("9", "m", "kw", 1)
	put("10", "m", "kw", 5)
	put("2", "m", "kw", 0)
	put("2", "m", "kw", 6)
	put("3", "m", "volts", 1)
	put("4", "other", "kw", 1)
	m, _ := backUp(t, a, live, keys.Feeders("4", "4").Start)
	want := func(only []Span, feeders ...string) {
		t.Helper()
		got, err := a.Replacing(t.Context(), m, only)
		if check(t, err); !slices.Equal(got, feeders) {
			t.Errorf("a restore of %v needs %q, want %q", only, got, feeders)
		}
	}
	empty := []Span{Span(keys.EmptyFeeder)}
	want(empty, "9", "10")
	want([]Span{Span(keys.Feeders("", "9"))}, "10")
	want([]Span{Span(keys.Feeders("", "10"))})
	want([]Span{Span(keys.Feeders("2", "2"))})
	want(nil)

	m.Parts[len(m.Parts)-1].Lost = []Span{Span(keys.Feeders("7", "7"))}
	want([]Span{Span(keys.Feeders("", "10"))})
	if _, err := a.Replacing(t.Context(), m, empty); !errors.Is(err, ErrInvalid) {
		t.Errorf("with keys that may be lost: %v", err)
	}
}

func TestOnlyAReadingThatIsUnderAFeederTooIsACopy(t *testing.T) {
	a, live := openArchive(t, t.TempDir()), model{}
	for feeder, slots := range map[string][]int64{"": {1, 3, 5}, "2": {1, 2}, "9": {1, 4, 5}} {
		for _, slot := range slots {
			live.put(keys.Series{Feeder: feeder, Meter: "m", Channel: "kw"}.Key(), start+slot*step, 1)
		}
	}
	live.put(keys.Series{Feeder: "2", Meter: "m", Channel: "volts"}.Key(), start+3*step, 1)
	m, _ := backUp(t, a, live)
	for oldest, want := range map[int64]int64{keys.MinTime: 2, start + 2*step: 1, start + 6*step: 0} {
		if got, err := a.Copies(t.Context(), m, oldest); err != nil || got.Count != want {
			t.Errorf("from %d on there are %d copies, want %d: %v", oldest, got.Count, want, err)
		}
	}
}

// changing is a cluster that changes before a scan.
type changing struct {
	model
	beforeScan func()
}

func (c changing) Scan(ctx context.Context, selection keys.Selection, visit func(Run) error) ([]keys.Span, error) {
	c.beforeScan()
	return c.model.Scan(ctx, selection, visit)
}

func TestABackupHasAReadingThatGetsItsFeederMeanwhile(t *testing.T) {
	unnamed, named := keys.Series{Meter: "m"}.Key(), keys.Series{Feeder: "9", Meter: "m"}.Key()
	for moveAt, scans := 0, 0; moveAt <= scans; moveAt++ {
		a, live := openArchive(t, t.TempDir()), model{}
		backUp(t, a, live) // one part holds all
		live.put(unnamed, start, 999)
		scans = 0
		worker := &Worker{Points: changing{live, func() {
			if scans++; scans-1 == moveAt {
				clear(live)
				live.put(named, start, 1)
			}
		}}}
		m := &Manifest{Cluster: "c"}
		base, err := a.Begin(t.Context(), m, nil, keys.EmptyFeeder.End)
		check(t, err)
		results, err := crewOf(worker).Run(t.Context(), Task{Action: Copy, Place: a.Place, Backup: m.ID, Base: base}, m.Parts)
		if check(t, err); len(results) != 2 || results[0].Points+results[1].Points == 0 {
			t.Fatalf("with a move before scan %d, the parts are %+v", moveAt, results)
		}
	}
}
