package query

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// Every meter that has changed feeder has series that begin or end, so the search for their nearest readings must take few reads.
// Each is a call to every feeder, and waits for the one before. journal/switched-meters.md has the figures.

// distance says where a series' nearest reading on one side of the window is.
type distance uint8

const (
	nowhere distance = iota
	inMargin
	beyondMargin
)

// sighting is some of a series' readings, in no order. They include those nearest to the window.
type sighting struct {
	distance
	times []int64
	// hiddenBy is set if keys that could not be read may have others, at any distance.
	hiddenBy *scan.Gap
}

func (s sighting) isHidden() bool { return s.hiddenBy != nil }

// want is so many finite readings of a series.
type want struct {
	keys.Series
	enough int
}

// side is some stretches that lead away from the window, and what has been found in them.
type side struct {
	stretches []stretch
	found     map[keys.Series]*finds
	// along are sought with any others, since they will be wanted next.
	along []want
	// aboveZero says that no other readings count.
	aboveZero bool
}

// finds has one series' sighting in each stretch where it has been sought. A side has up to three, and one for readings that are dated ahead.
type finds [4]*sighting

var nothing = new(sighting)

// lead is a want, with what has been found of it.
type lead struct {
	want
	*finds
}

func newSide(stretches ...stretch) *side {
	return &side{stretches: stretches, found: map[keys.Series]*finds{}}
}

func (d *side) findsOf(series keys.Series) *finds {
	f := d.found[series]
	if f == nil {
		f = new(finds)
		d.found[series] = f
	}
	return f
}

// noteEnds takes the times from a series' first reading within the margins to its last, and spares the reads that would find none.
// Only if it looks ahead does the search read as far as the last.
func (s *outageSearch) noteEnds(series keys.Series, times stretch, ahead bool) {
	for _, d := range []*side{s.before, s.inside, s.after} {
		if first := d.stretches[0]; first.to <= times.from || ahead && times.to <= first.from {
			d.findsOf(series)[0] = nothing
		}
	}
}

// within returns what has been found in the first so many stretches, and whether the next is needed.
func (l *lead) within(stretches int) (seen sighting, wantsMore bool) {
	for _, found := range l.finds[:stretches] {
		switch {
		case found == nil:
		case found.times != nil:
			if seen.distance, seen.times = cmp.Or(seen.distance, found.distance), append(seen.times, found.times...); len(seen.times) >= l.enough {
				return seen, false
			}
		case found.isHidden() && seen.times == nil:
			return *found, false
		}
	}
	return seen, true
}

// nearest seeks each series in one of the first so many stretches after another, until it has enough.
func (s *outageSearch) nearest(d *side, stretches int, wants []want) (map[keys.Series]sighting, error) {
	leads := make([]lead, 0, len(wants)+len(d.along))
	for _, w := range slices.Concat(wants, d.along) {
		leads = append(leads, lead{w, d.findsOf(w.Series)})
	}
	d.along = nil
	sought := slices.Clone(leads)
	for i := range stretches {
		if i == 1 {
			sought = s.withoutFullMargins(sought)
			if err := s.ruleOutBeyond(d, d.unknown(i, sought)); err != nil {
				return nil, err
			}
		}
		for some := range slices.Chunk(d.unknown(i, sought), seriesPerLook) {
			if err := s.seek(d, i, some); err != nil {
				return nil, err
			}
		}
	}
	found := map[keys.Series]sighting{}
	for _, l := range leads[:len(wants)] {
		if seen, _ := l.within(stretches); seen.distance != nowhere {
			found[l.Series] = seen
		}
	}
	return found, nil
}

// unknown returns, in key order, the series that have yet to be sought in a stretch.
func (d *side) unknown(stretch int, leads []lead) (series []keys.Series) {
	for i := range leads {
		if l := &leads[i]; l.finds[stretch] == nil && !d.stretches[stretch].empty() {
			if _, wantsMore := l.within(stretch); wantsMore {
				series = append(series, l.Series)
			}
		}
	}
	return inKeyOrder(series)
}

// withoutFullMargins drops the unique ids whose feeders together have enough readings in the nearer half of the margin. Its other half has all that those are judged by.
func (s *outageSearch) withoutFullMargins(leads []lead) []lead {
	if !s.increase.Digest.HasUniqueIDs() {
		return leads
	}
	times := map[keys.Series][]int64{}
	near := digest.Window{From: timeline.Before(s.increase.From, estimator.Margin/2), To: timeline.After(s.increase.To, estimator.Margin/2)}
	for _, l := range leads {
		if found := l.finds[0]; found != nil && found.times != nil {
			times[idOf(l.Series)] = append(times[idOf(l.Series)], found.times...)
		}
	}
	for id, own := range times {
		slices.Sort(own)
		first, end := digest.Edges(own).Inside(near)
		times[id] = slices.Compact(own[first:end])
	}
	return slices.DeleteFunc(leads, func(l lead) bool { return len(times[idOf(l.Series)]) >= cadence.Lead })
}

