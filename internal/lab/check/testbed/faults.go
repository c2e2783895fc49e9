package testbed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meterline/client"
	"meterline/internal/lab/ctxtime"
)

type scenario struct {
	name string
	run  func(*Driver, context.Context) error
	// sandboxed faults need a private network or mount. atRoot aims at the tree's root and not at a random range.
	sandboxed, atRoot bool
}

var scenarios = []scenario{
	{name: "kill-one", run: func(d *Driver, ctx context.Context) error { return d.crash(ctx, d.leaderFirst()[:1], hold) }},
	{name: "kill-two", run: func(d *Driver, ctx context.Context) error { return d.crash(ctx, d.leaderFirst()[:2], hold) }},
	{name: "kill-three", run: func(d *Driver, ctx context.Context) error { return d.crash(ctx, d.keepersFirst()[:3], hold) }},
	{name: "kill-all", run: func(d *Driver, ctx context.Context) error { return d.crash(ctx, d.leaderFirst(), time.Second) }},
	{name: "destroy-two-disks", run: (*Driver).destroyTwoDisks},
	{name: "kill-all-destroy-two", run: (*Driver).killAllDestroyTwo},
	{name: "kill-all-forget-one", run: (*Driver).killAllForgetOne},
	{name: "pause-leader", run: func(d *Driver, ctx context.Context) error { return d.pauseOne(ctx, d.leaderFirst()) }},
	{name: "pause-keeper", run: func(d *Driver, ctx context.Context) error { return d.pauseOne(ctx, d.keepersFirst()) }},
	{name: "pause-root", run: func(d *Driver, ctx context.Context) error { return d.pauseOne(ctx, d.leaderFirst()) }, atRoot: true},
	{name: "pause-all-but-two", run: (*Driver).pauseAllButTwo},
	{name: "cut-minority", run: func(d *Driver, ctx context.Context) error { return d.cutOff(ctx, 2) }, sandboxed: true},
	{name: "cut-in-half", run: func(d *Driver, ctx context.Context) error { return d.cutOff(ctx, len(d.Cluster.nodes)/2) }, sandboxed: true},
	{name: "cut-outbound", run: func(d *Driver, ctx context.Context) error { return d.cutOneWay(ctx, true) }, sandboxed: true},
	{name: "cut-inbound", run: func(d *Driver, ctx context.Context) error { return d.cutOneWay(ctx, false) }, sandboxed: true},
	{name: "cut-bridged", run: (*Driver).cutBridged, sandboxed: true},
	{name: "cut-large-packets", run: (*Driver).cutLargePackets, sandboxed: true},
	{name: "cut-clients", run: (*Driver).cutClients, sandboxed: true},
	{name: "restore-two-disks", run: (*Driver).restoreTwoDisks},
	{name: "restore-among-laggards", run: func(d *Driver, ctx context.Context) error { return d.restoreAmongLaggards(ctx, d.backUp) }},
	{name: "restore-clean-stop", run: func(d *Driver, ctx context.Context) error { return d.restoreAmongLaggards(ctx, d.backUpStopped) }},
	{name: "fill-disks", run: (*Driver).fillDisks, sandboxed: true},
	{name: "rolling-restart", run: (*Driver).rollingRestart},
	{name: "restarts-beside-dead", run: (*Driver).restartBesideDead},
	{name: "stop-two-beside-dead", run: (*Driver).stopTwoBesideDead},
	{name: "stop-all", run: func(d *Driver, ctx context.Context) error { return d.inflict(ctx, d.stopping(d.leaderFirst())) }},
	{name: "overload", run: (*Driver).overload},
	{name: "overload-kill-two", run: (*Driver).overloadKillTwo},
	{name: "overload-pause-leader", run: (*Driver).overloadPauseLeader},
	{name: "join-and-leave", run: (*Driver).joinAndLeave},
	{name: "lose-machine", run: (*Driver).loseMachine},
}

// Faults lists the faults by name: those that can run in this process, and those that need a sandbox.
func Faults() (possible, impossible []string) {
	for _, s := range scenarios {
		if s.sandboxed && !Sandboxed() {
			impossible = append(impossible, s.name)
		} else {
			possible = append(possible, s.name)
		}
	}
	return possible, impossible
}

func find(name string) (scenario, error) {
	if name == Upgrade {
		return scenario{name: name, run: (*Driver).upgrade, atRoot: true}, nil
	}
	i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name && (!s.sandboxed || Sandboxed()) })
	if i < 0 {
		return scenario{}, fmt.Errorf("fault %q cannot run here", name)
	}
	return scenarios[i], nil
}

