package route

import (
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
