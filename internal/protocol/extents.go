package protocol

import (
	"cmp"
	"slices"

	"meterline/internal/keys"
)

// Nested sorts the extents that all nodes have given, and returns the newest of each range that begins inside another's.
func Nested(all []Extent) (nested []Extent) {
	slices.SortFunc(all, func(a, b Extent) int {
		return cmp.Or(a.Span.Start.Compare(b.Span.Start), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Changed, a.Changed))
	})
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
