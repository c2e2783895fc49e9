package keys

import (
	"slices"
)

// The two spaces that clients write.
var (
	DirectorySpace = Space(SpaceDirectory)
	PointSpace     = Space(SpacePoints)
)

// Union returns the same keys as ascending, disjoint spans.
func Union(spans []Span) []Span {
	spans = slices.Clone(spans)
	slices.SortFunc(spans, func(a, b Span) int { return a.Start.Compare(b.Start) })
	merged := spans[:0]
	for _, span := range spans {
		if n := len(merged); n == 0 || merged[n-1].End.Less(span.Start) {
			merged = append(merged, span)
		} else if merged[n-1].End.Less(span.End) {
			merged[n-1].End = span.End
		}
	}
	return merged
}
