package lineage

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// log is a line with all that a model needs: the branch that wrote each entry.
type log struct {
	Line
	entries []uint64
}

func (l log) grown(by int) log {
	l.entries = append(slices.Clone(l.entries), slices.Repeat([]uint64{l.Head()}, by)...)
	l.At = uint64(len(l.entries))
	return l
}

func (l log) recovered(id uint64) log {
	l.Branches = Extend(l.Branches, Branch{ID: id, From: l.At + 1})
	return l.grown(1)
}

func TestLinesAreKinJustIfOneLogBeginsTheOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		logs := []log{log{}.grown(1)}
		for id := range uint64(maxBranches - 1) {
			from := rapid.IntRange(0, len(logs)-1).Draw(t, "from")
			next := logs[from].recovered(id + 1)
			logs = append(logs, next, next.grown(rapid.IntRange(1, 3).Draw(t, "entries")))
		}
		a, b := rapid.SampledFrom(logs).Draw(t, "a"), rapid.SampledFrom(logs).Draw(t, "b")
		shorter := min(len(a.entries), len(b.entries))
		kin := slices.Equal(a.entries[:shorter], b.entries[:shorter])
		if verdict := a.Judge(b.Mark()); kin != (verdict != Diverged) {
			t.Fatalf("%v and %v: verdict %d", a.entries, b.entries, verdict)
		}
		if brief := a.Judge(Mark{Head: b.Head(), At: b.At}); brief != Unknown && brief != a.Judge(b.Mark()) {
			t.Fatalf("%v and %v: verdict %d without branches", a.entries, b.entries, brief)
		}
		want := a
		if kin && b.At > a.At {
			want = b
		}
		if got := a.Advance(b.Mark()); !reflect.DeepEqual(got, want.Line) {
			t.Fatalf("%v and %v advance to %v", a.entries, b.entries, got)
		}
	})
}

func TestALogOlderThanAllBranchesIsBelievedButNoLongerOne(t *testing.T) {
	old := log{}.grown(1).recovered(1)
	now := old
	for id := range uint64(2 * maxBranches) {
		now = now.recovered(id + 2)
	}
	if len(now.Branches) != maxBranches || now.Judge(old.Mark()) != Kin || old.Judge(now.Mark()) != Newer {
		t.Error("an old disk is turned away")
	}
	if copied := old.grown(100); now.Judge(copied.Mark()) != Diverged {
		t.Error("a copy that went on is believed")
	}
}

func TestAnAcceptedLossMayTakeTheLogBack(t *testing.T) {
	survivor := log{}.grown(1).recovered(1)
	heard := survivor.grown(10)
	rewound := Line{Extend(survivor.Branches, Branch{ID: 2, From: survivor.At + 1, Rewound: true}), survivor.At + 1}
	for _, lost := range []log{heard, heard.recovered(3), survivor.recovered(3).recovered(4)} {
		if lost.Judge(rewound.Mark()) != Newer || rewound.Judge(lost.Mark()) != Kin || !rewound.WritesOff(lost.Mark()) || lost.WritesOff(rewound.Mark()) {
			t.Errorf("%v is not written off", lost.Line)
		}
	}
	if rewound.WritesOff(survivor.Mark()) {
		t.Error("a survivor is written off")
	}
	rival := Line{Extend(survivor.Branches, Branch{ID: 3, From: survivor.At + 1, Rewound: true}), survivor.At + 1}
	after := log{Line: rewound, entries: make([]uint64, rewound.At)}
	if rewound.Judge(rival.Mark()) != Diverged || after.recovered(4).Judge(after.recovered(5).Mark()) != Diverged {
		t.Error("copies pass for each other where both have accepted a loss, or neither has since they parted")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(log{}.recovered(7).String())
	f.Fuzz(func(t *testing.T, text string) {
		line, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(line.String()); err != nil || again.String() != line.String() || line.Judge(again.Mark()) != Kin {
			t.Errorf("%v came back as %v: %v", line, again, err)
		}
	})
}
