package client

import (
	"context"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/setting"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
)

// operations is the settle.Cluster of one call.
type operations struct {
	client *Client
	ctx    context.Context
}

func (c *Client) operations(ctx context.Context) settle.Cluster { return operations{c, ctx} }

func (c *Client) lookUp(ctx context.Context) *settle.LookUp {
	return &settle.LookUp{Cluster: c.operations(ctx)}
}

func (o operations) Read(request route.Request, each func(*route.Query) bool) *route.Query {
	rows := o.client.read(o.ctx, request)
	defer rows.Close()
	for rows.Next() {
		if !each(rows.query) {
			break
		}
	}
	return rows.query
}

func (o operations) Write(points *batch.Builder, prepare func(*route.Write), check func(*route.Write, []route.Check)) error {
	ctx, cancel := o.client.bounded(o.ctx)
	defer cancel()
	return o.client.send(ctx, points, prepare, check)
}

func (o operations) Erase(begin func(*route.Router, route.Network, time.Duration) *route.Erase) *route.Erase {
	return o.client.runErase(o.ctx, func(net route.Network) *route.Erase { return begin(o.client.router, net, o.client.timeout) })
}

// Settle is for nodes, and no part of the public interface. It does a job of a range that the node leads.
func (c *Client) Settle(ctx context.Context, job *turns.Job) (*turns.Change, error) {
	return settle.Do(c.operations(ctx), job)
}

// RuleLags is for nodes, and no part of the public interface. It takes the rule of the directory's first range, and reports whether SpreadIDs is due.
func (c *Client) RuleLags(ctx context.Context, held turns.Rule) (bool, error) {
	facts, err := c.declarationsBy(ctx, setting.Get)
	return err == nil && (facts.IDs != held.IDs || held.Version != 0 && !held.Everywhere), err
}

// SpreadIDs is for nodes too. It has every range go by what is declared of the ids. If a loss has put that in doubt, they go on as they were.
func (c *Client) SpreadIDs(ctx context.Context) error {
	facts, err := c.declarationsBy(ctx, setting.Get)
	if err == nil && facts.Version != 0 && !facts.Unsure {
		err = settle.Spread(c.operations(ctx), turns.Rule{Version: facts.Version, IDs: facts.IDs})
	}
	if err != nil {
		return unfinished{ErrUnknown, "some ranges may not yet write by what is declared of the ids, so repeat the command before you rely on it", err}
	}
	return nil
}

// settleAfterLoss makes up for the turns that an accepted loss may have taken.
func (c *Client) settleAfterLoss(ctx context.Context) error {
	if err := c.SpreadIDs(ctx); err != nil {
		return err
	}
	return settle.Resurvey(c.operations(ctx))
}

// awaitSurvey returns once the empty feeder can be read again.
func (c *Client) awaitSurvey(ctx context.Context) error {
	return keepLooking(ctx, func() error { return settle.AwaitSurvey(c.operations(ctx)) })
}
