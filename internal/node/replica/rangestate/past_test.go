package rangestate

import "testing"

func TestFromVersion5ASnapshotKeepsEarlierBranches(t *testing.T) {
	for version, want := range map[uint64]int{4: 32, 5: 40} {
		s := newState(10)
		s.next(Command{Change: &Change{Action: SetVersion, Number: version}})
		for id := range uint64(40) {
			s.next(Command{Change: &Change{Action: Branch, Number: 1 + id}})
		}
		s, err := Restore(s.Snapshot())
		if err != nil {
			t.Fatal(err)
		}
		if past, _ := s.Past.Get(); len(past.BackTo(1, s.Branches)) != want || s.Past.IsZero() != (version == 4) {
			t.Errorf("version %d has %v before %v", version, past, s.Branches)
		}
	}
}
