package protocol

import (
	"cmp"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// Nested sorts the extents that all nodes have given, and returns the newest of each range that begins inside another's.
func Nested(all []Extent) (nested []Extent) {
	sortExtents(all)
	reached := keys.Everything.Start
	for i, e := range all {
		if (i == 0 || all[i-1].Span.Start != e.Span.Start) && e.Span.Start.Less(reached) {
			nested = append(nested, e)
		}
		if reached.Less(e.Span.End) {
			reached = e.Span.End
		}
	}
	return nested
}

// Gap is keys of which no voter that answered has a log.
type Gap struct {
	// Sponsor is the range before them or, if there is none, after them. It is zero if no range is left.
	Sponsor Extent
	Span    keys.Span
}

// Gaps returns the keys that none of the extents holds.
func Gaps(all []Extent) (gaps []Gap) {
	sortExtents(all)
	if len(all) == 0 {
		return []Gap{{Span: keys.Everything}}
	}
	var left Extent
	for i, e := range all {
		if i == 0 && e.Span.Start != keys.Everything.Start {
			gaps = append(gaps, Gap{e, keys.Span{Start: keys.Everything.Start, End: e.Span.Start}})
		} else if i > 0 && left.Span.End.Less(e.Span.Start) {
			gaps = append(gaps, Gap{left, keys.Span{Start: left.Span.End, End: e.Span.Start}})
		}
		if i == 0 || left.Span.End.Less(e.Span.End) {
			left = e
		}
	}
	if left.Span.End != keys.Everything.End {
		gaps = append(gaps, Gap{left, keys.Span{Start: left.Span.End, End: keys.Everything.End}})
	}
	return gaps
}

// Refounding returns the order that gives up the range at the start of a gap, whose last known route is given.
func (g Gap) Refounding(lost *cluster.Descriptor) Refounding {
	return Refounding{Sponsor: g.Sponsor, Span: g.Span.Intersect(lost.Span), Level: lost.Level, Epoch: cluster.RefoundEpoch(lost.Epoch)}
}

// sortExtents puts the newest of each range first.
func sortExtents(all []Extent) {
	slices.SortFunc(all, func(a, b Extent) int {
		return cmp.Or(a.Span.Start.Compare(b.Span.Start), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Changed, a.Changed))
	})
}
