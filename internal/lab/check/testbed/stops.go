package testbed

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/internal/lab/check/verify"
	"meterline/internal/lab/ctxtime"
)

// stopping sends SIGTERM to nodes at once, and starts them when all have ended.
func (d *Driver) stopping(nodes []*node) harm {
	return harm{
		down: nodes,
		do: func() error {
			var stops errgroup.Group
			for _, n := range nodes {
				stops.Go(n.terminate)
			}
			return stops.Wait()
		},
		undo: func() error { return d.Cluster.start(nodes) },
	}
}

// restartInTurn restarts each node as soon as the one before is ready. That earns no allowance.
func (d *Driver) restartInTurn(ctx context.Context, nodes []*node, whileStopped ...func(*node) error) error {
	return each(nodes, func(n *node) error {
		one := []*node{n}
		return d.inflict(ctx, harm{
			down: one, planned: true, do: n.terminate,
			undo: func() error {
				return errors.Join(each(one, whileStopped...), d.Cluster.start(one), d.awaitReady(ctx, n))
			},
		})
	})
}

func (d *Driver) rollingRestart(ctx context.Context) error {
	return d.restartInTurn(ctx, d.leaderFirst())
}

// backUpStopped takes the copies that could best pass for current.
func (d *Driver) backUpStopped(ctx context.Context, nodes []*node) error {
	return errors.Join(d.restartInTurn(ctx, nodes, (*node).copyData), ctxtime.Sleep(ctx, hold/2))
}

// besideDead does something while a node is dead.
func (d *Driver) besideDead(ctx context.Context, dead []*node, after time.Duration, do func() error) error {
	return d.inflict(ctx, harm{
		down: dead, lasts: after,
		do:   func() error { return kill(dead) },
		undo: func() error { return errors.Join(do(), d.Cluster.start(dead)) },
	})
}

func (d *Driver) restartBesideDead(ctx context.Context) error {
	nodes := d.leaderFirst()
	return d.besideDead(ctx, nodes[:1], verify.Failover, func() error { return d.restartInTurn(ctx, nodes[1:]) })
}

// stopTwoBesideDead stops a range before its dead seat can be replaced. It must resume without that one.
func (d *Driver) stopTwoBesideDead(ctx context.Context) error {
	nodes := d.leaderFirst()
	return d.besideDead(ctx, nodes[2:3], 2*time.Second, func() error {
		return errors.Join(d.inflict(ctx, d.stopping(nodes[:2])), ctxtime.Sleep(ctx, rest))
	})
}
