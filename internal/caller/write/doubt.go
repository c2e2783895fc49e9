package write

import (
	"fmt"

	"meterline/internal/caller/route"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// A gatherer that has not answered for a point may have saved it, and someone may since have corrected or deleted it. To write it again
// would bring it back. So a point that has been in doubt is only ever added, with the era in which it was offered, whatever else it needs.

// Part is some sorted points of a write. Unless Doubt is zero, they have been in doubt since an offer of that era.
type Part struct {
	Points *batch.Builder
	Doubt  whereabouts.Stamp
}

// SetParts is SetPoints for several, which go one after another. There must be one at least.
func (r *Rounds) SetParts(parts []Part) {
	r.SetPoints(parts[0].Points)
	r.doubt, r.parts = parts[0].Doubt, parts[1:]
}

// InDoubtSince is for points that another write has withdrawn with that Check.Doubt. It is for before the first Step.
func (w *Write) InDoubtSince(era whereabouts.Stamp) {
	w.rounds.doubt, w.offered = era, w.offered || era != 0
}

// stepParts takes the rounds through all that gatherers have left.
func (w *Write) stepParts(maySend bool) {
	for r := &w.rounds; ; w.layers = (layers{}) {
		if w.twins.layers > 0 {
			w.layers.step(r, maySend)
		} else {
			r.Step(maySend)
		}
		if !r.Complete() || len(r.parts) == 0 {
			return
		}
		r.SetParts(r.parts)
	}
}

// asAdds marks an attempt whose points are in doubt. It fails only if the client does not know of the version in which it offered them.
func (r *Rounds) asAdds(next *protocol.WritePiece) error {
	if r.doubt == 0 {
		return nil
	}
	return next.Adds.Set(r.Job.Router, protocol.Adds{Era: r.doubt, InDoubt: true})
}

func refusalInDoubt(fault protocol.Fault) error {
	return fmt.Errorf("%w: a node failed while it carried some of the points, and may have saved them; %s", route.ErrUnavailable, route.FaultText(fault))
}
