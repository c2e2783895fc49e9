package admin

import (
	"context"
	"slices"

	"meterline/internal/caller/declaring"
	"meterline/internal/caller/query"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/setting"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
)

// Settle is for nodes, and no part of the public interface. It does a job of a range that the node leads.
func (c *Client) Settle(ctx context.Context, job *turns.Job) (*turns.Change, error) {
	return settle.Do(c.remote.Operations(ctx), job)
}

// RaiseEra is for nodes too, whose ranges need one to open.
func (c *Client) RaiseEra(ctx context.Context) (whereabouts.Stamp, error) {
	return settle.RaiseEra(c.remote.Operations(ctx))
}

// RuleLags is for nodes, and no part of the public interface. It takes the rules of some ranges, and reports whether SpreadIDs is due.
func (c *Client) RuleLags(ctx context.Context, rules []turns.Rule) (bool, error) {
	facts, err := c.remote.DeclarationsBy(ctx, setting.Get)
	return err == nil && slices.ContainsFunc(rules, func(held turns.Rule) bool {
		return facts.IDs != held.IDs || held.Version != 0 && !held.Everywhere
	}), err
}

// SpreadIDs is for nodes too. It has every range go by what is declared of the ids. If a loss has taken that, it is first restored from the ranges.
func (c *Client) SpreadIDs(ctx context.Context) error {
	_, err := c.spreadIDs(ctx)
	return err
}

func (c *Client) spreadIDs(ctx context.Context) (declared.IDs, error) {
	ids, err := c.declarer(ctx).Spread()
	if err != nil {
		return ids, unfinished{route.ErrUnknown, "some ranges may not yet write by what is declared of the ids, so repeat the command before you rely on it", err}
	}
	return ids, nil
}

func (c *Client) declarer(ctx context.Context) declaring.Declarer {
	return declaring.Declarer{
		Cluster: c.remote.Operations(ctx), Setting: declarations{c.remote, ctx}, Reached: c.remote.Router(),
		AwaitSurvey: func() error { return c.awaitSurvey(ctx) }, KeepExchanges: func() error { return c.keepExchangesUnderOtherIDs(ctx) },
		FindTwoValues: func() ([]query.TwoValues, error) { return query.FindTwoValues(ctx, c.remote) },
	}
}

// declarations implements declaring.Declarations. Each call has the usual time limit.
type declarations struct {
	remote *remote.Cluster
	ctx    context.Context
}

func (d declarations) Get() (setting.State, error) {
	ctx, cancel := d.remote.Bounded(d.ctx)
	defer cancel()
	return setting.Get(ctx, d.remote.Setting(remote.DeclarationsSetting))
}

func (d declarations) Replace(read setting.State, value string) error {
	ctx, cancel := d.remote.Bounded(d.ctx)
	defer cancel()
	return setting.Replace(ctx, d.remote.Setting(remote.DeclarationsSetting), read, value)
}

func (d declarations) Pass(version int64) error {
	ctx, cancel := d.remote.Bounded(d.ctx)
	defer cancel()
	return setting.Pass(ctx, d.remote.Setting(remote.DeclarationsSetting), version)
}

// awaitSurvey returns once the empty feeder can be read again.
func (c *Client) awaitSurvey(ctx context.Context) error {
	return remote.KeepLooking(ctx, func() error { return settle.AwaitSurvey(c.remote.Operations(ctx)) })
}
