package server

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	proveEvery = time.Second
	// A node spends at most a provingShare of its time on proofs, so that an upgrade does not crowd the directory.
	provingShare = 4
)

// prove completes the records by which the ranges that this node leads spare queries the directory.
func (r *runner) prove(ctx context.Context) error {
	for pause := r.untilNext(proveEvery); sleep(ctx, pause); {
		pause = r.untilNext(proveEvery)
		due, _ := ask(ctx, r, r.node.Seats.DueProofs)
		if len(due) == 0 {
			continue
		}
		// One that cannot be made must not hold up the rest.
		proof, began := due[rand.IntN(len(due))], r.clock()
		var err error
		if proof.Span, err = r.gateway.Prove(ctx, proof.Span); err != nil {
			r.Logger.Debug("looking up a range's meters", "range", proof.Range.String(), "error", err)
			pause += provingShare * min(r.clock()-began, proveEvery)
			continue
		}
		r.post(func(now time.Duration) { r.node.Seats.Prove(now, proof) })
		pause = max((provingShare-1)*(r.clock()-began), proveEvery/20)
	}
	return nil
}
