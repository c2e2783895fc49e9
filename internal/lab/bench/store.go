package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"meterline/client"
	"meterline/internal/app/localcluster"
	"meterline/internal/cluster"
	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/usage"
	"meterline/internal/points/keys"
	"meterline/internal/wire/auth"
)

// store is the system under test.
type store struct {
	name   string
	reader target.Reader
	writer target.Writer
	http   *target.HTTP
	// addrs are the nodes', and fronts are where HTTP requests go.
	addrs, fronts []string
	program       string
	// direct is nil for a peer, and for a build that is driven only over HTTP.
	direct *client.Client
	// size returns the store's own idea of its size.
	size func(context.Context) (report.Storage, error)
	// occupied reports whether the store holds any point.
	occupied func(context.Context) (bool, error)
	// flush, if set, makes all that was written visible.
	flush func(context.Context) error
	// probe reads the nodes, and after them the extra processes.
	nodes, extras int
	probe         usage.Probe

	// The rest is set only for a store that the benchmark started.
	dirs    []string
	cluster *localcluster.Cluster
	// restart stops every process, calls between, and returns when the store is back.
	restart func(ctx context.Context, between func() error) error

	closers []func()
}

// startTimeout bounds a start or restart of the store.
const startTimeout = 5 * time.Minute

func (s *store) close() {
	for _, release := range slices.Backward(s.closers) {
		release()
	}
}

