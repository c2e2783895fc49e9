package scan

import (
	"slices"

	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// Standing is what the ranges that a query has read as stored have said of themselves.
type Standing struct {
	// IDs is their rule. While they differ, it is the one that joins least.
	IDs declared.IDs
	// Oldest is the earliest time that all of them keep.
	Oldest int64
	// debts are those that all of them have.
	debts []uint64
	heard bool
}

// Add takes in what other ranges have said.
func (s *Standing) Add(other Standing) {
	switch {
	case !s.heard:
		*s = other
	case other.heard:
		s.Oldest = max(s.Oldest, other.Oldest)
		if other.IDs.JoinsLess(s.IDs) {
			s.IDs = other.IDs
		}
		s.debts = slices.DeleteFunc(slices.Clone(s.debts), func(index uint64) bool { return !slices.Contains(other.debts, index) })
	}
}

// Heard reports whether any range has been read.
func (s *Standing) Heard() bool { return s.heard }

// Owes reports whether each of the ranges has all those debts.
func (s *Standing) Owes(debts []uint64) bool {
	return !slices.ContainsFunc(debts, func(index uint64) bool { return !slices.Contains(s.debts, index) })
}

// ruled are the keys whose ranges' rule of ids counts. The others hold neither a reading nor a directory entry.
var ruled = keys.Spans{keys.Space(keys.SpaceDirectory), keys.EmptyFeeder.Hull(keys.NamedFeeders)}

// IDRule is what is declared of ids. A total brings it along. Any other query goes by its frames, and so waits for no setting.
// Those differ while a declaration spreads. The rule that joins least then counts, since another might drop a meter's reading as a copy.
type IDRule struct {
	IDs            declared.IDs
	heard, Brought bool
	// Apart has each feeder read by itself, as if ids were per feeder.
	Apart bool
	// heardShared says that some frame had other ids than per feeder.
	heardShared bool
}

func (r *IDRule) hear(ids declared.IDs) {
	if r.heardShared = r.heardShared || ids != declared.IDsPerFeeder; !r.Brought && (!r.heard || ids.JoinsLess(r.IDs)) {
		r.IDs, r.heard = ids, true
	}
}

// Shares reports whether an id's feeders may be one meter's.
func (r *IDRule) Shares() bool { return r.IDs != declared.IDsPerFeeder }

// MayMove reports whether readings can have changed feeder during the query. They can until every range goes by ids per feeder.
func (r *IDRule) MayMove() bool { return r.Shares() || r.heardShared }

// Joins reports whether the answer treats them so.
func (r *IDRule) Joins() bool { return r.Shares() && !r.Apart }
