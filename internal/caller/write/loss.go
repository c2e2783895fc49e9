package write

import (
	"cmp"
	"fmt"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/keys"
)

// putOff leaves a piece for a later round, and so another sequence number, if an accepted loss may have taken back the bound at its floor.
func (r *Rounds) putOff(p *Piece, at route.Place) bool {
	if at.Route == nil || at.Route.Epoch == 0 || p.MaybeSaved() {
		return false
	}
	p.Settle()
	p.Search, r.singly = nil, true
	r.Later = append(r.Later, r.newPiece(p.From, p.To, p.floor))
	r.Job.StepAgain()
	return true
}

// reach returns how far a range that saves a piece may extend. If an accepted loss has taken back a bound, the range
// may hold the keys of another piece of the round. After a new split, that one would pass for a repeat of this one.
func (r *Rounds) reach(p *Piece, at route.Place) keys.Key {
	if r.Proxy == nil && p.ceiling.Less(at.Span.End) { // a wave's receipts would stand for the pieces that it has given back
		p.ceiling = keys.Everything.End
		for _, other := range r.Pieces {
			if !other.IsSettled() && other.From > p.From && other.First.Less(p.ceiling) {
				p.ceiling = other.First
			}
		}
	}
	return keys.Span{Start: p.First, End: p.ceiling}.Intersect(at.Span).End
}

// Doubt tells every range of points that the directory has lost entries. From then on, none takes a meter's first
// point on the strength of an earlier registration, so a listing that follows meets every meter whose entry may be gone.
type Doubt struct {
	Job
	alarm    alarm
	patience time.Duration
	// latest is the alarm's latest, which has until the deadline.
	latest *Rounds
	done   bool
	err    error
}

// Doubt prepares the operation. It fails if some range does not take it within patience.
func (r *Writer) Doubt(net route.Network, patience time.Duration) *Doubt {
	return &Doubt{Job: r.NewJob(net), alarm: alarm{losses: []scan.LossID{{}}, progress: new(alarmed)}, patience: patience}
}

// Step takes in replies and makes the calls that are due.
func (d *Doubt) Step(now time.Duration) {
	if d.done {
		return
	}
	if d.Begin(now); d.latest == nil {
		d.Deadline = now + d.patience
	}
	done, err := d.alarm.step(&d.Job)
	if d.latest != d.alarm.telling {
		d.latest, d.Deadline = d.alarm.telling, now+d.patience
	}
	if d.done = done; err != nil || !done && d.Due(d.Deadline) {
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
	if cause = cmp.Or(cause, ErrTimeout); d.alarm.telling != nil {
		cause = d.alarm.telling.Explain(cause)
	}
	d.done, d.err = true, fmt.Errorf("telling every range that the directory has lost entries: %w", cause)
	d.alarm.close()
}
