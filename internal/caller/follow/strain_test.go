package follow

import (
	"testing"
	"time"
)

// Queries come each 100 µs for 30 s, and are served in turn. It returns the last half's refusals and longest wait.
func runStrained(cost func(now time.Duration) time.Duration) (refused float64, longest time.Duration) {
	const gap, length = 100 * time.Microsecond, 30 * time.Second
	type query struct{ came, begins time.Duration }
	var s strain
	var line []query
	var freeAt time.Duration
	for now := gap; now < length; now += gap {
		for ; len(line) > 0 && line[0].begins <= now; line = line[1:] {
			if s.note(line[0].begins - line[0].came); now > length/2 {
				longest = max(longest, line[0].begins-line[0].came)
			}
		}
		if !s.refuses(now) {
			line = append(line, query{now, max(now, freeAt)})
			freeAt = max(now, freeAt) + cost(now)
		} else if now > length/2 {
			refused += float64(gap) / float64(length/2)
		}
	}
	return refused, longest
}

func TestAClientThatIsShortOfCPUShedsWhatItLacks(t *testing.T) {
	for _, c := range []struct {
		cost    time.Duration
		lacks   float64
		longest time.Duration
	}{{95, 0, time.Millisecond}, {111, 0.1, 100 * time.Millisecond}, {200, 0.5, 500 * time.Millisecond}} {
		refused, longest := runStrained(func(time.Duration) time.Duration { return c.cost * time.Microsecond })
		if refused > 1.1*c.lacks || longest > c.longest {
			t.Errorf("lacking %.0f%%, it refused %.1f%%, and a query waited %v", 100*c.lacks, 100*refused, longest)
		}
	}
}

func TestAMomentsStallShedsNothing(t *testing.T) {
	refused, _ := runStrained(func(now time.Duration) time.Duration {
		if now == 20*time.Second {
			return 300 * time.Millisecond
		}
		return 50 * time.Microsecond
	})
	if refused > 0 {
		t.Errorf("it refused %.2f%%", 100*refused)
	}
}
