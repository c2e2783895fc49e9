package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/exchange"
	"meterline/internal/caller/read"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// Versions before 6 keep exchanges beside their readings. Whatever could part the two is refused until they have been moved.

const exchangesMoving = "exchanges have yet to be moved under their meters"

// exchangesAreMoving takes the cluster's version, and is false if it cannot soon tell.
func (c *Client) exchangesAreMoving(ctx context.Context, version int) bool {
	if version < 6 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, flow.Silence)
	defer cancel()
	moved, err := c.remote.ExchangesMoved(ctx)
	return err == nil && !moved
}

// MoveExchanges is for nodes, and no part of the public interface. It stores every exchange under its meter, and fails with ErrInvalid before version 6.
// It needs the admin right. It may be given up anywhere, and any number may run at once.
func (c *Client) MoveExchanges(ctx context.Context) error {
	if moved, err := c.remote.ExchangesMoved(ctx); moved || err != nil {
		return err
	}
	if err := c.awaitVersion6(ctx); err != nil {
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

// awaitVersion6 returns once every range has logged it, and so takes no more old exchanges. A client may have yet to hear of the version.
func (c *Client) awaitVersion6(ctx context.Context) error {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	return remote.KeepLooking(ctx, func() error {
		nodes, err := c.joinedRoster(ctx)
		if err != nil {
			return err
		}
		reached, _ := nodes.versions()
		if reached < 6 {
			return route.Invalid(format.NotYetError(6))
		}
		c.remote.Pool.RaiseVersion(reached)
		if waiting := nodes.upgrade().Waiting; len(waiting) > 0 {
			return remote.Unavailable("version 6 is not yet everywhere: " + strings.Join(waiting, "; "))
		}
		return nil
	})
}

// moveExchangesIfDue is MoveExchanges, but does nothing before version 6.
func (c *Client) moveExchangesIfDue(ctx context.Context) (moved bool, err error) {
	if err = c.MoveExchanges(ctx); errors.Is(err, format.NotYetError(6)) {
		return false, nil
	}
	return err == nil, err
}

// errOldExchange refuses an act until the upgrade is finished.
func errOldExchange(act string, r *exchange.Record) error {
	return route.Invalid(fmt.Errorf("%s could part meter %q from its exchange at %s; %w", act, r.Meter, keys.TimeText(r.Time), format.NotYetError(6)))
}

// moveOldExchanges comes before an act that would part a request's old exchanges from their meters' other feeders.
// From version 6 it moves them before any delete, since a move that is under way could bring one back. It returns the keys that it could not read.
func (c *Client) moveOldExchanges(ctx context.Context, act string, of read.Request) (unread keys.Spans, err error) {
	store, err := c.exchanges(ctx)
	if err != nil || store.Moved {
		return nil, err
	}
	var met *exchange.Record
	due := format.Require(c.remote.Router(), 6) == nil
	errMet := errors.New("one has been met")
	err = store.EachOld(of, declared.IDsUndeclared, func(some []exchange.Record) error {
		if due {
			met = &some[0]
			return errMet
		}
		meters := make([]string, len(some))
		for i := range some {
			meters[i] = some[i].Meter
		}
		l := c.remote.LookUp(ctx)
		feeders, err := l.FeedersOfMeters(meters)
		at := slices.IndexFunc(some, func(r exchange.Record) bool { return r.Live() && len(feeders[r.Meter]) > 1 })
		if err != nil || at < 0 || l.Standing.IDs == declared.IDsPerFeeder {
			return err
		}
		met = &some[at]
		return errMet
	})
	if met != nil {
		moved, err := c.moveExchangesIfDue(ctx)
		if err == nil && !moved {
			err = errOldExchange(act, met)
		}
		return nil, err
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
	_, err := c.moveOldExchanges(ctx, "that change of ids", read.Request{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, From: keys.MinTime, To: keys.MaxTime})
	return err
}
