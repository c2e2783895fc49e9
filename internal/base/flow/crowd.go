package flow

import "time"

const (
	// A core gives a crowd mostCalls a second when it is idle, and leastCalls when it is full.
	leastCalls, mostCalls = 50, 2500
	// A gathering lasts as long as it takes to earn gatheredCalls, within its bounds.
	gatheredCalls = 20
)

// The bounds of a gathering.
const (
	LeastGathering = 20 * time.Millisecond
	MostGathering  = 50 * time.Millisecond
)

// Crowd bounds what a node spends on clients who would each call it many times a second, however many they are. A small call costs
// little more than its two messages, so to refuse it would save nothing. Each caller is told instead when it may call again,
// and calls are gathered so that they share their read checks. The zero value is that of an idle machine.
type Crowd[T any] struct {
	// gap is the time that earns a call.
	gap           time.Duration
	calls, checks Pace
	gathered      []T
}

// SetRoom takes the share of the machine's cores that has lately been idle.
// By its square, a crowd gives way well before the machine is full, and so before writes must wait.
func (c *Crowd[T]) SetRoom(cores int, idle float64) {
	c.gap = time.Duration(float64(time.Second) / float64(cores) / max(mostCalls*idle*idle, leastCalls))
}

// Join adds a call, and returns how long its sender should wait before the next. If it is the first, Release is due at ReleaseAt.
func (c *Crowd[T]) Join(now time.Duration, call T) (pause time.Duration, first bool) {
	c.gathered = append(c.gathered, call)
	return c.calls.book(now, c.gap), len(c.gathered) == 1
}

// ReleaseAt may be past.
func (c *Crowd[T]) ReleaseAt() time.Duration { return c.checks.Next() }

// Release returns the calls that have been gathered.
func (c *Crowd[T]) Release(now time.Duration) (calls []T) {
	c.checks.Spend(now, min(max(gatheredCalls*c.gap, LeastGathering), MostGathering), MostGathering)
	calls, c.gathered = c.gathered, nil
	return calls
}
