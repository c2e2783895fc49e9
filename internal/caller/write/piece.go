package write

import (
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// state is what is to become of a piece. Attempts that are out may be answered in any state.
//
//	sending <-> checking                  only a sender's own
//	sending --> returning --> refused  only a Proxy's
//	any     --> settled
type state uint8

const (
	// sending: it goes to its range whenever an attempt is due, unless it has meters to register first.
	sending state = iota
	// checking: it waits for the outcome of a Check.
	checking
	// returning: it goes back to its senders once its attempts have ended.
	returning
	// refused: it is returning because its range has refused it.
	refused
	// settled: it is saved, withdrawn, given back or replaced by other pieces.
	settled
)

// outcome is what has come of those attempts of a piece that have ended.
type outcome uint8

const (
	// nothingSaved: none can have taken effect.
	nothingSaved outcome = iota
	// indexTold: nor can any here, and one that only asked for an index was answered.
	indexTold
	// unknown: one may have.
	unknown
)

// Piece is the points of one round that go to one range.
type Piece struct {
	state    state
	From, To int
	// floor is the range bound that parts this piece from those to its left. A
	// route that starts below it is stale, and must not be used: two pieces with
	// one sequence number would look to that range like a write and its repeat.
	floor keys.Key
	// ceiling is at or before the first key of the next piece to its right. See Rounds.reach.
	ceiling keys.Key
	delivery

	outcome outcome
	// asking counts the open attempts that have no points, and only ask for an index.
	asking int
	// whole is a piece that this one was cut from while it had attempts open. Those are this one's too.
	whole *Piece
	// since is below the log index of every attempt that may have been saved.
	since whereabouts.Stamp

	replies
	proviso proviso
	newcomers
	Parting
}

// replies is what a piece has heard, short of being saved.
type replies struct {
	// HeardAt is when a seat last answered it, or it was cut at a range that had just been found.
	// An answer that points elsewhere does not count, and sets MayBeCutOff.
	HeardAt     time.Duration
	MayBeCutOff bool
	// evicted means that a leader has refused it because it no longer knows the writer.
	evicted bool
	// overtakenAt is the entry that range overtakenIn named when it last refused the piece.
	// nextBeganBy is that answer's BeganBy, and beganBy the one that goes with the next attempt.
	overtakenAt, beganBy, nextBeganBy whereabouts.Stamp
	overtakenIn                       cluster.RangeID
	refusedAt                         time.Duration
	// turnedBack counts such answers.
	turnedBack int
	// shrinkBy, unless zero, means that it is to be cut if its attempts end by then.
	shrinkBy time.Duration
}

// newcomers is a piece's part in registrations.
type newcomers struct {
	// Unregistered lists the series whose directory entries are being written, by position. Until it is nil, the piece is not sent.
	Unregistered []uint32
	// AskedAt is when the leader asked for them. Registered is the same, once they are done.
	AskedAt, Registered whereabouts.Stamp
	// notify means that it has also asked for the meters' other feeders to be told.
	notify bool
	// ids says which of those must yield. joined are the ascending pairs that have had any, and may reach beyond the piece.
	ids    declared.IDs
	joined []string
	// onsets has the time from which the others have yielded to such a pair, unless they have yielded all. reachesBack has it ask for all.
	onsets      onsets
	reachesBack bool
	listings    listings
	// after, if set, is a piece that is to be registered first.
	after *Piece
}

// Parting is for a Proxy's piece that only some of its senders' points hold up.
type Parting struct {
	// SetAside means that it stands only for the points that are set aside, while their meters are registered. It is never sent again.
	SetAside bool
	// Offers are set if it stands only for the others.
	Offers *receipts.Tickets
	// KnownLeft means that those of its points which need no registration have gone back ahead of it.
	KnownLeft bool
	// Blamed are the positions of the series for which it has been refused, if its range could tell.
	Blamed []uint32
}

// newPiece returns one that has yet to find its range.
func (r *Rounds) newPiece(from, to int, floor keys.Key) *Piece {
	return &Piece{From: from, To: to, floor: floor, delivery: delivery{First: r.Points.Key(from)}}
}

// Rest returns a piece with the same bounds that stands only for the points of some offers.
func (p *Piece) Rest(offers *receipts.Tickets) *Piece {
	return &Piece{
		From: p.From, To: p.To, floor: p.floor, ceiling: p.ceiling,
		delivery: delivery{First: p.First, size: sized}, replies: replies{HeardAt: p.HeardAt}, Parting: Parting{Offers: offers},
	}
}

// Settle ends the piece, whatever has become of its points.
func (p *Piece) Settle() {
	p.Search.Close()
	p.state = settled
}

// Return has a Proxy's piece sent no more.
func (p *Piece) Return() { p.state = max(p.state, returning) }

// Refuse is Return for one that its range has refused.
func (p *Piece) Refuse() { p.state = max(p.state, refused) }

func (p *Piece) endCheck() {
	if p.state == checking {
		p.state = sending
	}
}

// IsSettled reports whether it has ended.
func (p *Piece) IsSettled() bool { return p.state == settled }

// IsReturning reports whether it waits to go back to its senders.
func (p *Piece) IsReturning() bool { return p.state == returning || p.state == refused }

// IsRefused reports whether it does so because its range has refused it.
func (p *Piece) IsRefused() bool { return p.state == refused }

// MaybeSaved reports whether any attempt so far could have taken effect, or still can.
func (p *Piece) MaybeSaved() bool {
	return p != nil && (p.outcome == unknown || len(p.open) > p.asking || p.whole.MaybeSaved())
}

// InDoubt reports whether an attempt that has ended could have taken effect.
func (p *Piece) InDoubt() bool { return p != nil && (p.outcome == unknown || p.whole.InDoubt()) }

// prepare returns the next attempt.
func (p *Piece) prepare(at route.Place, r *Rounds) protocol.WritePiece {
	// Whatever this range saves from now on has a greater index than known. The
	// index of another range says nothing here, as two halves count on separately.
	known := at.Committed()
	if r.Repeatable || !p.MaybeSaved() || known < p.since {
		p.since = known
	}
	if p.proviso.in == at.Route.ID {
		p.since = min(p.since, p.proviso.upTo)
	}
	next := protocol.WritePiece{
		Range: at.Route.ID, Generation: at.Route.Generation(), Since: p.since, Seen: known, Registered: p.Registered, Kind: r.Kind, Batch: p.Batch,
	}
	if p.overtakenIn == at.Route.ID && r.Kind != whereabouts.Amend {
		next.Seen, next.BeganBy = p.overtakenAt, p.beganBy
	} else if r.needsChecks {
		next.Seen = p.proviso.upTo
	}
	return next
}

// AsksFirst reports whether the next attempt should leave the points out, and so leave no doubt if it goes unanswered.
func (p *Piece) AsksFirst(e *route.Env, at route.Place) bool {
	return e.Router.IndexLife != 0 && e.Now >= at.StaleAt && p.outcome != indexTold && !p.MaybeSaved()
}

// describe says what is holding the piece up.
func (p *Piece) describe() string {
	switch {
	case p.state == checking:
		return "still looking for the readings that it corrects or adds, from " + p.First.String()
	case p.evicted && p.MaybeSaved() && (p.Route != nil || p.Search == nil):
		return p.delivery.describe() + "; the writer is not in the retry table, so the range cannot tell whether an unanswered attempt was saved"
	}
	return p.delivery.describe()
}
