package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/client"
	"meterline/internal/lab/check/history"
	"meterline/internal/lab/check/verify"
	"meterline/internal/lab/ctxtime"
)

const (
	// hold is how long most faults last: well past the allowance for failover.
	hold      = verify.Failover + 7*time.Second
	longPause = 30 * time.Second
	// rest follows a fault of more than two nodes, so that service is owed again before the next.
	rest = verify.Recovery + 3*time.Second
)

// Clients is the load that runs meanwhile.
type Clients interface {
	// SetNodes tells it of nodes that have joined or gone.
	SetNodes(addrs []string)
	// Ready asks one node whether the next may be restarted.
	Ready(ctx context.Context, addr string) error
	// Flood offers all the load that it can until the context ends.
	Flood(ctx context.Context) error
}

// Driver does one fault at a time, and waits for health after each.
type Driver struct {
	Cluster *Cluster
	Clients Clients
	Record  *history.Writer
	Rand    *rand.Rand
	Log     io.Writer

	kind string
	// target is the range that the current fault aims at.
	target client.Range
	// upgrades is the cluster's version as an upgrade began, while that is under way.
	upgrades int
}

// Do runs the named fault. Whatever goes wrong is also put in the record, and leaves the cluster unfit for more.
func (d *Driver) Do(ctx context.Context, name string) error {
	d.kind = name
	err := d.do(ctx)
	if err != nil && ctx.Err() == nil {
		now := d.Record.Now()
		d.Record.Faults.Add(&history.Fault{Kind: name, Start: now, From: now, Until: now, End: now, Problem: err.Error()})
	}
	return err
}

func (d *Driver) do(ctx context.Context) error {
	s, err := find(d.kind)
	if err != nil {
		return err
	}
	err = d.Cluster.await(ctx, 0, func(ctx context.Context) error {
		ranges, err := d.Cluster.admin.Ranges(ctx)
		if err == nil {
			d.target = ranges[d.Rand.IntN(len(ranges))]
			if s.atRoot {
				d.target = ranges[0]
			}
		}
		return err
	})
	if err == nil {
		err = s.run(d, ctx)
	}
	if err == nil {
		err = d.Cluster.awaitHealth(ctx)
	}
	return errors.Join(err, d.Cluster.crashed())
}

// harm is one fault in the record.
type harm struct {
	down              []*node
	sides             [][]*node
	lasts             time.Duration
	do, undo          func() error
	planned, overload bool
	finishes          bool
}

func (d *Driver) inflict(ctx context.Context, h harm) error {
	if err := d.Cluster.crashed(); err != nil {
		return err
	}
	f := history.Fault{Kind: d.kind, Down: addrs(h.down), Planned: h.planned, Overload: h.overload, Start: d.Record.Now()}
	f.Upgrades, f.Finishes = d.upgrades, h.finishes
	for _, side := range h.sides {
		f.Sides = append(f.Sides, addrs(side))
	}
	fmt.Fprintf(d.Log, "%s %7.1fs  %s %v\n", f.Start.UTC().Format(time.TimeOnly), d.Record.Elapsed().Seconds(), f.Kind, f.Down)
	err := h.do()
	time.Sleep(signalDelay)
	f.From = d.Record.Now()
	if err == nil {
		err = ctxtime.Sleep(ctx, h.lasts)
	}
	f.Until = d.Record.Now()
	if h.undo != nil {
		err = errors.Join(err, h.undo())
	}
	f.End = d.Record.Now()
	d.Record.Faults.Add(&f)
	if err == nil && len(h.down) > 2 {
		err = ctxtime.Sleep(ctx, rest)
	}
	return err
}

// ranked lists every node, those that matter most to the target range first:
// its leader if asked for, its keepers, its witnesses, and then the others.
func (d *Driver) ranked(leaderFirst bool) []*node {
	rank := func(n *node) int {
		i := slices.IndexFunc(d.target.Seats, func(s client.Seat) bool { return s.Node.Addr == n.addr })
		switch {
		case i < 0:
			return 4
		case n.addr == d.target.Leader && leaderFirst:
			return 0
		case d.target.Seats[i].Role != "keeper":
			return 3
		case n.addr != d.target.Leader:
			return 1
		}
		return 2
	}
	nodes := slices.Clone(d.Cluster.nodes)
	d.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b *node) int { return rank(a) - rank(b) })
	return nodes
}

func (d *Driver) leaderFirst() []*node  { return d.ranked(true) }
func (d *Driver) keepersFirst() []*node { return d.ranked(false) }

func (d *Driver) awaitReady(ctx context.Context, n *node) error {
	return d.Cluster.await(ctx, 0, func(ctx context.Context) error { return d.Clients.Ready(ctx, n.addr) })
}

// dismiss takes a node out of use for good.
func (d *Driver) dismiss(n *node) {
	d.Cluster.nodes = slices.DeleteFunc(d.Cluster.nodes, func(other *node) bool { return other == n })
	d.Clients.SetNodes(d.Cluster.Addrs())
}
