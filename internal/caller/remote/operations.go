package remote

import (
	"context"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
)

// operations is the settle.Cluster of one call.
type operations struct {
	client *Cluster
	ctx    context.Context
}

// Operations returns the cluster as package settle uses it.
func (c *Cluster) Operations(ctx context.Context) settle.Cluster { return operations{c, ctx} }

// LookUp returns a reader of points as they are stored.
func (c *Cluster) LookUp(ctx context.Context) *settle.LookUp {
	return &settle.LookUp{Cluster: c.Operations(ctx)}
}

func (o operations) Read(request read.Request, each func(*read.Query) bool) *read.Query {
	return query.Read(o.ctx, o.client, request).Each(each)
}

func (o operations) Write(points *batch.Builder, prepare func(*write.Write), check func(*write.Write, []write.Check)) error {
	ctx, cancel := o.client.Bounded(o.ctx)
	defer cancel()
	return o.client.Send(ctx, points, prepare, check)
}

func (o operations) Erase(begin func(*caller.Caller, route.Network, time.Duration) *write.Erase) *write.Erase {
	return o.client.RunErase(o.ctx, func(net route.Network) *write.Erase { return begin(o.client.router, net, o.client.Timeout) })
}

// RunErase returns the erase once it has ended.
func (c *Cluster) RunErase(ctx context.Context, begin func(route.Network) *write.Erase) *write.Erase {
	d := c.NewDriver(ctx)
	defer d.End()
	erase := begin(d)
	for !erase.Done() {
		d.Advance(erase)
	}
	return erase
}
