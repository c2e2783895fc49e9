package admin

import (
	"context"
	"time"

	"meterline/internal/points/keys"
)

const (
	metersPerProof = 16 << 10
	// proofPatience is long, since listing a range's meters may read all of its files.
	proofPatience = time.Minute
)

// Prove is for nodes, and no part of the public interface. It completes a range's record of
// its meters' other feeders for the first keys of a span, and returns those keys.
func (c *Client) Prove(ctx context.Context, span keys.Span) (keys.Span, error) {
	d := c.remote.NewDriver(ctx)
	defer d.End()
	proof := c.remote.Router().Prove(d, span, metersPerProof, proofPatience)
	for !proof.Done() {
		d.Advance(proof)
	}
	return proof.Proven(), proof.Err()
}
