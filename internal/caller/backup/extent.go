package backup

import (
	"slices"

	"meterline/internal/points/keys"
)

// MaxExtents bounds the extents of a part, and of a restore.
const MaxExtents = 128

// Extent bounds some of a backup's points, so that a restore can mark them before it has read any.
type Extent struct {
	// Points is whole feeders, and Meters the directory's keys from their first meter to their last.
	Points Span `json:"points"`
	Meters Span `json:"meters"`
	// The times are From <= t < To.
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

func (e Extent) hull(other Extent) Extent {
	return Extent{
		Points: Span(keys.Span(e.Points).Hull(keys.Span(other.Points))), Meters: Span(keys.Span(e.Meters).Hull(keys.Span(other.Meters))),
		From: min(e.From, other.From), To: max(e.To, other.To),
	}
}

// Extents returns bounds of a backup's points. Early backups recorded none, so theirs may be anywhere.
func (m *Manifest) Extents() (extents []Extent, recorded bool) {
	for _, p := range m.Parts {
		if p.Points > 0 && len(p.Holds) == 0 {
			return []Extent{{Points: Span(allPoints), Meters: Span(keys.Space(keys.SpaceDirectory)), From: keys.MinTime, To: keys.MaxTime}}, false
		}
		extents = append(extents, p.Holds...)
	}
	return extents, true
}

// Join returns extents in key order that cover the given ones. It joins neighbours as far as MaxExtents requires.
func Join(extents []Extent) []Extent {
	var apart, joined []Extent
	for _, e := range slices.SortedFunc(slices.Values(extents), func(a, b Extent) int { return a.Points.Start.Compare(b.Points.Start) }) {
		if last := len(apart) - 1; last >= 0 && keys.Span(apart[last].Points).Overlaps(keys.Span(e.Points)) {
			apart[last] = apart[last].hull(e)
		} else {
			apart = append(apart, e)
		}
	}
	for group := range slices.Chunk(apart, max(1, (len(apart)+MaxExtents-1)/MaxExtents)) {
		all := group[0]
		for _, e := range group[1:] {
			all = all.hull(e)
		}
		joined = append(joined, all)
	}
	return joined
}

// tally sums up the points that have been read.
type tally struct {
	points  int64
	extents []Extent
}

// add takes ascending times of a well-formed series.
func (t *tally) add(series []byte, times []int64) {
	e := Extent{
		Points: Span(keys.Under(string(keys.FirstID(series)))), Meters: Span(keys.Under(string(keys.FirstID(keys.AppendDirectoryEntry(nil, series))))),
		From: times[0], To: times[len(times)-1] + 1,
	}
	t.points += int64(len(times))
	if last := len(t.extents) - 1; last >= 0 && t.extents[last].Points == e.Points {
		t.extents[last] = t.extents[last].hull(e)
	} else {
		t.extents = append(t.extents, e)
	}
}

func (t *tally) merge(other tally) {
	t.points, t.extents = t.points+other.points, append(t.extents, other.extents...)
}
