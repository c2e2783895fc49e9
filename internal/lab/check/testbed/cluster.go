// Package testbed runs a cluster of real processes on this machine and does
// harm to it. It uses only the command line and the public client.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/lab/ctxtime"
)

const (
	// The first smallDisks nodes of a sandbox keep their data in memory, so that their disks can be filled.
	smallDisks    = 2
	smallDiskSize = "size=768m"

	// stopWait ends before a process that has not obeyed SIGTERM is killed.
	stopWait = "4s"

	// healLimit is how long the cluster may take to report full health after a fault.
	healLimit  = 2 * time.Minute
	pollPeriod = 250 * time.Millisecond
	// statusLag is how long health must last to be believed, since status lags.
	statusLag = 3 * time.Second
)

// Config describes a new cluster.
type Config struct {
	Binary, Dir string
	// Next, if set, is the program to upgrade to. This one must speak its version too.
	Next  string
	Nodes int
	// Args are extra flags for every node.
	Args []string
	Init client.InitOptions
	// Gateway adds a `meterline gateway` beside the clients. It dies when all nodes crash.
	Gateway bool
}

// Cluster is for one goroutine at a time.
type Cluster struct {
	config Config
	// nodes leaves out those that have gone for good.
	nodes []*node
	made  int
	admin *client.Client
	// gateways has one, if Config.Gateway is set.
	gateways []*node
}

// Start founds a cluster and waits for it to be healthy. In a sandbox its nodes talk TLS.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c := &Cluster{config: config}
	if err := c.found(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) found(ctx context.Context) (err error) {
	if Sandboxed() {
		if err := errors.Join(startRouter(), run("", c.config.Binary, "credentials", filepath.Dir(c.Credentials()))); err != nil {
			return err
		}
	}
	for range c.config.Nodes {
		if _, err := c.add(); err != nil {
			return err
		}
	}
	if c.admin, err = client.New(client.Config{Addrs: c.Addrs(), Credentials: c.Credentials()}); err != nil {
		return err
	}
	if err := c.await(ctx, 0, func(ctx context.Context) error { _, err := c.admin.Info(ctx); return err }); err != nil {
		return err
	}
	if err := c.admin.Init(ctx, c.config.Init); err != nil {
		return err
	}
	if c.config.Gateway {
		if err := c.addGateway(); err != nil {
			return err
		}
	}
	return c.awaitHealth(ctx)
}

// addGateway gives it a node's credentials, so that callers know it by the same name.
func (c *Cluster) addGateway() error {
	addr, err := freeLoopbackAddr(c.Addrs())
	if err != nil {
		return err
	}
	g := &node{addr: addr, disk: filepath.Join(c.config.Dir, "gateway"), program: c.config.Binary}
	if g.args = []string{"gateway", "--listen", addr, "--addr", strings.Join(c.Addrs(), ",")}; Sandboxed() {
		g.args = append(g.args, "--credentials", filepath.Join(c.Credentials(), "..", "node"))
	}
	c.gateways = []*node{g}
	return g.start()
}

// Gateway returns the gateway's address, or nothing.
func (c *Cluster) Gateway() string { return strings.Join(addrs(c.gateways), "") }

// Credentials returns the admin's folder, or nothing if the nodes are plain.
func (c *Cluster) Credentials() string {
	if !Sandboxed() {
		return ""
	}
	return filepath.Join(c.config.Dir, "secrets", "admin")
}

// Addrs lists the nodes, whether they run or not.
func (c *Cluster) Addrs() []string { return addrs(c.nodes) }

// Stop kills every node.
func (c *Cluster) Stop() {
	for _, n := range slices.Concat(c.nodes, c.gateways) {
		if n.process != nil {
			_ = kill([]*node{n}) // It may have died already.
		}
		if n.small {
			_ = run("", "umount", n.disk) // At worst it goes with the sandbox.
		}
	}
	if c.admin != nil {
		c.admin.Close()
	}
}

// add makes a node and starts it.
func (c *Cluster) add() (n *node, err error) {
	n = &node{disk: filepath.Join(c.config.Dir, fmt.Sprintf("node%d", c.made)), small: Sandboxed() && c.made < smallDisks}
	if err := os.MkdirAll(n.disk, 0o755); err != nil {
		return nil, err
	}
	flags := c.config.Args
	if Sandboxed() {
		n.addr, n.wrapper, err = attach(c.made)
		flags = append([]string{"--credentials", filepath.Join(c.Credentials(), "..", "node")}, flags...)
	} else {
		n.addr, err = freeLoopbackAddr(c.Addrs())
	}
	if err == nil && n.small {
		err = run("", "mount", "-t", "tmpfs", "-o", smallDiskSize, "disk", n.disk)
	}
	if err != nil {
		return nil, err
	}
	c.made++
	c.nodes = append(c.nodes, n)
	n.program, n.args = c.config.Binary, slices.Concat([]string{"node", "--dir", n.data(), "--listen", n.addr, "--stop-wait", stopWait}, flags)
	return n, c.start([]*node{n})
}

// start tells nodes of all the others, as an operator's configuration would, and runs them.
func (c *Cluster) start(nodes []*node) error {
	return each(nodes, func(n *node) error { return n.start("--join", strings.Join(c.Addrs(), ",")) })
}

// freeLoopbackAddr stays below the ports that the kernel hands out, which a stopped node could lose.
func freeLoopbackAddr(taken []string) (string, error) {
	const first, last = 24000, 32000
	for port := first + os.Getpid()%100*64; port < last; port++ {
		addr := fmt.Sprintf("127.0.0.1:%d", port)
		if slices.Contains(taken, addr) {
			continue
		}
		if listener, err := net.Listen("tcp", addr); err == nil {
			return addr, listener.Close()
		}
	}
	return "", errors.New("no loopback port is free")
}

// crashed reports a node that has died by itself.
func (c *Cluster) crashed() error {
	for _, n := range slices.Concat(c.nodes, c.gateways) {
		if n.process != nil && n.process.Failure() != nil {
			return fmt.Errorf("node %s died by itself: %w", n.addr, n.process.Failure())
		}
	}
	return nil
}

func (c *Cluster) awaitHealth(ctx context.Context) error {
	return c.await(ctx, statusLag, func(ctx context.Context) error {
		status, err := c.admin.Status(ctx)
		if err == nil && (status.Ranges == 0 || status.RangesUnavailable > 0 || status.RangesUnderReplicated+status.RangesUnchecked > 0) {
			err = fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

// await returns once a condition has held for a while.
func (c *Cluster) await(ctx context.Context, lasting time.Duration, condition func(context.Context) error) error {
	deadline, failed := time.Now().Add(healLimit), time.Now()
	for {
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := condition(attempt)
		cancel()
		switch {
		case err == nil && time.Since(failed) >= lasting:
			return nil
		case err != nil && time.Now().After(deadline):
			return fmt.Errorf("not well after %v: %w", healLimit, err)
		case err != nil:
			failed = time.Now()
		}
		if err := errors.Join(c.crashed(), ctxtime.Sleep(ctx, pollPeriod)); err != nil {
			return err
		}
	}
}
