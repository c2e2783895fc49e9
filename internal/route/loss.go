package route

import (
	"cmp"
	"fmt"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/protocol"
)

// noteLoss marks the frame if any key that it answers for is among the lost.
func (f *frame) noteLoss(head *protocol.ScanFrame, route *cluster.Route) {
	if head.Lost == nil {
		return
	}
	part := f.selection
	if part.Span = part.Span.Intersect(*head.Lost); !part.Empty() {
		f.lost = &Gap{Span: part.Span, Lost: true, loss: lossID{route.ID, head.Epoch}, Reason: "range " + route.ID.String() + " may lack acknowledged points, since a loss was accepted or a restore is incomplete; " +
			"ask for a partial answer, finish the restore, or send the data again and run `meterline loss resent`"}
	}
}

// extend joins the next frame's part of the same loss to a gap.
func (g *Gap) extend(next Gap) bool {
	if !g.Lost || g.loss != next.loss || g.Span.End != next.Span.Start {
		return false
	}
	g.Span.End = next.Span.End
	return true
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
