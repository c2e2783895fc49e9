package replica

import (
	"slices"
	"sort"
	"time"

	"meterline/internal/batch"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/replica/rangestate"
)

// A delete takes two calls, so that one which arrives late removes nothing written after its sender gave up.
// The first gets a ticket for a selection. Any write to that selection voids it, as does the end of the
// lead, and the second call is proposed only while it stands. Such writes wait briefly, or a meter that reports could never be deleted.
// A ticket is handed over only once the earlier writes to its selection are applied, so a read that follows sees all that it will remove.

const (
	// deletePause parts a range's deletes. Each costs a flush and turns back the writes in flight, which must then get through.
	deletePause = 250 * time.Millisecond
	ticketLife  = 10 * time.Minute
	// maxTickets bounds those that a leader remembers, and the calls that wait for one.
	maxTickets = 256
	// maxSpansTogether bounds the deletes that share an entry.
	maxSpansTogether = 4 * protocol.MaxEraseSpans
)

// deleting goes round three phases. Tickets are given out until one comes back. Those that have come back share
// an entry, once no other is expected. Then comes a pause, in which no ticket is given and no write waits.
//
// A delete removes its copies on the empty feeder while it has its ticket. So those go ahead of the tickets that hold writes, and with no pause.
type deleting struct {
	tickets  []*ticket
	asking   []eraseCall
	proposal uint64
	// goesAhead says that the proposal is of that kind.
	goesAhead bool
	nextAt    time.Duration
}

type eraseCall struct {
	request *protocol.EraseRequest
	done    func(protocol.WriteResult)
}

type ticketState uint8

const (
	given ticketState = iota
	returned
	proposed
	used
)

type ticket struct {
	id                 protocol.Ticket
	selects            *protocol.EraseRequest
	state              ticketState
	askedAt, holdUntil time.Duration
	hold               time.Duration
	// askers wait to be handed the ticket, and waiting for its delete.
	askers, waiting []func(protocol.WriteResult)
}

func (t *ticket) holdsWrites(now time.Duration) bool {
	return len(t.askers) > 0 || t.state == returned || now < t.holdUntil
}

func (t *ticket) isFor(r *protocol.EraseRequest) bool {
	own := t.selects
	return own.From == r.From && own.To == r.To && slices.Equal(own.Channels, r.Channels) && slices.Equal(own.Spans, r.Spans)
}

func (t *ticket) answer(result protocol.WriteResult) {
	answerAll(&t.waiting, result)
	answerAll(&t.askers, result)
}

func answerAll(calls *[]func(protocol.WriteResult), result protocol.WriteResult) {
	for _, done := range *calls {
		done(result)
	}
	*calls = nil
}

// isVoidedBy reports whether the delete is yet to be proposed, and would remove some of the points.
func (t *ticket) isVoidedBy(points batch.Batch) bool {
	spans := t.selects.Spans
	if first, last := points.Bounds(); t.state > returned || last.Less(spans[0].Start) || !first.Less(spans[len(spans)-1].End) {
		return false
	}
	for reader := points.Reader(); len(spans) > 0 && reader.Next(); {
		series := reader.Series()
		spans = spans[sort.Search(len(spans), func(i int) bool { return spans[i].End.Series >= string(series) }):]
		if len(spans) == 0 || spans[0].Start.Series > string(series) {
			continue
		}
		times, _ := reader.Points()
		for i := 0; i < len(spans) && spans[i].Start.Series <= string(series); i++ {
			selection := t.selects.Selection(spans[i])
			from, to := selection.Window(series)
			if at, _ := slices.BinarySearch(times, from); at < len(times) && times[at] < to {
				return true
			}
		}
	}
	return false
}

func (d *deleting) rests(now time.Duration) bool {
	return d.proposal != 0 && !d.goesAhead || now < d.nextAt
}

// awaitsTickets reports whether those that have come back are to wait for others, or else would go ahead of some.
func (d *deleting) awaitsTickets(now time.Duration) (waits, goesAhead bool) {
	named := func(t *ticket) bool { return keys.EmptyFeeder.End.Less(t.selects.Spans[len(t.selects.Spans)-1].End) }
	onlyCopies := !slices.ContainsFunc(d.tickets, func(t *ticket) bool { return t.state == returned && named(t) })
	for _, t := range d.tickets {
		if t.state == given && t.holdsWrites(now) {
			if goesAhead = onlyCopies && named(t); !goesAhead {
				return true, false
			}
		}
	}
	return false, goesAhead
}

func (d *deleting) anyReturned() bool {
	return slices.ContainsFunc(d.tickets, func(t *ticket) bool { return t.state == returned })
}

func (s *seat) takeDelete(call eraseCall) {
	d := &s.leader.deleting
	s.touch()
	if call.request.Ticket == 0 && len(d.asking) < maxTickets {
		d.asking = append(d.asking, call)
		return
	}
	at := slices.IndexFunc(d.tickets, func(t *ticket) bool { return t.id == call.request.Ticket && t.isFor(call.request) })
	switch {
	case call.request.Ticket == 0:
		call.done(protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "it is busy with other deletes")})
	case at < 0:
		call.done(s.ticketIsVoid())
	case d.tickets[at].state == used:
		call.done(protocol.WriteResult{Index: s.state.Stamp()})
	default:
		t := d.tickets[at]
		t.state, t.waiting = max(t.state, returned), append(t.waiting, call.done)
	}
}

