package bench

import (
	"context"
	"fmt"
	"os"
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
	// direct is nil for a peer.
	direct *client.Client
	// size returns the store's own idea of its size.
	size func(context.Context) (report.Storage, error)
	// occupied reports whether the store holds any point.
	occupied func(context.Context) (bool, error)
	// flush, if set, makes all that was written visible.
	flush func(context.Context) error
	// nodes says how many there are for probe to read.
	nodes int
	probe usage.Probe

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
func (s *store) connect(c *Config, addrs []string) (*client.Client, *target.HTTP, error) {
	security, err := auth.ForClient(c.Credentials, "", nil)
	if err != nil {
		return nil, nil, err
	}
	config := client.Config{Addrs: addrs, Credentials: c.Credentials, NoFollow: !c.Follow}
	direct, err := client.New(config)
	if err != nil {
		return nil, nil, err
	}
	gateways := target.NewHTTP(addrs, security.Token, security.DialTLS)
	s.closers = append(s.closers, direct.Close, gateways.Close)
	s.direct, s.reader, s.writer = direct, target.Client{Client: direct, Drain: c.Drain}, target.Client{Client: direct}
	readers := target.Readers{s.reader}
	for range c.Clients - 1 {
		another, err := client.New(config)
		if err != nil {
			return nil, nil, err
		}
		s.closers, readers = append(s.closers, another.Close), append(readers, target.Client{Client: another, Drain: c.Drain})
		s.reader = readers
	}
	if c.ReadVia != "client" {
		s.reader = target.Points{HTTP: gateways, Format: c.ReadVia}
	}
	if c.WriteVia != "client" {
		s.writer = gateways
	}
	s.size = func(ctx context.Context) (report.Storage, error) {
		status, err := direct.Status(ctx)
		return report.Storage{CopyBytes: status.Bytes, Ranges: status.Ranges, Copies: cluster.Copies}, err
	}
	s.occupied = func(ctx context.Context) (bool, error) {
		rows := direct.Query(ctx, client.Query{Feeders: []client.FeederSpan{{First: "", Last: lastID}}})
		defer rows.Close()
		return rows.Next(), rows.Err()
	}
	return direct, gateways, nil
}

func (s *store) openGiven(ctx context.Context, c *Config) error {
	direct, gateways, err := s.connect(c, c.Addrs)
	if err != nil {
		return err
	}
	s.name = "Meterline, a given cluster"
	if c.Shard != 0 || !c.Watch {
		return nil // The first shard alone watches the nodes.
	}
	// A new cluster has seats on few of its nodes, so the given addresses count too.
	// They go by the address that they advertise, lest one node count twice.
	ranges, err := direct.Ranges(ctx)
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
	s.nodes, s.probe = len(addrs), metricsProbe(gateways, addrs)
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

func (s *store) openLocal(ctx context.Context, c *Config) error {
	dir, err := s.folder(c.Dir)
	if err != nil {
		return err
	}
	binary := c.Binary
	if binary == "" {
		if binary, err = localcluster.BuildBinary(dir); err != nil {
			return fmt.Errorf("give --binary, or run inside the module: %w", err)
		}
	}
	var cores []int
	if c.Pin {
		if cores, err = usage.VacateCores(c.Nodes); err != nil {
			return err
		}
	}
	local, err := localcluster.Start(ctx, localcluster.Config{
		Binary: binary, Dir: filepath.Join(dir, "cluster"), Nodes: c.Nodes, Zones: c.Zones, Args: c.NodeArgs, Cores: cores,
		Init: client.InitOptions{SkipDirectory: c.SkipDirectory},
	})
	if err != nil {
		return err
	}
	s.closers = append(s.closers, local.Stop)
	addrs := local.Addrs()
	_, gateways, err := s.connect(c, addrs)
	if err != nil {
		return err
	}
	s.name = strings.TrimSpace(fmt.Sprintf("Meterline, %d local nodes %s", len(addrs), strings.Join(c.NodeArgs, " ")))
	if c.Pin {
		s.name += ", each on a core of its own"
	}
	s.cluster, s.nodes, s.probe = local, len(addrs), localProbe(local.PID, gateways, addrs)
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
