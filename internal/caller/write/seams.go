package write

import (
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// Package gather has a part in writes through these.

// Gathering offers the points of scattered writes to gatherers.
type Gathering interface {
	// Offer returns nil unless the points of some rounds, which have yet to begin, may be worth it.
	Offer(r *Rounds, timeout time.Duration) Stage
	// OfferEntries is Registrar.OfferEntries for a sender's own registration.
	OfferEntries(job *Job, g *Registration) Stage
	// Carrying reports whether some writes are with couriers, and so long silent on purpose.
	Carrying() bool
}

// Stage comes before some rounds, and leaves them the points that it has not saved.
type Stage interface {
	// Step reports whether the stage is over.
	Step(maySend bool) (over bool)
	// AwaitsOutcome reports whether a call is out that may tell what has become of some points.
	AwaitsOutcome() bool
	// MaybeSaved reports whether points that have no outcome yet may have been saved, or still can be.
	MaybeSaved() bool
	// Explain adds to cause what the stage is waiting for, if anything.
	Explain(cause error) error
	Close()
}

// noStage is over from the start.
type noStage struct{}

func (noStage) Step(bool) bool            { return true }
func (noStage) AwaitsOutcome() bool       { return false }
func (noStage) MaybeSaved() bool          { return false }
func (noStage) Explain(cause error) error { return cause }
func (noStage) Close()                    {}

// Proxy has rounds save the points of other senders. It can do only what those have vouched for, and leaves the rest to them.
type Proxy interface {
	// MaySend reports whether a piece may go to a range, if only to ask for an index.
	MaySend(*Piece, route.Place) bool
	// Limit keeps an attempt to what the senders have vouched for.
	Limit(*Piece, protocol.WritePiece) protocol.WritePiece
	// TakeRefusal reports whether an answer is one that only the senders can act on.
	TakeRefusal(*Piece, *protocol.WriteResult) bool
	// IsCarried reports whether its calls stand for so many writes that none may be refused.
	IsCarried() bool
}

// Registrar is the rest of a Proxy whose rounds register meters themselves, as those of version 6 do.
type Registrar interface {
	// Bar leaves some points to their senders, should they not be saved.
	Bar(from, to int)
	// AwaitsRefusals reports whether to wait with a registration, which so many pieces need so far.
	AwaitsRefusals(refused int) bool
	// OfferEntries returns what comes before a new registration's listing, or nil.
	OfferEntries(*Registration) Stage
	// NoteListed hears of entries that are saved, and whose meters have no other that matters. Those need no more of the registration.
	NoteListed(g *Registration, entries []string)
	// CutsShort reports whether a slow registration is to end, for those of its pieces that it then has.
	CutsShort(*Registration) bool
}
