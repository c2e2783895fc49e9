package replica

import (
	"fmt"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/storage/wal"
)

// raftLog shows a seat's part of the shared log to the Raft library.
type raftLog struct{ s *seat }

func (l raftLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := l.s.log.HardState()
	return &pb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit}, confState(&l.s.state.Descriptor), nil
}

func (l raftLog) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= l.s.log.Base().Index {
		return nil, raft.ErrCompacted
	}
	var stored []wal.Entry
	if lo > l.s.state.Applied.Index {
		stored = l.s.entries(lo, hi, int(min(maxSize, math.MaxInt32)))
	} else {
		// Only a leader asks for what it has applied. Given nothing, it sends the follower nothing.
		stored = l.s.fetch(lo, hi, func() { l.s.resumeAppends(lo) })
	}
	entries := make([]*pb.Entry, len(stored))
	for i, e := range stored {
		entries[i] = &pb.Entry{Term: new(e.Term), Index: new(e.Index), Type: pb.EntryType(e.Kind).Enum(), Data: e.Data}
	}
	return entries, nil
}

func (l raftLog) Term(index uint64) (uint64, error) {
	if term, ok := l.s.log.Term(index); ok {
		return term, nil
	}
	if index < l.s.log.Base().Index {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (l raftLog) LastIndex() (uint64, error)  { return l.s.log.Last().Index, nil }
func (l raftLog) FirstIndex() (uint64, error) { return l.s.log.Base().Index + 1, nil }

// Snapshot only names the base. The state itself travels as an Excerpt, because
// Raft refuses a snapshot from before the receiver joined, and ours lie at the floor.
func (l raftLog) Snapshot() (*pb.Snapshot, error) {
	base := l.s.log.Base()
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: &base.Term, Index: &base.Index}}, nil
}

// entries returns at least one of the entries lo to hi-1. It may wait for the
// disk, so a running seat uses it only for unapplied ones, which stay in memory.
func (s *seat) entries(lo, hi uint64, maxBytes int) []wal.Entry {
	return mustRead(s.log.Entries(lo, hi, maxBytes))
}

// holds reports whether the log has the entry at a position.
func (s *seat) holds(at cluster.Position) bool {
	term, ok := s.log.Term(at.Index)
	return s.state != nil && ok && term == at.Term
}

func storedEntry(e *pb.Entry) wal.Entry {
	return wal.Entry{Term: e.GetTerm(), Index: e.GetIndex(), Kind: uint8(e.GetType()), Data: e.GetData()}
}

// decodeEntry returns an entry's command and, if Raft must see it, its change of voters.
func decodeEntry(e wal.Entry) (rangestate.Command, *pb.ConfChangeV2) {
	data := e.Data
	var voters *pb.ConfChangeV2
	if pb.EntryType(e.Kind) == pb.EntryConfChangeV2 {
		voters = new(pb.ConfChangeV2)
		if err := proto.Unmarshal(data, voters); err != nil {
			panic(DiskError{err})
		}
		data = voters.GetContext()
	}
	command, err := rangestate.DecodeCommand(data)
	if err != nil {
		panic(DiskError{err})
	}
	return command, voters
}

func confState(d *cluster.Descriptor) *pb.ConfState {
	state := new(pb.ConfState)
	_, joint := d.InStanding(cluster.Outgoing)
	for _, seat := range d.Seats {
		id := uint64(seat.ID)
		switch seat.Standing {
		case cluster.Learner:
			state.Learners = append(state.Learners, id)
		case cluster.Voter, cluster.Incoming:
			state.Voters = append(state.Voters, id)
		}
		if seat.Standing == cluster.Outgoing || joint && seat.Standing == cluster.Voter {
			state.VotersOutgoing = append(state.VotersOutgoing, id)
		}
	}
	return state
}

// confChange wraps a change of voters for Raft.
func confChange(state *rangestate.State, command *rangestate.Command) *pb.ConfChangeV2 {
	step := func(kind pb.ConfChangeType, id cluster.SeatID) *pb.ConfChangeSingle {
		return &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(id))}
	}
	wrapped := &pb.ConfChangeV2{Context: command.Encode()}
	switch c := command.Change; c.Action {
	case rangestate.AddLearner:
		wrapped.Changes = append(wrapped.Changes, step(pb.ConfChangeAddLearnerNode, c.Seat.ID))
	case rangestate.DropLearner:
		wrapped.Changes = append(wrapped.Changes, step(pb.ConfChangeRemoveNode, c.Seat.ID))
	case rangestate.EnterJoint:
		wrapped.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
		wrapped.Changes = append(wrapped.Changes, step(pb.ConfChangeAddNode, c.Seat.ID), step(pb.ConfChangeRemoveNode, state.Replaces))
	}
	return wrapped
}

// raftLogger passes on Raft's errors, and drops its running commentary.
type raftLogger struct{ *slog.Logger }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

func (l raftLogger) Error(v ...any)                 { l.Logger.Error("raft: " + fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any) { l.Error(fmt.Sprintf(format, v...)) }
func (l raftLogger) Fatal(v ...any)                 { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any) { l.Panicf(format, v...) }
func (raftLogger) Panic(v ...any)                   { panic("raft: " + fmt.Sprint(v...)) }
func (l raftLogger) Panicf(format string, v ...any) { l.Panic(fmt.Sprintf(format, v...)) }
