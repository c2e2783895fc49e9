package replica

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/presplit"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/storage/wal"
)

// checkpoint is the range's state at an entry where the keepers flush.
type checkpoint struct {
	at     cluster.Position
	erased rangestate.Erased
}

// base is a checkpoint that the log can be trimmed to.
type base struct {
	checkpoint
	span     keys.Span
	snapshot []byte
	// named is the FirstNamed of the snapshot's record of changes.
	named uint64
}

// maxBases bounds a seat's snapshots, since each drop is a checkpoint, and the floor may stand still for hours.
// They are the first few, which the floor will pass next, and the latest.
const maxBases = 4

func (s *seat) noteCheckpoint(at cluster.Position) {
	c := checkpoint{at, s.state.Erased}
	s.checkpoints = append(s.checkpoints, c)
	s.bases = append(s.bases[:min(len(s.bases), maxBases-1)], base{c, s.state.Descriptor.Span, s.state.Snapshot(), s.state.Changes.FirstNamed()})
}

// restore sets the state to the snapshot at the log's base.
func (s *seat) restore(snapshot []byte) error {
	state, err := rangestate.Restore(snapshot)
	if err == nil {
		err = s.host.checkSpoken(state.Raised)
	}
	if err != nil {
		return err
	}
	s.host.RaiseVersion(state.Version())
	s.state, s.checkpoints, s.bases, s.convertedAt, s.stirred = state, nil, nil, 0, state.Stamp()
	s.legacy.Blur(state.Applied.Index)
	s.showToScans()
	s.farewells.blindTo = max(s.farewells.blindTo, state.Applied.Index)
	s.keeper = keeper{baseSpan: state.Descriptor.Span, baseErased: state.Erased, baseNamed: state.Changes.FirstNamed()}
	s.descriptorChanged()
	return nil
}

// install replaces the whole log by a snapshot of committed state.
func (s *seat) install(state *rangestate.State) {
	s.host.mustSpeak(state.Raised)
	snapshot, had, base, named := state.Snapshot(), s.state != nil, s.log.Base(), s.baseNamed
	s.log.Reset(state.Applied, snapshot)
	s.raiseCommit(state.Applied)
	if err := s.restore(snapshot); err != nil {
		panic(err)
	}
	if had {
		s.noteDropped(base.Index, state.LastSplit >= base.Index)
		s.noteUnnamed(named)
	}
}

// raiseCommit records, outside Raft, that the log's entry at a position is committed.
func (s *seat) raiseCommit(at cluster.Position) {
	hard := s.log.HardState()
	if hard.Term < at.Term {
		hard.Term, hard.Vote = at.Term, 0
	}
	hard.Commit = max(hard.Commit, at.Index)
	s.log.SetHardState(hard)
}

// applyCommitted brings the state up to the stored commit index while no Raft node runs.
func (s *seat) applyCommitted() {
	commit := s.log.HardState().Commit
	for s.state != nil && !s.retired && s.state.Applied.Index < commit {
		for _, e := range s.entries(s.state.Applied.Index+1, commit+1, s.host.Tuning.MessageBytes) {
			if s.apply(e); s.retired {
				return
			}
		}
	}
}

func (s *seat) apply(e wal.Entry) {
	at := cluster.Position{Term: e.Term, Index: e.Index}
	command, voters := decodeEntry(e)
	s.host.mustSpeak(command.Raises())
	deleted, was := s.state.Erased.Deleted, s.state.Version()
	record := s.state.Turns
	effect := s.state.Apply(at, &command)
	if stirs(s.state, record, &command, &effect) {
		s.stirred = s.state.Stamp()
	}
	if was == format.First && s.state.Version() > was {
		s.convertedAt = at.Index
	}
	s.host.RaiseVersion(s.state.Version())
	s.showToScans()

	s.bequeath(at.Index, &command)
	s.noteForFeed(at.Index, &command, &effect)
	s.usage.noteWrites(&command)
	s.noteApplied(at.Index, &command)
	if s.state.Checkpoint == at.Index {
		s.noteCheckpoint(at)
		s.usage.sinceCheckpoint, s.usage.checkpointedAt = 0, s.host.now
	}
	if effect.Changed && voters != nil && s.raft != nil {
		s.raft.ApplyConfChange(voters)
	}
	if effect.Changed && command.Change.Action == rangestate.Rejoin && command.Change.Number != 0 {
		s.noteAdmission(command.Change, at)
	}
	if effect.Changed && command.Change.Action == rangestate.Presplit {
		s.changedAt, s.presplitOnce = s.host.now, true // a range that has long been idle must not seem to be stuck with its plan
	}
	if effect.Right != nil {
		s.applySplit(effect.Right)
	}
	if s.leader != nil {
		s.traceEntry(&command, deleted)
		s.noteClosings(&command, &effect)
		s.noteMeters(&command, &effect)
		s.proposalApplied(&command, &effect)
	}
	if s.state.Descriptor.Changed == at {
		s.descriptorChanged()
	}
	if effect.Changed && command.Change.Action == rangestate.Reseat && s.raft != nil {
		s.startRaft() // Raft was not told of this change of voters
	}
}

