package changes

import (
	"errors"
	"strings"
	"testing"

	"meterline/internal/cluster/lineage"
	"meterline/internal/points/keys"
)

// The pull was given entry 10, and then read the points of entries up to 15. Meanwhile the range split.
func TestACursorOutlivesNoRollbackIntoItsPull(t *testing.T) {
	mark := Mark{Span: allPoints.Span, Index: 10}
	cursor := &Cursor{Marks: []Mark{mark.Seeing(Sight{Index: 10, Open: true})}}
	for _, half := range []keys.Span{{Start: mark.Span.Start, End: keys.NamedFeeders.Start}, keys.NamedFeeders} {
		cursor.CloseSight(half, &Report{Index: 15})
	}
	cursor, err := ParseCursor(cursor.Text())
	if err != nil || !cursor.Tiles([]keys.Span{mark.Span}) {
		t.Fatalf("it is read as %+v, %v", cursor, err)
	}
	for kept := uint64(9); kept < 18; kept++ {
		for _, mark := range cursor.Marks {
			recovered := Report{Index: 20, Branches: []lineage.Branch{{ID: 1, From: kept + 2}}} // after the leader's empty entry
			if _, err := recovered.After("", mark); errors.Is(err, ErrStale) != (kept < 14) || err == nil && recovered.Doubts(mark) != (kept == 14) {
				t.Errorf("with the disks at %d, %+v gives %v", kept, mark, err)
			}
		}
	}
}

func TestACursorOutlastsThousandsOfRestartsAndIsThenCalledOld(t *testing.T) {
	var past lineage.Past
	branches := []lineage.Branch{{ID: 1, From: 5}}
	for restarts := range uint64(4200) {
		past, branches = past.Keeping(branches), lineage.Extend(branches, lineage.Branch{ID: 2 + restarts, From: 20 + restarts})
		report := Report{Index: 20 + restarts, Branches: past.BackTo(10, branches)}
		_, err := report.After("", Mark{Branch: 1, Index: 10})
		if restarts < 4000 && err != nil || restarts == 4199 && (err == nil || !strings.Contains(err.Error(), "restarted more often")) {
			t.Fatalf("after %d restarts: %v", restarts, err)
		}
		if _, err := report.After("", Mark{Branch: 9999, Index: 10}); err == nil {
			t.Fatalf("after %d restarts, a copy's cursor passes", restarts)
		}
	}
}
