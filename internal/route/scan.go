package route

import (
	"fmt"
	"slices"

	"meterline/internal/keys"
)

// legsAhead is how many ranges a scan fetches from at once.
const legsAhead = 8

// progress is the outcome of asking a reader for more.
type progress uint8

const (
	ready progress = iota
	waiting
	finished
)

// scan yields the stored blocks of ascending, disjoint spans in key order.
// Every kind of query reads through it.
type scan struct {
	query *Query
	legs  []*leg
	// blocks is in the first frame of the first leg, if reading is set.
	blocks  blocks
	reading bool
}

// newScan applies selection's window and channels to each of the spans.
func newScan(query *Query, selection keys.Selection, spans ...keys.Span) *scan {
	s := &scan{query: query, legs: make([]*leg, len(spans))}
	for i, span := range spans {
		s.legs[i] = s.newLeg(selection, span)
	}
	return s
}

func (s *scan) newLeg(selection keys.Selection, span keys.Span) *leg {
	selection.Span = span
	return &leg{env: &s.query.env, selection: selection, start: span.Start}
}

func (s *scan) step() {
	for i := 0; i < min(len(s.legs), legsAhead); i++ {
		l := s.legs[i]
		rest, err := l.step()
		if err != nil {
			s.query.fail(err)
			return
		}
		if !rest.Empty() {
			s.legs = slices.Insert(s.legs, i+1, s.newLeg(l.selection, rest))
			if len(s.legs) > legsAhead {
				s.legs[legsAhead].reset()
			}
		}
	}
}

// next moves to the next block, which is in s.blocks until the next call.
func (s *scan) next() progress {
	for len(s.legs) > 0 {
		if s.reading && s.blocks.next() {
			return ready
		}
		l := s.legs[0]
		if s.reading {
			l.frames[0].stream.Release(l.frames[0].raw)
			l.frames, s.reading = slices.Delete(l.frames, 0, 1), false
			l.env.stepAgain()
		}
		if len(l.frames) > 0 {
			s.blocks, s.reading = l.frames[0].blocks(), true
			continue
		}
		if !l.fetched() || l.gap != nil && !s.query.skip(*l.gap) {
			return waiting
		}
		s.legs[0], s.legs = nil, s.legs[1:]
		l.env.stepAgain()
	}
	return finished
}

func (s *scan) close() {
	for _, l := range s.legs[:min(len(s.legs), legsAhead)] {
		l.reset()
	}
	s.legs, s.reading = nil, false
}

// skip reports whether the query may go on past a gap. If not, it fails.
func (q *Query) skip(gap Gap) bool {
	if !q.partial {
		q.fail(fmt.Errorf("%w: cannot read %s: %s", ErrUnavailable, gap.Span, gap.Reason))
		return false
	}
	q.gaps = append(q.gaps, gap)
	return true
}