// crash kills nodes at once, and later starts them. The steps harm two disks at most, since no more is promised.
func (d *Driver) crash(ctx context.Context, nodes []*node, lasts time.Duration, steps ...func(*node) error) error {
	var gateways []*node
	if len(nodes) == len(d.Cluster.nodes) {
		gateways = d.Cluster.gateways
	}
	return d.inflict(ctx, harm{
		down: nodes, lasts: lasts,
		do: func() error {
			return errors.Join(kill(slices.Concat(nodes, gateways)), each(nodes[:min(2, len(nodes))], steps...))
		},
		undo: func() error {
			return errors.Join(d.Cluster.start(nodes), each(gateways, func(g *node) error { return g.start() }))
		},
	})
}

func (d *Driver) destroyTwoDisks(ctx context.Context) error {
	return errors.Join(d.crash(ctx, d.leaderFirst()[:2], time.Second, (*node).wipe), ctxtime.Sleep(ctx, hold))
}

func (d *Driver) killAllDestroyTwo(ctx context.Context) error {
	return d.crash(ctx, d.leaderFirst(), time.Second, (*node).wipe)
}

// killAllForgetOne is a blackout from which one machine does not return.
func (d *Driver) killAllForgetOne(ctx context.Context) error {
	nodes, lost := d.leaderFirst(), d.expendable()[0]
	err := d.inflict(ctx, harm{
		down: nodes,
		do:   func() error { return kill(nodes) },
		undo: func() error {
			d.dismiss(lost)
			if err := errors.Join(d.Cluster.start(d.Cluster.nodes), ctxtime.Sleep(ctx, hold/2)); err != nil {
				return err
			}
			_, err := d.Cluster.admin.ForgetNodes(ctx, client.ForgetOptions{Names: []string{lost.addr}, DisksAreCurrent: true})
			return err
		},
	})
	if err != nil {
		return err
	}
	return d.join(ctx)
}

func pausing(nodes []*node, lasts time.Duration) harm {
	return harm{
		down: nodes, lasts: lasts,
		do:   func() error { return each(nodes, (*node).pause) },
		undo: func() error { return each(nodes, (*node).resume) },
	}
}

func (d *Driver) pauseOne(ctx context.Context, ranked []*node) error {
	return d.inflict(ctx, pausing(ranked[:1], longPause))
}

// pauseAllButTwo leaves a leader and one keeper, who must acknowledge nothing.
func (d *Driver) pauseAllButTwo(ctx context.Context) error {
	nodes := d.leaderFirst()
	h := pausing(nodes[2:], hold)
	h.sides = [][]*node{nodes[:2]}
	return d.inflict(ctx, h)
}

func cutting(down []*node, rules []string) harm {
	return harm{
		down: down, lasts: hold,
		do:   func() error { return setRules(betweenNodes, rules...) },
		undo: func() error { return setRules(betweenNodes) },
	}
}

// cutOff parts a leader and count-1 others from the rest.
func (d *Driver) cutOff(ctx context.Context, count int) error {
	nodes := d.leaderFirst()
	h := cutting(nodes[:count], dropAll(nodes[:count], nodes[count:]))
	h.sides = [][]*node{nodes[:count], nodes[count:]}
	return d.inflict(ctx, h)
}

// cutOneWay makes a leader and a keeper mute, or deaf.
func (d *Driver) cutOneWay(ctx context.Context, mute bool) error {
	nodes := d.leaderFirst()
	from, to := nodes[:2], nodes[2:]
	if !mute {
		from, to = to, from
	}
	return d.inflict(ctx, cutting(nodes[:2], dropDialled(from, to)))
}

// cutBridged leaves one seat that reaches both a leader and the seats that cannot.
func (d *Driver) cutBridged(ctx context.Context) error {
	nodes := d.leaderFirst()
	near := nodes[:1+d.Rand.IntN(2)]
	return d.inflict(ctx, cutting(near, dropAll(near, nodes[len(near)+1:])))
}

// cutLargePackets lets a leader's heartbeats through, and few of its entries.
func (d *Driver) cutLargePackets(ctx context.Context) error {
	nodes := d.leaderFirst()
	return d.inflict(ctx, cutting(nodes[:1], []string{dropRule(nodes[:1], nodes[1:], "meta length > 1200")}))
}

