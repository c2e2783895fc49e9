package flow

import "time"

const (
	// LongWork is the time at a core after which a request gives way to shorter ones, as class Bulk.
	LongWork = 5 * time.Millisecond
	// Few may always wait, where a refusal would reach a user, as over HTTP. One
	// long wait may show only that the process was held up, or that a peer was.
	Few = 64
)

// Crowded reports whether a class is behind, with more than a Few waiting.
func (q *Queue[T]) Crowded(now time.Duration, c Class) bool {
	k := &q.classes[c]
	return len(k.jobs)-k.first > Few && q.Load(now, c).RetryAfter > 0
}

// Crowded is the same for the line, in a client that takes in others' work.
// With no answers at all the line stands for an outage, which work should wait out.
func (w *Window) Crowded(now time.Duration) bool {
	w.Advance(now)
	return w.line.size > 0 && w.out.size+w.Waiting() > Few && now-w.heardAt <= MaxPause && loadOf(now-w.line.first.since, QueueTarget).RetryAfter > 0
}
