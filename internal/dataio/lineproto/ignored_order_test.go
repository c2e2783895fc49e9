package lineproto

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestALineIsRefusedIfAnyEarlierOneHasOtherTagsAndAnotherValue(t *testing.T) {
	type line struct{ model, value int }
	rapid.Check(t, func(t *rapid.T) {
		var all, accepted strings.Builder
		var earlier []line
		for range rapid.IntRange(1, 8).Draw(t, "lines") {
			l := line{rapid.IntRange(0, 2).Draw(t, "model"), rapid.IntRange(0, 2).Draw(t, "value")}
			fmt.Fprintf(&all, "p,meter=1,model=%d w=%d 1\n", l.model, l.value)
			if !slices.ContainsFunc(earlier, func(e line) bool { return e.model != l.model && e.value != l.value }) {
				earlier = append(earlier, l)
				fmt.Fprintf(&accepted, "p,meter=1 w=%d 1\n", l.value)
			}
		}
		got, _ := parseIgnoring(all.String(), "model")
		if want, _ := parseAll("", accepted.String()); !slices.Equal(got, want) {
			t.Fatalf("%q gives %q, and not %q", all.String(), got, want)
		}
	})
}
