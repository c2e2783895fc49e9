package flow

import "time"

const (
	// LongWork is the time at a core after which a request gives way to shorter ones, as class Bulk.
	LongWork = 5 * time.Millisecond
	// Few may always wait, where a refusal would reach a user, as over HTTP. One
	// long wait may show only that the process was held up, or that a peer was.
	Few = 64
)

// door tells a crowd that stays from one that passes, as when the queries that waited out a failure all go on at once.
type door struct{ crowdedFrom, crowdedAt time.Duration }

// shut is asked while work is behind, with so many waiting.
func (d *door) shut(now time.Duration, waiting int) bool {
	if waiting <= Few {
		return false
	}
	if now-d.crowdedAt > Memory {
		d.crowdedFrom = now
	}
	d.crowdedAt = now
	return now-d.crowdedFrom > MaxPause || waiting > 8*Few
}

// Crowded reports whether a class has been behind for a while, with more than a Few waiting.
// Handshakes wait for nothing but a core, so a crowd of them is given no time to pass.
func (q *Queue[T]) Crowded(now time.Duration, c Class) bool {
	k := &q.classes[c]
	waiting := len(k.jobs) - k.first
	return q.Load(now, c).RetryAfter > 0 && (c == Handshake && waiting > Few || k.door.shut(now, waiting))
}

// Crowded is the same for the line, in a client that takes in others' work.
// With no answers at all the line stands for an outage, which work should wait out.
func (w *Window) Crowded(now time.Duration) bool {
	w.Advance(now)
	return w.line.size > 0 && !w.Silent(now) && loadOf(now-w.line.first.since, QueueTarget).RetryAfter > 0 && w.door.shut(now, w.out.size+w.Waiting())
}
