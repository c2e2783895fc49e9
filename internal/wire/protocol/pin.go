package protocol

import (
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple PinRequest PinReply PinnedRange
//msgp:replace whereabouts.Stamp with:uint64
//msgp:limit arrays:65536

const (
	// PinHold bounds a hold, and a leader answers PinMark after half of it at the latest.
	PinHold = 2 * time.Second
	// PinLease is how long a node keeps a query's pins after PinTake or PinKeep.
	PinLease = 2 * time.Minute
	// MaxPinSpans bounds a PinRequest.
	MaxPinSpans = 4096
)

// PinID is random, and never zero.
type PinID uint64

// PinStep is a round of calls. Each begins once the one before has ended on all nodes that count.
type PinStep uint8

// The steps.
const (
	// PinMark asks every seat how far it has come.
	PinMark PinStep = iota + 1
	// PinTake has every keeper make a read check, and pin its range.
	PinTake
	// PinCheck has every keeper make another, and name its range's latest stir. It ends the hold.
	PinCheck
	// PinKeep renews the pins that have any of the spans, and ends the others and the hold.
	PinKeep
)

// PinRequest is for all of a node's seats that have any of some keys. It may be repeated.
type PinRequest struct {
	// Spans ascend, and do not overlap.
	Spans []keys.Span
	// Query stays through its attempts, each of which ends the pins of the earlier ones.
	Query   PinID
	Attempt uint32
	Step    PinStep
	// Hold, with PinMark, puts off deletes and the writes that would leave a debt. Without it, a PinMark ends the query's hold.
	Hold bool
	// From and To bound the times that will be read.
	From, To int64
	// For, with PinTake from a gateway, names the token of whoever has asked it.
	For format.Field[format.V7, TokenName]
}

// TokenName is a token's name in tokens.sha256.
type TokenName string

// PinReply leaves out the ranges that the node cannot answer for.
type PinReply struct {
	// Fault is that of the whole call, or else of the first such range.
	Fault  Fault
	Node   string
	Ranges []PinnedRange
	// Partners, for PinMark, are the addresses of those ranges' seats.
	Partners []string
	// Pins, for PinTake, is for ScanRequest.Pins. The node draws it, so that a call which comes again after a restart cannot pass for the first.
	Pins PinID
}

// PinnedRange is one seat's answer.
type PinnedRange struct {
	ID    cluster.RangeID
	Span  keys.Span
	Order cluster.Order
	// Stamp is the seat's latest entry for PinMark, and the latest stir for the other steps.
	Stamp whereabouts.Stamp
	// Pinned, for PinTake, is the pin's latest entry.
	Pinned whereabouts.Stamp
	// Ready, for PinMark, says that the seat leads. For PinTake it says that no debt, survey or hole would refuse a scan.
	Ready bool
}
