package query

import (
	"errors"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// maxDistrict bounds the feeders whose copies may answer one query.
const maxDistrict = 16

// districtOf returns the ascending feeders of a plan for the plain points of a few, if they can be told without asking.
func districtOf(p *plan.Plan) (feeders []string) {
	if p.Source != plan.Readings || p.HasSteps() || p.HasAttributes() || p.Select.All || len(p.Select.Meters)+len(p.Select.Near) > 0 || len(p.Select.Feeders) > maxDistrict {
		return nil
	}
	for _, span := range p.Select.Feeders {
		ids := keys.IDsThrough(span.First, span.Last, maxDistrict)
		if ids == nil || span.First == "" {
			return nil
		}
		feeders = append(feeders, ids...)
	}
	slices.SortFunc(feeders, keys.CompareIDs)
	if feeders = slices.Compact(feeders); len(feeders) < 2 || len(feeders) > maxDistrict {
		return nil
	}
	return feeders
}

// beginFromCopies is begin for a district. Its read needs no check.
func (s *source) beginFromCopies(feeders []string) {
	s.reads, s.streaming = 1, true
	s.rows = s.run.read(read.Request{District: feeders, Channels: s.request.Channels, From: s.request.From, To: s.request.To, Partial: s.request.Partial})
}

// lacksCopies reports whether such a read has ended for want of them.
func (s *source) lacksCopies() bool { return errors.Is(s.rows.Failure, read.ErrNoCopies) }
