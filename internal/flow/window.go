package flow

import "time"

// Window bounds the calls that a client has out, as TCP's congestion window does: prompt
// answers widen it by a step, and a busy node or late answers narrow it by a share (AIMD).
// The rest wait in line, first come first served. The zero value is ready to use.
//
// If more comes than can ever be served, that line would make every call as late as its
// deadline allows, for long after the overload. So once the line is old, a few newcomers
// go by a short express line, and the old one gets what room they leave (adaptive LIFO).
type Window struct {
	// width is zero until the first use.
	width         float64
	open          int
	express, line list
	answers       meter
	// oldUntil is a while after the line was last seen to have used a third of its time.
	oldUntil time.Duration

	// The latest answer, the latest that was prompt, and the latest narrowing.
	heardAt, promptAt, narrowedAt time.Duration
}

// Ticket is one place in a Window, or in its line.
type Ticket struct {
	// Deadline is when its holder gives up.
	Deadline time.Duration
	// Luck, in [0, 1), decides who goes by the express line. All calls of one
	// operation have the same, so that they are served or passed over together.
	Luck float64
	// Wake is called when a ticket that had to wait is granted.
	Wake func()

	since      time.Duration
	granted    bool
	list       *list
	prev, next *Ticket
}

// Granted reports whether the ticket has its place.
func (t *Ticket) Granted() bool { return t.granted }

// Enter gives the ticket a place, or puts it in line, and then it must Leave.
// If its turn would come after its deadline, Enter does neither and reports false.
func (w *Window) Enter(now time.Duration, t *Ticket) bool {
	if w.width == 0 {
		w.width = firstWidth
	}
	if w.open == 0 {
		w.heardAt = now // nothing was owed
	}
	// With no answers at all, this is an outage or a client too far behind to hear any.
	silent := now-w.heardAt > MaxPause
	if silent && now-w.narrowedAt > Late {
		w.narrow(now)
	}
	t.since = now
	if oldest := w.line.first; oldest != nil && now-oldest.since > (oldest.Deadline-oldest.since)/3 {
		w.oldUntil = now + Memory
	}
	switch {
	case float64(w.open) < w.width:
		w.open, t.granted = w.open+1, true
	case w.line.size == 0 || now >= w.oldUntil:
		w.line.push(t)
	case float64(w.express.size) < w.width*(1-t.Luck/2)/2:
		w.express.push(t)
	case !silent && now+w.answers.timeFor(float64(w.Waiting())) > t.Deadline:
		return false
	default:
		w.line.push(t)
	}
	return true
}

// Leave gives up a place, or the wait for one. It may be repeated.
func (w *Window) Leave(now time.Duration, t *Ticket) {
	if t.list != nil {
		t.list.remove(t)
	} else if t.granted {
		w.open, t.granted = w.open-1, false
		w.answers.add(now, 1)
		w.grant(now)
	}
}

func (w *Window) grant(now time.Duration) {
	for float64(w.open) < w.width {
		t := w.express.first
		if t == nil {
			t = w.line.first
		}
		if t == nil {
			return
		}
		// One that is nearly out of time would only waste its place, so it waits for its end.
		if t.list.remove(t); t.Deadline-now > min(Late, (t.Deadline-t.since)/3) {
			w.open, t.granted = w.open+1, true
			t.Wake()
		}
	}
}

// Answered notes the answer to a call that was sent at sentAt, and was held up for delay by queues.
func (w *Window) Answered(now, sentAt, delay time.Duration) {
	if w.heardAt = now; delay > Late {
		// Any prompt answer shows that the late ones share no queue with the rest.
		if now-w.promptAt > Late && sentAt > w.narrowedAt {
			w.narrow(now)
		}
		return
	}
	if w.promptAt = now; 2*float64(w.open) < w.width {
		return // a window that is hardly used proves nothing about a wider one
	}
	if delay < Late/4 && (w.narrowedAt == 0 || now-w.narrowedAt > Memory) {
		w.width++
	} else {
		w.width += minWidth / w.width
	}
	w.grant(now)
}

// Refused notes that a call sent at sentAt found its node busy.
func (w *Window) Refused(now, sentAt time.Duration) {
	if w.heardAt = now; sentAt > w.narrowedAt {
		w.narrow(now)
	}
}

func (w *Window) narrow(now time.Duration) {
	w.width, w.narrowedAt = max(min(w.width, float64(w.open))*3/4, minWidth), now
}

// Open returns how many places are taken.
func (w *Window) Open() int { return w.open }

// Waiting returns how many tickets are in line.
func (w *Window) Waiting() int { return w.express.size + w.line.size }

// list is a queue that a ticket can leave from any place.
type list struct {
	first, last *Ticket
	size        int
}

func (l *list) push(t *Ticket) {
	if t.list, t.prev = l, l.last; l.last == nil {
		l.first = t
	} else {
		l.last.next = t
	}
	l.last, l.size = t, l.size+1
}

func (l *list) remove(t *Ticket) {
	if t.prev == nil {
		l.first = t.next
	} else {
		t.prev.next = t.next
	}
	if t.next == nil {
		l.last = t.prev
	} else {
		t.next.prev = t.prev
	}
	t.list, t.prev, t.next, l.size = nil, nil, nil, l.size-1
}
