package bench

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"meterline/internal/app/localcluster"
	"meterline/internal/cluster"
	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/usage"
	"meterline/internal/lab/ctxtime"
)

func freeLoopbackAddrs(count int) (addrs []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addrs = append(addrs, listener.Addr().String())
	}
	return addrs, nil
}

// withDefault gives a command an environment variable, unless the driver was given it.
func withDefault(name, value string, argv []string) []string {
	if os.Getenv(name) != "" {
		return argv
	}
	return append([]string{"/usr/bin/env", name + "=" + value}, argv...)
}

// startProgram runs a server until the store is closed.
func (s *store) startProgram(argv []string, log string) (*localcluster.Program, error) {
	program, err := localcluster.StartProgram(argv, log)
	if err == nil {
		s.closers = append(s.closers, func() { _ = program.Stop() })
	}
	return program, err
}

func awaitHealth(ctx context.Context, program *localcluster.Program, h *target.HTTP, addr string) error {
	for {
		if body, err := h.Get(ctx, addr, "/health"); err == nil {
			return body.Close()
		}
		if err := program.Failure(); err != nil {
			return fmt.Errorf("the server at %s %w", addr, err)
		}
		if err := ctxtime.Sleep(ctx, 50*time.Millisecond); err != nil {
			return fmt.Errorf("waiting for %s: %w", addr, err)
		}
	}
}

func runToEnd(ctx context.Context, program string, args ...string) error {
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, args[0], err, output)
	}
	return nil
}

// countProcess adds a process on this machine to those whose use is the servers'.
func (s *store) countProcess(pid int) {
	index, others := s.nodes+s.extras, s.probe
	s.extras++
	s.probe = func(ctx context.Context, i int) (usage.Reading, error) {
		if i == index {
			return usage.OfProcess(pid)
		}
		return others(ctx, i)
	}
}

// addProcesses starts the gateway, and counts it and the given processes among the servers.
func (s *store) addProcesses(ctx context.Context, c *Config) error {
	for _, pid := range c.PIDs {
		if _, err := usage.OfProcess(pid); err != nil {
			return fmt.Errorf("--pid: %w", err)
		}
		s.countProcess(pid)
	}
	if c.Gateway == "" {
		return nil
	}
	dir, err := s.folder(c.Dir)
	if err != nil {
		return err
	}
	command := strings.NewReplacer("{program}", s.program, "{nodes}", strings.Join(s.addrs, ","), "{listen}", s.fronts[0]).Replace(c.Gateway)
	gateway, err := s.startProgram([]string{"/bin/sh", "-c", "exec " + command}, filepath.Join(dir, "gateway.log"))
	if err != nil {
		return err
	}
	s.countProcess(gateway.PID())
	return awaitHealth(ctx, gateway, s.http, s.fronts[0])
}

// openOtherBuild runs a cluster by its command line alone, since this build's client may not speak its wire.
func (s *store) openOtherBuild(ctx context.Context, c *Config, dir string) error {
	addrs, err := freeLoopbackAddrs(max(c.Nodes, cluster.Voters))
	if err != nil {
		return err
	}
	if err := s.connect(c, addrs); err != nil {
		return err
	}
	founders := strings.Join(addrs[:cluster.Voters], ",")
	threads := strconv.Itoa(localcluster.ShareOf(runtime.GOMAXPROCS(0), len(addrs)).Cores)
	nodes := make([]*localcluster.Program, len(addrs))
	for i, addr := range addrs {
		s.dirs = append(s.dirs, filepath.Join(dir, fmt.Sprint("node", i)))
		argv := slices.Concat([]string{s.program, "node", "--dir", s.dirs[i], "--listen", addr, "--join", founders, "--stop-wait", "1ms"}, c.NodeArgs)
		if nodes[i], err = s.startProgram(withDefault("GOMAXPROCS", threads, argv), s.dirs[i]+".log"); err != nil {
			return err
		}
	}
	if err := runToEnd(ctx, s.program, "init", "--addr", founders, "--timeout", "1m", fmt.Sprint("--skip-directory=", c.SkipDirectory)); err != nil {
		return err
	}
	for i, node := range nodes {
		if err := awaitHealth(ctx, node, s.http, addrs[i]); err != nil {
			return err
		}
	}
	s.name = strings.TrimSpace(fmt.Sprintf("%s, %d local nodes %s", filepath.Base(s.program), len(addrs), strings.Join(c.NodeArgs, " ")))
	s.nodes, s.probe = len(addrs), localProbe(func(i int) int { return nodes[i].PID() }, s.http, addrs)
	return nil
}
