package client

import (
	"context"

	"meterline/internal/caller/query"
	"meterline/internal/points/plan"
)

type (
	// Answer streams the rows of a plan.
	Answer = query.Answer
	// Explanation says how a query was answered: its hops, scans, hedges, retries, points and bytes.
	Explanation = query.Explanation
	// Visit is one keeper's reply.
	Visit = query.Visit
	// PartialError ends an answer that lacks some keys, which are Missing.
	PartialError = query.PartialError
	// Gap is an interval of keys that could not be read in full.
	Gap = query.Gap
)

// Run starts a plan. It is for this module's SQL, and no part of the public interface.
func (c *Client) Run(ctx context.Context, p *plan.Plan) *Answer { return query.Run(ctx, c.remote, p) }

func (c *Client) runUnless(ctx context.Context, refusal error, p *plan.Plan) *Answer {
	if refusal != nil {
		return query.Failed(refusal)
	}
	return c.Run(ctx, p)
}
