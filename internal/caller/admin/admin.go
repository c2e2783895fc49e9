// Package admin operates a cluster: its founding, nodes, settings, deletes, losses and backups.
// Package client gives these methods and types to programs.
package admin

import (
	"context"
	"errors"

	"meterline/internal/caller/query"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// Client is safe for concurrent use.
type Client struct {
	remote *remote.Cluster
	claims claims
}

// New returns a client that lasts until the cluster is closed.
func New(cluster *remote.Cluster) *Client { return &Client{remote: cluster.ForChanges()} }

// settled is setting.Settle for an admin. Others may not shut out a change, and get the value that is in force.
func settled(ctx context.Context, log setting.Log) (setting.State, error) {
	state, err := setting.Settle(ctx, log)
	if errors.Is(err, route.ErrDenied) {
		return setting.Get(ctx, log)
	}
	return state, err
}

// listMeters lists those of a selection, at any time. It must go on while a loss keeps debts from being paid.
func (c *Client) listMeters(ctx context.Context, of plan.Select) *query.Answer {
	of.From, of.To = keys.MinTime, keys.MaxTime
	return query.Run(ctx, c.remote, &plan.Plan{Select: of, Source: plan.MeterNames, Unsettled: true})
}
