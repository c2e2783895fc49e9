package backup

import (
	"cmp"
	"maps"
	"slices"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

// Movers has the named feeders of meters that may have been on several.
type Movers map[string][]string

var noTimes = turns.Times{From: keys.MaxTime, To: keys.MinTime}

func (m Movers) keysOf(meters []string) (pairs keys.Spans) {
	for _, meter := range meters {
		for _, feeder := range m[meter] {
			pairs = append(pairs, keys.Meter(feeder, meter))
		}
	}
	slices.SortFunc(pairs, func(a, b keys.Span) int { return a.Start.Compare(b.Start) })
	return pairs
}

// inOrder puts meters of the same feeders together, since they share their pieces.
func (m Movers) inOrder(meters map[string]turns.Times) []string {
	return slices.SortedFunc(maps.Keys(meters), func(a, b string) int {
		return cmp.Or(slices.CompareFunc(m[a], m[b], keys.CompareIDs), keys.CompareIDs(a, b))
	})
}

// piecesOf picks those that may have some meters' readings of their given times.
func (m Movers) piecesOf(meters []string, each map[string]turns.Times) func(span keys.Span, from, to int64) bool {
	pairs, times := m.keysOf(meters), noTimes
	for _, meter := range meters {
		times = times.Hull(each[meter])
	}
	return func(span keys.Span, from, to int64) bool {
		return from < times.To && times.From < to && len(pairs.Near(span)) > 0
	}
}

// timesOf bounds the times at which some selections meet each of the pairs that keysOf has made.
func timesOf(pairs keys.Spans, selections []keys.Selection) map[keys.Series]turns.Times {
	times := map[keys.Series]turns.Times{}
	for _, s := range selections {
		for _, pair := range pairs.Near(s.Span) {
			name, _ := keys.ParseSeries(pair.Start.Series)
			times[name] = cmp.Or(times[name], noTimes).Hull(turns.Times{From: s.From, To: s.To})
		}
	}
	return times
}
