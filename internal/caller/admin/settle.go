package admin

import (
	"context"
	"slices"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/setting"
	"meterline/internal/cluster/turns"
)

// Settle is for nodes, and no part of the public interface. It does a job of a range that the node leads.
func (c *Client) Settle(ctx context.Context, job *turns.Job) (*turns.Change, error) {
	return settle.Do(c.remote.Operations(ctx), job)
}

// RuleLags is for nodes, and no part of the public interface. It takes the rules of some ranges, and reports whether SpreadIDs is due.
func (c *Client) RuleLags(ctx context.Context, rules []turns.Rule) (bool, error) {
	facts, err := c.remote.DeclarationsBy(ctx, setting.Get)
	return err == nil && slices.ContainsFunc(rules, func(held turns.Rule) bool {
		return facts.IDs != held.IDs || held.Version != 0 && !held.Everywhere
	}), err
}

// SpreadIDs is for nodes too. It has every range go by what is declared of the ids. If a loss has put that in doubt, they go on as they were.
func (c *Client) SpreadIDs(ctx context.Context) error {
	facts, err := c.remote.DeclarationsBy(ctx, setting.Get)
	if err == nil && facts.Version != 0 && !facts.Unsure {
		err = settle.Spread(c.remote.Operations(ctx), turns.Rule{Version: facts.Version, IDs: facts.IDs})
	}
	if err != nil {
		return unfinished{route.ErrUnknown, "some ranges may not yet write by what is declared of the ids, so repeat the command before you rely on it", err}
	}
	return nil
}

// settleAfterLoss makes up for the turns that an accepted loss may have taken.
func (c *Client) settleAfterLoss(ctx context.Context) error {
	if err := c.SpreadIDs(ctx); err != nil {
		return err
	}
	return settle.Resurvey(c.remote.Operations(ctx))
}

// awaitSurvey returns once the empty feeder can be read again.
func (c *Client) awaitSurvey(ctx context.Context) error {
	return remote.KeepLooking(ctx, func() error { return settle.AwaitSurvey(c.remote.Operations(ctx)) })
}