func (s *seat) ticketIsVoid() protocol.WriteResult {
	return protocol.WriteResult{Fault: s.fault(protocol.Overtaken, "points that it selects may have been written since it was prepared")}
}

// dropTickets voids tickets, or forgets used ones.
func (s *seat) dropTickets(drop func(*ticket) bool) {
	d := &s.leader.deleting
	d.tickets = slices.DeleteFunc(d.tickets, func(t *ticket) bool {
		dropped := drop(t)
		if dropped {
			t.answer(s.ticketIsVoid())
		}
		return dropped
	})
}

// waitsForDelete reports whether a write is to stay in the queue for now, so as to void no ticket.
func (s *seat) waitsForDelete(w *Write) bool {
	d, now := &s.leader.deleting, s.host.now
	return !d.rests(now) && now < w.queuedAt+protocol.MaxHold && slices.ContainsFunc(d.tickets, func(t *ticket) bool {
		return t.holdsWrites(now) && w.voids(t)
	})
}

func (w *Write) voids(t *ticket) bool {
	return w.ordered() && t.isVoidedBy(w.Batch)
}

func (s *seat) advanceDeletes() {
	d, now := &s.leader.deleting, s.host.now
	s.dropTickets(func(t *ticket) bool { return len(t.waiting) == 0 && now >= t.askedAt+ticketLife })
	switch {
	case d.proposal != 0 || d.rests(now):
	case !d.anyReturned():
		for _, call := range d.asking {
			s.drawTicket(call)
		}
		d.asking = nil
	default:
		if waits, goesAhead := d.awaitsTickets(now); !waits {
			d.goesAhead = goesAhead
			s.proposeDeletes()
		}
	}
	for _, t := range d.tickets {
		if len(t.askers) > 0 && s.hasAppliedWritesTo(t) {
			t.askedAt, t.holdUntil = now, now+t.hold
			answerAll(&t.askers, protocol.WriteResult{Index: s.state.Stamp(), Ticket: t.id})
		}
	}
}

func (s *seat) hasAppliedWritesTo(t *ticket) bool {
	return s.state.Applied.Term == s.leader.term && !slices.ContainsFunc(s.leader.proposed, func(p proposal) bool {
		return slices.ContainsFunc(p.writes, func(w Write) bool { return w.voids(t) })
	})
}

// drawTicket draws the same ticket for as long as it stands, which shows that nothing has been written meanwhile.
func (s *seat) drawTicket(call eraseCall) {
	d, request := &s.leader.deleting, call.request
	at := slices.IndexFunc(d.tickets, func(t *ticket) bool { return t.state == given && t.isFor(request) })
	if at < 0 {
		if len(d.tickets) == maxTickets {
			oldest := d.tickets[max(0, slices.IndexFunc(d.tickets, func(t *ticket) bool { return t.state == used }))]
			s.dropTickets(func(t *ticket) bool { return t == oldest })
		}
		at, d.tickets = len(d.tickets), append(d.tickets, &ticket{id: protocol.Ticket(s.host.Rand.Uint64() | 1), selects: request})
	}
	t := d.tickets[at]
	t.askedAt, t.hold, t.askers = s.host.now, min(request.Hold, protocol.MaxHold), append(t.askers, call.done)
}

func (s *seat) proposeDeletes() {
	d := &s.leader.deleting
	change := &rangestate.Change{Action: rangestate.Delete, Number: s.state.Applied.Index}
	var together []*ticket
	for _, t := range d.tickets {
		if t.state == returned && len(change.Selections)+len(t.selects.Spans) <= maxSpansTogether {
			together = append(together, t)
			for _, span := range t.selects.Spans {
				change.Selections = append(change.Selections, t.selects.Selection(span))
			}
		}
	}
	command := rangestate.Command{Proposal: s.host.Rand.Uint64() | 1, Change: change}
	if !s.proposeCommand(&command) {
		return
	}
	d.proposal = command.Proposal
	for _, t := range together {
		t.state = proposed
	}
}

func (s *seat) deletesApplied(changed bool) {
	d := &s.leader.deleting
	if d.proposal = 0; !d.goesAhead {
		d.nextAt = s.host.now + deletePause
	}
	// A split or a change of retention has come first.
	s.dropTickets(func(t *ticket) bool { return t.state == proposed && !changed })
	for _, t := range d.tickets {
		if t.state == proposed {
			t.state = used
			t.answer(protocol.WriteResult{Index: s.state.Stamp()})
		}
	}
}

func (s *seat) abandonDeletes(d *deleting) {
	refusal := protocol.WriteResult{Fault: s.fault(protocol.NotLeader, "this seat has lost the lead")}
	for _, call := range d.asking {
		call.done(refusal)
	}
	for _, t := range d.tickets {
		outcome := refusal
		if t.state == proposed {
			outcome.Fault.Code = protocol.Unknown
		}
		t.answer(outcome)
	}
}
