package replica

import (
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/storage/vfs"
	"meterline/internal/storage/wal"
)

func TestASnapshotThatCannotBeSentIsReplacedOnceItsDebtsArePaid(t *testing.T) {
	log, err := wal.Open(vfs.NewMemory(), "log", wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	huge := []turns.Debt{{Series: []turns.Owed{{Times: make([]int64, 2<<20)}}}}
	for name, each := range map[string]struct {
		bytes      int
		debts      []turns.Debt
		checkpoint uint64
		due        bool
	}{
		"paid":             {16 << 20, nil, 10, true},
		"unpaid":           {16 << 20, huge, 10, false},
		"replaced already": {16 << 20, nil, 11, false},
		"small":            {1 << 20, nil, 10, false},
	} {
		s := seat{host: &Host{now: pressedEvery}, log: log.Group(2)}
		s.log.Reset(cluster.Position{Index: 10, Term: 1}, make([]byte, each.bytes))
		s.state = &rangestate.State{Checkpoint: each.checkpoint, Applied: cluster.Position{Index: 12}, Turns: &turns.Record{Debts: each.debts}}
		if s.snapshotIsOversized() != each.due {
			t.Errorf("%s: a checkpoint is due: %t", name, !each.due)
		}
	}
}
