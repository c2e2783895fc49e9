package client

import (
	"context"
	"iter"
	"time"

	"meterline/internal/caller/admin"
	"meterline/internal/caller/query"
	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

type (
	// AttributeTable is what LoadAttributes stores.
	AttributeTable = admin.AttributeTable
	// AttributeRow gives a meter some attributes from a time on.
	AttributeRow = attribute.Row
	// AttributePeriod is the times for which a meter's attributes stay the same. They are nanoseconds since 1970, and the least and greatest int64 are open.
	AttributePeriod = attribute.Period
	// Condition asks that an attribute has any of some values. The empty value is that of a meter which has none.
	Condition = attribute.Condition
	// AttributePull is what has changed of the attributes since a cursor.
	AttributePull = query.AttributePull
)

// AttributeQuery selects periods of attributes.
type AttributeQuery struct {
	// Names are the attributes whose values are given. AttributeNames has them all.
	Names []string
	// Meters is empty for all.
	Meters []string
	Where  []Condition
	// At, unless it is zero, leaves out the periods of other times.
	At time.Time
	// Partial asks for what there is while a loss may have taken some, or a restore has yet to bring them. The error is then a *PartialError.
	Partial bool
}

// AttributeNames returns, in order, those of all attributes that have been loaded.
// While a loss may have taken some, or a restore has yet to bring them, it returns those that there are with a *PartialError.
func (c *Client) AttributeNames(ctx context.Context) ([]string, error) {
	return query.AttributeNames(ctx, c.remote)
}

// AttributeColumns is for this module's SQL, and no part of the public interface. It gives the names that there are, so that drivers can connect while some may be missing.
func (c *Client) AttributeColumns(ctx context.Context) ([]string, error) {
	return query.StoredAttributeNames(ctx, c.remote)
}

// Attributes gives periods by meter, feeder and time, and holds no list. An error comes last.
func (c *Client) Attributes(ctx context.Context, q AttributeQuery) iter.Seq2[AttributePeriod, error] {
	of := attribute.Selection{Names: q.Names, Meters: q.Meters, Where: q.Where, RefusesPatterns: true, From: keys.MinTime, To: keys.MaxTime}
	if !q.At.IsZero() {
		of.From = min(plan.Nanoseconds(q.At, 0), keys.MaxTime-1)
		of.To = of.From + 1
	}
	return query.Attributes(ctx, c.remote, of, q.Partial)
}

// SelectAttributes is Attributes for this module's SQL, and no part of the public interface.
func (c *Client) SelectAttributes(ctx context.Context, of attribute.Selection) iter.Seq2[AttributePeriod, error] {
	return query.Attributes(ctx, c.remote, of, false)
}

// AttributeChanges is Changes for attributes. A copy that takes its Periods in their order then has every load and delete that was acknowledged before the call.
func (c *Client) AttributeChanges(ctx context.Context, cursor string) (*AttributePull, error) {
	return query.AttributeChanges(ctx, c.remote, cursor)
}
