package client

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestTimeInTheWrongUnitIsRefused(t *testing.T) {
	at := time.Unix(1767225600, 0)
	for stamp, want := range map[int64]string{
		at.Unix(): "like seconds", at.UnixMilli(): "like milliseconds", at.UnixMicro(): "like microseconds",
		time.Time{}.UnixNano(): "never set", at.UnixNano(): "", 0: "", -at.UnixNano(): "",
	} {
		var b Batch
		for _, err := range []error{b.Add(Point{Meter: "1", Time: stamp}), b.AddBytes(nil, []byte("1"), nil, stamp, 0)} {
			if want == "" && err != nil || want != "" && (!errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), want) || b.Len() > 0) {
				t.Errorf("time %d: %v, want %q", stamp, err, want)
			}
		}
		if err := (&Batch{TrustTimes: true}).Add(Point{Meter: "1", Time: stamp}); err != nil {
			t.Errorf("time %d, trusted: %v", stamp, err)
		}
	}
}
