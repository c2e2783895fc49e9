package query

import (
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
)

// The parts of a bucket that several sweeps give of an id are joined as one meter's. If it has namesakes then, nothing says which part goes with which.
// The sum is right all the same, but the count and the extremes are a guess.

// noteMixed takes a meter's own labels.
func (t *tally) noteMixed(m *located, own map[uint32]uint32) {
	if t.of.facts.IDs != declared.IDsUndeclared || len(m.feeders) < 2 {
		return
	}
	for _, label := range own {
		meaning, feeders := &t.meanings[label], 0
		for _, stays := range m.stays {
			if slices.ContainsFunc(stays, func(s stay) bool { return slices.Equal(s.values, meaning.values) }) {
				feeders++
			}
		}
		if feeders > 1 || !m.isDivided() {
			meaning.mixes = m.meter
		}
	}
}

// joinedIn returns the starts of the buckets of which a series that may be mixed has several parts. One that spans its bucket is joined to none.
func (t *tally) joinedIn(series labelledSeries) (starts []int64) {
	if t.meanings[series.label].mixes == "" {
		return nil
	}
	parts := map[int64]int{}
	for _, p := range t.parts[series] {
		if p.Covered() == 1 {
			continue
		}
		if parts[p.Start]++; parts[p.Start] == 2 {
			starts = append(starts, p.Start)
		}
	}
	return starts
}

// mixed returns the ascending meters that have such buckets, and times that cover those.
func (t *tally) mixed() (meters []string, times stretch) {
	window, buckets := t.of.window(), &t.of.answer.source.request.Digest.Buckets
	for series := range t.parts {
		for _, start := range t.joinedIn(series) {
			_, end := buckets.Around(start)
			meters, times = append(meters, t.meanings[series.label].mixes), times.hull(stretch{max(start, window.from), min(end, window.to)})
		}
	}
	return union(meters), times
}

// noteNamesakes takes a run of an id's loads on all the feeders that are asked for.
func (t *tally) noteNamesakes(d *read.Digested) {
	for i := range d.Loads {
		if l := &d.Loads[i]; l.Meters() > 1 {
			t.namesakes[settle.Reading{Meter: d.Meter, Channel: d.Channel, Time: l.Start}] = true
		}
	}
}

func (t *tally) guessedIn(series labelledSeries) map[int64]bool {
	guessed := map[int64]bool{}
	for _, start := range t.joinedIn(series) {
		guessed[start] = t.namesakes[settle.Reading{Meter: t.meanings[series.label].mixes, Channel: series.Channel, Time: start}]
	}
	return guessed
}
