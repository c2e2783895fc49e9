package balance

import (
	"testing"

	"meterline/internal/points/keys"
)

func TestCutsLeaveMetersAndSeriesWhole(t *testing.T) {
	series := keys.Series{Feeder: "7", Meter: "42", Channel: "power"}.Key()
	inside, meter := keys.Key{Series: series, Time: 5}, keys.Meter("7", "42")
	alone := keys.Span{Start: keys.First(series), End: keys.First(series + "\x00")}
	for what, c := range map[string]struct {
		move func(keys.Key, keys.Span, bool) (keys.Key, bool)
		span keys.Span
		want keys.Key
	}{
		"before a meter":  {betweenMeters, keys.Everything, meter.Start},
		"after a meter":   {betweenMeters, keys.Span{Start: meter.Start, End: keys.Everything.End}, meter.End},
		"a lone meter":    {betweenMeters, meter, keys.Key{}},
		"before a series": {betweenSeries, meter, alone.Start},
		"after a series":  {betweenSeries, keys.Span{Start: alone.Start, End: meter.End}, alone.End},
		"a lone series":   {betweenSeries, alone, keys.Key{}},
	} {
		if got, ok := c.move(inside, c.span, true); got != c.want || ok != (c.want != keys.Key{}) {
			t.Errorf("%s: got %v, %t; want %v", what, got, ok, c.want)
		}
	}
}
