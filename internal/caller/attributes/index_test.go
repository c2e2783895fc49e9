package attributes

import (
	"testing"
	"time"

	"meterline/internal/points/keys"
)

func TestTheIndexGivesBackEveryKindOfID(t *testing.T) {
	for _, meter := range []string{common, "0", "007", "8812", "M10", "M010", "a1b", "999999999999", "0000000000001", "1234567890123456789012345", "Zähler 9"} {
		series, at := appendIndexKey(nil, "1", meter)
		_, stem, channel, _ := keys.Cut(string(series))
		if got := indexedMeter(string(keys.AppendIDText(nil, stem)), channel, at); got != meter || keys.CheckSeries(series) != nil || at >= int64(time.Hour) {
			t.Errorf("%q comes back as %q, from %q at %d", meter, got, series, at)
		}
	}
}
