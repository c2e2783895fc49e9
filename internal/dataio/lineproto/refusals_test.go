package lineproto

import (
	"errors"
	"math"
	"strings"
	"testing"
)

func TestACutStringCostsOnlyItsOwnLine(t *testing.T) {
	for _, last := range []string{`p,meter=1 a=2,s=" 12.5" 5`, `p,meter=1 a=2,s=",x" 5`} {
		points, refused := parseAll("", "p,meter=1 a=1,s=\" 12\np,meter=2 a=1 5\np,meter=3 a=1 5\n"+last+"\n")
		if len(points) != 3 || !strings.HasPrefix(refused, "line 1: ") || !strings.Contains(refused, "line 4: ") {
			t.Errorf("%q, %s", points, refused)
		}
	}
	if _, refused := parseAll("", "p,meter=1 s=\"\np,meter=2 a=1 5\np,meter=1 s=\"\n"); !strings.Contains(refused, "to line 3") {
		t.Errorf("a string that takes in other lines does not say so: %s", refused)
	}
}

// picky refuses the channels that end in "x".
type picky struct{ recorder }

func (p *picky) AddBytes(feeder, meter, channel []byte, at int64, value float64) error {
	if strings.HasSuffix(string(channel), "x") {
		return errors.New(string(channel) + " is refused")
	}
	return p.recorder.AddBytes(feeder, meter, channel, at, value)
}

func TestAPointThatTheSinkRefusesCostsNoOtherField(t *testing.T) {
	const text = "p,meter=1 ax=1,b=2,cx=3,d=4 5\n"
	var sink picky
	p := newParser("")
	p.Parse([]byte(strings.Repeat(text, 50)), true, &sink, math.MaxInt)
	if len(sink.recorder) != 100 || p.Points != 100 || p.Refused.Count != 50 {
		t.Errorf("%d points are saved, %d counted, and %d lines refused", len(sink.recorder), p.Points, p.Refused.Count)
	}
	for _, refusal := range p.Refused.First {
		if !strings.Contains(refusal.Reason, "p.ax") || !strings.Contains(refusal.Reason, "p.cx") {
			t.Fatal(refusal)
		}
	}
}

func TestTimesEndWithTheDocumentedYears(t *testing.T) {
	for stamp, want := range map[string]int{"9214646399999999999": 1, "9214646400000000000": 0, "-9214560000000000000": 1, "-9214560000000000001": 0} {
		if points, refused := parseAll("", "p,meter=1 a=1 "+stamp); len(points) != want {
			t.Errorf("%s: %q, %s", stamp, points, refused)
		}
	}
}
