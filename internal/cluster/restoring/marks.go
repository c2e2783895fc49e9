// Package restoring is what a range knows of the restores that are under way in it.
//
// A restore first claims the keys and times that its backup holds. Until it lifts that mark, answers that meet
// it are partial, and it alone may change those points: so it can undo nothing, and can be run again from the start.
// Its own writes count only while the mark names their run. journal/backup.md gives the reasons.
package restoring

import (
	"fmt"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Hold Name Mark
//msgp:limit arrays:65536

// Hold is the points of a span with From <= t < To. In the directory, it stands for those meters' points at those times.
type Hold struct {
	Span     keys.Span
	From, To int64
	// Guard means that the restore writes nothing there, so answers are whole, but that it could undo what others write.
	Guard bool
	// OnlyDeletes narrows a Guard to those. It is absent before format 4.
	OnlyDeletes bool
}

func (h Hold) meets(span keys.Span, from, to int64) bool {
	return h.From < to && from < h.To && h.Span.Overlaps(span)
}

var pointSpace = keys.Space(keys.SpacePoints)

// OfPoints reports whether it keeps others from writing. Anyone may add to the directory.
func (h Hold) OfPoints() bool { return !h.OnlyDeletes && h.Span.Overlaps(pointSpace) }

// Sign returns keys of the directory that a restore holds if it brings a space of meters' records. No meter has the empty id, so they have no entries.
// A reader of those records thus learns of the restore from one range.
func Sign(records keys.Span) keys.Span {
	return sign(fmt.Sprintf("records %d", records.Start.Series[0]))
}

// OverwriteSign is held by a restore whose exchanges replace the cluster's.
var OverwriteSign = sign("overwrite")

func sign(name string) keys.Span {
	return keys.Under(keys.Directory("").Start.Series + string(keys.AppendID(nil, name)))
}

// Name is the same for every run of one restore.
type Name struct {
	// Backup is the backup's ID, and Flags what else the command was given, in words.
	Backup, Flags string
}

func (n Name) String() string { return "the restore of backup " + n.Backup + n.Flags }

// Phase is how far a restore has come. It enters each in all its ranges before it enters the next in any. The numbers are stored.
type Phase uint8

// The phases.
const (
	// Claimed: it has written nothing here.
	Claimed Phase = iota
	// Loading: it has found the backup sound, and that it may write here.
	Loading
	// Sealed: it has written all its points, everywhere.
	Sealed
)

// Known reports whether this program knows what the phase allows.
func (p Phase) Known() bool { return p <= Sealed }

// Mark is one restore in one range.
type Mark struct {
	Name Name
	// Run is a random number of the latest command to take the restore up. It is never zero.
	Run   uint64
	Phase Phase
	Holds []Hold
	// Tentative means that only tentative orders have claimed it.
	Tentative bool
	// Inherited means that an earlier run, which was not tentative, had claimed it. It then stands until the restore ends or is given up.
	Inherited bool
	// Compared is that of the order which opened it.
	Compared format.Field[format.V5, Flag]
}

// Flag is the value of a format.Field that need only be set.
type Flag bool

// MayHideCorrections reports whether it is writing values to the empty feeder that may be newer than the named ones.
func (m Mark) MayHideCorrections() bool {
	return m.Phase == Loading && m.Compared.IsZero() && slices.ContainsFunc(m.Holds, func(h Hold) bool { return !h.Guard && h.Span.Overlaps(keys.EmptyFeeder) })
}

// Marks has at most one for each Name. Its methods never change it.
type Marks []Mark

// Within returns the marks as far as they are about a span.
func (marks Marks) Within(span keys.Span) (within Marks) {
	for _, m := range marks {
		if m.Holds = clip(m.Holds, span); len(m.Holds) > 0 {
			within = append(within, m)
		}
	}
	return within
}

func clip(holds []Hold, span keys.Span) (within []Hold) {
	for _, h := range holds {
		if h.Span = h.Span.Intersect(span); !h.Span.Empty() {
			within = append(within, h)
		}
	}
	return within
}

func (marks Marks) holds(yield func(Name, Hold) bool) {
	for _, m := range marks {
		for _, h := range m.Holds {
			if !yield(m.Name, h) {
				return
			}
		}
	}
}

// Spans returns the keys of all holds.
func (marks Marks) Spans() (spans keys.Spans) {
	for _, h := range marks.holds {
		spans = append(spans, h.Span)
	}
	return spans
}

// Unfilled returns bounds of what a read of a span between two times may lack, or nil.
func (marks Marks) Unfilled(span keys.Span, from, to int64) (bounds *keys.Selection) {
	for _, h := range marks.holds {
		if h.Guard || !h.meets(span, from, to) {
			continue
		}
		if bounds == nil {
			bounds = &keys.Selection{From: h.From, To: h.To}
		}
		bounds.Span, bounds.From, bounds.To = bounds.Span.Hull(h.Span.Intersect(span)), min(bounds.From, h.From), max(bounds.To, h.To)
	}
	return bounds
}

// Admits reports whether a run may write.
func (marks Marks) Admits(run uint64) bool {
	return slices.ContainsFunc(marks, func(m Mark) bool { return m.Run == run && m.Phase == Loading })
}

// HoldsAny reports whether a restore holds any of the points.
func (marks Marks) HoldsAny(points batch.Batch) bool { return len(marks.Held(points)) > 0 }

// Held returns the positions of the series of which a restore holds a point.
func (marks Marks) Held(points batch.Batch) []uint32 {
	if len(marks) == 0 {
		return nil
	}
	return points.Positions(func(series []byte, times []int64) bool {
		for _, h := range marks.holds {
			if times[len(times)-1] < h.From || h.To <= times[0] || !h.OfPoints() {
				continue
			}
			from, to := (&keys.Selection{Span: h.Span, From: h.From, To: h.To}).Window(series)
			if at, _ := slices.BinarySearch(times, from); at < len(times) && times[at] < to {
				return true
			}
		}
		return false
	})
}

// HoldsAnyOf reports whether a restore holds any point of the selections, on whichever channel.
func (marks Marks) HoldsAnyOf(selections []keys.Selection) bool {
	for _, h := range marks.holds {
		if slices.ContainsFunc(selections, func(s keys.Selection) bool { return h.meets(s.Span, s.From, s.To) }) {
			return true
		}
	}
	return false
}

// Yield returns an error if another restore is to write some of the same points.
func (marks Marks) Yield(name Name, holds []Hold) error {
	for other, h := range marks.holds {
		if other != name && !h.Guard && h.OfPoints() && slices.ContainsFunc(holds, func(own Hold) bool { return !own.Guard && own.meets(h.Span, h.From, h.To) }) {
			return fmt.Errorf("%s is unfinished on some of the same keys; run that again, or give it up with `meterline loss resent --all`", other)
		}
	}
	return nil
}