func openStore(ctx context.Context, c *Config) (*store, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	s := &store{}
	var err error
	switch {
	case c.Peer != "":
		err = s.openPeer(ctx, c)
	case len(c.Addrs) > 0:
		err = s.openGiven(ctx, c)
	default:
		err = s.openLocal(ctx, c)
	}
	if err == nil {
		err = s.addProcesses(ctx, c)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// folder returns the one given, or a temporary one that goes when the store is closed.
func (s *store) folder(given string) (string, error) {
	if given != "" {
		return given, os.MkdirAll(given, 0o755)
	}
	dir, err := os.MkdirTemp("", "meterlab-bench-")
	if err == nil {
		s.closers = append(s.closers, func() { os.RemoveAll(dir) })
	}
	return dir, err
}

// lastID sorts after every other id.
var lastID = strings.Repeat(string(utf8.MaxRune), keys.MaxIDLength/utf8.UTFMax)

// connect sets up the interfaces to a Meterline cluster.
func (s *store) connect(c *Config, addrs []string) error {
	security, err := auth.ForClient(c.Credentials, "", nil)
	if err != nil {
		return err
	}
	s.addrs, s.fronts = addrs, addrs
	if len(c.HTTPAddrs) > 0 {
		s.fronts = c.HTTPAddrs
	} else if c.Gateway != "" {
		if s.fronts, err = freeLoopbackAddrs(1); err != nil {
			return err
		}
	}
	if c.PlainHTTP {
		if security.DialTLS = nil; slices.ContainsFunc(s.fronts, func(addr string) bool { return !auth.OnLoopback(addr) }) {
			return errors.New("--plain-http is only for a loopback --http-addr")
		}
	}
	s.http = target.NewHTTP(s.fronts, security.Token, auth.OrGateway(security).DialTLS)
	s.closers = append(s.closers, s.http.Close)
	if !c.HTTPOnly {
		if err := s.connectClients(c); err != nil {
			return err
		}
	}
	if c.ReadVia != viaClient {
		s.reader = target.Points{HTTP: s.http, Format: c.ReadVia}
	}
	if c.WriteVia != viaClient {
		s.writer = s.http
	}
	s.size = func(ctx context.Context) (report.Storage, error) {
		status, err := s.status(ctx)
		return report.Storage{CopyBytes: status.Bytes, Ranges: status.Ranges, Copies: cluster.Copies}, err
	}
	s.occupied = s.hasFeeders
	return nil
}

func (s *store) connectClients(c *Config) (err error) {
	var readers target.Readers
	for range c.Clients {
		if s.direct, err = client.New(client.Config{Addrs: s.addrs, Credentials: c.Credentials, NoFollow: !c.Follow}); err != nil {
			return err
		}
		s.closers, readers = append(s.closers, s.direct.Close), append(readers, target.Client{Client: s.direct, Drain: c.Drain})
	}
	s.reader, s.writer = readers, target.Client{Client: s.direct}
	return nil
}

// following is zero unless queries go through the Go client.
func (s *store) following() (all report.Following) {
	readers, _ := s.reader.(target.Readers)
	for _, reader := range readers {
		if c, ok := reader.(target.Client); ok {
			f := c.Client.Following()
			all.Add(report.Following{Feeders: int64(f.Feeders), Bytes: f.Bytes, Answers: f.Answers, Fills: f.Fills, Detours: f.Detours, Lapses: f.Lapses})
		}
	}
	return all
}

func (s *store) status(ctx context.Context) (status client.Status, err error) {
	if s.direct != nil {
		return s.direct.Status(ctx)
	}
	err = s.http.GetJSON(ctx, "/v1/status", &status)
	return status, err
}

func (s *store) hasFeeders(ctx context.Context) (bool, error) {
	if s.direct == nil {
		var listing struct{ Feeders []struct{} }
		err := s.http.GetJSON(ctx, "/v1/feeders?format=json", &listing)
		return len(listing.Feeders) > 0, err
	}
	rows := s.direct.Query(ctx, client.Query{Feeders: []client.FeederSpan{{First: "", Last: lastID}}})
	defer rows.Close()
	return rows.Next(), rows.Err()
}

func (s *store) openGiven(ctx context.Context, c *Config) error {
	if err := s.connect(c, c.Addrs); err != nil {
		return err
	}
	s.name = "Meterline, a given cluster"
	if c.Shard != 0 || !c.Watch {
		return nil // The first shard alone watches the nodes.
	}
	if c.HTTPOnly {
		s.nodes, s.probe = len(c.Addrs), metricsProbe(s.http, c.Addrs)
		return nil
	}
	// A new cluster has seats on few of its nodes, so the given addresses count too.
	// They go by the address that they advertise, lest one node count twice.
	ranges, err := s.direct.Ranges(ctx)
	if err != nil {
		return err
	}
	var addrs []string
	for _, r := range ranges {
		for _, seat := range r.Seats {
			addrs = append(addrs, seat.Node.Addr)
		}
	}
	for _, addr := range c.Addrs {
		if !slices.Contains(addrs, addr) {
			addrs = append(addrs, advertised(ctx, c, addr))
		}
	}
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	s.nodes, s.probe = len(addrs), metricsProbe(s.http, addrs)
	return nil
}

func advertised(ctx context.Context, c *Config, addr string) string {
	one, err := client.New(client.Config{Addrs: []string{addr}, Credentials: c.Credentials})
	if err != nil {
		return addr
	}
	defer one.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if info, err := one.Info(ctx); err == nil {
		return info.Node.Addr
	}
	return addr
}

func fetchMetrics(ctx context.Context, h *target.HTTP, addr string) (usage.Metrics, error) {
	page, err := h.Get(ctx, addr, "/metrics")
	if err != nil {
		return nil, err
	}
	defer page.Close()
	return usage.ParseMetrics(page)
}

func metricsProbe(h *target.HTTP, addrs []string) usage.Probe {
	return func(ctx context.Context, node int) (usage.Reading, error) {
		metrics, err := fetchMetrics(ctx, h, addrs[node])
		if err != nil {
			return usage.Reading{}, err
		}
		return metrics.Reading()
	}
}

// localProbe prefers /proc, which costs the server nothing.
func localProbe(pid func(node int) int, h *target.HTTP, addrs []string) usage.Probe {
	if runtime.GOOS != "linux" {
		return metricsProbe(h, addrs)
	}
	return func(_ context.Context, node int) (usage.Reading, error) { return usage.OfProcess(pid(node)) }
}

// findProgram builds meterline into dir, unless it was given or is built.
func (s *store) findProgram(c *Config, dir string) (err error) {
	if given := cmp.Or(s.program, c.Binary); given != "" {
		s.program, err = exec.LookPath(given)
	} else if s.program, err = localcluster.BuildBinary(dir); err != nil {
		err = fmt.Errorf("give --binary, or run inside the module: %w", err)
	}
	return err
}

func (s *store) openLocal(ctx context.Context, c *Config) error {
	dir, err := s.folder(c.Dir)
	if err != nil {
		return err
	}
	if err := s.findProgram(c, dir); err != nil {
		return err
	}
	if err := c.scaleSplits(ctx, s.program); err != nil {
		return err
	}
	if c.HTTPOnly {
		return s.openOtherBuild(ctx, c, dir)
	}
	var cores []int
	if c.Pin {
		if cores, err = usage.VacateCores(c.Nodes); err != nil {
			return err
		}
	}
	local, err := localcluster.Start(ctx, localcluster.Config{
		Binary: s.program, Dir: filepath.Join(dir, "cluster"), Nodes: c.Nodes, Zones: c.Zones, Args: c.NodeArgs, Cores: cores,
		Init: client.InitOptions{SkipDirectory: c.SkipDirectory},
	})
	if err != nil {
		return err
	}
	s.closers = append(s.closers, local.Stop)
	addrs := local.Addrs()
	if c.Dir == "" { // Nothing is kept, so an orderly stop would only take time.
		s.closers = append(s.closers, func() { _ = onNodes(firstNodes(len(addrs)), local.Kill) })
	}
	if err := s.connect(c, addrs); err != nil {
		return err
	}
	s.name = strings.TrimSpace(fmt.Sprintf("Meterline, %d local nodes %s", len(addrs), strings.Join(c.NodeArgs, " ")))
	if c.Pin {
		s.name += ", each on a core of its own"
	}
	s.cluster, s.nodes, s.probe = local, len(addrs), localProbe(local.PID, s.http, addrs)
	for node := range addrs {
		s.dirs = append(s.dirs, local.Dir(node))
	}
	s.restart = func(ctx context.Context, between func() error) error {
		every := firstNodes(s.nodes)
		if err := onNodes(every, local.Terminate); err != nil {
			return err
		}
		if err := between(); err != nil {
			return err
		}
		if err := onNodes(every, local.Restart); err != nil {
			return err
		}
		return local.WaitReady(ctx)
	}
	return nil
}

// chill leaves the store running with its files out of the page cache. It takes
// a restart, because pages that a process has mapped cannot be evicted.
func (s *store) chill(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := s.restart(ctx, func() error { return usage.Evict(s.dirs) }); err != nil {
		return err
	}
	return usage.Evict(s.dirs) // Starting has read some of them.
}
