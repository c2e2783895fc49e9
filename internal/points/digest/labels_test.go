package digest

import (
	"fmt"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

func TestAKeeperAddsUpLabelledMetersAndHandsOverThoseThatDidNotFitTheCall(t *testing.T) {
	key := func(meter int, channel string) string {
		return keys.Series{Feeder: "1", Meter: fmt.Sprint(meter), Channel: channel}.Key()
	}
	var labels Labels
	for n := range labelsPerCall + 1 {
		labels.Meters, labels.Numbers = append(labels.Meters, key(2*n, "")), append(labels.Numbers, uint32(n%2))
	}
	whole := &Spec{Kind: Totals, Buckets: Buckets{Seconds: 60, Zone: []Shift{{}}}, Window: Window{0, 60e9, keys.MaxTime}}
	_ = whole.Labels.Set(format.V6{}, labels)
	span := keys.Feeders("1", "1")
	b := NewBuilder(whole.Within(span), keys.All(span))
	defer b.Close()
	b.Begin(span.Start)
	for _, meter := range []int{0, 1, 2, 4, 2 * labelsPerCall} {
		value := float64(meter + 1)
		r := run.Run{Series: []byte(key(meter, "kw")), First: 0, Last: 60e9, Times: []int64{0, 30e9, 60e9}, Values: []float64{value, value, value}}
		if skipTo, err := b.Add(&r); err != nil || (skipTo != nil) != (meter == 1) {
			t.Fatalf("meter %d gives %q, %v", meter, skipTo, err)
		}
	}
	body, err := b.End(span.End)
	var got string
	for r := NewReader(body); r.Next(); {
		if name, isTotal := r.Total(); isTotal {
			got += fmt.Sprintf("%s: %v; ", name.Channel, r.AppendLoads(nil)[0].Sum)
		} else {
			got += "a part; "
		}
	}
	if err != nil || got != "a part; 0 kw: 6; 1 kw: 3; " {
		t.Errorf("the frame has %s%v", got, err)
	}
}
