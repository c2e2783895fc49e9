package route

import (
	"fmt"
	"slices"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A scan fetches from legsAhead ranges at once. While each has little to give, its time goes on
// round trips, so it takes on more, up to as many as queryBytes has room for.
const (
	legsAhead, mostAhead = 8, queryBytes / protocol.SmallReplyBytes
	// widenBy for each such range is fourfold in a round trip.
	widenBy = 3
	// A digest that gives little may take on legsPerNode for each node that the client knows of, so that it keeps them all at work. They hold up to widestLegs small replies.
	legsPerNode, widestLegs = 2, 1024
)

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
	query *Query
	legs  []*leg
	// later are the spans that have no leg yet, which takes far more memory.
	later []keys.Span
	// listed takes their place if each has times of its own.
	listed    []keys.Selection
	selection keys.Selection
	horizon   horizon
	// Only the first legsAhead+wider legs have calls or frames.
	wider  int
	digest *digest.Spec
	brief  bool
	// blocks, or records for a digest, is in the first frame of the first leg, if reading is set.
	blocks  blocks
	records digest.Reader
	reading bool
	// opened, if set, sees each frame before its blocks are read.
	opened func(*frame)
	// admit, if set, sees each frame first, and may keep it from being read.
	admit func(*frame) bool
}

// newScan applies selection's window and channels to each of the spans. A nil spec asks for blocks.
func newScan(query *Query, selection keys.Selection, spec *digest.Spec, spans ...keys.Span) *scan {
	return newMeterScan(query, selection, spec, false, spans...)
}

// newMeterScan is newScan for one meter's points or its directory entries, which may be brief.
func newMeterScan(query *Query, selection keys.Selection, spec *digest.Spec, brief bool, spans ...keys.Span) *scan {
	return new(horizon).newScan(query, selection, spec, brief, spans)
}

func (s *scan) addLegs() {
	for ; len(s.later) > 0 && len(s.legs) <= max(mostAhead, legsAhead+s.wider); s.later = s.later[1:] {
		s.legs = append(s.legs, s.newLeg(s.selection, s.later[0]))
	}
	for ; len(s.listed) > 0 && len(s.legs) <= mostAhead; s.listed = s.listed[1:] {
		s.legs = append(s.legs, s.newLeg(s.listed[0], s.listed[0].Span))
	}
}

func (s *scan) newLeg(selection keys.Selection, span keys.Span) *leg {
	selection.Span = span
	return &leg{
		env: &s.query.env, selection: s.horizon.widen(selection), digest: s.digest, start: span.Start,
		brief: s.brief, follows: directory.Contains(span.Start),
	}
}

func (s *scan) step() {
	if s.wider > 0 && len(s.legs) > 0 && s.legs[0].long && (s.digest == nil || !s.legs[0].slight) {
		s.narrow() // or the long one would have only a small share of queryBytes
	}
	for i := 0; i < len(s.begun()); i++ {
		l := s.legs[i]
		rest, err := l.step()
		if err != nil {
			s.query.fail(err)
			return
		}
		if !rest.Empty() {
			s.legs = slices.Insert(s.legs, i+1, s.newLeg(l.selection, rest))
			if ahead := len(s.begun()); len(s.legs) > ahead {
				s.legs[ahead].reset()
			}
		}
	}
}

func (s *scan) begun() []*leg {
	legs := s.legs[:min(len(s.legs), legsAhead+s.wider)]
	// The empty feeder goes first, since a reading or an exchange leaves it only once it is on another.
	if watched, _ := s.query.Watched(); watched || s.query.view == protocol.Listed || s.query.unnamedFirst {
		if named := slices.IndexFunc(legs, func(l *leg) bool { return keys.NamedFeeders.Contains(l.start) }); named > 0 {
			return legs[:named]
		}
	}
	return legs
}

