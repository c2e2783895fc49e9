package keys

import (
	"cmp"
	"slices"
	"strings"
	"testing"
)

func TestABoundsNamesPartSeriesAsItDoes(t *testing.T) {
	ids := []string{"", "0", "8", "9", "00", "19", "20", "099", strings.Repeat("9", 19), strings.Repeat("9", MaxIDLength), "\x01", "a", "a\x01", "ab", "9a"}
	var all []Series
	bounds := []string{Everything.Start.Series, Everything.End.Series, Space(SpacePoints).Start.Series, Space(SpacePoints).End.Series}
	for _, feeder := range ids {
		for _, meter := range ids[1:] {
			for _, channel := range []string{"", "kw", "kw\x01", "kwh"} {
				s := Series{feeder, meter, channel}
				all = append(all, s)
				for _, span := range []Span{s.Span(), Meter(feeder, meter), Feeders(feeder, feeder)} {
					bounds = append(bounds, span.Start.Series, span.End.Series)
				}
				bounds = append(bounds, Series{feeder, meter, "\x00" + channel}.Key())
			}
		}
	}
	slices.Sort(bounds)
	for _, bound := range slices.Compact(bounds) {
		names, closed := Bound(bound)
		for _, s := range all {
			order := cmp.Or(CompareIDs(s.Feeder, names.Feeder), CompareIDs(s.Meter, names.Meter), cmp.Compare(s.Channel, names.Channel))
			if (!closed || order < 0) != (s.Key() < bound) {
				t.Fatalf("%q is named %q, which has %q on its other side", bound, names, s)
			}
		}
	}
}
