package route

import (
	"cmp"
	"fmt"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// MarkedError is the ErrUnavailable of keys that could be read, but are marked as possibly lost.
type MarkedError struct{ error }

func (e MarkedError) Unwrap() error { return e.error }

// noteLoss marks the frame if any key that it answers for is lost or disputed, or has yet to be restored.
func (f *frame) noteLoss(head *protocol.ScanFrame, disputed keys.Span, route *cluster.Route) {
	if head.Lost == nil && head.Unfilled == nil && disputed.Empty() {
		return
	}
	gap := Gap{Lost: true, loss: lossID{route.ID, head.Epoch}}
	if head.Unfilled != nil {
		if gap.Span = f.selected(head.Unfilled.Span); !gap.Span.Empty() {
			gap.Unfilled, gap.timed = head.Unfilled, true
		}
	}
	if head.Lost != nil && !f.selected(*head.Lost).Empty() {
		gap.Span, gap.timed = gap.Span.Hull(f.selected(*head.Lost)), false
	}
	if !gap.Span.Empty() {
		gap.Reason = "range " + route.ID.String() + " may lack acknowledged points, since a loss was accepted or a restore is incomplete; " +
			"ask for a partial answer, finish the restore, or send the data again and run `meterline loss resent`"
	}
	if disputed = f.selected(disputed); !disputed.Empty() {
		gap.Span, gap.timed = gap.Span.Hull(disputed), false
		gap.Reason = cmp.Or(gap.Reason, "range "+route.ID.String()+" has readings with one value under a feeder and another under none; "+
			"ask for a partial answer, or write the right values of those that `meterline status` names")
	}
	if !gap.Span.Empty() {
		f.lost = new(gap)
	}
}

// selected returns the frame's part of a span, unless that can hold no selected point.
func (f *frame) selected(span keys.Span) keys.Span {
	part := f.selection
	if part.Span = part.Span.Intersect(span); part.Span.Empty() || part.Empty() {
		return keys.Span{}
	}
	return part.Span
}

// spares reports whether a gap is only for other times than a query's. A keeper cannot tell that for
// the directory, which is read whole. The reads that a write makes have no times, and need all entries.
func (g *Gap) spares(times keys.Selection) bool {
	return g.timed && times.From < times.To && (times.To <= g.Unfilled.From || g.Unfilled.To <= times.From)
}

// WrittenOff reports whether keys may be missing for good, and not only until a restore has written them.
func (g *Gap) WrittenOff() bool { return g.Lost && !g.timed }

// extend joins the next frame's part of the same loss to a gap.
func (g *Gap) extend(next Gap) bool {
	if !g.Lost || g.loss != next.loss || g.Span.End != next.Span.Start {
		return false
	}
	g.cover(next)
	return true
}

// cover widens a gap to hold another.
func (g *Gap) cover(other Gap) {
	if g.Span, g.timed = g.Span.Hull(other.Span), g.timed && other.timed; g.Unfilled == nil {
		g.Unfilled = other.Unfilled
	} else if other.Unfilled != nil {
		g.Unfilled = &keys.Selection{Span: g.Span, From: min(g.Unfilled.From, other.Unfilled.From), To: max(g.Unfilled.To, other.Unfilled.To)}
	}
}

// putOff leaves a piece for a later round, and so another sequence number, if an accepted loss may have taken back the bound at its floor.
func (r *rounds) putOff(p *piece, at place) bool {
	if at.route == nil || at.route.Epoch == 0 || p.maybeSaved() {
		return false
	}
	p.search.close()
	p.search, p.settled, r.singly = nil, true, true
	r.later = append(r.later, &piece{from: p.from, to: p.to, first: p.first, floor: p.floor})
	r.env.stepAgain()
	return true
}

// reach returns how far a range that saves a piece may extend. If an accepted loss has taken back a bound, the range
// may hold the keys of another piece of the round. After a new split, that one would pass for a repeat of this one.
func (r *rounds) reach(p *piece, at place) keys.Key {
	if r.wave == nil && p.ceiling.Less(at.span.End) { // a wave's receipts would stand for the pieces that it has given back
		p.ceiling = keys.Everything.End
		for _, other := range r.pieces {
			if !other.settled && other.from > p.from && other.first.Less(p.ceiling) {
				p.ceiling = other.first
			}
		}
	}
	return keys.Span{Start: p.first, End: p.ceiling}.Intersect(at.span).End
}

// Doubt tells every range of points that the directory has lost entries. From then on, none takes a meter's first
// point on the strength of an earlier registration, so a listing that follows meets every meter whose entry may be gone.
type Doubt struct {
	env
	alarm    alarm
	patience time.Duration
	// wave is the alarm's latest, which has until the deadline.
	wave *rounds
	done bool
	err  error
}

// Doubt prepares the operation. It fails if some range does not take it within patience.
func (r *Router) Doubt(net Network, patience time.Duration) *Doubt {
	return &Doubt{env: env{router: r, net: net}, alarm: alarm{losses: []lossID{{}}, progress: new(alarmed)}, patience: patience}
}

// Step takes in replies and makes the calls that are due.
func (d *Doubt) Step(now time.Duration) {
	if d.done {
		return
	}
	if d.begin(now); d.wave == nil {
		d.deadline = now + d.patience
	}
	done, err := d.alarm.step(&d.env)
	if d.wave != d.alarm.wave {
		d.wave, d.deadline = d.alarm.wave, now+d.patience
	}
	if d.done = done; err != nil || !done && d.due(d.deadline) {
		d.Close(err)
	}
}

// Done reports whether the operation has ended.
func (d *Doubt) Done() bool { return d.done }

// Err is nil if every range has been told.
func (d *Doubt) Err() error { return d.err }

// Close ends the operation.
func (d *Doubt) Close(cause error) {
	if d.done {
		return
	}
	if cause = cmp.Or(cause, ErrTimeout); d.alarm.wave != nil {
		cause = d.alarm.wave.explain(cause)
	}
	d.done, d.err = true, fmt.Errorf("telling every range that the directory has lost entries: %w", cause)
	d.alarm.close()
}