func (s *seat) descriptorChanged() {
	d := &s.state.Descriptor
	s.changedAt = s.host.now
	s.host.syncSoon = true // until it is synced, a recovery would wait for seats that have left
	s.contacts = slices.DeleteFunc(s.contacts, func(c cluster.Seat) bool { return c.ID != s.lead })
	s.host.Index.Changed(s.rangeID)
	// A new seat replays descriptors from before it was added.
	if _, seated := d.Seat(s.id); !seated && d.Generation() > s.meta.Known.Generation() {
		s.retire(s.route())
	}
}

func (s *seat) applySplit(right *rangestate.State) {
	h := s.host
	h.noteSplit(&s.state.Descriptor, right)
	if s.leader != nil {
		s.leader.samples = presplit.Pool{}
	}
	// The store must split now: the right half's seat would otherwise make an empty one.
	s.feedAll(regardless)
	route := cluster.Route{Descriptor: right.Descriptor, Floor: right.Floor}
	h.Index.Split(cluster.Route{Descriptor: s.state.Descriptor, Floor: s.state.Floor}, route)

	id := right.Descriptor.ID
	_, seated := right.Descriptor.Seat(s.id)
	// An earlier start may have applied this split, and voted in the right half.
	fresh := s.recovery == nil && s.state.Applied.Index > s.splitsSeenTo
	// The root range keeps its id when it is founded again.
	if old := h.seats[id]; seated && old != nil && (old.known().Epoch < route.Epoch || fresh && s.wasOutrunBy(old, &route)) {
		old.remove(0)
	}
	if tombstone, buried := h.tombstones[id]; !seated || buried && tombstone.Known.Epoch >= route.Epoch || h.seats[id] != nil {
		return
	}
	half := h.addSeat(seatMeta{
		ID: s.id, Known: route, FedAs: s.meta.FedAs, FedIn: s.meta.FedIn, Fenced: slices.Clone(s.meta.Fenced),
		Intact: h.intactSpan(s.id, &right.Descriptor), Ranks: s.ranksBeforeSplit(fresh),
	})
	half.install(right)
	half.stirred, half.presplitOnce = s.stirred, s.presplitOnce
	half.expiryWait = s.expiryWait.ForHalf()
	if half.gone = s.gone; len(half.meta.Fenced) > 0 {
		half.raiseFence()
	}
	half.recoveriesEndBy = s.recoveriesEndBy
	half.touch()
	s.usage.shareWith(&half.usage)
	if fresh {
		half.run()
		if s.leader != nil {
			half.campaign()
		}
	}
	h.replayEarly(id)
}

// wasOutrunBy reports whether news has made the seat that this one is about to, and nothing has happened there since.
// It would pass for a lost disk. A range that is founded again lies outside its sponsor's keys, so no seat awaits it.
func (s *seat) wasOutrunBy(early *seat, made *cluster.Route) bool {
	claimedThere := func(known SeatRank) bool { return s.rankOf(known.Seat).less(known.Rank) }
	return early.state == nil && early.id == s.id && early.known().Changed == made.Changed &&
		len(early.meta.Fenced) == 0 && !slices.ContainsFunc(early.meta.Ranks, claimedThere)
}
