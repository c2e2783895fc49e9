package query

import (
	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

var directory = keys.Space(keys.SpaceDirectory)

// lookUp is a search that a query depends on. It passes over marks of loss, and notes their keys.
type lookUp struct {
	run  *run
	lost keys.Spans
}

func (l *lookUp) feedersOfMeters(meters []string) (map[string][]string, error) {
	defer l.run.heedsOwnGaps()() // as an error
	directory := settle.LookUp{Reader: l.run}
	feeders, err := directory.FeedersOfMeters(meters)
	l.run.passes.lookUp(meters, feeders)
	l.lost = append(l.lost, directory.Lost...).Disjoint()
	return feeders, err
}

// stretch is the times from <= t < to. It may be empty.
type stretch struct{ from, to int64 }

func (a stretch) empty() bool { return a.from >= a.to }

func (a stretch) overlaps(b stretch) bool { return max(a.from, b.from) < min(a.to, b.to) }

func (a stretch) hull(b stretch) stretch {
	if a.empty() {
		return b
	} else if b.empty() {
		return a
	}
	return stretch{min(a.from, b.from), max(a.to, b.to)}
}

// MetersPerLook is how many a search holds at a time.
const MetersPerLook = 4096

func merges(r *read.Request) bool {
	return r.Digest.JoinsFeeders() && (len(r.Meters) > 0 || r.Digest.Group == digest.AllTogether)
}

func readsAll(r *read.Request) bool {
	return len(r.Meters) == 0 && len(r.Spans) == 1 && r.Spans[0] == keys.Space(keys.SpacePoints)
}

func takesIn(r *read.Request, feeder string) bool {
	return keys.Spans(r.Spans).Overlaps(keys.Feeders(feeder, feeder))
}

func extendRuns(runs []keys.Span, next keys.Span, joins bool) []keys.Span {
	if !joins {
		return append(runs, next)
	}
	runs[len(runs)-1].End = next.End
	return runs
}
