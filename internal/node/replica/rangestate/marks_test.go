package rangestate

import (
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

func TestARestoreLiftsOnlyItsOwnMarks(t *testing.T) {
	s := Genesis(cluster.Descriptor{Span: keys.Everything})
	apply := func(action Action, number uint64, first, last string) {
		span := keys.Feeders(first, last)
		change := &Change{Action: action, Number: number, Span: span, Selections: []keys.Selection{{Span: span}}}
		if action == Resent {
			change.Span = keys.Span{} // all marks
		}
		s.Apply(cluster.Position{Term: 1, Index: s.Applied.Index + 1}, &Command{Change: change})
	}
	want := func(feeders string) {
		t.Helper()
		stored, err := Restore(s.Snapshot())
		if err != nil {
			t.Fatal(err)
		}
		var marked []rune
		for _, feeder := range "12345" {
			if stored.Incomplete().Overlaps(keys.Feeders(string(feeder), string(feeder))) {
				marked = append(marked, feeder)
			}
		}
		if string(marked) != feeders {
			t.Errorf("feeders %q are marked, want %q", string(marked), feeders)
		}
	}
	apply(Rewind, 0, "3", "3")
	apply(BeginRestore, 0, "1", "5")
	apply(EndRestore, 1, "1", "5") // a late copy from an earlier restore
	apply(Resent, 1, "1", "5")     // and of an earlier word
	want("12345")
	apply(EndRestore, 2, "2", "4")
	apply(BeginRestore, 0, "1", "5")
	want("135")
	apply(Resent, s.LastMarked(), "1", "5")
	want("")
}
