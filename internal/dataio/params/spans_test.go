package params

import (
	"slices"
	"strings"
	"testing"

	"meterline/client"
	"meterline/internal/points/keys"
)

func TestASpanOfNumberedNamesTakesNoOtherNumbers(t *testing.T) {
	all := strings.Fields("1 F F0 F1 F1-a F1a F2 F2b F3 F3a F9 F10 F10a F19 F19a F20 F25 F26 F30 F100 F199 F007 F099 F0070 G1")
	for span, want := range map[string]string{
		"F1..F3":     "F1 F1-a F1a F2 F2b F3",
		"F10..F25":   "F10 F10a F19 F19a F20 F25",
		"F007..F100": "F100 F007 F099",
		"F2..F2":     "F2",
		"F1a..F1c":   "F1a",
		"F1-a..F1-c": "F1-a",
		"1..F":       "1 F",
		"1..F1":      "1 F F0 F1 F007 F099 F0070",
		"G..H":       "G1",
	} {
		spans, err := Feeders(span)
		got := slices.DeleteFunc(slices.Clone(all), func(id string) bool {
			return !slices.ContainsFunc(spans, func(s client.FeederSpan) bool {
				return keys.CompareIDs(s.First, id) <= 0 && keys.CompareIDs(id, s.Last) <= 0
			})
		})
		if err != nil || strings.Join(got, " ") != want {
			t.Errorf("%s selects %v, %v", span, got, err)
		}
	}
	for _, list := range []string{"F00000..F99999", "F100000000000000000000..F900000000000000000000", strings.Repeat("F1000..F5999,", 3) + "F1"} {
		if _, err := Feeders(list); err == nil || !strings.Contains(err.Error(), "in parts") {
			t.Errorf("%s gives %v", list, err)
		}
	}
}

func TestASpanWithTextAfterItsNumberTakesNoOtherNumbers(t *testing.T) {
	for _, span := range strings.Fields(`F1-1..F3-1 F1a..F3a 1a..3a 1..3a F1..F3a F1a..F3 F..F3 F1..F1a F1..F1-3 F5..FZ F9..G1 A1..B3 ""..F3 F01-A..F03-A`) {
		if spans, err := Feeders(span); err == nil || !strings.Contains(err.Error(), "sort as text") {
			t.Errorf("%s gives %v and %v", span, spans, err)
		}
	}
}
