package route

import (
	"meterline/internal/cluster"
	"meterline/internal/keys"
)

// noteLoss marks the frame if any key that it answers for is among the lost.
func (f *frame) noteLoss(lost *keys.Span, route *cluster.Route) {
	if lost == nil {
		return
	}
	part := f.selection
	if part.Span = part.Span.Intersect(*lost); !part.Empty() {
		f.lost = &Gap{Span: part.Span, Lost: true, Reason: "range " + route.ID.String() + " may lack acknowledged points, since a loss was accepted; " +
			"ask for a partial answer, or send the data again and run `meterline loss resent`"}
	}
}

// extend joins the next frame's part of the same loss to a gap.
func (g *Gap) extend(next Gap) bool {
	if !g.Lost || g.Reason != next.Reason || g.Span.End != next.Span.Start {
		return false
	}
	g.Span.End = next.Span.End
	return true
}
