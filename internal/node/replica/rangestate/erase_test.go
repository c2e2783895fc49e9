package rangestate

import (
	"encoding/hex"
	"reflect"
	"testing"

	"meterline/internal/points/keys"
)

func deleteOf(feeder string, since uint64) Command {
	selection := keys.Selection{Span: keys.Feeders(feeder, feeder), From: 5, To: 9, Channels: []string{"w"}}
	return Command{Change: &Change{Action: Delete, Number: since, Selections: []keys.Selection{selection}}}
}

func retainOf(version, period, horizon int64) Command {
	return Command{Change: &Change{Action: Retain, Retention: &Retention{Version: version, Period: period, Horizon: horizon}}}
}

// These bytes are in folders, so every later build must read them alike.
func TestStoredDeletesAndRetentionsAreRead(t *testing.T) {
	s := newState(1)
	for stored, want := range map[string]Command{"029300909a100001950093a0a0a000c2009092a000009292a00092a00091949292a3200101d3800000000000000092a4200101ffd38000000000000000050991a177c0": deleteOf("1", 1), "029300909a110000950093a0a0a000c2009092a000009292a00092a0009093073cd103e8": retainOf(7, 60, 1000)} {
		data, _ := hex.DecodeString(stored)
		if got, err := DecodeCommand(data); err != nil || !reflect.DeepEqual(got.Encode(), want.Encode()) {
			t.Errorf("action %d is read as %+v, %v; it is now written as %x", want.Change.Action, got.Change, err, want.Encode())
		}
	}
	s.next(deleteOf("1", 1))
	s.next(retainOf(7, 60, 1000))
	data, _ := hex.DecodeString("029f92010397029292a0d3800000000000000092a1ffd38000000000000000009201010095950193a0a0a000c300950293a0a0a000c300950393a0a0a000c300950493a0a0a000c200950593a0a0a000c200900103000000000000930190009292a00092a0009095909292a00092a0000303c2930293073cd103e803")
	if got, err := Restore(data); err != nil || got.Erased != (Erased{Deleted: 2, Retention: Retention{Version: 7, Period: 60, Horizon: 1000}, Expired: 3}) {
		t.Errorf("the snapshot is read as %+v, %v; it is now written as %x", got, err, s.Snapshot())
	}
}

func TestBothHalvesOfASplitTurnBackWhatWasSentBeforeADelete(t *testing.T) {
	left := newState(10)
	early := left.Applied.Index
	left.next(deleteOf("1", early))
	deleted := left.Applied.Index
	left.Floor = deleted
	right := left.next(Command{Change: &Change{Action: Split, At: keys.Feeders("5", "5").Start, Number: 3}}).Right
	for half, feeder := range map[*State]string{left: "1", right: "9"} {
		if half.Judge(&Write{Writer: 1, Sequence: 1, Since: early, Batch: onFeeders(feeder)}) != Outdated || half.next(deleteOf(feeder, early)).Changed {
			t.Errorf("range %s takes what was sent before the delete", half.Descriptor.ID)
		}
		if half.Judge(&Write{Writer: 1, Sequence: 1, Since: deleted, Batch: onFeeders(feeder)}) != Saved || !half.next(deleteOf(feeder, deleted)).Changed {
			t.Errorf("range %s refuses what was sent after the delete", half.Descriptor.ID)
		}
	}
	if left.next(deleteOf("9", left.Applied.Index)).Changed {
		t.Error("a range took a delete of keys that it no longer holds")
	}
}

func TestAnOldRetentionNeverOutdoesANewOne(t *testing.T) {
	s := newState(1)
	for i, step := range []struct {
		command Command
		oldest  int64
		deleted uint64
	}{
		{retainOf(2, 60, 1000), 1000, 0},
		{retainOf(2, 60, 900), 1000, 0},
		{retainOf(2, 60, 1100), 1100, 0},
		// A store that has missed entry 4 can no longer be told what that removed.
		{retainOf(3, 600, 500), 500, 4},
		{retainOf(2, 60, 1200), 500, 4},
		{retainOf(4, 0, 2000), keys.MinTime, 5},
	} {
		if s.next(step.command); s.Erased.Retention.Oldest() != step.oldest || s.Erased.Deleted != step.deleted {
			t.Errorf("after step %d the state is %+v", i, s.Erased)
		}
	}
}
