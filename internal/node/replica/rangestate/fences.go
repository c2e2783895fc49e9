package rangestate

import (
	"math"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Fences Fence Opening Carried
//msgp:replace whereabouts.Stamp with:uint64
//msgp:limit arrays:65536

// An add may come late or twice, so whatever puts it out of date, other than a write of its key, closes its range. The leader then
// has the first range raise the era, and opens the range to the adds that are offered from that era on. journal/relay.md has the rules.

// Fences is what a range replicates of that, from version 7 on.
type Fences struct {
	// Adds holds back the gatherers' adds. Changed is the latest entry that closed or raised it.
	Adds    Fence
	Changed uint64
	// Listing is the directory's. A delete by meter closes it, and each registration carries it to its meter's range.
	Listing Fence
	// Removals ascend, and tell which entries, and so which removals of points, came before an era. The list is never changed in place.
	Removals []Opening
}

// Fence passes the adds of Era and later, while it is open.
type Fence struct {
	Era whereabouts.Stamp
	// Closed is the latest entry that closed it, or zero while it is open.
	Closed uint64
}

// Passes reports whether the adds of an era may, whatever their keys.
func (f Fence) Passes(era whereabouts.Stamp) bool { return f.Closed == 0 && f.Era <= era }

// Opening says that Era began after the range's entries up to Through.
type Opening struct {
	Era     whereabouts.Stamp
	Through uint64
}

// Carried is the directory's fence as the registrations of a write found it. It is Closing if the write is to close its range.
type Carried struct{ Era whereabouts.Stamp }

// Closing is later than every era.
const Closing whereabouts.Stamp = math.MaxUint64 // Since version 7.

// Adder says whose adds a write holds. The numbers are stored.
type Adder uint8

const (
	// Gatherer has no row in the retry table, and its Since is the entry at which the leader judged its era.
	Gatherer Adder = iota + 1
	// Sender writes points that a gatherer may have saved. The log takes them like any others.
	Sender
)

// Known reports whether this program can apply such a write.
func (a Adder) Known() bool { return a <= Sender }

// Flag is the value of a format.Field that need only be set.
type Flag bool

// maxRemovals bounds Fences.Removals. A leader opens its range ten times a second at most, so its later half outlasts a write.
const maxRemovals = 256

// Fences returns them. Before version 7 they are closed.
func (s *State) Fences() Fences {
	if f, kept := s.Fencing.Get(); kept {
		return f
	}
	closed := Fence{Closed: math.MaxUint64}
	return Fences{Adds: closed, Changed: math.MaxUint64, Listing: closed}
}

// NeedsEra reports whether a fence that matters to the range's keys is closed, and can be opened.
func (s *State) NeedsEra() bool {
	f, _ := s.Fencing.Get()
	span := s.Descriptor.Span
	return f.Adds.Closed != 0 && span.Overlaps(keys.Space(keys.SpacePoints)) || f.Listing.Closed != 0 && span.Overlaps(keys.Space(keys.SpaceDirectory))
}

// RemovedSince covers all that deletes and retention have removed since an era began, and perhaps more. It needs no open fence.
// It is not known across an accepted loss, or once the record of changes has had to forget some.
func (s *State) RemovedSince(era whereabouts.Stamp) (removed []keys.Selection, known bool) {
	through, known := s.entryBefore(era)
	if !known {
		return nil, false
	}
	for _, removal := range s.Changes.Removed {
		if removal.Index > through {
			removed = append(removed, removal.Selection)
		}
	}
	return removed, through >= s.Changes.Since || through >= s.Erased.Deleted
}

// entryBefore returns one that was applied before an era began.
func (s *State) entryBefore(era whereabouts.Stamp) (index uint64, known bool) {
	for _, o := range slices.Backward(s.Fences().Removals) {
		if o.Era <= era {
			return o.Through, true
		}
	}
	return 0, false
}

// RemovableAdds bounds the entries in which an add of an era can have been saved, if it has been removed since. Those up to after are left out.
func (s *State) RemovableAdds(era whereabouts.Stamp) (after, upTo uint64, known bool) {
	after, known = s.entryBefore(era)
	upTo = max(s.Erased.Deleted, s.Changes.Since)
	for _, removal := range s.Changes.Removed {
		upTo = max(upTo, removal.Index)
	}
	return after, upTo, known && after >= s.Changes.Since
}

// IsGathered reports whether it holds a gatherer's adds.
func (w *Write) IsGathered() bool {
	adder, _ := w.Adder.Get()
	return adder == Gatherer
}

// fencedMarks are the parts of a state whose change closes its fences.
type fencedMarks struct {
	deleted, lossAccepted, restoreMarked uint64
	doubted                              whereabouts.Stamp
}

func (s *State) fencedMarks() fencedMarks {
	return fencedMarks{s.Erased.Deleted, s.LossAccepted, s.RestoreMarked, s.Doubted}
}

func (s *State) editFences(edit func(*Fences)) {
	if f, kept := s.Fencing.Get(); kept {
		edit(&f)
		_ = s.Fencing.Set(s, f) // the version has allowed it before
	}
}

func (s *State) closeToAdds() {
	s.editFences(func(f *Fences) { f.Adds.Closed, f.Changed = s.Applied.Index, s.Applied.Index })
}

func (s *State) closeListing() {
	s.editFences(func(f *Fences) { f.Listing.Closed = s.Applied.Index })
}

// beginFences is for the entry that brings version 7. Eras may have been given out for some time, while the range logged no closing.
func (s *State) beginFences() {
	var f Fences
	if s.LossAccepted == 0 { // then the range has never taken an add
		f.Removals = []Opening{{Through: s.Applied.Index}}
	}
	if s.Fencing.IsZero() && s.Fencing.Set(s, f) == nil {
		s.closeToAdds()
		s.closeListing()
	}
}

// fenceLoss is for a loss that may have taken closings with it.
func (s *State) fenceLoss() {
	s.closeToAdds()
	s.closeListing()
	s.editFences(func(f *Fences) { f.Removals = nil })
}

// fenceWrite is for a saved write, before the record of turns has it. It reports whether the write holds back earlier adds of its meters.
func (s *State) fenceWrite(w *Write) bool {
	f, kept := s.Fencing.Get()
	if !kept || w.Kind != whereabouts.Points {
		return false
	}
	carried, carries := w.Listed.Get()
	switch {
	case carried.Era == Closing || w.Registered && !carries:
		s.closeToAdds()
	case len(w.Joined) > 0 || w.takesTurns() && s.Turns.Needs(w.Batch).Registered != 0:
		s.closeToAdds()
	case carried.Era > f.Adds.Era:
		s.editFences(func(f *Fences) { f.Adds.Era, f.Changed = carried.Era, s.Applied.Index })
	default:
		return carries
	}
	return true
}

// judgeGathered is Judge for a gatherer's adds. They may need nothing but their own range.
func (s *State) judgeGathered(w *Write) Verdict {
	if w.Since < s.Fences().Changed {
		return Outdated
	}
	if verdict := s.judgeByRestores(w); verdict != Saved {
		return verdict
	}
	if s.IsStale(w) {
		return Stale
	}
	if needs := s.Turns.Needs(w.Batch); needs.Registered != 0 || needs.Debt {
		return OutOfTurn
	}
	return Saved
}

// Opened returns what a change says of eras. An Open says nothing if the range has accepted a loss since its raise began.
func (s *State) Opened(c *Change) (_ Opening, counts bool) {
	o, _ := c.Opening.Get()
	return o, c.Action == Open && o.Through >= s.LossAccepted
}

func (s *State) open(c *Change) {
	o, counts := s.Opened(c)
	if !counts {
		return
	}
	s.editFences(func(f *Fences) {
		f.Adds.open(o)
		f.Listing.open(o)
		if n := len(f.Removals); n == 0 || f.Removals[n-1].Through < o.Through && f.Removals[n-1].Era < o.Era {
			f.Removals = append(thinned(f.Removals), o)
		}
	})
}

// open leaves it closed if that has happened again since the raise began.
func (f *Fence) open(o Opening) {
	if f.Closed == 0 {
		return
	}
	if f.Era = max(f.Era, o.Era); f.Closed <= o.Through {
		f.Closed = 0
	}
}

// thinned returns a copy with room for one more. An era whose opening is left out goes by the one before, and so is held to more removals.
func thinned(openings []Opening) (kept []Opening) {
	for i, o := range openings {
		if len(openings) < maxRemovals || i%2 == 0 || i >= maxRemovals/2 {
			kept = append(kept, o)
		}
	}
	return kept
}

// Carry has a write take what the registrations of its meters found. Before version 7 it needs none of that: the range has yet to be opened.
func (w *Write) Carry(s format.Speaker, era whereabouts.Stamp) { _ = w.Listed.Set(s, Carried{era}) }
