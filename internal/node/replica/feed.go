package replica

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/storage/wal"
)

// keeper feeds applied entries to the range's store. The feed runs behind the
// state, so that a witness which becomes a keeper can start from its log's base
// and has to copy only the history below the floor.
type keeper struct {
	// store is nil unless the seat is a keeper. It has every entry through fed.
	store *store.Store
	fed   uint64
	// flushedEarly is the latest flush of that store that was made for lack of memory.
	flushedEarly uint64
	// offerTicket is the log ticket of the offer that was made under the present consent, or zero.
	offerTicket uint64
	// copied is the salvage after which another keeper is known to have become whole.
	copied uint64
	// baseSpan and baseErased are the range's at the log's base.
	baseSpan   keys.Span
	baseErased rangestate.Erased
	// strayAt is the latest entry with a write for keys that a split had taken away. No delete of those would reach this log.
	strayAt uint64
	// notes holds, by ascending index, what the feed cannot read from an entry itself.
	notes []feedNote
}

// useStore forgets the early flush of the store before, which the new one might never reach without one of its own.
func (k *keeper) useStore(st *store.Store) { k.store, k.flushedEarly = st, 0 }

type feedNote struct {
	index      uint64
	verdicts   []rangestate.Verdict // nil if all writes were saved
	checkpoint bool
	right      *cluster.Descriptor
	deletions  []store.Deletion
	// narrowed is the range's span after a fork that may have ended it sooner.
	narrowed *keys.Span
}

func (s *seat) noteForFeed(index uint64, command *rangestate.Command, effect *rangestate.Effect) {
	note := feedNote{index: index, checkpoint: s.state.Checkpoint == index}
	if slices.ContainsFunc(effect.Verdicts, func(v rangestate.Verdict) bool { return v != rangestate.Saved }) {
		note.verdicts = effect.Verdicts
	}
	if slices.Contains(effect.Verdicts, rangestate.Outside) {
		s.strayAt = index
	}
	if effect.Changed {
		note.deletions = s.deletionsBy(command.Change)
		if command.Change.Epoch != 0 {
			note.narrowed = new(s.state.Descriptor.Span)
		}
	}
	if effect.Right != nil && command.Change.Action == rangestate.Split {
		right := effect.Right.Descriptor
		note.right = &right
	}
	if note.checkpoint || note.verdicts != nil {
		s.notes = append(s.notes, note)
	}
}

func (s *seat) noteAt(index uint64) (int, bool) {
	return slices.BinarySearchFunc(s.notes, index, func(n feedNote, index uint64) int { return int(n.index - index) })
}

func (s *seat) isKeeper() bool {
	if s.state == nil || s.retired {
		return false
	}
	self, _ := s.state.Descriptor.Seat(s.id)
	return self.Keeper
}

func (s *seat) behindOnFeed() bool {
	return s.isKeeper() && (s.store == nil || s.fed < s.state.Applied.Index)
}

// feed gives the store a message's worth of the applied entries that it lacks, and reports whether it did.
func (s *seat) feed() bool {
	if !s.attachStore() || s.inReserve() || s.fed >= s.state.Applied.Index {
		return false
	}
	return s.feedEntries(s.fetch(s.fed+1, s.state.Applied.Index+1, func() { s.feed() }), whileRoom)
}

// feedAll gives it all of them, even if that means waiting for the disk.
func (s *seat) feedAll(how feeding) {
	for more := true; more && s.attachStore() && !s.inReserve() && s.fed < s.state.Applied.Index; {
		more = s.feedEntries(s.entries(s.fed+1, s.state.Applied.Index+1, s.host.Tuning.MessageBytes), how)
	}
}

// feeding says whether points may be left in the log until a flush has made room for them.
type feeding bool

const whileRoom, regardless feeding = true, false

// feedEntries reports whether it fed any.
func (s *seat) feedEntries(entries []wal.Entry, how feeding) (fed bool) {
	for _, e := range entries {
		if how == whileRoom && s.host.headsOverflow() && holdsPoints(e) {
			break
		}
		s.feedEntry(e)
		s.fed, fed = e.Index, true
		s.host.turn.fed += len(e.Data)
	}
	return fed
}

// headsOverflow reports whether entries that were taken in time have put the heads far past their
// bound, as new series can. On a full disk no flush would end the wait, and reads must go on.
func (h *Host) headsOverflow() bool {
	return !h.diskFull && h.Stores.HeadBytes() > h.Tuning.MaxHeadBytes+h.Tuning.MaxHeadBytes/4
}

// attachStore makes sure that a keeper has a store and a witness has none, and reports which the seat is.
func (s *seat) attachStore() bool {
	if !s.isKeeper() {
		s.store = nil
		return false
	}
	if st := s.host.Stores.Store(s.rangeID); st != nil && (st.WrittenOffBy(s.state.Forks) || st.Through() < s.writtenOffBefore()) {
		s.logger.Warn("dropping files from before an accepted loss; the history will be copied again")
		s.host.Stores.Drop(s.rangeID)
		s.store = nil
	}
	if s.store == nil {
		s.openStore()
	}
	if before := s.writtenOffBefore(); s.fed < before {
		s.skipTo(before, s.state.Descriptor.Span)
		s.fed = before
	}
	s.store.RaiseEdition(uint64(s.state.Whereabouts.Version()))
	self, _ := s.state.Descriptor.Seat(s.id)
	s.store.SetOrder(self.Order)
	if epoch := s.state.Descriptor.Epoch; epoch > s.meta.FedIn {
		s.meta.FedIn = epoch
		s.saveMeta()
	}
	return true
}

