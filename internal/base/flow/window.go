package flow

import (
	"cmp"
	"time"
)

// Window bounds the work that is under way, as TCP's congestion window does: prompt answers widen it by
// a step, and a congested node or late answers narrow it by a share (AIMD). The rest waits in line.
// The zero value is ready to use.
type Window struct {
	// Least and First, if set, are the width below which it never narrows, and the one at which it begins.
	Least, First int
	// Fixed keeps it from widening.
	Fixed bool
	// Line, if set, takes the place of Few as the number who may wait however slowly the line moves.
	Line int
	// Late, if set, takes the place of the constant.
	Late time.Duration
	// Patient has Ended narrow it only for requests that ran out of time, or all but did. Those that are slow however
	// few are let in would otherwise more than halve it in each round, down to two.
	Patient bool
	// Elastic adds a place for each ticket that is Stuck while others wait, so that an outage of most ranges leaves the rest their rate.
	Elastic bool
	// width is zero until the first use.
	width float64
	// out has the tickets that hold places, oldest first.
	out     list
	senders []*sender
	// waiting counts the tickets in its lines, and queued those with places that stand in a further one.
	waiting, queued int
	// pace is that of the lines, apart from the express ones.
	pace meter
	// usual is how long a place is needed for.
	usual time.Duration
	// ended is a fading count of the requests that had ended by endedAt.
	ended   float64
	endedAt time.Duration

	heardAt, narrowedAt, congestedUntil time.Duration
	// longLineUntil is a while after the node was last congested with a wait of Silence or more.
	longLineUntil time.Duration
	// Calls that left before overtakenFrom have been passed by a prompt answer.
	overtakenFrom time.Duration
	// lateShare is that of recent answers.
	lateShare float64
	calm
}

// Stage says how much would be wasted if a ticket were refused.
type Stage uint8

// The stages.
const (
	// New work has cost nothing yet.
	New Stage = iota
	// Begun marks the later calls of a query. They have more room in the express line, so that it is served whole.
	Begun
	// Owed work is part of a write that has been let in. It is never refused, and the oldest write goes first.
	Owed
)

// Ticket is one place in a Window, or in its line.
type Ticket struct {
	Lane
	Stage Stage
	// Hurried means that waiting is dear, so it joins only a short line.
	Hurried bool
	// Its request was let in at Began, and gives up at Deadline.
	Began, Deadline time.Duration
	// Wake is called when a ticket that had to wait is granted.
	Wake func()

	// since is when it joined its list.
	since                                       time.Duration
	granted, passedOver, renewed, stuck, queued bool
	lane                                        *lane
	list                                        *list
	prev, next                                  *Ticket
}

// Granted reports whether the ticket has had its place.
func (t *Ticket) Granted() bool { return t.granted }

// PassedOver reports whether it found the window overloaded, and the express line full.
func (t *Ticket) PassedOver() bool { return t.passedOver }

// Stuck reports whether it lost its place while later ones were prompt, with no sign that load held it up.
func (t *Ticket) Stuck() bool { return t.stuck && !t.renewed }

// Enter gives the ticket a place, or puts it in line, and then it must Leave.
// If its turn would come too near its deadline, Enter does neither and reports false.
func (w *Window) Enter(now time.Duration, t *Ticket) bool {
	if w.width == 0 {
		w.width = float64(cmp.Or(w.First, firstWidth))
		w.easyWidth = w.width
	}
	if !w.inUse() {
		w.heardAt = now // nothing was owed
	}
	w.Advance(now)
	if t.since, t.lane = now, w.laneOf(t.Lane); t.lane.held == 0 {
		t.lane.tailback = tailback{}
	}
	switch {
	case !w.isFull(now, t.lane) && (float64(w.out.size) < w.width || w.hasRoomBeside(now, t)):
		w.pace.add(now, 1) // with no line, all that is served shows how fast one would move
		w.place(now, t)
	case t.Stage == Owed:
		after := t.lane.express.last
		for after != nil && (after.Stage != Owed || after.Began > t.Began) {
			after = after.prev
		}
		w.join(&t.lane.express, t, after)
	default:
		return w.lineUp(now, t)
	}
	return true
}

func (w *Window) lineUp(now time.Duration, t *Ticket) bool {
	l, s := t.lane, t.lane.sender
	lanes, oldest := s.survey()
	if s.flooded(now, oldest) {
		s.floodedUntil = now + Memory
	}
	flooded, room := s.behind > 0 && now < s.floodedUntil, max(int(w.width)/max(lanes, 1), 1)
	if w.isFull(now, l) {
		room = min(room, l.most)
	}
	if short := min(int(w.width), ShortLine); t.Hurried && s.waiting >= short && l.waiting() >= max(short/max(lanes, 1), 1) {
		return false
	}
	if flooded && (l.express.size < room || t.Stage == Begun && l.express.size < 2*room) {
		w.join(&l.express, t, l.express.last)
		return true
	}
	// A wider window would only lengthen a tailback. A burst needs a moment to show its pace. With no answers at all the line stands for an outage, which work should wait out.
	judged := s.behind > cmp.Or(w.Line, Few) && !w.Silent(now) && (w.queued > 0 || !w.isOpening(now)) && (flooded || now-s.grewAt < Silence && now-oldest.since > Silence)
	if t.passedOver = flooded; judged && w.pace.timeFor(float64(min(l.line.size*lanes, s.behind))) > (t.Deadline-now)/3*2 {
		t.passedOver, s.grewAt = true, now
		return false
	}
	w.join(&l.line, t, l.line.last)
	return true
}

