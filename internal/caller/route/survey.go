package route

import (
	"slices"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

const (
	// maxOtherFeeders bounds those that are read beside a meter's own. An id that is on more belongs to many meters.
	maxOtherFeeders = 16
	// maxCrowded bounds the ids that a survey remembers to be on more.
	maxCrowded = 1 << 16
)

// survey reads the increase of some spans. Nothing on a feeder shows that a meter was also on another, so it lists the meters,
// some at a time, and looks them up in the directory. Keepers add up those that are on no other, or on none that a sifting leaves.
// The rest are read with their other feeders. One that was not listed is left out, as it came during the query and has not been looked up.
type survey struct {
	query *Query
	// rest is the keys that are in no read yet.
	rest []keys.Span
	// The meters come from listing or, if a census has found them, from counted.
	listing *cursor
	counted []string
	listed  bool
	// batch is in key order. While entries is set, the directory is adding to feeders. Then sifting is set.
	batch   []keys.Series
	entries *cursor
	sifting *sifting
	feeders map[string][]string
	// unnamed has the batch's meters that have been on the empty feeder.
	unnamed   map[string]bool
	crowded   map[string]bool
	sightings sightings
	looks     firstLooks
	// reads are in key order, and only the first few have begun.
	reads []*surveyRead
}

// surveyRead is of spans that keepers add up by spec, or else of one meter of a feeder.
type surveyRead struct {
	spans  []keys.Span
	spec   *digest.Spec
	meter  keys.Series
	others []string
	// billed are those of others whose steps have been given out with no regard to this feeder.
	billed   []string
	sighting *sighting
	// follows says that an earlier read adds this feeder to the sighting.
	follows bool
	// owed is false if this feeder had no step in the window when an earlier one was given its own. It is then not read.
	owed bool
	// forgotten is digest.Spec.Forgotten for one meter.
	forgotten bool
	reader    partReader
}

type partReader interface {
	step()
	nextPart(*Part) progress
	close()
}

func newSurvey(q *Query, spans []keys.Span) *survey {
	s := newSurveyOf(q, spans, nil)
	s.listing = &cursor{scan: newScan(q, q.selection, &digest.Spec{Kind: digest.Meters}, spans...)}
	return s
}

// newSurveyOf leaves out all but some meters, given as the ascending starts of their keys.
func newSurveyOf(q *Query, spans []keys.Span, counted []string) *survey {
	return &survey{query: q, rest: slices.Clone(spans), counted: counted, crowded: map[string]bool{}, sightings: sightings{of: map[string]*sighting{}, heeded: map[keys.Series][]string{}}}
}

func (s *survey) step() {
	if s.entries == nil && s.sifting == nil && len(s.rest) > 0 && len(s.reads) < scansAhead {
		s.list()
	}
	if s.entries != nil {
		s.lookUp()
	}
	if s.sifting != nil && s.sifting.read() {
		s.sifting.close()
		s.plan()
		s.batch, s.sifting, s.feeders = s.batch[:0], nil, nil
		s.query.stepAgain()
	}
	for i, scans := 0, 0; i < len(s.reads) && scans < scansAhead && s.query.err == nil; i++ {
		r := s.reads[i]
		if r.reader == nil {
			if r.follows && !slices.Contains(r.sighting.seen, r.meter.Feeder) {
				continue // or it might lack readings that the earlier read has
			}
			r.reader = r.begin(s.query)
		}
		r.reader.step()
		scans += 2 + len(r.others)
	}
}

func (r *surveyRead) begin(q *Query) partReader {
	if r.spec != nil {
		return &cursor{scan: newScan(q, q.selection, r.spec, r.spans...)}
	}
	m := &meterRead{query: q, meter: r.meter.Meter, only: &r.meter.Feeder, told: true, others: r.others, billed: r.billed, asPoints: true}
	if m.settle([]string{r.meter.Feeder}); r.sighting != nil {
		return newSightedRead(m, r.sighting)
	}
	return m
}

// list fills the batch, and then begins its look-up.
func (s *survey) list() {
	if s.listing != nil {
		s.listing.step()
	}
	for p := new(Part); len(s.batch) < metersPerLookUp && !s.listed; {
		switch s.nextName(p) {
		case waiting:
			return
		case finished:
			s.listed = true
		default:
			// A name comes again if it lies in several frames.
			name := keys.Series{Feeder: p.Feeder, Meter: p.Meter}
			if n := len(s.batch); (n == 0 || s.batch[n-1] != name) && s.rest[0].Start.Less(keys.Meter(name.Feeder, name.Meter).End) {
				s.batch = append(s.batch, name)
			}
		}
	}
	var wanted []string
	for _, name := range s.batch {
		if !s.crowded[name.Meter] {
			wanted = append(wanted, keys.Directory(name.Meter).Start.Series)
		}
	}
	slices.Sort(wanted)
	s.entries, s.feeders, s.unnamed = &cursor{scan: newEntriesScan(s.query, slices.Compact(wanted))}, map[string][]string{}, map[string]bool{}
}

func (s *survey) nextName(out *Part) progress {
	switch {
	case s.listing != nil:
		return s.listing.nextPart(out)
	case len(s.counted) == 0:
		return finished
	}
	out.Series, s.counted = nameOf(s.counted[0]), s.counted[1:]
	return ready
}

func (s *survey) lookUp() {
	s.entries.step()
	var p Part
	state := s.entries.nextPart(&p)
	for ; state == ready; state = s.entries.nextPart(&p) {
		// An entry has its two ids the other way round.
		if meter, feeder := p.Feeder, p.Meter; !s.query.canClaim(feeder) {
			s.unnamed[meter] = true
		} else if len(s.feeders[meter]) <= maxOtherFeeders+1 {
			s.feeders[meter] = append(s.feeders[meter], feeder)
		}
	}
	if state != finished {
		return
	}
	s.entries.close()
	var meters []keys.Series
	for _, name := range s.batch {
		others, _ := s.othersOf(name)
		for _, feeder := range others {
			meters = append(meters, keys.Series{Feeder: feeder, Meter: name.Meter})
		}
		if len(others) > 0 {
			meters = append(meters, name)
		}
	}
	s.entries, s.sifting = nil, newSifting(s.query, meters)
}

// canClaim reports whether a meter's readings on a feeder can take steps from its others. Those with no feeder are no stay, unless ids are unique.
func (q *Query) canClaim(feeder string) bool { return feeder != "" || q.digest.HasUniqueIDs() }

// comesAgain reports whether the answer may already have a meter under an earlier feeder.
func (s *survey) comesAgain(name keys.Series) bool {
	isEarlier := func(feeder string) bool {
		return keys.CompareIDs(feeder, name.Feeder) < 0 && s.query.admits(keys.Meter(feeder, name.Meter))
	}
	return s.listing != nil && (s.unnamed[name.Meter] && isEarlier("") || slices.ContainsFunc(s.feeders[name.Meter], isEarlier))
}

// othersOf returns none of a meter's other feeders if they are too many to read.
func (s *survey) othersOf(name keys.Series) (others []string, crowded bool) {
	others = slices.DeleteFunc(slices.Clone(s.feeders[name.Meter]), func(feeder string) bool { return feeder == name.Feeder })
	if len(s.feeders[name.Meter]) > maxOtherFeeders+1 && len(s.crowded) < maxCrowded {
		s.crowded[name.Meter] = true
	}
	if len(others) > maxOtherFeeders || s.crowded[name.Meter] {
		return nil, true
	}
	if s.listing == nil {
		// The census saw none of its readings on the total's other feeders. Any that have come since are not owed, and must claim no step.
		others = slices.DeleteFunc(others, func(feeder string) bool { return s.query.admits(keys.Meter(feeder, name.Meter)) })
	}
	return others, false
}

// inDirectory is false if a loss has taken the meter's entry for a named feeder, so that its earlier feeders could not know of that one.
func (s *survey) inDirectory(name keys.Series) bool {
	return name.Feeder == "" || slices.Contains(s.feeders[name.Meter], name.Feeder)
}

// plan turns the keys up to the batch's end into reads.
func (s *survey) plan() {
	meters := make([]string, len(s.batch))
	for i, name := range s.batch {
		meters[i] = name.Key()
	}
	surveyed, unsurveyed := onlyOf(s.query.digest, meters), onlyOf(s.query.unsurveyed, meters)
	// A feeder that has only been given the meter since it was listed is not read, and so must claim no step.
	passed := keys.Span{Start: s.rest[0].Start, End: keys.Everything.End}
	if !s.listed {
		passed.End = keys.Under(meters[len(meters)-1]).End
	}
	unlisted := func(name keys.Series) bool {
		_, found := slices.BinarySearch(meters, name.Key())
		span := keys.Meter(name.Feeder, name.Meter)
		return !found && passed.Covers(span) && s.query.admits(span)
	}
	spec, end := surveyed, keys.Everything.End
	for _, name := range s.batch {
		span, next := keys.Meter(name.Feeder, name.Meter), surveyed
		others, crowded := s.othersOf(name)
		owed, unsure := true, false
		if crowded {
			next = unsurveyed
		} else if s.listing != nil && s.inDirectory(name) {
			others, owed, unsure = s.looks.recall(name, others, s.query, s.sifting)
		}
		r := surveyRead{meter: name, owed: owed, others: slices.DeleteFunc(others, func(feeder string) bool {
			return s.sifting.rulesOut(name, feeder) || unlisted(keys.Series{Feeder: feeder, Meter: name.Meter})
		})}
		if !crowded {
			s.sightings.join(&r, s.query, s.sifting)
		}
		if r.forgotten = (unsure || s.sightings.full && !r.follows) && s.comesAgain(name); r.forgotten {
			next.Forgotten = append(next.Forgotten, name.Key())
		}
		alone := len(r.others) > 0 || r.sighting != nil || !r.owed
		if next != spec || alone {
			s.readUpTo(span.Start, spec)
		}
		if spec, end = next, span.End; alone {
			s.take(span.End)
		}
		if alone && r.owed {
			s.reads = append(s.reads, new(r))
		}
	}
	if s.listed {
		end = keys.Everything.End
	}
	s.readUpTo(end, spec)
}

func (s *survey) readUpTo(end keys.Key, spec *digest.Spec) {
	if spans := s.take(end); len(spans) > 0 {
		s.reads = append(s.reads, &surveyRead{spans: spans, spec: spec})
	}
}

// take removes the keys before end from the rest, and returns them.
func (s *survey) take(end keys.Key) (spans []keys.Span) {
	for len(s.rest) > 0 && s.rest[0].Start.Less(end) {
		if first := s.rest[0]; end.Less(first.End) {
			s.rest[0].Start = end
			return append(spans, keys.Span{Start: first.Start, End: end})
		}
		spans, s.rest = append(spans, s.rest[0]), s.rest[1:]
	}
	return spans
}

func (s *survey) nextPart(out *Part) progress {
	for len(s.reads) > 0 && s.reads[0].reader != nil {
		r := s.reads[0]
		if state := r.reader.nextPart(out); state != finished {
			out.Forgotten = state == ready && (r.forgotten || r.spec != nil && out.Form == KeptForm && r.spec.HasForgotten(out.Key()))
			return state
		}
		r.reader.close()
		s.reads[0], s.reads = nil, s.reads[1:]
		s.query.stepAgain()
	}
	if len(s.reads)+len(s.rest) > 0 {
		return waiting
	}
	out.Forgotten = false
	return finished
}

func (s *survey) close() {
	if s.listing != nil {
		s.listing.close()
	}
	if s.entries != nil {
		s.entries.close()
	}
	if s.sifting != nil {
		s.sifting.close()
	}
	for _, r := range s.reads {
		if r.reader != nil {
			r.reader.close()
		}
	}
}
