package pins

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

type marking struct {
	spans keys.Spans
	until time.Duration
	done  func(*protocol.PinReply)
}

// mark makes no read check. Any entry that was committed before the pins will do, and an old one can only fail the check.
func (t *Table) mark(request *protocol.PinRequest, done func(*protocol.PinReply)) {
	m := marking{spans: request.Spans, until: t.now, done: done}
	if request.Hold {
		t.seats.Hold(t.now, request.Query, request.Spans)
		m.until += protocol.PinHold / 2
	} else {
		t.seats.EndHold(request.Query)
	}
	if !t.answer(m) {
		t.marking = append(t.marking, m)
	}
}

// Advance comes before each turn of the seats.
func (t *Table) Advance(now time.Duration) {
	t.now = now
	if t.marking = slices.DeleteFunc(t.marking, t.answer); now >= t.reviewAt && len(t.sets) > 0 {
		t.reviewAt = now + min(t.limits.Erasure, protocol.PinLease)/32
		t.review()
	}
}

func (t *Table) answer(m marking) (answered bool) {
	seats := t.seats.SeatsIn(m.spans)
	if t.now < m.until && slices.ContainsFunc(seats, func(s replica.SeatState) bool { return s.Leads && !s.Still }) {
		return false
	}
	reply := new(protocol.PinReply)
	for _, s := range seats {
		reply.Ranges = append(reply.Ranges, protocol.PinnedRange{ID: s.Descriptor.ID, Span: s.Descriptor.Span, Stamp: s.Applied, Ready: s.Leads})
		for _, seat := range s.Descriptor.Seats {
			reply.Partners = append(reply.Partners, seat.Node.Addr)
		}
	}
	slices.Sort(reply.Partners)
	reply.Partners = slices.Compact(reply.Partners)
	m.done(reply)
	return true
}

func (t *Table) take(caller Caller, request *protocol.PinRequest, done func(*protocol.PinReply)) {
	by := ownerOf(caller, request)
	if held, full := t.allowance(by); full {
		done(&protocol.PinReply{Fault: t.fault(protocol.Overloaded, fmt.Sprintf("has pins for %d long queries of this token, which is the limit; try again when one has ended", held))})
		return
	}
	s := &set{query: request.Query, attempt: request.Attempt, id: protocol.PinID(t.rand.Uint64() | 1), owner: by, until: t.now + protocol.PinLease}
	t.sets = append(t.sets, s)
	t.readEach(request, func(grant *replica.ReadGrant, answer *protocol.PinnedRange) {
		if s.ended {
			return
		}
		parts := keys.Spans(request.Spans).Near(grant.Route.Span)
		span := parts.Hull().Intersect(grant.Route.Span)
		grant = grant.Pinned(grant.Store.Pin(span, t.limits.SnapshotBytes))
		s.pins = append(s.pins, pin{span: span, grant: grant})
		record := grant.Turns()
		answer.Pinned = whereabouts.StampAt(grant.Route.Epoch, grant.Store.Through())
		answer.Ready = len(grant.Store.Status().Holes) == 0 && !slices.ContainsFunc(parts, func(part keys.Span) bool {
			selection := keys.Selection{Span: part.Intersect(span), From: request.From, To: request.To}
			return record.Owes(selection) || record.AwaitsSurvey(&selection)
		})
	}, func(reply *protocol.PinReply) {
		reply.Node, reply.Pins = t.self, s.id
		done(reply)
	})
}

// readEach makes a read check on each range of a request that the node keeps, and lets granted add to each answer.
func (t *Table) readEach(request *protocol.PinRequest, granted func(*replica.ReadGrant, *protocol.PinnedRange), done func(*protocol.PinReply)) {
	reply, waiting := new(protocol.PinReply), 0
	var read func(spans keys.Spans)
	ended := func() {
		if waiting--; waiting == 0 {
			done(reply)
		}
	}
	read = func(spans keys.Spans) {
		waiting++
		defer ended()
		for _, each := range t.seats.SeatsIn(spans) {
			span := each.Descriptor.Span
			if seat, _ := each.Descriptor.SeatOn(t.self); !seat.Keeper {
				continue
			}
			waiting++
			t.seats.Read(t.now, each.Descriptor.ID, span.Start, func(grant replica.ReadGrant) {
				defer ended()
				if grant.Fault.Code != protocol.OK {
					reply.Fault.Code, reply.Fault.Message = grant.Fault.Code, grant.Fault.Message
					return
				}
				if len(spans.Near(grant.Route.Span)) > 0 {
					seat, _ := grant.Route.SeatOn(t.self)
					answer := protocol.PinnedRange{ID: grant.Route.ID, Span: grant.Route.Span, Order: seat.Order, Stamp: grant.Stirred}
					granted(&grant, &answer)
					reply.Ranges = append(reply.Ranges, answer)
				}
				if splitOff := (keys.Span{Start: grant.Route.Span.End, End: span.End}); !splitOff.Empty() {
					read(spans.Near(splitOff).Within(splitOff))
				}
			})
		}
	}
	read(request.Spans)
}
