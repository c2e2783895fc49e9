package flow

import (
	"testing"
	"time"
)

func TestACrowdCallsAsOftenHoweverLargeItIs(t *testing.T) {
	const waveGap = 40 * time.Millisecond
	var crowd Crowd[int]
	crowd.SetRoom(1, 0.5)
	now := time.Second
	for _, c := range []struct{ clients, least, most int }{{20, 500, 500}, {70, 620, 630}, {200, 620, 630}, {5000, 5000, 5000}, {20, 500, 500}} {
		callAt, calls, checks := make([]time.Duration, c.clients), 0, 0
		for range 3 {
			calls, checks = 0, 0
			for end := now + time.Second; now < end; now += time.Millisecond {
				for i, at := range callAt {
					if at <= now {
						pause, _ := crowd.Join(now, i)
						callAt[i], calls = now+max(pause, waveGap), calls+1
					}
				}
				if crowd.ReleaseAt() <= now && len(crowd.Release(now)) > 0 {
					checks++
				}
			}
		}
		if calls < c.least || calls > c.most || checks > 32 {
			t.Errorf("%d clients make %d calls and %d checks a second", c.clients, calls, checks)
		}
	}
}
