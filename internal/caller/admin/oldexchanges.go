package admin

import (
	"context"
	"errors"
	"fmt"

	"meterline/internal/base/flow"
	"meterline/internal/caller/exchange"
	"meterline/internal/caller/read"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// Versions before 6 keep exchanges beside their readings. A node moves them after the upgrade, and so does any act that would otherwise part the two.

const exchangesMoving = "exchanges have yet to be moved under their meters"

// exchangesAreMoving is false if it cannot soon tell.
func (c *Client) exchangesAreMoving(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, flow.Silence)
	defer cancel()
	moved, err := c.remote.ExchangesMoved(ctx)
	return err == nil && !moved
}

// MoveExchanges is for nodes, and no part of the public interface. It stores every exchange under its meter.
// It needs the admin right. It may be given up anywhere, and any number may run at once.
func (c *Client) MoveExchanges(ctx context.Context) error {
	if moved, err := c.remote.ExchangesMoved(ctx); moved || err != nil {
		return err
	}
	facts, err := c.remote.DeclarationsBy(ctx, setting.Get)
	if err == nil {
		err = (&exchange.Store{Cluster: c.remote.Operations(ctx), Declared: facts.Channels}).Move(facts.IDs)
	}
	if err == nil {
		err = c.remote.NoteExchangesMoved(ctx)
	}
	if err != nil {
		return fmt.Errorf("moving exchanges under their meters: %w", write.CauseAlone(err))
	}
	return nil
}

// moveOldExchanges moves them all if a request has any. It comes before any delete, since a move that is under way could bring one back.
// It returns the keys that it could not read.
func (c *Client) moveOldExchanges(ctx context.Context, of read.Request) (unread keys.Spans, err error) {
	store, err := c.exchanges(ctx)
	if err != nil || store.Moved {
		return nil, err
	}
	errMet := errors.New("one has been met")
	err = store.EachOld(of, declared.IDsUndeclared, func([]exchange.Record) error { return errMet })
	if errors.Is(err, errMet) {
		return nil, c.MoveExchanges(ctx)
	}
	for _, gap := range store.Gaps {
		if _, readTheRest := errors.AsType[exchange.Unread](err); readTheRest && !gap.Lost {
			unread = append(unread, gap.Span)
		}
	}
	return unread.Disjoint(), err
}

// keepExchangesUnderOtherIDs is a declaring.Declarer's KeepExchanges.
func (c *Client) keepExchangesUnderOtherIDs(ctx context.Context) error {
	_, err := c.moveOldExchanges(ctx, read.Request{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, From: keys.MinTime, To: keys.MaxTime})
	return err
}