// openStore takes up whatever files the node has of the range, and marks
// what lies between them and the log as a hole.
func (s *seat) openStore() {
	stores := s.host.Stores
	if s.meta.FedAs != s.id {
		// An earlier release recorded no forks, so nothing shows which entries its losses wrote off.
		if len(s.state.Forks) == 0 && s.state.Salvaged == 0 && s.state.Descriptor.Epoch > s.meta.FedIn {
			stores.Drop(s.rangeID)
		}
		s.meta.FedAs, s.meta.FedIn = s.id, s.known().Epoch
		s.saveMeta()
	}
	if s.useStore(stores.Store(s.rangeID)); s.store == nil {
		s.useStore(stores.Create(s.rangeID, s.baseSpan))
	}
	s.fed = s.store.Status().Through
	switch base := s.log.Base(); {
	case s.fed >= base.Index:
	case base.Index == Genesis.Index:
		s.store.SetEpoch(s.state.Forks.EpochAt(base.Index))
		s.store.Checkpoint(base.Index)
	default:
		s.skipTo(base.Index, s.baseSpan)
	}
	s.fed = max(s.fed, s.log.Base().Index)
}

func (s *seat) feedEntry(e wal.Entry) {
	var note feedNote
	if at, ok := s.noteAt(e.Index); ok {
		note = s.notes[at]
	}
	switch {
	case note.right != nil:
		s.store.Split(e.Index, note.right.Span.Start, note.right.ID)
	case note.deletions != nil:
		s.store.Delete(e.Index, note.deletions...)
	case note.checkpoint:
		s.store.SetEpoch(s.state.Forks.EpochAt(e.Index))
		if s.store.Checkpoint(e.Index); note.narrowed != nil {
			s.store.Skip(e.Index, *note.narrowed)
		}
		if e.Index == s.state.LossAccepted {
			s.store.ForgetNames()
		}
	default:
		command, _ := decodeEntry(e)
		for i, w := range command.Writes {
			if w.Kind.Stores() && (note.verdicts == nil || note.verdicts[i] == rangestate.Saved) {
				s.feedBatch(e.Index, batch.Batch(w.Batch))
			}
		}
		s.store.Advance(e.Index)
	}
}

// Repair is a hole in a keeper's history, and the nodes that may be able to fill it.
type Repair struct {
	Range cluster.RangeID
	Store *store.Store
	Hole  store.Hole
	// Forks tell the sources which of their files are of the range's history.
	Forks cluster.Forks
	// Passed is an entry that a source must have been given, since stores from before it are written off.
	Passed uint64
	// Sources are the live keepers, present and former, in random order.
	Sources []cluster.Node
	// Urgent means that the range may be down to one copy of its history.
	Urgent bool
	// WrittenOff means that an operator has accepted the loss: fill it with nothing.
	WrittenOff bool
}

// Repairs returns the first hole of each keeper that has one, the urgent first.
func (h *Host) Repairs() []Repair {
	var urgent, others []Repair
	for _, s := range h.ordered {
		// A seat that has yet to apply a fork could not tell which files it wrote off.
		if s.store == nil || s.inReserve() || !s.known().Changed.SameFork(s.state.Applied) {
			continue
		}
		holes := s.store.Status().Holes
		if len(holes) == 0 {
			continue
		}
		if repair := s.repair(holes[0]); repair.Urgent {
			urgent = append(urgent, repair)
		} else {
			others = append(others, repair)
		}
	}
	return append(urgent, others...)
}

func (s *seat) repair(hole store.Hole) Repair {
	h, d := s.host, s.known()
	nodes := slices.Clone(d.Former)
	for i, node := range nodes {
		// No entry records a former keeper's new address.
		if heard, ok := h.Peers.Heard(node.Name); ok {
			nodes[i] = heard
		}
	}
	seats := slices.Clone(d.Seats)
	h.Rand.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	// A copy goes series by series, so the keeper by time is the slowest source, and is tried after the others.
	if at := slices.IndexFunc(seats, func(other cluster.Seat) bool { return other.Order == cluster.ByTime }); at > 0 {
		seats[0], seats[at] = seats[at], seats[0]
	}
	for _, other := range seats {
		if other.Keeper && other.ID != s.id && h.Peers.Alive(other.Node.Name) {
			nodes = append(nodes, other.Node)
		}
	}
	urgent := len(nodes)-len(d.Former) < 2 || len(d.Former) >= 2
	slices.Reverse(nodes) // former keepers are probably down
	return Repair{
		Range: s.rangeID, Store: s.store, Hole: hole, Forks: s.state.Forks, Passed: max(s.state.Salvaged, s.writtenOffBefore()), Sources: nodes, Urgent: urgent,
		WrittenOff: s.raft != nil && s.isSalvager() && !s.meta.Spent && hole.Through < s.state.LossAccepted && s.marks(hole.Span),
	}
}
