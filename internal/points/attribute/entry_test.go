package attribute

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

func TestTheWidestRowIsStoredInKeysThatNodesAccept(t *testing.T) {
	row := Row{Meter: strings.Repeat("m", keys.MaxIDLength), From: time.Date(1700, 1, 1, 0, 0, 0, 0, time.UTC)}
	var names []string
	for i := range MaxNames {
		names, row.Values = append(names, fmt.Sprintf("a%0*d", 2+i%61, i)), append(row.Values, strings.Repeat("é=,", (MaxValueLength-2*i)/4))
	}
	if CheckNames(names) != nil || row.Check(names) != nil {
		t.Fatal(CheckNames(names), row.Check(names))
	}
	var stored []Entry
	for e := range row.Entries(names, 7, 1) {
		key := e.AppendKey(nil)
		name, err := keys.ParseSeries(key)
		if err != nil || keys.CheckSeries(key) != nil {
			t.Fatal(err, keys.CheckSeries(key))
		}
		stored = append(stored, EntryOf(name, e.Load, float64(e.Line)))
	}
	got := MeterOf(stored).Periods(declared.IDsUndeclared, names)
	if len(got) != 1 || got[0].Meter != row.Meter || got[0].From != row.From.UnixNano() || !slices.Equal(got[0].Values, row.Values) {
		t.Errorf("it comes back as %v", got)
	}
}
