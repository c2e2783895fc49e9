// Package pins is a node's part in pinned reads: it answers protocol.PinRequest, and keeps the views that those pin.
// The client decides whether they agree. journal/pinned-reads.md has the design, and experiments/pins a model.
//
// All of it is for the node's loop.
package pins

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Limits bound what pins cost a node.
type Limits struct {
	// Queries is how many one token may have pins for.
	Queries int
	// SnapshotBytes bounds the heads that are kept for them. Beyond it, those are flushed.
	SnapshotBytes int64
	// Erasure is how long after a delete they may keep its points on the disk.
	Erasure time.Duration
}

// DefaultLimits are for a node with so much room for heads. Operators are promised erasure in ten minutes.
func DefaultLimits(headBytes int64) Limits {
	return Limits{Queries: 256, SnapshotBytes: headBytes / 8, Erasure: 9 * time.Minute}
}

// Seats is what the table needs of a replica.Host.
type Seats interface {
	SeatsIn(keys.Spans) []replica.SeatState
	Read(now time.Duration, id cluster.RangeID, start keys.Key, done func(replica.ReadGrant))
	Hold(now time.Duration, by protocol.PinID, spans keys.Spans)
	EndHold(by protocol.PinID)
}

// Table has one node's pins.
type Table struct {
	self   string
	seats  Seats
	limits Limits
	rand   *rand.Rand
	now    time.Duration
	// sets are in order of arrival.
	sets []*set
	// marking wait for their leaders to be still.
	marking  []marking
	reviewAt time.Duration
}

// set is the pins of one attempt.
type set struct {
	query, id protocol.PinID
	attempt   uint32
	owner     owner
	until     time.Duration
	pins      []pin
	// ended says that it has left the table.
	ended bool
}

type pin struct {
	span keys.Span
	// grant is nil once the pin has been given up, for a reason.
	grant  *replica.ReadGrant
	reason string
}

// New returns an empty table for the node with a name.
func New(self string, seats Seats, limits Limits, random *rand.Rand) *Table {
	return &Table{self: self, seats: seats, limits: limits, rand: random}
}

func (t *Table) fault(code protocol.Code, message string) protocol.Fault {
	return protocol.Fault{Code: code, Message: "node " + t.self + " " + message}
}

// Serve calls done exactly once. The request must not change meanwhile.
func (t *Table) Serve(now time.Duration, caller Caller, request *protocol.PinRequest, done func(*protocol.PinReply)) {
	t.now = now
	t.drop(func(s *set) bool { return s.query == request.Query && s.attempt < request.Attempt })
	switch spans := keys.Spans(request.Spans); {
	case !slices.Equal(spans, spans.Disjoint()):
		done(&protocol.PinReply{Fault: t.fault(protocol.Invalid, "was asked to pin keys that are out of order")})
	case request.Step == protocol.PinMark:
		t.mark(request, done)
	case request.Step == protocol.PinTake:
		t.take(caller, request, done)
	case request.Step == protocol.PinCheck:
		t.readEach(request, func(*replica.ReadGrant, *protocol.PinnedRange) {}, func(reply *protocol.PinReply) {
			t.seats.EndHold(request.Query)
			done(reply)
		})
	case request.Step == protocol.PinKeep:
		t.keep(request)
		done(new(protocol.PinReply))
	default:
		done(&protocol.PinReply{Fault: t.fault(protocol.Invalid, fmt.Sprintf("knows no step %d of pinning", request.Step))})
	}
}

// Grant stands for the read check of a scan that names some pins.
func (t *Table) Grant(id protocol.PinID, start keys.Key) replica.ReadGrant {
	for _, s := range t.sets {
		if s.id != id {
			continue
		}
		if at := slices.IndexFunc(s.pins, func(p pin) bool { return p.span.Contains(start) }); at >= 0 && s.pins[at].grant != nil {
			return *s.pins[at].grant
		} else if at >= 0 {
			return replica.ReadGrant{Fault: t.fault(protocol.Unavailable, s.pins[at].reason)}
		}
	}
	return replica.ReadGrant{Fault: t.fault(protocol.Unavailable, "no longer has the query's pins, since it has restarted or has not heard from this client for "+protocol.PinLease.String()+"; ask again")}
}

// Count returns how many ranges are pinned, each once for every query.
func (t *Table) Count() (count int) {
	for _, s := range t.sets {
		for _, p := range s.pins {
			if p.grant != nil {
				count++
			}
		}
	}
	return count
}
