package flow

import "time"

// Window bounds the calls that a client has out, as TCP's congestion window does: prompt
// answers widen it by a step, and a congested node or late answers narrow it by a share (AIMD).
// The rest wait in line, first come first served. The zero value is ready to use.
//
// If more comes than can ever be served, that line would make every call as late as its
// deadline allows, for long after the overload. So once the line is old, a few newcomers
// go by a short express line, and the old one gets what room they leave (adaptive LIFO).
type Window struct {
	// Least, if set, is the width below which it never narrows.
	Least int
	// width is zero until the first use.
	width float64
	// out has the tickets that hold places, oldest first.
	out, express, line list
	// pace is that of the line.
	pace meter
	// oldUntil is a while after the line was last seen to be flooded or hopeless.
	oldUntil time.Duration
	// The line last outgrew its earlier length at grewAt, to grewTo.
	grewTo int
	grewAt time.Duration

	heardAt, narrowedAt, congestedUntil time.Duration
	// Calls that left before overtakenFrom have been passed by a prompt answer.
	overtakenFrom time.Duration
	// lateShare is that of recent answers.
	lateShare float64
	door      door
}

// Ticket is one place in a Window, or in its line.
type Ticket struct {
	// Deadline is when its holder gives up.
	Deadline time.Duration
	// Begun marks the later calls of an operation. They have more room in the express line, so that it is served whole.
	Begun bool
	// Wake is called when a ticket that had to wait is granted.
	Wake func()

	// since is when it joined its list.
	since               time.Duration
	granted, passedOver bool
	list                *list
	prev, next          *Ticket
}

// Granted reports whether the ticket has had its place.
func (t *Ticket) Granted() bool { return t.granted }

// PassedOver reports whether it found the window overloaded, and the express line full.
func (t *Ticket) PassedOver() bool { return t.passedOver }

// Enter gives the ticket a place, or puts it in line, and then it must Leave.
// If its turn would come after its deadline, Enter does neither and reports false.
func (w *Window) Enter(now time.Duration, t *Ticket) bool {
	if w.width == 0 {
		w.width = firstWidth
	}
	if w.out.size == 0 && w.Waiting() == 0 {
		w.heardAt = now // nothing was owed
	}
	// With no answers at all, this is an outage or a client too far behind to hear any.
	silent := w.Silent(now)
	if silent && now-w.narrowedAt > Late {
		w.narrow(now)
	}
	w.Advance(now)
	t.since = now
	hopeless := !silent && w.line.size > Few && now+w.pace.timeFor(float64(w.line.size)) > t.Deadline
	if w.flooded(now) || hopeless && now-w.line.first.since > MaxPause {
		w.oldUntil = now + Memory
	}
	switch {
	case float64(w.out.size) < w.width:
		w.place(now, t)
	case w.line.size == 0 || now >= w.oldUntil:
		w.line.push(t)
	case w.express.size < int(w.width), t.Begun && w.express.size < 2*int(w.width):
		w.express.push(t)
	case hopeless:
		t.passedOver, w.oldUntil = true, now+Memory
		return false
	default:
		t.passedOver = true
		w.line.push(t)
	}
	return true
}

// flooded reports whether the line is old and still growing, or nearly out of time.
// One that is only long is a closed loop, all of which can be served in turn.
func (w *Window) flooded(now time.Duration) bool {
	if size := w.line.size; size > w.grewTo+w.grewTo/32 {
		w.grewTo, w.grewAt = size, now
	} else if size < w.grewTo/2 {
		w.grewTo = size
	}
	oldest := w.line.first
	if oldest == nil {
		return false
	}
	waited, allowed := now-oldest.since, oldest.Deadline-oldest.since
	return waited > allowed-allowed/6 || waited > allowed/3 && (now-w.grewAt < MaxPause || now < w.oldUntil)
}

// Silent reports whether nothing has been heard for long. It is for a window that is in use.
func (w *Window) Silent(now time.Duration) bool { return now-w.heardAt > MaxPause }

// Congested reports whether the node has said so in the last while, which is long since a client may call it seldom.
func (w *Window) Congested(now time.Duration) bool {
	return w.congestedUntil > 0 && now < w.congestedUntil+4*Memory
}

// Leave gives up a place, or the wait for one. It may be repeated.
func (w *Window) Leave(now time.Duration, t *Ticket) {
	if t.list == &w.out {
		// With no line, all that is served shows how fast one would move.
		if w.pace.add(now, 0); w.express.size == 0 {
			w.pace.add(now, 1)
		}
	}
	if t.list != nil {
		t.list.remove(t)
		w.Advance(now)
	}
}

func (w *Window) place(now time.Duration, t *Ticket) {
	t.granted, t.since = true, now
	w.out.push(t)
}

// Advance grants the places that are free. Those who wait should call it now and then, since a call loses its
// place when it has been silent for longer than others are: one that waits for a dead range must not keep others out.
func (w *Window) Advance(now time.Duration) {
	for t := w.out.first; t != nil && (now-t.since > Memory || now-t.since > Silence && t.since < w.overtakenFrom); t = w.out.first {
		w.out.remove(t)
	}
	for float64(w.out.size) < w.width {
		t := w.express.first
		if t == nil {
			t = w.line.first
		}
		if t == nil {
			return
		}
		// One that is nearly out of time would only waste its place, so it waits for its end.
		if t.list.remove(t); t.Deadline-now > min(Late, (t.Deadline-t.since)/3) {
			w.place(now, t)
			t.Wake()
		}
	}
}

// Answered notes the answer to a call that was sent at sentAt, and was held up for delay on its way.
// congested is the node's word that it will soon be busy, as with TCP's explicit congestion notification.
func (w *Window) Answered(now, sentAt, delay time.Duration, congested bool) {
	if w.heardAt = now; congested {
		w.congestedUntil = now + Memory
	}
	if congested || delay > Late {
		w.Late(now, sentAt, congested)
		return
	}
	w.lateShare, w.overtakenFrom = w.lateShare*15/16, max(w.overtakenFrom, sentAt+1)
	if 2*float64(w.out.size) < w.width {
		return // a window that is hardly used proves nothing about a wider one
	}
	if delay < Late/4 && now >= w.congestedUntil {
		w.width++
	} else {
		w.width += 2 / w.width
	}
	w.Advance(now)
}

// Late notes that a call sent at sentAt has been held up, or will be.
func (w *Window) Late(now, sentAt time.Duration, congested bool) {
	// While some answers are prompt, the late ones share no queue with the rest.
	if w.lateShare += (1 - w.lateShare) / 16; (congested || w.lateShare > 0.8) && sentAt > w.narrowedAt {
		w.narrow(now)
	}
}

// Refused notes that a call sent at sentAt found its node busy. Its ticket keeps its place.
func (w *Window) Refused(now, sentAt time.Duration, t *Ticket) {
	if t.list == &w.out {
		w.out.remove(t)
		w.place(now, t)
	}
	w.Answered(now, sentAt, 0, true)
}

func (w *Window) narrow(now time.Duration) {
	w.width, w.narrowedAt = max(min(w.width, float64(w.out.size))*3/4, minWidth, float64(w.Least)), now
}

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
