package replica

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"meterline/internal/node/replica/ordering"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A delete takes two calls, so that one which arrives late removes nothing written after its sender gave up.
// The first gets a ticket for a selection. Any write to that selection voids it, as does the end of the
// lead, and the second call is proposed only while it stands. Such writes wait briefly, or a meter that reports could never be deleted.
// A ticket is handed over only once the earlier writes to its selection are applied, so a read that follows sees all that it will remove.
//
// A client of version 5 first looks at a feeder's exchanges, which can take longer than readings may wait. A watch is its ticket for that time.

const (
	// deletePause parts a range's deletes. Each costs a flush and turns back the writes in flight, which must then get through.
	deletePause = 250 * time.Millisecond
	// dropPause is the least after dropping copies, if that has held up no write. Writers wait for drops, and send more only then.
	dropPause  = 20 * time.Millisecond
	ticketLife = 10 * time.Minute
	// longestDelete is time enough for a ticket to come back, and then for the pause to end.
	longestDelete = protocol.MaxHold + deletePause
	// maxTickets bounds those that a leader remembers, and the calls that wait for one.
	maxTickets = 256
	// These bound the deletes that share an entry, which must fit a message.
	maxBytesTogether = 1 << 20
	maxSpansTogether = 4 * protocol.MaxEraseSpans
)

// deleting is a leader's tickets. Those that have come back share an entry, and a pause follows it.
//
// A delete over HTTP cannot renew a ticket, and needs those of all its ranges to stand at once. So a ticket
// holds its writes whatever other deletes do, and none waits for another to come back.
type deleting struct {
	tickets []*ticket
	// asking wait for writes that the last delete held to get through.
	asking   []eraseCall
	proposal uint64
	// The pause ends at nextAt, or from hurriedAt on as soon as the last delete is in the leader's files.
	nextAt, hurriedAt time.Duration
	// heldSince outlasts an attempt, as each delete turns the write back, and it would wait anew for the next.
	heldSince map[ordering.WriteID]time.Duration
	// putOffAt is when a split or a hand-over began to wait for the deletes under way, or zero.
	putOffAt time.Duration
	// split is the proposal of the latest.
	split uint64
}

type eraseCall struct {
	request *protocol.EraseRequest
	done    func(protocol.WriteResult)
	// at is when it came.
	at time.Duration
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
	// heldWrites says that some have waited for it, and restUntil is the end of the pause after its delete.
	heldWrites bool
	restUntil  time.Duration
	// askers wait to be handed the ticket, and waiting for its delete.
	askers, waiting []func(protocol.WriteResult)
}

func (t *ticket) holdsWrites(now time.Duration) bool {
	return t.state == returned || t.state == given && (len(t.askers) > 0 || now < t.holdUntil)
}

func (t *ticket) isFor(r *protocol.EraseRequest) bool {
	own := t.selects
	return !t.isWatch() && r.Watch.IsZero() && own.Drop == r.Drop && own.From == r.From && own.To == r.To && slices.Equal(own.Channels, r.Channels) && slices.Equal(own.Spans, r.Spans)
}

func (t *ticket) isWatch() bool { return !t.selects.Watch.IsZero() }

func (t *ticket) watches(r *protocol.EraseRequest) bool {
	id, _ := r.Watched.Get()
	return t.isWatch() && t.id == id
}

