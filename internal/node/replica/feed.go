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
	// gleaning asks what the other nodes have for the holes that a salvage would give up.
	gleaning inquiry
	scraping map[store.Hole]scraping
	// baseSpan, baseErased and baseNamed are the range's at the log's base.
	baseSpan   keys.Span
	baseErased rangestate.Erased
	baseNamed  uint64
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
	// deletes says that the entry's selections are removed, and expiry what a retention removes.
	deletes bool
	expiry  []store.Deletion
	// narrowed is the range's span after a fork that may have ended it sooner.
	narrowed *keys.Span
	// writtenOff, at a salvage, has a hole for each fork whose written-off entries it is to take in too.
	writtenOff []store.Hole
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
		action := command.Change.Action
		if note.deletes = action == rangestate.Delete || action == rangestate.Drop; action == rangestate.Retain {
			note.expiry = expiredBy(&s.state.Erased)
		}
		if command.Change.Epoch != 0 {
			note.narrowed = new(s.state.Descriptor.Span)
		}
		if command.Change.Action == rangestate.Salvage && command.Change.Level == rangestate.TakesWrittenOff {
			note.writtenOff = store.OfForks(s.state.Lost, s.unsettledForks())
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
	if !s.attachStore() || s.fed >= s.state.Applied.Index {
		return false
	}
	return s.feedEntries(s.fetch(s.fed+1, s.state.Applied.Index+1, func() { s.feed() }), whileRoom)
}

// feedAll gives it all of them, even if that means waiting for the disk.
func (s *seat) feedAll(how feeding) {
	for more := true; more && s.attachStore() && s.fed < s.state.Applied.Index; {
		more = s.feedEntries(s.entries(s.fed+1, s.state.Applied.Index+1, s.host.Tuning.MessageBytes), how)
	}
}

// feeding says whether points may be left in the log until a flush has made room for them.
type feeding bool

const whileRoom, regardless feeding = true, false

// feedEntries reports whether it fed any.
func (s *seat) feedEntries(entries []wal.Entry, how feeding) (fed bool) {
	for _, e := range entries {
		if how == whileRoom && (fed && s.host.turn.deletes >= deletesPerTurn || s.host.headsOverflow() && holdsPoints(e)) {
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
		s.writeOffStore()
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
	s.store.SetFedIn(s.state.Descriptor.Epoch)
	if epoch := s.state.Descriptor.Epoch; epoch > s.meta.FedIn {
		s.meta.FedIn = epoch
		s.saveMeta()
	}
	return true
}

func (s *seat) writeOffStore() {
	s.logger.Warn("setting aside files from before an accepted loss; the history will be copied again; see `meterline aside list`")
	s.host.Stores.WriteOff(s.rangeID)
	s.store = nil
}

// surelyShares is for a store that has missed a loss, and whose own log is gone. A fork may have committed other
// entries above the floor than those that the store was given, and an earlier release did not record its forks at all.
func (s *seat) surelyShares(st *store.Store) bool {
	return s.known().Changed.Fork() != 0 && st.Through() <= max(s.state.Floor, s.log.Base().Index)
}

// openStore takes up whatever files the node has of the range, and marks
// what lies between them and the log as a hole.
func (s *seat) openStore() {
	stores := s.host.Stores
	delete(s.host.offersUntil, s.rangeID)
	if s.meta.FedAs != s.id {
		if st := stores.Store(s.rangeID); st != nil && s.known().Epoch > max(s.meta.FedIn, st.FedIn()) && !s.surelyShares(st) {
			s.writeOffStore()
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
	case note.deletes:
		command, _ := decodeEntry(e)
		s.store.Delete(e.Index, deletionsBy(command.Change, s.host.now)...)
		s.host.turn.deletes++
	case note.expiry != nil:
		s.store.Delete(e.Index, note.expiry...)
	case note.checkpoint:
		s.store.SetEpoch(s.state.Forks.EpochAt(e.Index))
		if note.writtenOff != nil && s.isSalvager() {
			s.store.AwaitWrittenOff(e.Index, note.writtenOff)
		}
		if s.store.Checkpoint(e.Index); note.narrowed != nil {
			s.store.Narrow(*note.narrowed)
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
