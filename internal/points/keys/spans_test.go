package keys

import (
	"slices"
	"testing"
)

func TestNearFindsJustTheSpansThatOverlap(t *testing.T) {
	ids := []string{"1", "2", "3", "4", "5", "6", "7", "8", "9"}
	spans := Spans{Feeders("7", "8"), Feeders("2", "3"), Feeders("5", "5"), Feeders("3", "4")}.Disjoint()
	for i, first := range ids {
		for _, last := range ids[i:] {
			span := Feeders(first, last)
			want := slices.DeleteFunc(slices.Clone(spans), func(own Span) bool { return !own.Overlaps(span) })
			if got := spans.Near(span); !slices.Equal(got, want) {
				t.Errorf("near %s are %v, not %v", span, got, want)
			}
		}
	}
}
