package admin

import (
	"context"
	"errors"

	"meterline/internal/caller/attributes"
	"meterline/internal/caller/backup"
	"meterline/internal/caller/exchange"
	"meterline/internal/caller/query"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/keys"
)

// signs tell the readers of exchanges and attributes that it brings some. They take times of its points, so that no other read of the directory meets more.
func (r *restore) signs(extents []backup.Extent) (holds []restoring.Hold) {
	from, to := int64(0), int64(1)
	if len(extents) > 0 {
		from, to = extents[0].From, extents[0].To
	}
	for _, space := range []keys.Span{exchange.Space, attributes.Space} {
		// Before version 6, exchanges lie among the points. Records that prove damaged keep their sign, as their doubt comes only later.
		if space == exchange.Space && r.manifest.ByMeter.IsZero() || r.manifest.Has(space) || r.manifest.MayLack(space) {
			holds = append(holds, restoring.Hold{Span: restoring.Sign(space), From: from, To: to})
			if space == exchange.Space && r.options.Overwrite {
				holds = append(holds, restoring.Hold{Span: restoring.OverwriteSign, From: from, To: to})
			}
		}
	}
	return holds
}

// exchangeGuards keep deletes on the restored feeders from the times of the backup's exchanges, which may lie outside those of their readings.
func (r *restore) exchangeGuards() (holds []restoring.Hold) {
	if from, to := r.manifest.ExchangeTimes(); from < to {
		for _, span := range r.scope() {
			holds = append(holds, restoring.Hold{Span: span, From: from, To: to, Guard: true, OnlyDeletes: true})
		}
	}
	return holds
}

// requireNoSign is for a change of exchanges or attributes, whose own keys a restore does not hold, though it could undo the change.
func (c *Client) requireNoSign(ctx context.Context, sign keys.Span, act string) error {
	held, err := query.SignHeld(ctx, c.remote, sign)
	if held {
		return remote.Unavailable("a restore is unfinished, and may " + act + "; finish it first, or give it up with `meterline loss resent --all`")
	}
	return err
}

// requireNoUnsignedRestore comes before version 7, from which on a restore is known by its signs alone. One that release 0.6.0 began has none.
func (c *Client) requireNoUnsignedRestore(ctx context.Context) error {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	held, err := query.SignHeld(ctx, c.remote, restoring.OverwriteSign) // until then, any restore holds it
	if held {
		return route.Invalid(errors.New("a restore is unfinished; finish it first, or give it up with `meterline loss resent --all`"))
	}
	return err
}
