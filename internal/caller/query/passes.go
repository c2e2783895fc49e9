package query

import (
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/keys"
)

// A total is made in several passes, and each goes by the feeders that earlier ones found readings on. So it must be read again if those have left.
// A filing and a watch see to that for the feeders that are asked for. But a total by meter asks for none, and with unique ids a feeder's increase
// also rests on its meters' other feeders. Those are not known beforehand, so the marks come from the frames of the passes themselves.

// maxHeeded bounds the meters that a search notes. From there on, all count.
const maxHeeded = 1 << 14

// passes is set for such a total.
type passes struct {
	// feeders are those that are asked for, unless it is by meter.
	feeders keys.Spans
	// margins are the times whose readings are added up.
	margins stretch
	// searched are the marks of the first search. Readings on any other keys may have come after it.
	searched []changes.Mark
}

// heed notes a meter whose marks or exchanges depend on where the search has found its readings.
func (r *run) heed(series keys.Series) {
	if r.heeded != nil && len(r.heeded) < maxHeeded {
		r.heeded[string(keys.AppendID(nil, series.Meter))] = true
	}
}

// searchWatched makes the search, and notes what confirmPasses needs.
func (s *source) searchWatched(request *route.Request) error {
	r, spec, unsearched := s.run, *request.Digest, *request
	r.deletions, r.heeded = r.host.Router().WatchDeletions(), nil
	byFeeder := len(request.Meters) == 0
	if !spec.JoinsFeeders() || byFeeder && (!spec.Absences || !spec.HasUniqueIDs() || readsAll(&s.request)) {
		return s.search(request)
	}
	s.passes, r.heeded = new(passes), map[string]bool{}
	if err := s.search(request); err != nil || !byFeeder {
		return err
	}
	s.passes.feeders, s.passes.searched = keys.Spans(request.Spans).Disjoint(), r.deletions.Marks()
	s.passes.margins.from, s.passes.margins.to = spec.Margins()
	_, outside := s.passes.feeders.Divide(spansOfMarks(s.passes.searched))
	if !r.deletions.Heard() || len(outside) == 0 {
		return nil
	}
	// Readings may have left another feeder before that had its mark.
	*request = unsearched
	request.Digest = &spec
	return s.search(request)
}

// confirmPasses fails if readings have left a feeder between two passes, and are on another.
func (s *source) confirmPasses() error {
	p, r := s.passes, s.run
	if p == nil || !r.deletions.Stirred() {
		return nil
	}
	marks, reach := r.deletions.Marks(), s.request.Reach()
	confirm := func(harmless func(on []string) bool) error {
		f := filing{run: r, within: reach, partial: s.request.Partial, marks: marks, first: p.searched, heedsUnnamed: true, lateMarks: true, harmless: harmless}
		down, err := f.confirm()
		s.doubted = append(s.doubted, down...)
		return err
	}
	if len(r.heeded) > 0 {
		if err := confirm(func(on []string) bool { return len(r.heeded) < maxHeeded && !r.heeded[meterOf(on[0])] }); err != nil {
			return err
		}
	}
	if len(p.feeders) == 0 {
		return nil // a read by meter follows its readings
	}
	reach.From, reach.To = p.margins.from, p.margins.to
	return confirm(func(on []string) bool {
		return !slices.ContainsFunc(on, func(key string) bool { return len(p.feeders.Near(keys.Under(key))) > 0 })
	})
}

// mostReads gives a total by meter as many as a band that cannot be cut.
func (s *source) mostReads() int {
	if s.passes != nil && len(s.request.Meters) > 0 {
		return narrowestReads
	}
	return maxReads
}
