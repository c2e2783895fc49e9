package rangestate

import (
	"testing"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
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