func (s *scan) widest() int {
	if s.digest == nil && s.query.inquiry == nil || legsAhead+s.wider+widenBy <= mostAhead {
		return mostAhead
	}
	r := s.query.router
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(min(legsPerNode*len(r.health.nodes), widestLegs), mostAhead)
}

func (s *scan) narrow() {
	for _, l := range s.begun()[min(len(s.begun()), legsAhead):] {
		l.reset()
	}
	s.wider = 0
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
			if s.admit != nil && !s.admit(&l.frames[0]) {
				return waiting
			}
			if lost := l.frames[0].lost; lost != nil && !s.query.skip(*lost) {
				return waiting
			}
			s.open(&l.frames[0])
			continue
		}
		if !l.fetched() || l.gap != nil && !s.query.skip(*l.gap) {
			return waiting
		}
		if s.legs[0], s.legs = nil, s.legs[1:]; l.slight {
			s.wider = min(s.wider+widenBy, s.widest()-legsAhead)
		} else if s.wider > 0 {
			s.wider--
		}
		s.addLegs()
		l.env.stepAgain()
	}
	return finished
}

func (s *scan) open(f *frame) {
	s.query.opened = s.query.opened.Hull(f.selection.Span)
	if s.query.deletions.hear(f); s.opened != nil {
		s.opened(f)
	}
	if s.reading = true; s.digest != nil {
		s.records = digest.NewReader(f.body)
		s.query.giveEntries(f.entries)
	} else {
		s.blocks = f.blocks()
		s.blocks.exchanges = s.query.exchanges
	}
}

func (s *scan) advance() bool {
	if s.digest != nil {
		return s.records.Next()
	}
	return !s.query.draining && s.blocks.next()
}

func (s *scan) close() {
	for _, l := range s.begun() {
		l.reset()
	}
	s.legs, s.later, s.reading = nil, nil, false
}

// skip reports whether the query may go on past a gap. If not, it fails.
func (q *Query) skip(gap Gap) bool {
	times := q.selection
	if q.far.Any() || q.wentFurther {
		times.From, times.To = q.digest.Horizon()
	}
	if gap.spares(times) {
		return true
	}
	if !q.partial {
		err := fmt.Errorf("%w: cannot read %s: %s", ErrUnavailable, gap.Span, gap.Reason)
		if gap.Lost {
			err = MarkedError{err}
		}
		q.fail(err)
		return false
	}
	if q.losses != nil {
		q.losses[gap.loss] = true
	}
	// A census meets the same gaps as the read after it, and so does a meter that is read again.
	q.gaps = AddGap(q.gaps, gap, q.digest != nil && q.last == nil || q.rereads)
	return true
}

// MaxGaps is how many gaps a query names one by one. A list of meters may meet one for each.
const MaxGaps = 1000

// AddGap returns an answer's gaps with one more. mayRepeat says that they may have it already.
func AddGap(gaps []Gap, gap Gap, mayRepeat bool) []Gap {
	switch n := len(gaps); {
	case n >= MaxGaps:
		return lumpGap(gaps, gap)
	case n > 0 && gaps[n-1].extend(gap):
	case !mayRepeat || !slices.ContainsFunc(gaps, func(known Gap) bool { return known.Span.Covers(gap.Span) && (gap.Lost || !known.Lost) }):
		return append(gaps, gap)
	}
	return gaps
}

// lumpGap has the gaps beyond MaxGaps covered by one for each kind.
func lumpGap(gaps []Gap, gap Gap) []Gap {
	for i := MaxGaps; i < len(gaps); i++ {
		if lump := &gaps[i]; lump.Lost == gap.Lost && directory.Contains(lump.Span.Start) == directory.Contains(gap.Span.Start) {
			lump.cover(gap)
			return gaps
		}
	}
	gap.Reason = fmt.Sprintf("this covers all gaps after the first %d, and the keys between them; the first of them: %s", MaxGaps, gap.Reason)
	return append(gaps, gap)
}
