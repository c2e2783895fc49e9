package route

import (
	"fmt"

	"meterline/internal/cluster"
	"meterline/internal/whereabouts"
)

// A write may depend on something that a delete can take away. A range refuses a piece whose Since precedes its last delete.
// So such a piece names only an entry that was known before a check began, and no delete can come between the check and its saving.

// pointsPerCheck bounds such a piece, so that it can be checked and saved between two of a range's deletes.
const pointsPerCheck = 8192

// proviso is what a piece's last check allows.
type proviso struct {
	in   cluster.RangeID
	upTo whereabouts.Stamp
	// lapsed means that the range wants a later Since. void means that it has not saved any attempt so far, and never will.
	lapsed, void bool
}

// Check asks whether the sorted points from From up to To are still to be saved, by a read that begins now.
type Check struct {
	From, To int

	piece  *piece
	allows proviso
}

var errDeletedInDoubt = fmt.Errorf("%w: points that it corrects were deleted while an attempt was unanswered", ErrUnavailable)

// OnlyIfChecked has each piece wait for a Check, at first and after each delete in its range. It is for before the first Step.
func (w *Write) OnlyIfChecked() { w.rounds.needsChecks = true }

// TakeChecks returns some that are due. Each is to be answered with Checked.
func (w *Write) TakeChecks() (due []Check) {
	r := &w.rounds
	for points := 0; len(r.unchecked) > 0 && points < pointsPerCheck; r.unchecked = r.unchecked[1:] {
		p := r.unchecked[0]
		at := w.router.lookup(p.first)
		if p.settled || at.route == nil {
			p.checking = false
			w.stepAgain()
			continue
		}
		allows := proviso{in: at.route.ID, upTo: at.committed()}
		if p.proviso.in == allows.in {
			allows.upTo = max(allows.upTo, p.proviso.upTo)
		}
		due, points = append(due, Check{p.from, p.to, p, allows}), points+p.to-p.from
	}
	return due
}

// Checked takes the outcome of a check, and reports whether its points are withdrawn.
// The write then neither has saved them nor will, and its outcome is that of the others.
func (w *Write) Checked(c Check, passed bool) (withdrawn bool) {
	w.stepAgain()
	p := c.piece
	switch p.checking = false; {
	case p.settled:
	case passed:
		p.proviso = c.allows
	case p.maybeSaved() && !p.proviso.void:
		w.rounds.fail(errDeletedInDoubt)
	default:
		p.search.close()
		p.settled, withdrawn = true, true
	}
	return withdrawn
}

// awaitsCheck reports whether a piece may not be sent yet.
func (r *rounds) awaitsCheck(p *piece, at place) bool {
	if !p.checking && (p.proviso.in == at.route.ID && !p.proviso.lapsed || p.asksFirst(r.env, at)) {
		return false
	}
	if !p.checking && r.encode(p) {
		p.checking, r.unchecked = true, append(r.unchecked, p)
		r.env.leave() // or slow reads would hold up other writes at the gate
	}
	return true
}

// refused notes that a range wants a Since of at least index. If that is a delete's, it holds for every attempt.
func (v *proviso) refused(by cluster.RangeID, index whereabouts.Stamp, deleted bool) {
	if v.in == by && index > v.upTo {
		v.lapsed, v.void = true, v.void || deleted
	}
}
