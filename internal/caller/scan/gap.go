package scan

import (
	"cmp"
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Gap is keys that a query could not read.
type Gap struct {
	Span keys.Span
	// Reason names the range, the nodes that were asked and what they said.
	Reason string
	// Lost means that the keys were read, but may lack points since a loss was accepted.
	Lost bool
	// Unfilled is set if a restore has yet to write some of them, between its two times. timed means that nothing else is amiss.
	Unfilled *keys.Selection
	timed    bool
	Loss     LossID
}

// LossID names one accepted loss, as one range knows it.
type LossID struct {
	In    cluster.RangeID
	Epoch uint64
}

// MarkedError is the ErrUnavailable of keys that could be read, but are marked as possibly lost.
type MarkedError struct{ error }

func (e MarkedError) Unwrap() error { return e.error }

// noteLoss marks the frame if any key that it answers for is lost or disputed, or has yet to be restored.
func (f *Frame) noteLoss(head *protocol.ScanFrame, disputed keys.Span, route *cluster.Route) {
	if head.Lost == nil && head.Unfilled == nil && disputed.Empty() {
		return
	}
	gap := Gap{Lost: true, Loss: LossID{route.ID, head.Epoch}}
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
func (f *Frame) selected(span keys.Span) keys.Span {
	part := f.Selection
	if part.Span = part.Span.Intersect(span); part.Span.Empty() || part.Empty() {
		return keys.Span{}
	}
	return part.Span
}

// Spares reports whether a gap is only for other times than a query's. A keeper cannot tell that for
// the directory, which is read whole. The reads that a write makes have no times, and need all entries.
func (g *Gap) Spares(times keys.Selection) bool {
	return g.timed && times.From < times.To && (times.To <= g.Unfilled.From || g.Unfilled.To <= times.From)
}

// WrittenOff reports whether keys may be missing for good, and not only until a restore has written them.
func (g *Gap) WrittenOff() bool { return g.Lost && !g.timed }

// extend joins the next frame's part of the same loss to a gap.
func (g *Gap) extend(next Gap) bool {
	if !g.Lost || g.Loss != next.Loss || g.Span.End != next.Span.Start {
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

// AsError is for a read that cannot do without the gap's keys.
func (g *Gap) AsError() error {
	err := fmt.Errorf("%w: cannot read %s: %s", route.ErrUnavailable, g.Span, g.Reason)
	if g.Lost {
		return MarkedError{err}
	}
	return err
}

// MaxGaps is how many gaps a query names one by one. A list of meters may meet one for each.
const MaxGaps = 1000

// AddGap returns an answer's gaps with one more. mayRepeat says that they may have it already.
func AddGap(gaps []Gap, gap Gap, mayRepeat bool) []Gap {
	switch n := len(gaps); {
	case n >= MaxGaps:
		return lumpGap(gaps, gap)
	case n > 0 && gaps[n-1].extend(gap):
	case !mayRepeat || !slices.ContainsFunc(gaps, func(known Gap) bool { return known.Span.Covers(gap.Span) && (gap.Lost || !known.Lost) }):
		return append(gaps, gap)
	}
	return gaps
}

// lumpGap has the gaps beyond MaxGaps covered by one for each kind.
func lumpGap(gaps []Gap, gap Gap) []Gap {
	for i := MaxGaps; i < len(gaps); i++ {
		if lump := &gaps[i]; lump.Lost == gap.Lost && keys.DirectorySpace.Contains(lump.Span.Start) == keys.DirectorySpace.Contains(gap.Span.Start) {
			lump.cover(gap)
			return gaps
		}
	}
	gap.Reason = fmt.Sprintf("this covers all gaps after the first %d, and the keys between them; the first of them: %s", MaxGaps, gap.Reason)
	return append(gaps, gap)
}