// cutClients lets the clients hear nothing from a leader and a keeper, whom their peers still reach.
func (d *Driver) cutClients(ctx context.Context) error {
	nodes := d.leaderFirst()[:2]
	h := cutting(nodes, nil)
	h.do = func() error { return setRules(toClients, fmt.Sprintf("ip saddr {%s} drop", hosts(nodes))) }
	return d.inflict(ctx, h)
}

// backUp takes copies that will soon be out of date. It pauses the nodes, so it is a fault too.
func (d *Driver) backUp(ctx context.Context, nodes []*node) error {
	return d.inflict(ctx, harm{down: nodes, lasts: hold / 2, do: func() error { return each(nodes, (*node).backUp) }})
}

func (d *Driver) restoreTwoDisks(ctx context.Context) error {
	nodes := d.leaderFirst()[:2]
	if err := d.backUp(ctx, nodes); err != nil {
		return err
	}
	return errors.Join(d.crash(ctx, nodes, time.Second, (*node).restore), ctxtime.Sleep(ctx, hold))
}

// restoreAmongLaggards tempts a range to lose writes. Its three keepers
// acknowledge while its witnesses are down. Then one keeper gets an old disk and
// the other two freeze, which leaves a majority that has none of those writes.
func (d *Driver) restoreAmongLaggards(ctx context.Context, backUp func(context.Context, []*node) error) error {
	nodes := d.keepersFirst()
	restored, informed, laggards := nodes[:1], nodes[1:3], nodes[3:5]
	if err := backUp(ctx, restored); err != nil {
		return err
	}
	// The laggards are cut off where that is possible, since after a restart they would be distrusted too.
	lag := pausing(laggards, hold)
	if Sandboxed() {
		lag = cutting(laggards, dropAll(laggards, slices.Concat(nodes[:3], nodes[5:])))
	}
	catchUp := lag.undo
	lag.undo = nil
	if err := d.inflict(ctx, lag); err != nil {
		return err
	}
	return d.inflict(ctx, harm{
		down: nodes[:5], lasts: hold,
		do: func() error {
			return errors.Join(each(informed, (*node).pause), kill(restored), each(restored, (*node).restore), d.Cluster.start(restored), catchUp())
		},
		undo: func() error { return each(informed, (*node).resume) },
	})
}

// fillDisks fills the small disks, takes whatever the nodes then free, gives it all back, and later restarts one.
func (d *Driver) fillDisks(ctx context.Context) error {
	nodes := slices.DeleteFunc(slices.Clone(d.Cluster.nodes), func(n *node) bool { return !n.small })
	fill := func() error { return each(nodes, (*node).fill) }
	for _, h := range []harm{
		{do: fill},
		{do: fill, undo: func() error { return each(nodes, (*node).free) }},
	} {
		h.down, h.lasts = nodes, hold
		if err := d.inflict(ctx, h); err != nil {
			return err
		}
	}
	return errors.Join(ctxtime.Sleep(ctx, hold/2), d.Cluster.awaitHealth(ctx), d.crash(ctx, nodes[:1], time.Second))
}

func (d *Driver) join(ctx context.Context) error {
	n, err := d.Cluster.add()
	if err == nil {
		err = d.awaitReady(ctx, n)
	}
	d.Clients.SetNodes(d.Cluster.Addrs())
	return err
}

// expendable ranks the nodes whose disks are not needed for fillDisks.
func (d *Driver) expendable() []*node {
	return slices.DeleteFunc(d.leaderFirst(), func(n *node) bool { return n.small })
}

// joinAndLeave has no node down, so every call must succeed throughout.
func (d *Driver) joinAndLeave(ctx context.Context) error {
	leaver := d.expendable()[0]
	return d.inflict(ctx, harm{
		lasts: hold / 2,
		do:    func() error { return d.join(ctx) },
		undo: func() error {
			d.dismiss(leaver)
			leaving, cancel := context.WithTimeout(ctx, healLimit)
			defer cancel()
			// The sleep lets HTTP requests that it had already taken finish.
			return errors.Join(d.Cluster.admin.Leave(leaving, leaver.addr, nil), ctxtime.Sleep(ctx, hold/2), kill([]*node{leaver}))
		},
	})
}

// loseMachine kills a node for good. It counts as down until the others have repaired the loss by themselves.
func (d *Driver) loseMachine(ctx context.Context) error {
	lost := d.expendable()[:1]
	return d.inflict(ctx, harm{
		down: lost, lasts: hold,
		do: func() error {
			d.dismiss(lost[0])
			return kill(lost)
		},
		undo: func() error { return errors.Join(d.join(ctx), d.Cluster.awaitHealth(ctx)) },
	})
}
