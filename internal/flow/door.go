package flow

import "time"

// LongWork is the time at a core after which a request gives way to shorter ones, as class Bulk.
const LongWork = 5 * time.Millisecond

// Load returns how far behind the line is, for a client that takes in others' work. With
// no answers at all it stands for an outage, which work should wait out, and so has no load.
func (w *Window) Load(now time.Duration) Load {
	if w.Advance(now); w.line.first == nil || now-w.heardAt > Silence {
		return Load{}
	}
	return loadOf(now-w.line.first.since, QueueTarget)
}
