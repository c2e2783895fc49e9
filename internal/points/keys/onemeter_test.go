package keys

import "testing"

func TestOneMeter(t *testing.T) {
	meter, feeder := Meter("14", "8812"), Feeders("14", "14")
	inside := Key{Series: string(AppendSeries(nil, "14", "8812", "kw")), Time: 5}
	for span, want := range map[Span]bool{
		meter: true, Directory("8812"): true, {inside, meter.End}: true, {meter.Start, inside}: true,
		feeder: false, Everything: false, {inside, feeder.End}: false, {feeder.Start, meter.Start}: false,
	} {
		if OneMeter(span) != want {
			t.Errorf("%s: want %v", span, want)
		}
	}
}
