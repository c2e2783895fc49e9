package peers

import "time"

// Quick heartbeats buy a quick failover, which is worth nothing while nobody calls. So a
// node is brisk only while it or a partner has work, or a heartbeat is overdue. Otherwise it rests,
// and takes nobody for dead. The first call to any seat wakes all the seats of its range.
const (
	// restAfter is how long work keeps a node brisk.
	restAfter = 10 * time.Second
	// restBeats is how many intervals apart heartbeats are at rest. It is just
	// over the leaders' idle beat, which then stands in for most of them.
	restBeats = 12
	// RestTick is how far apart ticks are at rest.
	RestTick = 250 * time.Millisecond
)

type rest struct {
	// busyUntil is for the node's own work, and briskUntil for any reason.
	busyUntil, briskUntil time.Duration
	// askedUntil is while another node wants quick heartbeats from this one.
	askedUntil time.Duration
}

// NoteWork says that the node has something to do.
func (t *Table) NoteWork(now time.Duration) {
	for i := 0; now >= t.busyUntil && i < len(t.sorted); i++ {
		t.sorted[i].beatAt = 0
	}
	t.now, t.busyUntil = now, now+restAfter
	t.rouse(restAfter)
}

// Resting reports whether ticks may be far apart.
func (t *Table) Resting() bool { return !t.brisk() && t.now >= t.askedUntil }

// AllWell reports whether this node and all that it watches answer and keep up, and none has just started.
func (t *Table) AllWell() bool {
	for _, p := range t.sorted {
		if p.watched && (!p.answers || p.stalled || p.lag != KeepsUp || t.now-p.adoptedAt < time.Second) {
			return false
		}
	}
	return !t.Stalled(t.self.Name) && !t.Slow(t.self.Name)
}

func (t *Table) brisk() bool { return t.now < t.briskUntil }

func (t *Table) rouse(length time.Duration) {
	for i := 0; !t.brisk() && i < len(t.sorted); i++ {
		// It owed no heartbeat meanwhile, and has yet to hear that it does now.
		if p := t.sorted[i]; p.watched && p.answers {
			p.quiet, p.unheard, p.beatAt = min(p.quiet, t.interval)-p.trip, 0, 0
		}
	}
	t.briskUntil = max(t.briskUntil, t.now+length)
}

func (t *Table) notePace(p *peer, h *Header) {
	if h.Busy && p.watched {
		t.rouse(2 * t.patience())
	}
	if h.Brisk && h.Watching {
		t.askedUntil = t.now + 2*t.patience()
	}
	if h.Overdue || h.Brisk && !p.brisk {
		p.beatAt = 0
	}
	p.brisk, p.missesUs = h.Brisk && h.Watching, h.Overdue
}

// beatEvery returns the time between heartbeats to a peer.
func (t *Table) beatEvery(p *peer) time.Duration {
	if t.brisk() || p.brisk && p.answers {
		return t.interval
	}
	return restBeats * t.interval
}

// overdue reports whether a heartbeat to or from a watched peer has been missed.
func (t *Table) overdue(p *peer) bool {
	if !t.brisk() {
		return p.watched && p.answers && p.quiet > (restBeats+2)*t.interval
	}
	return p.watched && p.answers && (p.quiet > t.interval*7/4 || p.unheard > t.interval*5/2+p.trip)
}
