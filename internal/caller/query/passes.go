package query

import (
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

// A total is made in several passes, and each goes by the feeders that earlier ones found readings on. So it must be read again if those have left.
// A filing and a watch see to that for the feeders that are asked for. But a total by meter asks for none, and with unique ids a feeder's increase
// also rests on its meters' other feeders. Those are not known beforehand, so the marks come from the frames of the passes themselves.

// maxNoted bounds the meters that a search notes, in each of its lists. From there on, any move counts.
const maxNoted = 1 << 17

// passes has what a search has found.
type passes struct {
	// confirmed is set for such a total. Any other notes only marked.
	confirmed bool
	// feeders are those that are asked for, unless it is by meter.
	feeders keys.Spans
	// margins are the times whose readings are added up.
	margins stretch
	// searched are the marks of the first search. Readings on any other keys may have come after it.
	searched []changes.Mark
	// The next are of the last search. heeded has the encoded ids of the meters whose marks or exchanges depend on where it found their readings.
	// met has the starts of the keys that its first pass found, and known those of each meter's first look-up, with that of its entries.
	heeded, met, known notedSet
	// marked has the encoded ids of those for which it found an outage, an exchange or a slow series.
	marked notedSet
	// spread is set for an increase that has been given its exchanges on joined feeders.
	spread *spread
	// strayed says that the sum has met a meter on a feeder that its look-up lacked.
	strayed bool
}

type notedSet map[string]bool

func (s notedSet) add(key string) {
	if len(s) < maxNoted {
		s[key] = true
	}
}

func (s notedSet) mayHave(key string) bool { return s[key] || len(s) == maxNoted }

func (p *passes) beginSearch() {
	p.heeded, p.met, p.known, p.marked = notedSet{}, notedSet{}, notedSet{}, notedSet{}
}

func (p *passes) heed(series keys.Series) {
	if p.confirmed {
		p.heeded.add(meterOf(keyOfMeter(series)))
	}
}

func (p *passes) mark(series keys.Series) { p.marked.add(meterOf(keyOfMeter(series))) }

func (p *passes) meet(series keys.Series) {
	if p.confirmed {
		p.met.add(keyOfMeter(series))
	}
}

func (p *passes) lookUp(meters []string, feeders map[string][]string) {
	for i := 0; p != nil && p.confirmed && i < len(meters); i++ {
		id := string(keys.AppendID(nil, meters[i]))
		if len(feeders[meters[i]]) == 0 || p.known[directory.Start.Series+id] {
			continue
		}
		p.known.add(directory.Start.Series + id)
		for _, feeder := range feeders[meters[i]] {
			p.known.add(keys.Series{Feeder: feeder, Meter: meters[i]}.Key())
		}
	}
}

func (p *passes) noteSummed(span keys.Span) {
	if len(p.known) > 0 && keys.OneMeter(span) {
		pair := turns.PairOf(span.Start.Series)
		p.strayed = p.strayed || p.known.mayHave(directory.Start.Series+meterOf(pair)) && !p.known[pair]
	}
}

// A backlog may get its feeders for hours, and must not fail totals all that time. Each pass reads the empty feeder first, or follows it,
// so it misses no reading that goes to keys which it reads anyway.

func (p *passes) searchFollows(_ []string, from, to string) bool {
	return turns.Unnamed(from) && (p.met[to] || p.known[to])
}

// sumFollows is false if the meter has rows on another feeder, whose read may have ruled that one out.
func (p *passes) sumFollows(on []string, from, to string) bool {
	return turns.Unnamed(from) && !slices.ContainsFunc(on, func(key string) bool { return key != from && key != to && p.isAsked(key) && p.met.mayHave(key) })
}

func (p *passes) isAsked(key string) bool { return len(p.feeders.Near(keys.Under(key))) > 0 }

// searchWatched makes the search, and notes what confirmPasses needs.
func (s *source) searchWatched(request *read.Request) error {
	r, spec, unsearched := s.run, *request.Digest, *request
	p := new(passes)
	r.deletions, r.passes = r.host.Router().WatchDeletions(), p
	restsOnOthers := spec.Absences && spec.HasUniqueIDs() && !readsAll(&s.request)
	if p.confirmed = spec.JoinsFeeders() && (len(request.Meters) > 0 || restsOnOthers); p.confirmed {
		s.passes = p
	}
	p.beginSearch()
	defer func() { r.deletions.Opened = p.noteSummed }()
	err := s.search(request)
	if err == nil && s.fleet != nil && s.filing != nil && spec.Increase && r.deletions.Heard() {
		// A fleet follows refiled meters, but the search may have met one on neither feeder.
		_, err = s.filing.confirm()
	}
	if err != nil || !restsOnOthers {
		return err
	}
	p.feeders, p.searched = keys.Spans(request.Spans).Disjoint(), r.deletions.Marks()
	p.margins.from, p.margins.to = spec.Margins()
	if _, outside := p.feeders.Divide(spansOfMarks(p.searched)); !r.deletions.Heard() || len(outside) == 0 {
		return nil
	}
	// Readings may have left another feeder before that had its mark.
	*request = unsearched
	request.Digest = &spec
	p.beginSearch()
	return s.search(request)
}

// confirmPasses fails if readings have left a feeder between two passes, and are on another.
func (s *source) confirmPasses() error {
	p, r := s.passes, s.run
	if p == nil || !p.strayed && !r.deletions.Stirred() {
		return nil
	}
	marks, reach := r.deletions.Marks(), s.request.Reach()
	confirm := func(harmless func(on []string) bool, follows func(on []string, from, to string) bool) error {
		f := filing{run: r, within: reach, partial: s.request.Partial, marks: marks, first: p.searched, heedsUnnamed: true, lateMarks: true, harmless: harmless, follows: follows}
		down, err := f.confirm()
		s.doubted = append(s.doubted, down...)
		return err
	}
	if len(p.heeded) > 0 {
		if err := confirm(func(on []string) bool { return !p.heeded.mayHave(meterOf(on[0])) }, p.searchFollows); err != nil {
			return err
		}
	}
	if len(p.feeders) == 0 {
		return nil // a read by meter follows its readings
	}
	reach.From, reach.To = p.margins.from, p.margins.to
	return confirm(func(on []string) bool { return !slices.ContainsFunc(on, p.isAsked) }, p.sumFollows)
}

// mostReads gives a total by meter as many as a band that cannot be cut.
func (s *source) mostReads() int {
	if s.passes != nil && len(s.request.Meters) > 0 {
		return narrowestReads
	}
	return maxReads
}
