package settle

import (
	"slices"
	"strings"
	"testing"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// Feeder 8 has an exchange at 100, and readings at 10, 90, 110 and 190.
func TestAnExchangeGoesToTheFeedersOfTheReadingsNextToIt(t *testing.T) {
	for _, c := range []struct {
		seven, nine int64
		deleted     *turns.Times
		want        string
	}{
		{5, 195, &turns.Times{From: 50, To: 150}, ""}, {90, 195, &turns.Times{From: 50, To: 150}, "7"},
		{5, 195, nil, "79"}, {5, 6, nil, ""}, {90, 5, nil, "7"}, {195, 110, nil, "9"},
	} {
		p := Parting{Before: declared.IDsUnique, After: declared.IDsUnique, Gone: keys.Spans{keys.Feeders("8", "8")}, deleted: c.deleted}
		p.AddExchanges(keys.Series{Feeder: "8", Meter: "m", Channel: keys.ExchangeChannel("kwh")}, []int64{100, 101}, []float64{1, 2})
		for feeder, times := range map[string][]int64{"7": {c.seven}, "8": {10, 90, 110, 190}, "9": {c.nine}} {
			p.AddReadings(keys.Series{Feeder: feeder, Meter: "m", Channel: "kwh"}, times)
		}
		var heirs []string
		for _, e := range p.Due() {
			heirs = append(heirs, e.Feeder)
		}
		if slices.Sort(heirs); strings.Join(heirs, "") != c.want {
			t.Errorf("%+v: it goes to %v", c, heirs)
		}
	}
}

func TestADeletesBoundsAreNoReadings(t *testing.T) {
	p := Parting{Before: declared.IDsUnique, After: declared.IDsUnique, Gone: keys.Spans{keys.Feeders("8", "8")}, deleted: &turns.Times{From: 50, To: 150}}
	p.AddExchanges(keys.Series{Feeder: "8", Meter: "m", Channel: keys.ExchangeChannel("kwh")}, []int64{100, 101}, []float64{1, 2})
	for feeder, times := range map[string][]int64{"7": {5}, "8": {90, 110}, "9": {195}} {
		p.AddReadings(keys.Series{Feeder: feeder, Meter: "m", Channel: "kwh"}, times)
	}
	if due := p.Due(); len(due) != 2 {
		t.Errorf("the step from feeder 7 to 9 gets %v", due)
	}
}

// Feeders 6 and 8 each have the exchange and the readings next to it. The write is what makes a delete of the other look again.
func TestADeleteWritesTheCopyThatItCountsOn(t *testing.T) {
	for gone, other := range map[string]string{"6": "8", "8": "6"} {
		p := Parting{Before: declared.IDsUnique, After: declared.IDsUnique, Gone: keys.Spans{keys.Feeders(gone, gone)}, deleted: &turns.Times{From: keys.MinTime, To: keys.MaxTime}}
		for _, feeder := range []string{"6", "8"} {
			p.AddExchanges(keys.Series{Feeder: feeder, Meter: "m", Channel: keys.ExchangeChannel("kwh")}, []int64{100, 101}, []float64{1, 2})
		}
		for feeder, times := range map[string][]int64{"6": {90, 110}, "7": {5}, "8": {90, 110}, "9": {195}} {
			p.AddReadings(keys.Series{Feeder: feeder, Meter: "m", Channel: "kwh"}, times)
		}
		if due := p.Due(); len(due) != 1 || due[0].Feeder != other || due[0].Final != 1 || due[0].Initial != 2 {
			t.Errorf("a delete of feeder %s writes %v", gone, due)
		}
	}
}
