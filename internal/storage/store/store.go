package store

import (
	"slices"
	"sync/atomic"

	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// Store holds the points of one range. Its indexes are those of the range's log.
type Store struct {
	engine       *Engine
	id           cluster.RangeID
	view         atomic.Pointer[view]
	through      atomic.Uint64
	edition      atomic.Uint64
	filter       atomic.Pointer[meterFilter]
	roster       atomic.Pointer[roster]
	pairLookUps  atomic.Int64
	lookUps      lookUps
	load         loadSampler
	excerpts     excerpts
	changes      changes
	backlog      backlog
	arrangement  arrangement
	gathering    gathering
	splitIndexes atomic.Int32
	// tidy says that nothing has changed since Compact last found nothing to merge.
	tidy atomic.Bool
	// longDue says that the long lane has yet to look at it. Engine.compactMu guards it.
	longDue bool
	// pinned says that Pin has made it.
	pinned bool
	// snapshotErasure is the first that has met the head of a pin.
	snapshotErasure atomic.Pointer[Erasure]

	// saved is the files that the manifest lists, held so that they stay. Guarded by Engine.saveMu.
	saved []*file
	// savedPurged is view.purged as it was last saved. Engine.saveMu guards it.
	savedPurged uint64
}

// Status describes a store.
type Status struct {
	Span keys.Span
	// Through is the index up to which all entries have been given.
	Through uint64
	// Flushed is the checkpoint at which the store would reopen. It is 0 for a
	// new store, or the right half of a split, that is not yet durable.
	Flushed uint64
	// Holes must not be changed.
	Holes []Hole
	// Whole means no holes, now or after a crash.
	Whole bool
	// Unverified means that some file has not been read since the start, or could not be opened again.
	Unverified bool
	// Purging is the index of the first deletion, other than lazy ones, whose points the store's files may still hold. It is 0 if there is none.
	Purging uint64
	// Bytes is on disk, counting its share of shared files. HeadBytes is in memory.
	Bytes, HeadBytes int64
	// Series is an estimate.
	Series int
}

// ID returns the store's range, unless it is set aside.
func (s *Store) ID() cluster.RangeID { return s.id }

// Status is cheap, and any goroutine may call it.
func (s *Store) Status() Status {
	// In this order, a store that has skipped never shows the new index without the hole.
	through := s.through.Load()
	v := s.view.Load()
	status := Status{
		Span: v.span, Through: max(through, v.checkpoint), Flushed: v.flushed, Holes: v.holes, Whole: v.whole, Purging: v.purging(),
		Bytes: v.bytes, HeadBytes: v.head.Bytes(), Series: max(v.series, v.head.Series()),
	}
	status.Unverified = s.engine.hasUnverified(v)
	for _, l := range v.layersFrom(keys.MaxTime) {
		if l.head != nil {
			status.HeadBytes += l.head.Bytes()
		}
	}
	return status
}

// publish replaces the view. Engine.mu must be held.
func (s *Store) publish(v *view) {
	v.settleDeletions()
	v.total()
	v.joinHoles()
	v.noteUnseen()
	v.hold()
	s.moveUses(s.view.Load(), v)
	old := s.view.Swap(v)
	s.engine.inherited.Add(v.head.Inherited())
	if s.tidy.Store(false); old != nil {
		s.engine.inherited.Add(-old.head.Inherited())
		releaseFiles(old.files())
	}
}

// change publishes a view that has to be saved.
func (s *Store) change(v *view) {
	s.publish(v)
	s.engine.markDirty(s)
}

func (e *Engine) markDirty(s *Store) {
	if !slices.Contains(e.dirty, s) {
		e.dirty = append(e.dirty, s)
	}
}

// Apply adds a committed, valid batch that lies inside the span. Of two values
// for one key the later wins. It does not keep b.
func (s *Store) Apply(index uint64, b batch.Batch) {
	s.catchUp(allListed)
	s.apply(index, b)
}

func (s *Store) apply(index uint64, b batch.Batch) {
	v := s.view.Load()
	if v.dropped {
		return
	}
	before := v.head.Bytes()
	untilSample := s.load.spend(b.Len(), max(v.series, v.head.Series()))
	v.head.Apply(b, untilSample, s.load.add)
	s.excerpts.spoil(b)
	s.noteEntries(index, b)
	s.changes.add(index, b, s.engine.changeShare())
	s.engine.headBytes.Add(v.head.Bytes() - before)
}

// Advance says that every entry through index has been given.
func (s *Store) Advance(index uint64) { s.through.Store(max(index, s.through.Load())) }

// Through returns the index up to which all entries have been given.
func (s *Store) Through() uint64 { return max(s.through.Load(), s.view.Load().checkpoint) }

// RaiseEdition is for the feeder, which calls it before it gives any entry that depends on a new edition of its own state.
func (s *Store) RaiseEdition(edition uint64) {
	if edition > s.edition.Load() {
		s.edition.Store(edition)
	}
}

// Edition returns the latest. No point that was read before the call is from a later one.
func (s *Store) Edition() uint64 { return s.edition.Load() }

// Checkpoint advances to index, freezes the head and queues its flush.
func (s *Store) Checkpoint(index uint64) {
	s.restructure(index, func(v *view) *view { return v })
}

// restructure freezes the head at index, or at Through if that is later, and publishes what edit makes of that view.
// Only then does it advance, so that no reader has the new index with the old view.
func (s *Store) restructure(index uint64, edit func(*view) *view) {
	s.catchUp(allListed)
	s.roster.Store(nil)
	defer s.Advance(index)
	e := s.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	v := s.view.Load().edit()
	if v.dropped {
		return
	}
	through := max(index, s.through.Load())
	if v.head.Series() > 0 {
		v.layers = append(v.layers, &layer{head: v.head, span: v.span, since: v.checkpoint, through: through, asOf: v.checkpoint})
		e.frozen = append(e.frozen, v.head)
	}
	v.head, v.checkpoint = s.affordable(v.head.Successor()), through
	s.change(edit(v))
	e.signal()
}

// Split checkpoints at index and keeps the keys below at. A new store, right,
// gets the rest without copying, unless it exists already. Both halves become
// durable in one step; until then a crash gives back the unsplit store.
func (s *Store) Split(index uint64, at keys.Key, right cluster.RangeID) {
	e, whole := s.engine, s.view.Load().head
	s.restructure(index, func(v *view) *view {
		v.barrier = v.checkpoint
		sides := around(keys.Span{Start: at, End: at})
		if span := v.span.Intersect(sides[1]); e.Store(right) == nil && !span.Empty() {
			half := v.narrowed(span, s.affordable(whole.SuccessorIn(span)))
			half.flushed = 0
			added := e.add(right, half)
			added.changes.inherit(&s.changes)
			e.markDirty(added)
		} else {
			s.shelve(v.narrowed(span, e.newHead()), false)
		}
		e.ties = append(e.ties, [2]cluster.RangeID{s.id, right})
		left := v.span.Intersect(sides[0])
		return v.narrowed(left, s.affordable(whole.SuccessorIn(left)))
	})
	s.filter.Store(nil)
}

// Skip says that the entries in (Through, index] will never be given. It
// checkpoints, sets aside what is outside span, and leaves a hole for them. The caller
// gives every deletion among them, with its Index; to a store that is new, the last is enough.
// If it no longer knows them all, it must make the store anew.
func (s *Store) Skip(index uint64, span keys.Span, missed ...Deletion) {
	s.changes.restart(index)
	s.restructure(0, func(v *view) *view {
		if v = s.cutTo(v, span, false); index > v.checkpoint && !v.span.Empty() {
			v.addHole(AtAnyTime(v.span, v.checkpoint, index))
		}
		for _, d := range removalsOf(missed) {
			if v.checkpoint < d.index && d.index <= index {
				s.addDeletion(v, d)
			}
		}
		v.checkpoint = max(v.checkpoint, index)
		v.barrier = v.checkpoint
		return v
	})
	s.filter.Store(nil)
	s.Advance(index)
}
