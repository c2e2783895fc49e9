package query

import (
	"meterline/internal/caller/read"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
	"slices"
)

// A total is made in several passes, and each goes by the feeders that earlier ones found readings on. So it is suspect if those have left.
// A filing sees to that for the feeders that are asked for. But a total by meter asks for none, and with unique ids a feeder's increase
// also rests on its meters' other feeders. Those are not known beforehand, so the marks come from the frames of the passes themselves.

// maxNoted bounds the keys that a search notes. From there on, any meter may have strayed.
const maxNoted = 1 << 17

// passes has what a search has found.
type passes struct {
	// confirmed is set for such a total.
	confirmed bool
	// known has the starts of the keys of each meter's first look-up, with that of its entries.
	known map[string]bool
	// strayed says that the sum has met a meter on a feeder that its look-up lacked.
	strayed bool
}

func (p *passes) lookUp(meters []string, feeders map[string][]string) {
	for i := 0; p != nil && p.confirmed && i < len(meters) && len(p.known) < maxNoted; i++ {
		entries := directory.Start.Series + string(keys.AppendID(nil, meters[i]))
		if len(feeders[meters[i]]) == 0 || p.known[entries] {
			continue
		}
		p.known[entries] = true
		for _, feeder := range feeders[meters[i]] {
			p.known[keys.Series{Feeder: feeder, Meter: meters[i]}.Key()] = true
		}
	}
}

func (p *passes) noteSummed(span keys.Span) {
	if len(p.known) > 0 && keys.OneMeter(span) {
		pair := turns.PairOf(span.Start.Series)
		p.strayed = p.strayed || (p.known[directory.Start.Series+meterOf(pair)] || len(p.known) >= maxNoted) && !p.known[pair]
	}
}

// searchWatched makes the search, and notes what the check needs.
func (s *source) searchWatched(request *read.Request) error {
	r, spec, unsearched := s.run, *request.Digest, *request
	p := &passes{known: map[string]bool{}}
	r.deletions, r.passes = r.host.Router().WatchDeletions(), p
	restsOnOthers := r.pins == nil && spec.Absences && spec.HasUniqueIDs() && !readsAll(&s.request)
	if p.confirmed = r.pins == nil && spec.JoinsFeeders() && (len(request.Meters) > 0 || restsOnOthers); p.confirmed {
		s.passes = p
	}
	defer func() { r.deletions.Opened = p.noteSummed }()
	if err := s.searchHeedingGaps(request); err != nil || !restsOnOthers {
		return err
	}
	if _, outside := keys.Spans(request.Spans).Disjoint().Divide(spansOfMarks(r.deletions.Marks())); !r.deletions.Heard() || len(outside) == 0 || p.areSpared(s) {
		return nil
	}
	// Readings may have left another feeder before that had its mark.
	*request = unsearched
	request.Digest, p.known = &spec, map[string]bool{}
	return s.searchHeedingGaps(request)
}

// areSpared reports whether the deletions that were news to a search took nothing of the meters that it looked up.
func (p *passes) areSpared(s *source) bool {
	news := filing{run: s.run, within: s.request.Reach(), partial: true, marks: s.run.deletions.News()}
	// No range remembers all its deletions.
	if len(p.known) >= maxNoted || slices.ContainsFunc(news.marks, func(mark changes.Mark) bool { return mark.Index == 0 }) {
		return false
	}
	var met keys.Spans
	for key := range p.known {
		met = append(met, keys.Under(key))
	}
	met = met.Disjoint()
	c, err := news.since()
	return err == nil && len(c.down) == 0 && !slices.ContainsFunc(c.removed, func(gone keys.Selection) bool { return len(met.Near(gone.Span)) > 0 })
}

// filing returns nil unless the frames show that readings may have left a feeder between two passes.
func (p *passes) filing(s *source) *filing {
	if p == nil || !p.strayed && !s.run.deletions.Stirred() {
		return nil
	}
	return &filing{run: s.run, within: s.request.Reach(), partial: s.request.Partial, marks: s.run.deletions.Marks()}
}
