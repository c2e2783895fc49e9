package rangestate

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Erased Retention

// Erased is what a range remembers of deletes and of retention. It names no deleted key.
type Erased struct {
	// Deleted is the latest entry that removed points which Retention does not account for. A write
	// or a delete that was sent without knowing of it is turned back, so no delayed copy crosses it.
	Deleted   uint64
	Retention Retention
	// Expired is the entry that set Retention.
	Expired uint64
}

// Retention is one version of the cluster's setting, and how far the range has carried it out.
type Retention struct {
	Version int64
	// Period is in nanoseconds, and zero for none.
	Period int64
	// Horizon is the earliest time that is kept, if there is a Period.
	Horizon int64
	// Uncounted is how far the clocks that set Horizon were ahead of the time that the machines had counted. It is absent before format 4.
	Uncounted int64
}

// Oldest returns the earliest time that the range keeps.
func (r Retention) Oldest() int64 {
	if r.Period == 0 {
		return keys.MinTime
	}
	return r.Horizon
}

// delete takes effect only if the sender knew of the last one, and so at most once.
func (s *State) delete(c *Change) bool {
	if c.Number < s.Erased.Deleted || !s.covers(c.Selections) || c.Action == Delete && s.Restores.HoldsAnyOf(c.Selections) {
		return false
	}
	if c.Action == Drop && s.Turns.Rule.IDs == declared.IDsPerFeeder {
		return false // its sender has gone by an earlier rule
	}
	s.Erased.Deleted, s.Checkpoint = s.Applied.Index, s.Applied.Index
	s.Turns = s.Turns.Removing(s.Stamp(), c.Selections, c.Action == Drop)
	// One with no times only shuts out late writes. Version 6 kept it, and so forgot real ones sooner.
	removed := slices.DeleteFunc(slices.Clone(c.Selections), func(each keys.Selection) bool { return each.From >= each.To && format.Require(s, 7) == nil })
	s.Changes.Remove(s.Applied.Index, removed...)
	s.restartProof()
	return true
}

// restartProof is for when points go. A proof lists the stored meters, and would miss one
// that a write, checked before this, is about to bring back.
func (s *State) restartProof() {
	if !s.Whereabouts.Unproven(s.Descriptor.Span).Empty() {
		s.Whereabouts = s.Whereabouts.Doubting(s.Stamp())
	}
}

func (s *State) retain(next Retention) bool {
	e := &s.Erased
	if next.Version < e.Retention.Version || next.Version == e.Retention.Version && next.Oldest() <= e.Retention.Oldest() {
		return false
	}
	if next.Oldest() < e.Retention.Oldest() {
		e.Deleted = max(e.Deleted, e.Expired)
		s.closeToAdds() // if a delete has come since, its leader knows only that one's keys
	}
	e.Retention, e.Expired, s.Checkpoint = next, s.Applied.Index, s.Applied.Index
	if next.Period != 0 {
		s.Changes.Expire(s.Applied.Index, keys.Space(keys.SpacePoints), next.Horizon)
	}
	s.restartProof()
	return true
}
