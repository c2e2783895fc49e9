package rangestate

import (
	"testing"

	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// backfill is the first write of a meter that has been on another feeder.
func backfill(s *State, meter string, points int) Write {
	var b batch.Builder
	series := keys.AppendSeries(nil, "1", meter, "w")
	for at := range int64(points) {
		b.Add(series, at, 1)
	}
	b.Sort()
	encoded, _ := b.Encode(nil, 0, b.Len(), 1<<20)
	return Write{
		Writer: s.Applied.Index, Sequence: 1, Since: s.Applied.Index, Batch: encoded,
		Registered: true, Checked: s.Stamp(), Joined: []string{string(turns.PairOf(series))},
	}
}

func TestDebtsAreBoundedFromVersion5(t *testing.T) {
	for version, want := range map[uint64]Verdict{4: Saved, 5: Indebted} {
		s := newState(10)
		s.next(Command{Change: &Change{Action: SetVersion, Number: version}})
		if s.OwesTooMuch(new(backfill(s, "a", 200_000))) != (version == 5) {
			t.Errorf("version %d misjudges a piece that was not cut", version)
		}
		for _, meter := range []string{"a", "b"} {
			if w := backfill(s, meter, 100_000); s.OwesTooMuch(&w) || s.next(Command{Writes: []Write{w}}).Verdicts[0] != Saved {
				t.Fatalf("version %d refuses a debt within the bound", version)
			}
		}
		if got := s.Judge(new(backfill(s, "c", 1))); got != want {
			t.Errorf("at version %d, a further debt gets verdict %d, want %d", version, got, want)
		}
	}
}

func (s *State) declare(ids declared.IDs) {
	s.next(Command{Change: &Change{Action: Turn, Turns: &turns.Change{Rule: &turns.Rule{Version: s.Turns.Rule.Version + 1, IDs: ids}}}})
}

func TestAnAmendmentLapsesWithItsTargetsRule(t *testing.T) {
	for ids, want := range map[declared.IDs]Verdict{declared.IDsUnique: Saved, declared.IDsPerFeeder: Outdated, declared.IDsUndeclared: Outdated} {
		s := newState(10)
		s.next(Command{Change: &Change{Action: SetVersion, Number: 5}})
		s.declare(declared.IDsUnique)
		amendment := Write{Writer: 1, Sequence: 1, Since: s.Applied.Index, Batch: onFeeders("1"), Kind: whereabouts.Amend}
		if s.declare(ids); s.Judge(&amendment) != want {
			t.Errorf("once ids are %s, it gets verdict %d, want %d", ids, s.Judge(&amendment), want)
		}
	}
}

func TestADropLapsesOnceIDsArePerFeeder(t *testing.T) {
	for ids, want := range map[declared.IDs]bool{declared.IDsUnique: true, declared.IDsPerFeeder: false} {
		s := newState(10)
		drop := deleteOf("", s.Applied.Index)
		drop.Change.Action = Drop
		if s.declare(ids); s.next(drop).Changed != want {
			t.Errorf("once ids are %s, it takes effect: %v", ids, !want)
		}
	}
}