func (w *Window) inUse() bool { return w.out.size+w.waiting > 0 }

// Silent reports whether nothing has been heard for long. It is for a window that is in use.
func (w *Window) Silent(now time.Duration) bool { return now-w.heardAt > MaxPause }

// NarrowIfSilent is for when silence may mean that the user is too far behind to hear any answer.
func (w *Window) NarrowIfSilent(now time.Duration) {
	if w.inUse() && w.Silent(now) && !w.isCalm(now) && now-w.narrowedAt > Late {
		w.narrow(now)
	}
}

// Congested reports whether the node has said so in the last while, which is long since a client may call it seldom.
func (w *Window) Congested(now time.Duration) bool {
	return w.congestedUntil > 0 && now < w.congestedUntil+4*Memory
}

// FarBehind reports whether the node has lately been congested often, or with a long line. A few prompt answers say so at any burst of other work.
func (w *Window) FarBehind(now time.Duration) bool {
	const often = 0.25
	return now < w.longLineUntil || w.Congested(now) && w.lateShare > often
}

// Leave gives up a place, or the wait for one. It may be repeated.
func (w *Window) Leave(now time.Duration, t *Ticket) {
	if t.list != nil {
		w.left(t)
		w.remove(t)
		w.Advance(now)
	}
}

func (w *Window) place(now time.Duration, t *Ticket) {
	t.granted, t.since = true, now
	w.join(&w.out, t, w.out.last)
}

// Renew lets a ticket keep its place, since load is what holds it up.
func (w *Window) Renew(now time.Duration, t *Ticket) {
	t.renewed = true
	w.Keep(now, t)
}

// Keep is Renew for work that is long by itself.
func (w *Window) Keep(now time.Duration, t *Ticket) {
	if t.list == &w.out {
		w.remove(t)
		w.place(now, t)
	}
}

// Advance grants the places that are free. Those who wait should call it now and then, since a ticket loses its
// place when it has been silent for longer than others are: one that waits for a dead range must not keep others out.
func (w *Window) Advance(now time.Duration) {
	for t := w.out.first; t != nil && (now-t.since > Memory || now-t.since > max(Silence, 2*w.usual) && t.since < w.overtakenFrom); t = w.out.first {
		if t.queued {
			w.Renew(now, t)
			continue
		}
		w.remove(t)
		if t.stuck = t.since < w.overtakenFrom; w.Elastic && t.Stuck() && w.waiting > 0 {
			w.width++
		}
	}
	for w.waiting > 0 && float64(w.out.size) < w.width {
		t := w.next(now)
		if t == nil {
			return
		}
		express := t.isExpress()
		// One that is nearly out of time would only waste its place, so it waits for its end.
		if w.remove(t); t.Deadline-now <= min(max(Late, 2*w.usual), (t.Deadline-t.since)/2) {
			continue
		}
		if w.pace.add(now, 0); !express {
			w.pace.add(now, 1)
		}
		w.place(now, t)
		t.Wake()
	}
}

// Answered notes the end of work that began at sentAt, and was held up for delay on its way.
// congested is the node's word that it will soon be busy, as with TCP's explicit congestion notification.
func (w *Window) Answered(now, sentAt, delay time.Duration, congested bool) {
	late, took := cmp.Or(w.Late, Late), now-sentAt
	if delay < late/4 {
		took = min(took, MaxPause) // more was an outage
	}
	// Where answers are few, each says more.
	weight := min(max(float64(now-w.heardAt)/float64(Memory), 1.0/16), 1.0/2)
	if w.heardAt, w.usual = now, w.usual+(took-w.usual)/16; congested {
		if w.congestedUntil = now + Memory; max(took, delay) >= Silence {
			w.longLineUntil = now + 5*Memory
		}
	}
	if congested || delay > late {
		w.heldUp(now, sentAt, weight, congested)
		return
	}
	w.lateShare, w.overtakenFrom = w.lateShare*(1-weight), max(w.overtakenFrom, sentAt+1)
	if w.Fixed || 2*float64(w.out.size) < w.width {
		return // a window that is hardly used proves nothing about a wider one
	}
	if delay < late/4 && now >= w.congestedUntil {
		w.width, w.wideningUntil = w.width+1, now+Memory
	} else {
		w.width += 2 / w.width
	}
	w.Advance(now)
}

// HeldUp notes that work which began at sentAt will be late.
func (w *Window) HeldUp(now, sentAt time.Duration) { w.heldUp(now, sentAt, 1.0/16, false) }

func (w *Window) heldUp(now, sentAt time.Duration, weight float64, congested bool) {
	// While some answers are prompt, the late ones share no queue with the rest.
	if w.lateShare += (1 - w.lateShare) * weight; (congested || w.lateShare > 0.8) && sentAt > w.narrowedAt {
		w.narrow(now)
	}
}

func (w *Window) narrow(now time.Duration) {
	w.wideningUntil = 0
	w.width, w.narrowedAt = min(w.width, max(min(w.width, float64(w.out.size))*3/4, float64(cmp.Or(w.Least, minWidth)))), now
}

// Waiting returns how many tickets are in line.
func (w *Window) Waiting() int { return w.waiting }

// Usual returns how long a place is needed for.
func (w *Window) Usual() time.Duration { return w.usual }

// Width returns how many places there are.
func (w *Window) Width() int { return int(w.width) }
