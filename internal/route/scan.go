package route

import (
	"fmt"
	"slices"

	"meterline/internal/digest"
	"meterline/internal/keys"
)

// legsAhead is how many ranges a scan fetches from at once.
const legsAhead = 8

var directory = keys.Space(keys.SpaceDirectory)

// progress is the outcome of asking a reader for more.
type progress uint8

const (
	ready progress = iota
	waiting
	finished
)

// scan yields the stored blocks of ascending, disjoint spans in key order, or
// the records of their digest.
// Every kind of query reads through it.
type scan struct {
	query  *Query
	legs   []*leg
	digest *digest.Spec
	brief  bool
	// blocks, or records for a digest, is in the first frame of the first leg, if reading is set.
	blocks  blocks
	records digest.Reader
	reading bool
	// opened, if set, sees each frame before its blocks are read.
	opened func(*frame)
}

// newScan applies selection's window and channels to each of the spans. A nil spec asks for blocks.
func newScan(query *Query, selection keys.Selection, spec *digest.Spec, spans ...keys.Span) *scan {
	return newMeterScan(query, selection, spec, false, spans...)
}

// newMeterScan is newScan for one meter's points or its directory entries, which may be brief.
func newMeterScan(query *Query, selection keys.Selection, spec *digest.Spec, brief bool, spans ...keys.Span) *scan {
	s := &scan{query: query, digest: spec, brief: brief, legs: make([]*leg, len(spans))}
	for i, span := range spans {
		s.legs[i] = s.newLeg(selection, span)
	}
	return s
}

func (s *scan) newLeg(selection keys.Selection, span keys.Span) *leg {
	selection.Span = span
	return &leg{
		env: &s.query.env, selection: selection, digest: s.digest, start: span.Start,
		brief: s.brief, follows: directory.Contains(span.Start),
	}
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

// next moves to the next block or record, which is in s.blocks or s.records until the next call.
func (s *scan) next() progress {
	for len(s.legs) > 0 {
		if s.reading && s.advance() {
			return ready
		}
		l := s.legs[0]
		if s.reading {
			l.frames[0].stream.Release(l.frames[0].raw)
			l.frames, s.reading = slices.Delete(l.frames, 0, 1), false
			l.env.stepAgain()
		}
		if len(l.frames) > 0 {
			if lost := l.frames[0].lost; lost != nil && !s.query.skip(*lost) {
				return waiting
			}
			s.open(&l.frames[0])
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

func (s *scan) open(f *frame) {
	if s.opened != nil {
		s.opened(f)
	}
	if s.reading = true; s.digest != nil {
		s.records = digest.NewReader(f.body)
	} else {
		s.blocks = f.blocks()
	}
}

func (s *scan) advance() bool {
	if s.digest != nil {
		return s.records.Next()
	}
	return !s.query.draining && s.blocks.next()
}

func (s *scan) close() {
	for _, l := range s.legs[:min(len(s.legs), legsAhead)] {
		l.reset()
	}
	s.legs, s.reading = nil, false
}

// skip reports whether the query may go on past a gap. If not, it fails.
func (q *Query) skip(gap Gap) bool {
	if gap.spares(q.selection) {
		return true
	}
	if !q.partial {
		q.fail(fmt.Errorf("%w: cannot read %s: %s", ErrUnavailable, gap.Span, gap.Reason))
		return false
	}
	if n := len(q.gaps) - 1; n >= 0 && q.gaps[n].extend(gap) {
		return true
	}
	// A census meets the same gaps as the read after it.
	if q.reduction == nil || !slices.ContainsFunc(q.gaps, func(known Gap) bool { return known.Span.Covers(gap.Span) }) {
		q.gaps = append(q.gaps, gap)
	}
	return true
}