// ruleOutBeyond spares most series a read of each stretch beyond the margin. One listing shows that they have no point there, unless it has a gap.
func (s *outageSearch) ruleOutBeyond(d *side, series []keys.Series) error {
	defer s.run.heedsOwnGaps()() // those series are sought after all
	var beyond stretch
	for _, times := range d.stretches[1:] {
		beyond = beyond.hull(times)
	}
	for some := range slices.Chunk(series, seriesPerLook) {
		rows, listed := s.run.readWhatIsLeft(s.digestOf(some, beyond, &digest.Spec{Kind: digest.Channels})), map[keys.Series]bool{}
		for rows.Next() {
			listed[rows.Digested().Series] = true
		}
		gaps, err := rows.Outcome()
		if err != nil {
			return err
		}
		for _, each := range some {
			if !listed[each] && gapOver(gaps, each) == nil {
				f := d.found[each]
				*f = finds{f[0], nothing, nothing, nothing}
			}
		}
	}
	return nil
}

func gapOver(gaps []scan.Gap, series keys.Series) *scan.Gap {
	if at := slices.IndexFunc(gaps, func(gap scan.Gap) bool { return gap.Span.Overlaps(series.Span()) }); at >= 0 {
		return &gaps[at]
	}
	return nil
}

// justBeside is the part of a margin that has the nearest readings of most meters that have just moved. It lies in a few files, of dozens.
const justBeside = uint64(2 * time.Hour)

// seek notes what some series have in a stretch.
func (s *outageSearch) seek(d *side, place int, some []keys.Series) error {
	times, r := d.stretches[place], s.increase
	// Only with unique ids does nothing go by the readings at the stretch's far end.
	if place == 0 && d != s.inside && r.Digest.HasUniqueIDs() && len(some) > read.FewListed {
		near := stretch{max(times.from, timeline.Before(r.From, justBeside)), min(times.to, timeline.After(r.To, justBeside))}
		edges, _, err := s.readEdges(d, near, some)
		if err != nil {
			return err
		}
		for _, series := range some {
			if own := edges[series]; len(own) >= cadence.Context {
				d.found[series][0] = &sighting{distance: inMargin, times: own}
			}
		}
		if some = slices.DeleteFunc(some, func(series keys.Series) bool { return d.found[series][0] != nil }); len(some) == 0 {
			return nil
		}
	}
	edges, gaps, err := s.readEdges(d, times, some)
	for _, series := range some {
		found := sighting{distance: beyondMargin, times: edges[series]}
		if found.times == nil {
			found.hiddenBy = gapOver(gaps, series)
		} else if place == 0 {
			found.distance = inMargin
		}
		d.found[series][place] = &found
	}
	return err
}

func (s *outageSearch) readEdges(d *side, times stretch, some []keys.Series) (map[keys.Series]digest.Edges, []scan.Gap, error) {
	window, edges := digest.Window{From: times.from, To: times.to}, map[keys.Series]digest.Edges{}
	spec := &digest.Spec{Kind: digest.Fringes, Window: window, Group: digest.EachFeeder}
	if d.aboveZero {
		spec.AboveZero = s.increase.Digest.Falls
	}
	rows := s.run.readWhatIsLeft(s.digestOf(some, times, spec))
	for rows.Next() {
		part := rows.Digested()
		edges[part.Series] = edges[part.Series].Join(part.Edges, window)
	}
	if err := s.endRead(rows); err != nil {
		return nil, nil, err
	}
	for _, gap := range rows.Gaps() {
		if gap.Lost && !gap.WrittenOff() {
			s.unfilled = append(s.unfilled, keys.Selection{Span: gap.Span, From: gap.Unfilled.From, To: gap.Unfilled.To})
		}
	}
	return edges, rows.Gaps(), nil
}

// digestOf takes series in key order. It goes round the feeders between them, which may be down, and in a short list round the other meters too.
func (s *outageSearch) digestOf(some []keys.Series, times stretch, spec *digest.Spec) read.Request {
	request := read.Request{From: times.from, To: times.to, Digest: spec}
	few := len(s.increase.Meters) > 0 && len(s.increase.Meters) <= read.FewListed
	for i, series := range some {
		request.Spans = extendRuns(request.Spans, series.Span(), i%seriesPerScan > 0 && some[i-1].Feeder == series.Feeder && !few)
		request.Channels = append(request.Channels, series.Channel)
		spec.Meters = append(spec.Meters, keyOfMeter(series))
	}
	slices.Sort(request.Channels)
	request.Channels, spec.Meters, spec.Listed = slices.Compact(request.Channels), slices.Compact(spec.Meters), true
	return request
}
