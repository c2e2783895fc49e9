package client

import (
	"cmp"
	"context"
	"fmt"

	"meterline/internal/caller/query"
	"meterline/internal/points/declared"
)

type (
	// Declarations is what admins have stated about a cluster's ids and channels.
	Declarations = declared.Facts
	// IDs says what one meter id on several feeders is.
	IDs = declared.IDs
	// Channel declares what the series of one name hold.
	Channel = declared.Channel
	// Kind says what a channel's values are.
	Kind = declared.Kind
	// Reset says when a counter returns to zero.
	Reset = declared.Reset
	// ValueRange is the values that a channel's readings can have.
	ValueRange = declared.ValueRange
	// Exchange says that a meter was replaced by another with the same id, and what each read then on one channel.
	Exchange = declared.Exchange
)

// What ids, and channels, can be declared to be.
const (
	IDsUndeclared = declared.IDsUndeclared
	IDsUnique     = declared.IDsUnique
	IDsPerFeeder  = declared.IDsPerFeeder

	KindLoad     = declared.Load
	KindRegister = declared.Register
	KindCounter  = declared.Counter
	KindNet      = declared.Net
)

// MaxExchanges bounds those that one call declares or lists. An increase that meets more marks all its figures as estimated.
const MaxExchanges = query.MaxExchanges

// Exchanges returns those that are declared for a query's series and times, in the order of a listing of channels.
// It fails if a loss may have taken some, or a restore has yet to bring them. With Partial it returns what there is, and a *PartialError.
func (c *Client) Exchanges(ctx context.Context, q Query) ([]Exchange, error) {
	if err := q.validateForExchanges(); err != nil {
		return nil, err
	}
	return c.administration.Exchanges(ctx, q.selection())
}

// EachExchange is Exchanges for any number, in the order of their meters. It holds no list, and stops if take fails.
func (c *Client) EachExchange(ctx context.Context, q Query, take func(Exchange) error) error {
	if err := q.validateForExchanges(); err != nil {
		return err
	}
	return c.administration.EachExchange(ctx, q.selection(), take)
}

func (q *Query) validateForExchanges() error {
	if q.Latest {
		return fmt.Errorf("%w: a list of exchanges cannot be of the latest readings", ErrInvalid)
	}
	return cmp.Or(q.refuseWhere("a list of exchanges"), q.Validate())
}
