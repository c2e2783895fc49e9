// Package deletes orders a leader's deletes against its writes.
//
// A delete takes two calls, so that one which arrives late removes nothing written after its sender gave up.
// The first gets a ticket for a selection. Any write to that selection voids it, as does the end of the
// lead, and the second call is proposed only while it stands. Such writes wait briefly, or a meter that reports could never be deleted.
// A ticket is handed over only once the earlier writes to its selection are applied, so a read that follows sees all that it will remove.
package deletes

import (
	"cmp"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/node/replica/ordering"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// Pause parts a range's deletes. Each costs a flush and turns back the writes in flight, which must then get through.
	Pause = 250 * time.Millisecond
	// dropPause is the least after dropping copies, if that has held up no write. Writers wait for drops, and send more only then.
	dropPause  = 20 * time.Millisecond
	ticketLife = 10 * time.Minute
	// longestDelete is time enough for a ticket to come back, and then for the pause to end.
	longestDelete = protocol.MaxHold + Pause
	// maxTickets bounds those that a leader remembers, and the calls that wait for one.
	maxTickets = 256
	// These bound the deletes that share an entry, which must fit a message.
	maxBytesTogether = 1 << 20
	maxSpansTogether = 4 * protocol.MaxEraseSpans
)

// Leader is what a queue needs of the seat that has it.
type Leader interface {
	// State returns the applied one.
	State() *rangestate.State
	Fault(code protocol.Code, message string) protocol.Fault
	// Queued yields the writes that are yet to be proposed, and Proposed those that are yet to be applied.
	Queued() iter.Seq[Write]
	Proposed() iter.Seq[Write]
	// IsSettled reports whether it has applied an entry of its own term, and has begun no split or hand-over.
	IsSettled() bool
	// HasFlushed reports whether an entry is in its files.
	HasFlushed(index uint64) bool
	// AwaitsPins reports whether a proposal is to wait for a query that is taking pins. Only then does it ask whether it could wait.
	AwaitsPins(mayWait func() bool) bool
	Propose(command *rangestate.Command) bool
}

// Write is what deletes know of one.
type Write struct {
	ID       ordering.WriteID
	QueuedAt time.Duration
	Points   batch.Batch
	// Stores says that it has readings or exchanges to save. No other voids a ticket.
	Stores bool
}

// Queue is a leader's tickets. Those that have come back share an entry, and a pause follows it.
//
// A delete over HTTP cannot renew a ticket, and needs those of all its ranges to stand at once. So a ticket
// holds its writes whatever other deletes do, and none waits for another to come back.
type Queue struct {
	leader  Leader
	rand    *rand.Rand
	tickets []*ticket
	// asking wait for writes that the last delete held to get through.
	asking   []call
	proposal uint64
	// The pause ends at nextAt, or from hurriedAt on as soon as the last delete is in the leader's files.
	nextAt, hurriedAt time.Duration
	// heldSince outlasts an attempt, as each delete turns the write back, and it would wait anew for the next.
	heldSince map[ordering.WriteID]time.Duration
	// putOffAt is when a split or a hand-over began to wait for the deletes under way, or zero.
	putOffAt time.Duration
}

type call struct {
	request *protocol.EraseRequest
	done    func(protocol.WriteResult)
	// at is when it came.
	at time.Duration
}

// NewQueue returns one that lasts for one term of a leader.
func NewQueue(leader Leader, rand *rand.Rand) *Queue {
	return &Queue{leader: leader, rand: rand, heldSince: map[ordering.WriteID]time.Duration{}}
}

// Tickets counts those that it remembers.
func (q *Queue) Tickets() int { return len(q.tickets) }

// IsIdle reports whether it has no ticket, and nobody is waiting for one.
func (q *Queue) IsIdle() bool { return len(q.asking)+len(q.tickets) == 0 }

// Proposal is that of the deletes which are yet to be applied, or zero.
func (q *Queue) Proposal() uint64 { return q.proposal }

func (q *Queue) anyReturned() bool {
	return slices.ContainsFunc(q.tickets, func(t *ticket) bool { return t.state == returned })
}

// owesWrites reports whether a new ticket would hold up writes again that have just waited for a delete.
func (q *Queue) owesWrites(request *protocol.EraseRequest, now time.Duration) bool {
	return slices.ContainsFunc(q.tickets, func(t *ticket) bool {
		return t.heldWrites && (t.state == proposed || now < t.restUntil) && slices.ContainsFunc(t.selects.Spans, keys.Spans(request.Spans).Overlaps)
	})
}

