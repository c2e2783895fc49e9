package keys

import (
	"strings"
	"testing"
)

func TestIDsAreListedOnlyIfNoOtherCanLieBetween(t *testing.T) {
	for span, want := range map[string]string{"a a": "a", "14 17": "14 15 16 17", "008 010": "008 009 010", "14 18": "", "9 10": "", "a1 a2": "", "17 14": ""} {
		first, last, _ := strings.Cut(span, " ")
		if got := strings.Join(IDsThrough(first, last, 4), " "); got != want {
			t.Errorf("%s: got %q, want %q", span, got, want)
		}
	}
}
