package testbed

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/lab/ctxtime"
)

// Upgrade is the fault that takes the cluster from Config.Binary to Config.Next. It can run once, and only if it is named.
const Upgrade = "upgrade"

// upgrade rolls forward, back and forward again, and finishes. Every stop is a planned one, so no call earns an allowance.
func (d *Driver) upgrade(ctx context.Context) error {
	c := d.Cluster
	if c.config.Next == "" {
		return errors.New("an upgrade needs the next program")
	}
	defer func() { d.upgrades = 0 }()
	if err := c.await(ctx, time.Second, func(ctx context.Context) error {
		status, err := c.admin.Status(ctx)
		d.upgrades = status.Version
		return err
	}); err != nil {
		return err
	}
	earlier, next := c.config.Binary, c.config.Next
	var absent *node
	for _, step := range []func() error{
		func() error { return d.roll(ctx, d.leaderFirst(), next) },
		func() error { return d.inflict(ctx, harm{do: func() error { return d.join(ctx) }}) }, // with the earlier program
		func() error { return c.awaitStatus(ctx, len(c.nodes)-1) },
		func() error { return wantRefusal(c.command(next, "upgrade", "finish"), c.nodes[len(c.nodes)-1].addr) },
		func() error { return d.roll(ctx, d.leaderFirst(), earlier) },
		func() error { return c.awaitStatus(ctx, 0) },
		func() error {
			nodes := d.leaderFirst()
			absent = nodes[0]
			return d.roll(ctx, nodes[1:], next)
		},
		func() error { return d.finishWithout(ctx, absent) },
		func() error { return wantRefusal(c.command(earlier, "status", "--timeout=1s"), "use the same release") },
		func() error {
			return d.restartInTurn(ctx, []*node{absent}, func(n *node) error { return c.refusesEarlier(ctx, n) })
		},
		func() error { return ctxtime.Sleep(ctx, hold/4) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	c.config.Binary, c.config.Next = next, ""
	return nil
}

// roll gives a program to each node that runs another.
func (d *Driver) roll(ctx context.Context, nodes []*node, program string) error {
	fmt.Fprintln(d.Log, "rolling to", program)
	nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n.program == program })
	return d.restartInTurn(ctx, nodes, func(n *node) error {
		n.program = program
		return nil
	})
}

// finishWithout finishes while a node is switched off, which then returns with the earlier program before it gets the next.
func (d *Driver) finishWithout(ctx context.Context, absent *node) error {
	c, one := d.Cluster, []*node{absent}
	fmt.Fprintln(d.Log, "finishing")
	return d.inflict(ctx, harm{
		down: one, planned: true, finishes: true,
		do: func() error {
			if err := absent.terminate(); err != nil {
				return err
			}
			return c.command(c.config.Next, "upgrade", "finish", "--timeout=1m")
		},
		undo: func() error {
			err := errors.Join(c.awaitDismissal(ctx, absent), c.awaitOutdated(ctx, absent))
			absent.program = c.config.Next
			return errors.Join(err, c.start(one), d.awaitReady(ctx, absent))
		},
	})
}

func (c *Cluster) command(program string, args ...string) error {
	return run("", program, append(args, "--addr", strings.Join(c.Addrs(), ","), "--credentials", c.Credentials())...)
}

func wantRefusal(err error, words string) error {
	if err == nil {
		return fmt.Errorf("a command succeeded, where it should say %q", words)
	}
	// The error begins with the command line.
	if _, said, _ := strings.Cut(err.Error(), "exit status 1: "); !strings.Contains(said, words) {
		return fmt.Errorf("a command should say %q: %w", words, err)
	}
	return nil
}

// refusesEarlier needs a node that is stopped.
func (c *Cluster) refusesEarlier(ctx context.Context, n *node) error {
	ctx, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	said, _ := exec.CommandContext(ctx, c.config.Binary, "node", "--dir", n.data(), "--listen", "127.0.0.1:0").CombinedOutput() // it is meant to fail
	// One that takes the folder, and is then dismissed by its peers, also speaks of a newer version.
	if !strings.Contains(string(said), "the folder has format") || !strings.Contains(string(said), "from a newer version") {
		return fmt.Errorf("the earlier program takes the folder of %s: %s", n.addr, said)
	}
	return nil
}

func (c *Cluster) awaitStatus(ctx context.Context, upgraded int) error {
	return c.await(ctx, time.Second, func(ctx context.Context) error {
		status, err := c.admin.Status(ctx)
		if err == nil && (status.NodesUpgraded != upgraded || status.Nodes != len(c.nodes)) {
			err = fmt.Errorf("%d nodes are upgraded, but status is %+v", upgraded, status)
		}
		return err
	})
}

// awaitDismissal starts a node that must exit by itself.
func (c *Cluster) awaitDismissal(ctx context.Context, n *node) error {
	if err := c.start([]*node{n}); err != nil {
		return err
	}
	process := n.process
	n.process = nil
	defer process.Stop() //nolint:errcheck // it has exited
	return c.await(ctx, 0, func(context.Context) error {
		if failure := process.Failure(); failure == nil || !strings.Contains(failure.Error(), "the cluster has format") {
			return errors.Join(fmt.Errorf("%s has not exited as outdated", n.addr), failure)
		}
		return nil
	})
}

func (c *Cluster) awaitOutdated(ctx context.Context, n *node) error {
	return c.await(ctx, time.Second, func(ctx context.Context) error {
		nodes, err := c.admin.Nodes(ctx)
		if err == nil && !slices.ContainsFunc(nodes, func(s client.NodeStatus) bool { return s.Addr == n.addr && s.State == client.NodeOutdated }) {
			err = fmt.Errorf("%s is outdated, but the nodes are %+v", n.addr, nodes)
		}
		return err
	})
}