func (q *Queue) underWay(now time.Duration) bool {
	return q.proposal != 0 || slices.ContainsFunc(q.tickets, func(t *ticket) bool { return t.holdsWrites(now) })
}

// PutsOff reports whether a split or a hand-over is to wait. It would void the tickets, and a delete that has used others would stop half-way.
func (q *Queue) PutsOff(now time.Duration) bool {
	if !q.underWay(now) {
		q.putOffAt = 0
		return false
	}
	q.putOffAt = cmp.Or(q.putOffAt, now)
	return now < q.putOffAt+longestDelete
}

// Take takes either call of a delete, and calls done exactly once. Advance must follow.
func (q *Queue) Take(now time.Duration, request *protocol.EraseRequest, done func(protocol.WriteResult)) {
	maps.DeleteFunc(q.heldSince, func(_ ordering.WriteID, since time.Duration) bool { return now > since+2*longestDelete })
	at := slices.IndexFunc(q.tickets, func(t *ticket) bool { return t.id == request.Ticket && t.isFor(request) })
	switch {
	case request.Ticket == 0 && len(q.asking) < maxTickets:
		q.asking = append(q.asking, call{request, done, now})
	case request.Ticket == 0:
		done(protocol.WriteResult{Fault: q.leader.Fault(protocol.Overloaded, "it is busy with other deletes")})
	case at < 0:
		done(q.ticketIsVoid())
	case q.tickets[at].state == used:
		done(protocol.WriteResult{Index: q.leader.State().Stamp()})
	default:
		t := q.tickets[at]
		t.state, t.waiting = max(t.state, returned), append(t.waiting, done)
	}
}

func (q *Queue) ticketIsVoid() protocol.WriteResult {
	return protocol.WriteResult{Fault: q.leader.Fault(protocol.Overtaken, "points that it selects may have been written since it was prepared")}
}

// drop voids tickets, or forgets used ones.
func (q *Queue) drop(unwanted func(*ticket) bool) {
	q.tickets = slices.DeleteFunc(q.tickets, func(t *ticket) bool {
		dropped := unwanted(t)
		if dropped {
			t.answer(q.ticketIsVoid())
		}
		return dropped
	})
}

// Holds reports whether a write is to stay in its queue for now, so as to void no ticket.
func (q *Queue) Holds(now time.Duration, w Write) bool {
	if len(q.tickets) == 0 {
		return false
	}
	since := cmp.Or(q.heldSince[w.ID], w.QueuedAt)
	waits := false
	for _, t := range q.tickets {
		// Once a ticket is back, other ranges may have taken their parts.
		patient := now < since+protocol.MaxHold || t.state == returned && now < since+longestDelete
		if patient && t.holdsWrites(now) && t.isVoidedBy(w) {
			waits, t.heldWrites, q.heldSince[w.ID] = true, true, since
		}
	}
	return waits
}

// NoteWrite takes one that is being proposed, and voids the tickets whose deletes would remove some of it.
func (q *Queue) NoteWrite(w Write) { q.drop(func(t *ticket) bool { return t.isVoidedBy(w) }) }

// Void voids the tickets that a test picks, of the deletes that are yet to be proposed.
func (q *Queue) Void(picks func(*protocol.EraseRequest) bool) {
	q.drop(func(t *ticket) bool { return t.state <= returned && picks(t.selects) })
}

// Advance hands over the tickets and proposes the deletes that need wait no longer.
func (q *Queue) Advance(now time.Duration) {
	q.asking = slices.DeleteFunc(q.asking, func(c call) bool { return q.draw(now, c) })
	q.drop(func(t *ticket) bool {
		splitOff := t.state <= returned && !q.leader.State().Descriptor.Span.Covers(t.hull())
		return splitOff || len(t.waiting) == 0 && now >= t.askedAt+ticketLife
	})
	if q.proposal == 0 && q.anyReturned() && q.pauseIsOver(now) {
		q.propose()
	}
	// Not at once, since whoever was put off may never ask in a gap between two deletes.
	if !q.underWay(now) && now >= q.putOffAt+2*longestDelete {
		q.putOffAt = 0
	}
	for _, t := range q.tickets {
		if len(t.askers) > 0 && q.leader.IsSettled() && !q.awaitsWrites(t) {
			t.askedAt, t.holdUntil = now, now+t.hold
			answerAll(&t.askers, protocol.WriteResult{Index: q.leader.State().Stamp(), Ticket: t.id})
		}
	}
}

