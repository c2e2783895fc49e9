package flow

import "time"

// A write that has been let in is never refused, so its calls could stand in line for a node without bound. An entrance cannot
// tell that by its answers, since other nodes' are prompt. So it hears which of its tickets are queued further on, and keeps the excess of their lanes.

// tailback is what a lane knows of that.
type tailback struct {
	queued int
	// most, unless zero, bounds the lane's places.
	most int
}

func (w *Window) isFull(now time.Duration, l *lane) bool {
	return l.most > 0 && l.held >= l.most && !w.isCalm(now)
}

// Queued says whether a ticket's work stands in a further line, which is moving. Meanwhile it keeps its place, and
// its lane has only half as many more places as are being served.
func (w *Window) Queued(now time.Duration, t *Ticket, queued bool) {
	if t.list != &w.out || t.queued == queued {
		return
	}
	l := t.lane
	w.setQueued(t, queued)
	served := l.held - l.queued
	l.most = served + max(served/2, minWidth)
	w.Renew(now, t)
	w.Advance(now)
}

func (w *Window) setQueued(t *Ticket, queued bool) {
	by := -1
	if t.queued = queued; queued {
		by = 1
	}
	w.queued, t.lane.queued = w.queued+by, t.lane.queued+by
}

// left widens a ticket's lane while nothing of it is queued.
func (w *Window) left(t *Ticket) {
	if l := t.lane; t.queued {
		w.setQueued(t, false)
	} else if t.granted && l.queued == 0 && l.most > 0 {
		l.most++
	}
}
