package client

import (
	"cmp"
	"context"
	"errors"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// ErrStaleCursor means that the cluster cannot tell what has changed since a cursor: it is too old, from before a
// restore or an accepted loss, or of another cluster. Empty the copy, and begin again with no cursor.
var ErrStaleCursor = query.ErrStaleCursor

// Changes streams deletions and points, and is for one goroutine at a time.
type Changes struct{ pull *query.Pull }

// Deletion tells a copy to drop the points of the series in Span, with From <= time < To, on Channels or else on all.
// It may be wider than what was deleted, and the points that remain in it then follow.
type Deletion struct{ keys.Selection }

// Covers reports whether a point is to be dropped. Its time is in nanoseconds since 1970.
func (d *Deletion) Covers(feeder, meter, channel string, time int64) bool {
	from, to := d.Window(keys.AppendSeries(nil, feeder, meter, channel))
	return from <= time && time < to
}

// Changes gives what has changed since a cursor, in all feeders or in some. With an empty cursor it gives every point.
// Errors come from Changes.Err. Close the changes, or read them to the end.
//
// A copy that takes them in their order, or all deletions first, then has every write and delete that was acknowledged
// before the call. No point comes twice in one call, but points that have not changed may come again in the next.
// A cursor serves only for the same feeders, channels and times, and may be used any number of times.
// An exchange that is declared or withdrawn comes as the readings beside it.
func (c *Client) Changes(ctx context.Context, q Query, cursor string) *Changes {
	return c.pull(ctx, q, cursor, query.Changes)
}

// ExchangeChanges is Changes for the exchanges that were declared for those feeders. Each is a point at its time on each of two
// channels: its register's, followed by ",exchange=final" and by ",exchange=initial". One that is withdrawn comes as deletions.
func (c *Client) ExchangeChanges(ctx context.Context, q Query, cursor string) *Changes {
	return c.pull(ctx, q, cursor, query.ExchangeChanges)
}

func (c *Client) pull(ctx context.Context, q Query, cursor string, start func(context.Context, query.Host, plan.Select, string) *query.Pull) *Changes {
	err := cmp.Or(q.checkTimes(), q.refuseWhere("a pull"))
	if q.Latest {
		err = route.Invalid(errors.New("changes cannot be of the latest readings"))
	}
	if err != nil {
		return &Changes{query.FailedPull(err)}
	}
	return &Changes{start(ctx, c.remote, q.selection(), cursor)}
}

// Next moves to the next deletion or run of points. After it returns false, check Err.
func (c *Changes) Next() bool { return c.pull.Next() }

// Deletion returns the current one, or nil if Next has moved to points.
func (c *Changes) Deletion() *Deletion {
	if deleted := c.pull.Deletion(); deleted != nil {
		return &Deletion{*deleted}
	}
	return nil
}

// Columns returns the current points. Its slices are valid until Next or Close; its strings may be kept.
func (c *Changes) Columns() *Columns { return (*Columns)(c.pull.Columns()) }

// Err is nil if Next has returned false because all the changes were given.
func (c *Changes) Err() error { return c.pull.Err() }

// Cursor returns the text to give the next call, once all that Next has given is safely stored. If the changes were
// cut short, that call goes on from about where they stopped. It is empty after ErrInvalid.
func (c *Changes) Cursor() string { return c.pull.Cursor() }

// Close ends the changes early. It may be repeated, and is not an error.
func (c *Changes) Close() { c.pull.Close() }

// Explain says what the call has done so far.
func (c *Changes) Explain() Explanation { return c.pull.Explain() }
