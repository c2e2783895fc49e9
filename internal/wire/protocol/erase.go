package protocol

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Custody
//msgp:replace whereabouts.Stamp with:uint64
//msgp:limit arrays:65536

// Limits on an EraseRequest. Every scan of the range passes over its spans until the files are rewritten.
const (
	MaxEraseSpans    = 256
	MaxEraseChannels = 16
)

// EraseRequest is a range's part of a delete, a change of retention or a restore's mark. It goes to the leader,
// and is Moved unless the range holds all of Spans.
type EraseRequest struct {
	// Note says what is asked in words, for the admin log.
	Note  string
	Range cluster.RangeID
	// Relay is as in a WriteRequest.
	Relay bool
	// Since is a committed entry of the range. A mark is Outdated if there has been another since.
	Since whereabouts.Stamp
	// Ticket is zero in MethodTicket, which asks for one. A delete is Overtaken unless the leader gave
	// it for the same selection, and has taken no write to that selection since.
	Ticket Ticket
	// Hold is how long such writes are to wait for the delete, up to MaxHold.
	Hold time.Duration
	// ShutOut has MethodTicket give none, but turn back the writes to the empty feeder that are on their way.
	ShutOut bool
	// Spans ascend, and do not overlap.
	Spans []keys.Span
	// From, To and Channels narrow a delete, as they do a keys.Selection.
	From, To int64
	Channels []string
	// Retention is set for MethodRetain.
	Retention *Retention
	// Mark is set for MethodMark, which removes nothing.
	Mark *restoring.Order
}

// Ticket names a leader's watch for writes to a selection.
type Ticket uint64

// MaxHold bounds the time that deletes keep a write waiting at a leader.
const MaxHold = time.Second

// Deletes reports whether the request is a delete, or asks for a ticket for one.
func (r *EraseRequest) Deletes() bool { return r.Retention == nil && r.Mark == nil }

// Selection returns what the request selects in one of its spans. A channel's exchanges go with it.
func (r *EraseRequest) Selection(span keys.Span) keys.Selection {
	return keys.Selection{Span: span, From: r.From, To: r.To, Channels: slices.Concat(r.Channels, keys.ExchangeChannels(r.Channels))}
}

// Method returns the call that carries the request.
func (r *EraseRequest) Method() Method {
	switch {
	case r.Retention != nil:
		return MethodRetain
	case r.Mark != nil:
		return MethodMark
	case r.Ticket == 0:
		return MethodTicket
	}
	return MethodDelete
}

// Retention is one version of the cluster's setting. A zero Period keeps everything.
type Retention struct {
	Version int64
	Period  time.Duration
	// Until, unless it is zero, is the latest time to step to. A range that holds the version already is asked to step there.
	Until int64
}

// Within returns a time, or Until if that is earlier.
func (r Retention) Within(at int64) int64 {
	if r.Until == 0 {
		return at
	}
	return min(at, r.Until)
}

// PurgeReply says how far a node is with taking deleted points off its disk.
type PurgeReply struct {
	Custody []Custody
	// Remnants names, in words, what else may hold such points: bytes that no range uses any more.
	Remnants []string
	// Replaced are the latest nodes to have left its ranges, unless it hears them. One whose disk has failed may still run.
	Replaced []cluster.Node
}

// Custody is a log or a store that has, or has had, the points of Span.
type Custody struct {
	Span  keys.Span
	Store bool
	// Deleted is the index of the latest delete that it knows of. It holds nothing that was deleted up to index Clean.
	Deleted, Clean uint64
	// Epoch is that of the last fork before a log's Deleted, or in a store. A store from before that fork never had the delete.
	Epoch uint64
}
