// Package localcluster runs a cluster on this machine, one process a node, on
// consecutive loopback ports. The nodes never outlive the process that started them.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"meterline/client"
	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

// Config describes a cluster. A folder that already holds one keeps its host, port
// and zones, and grows to Nodes if it has fewer.
type Config struct {
	// Binary is the meterline program.
	Binary string
	// Dir gets a folder and a log file for each node.
	Dir string
	// Nodes defaults to five. Port is the first node's; zero finds free ones.
	Nodes, Port int
	// Host is a loopback address, if not 127.0.0.1.
	Host string
	// Zones deals the nodes into that many zones, if it is not zero.
	Zones int
	// Args are extra flags for every node.
	Args []string
	Init client.InitOptions
	// Credentials, if set, is the folder that every node and gateway is given.
	Credentials string
	// TuneFor, if above Nodes, gives each node only the Share that it would have among so many.
	TuneFor int
	// Cores, if set, confines node i to the core Cores[i], by way of taskset. GatewayCores does that for gateways.
	Cores, GatewayCores []int
}

// Cluster is a running cluster. Nodes count from zero. It is safe for concurrent use.
type Cluster struct {
	config     Config
	dir        *vfs.Dir
	supervisor *supervisor
	stop       sync.Once

	mu       sync.Mutex
	layout   layout
	nodes    []*node
	gateways []*process
}

type node struct {
	*process
	// dismissed means that we ended it, so its exit is no failure.
	dismissed bool
}

// Start runs the nodes, founds the cluster if it is new, and returns once it
// takes writes. The context bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := open(config)
	if err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func open(config Config) (c *Cluster, err error) {
	if config.Dir == "" {
		return nil, errors.New("a local cluster needs a folder")
	}
	if config.Binary, err = exec.LookPath(config.Binary); err != nil {
		return nil, err
	}
	c = &Cluster{config: config}
	if c.dir, err = vfs.OpenDir(config.Dir); err != nil {
		return nil, err
	}
	var t *tether
	if c.layout, err = planLayout(c.dir, config); err == nil {
		if err = c.layout.save(c.dir); err == nil {
			t, err = newTether()
		}
	}
	if err != nil {
		c.dir.Close()
		return nil, err
	}
	c.supervisor = newSupervisor(t)
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if !c.layout.Founded {
		// The rest wait, so that founding does not compete with hundreds of starting processes.
		if err := c.launchUpTo(ctx, cluster.Voters); err != nil {
			return err
		}
		if err := c.found(ctx); err != nil {
			return err
		}
		c.layout.Founded = true
		if err := c.layout.save(c.dir); err != nil {
			return err
		}
	}
	if err := c.launchUpTo(ctx, c.layout.Nodes); err != nil {
		return err
	}
	return c.WaitReady(ctx)
}

func (c *Cluster) launchUpTo(ctx context.Context, count int) error {
	for i := len(c.nodes); i < count && ctx.Err() == nil; i++ {
		n, err := c.launch(i)
		if err != nil {
			return err
		}
		c.nodes = append(c.nodes, n)
	}
	return ctx.Err()
}

func (c *Cluster) launch(i int) (*node, error) {
	argv := []string{
		c.config.Binary, "node", "--dir", c.Dir(i), "--listen", c.layout.addr(i),
		"--join", strings.Join(c.addrs(cluster.Voters), ","),
	}
	if c.layout.Zones > 0 {
		argv = append(argv, "--zone", "zone"+strconv.Itoa(i%c.layout.Zones))
	}
	share := ShareOf(runtime.GOMAXPROCS(0), max(c.layout.Nodes, c.config.TuneFor))
	if share.Heartbeat != 0 {
		argv = append(argv, "--heartbeat", share.Heartbeat.String())
	}
	env := os.Environ()
	if i < len(c.config.Cores) {
		var err error
		if argv, env, err = pinned(argv, c.config.Cores[i]); err != nil {
			return nil, err
		}
	} else if os.Getenv("GOMAXPROCS") == "" {
		env = append(env, "GOMAXPROCS="+strconv.Itoa(share.Cores))
	}
	p, err := c.supervisor.start(slices.Concat(argv, c.credentialsFlag(), c.config.Args), env, c.Log(i))
	return &node{process: p}, err
}