func (q *Queue) pauseIsOver(now time.Duration) bool {
	return now >= q.nextAt || now >= q.hurriedAt && q.leader.HasFlushed(q.leader.State().Erased.Deleted)
}

func (q *Queue) awaitsWrites(t *ticket) bool {
	for w := range q.leader.Proposed() {
		if t.isVoidedBy(w) {
			return true
		}
	}
	return false
}

// draw draws the same ticket for as long as it stands, which shows that nothing has been written meanwhile.
func (q *Queue) draw(now time.Duration, c call) (drawn bool) {
	request := c.request
	at := slices.IndexFunc(q.tickets, func(t *ticket) bool { return t.state == given && t.isFor(request) })
	if at >= 0 && !request.Fresh.IsZero() && q.followsWrite(now, c) {
		return false
	}
	if at < 0 {
		if q.owesWrites(request, now) || q.followsWrite(now, c) {
			return false
		}
		if len(q.tickets) == maxTickets {
			oldest := q.tickets[max(0, slices.IndexFunc(q.tickets, func(t *ticket) bool { return t.state == used }))]
			q.drop(func(t *ticket) bool { return t == oldest })
		}
		at, q.tickets = len(q.tickets), append(q.tickets, &ticket{id: protocol.Ticket(q.rand.Uint64() | 1), selects: request})
	}
	t := q.tickets[at]
	t.askedAt, t.hold, t.askers = now, min(request.Hold, protocol.MaxHold), append(t.askers, c.done)
	return true
}

// followsWrite reports whether a new ticket is to wait for a write that other tickets have held for so long that it would void this one at once.
// It is sure of only half its hold, since its sender's tickets in other ranges must outlast this wait.
func (q *Queue) followsWrite(now time.Duration, c call) bool {
	if now >= c.at+longestDelete {
		return false
	}
	wanted := &ticket{selects: c.request}
	for w := range q.leader.Queued() {
		if since, held := q.heldSince[w.ID]; held && since+protocol.MaxHold < now+min(c.request.Hold, protocol.MaxHold)/2 && wanted.isVoidedBy(w) {
			return true
		}
	}
	return false
}

// nextTogether returns the tickets whose deletes are to share the next entry.
func (q *Queue) nextTogether() (together []*ticket) {
	spans, bytes := 0, 0
	for _, t := range q.tickets {
		// Writes that wait for a delete must not wait for a query too.
		if t.state != returned || q.leader.AwaitsPins(func() bool { return !t.selects.Drop && !t.heldWrites }) {
			continue
		}
		moreSpans, moreBytes := spans+len(t.selects.Spans), bytes+t.selects.NameBytes()
		if len(together) == 0 || t.selects.Drop == together[0].selects.Drop && moreSpans <= maxSpansTogether && moreBytes <= maxBytesTogether {
			together, spans, bytes = append(together, t), moreSpans, moreBytes
		}
	}
	return together
}

func (q *Queue) propose() {
	change, together := &rangestate.Change{Action: rangestate.Delete, Number: q.leader.State().Applied.Index}, q.nextTogether()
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
	command := rangestate.Command{Proposal: q.rand.Uint64() | 1, Change: change}
	if !q.leader.Propose(&command) {
		return
	}
	q.proposal = command.Proposal
	for _, t := range together {
		t.state = proposed
	}
}

// Applied takes the outcome of Proposal.
func (q *Queue) Applied(now time.Duration, changed bool) {
	q.proposal, q.nextAt = 0, now+Pause
	q.hurriedAt = now + dropPause
	if slices.ContainsFunc(q.tickets, func(t *ticket) bool { return t.state == proposed && (t.heldWrites || !t.selects.Drop) }) {
		q.hurriedAt = q.nextAt
	}
	// A split or a change of retention has come first.
	q.drop(func(t *ticket) bool { return t.state == proposed && !changed })
	for _, t := range q.tickets {
		if t.state == proposed {
			t.state, t.restUntil = used, q.nextAt
			t.answer(protocol.WriteResult{Index: q.leader.State().Stamp()})
		}
	}
}

// Abandon answers all calls, once the lead is lost.
func (q *Queue) Abandon() {
	refusal := protocol.WriteResult{Fault: q.leader.Fault(protocol.NotLeader, "this seat has lost the lead")}
	for _, c := range q.asking {
		c.done(refusal)
	}
	for _, t := range q.tickets {
		outcome := refusal
		if t.state == proposed {
			outcome.Fault.Code = protocol.Unknown
		}
		t.answer(outcome)
	}
}
