package protocol

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Custody Leftovers Claimant
//msgp:replace whereabouts.Stamp with:uint64
//msgp:limit arrays:65536

// Limits on an EraseRequest. Every scan of the range passes over its spans until the files are rewritten.
const (
	MaxEraseSpans    = 256
	MaxEraseChannels = 16
	// A yield or a drop has a span for each meter or stretch of readings, so it may have more, if their keys are short.
	maxTurnSpans = 4096
)

// EraseRequest is a range's part of a delete, a change of retention or of turns, or a restore's mark. It goes to the leader,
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
	// Drop says that a delete, or its ticket, is of replaced copies on the empty feeder.
	Drop bool
	// Spans ascend, and do not overlap.
	Spans []keys.Span
	// From, To and Channels narrow a delete, as they do a keys.Selection.
	From, To int64
	Channels []string
	// Retention is set for MethodRetain.
	Retention *Retention
	// Mark is set for MethodMark, which removes nothing.
	Mark *restoring.Order
	// Yield is set for MethodYield, whose spans each lie within one meter on one feeder. It is answered once their debts are paid.
	Yield *Claimant
	// One of these is set for MethodJoin. See turns.Change.
	Rule     *turns.Rule
	Resurvey bool
	// Dispute goes with Resurvey, and has Spans count as turns.Disputes.
	Dispute format.Field[format.V5, Flag]
	// Blind says that a delete's sender could not learn whether the empty feeder has copies of its readings. The range must then know that it has none.
	Blind format.Field[format.V5, Flag]
	// Fresh says that the sender has no earlier ticket to compare with, and so can wait for one that will stand for half of Hold.
	Fresh format.Field[format.V5, Flag]
	// Watch and Watched were sent at version 5, and only keep the positions of the later fields.
	Watch   format.Field[format.V5, Flag]
	Watched format.Field[format.V5, Ticket]
	// Onsets may go with Yield, and has a time for each span. Their pairs keep the turn for earlier ones.
	Onsets format.Field[format.V6, turns.Onsets]
	// RaisesEra is set for MethodRaiseEra, whose span leads it to the first range. The result's Index is the era.
	RaisesEra format.Field[format.V7, Flag]
	// ClosesListing is set for MethodCloseListing, whose spans pick ranges of the directory.
	ClosesListing format.Field[format.V7, Flag]
	// Setting is set for MethodCopySetting, whose spans pick ranges of points.
	Setting format.Field[format.V7, cluster.SettingCopy]
}

// Flag is the value of a format.Field that need only be set.
type Flag bool

// Claimant is a write that wants its meters' turns, and has been sent for them so many times.
type Claimant struct {
	Tries  uint32
	Writer uint64
}

// Outranks reports whether another write should wait for this one.
func (c Claimant) Outranks(other Claimant) bool {
	return c.Writer != other.Writer && cmp.Or(cmp.Compare(c.Tries, other.Tries), cmp.Compare(c.Writer, other.Writer)) > 0
}

// Room returns how many of the first spans one such request may have.
func (r *EraseRequest) Room(spans []keys.Span) (count int) {
	if r.Yield == nil && !r.Drop {
		return min(len(spans), MaxEraseSpans)
	}
	for bytes := 0; count < min(len(spans), maxTurnSpans) && bytes < MaxPieceBytes/2; count++ {
		bytes += len(spans[count].Start.Series) + len(spans[count].End.Series)
	}
	return count
}

// NameBytes returns the length of the names in its selections, each of which has all the channels and their exchanges.
func (r *EraseRequest) NameBytes() (bytes int) {
	for _, channel := range r.Channels {
		bytes += 2 * len(channel) * len(r.Spans)
	}
	for _, span := range r.Spans {
		bytes += len(span.Start.Series) + len(span.End.Series)
	}
	return bytes
}

// OfTurns reports whether the request changes nothing but the range's record of turns.
func (r *EraseRequest) OfTurns() bool { return r.Yield != nil || r.Rule != nil || r.Resurvey }

// OfFences reports whether it changes nothing but the era, or the directory's fence.
func (r *EraseRequest) OfFences() bool { return !r.RaisesEra.IsZero() || !r.ClosesListing.IsZero() }

// Ticket names a leader's watch for writes to a selection.
type Ticket uint64

// MaxHold bounds the time that deletes keep a write waiting at a leader.
const MaxHold = time.Second

// Deletes reports whether the request is a delete, or asks for a ticket for one.
func (r *EraseRequest) Deletes() bool {
	return r.Retention == nil && r.Mark == nil && !r.OfTurns() && !r.OfFences() && r.Setting.IsZero()
}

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
	case r.Yield != nil:
		return MethodYield
	case r.OfTurns():
		return MethodJoin
	case !r.RaisesEra.IsZero():
		return MethodRaiseEra
	case !r.ClosesListing.IsZero():
		return MethodCloseListing
	case !r.Setting.IsZero():
		return MethodCopySetting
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
	// Witnessed says that the sender has seen three nodes' clocks reach the Version. They then stand in for the range's own seats.
	Witnessed bool
}

// LeastRetentionStep is the least by which a horizon moves. Each step costs a flush.
const LeastRetentionStep = time.Second

// RetentionLag is how long a point may outlast a period.
func RetentionLag(period time.Duration) time.Duration {
	return min(max(period/100, LeastRetentionStep), time.Hour)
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
	// Name is the node's, since another may have taken its address.
	Name    string
	Custody []Custody
	// WrittenOff counts the stores that await an operator. No delete reaches them.
	WrittenOff int
	// Remnants names, in words, what else may hold such points: bytes that no range uses any more.
	Remnants  []string
	Leftovers Leftovers
	// Replaced are the nodes that have left its ranges, and have neither reported clean nor been declared scrapped.
	Replaced []cluster.Node
}

// Leftovers are the remnants that every delete adds to.
type Leftovers struct {
	// The log's files begin at LogStart, and may hold deleted points up to LogThrough.
	LogStart, LogThrough int64
	// FirstTainted is the lowest number of a file that may hold some, or zero. LastFile is the highest that any file has had.
	FirstTainted, LastFile uint64
}

// Custody is a log or a store that has, or has had, the points of Span.
type Custody struct {
	Span  keys.Span
	Store bool
	// Deleted is the index of the latest delete that it knows of. It holds nothing that was deleted up to index Clean.
	Deleted, Clean uint64
	// Epoch is that of the last fork before a log's Deleted, or in a store. A store from before that fork never had the delete.
	Epoch uint64
	// Named is the first delete whose meters a pull of changes would still name, if there is one.
	Named format.Field[format.V5, Index]
}

// Index is that of a log entry, as the value of a format.Field.
type Index uint64
