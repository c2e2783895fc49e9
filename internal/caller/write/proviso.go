package write

import (
	"fmt"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
)

// A write may depend on something that a delete can take away. A range refuses a piece whose Since precedes its last delete.
// So such a piece names only an entry that was known before a check began, and no delete can come between the check and its saving.
// Nor can another write of its keys, which may have followed a change that the check has missed. The leader turns the piece back for that.

const (
	// pointsPerCheck bounds a small piece, which can be checked and saved between two of a range's deletes.
	pointsPerCheck = 8192
	// Each small piece costs a round, so pieces stay whole until manyDeletes have refused one. The first may only be news to the client.
	manyDeletes = 2
)

// proviso is what a piece's last check allows.
type proviso struct {
	in   cluster.RangeID
	upTo whereabouts.Stamp
	// lapsed means that the range wants a later Since. void means that it has not saved any attempt so far, and never will.
	lapsed, void bool
	// failed means that a check has, while attempts were out that may yet show whether the piece is saved.
	failed bool
	// deletes counts the piece's checks that became void.
	deletes int
}

// Check asks whether the sorted Points from From up to To are still to be saved, by a read that begins now.
type Check struct {
	Points   *batch.Builder
	From, To int
	// TooLarge means that it is to fail with no read, and its points are to go in another write, in small pieces.
	TooLarge bool
	// Unnamed means that it is also to fail if a named feeder holds a reading of its points with no feeder.
	Unnamed bool
	// Joined are the ascending pairs of its points whose meters have been on joined feeders.
	Joined []string
	// Doubt is as in a Part. If such points are withdrawn a gatherer may still have saved them, and their next write must be InDoubtSince.
	Doubt whereabouts.Stamp

	piece  *Piece
	allows proviso
	// turnedBack is the piece's count when the check began.
	turnedBack int
}

var errDeletedInDoubt = fmt.Errorf("%w: readings that it has with no feeder were deleted, or sent with one, while an attempt was unanswered", route.ErrUnavailable)

// OnlyIfChecked has each piece wait for a Check, at first, after each delete in its range, and whenever it is turned back. It is for before the first Step.
func (w *Write) OnlyIfChecked(smallPieces bool) {
	w.rounds.needsChecks, w.rounds.smallPieces = true, smallPieces
}

// TakeChecks returns some that are due. Each is to be answered with Checked.
func (w *Write) TakeChecks() (due []Check) {
	r := &w.rounds
	for points := 0; len(r.unchecked) > 0 && (!r.smallPieces || points < pointsPerCheck); r.unchecked = r.unchecked[1:] {
		p := r.unchecked[0]
		at := w.Router.Lookup(p.First)
		if p.IsSettled() || at.Route == nil {
			p.endCheck()
			w.StepAgain()
			continue
		}
		allows := proviso{in: at.Route.ID, upTo: at.Committed(), deletes: p.proviso.deletes}
		if p.proviso.in == allows.in {
			allows.upTo = max(allows.upTo, p.proviso.upTo)
		}
		tooLarge := p.proviso.starved() && p.To-p.From > pointsPerCheck
		due, points = append(due, Check{r.Points, p.From, p.To, tooLarge, r.unnamed(p), r.joinedIn(p), r.doubt, p, allows, p.turnedBack}), points+p.To-p.From
	}
	return due
}

// SetValue changes one of a check's points, before it is answered.
func (c Check) SetValue(i int, value float64) {
	c.Points.SetValue(i, value)
	c.piece.Batch = nil
}

// Checked takes the outcome of a check, and reports whether its points are withdrawn.
// The write then neither has saved them nor will, and its outcome is that of the others.
func (w *Write) Checked(c Check, passed bool) (withdrawn bool) {
	w.StepAgain()
	p := c.piece
	switch p.endCheck(); {
	case p.IsSettled():
	case passed:
		p.proviso = c.allows
		p.proviso.lapsed = p.turnedBack != c.turnedBack
	case p.InDoubt() && !p.proviso.void:
		w.rounds.Fail(errDeletedInDoubt)
	case p.MaybeSaved() && !p.proviso.void:
		p.proviso.lapsed, p.proviso.failed = true, true
	default:
		p.Settle()
		withdrawn = true
	}
	return withdrawn
}

// awaitsCheck reports whether a piece may not be sent yet.
func (r *Rounds) awaitsCheck(p *Piece, at route.Place) bool {
	if p.state != checking && (p.proviso.in == at.Route.ID && !p.proviso.lapsed || p.AsksFirst(&r.Job.Env, at)) {
		return false
	}
	if p.proviso.failed && !p.proviso.void && p.MaybeSaved() && !p.InDoubt() {
		return true
	}
	if p.state != checking && r.encode(p) {
		p.state, r.unchecked = checking, append(r.unchecked, p)
		r.smallPieces = r.smallPieces || p.proviso.starved()
		r.Job.Leave() // or slow reads would hold up other writes at the gate
	}
	return true
}

// refused notes that a range wants a Since of at least index. If that is a delete's, it holds for every attempt.
func (v *proviso) refused(by cluster.RangeID, index whereabouts.Stamp, deleted bool) {
	if v.in == by && index > v.upTo {
		if v.lapsed = true; deleted && !v.void {
			v.void, v.deletes = true, v.deletes+1
		}
	}
}

func (v *proviso) starved() bool { return v.void && v.deletes >= manyDeletes }
