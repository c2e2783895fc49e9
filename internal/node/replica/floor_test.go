package replica

import (
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3"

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
		s.host.Tuning.MaxLogBytes = 1 << 30
		s.log.Reset(cluster.Position{Index: 10, Term: 1}, make([]byte, each.bytes))
		s.state = &rangestate.State{Checkpoint: each.checkpoint, Applied: cluster.Position{Index: 12}, Turns: &turns.Record{Debts: each.debts}}
		s.leader, s.host.Rand = new(leader), rand.New(rand.NewPCG(1, 0))
		if s.raft, err = raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1, Storage: raft.NewMemoryStorage()}); err != nil {
			t.Fatal(err)
		}
		s.checkpointIfDue()
		if proposed := s.leader.changeAt != 0; proposed != each.due {
			t.Errorf("%s: a checkpoint is due: %t", name, !each.due)
		}
	}
}
