package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"meterline/internal/caller/admin"
	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// Delete removes the points that a query by meter or feeder selects, for good, and needs the admin right.
// Once it has returned nil, no query shows a point that was written before the call. Later writes are kept.
// One of all the channels and times of some meters removes their attributes too.
//
// It gives up when the context ends, or no range has taken its part for Config.Timeout. The error is
// then ErrRefused if nothing was deleted, and otherwise ErrUnknown. It is safe to call it again.
func (c *Client) Delete(ctx context.Context, q Query) error {
	if err := q.ValidateDelete(); err != nil {
		return admin.NothingDeleted(err)
	}
	return c.administration.Delete(ctx, q.selection())
}

// PrepareDelete changes nothing, and needs the admin right.
func (c *Client) PrepareDelete(ctx context.Context, q Query) (Prepared, error) {
	if err := q.ValidateDelete(); err != nil {
		return Prepared{}, admin.NothingDeleted(err)
	}
	return c.administration.PrepareDelete(ctx, q.selection())
}

// OfferDelete is PrepareDelete, for a Fence that is to be handed out. It lets a write go first that would void that at once.
func (c *Client) OfferDelete(ctx context.Context, q Query) (Prepared, error) {
	if err := q.ValidateDelete(); err != nil {
		return Prepared{}, admin.NothingDeleted(err)
	}
	return c.administration.OfferDelete(ctx, q.selection())
}

// ValidateDelete returns the ErrInvalid that deleting the query's points would, if any.
func (q Query) ValidateDelete() error {
	switch {
	case q.All || len(q.Meters)+len(q.Feeders) == 0:
		return route.Invalid(errors.New("a delete needs a meter or a feeder"))
	case q.Latest || q.Partial:
		return route.Invalid(errors.New("a delete cannot be partial, or of the latest readings"))
	case len(q.Channels) > protocol.MaxEraseChannels:
		return route.Invalid(fmt.Errorf("%d channels are listed; the limit for a delete is %d", len(q.Channels), protocol.MaxEraseChannels))
	}
	return cmp.Or(q.refuseWhere("a delete"), q.Validate())
}