func (t *ticket) hull() keys.Span {
	spans := t.selects.Spans
	return spans[0].Hull(spans[len(spans)-1])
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
		if len(spans) == 0 || spans[0].Start.Series > string(series) || t.isWatch() && !keys.HoldsExchanges(series) {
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

func (d *deleting) anyReturned() bool {
	return slices.ContainsFunc(d.tickets, func(t *ticket) bool { return t.state == returned })
}

// owesWrites reports whether a new ticket would hold up writes again that have just waited for a delete.
func (d *deleting) owesWrites(request *protocol.EraseRequest, now time.Duration) bool {
	return slices.ContainsFunc(d.tickets, func(t *ticket) bool {
		return t.heldWrites && (t.state == proposed || now < t.restUntil) && slices.ContainsFunc(t.selects.Spans, keys.Spans(request.Spans).Overlaps)
	})
}

func (d *deleting) underWay(now time.Duration) bool {
	return d.proposal != 0 || slices.ContainsFunc(d.tickets, func(t *ticket) bool { return t.holdsWrites(now) })
}

// putsOff reports whether a split or a hand-over is to wait. It would void the tickets, and a delete that has used others would stop half-way.
func (d *deleting) putsOff(now time.Duration) bool {
	if !d.underWay(now) {
		d.putOffAt = 0
		return false
	}
	d.putOffAt = cmp.Or(d.putOffAt, now)
	return now < d.putOffAt+longestDelete
}

func (s *seat) takeDelete(call eraseCall) {
	d := &s.leader.deleting
	s.touch()
	maps.DeleteFunc(d.heldSince, func(_ ordering.WriteID, since time.Duration) bool { return s.host.now > since+2*longestDelete })
	at := slices.IndexFunc(d.tickets, func(t *ticket) bool { return t.id == call.request.Ticket && t.isFor(call.request) })
	switch {
	case call.request.Ticket == 0 && len(d.asking) < maxTickets:
		d.asking = append(d.asking, call)
	case call.request.Ticket == 0:
		call.done(protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "it is busy with other deletes")})
	case at < 0:
		call.done(s.ticketIsVoid())
	case d.tickets[at].state == used:
		call.done(protocol.WriteResult{Index: s.state.Stamp()})
	default:
		t := d.tickets[at]
		t.state, t.waiting = max(t.state, returned), append(t.waiting, call.done)
		s.dropTickets(func(w *ticket) bool { return w.watches(call.request) && w.hull().End == t.hull().End })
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
	if len(d.tickets) == 0 {
		return false
	}
	id := w.id()
	since := cmp.Or(d.heldSince[id], w.queuedAt)
	waits := false
	for _, t := range d.tickets {
		// Once a ticket is back, other ranges may have taken their parts.
		patient := now < since+protocol.MaxHold || t.state == returned && now < since+longestDelete
		if patient && t.holdsWrites(now) && w.voids(t) {
			waits, t.heldWrites, d.heldSince[id] = true, true, since
		}
	}
	return waits
}

func (w *Write) voids(t *ticket) bool {
	return w.ordered() && w.Kind.Stores() && t.isVoidedBy(w.Batch)
}

func (s *seat) advanceDeletes() {
	d, now := &s.leader.deleting, s.host.now
	d.asking = slices.DeleteFunc(d.asking, s.drawTicket)
	s.dropTickets(func(t *ticket) bool {
		splitOff := t.state <= returned && !s.state.Descriptor.Span.Covers(t.hull())
		return splitOff || len(t.waiting) == 0 && now >= t.askedAt+ticketLife
	})
	if d.proposal == 0 && d.anyReturned() && s.deletePauseIsOver() {
		s.proposeDeletes()
	}
	// Not at once, since whoever was put off may never ask in a gap between two deletes.
	if !d.underWay(now) && now >= d.putOffAt+2*longestDelete {
		d.putOffAt = 0
	}
	for _, t := range d.tickets {
		if len(t.askers) > 0 && !s.isVoidingTickets() && s.hasAppliedWritesTo(t) {
			t.askedAt, t.holdUntil = now, now+t.hold
			answerAll(&t.askers, protocol.WriteResult{Index: s.state.Stamp(), Ticket: t.id})
		}
	}
}

func (s *seat) deletePauseIsOver() bool {
	d, now := &s.leader.deleting, s.host.now
	return now >= d.nextAt || now >= d.hurriedAt && s.store != nil && s.store.Status().Flushed >= s.state.Erased.Deleted
}

// isVoidingTickets reports whether a split or a hand-over has begun.
func (s *seat) isVoidingTickets() bool {
	_, stays := s.commitToProposeOn()
	return !stays || s.leader.changing != 0 && s.leader.changing == s.leader.deleting.split
}

func (s *seat) hasAppliedWritesTo(t *ticket) bool {
	return s.state.Applied.Term == s.leader.term && !slices.ContainsFunc(s.leader.proposed, func(p proposal) bool {
		return slices.ContainsFunc(p.writes, func(w Write) bool { return w.voids(t) })
	})
}

// drawTicket draws the same ticket for as long as it stands, which shows that nothing has been written meanwhile.
func (s *seat) drawTicket(call eraseCall) (drawn bool) {
	d, request := &s.leader.deleting, call.request
	if !request.Watched.IsZero() && !slices.ContainsFunc(d.tickets, func(t *ticket) bool { return t.watches(request) }) {
		call.done(s.ticketIsVoid())
		return true
	}
	at := slices.IndexFunc(d.tickets, func(t *ticket) bool { return t.state == given && t.isFor(request) })
	if at >= 0 && !request.Fresh.IsZero() && s.followsWrite(call) {
		return false
	}
	if at < 0 {
		if d.owesWrites(request, s.host.now) || s.followsWrite(call) {
			return false
		}
		if len(d.tickets) == maxTickets {
			oldest := d.tickets[max(0, slices.IndexFunc(d.tickets, func(t *ticket) bool { return t.state == used }))]
			s.dropTickets(func(t *ticket) bool { return t == oldest })
		}
		at, d.tickets = len(d.tickets), append(d.tickets, &ticket{id: protocol.Ticket(s.host.Rand.Uint64() | 1), selects: request})
	}
	t := d.tickets[at]
	t.askedAt, t.hold, t.askers = s.host.now, min(request.Hold, protocol.MaxHold), append(t.askers, call.done)
	return true
}

// followsWrite reports whether a new ticket is to wait for a write that other tickets have held for so long that it would void this one at once.
// It is sure of only half its hold, since its sender's tickets in other ranges must outlast this wait.
func (s *seat) followsWrite(call eraseCall) bool {
	d, now, wanted := &s.leader.deleting, s.host.now, &ticket{selects: call.request}
	return now < call.at+longestDelete && slices.ContainsFunc(s.leader.queued, func(w Write) bool {
		since, held := d.heldSince[w.id()]
		return held && since+protocol.MaxHold < now+min(call.request.Hold, protocol.MaxHold)/2 && w.voids(wanted)
	})
}

// nextTogether returns the tickets whose deletes are to share the next entry.
func (d *deleting) nextTogether(putsOff func(isStir func() bool) bool) (together []*ticket) {
	spans, bytes := 0, 0
	for _, t := range d.tickets {
		// Writes that wait for a delete must not wait for a query too.
		if t.state != returned || putsOff(func() bool { return !t.selects.Drop && !t.heldWrites }) {
			continue
		}
		moreSpans, moreBytes := spans+len(t.selects.Spans), bytes+t.selects.NameBytes()
		if len(together) == 0 || t.selects.Drop == together[0].selects.Drop && moreSpans <= maxSpansTogether && moreBytes <= maxBytesTogether {
			together, spans, bytes = append(together, t), moreSpans, moreBytes
		}
	}
	return together
}

func (s *seat) proposeDeletes() {
	d := &s.leader.deleting
	change, together := &rangestate.Change{Action: rangestate.Delete, Number: s.state.Applied.Index}, d.nextTogether(s.putsOff)
	if len(together) == 0 {
		return
	}
	for _, t := range together {
		if t.selects.Drop {
			change.Action = rangestate.Drop
		}
		for _, span := range t.selects.Spans {
			change.Selections = append(change.Selections, t.selects.Selection(span))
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
	d.proposal, d.nextAt = 0, s.host.now+deletePause
	d.hurriedAt = s.host.now + dropPause
	if slices.ContainsFunc(d.tickets, func(t *ticket) bool { return t.state == proposed && (t.heldWrites || !t.selects.Drop) }) {
		d.hurriedAt = d.nextAt
	}
	// A split or a change of retention has come first.
	s.dropTickets(func(t *ticket) bool { return t.state == proposed && !changed })
	for _, t := range d.tickets {
		if t.state == proposed {
			t.state, t.restUntil = used, d.nextAt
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
