package query

import (
	"meterline/internal/caller/read"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// A read of several feeders hears from all their ranges before it begins. So one that wants only a few rows first looks how far those reach,
// and is then made of just those feeders. Their whole answer is the start of the longer one.

// maxEnough rows are always held back, so that the read can be made again if they have gone meanwhile.
const maxEnough = min(1000, DefaultHeldBytes/(pieceBytes+2*keys.MaxSeriesLength+rowBytes))

// enoughOf returns how many points or names of its source are enough for a plan, or zero.
func enoughOf(p *plan.Plan) int {
	plain := p.Source == plan.Readings || p.Source >= plan.FeederNames
	if !plain || p.HasSteps() || p.Enough > maxEnough || len(p.Select.Meters) > 0 || p.Select.Partial || !p.Select.HasManyFeeders() {
		return 0
	}
	return max(p.Enough, 0)
}

// cutToEnough narrows the first read.
func (s *source) cutToEnough(request *read.Request) error {
	if s.enough == 0 || s.reads > 1 {
		return nil
	}
	rows := s.run.read(*request)
	defer rows.Close()
	for left := s.enough; rows.Next(); {
		feeder := rows.Columns().Feeder
		if request.Digest != nil {
			feeder = rows.Digested().Feeder
		}
		if left -= max(len(rows.Columns().Times), 1); left <= 0 {
			request.Spans, s.owed = keys.Spans(request.Spans).Disjoint().Within(keys.Feeders("", feeder)), s.enough
			return nil
		}
	}
	return rows.Err()
}

// fallsShort reports whether a read that was so narrowed has.
func (s *source) fallsShort() bool {
	left := s.owed
	for i := range s.ready {
		left -= max(len(s.ready[i].columns.Times), 1)
	}
	return left > 0 && !s.streaming
}
