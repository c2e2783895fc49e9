package query

import (
	"cmp"
	"fmt"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/declared"
)

// To a search, keys that could not be read look like keys with no points, and the sum that follows may well reach them.
// So the run keeps the gaps of every read, and the answer heeds them unless the search has said that it does so itself.

var errUndeclared = fmt.Errorf("%w: the declarations cannot be read, and the answer goes by those; see `meterline status`", route.ErrUnavailable)

// noteUnread takes the gaps of a read that has ended. Marks of loss are left out, since every read of those keys meets them.
func (r *run) noteUnread(gaps []scan.Gap) {
	for _, gap := range gaps {
		if !gap.Lost {
			r.unread = append(r.unread, gap)
		}
	}
}

// heedsOwnGaps lets off the reads that end before the function that it returns is called.
// It is for a caller that turns each of their gaps into an error, or marks all that the gap could change.
func (r *run) heedsOwnGaps() (end func()) {
	kept := len(r.unread)
	return func() { r.unread = r.unread[:kept] }
}

// searchHeedingGaps makes the search. A partial answer leaves out and names the keys that it could not read, and any other is estimated throughout.
func (s *source) searchHeedingGaps(total *read.Request) error {
	s.run.unread = nil
	err := s.search(total)
	for _, gap := range s.run.unread {
		if total.Partial {
			total.Far.Gaps = scan.AddGap(total.Far.Gaps, gap, true)
		} else {
			total.Digest.Unsure = true
		}
	}
	return err
}

// doubtEmptiness is for an answer that has ended with no row. Unread declarations mark every row, but they also decide which rows there are.
func (s *source) doubtEmptiness() {
	if s.err == nil && len(s.gaps) == 0 && s.run.facts.Unread && s.request.From < s.request.To {
		s.lackAll(errUndeclared)
	}
}

// requireDeclarations is for an answer that cannot be marked.
func (r *run) requireDeclarations() (declared.Facts, error) {
	facts, _ := r.host.AwaitDeclarations(r.ctx, r.host.Now())
	if facts.Unread {
		return declared.Facts{}, cmp.Or(facts.Denial, errUndeclared)
	}
	return facts, nil
}
