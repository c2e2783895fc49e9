package flow

import "time"

// Lane says whose a ticket is, and what it is mainly for.
type Lane struct {
	// Sender is a token's name. Senders that all want more get equal numbers of places.
	Sender string
	// Part is a range, or whatever else tends to be slow as one. A flood of one part leaves the sender's others their places.
	Part uint64
}

// maxLanes bounds the search for the next ticket. A sender's further parts share a lane.
const maxLanes = 64

// sender is one sender's tickets. They are served in turn until there are more than can ever be.
//
// That line would make every ticket as late as its deadline allows, for long after the overload. So from then on the lanes
// share the places, a few newcomers go by each lane's short express line, and the rest get what room they leave (adaptive LIFO).
type sender struct {
	name string
	// held counts its places, waiting the tickets in all its lines, and behind those of them that are not express.
	held, waiting, behind int
	lanes                 []*lane
	// floodedUntil is a while after its line was last seen to be flooded or hopeless.
	floodedUntil time.Duration
	// Its line last outgrew its earlier length at grewAt, to grewTo.
	grewTo int
	grewAt time.Duration
}

type lane struct {
	sender        *sender
	part          uint64
	held          int
	express, line list
	tailback
}

func (l *lane) waiting() int { return l.express.size + l.line.size }

func (l *lane) first() *Ticket {
	if l.express.first != nil {
		return l.express.first
	}
	return l.line.first
}

// laneOf uses idle senders and lanes again, so a window keeps no more than it has needed at once.
func (w *Window) laneOf(key Lane) *lane {
	var s *sender
	for _, each := range w.senders {
		if each.name == key.Sender {
			return each.laneOf(key.Part)
		} else if each.held+each.waiting == 0 {
			s = each
		}
	}
	if s == nil {
		s = new(sender)
		w.senders = append(w.senders, s)
	}
	*s = sender{name: key.Sender, lanes: s.lanes}
	return s.laneOf(key.Part)
}

func (s *sender) laneOf(part uint64) *lane {
	var idle *lane
	for _, l := range s.lanes {
		if l.part == part {
			return l
		} else if idle == nil && l.held+l.waiting() == 0 {
			idle = l
		}
	}
	if idle == nil && len(s.lanes) == maxLanes {
		return s.lanes[part%maxLanes]
	} else if idle == nil {
		idle = &lane{sender: s}
		s.lanes = append(s.lanes, idle)
	}
	idle.part = part
	return idle
}

// survey returns how many lanes have tickets waiting, and the one that has waited longest outside the express lines.
func (s *sender) survey() (lanes int, oldest *Ticket) {
	for _, l := range s.lanes {
		if l.waiting() > 0 {
			lanes++
		}
		if t := l.line.first; t != nil && (oldest == nil || t.since < oldest.since) {
			oldest = t
		}
	}
	return lanes, oldest
}

// flooded reports whether the line is old and still growing, or nearly out of time.
// One that is only long is a closed loop, all of which can be served in turn.
func (s *sender) flooded(now time.Duration, oldest *Ticket) bool {
	if s.behind > s.grewTo+s.grewTo/32 {
		s.grewTo, s.grewAt = s.behind, now
	} else if s.behind < s.grewTo/2 {
		s.grewTo = s.behind
	}
	if oldest == nil {
		return false
	}
	waited, allowed := now-oldest.since, oldest.Deadline-oldest.since
	return waited > allowed-allowed/6 || waited > allowed/3 && (now-s.grewAt < MaxPause || now < s.floodedUntil)
}

// next returns the ticket whose turn it is, or nil.
func (w *Window) next(now time.Duration) (best *Ticket) {
	for _, s := range w.senders {
		if s.waiting == 0 {
			continue
		}
		if t := w.nextOf(now, s); t == nil {
			continue
		} else if best == nil || s.held < best.lane.sender.held || s.held == best.lane.sender.held && t.since < best.since {
			best = t
		}
	}
	return best
}

func (w *Window) nextOf(now time.Duration, s *sender) (best *Ticket) {
	for _, l := range s.lanes {
		switch t := l.first(); {
		case t == nil || w.isFull(now, l):
		case best == nil:
			best = t
		case now < s.floodedUntil && l.held != best.lane.held:
			if l.held < best.lane.held {
				best = t
			}
		case t.Stage == Owed && best.Stage == Owed && t.Began != best.Began:
			if t.Began < best.Began {
				best = t
			}
		case t.isExpress() && !best.isExpress(), t.isExpress() == best.isExpress() && t.since < best.since:
			best = t
		}
	}
	return best
}

func (t *Ticket) isExpress() bool { return t.list == &t.lane.express }

// join puts a ticket in a list after another, or with nil first.
func (w *Window) join(l *list, t, after *Ticket) {
	l.insert(t, after)
	w.count(t, 1)
}

func (w *Window) remove(t *Ticket) {
	w.count(t, -1)
	t.list.remove(t)
}

func (w *Window) count(t *Ticket, n int) {
	l, s := t.lane, t.lane.sender
	if t.list == &w.out {
		l.held, s.held = l.held+n, s.held+n
		return
	}
	if w.waiting, s.waiting = w.waiting+n, s.waiting+n; !t.isExpress() {
		s.behind += n
	}
}

// list is a queue that a ticket can leave from any place.
type list struct {
	first, last *Ticket
	size        int
}

func (l *list) insert(t, after *Ticket) {
	if t.list, t.prev = l, after; after == nil {
		t.next, l.first = l.first, t
	} else {
		t.next, after.next = after.next, t
	}
	if l.size++; t.next == nil {
		l.last = t
	} else {
		t.next.prev = t
	}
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
