package backup

import (
	"errors"
	"slices"
	"testing"

	"meterline/internal/keys"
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
	empty := []Span{Span(emptyFeeder)}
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