func (c *Cluster) credentialsFlag() []string {
	if c.config.Credentials == "" {
		return nil
	}
	return []string{"--credentials", c.config.Credentials}
}

// pinned returns the command and the environment that confine a program to one core.
func pinned(argv []string, core int) (command, env []string, err error) {
	taskset, err := exec.LookPath("taskset")
	env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "GOMAXPROCS=") }), "GOMAXPROCS=1")
	return append([]string{taskset, "--cpu-list", strconv.Itoa(core)}, argv...), env, err
}

// Addrs returns every node's address, whether it runs or not.
func (c *Cluster) Addrs() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.addrs(len(c.nodes))
}

func (c *Cluster) addrs(count int) []string {
	addrs := make([]string, count)
	for i := range addrs {
		addrs[i] = c.layout.addr(i)
	}
	return addrs
}

// Dir returns a node's data folder.
func (c *Cluster) Dir(i int) string { return filepath.Join(c.config.Dir, "node"+strconv.Itoa(i)) }

// Log returns the file that takes a node's output.
func (c *Cluster) Log(i int) string { return c.Dir(i) + ".log" }

// PID returns a node's process id, or zero if it is not running.
func (c *Cluster) PID(i int) int {
	if p := c.process(i, false); p.alive() {
		return p.pid
	}
	return 0
}

func (c *Cluster) process(i int, dismiss bool) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.nodes[i]
	n.dismissed = n.dismissed || dismiss && n.alive()
	return n.process
}

// Kill ends a node with SIGKILL and waits until it is gone.
func (c *Cluster) Kill(i int) error { return c.supervisor.kill(c.process(i, true)) }

// Terminate asks a node to stop and waits. One that takes too long is killed, which is an error.
func (c *Cluster) Terminate(i int) error { return c.supervisor.terminate(c.process(i, true)) }

// Pause freezes a node, leaving its connections open.
func (c *Cluster) Pause(i int) error {
	return c.supervisor.signal(c.process(i, false), syscall.SIGSTOP)
}

// Resume undoes Pause.
func (c *Cluster) Resume(i int) error {
	return c.supervisor.signal(c.process(i, false), syscall.SIGCONT)
}

// Restart runs a node again on its folder, killing it first if it still runs.
// It does not wait for the node to be ready, since that may need others; see WaitReady.
func (c *Cluster) Restart(i int) error {
	if err := c.Kill(i); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nodes[i].alive() {
		return nil // A concurrent Restart got here first.
	}
	n, err := c.launch(i)
	if err == nil {
		c.nodes[i] = n
	}
	return err
}

// Add runs one more node and returns its number, without waiting for it to be ready.
func (c *Cluster) Add() (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := len(c.nodes)
	if err := c.layout.checkPorts(i, i+1); err != nil {
		return 0, err
	}
	c.layout.Nodes = i + 1
	if err := c.layout.save(c.dir); err != nil {
		return 0, err
	}
	return i, c.launchUpTo(context.Background(), i+1)
}

// Stop terminates every node and waits for them. The folder can then be reopened.
func (c *Cluster) Stop() {
	c.stop.Do(func() {
		c.stopGateways()
		var stopping sync.WaitGroup
		for i := range c.Addrs() {
			// A node that had to be killed has lost nothing that it acknowledged.
			stopping.Go(func() { _ = c.Terminate(i) })
		}
		stopping.Wait()
		c.supervisor.close()
		c.dir.Close()
	})
}

// BuildBinary builds the meterline program into dir and returns its path. The
// working directory must be inside the module.
func BuildBinary(dir string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(dir, "meterline"))
	if err != nil {
		return "", err
	}
	if output, err := exec.Command("go", "build", "-o", binary, "meterline/cmd/meterline").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building meterline: %w\n%s", err, output)
	}
	return binary, nil
}
