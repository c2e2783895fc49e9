package cluster

import (
	"fmt"
	"slices"
	"testing"
)

func TestTiesCountSharedRanges(t *testing.T) {
	ties := TiesTo(slices.Concat([]string{"b", "a", "b"}, slices.Repeat([]string{"c"}, 300)))
	for name, want := range map[string]int{"a": 1, "b": 2, "c": 255, "d": 0} {
		if got := ties.Shared(name); got != want {
			t.Errorf("%s: %d shared, want %d", name, got, want)
		}
	}
	if ties.Len() != 3 || ties[:4].Shared("d") != 0 {
		t.Errorf("%d partners, or a cut list was misread", ties.Len())
	}
}

func TestTiesAreBounded(t *testing.T) {
	var names []string
	for i := range 3000 {
		names = append(names, fmt.Sprint("127.0.0.1:", 8000+i))
	}
	if got := TiesTo(names).Len(); got != maxTies {
		t.Errorf("%d partners, want %d", got, maxTies)
	}
}
