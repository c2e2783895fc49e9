package params

import (
	"slices"
	"strings"
	"testing"
)

func TestJoinedListsOfMetersLoseNone(t *testing.T) {
	for _, text := range []string{"\ufeff1\r\n\ufeff2\r\n", "\ufeffmeter\n1\n\ufeffMeter\n2", "1\n\ufeff\n2"} {
		if meters, err := MeterLines(strings.NewReader(text)); err != nil || !slices.Equal(meters, []string{"1", "2"}) {
			t.Errorf("%q gives %q, %v", text, meters, err)
		}
	}
	if meters, err := MeterLines(strings.NewReader("\ufeff1\ufeff2\n")); err == nil || !strings.Contains(err.Error(), "byte-order mark") {
		t.Errorf("two ids on one line give %q, %v", meters, err)
	}
}
