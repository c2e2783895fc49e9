// Package server runs a node on real sockets, disks and clocks. It owns the
// goroutines; the decisions are all in package node.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/base/format"
	"meterline/internal/caller/gather"
	"meterline/internal/cluster/lineage"
	"meterline/internal/cluster/setting"
	"meterline/internal/node"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

// Config describes one node. Zero values are defaults.
type Config struct {
	Dir, Listen, Advertise, Name, Zone string
	// Cluster, if set, is the id of the only cluster that the node may belong to.
	Cluster string
	// Credentials is the folder that lets the node listen beyond loopback.
	Credentials string
	// Reload says when to read Credentials again at once.
	Reload      <-chan os.Signal
	Join        []string
	RepairAfter time.Duration
	// RepairZoneAfter takes its place while the node's whole zone is silent.
	RepairZoneAfter time.Duration
	// RepairRate bounds the bytes a second that the node copies from its peers.
	RepairRate int64
	SplitBytes int64
	Memory     admission.Budget
	Heartbeat  time.Duration
	// StopWait bounds the wait for a range that cannot spare this node. Zero is no wait.
	StopWait time.Duration
	Version  string
	Logger   *slog.Logger
	// HTTP builds the handler for all that is not the node's own protocol.
	HTTP func(Gateway) http.Handler
	// WrapDisk, if set, stands between the node and its folder, so that tests can make the disk fail.
	WrapDisk func(vfs.FS) vfs.FS
}

// Gateway is what the HTTP interface is built on.
type Gateway struct {
	Client         *client.Client
	Ready, Cleared func() bool
	Metrics        *prometheus.Registry
	Guard          *auth.Guard
	// Gate gives HTTP's work its turns at the cores, beside the node's own.
	Gate *admission.Gate
	// Running ends when the node has stopped.
	Running context.Context
	// IgnoredTags is the node's copy, which HTTP is to use and keep current.
	IgnoredTags *setting.Cache[setting.Versioned[[]string]]
}

const (
	// shutdownPatience bounds the handing over of leadership.
	shutdownPatience = 3 * time.Second
	// reopenAfter spaces out fresh starts on a failing disk.
	reopenAfter = 2 * time.Second
)

// server outlives the starts of its node: after a disk error the node starts
// afresh, like one that was restarted, behind the same socket.
type server struct {
	Config
	// exit stops the node as a signal would.
	exit        context.CancelFunc
	disk        vfs.FS
	member      *transport.Member
	guard       *auth.Guard
	security    transport.Security
	gateway     *client.Client
	gatherer    *gather.Gatherer
	ignoredTags *setting.Cache[setting.Versioned[[]string]]
	// reach is what any client of this node needs.
	reach     client.Config
	mesh      *transport.Mesh
	pool      *transport.Pool
	metrics   *metrics
	gate      *admission.Gate
	diskGate  admission.Disk
	port      *transport.Server
	current   atomic.Pointer[runner]
	cutOff    atomic.Bool
	sidelined atomic.Bool
	// upgrade is set while the folder is kept as an earlier release left it.
	upgrade atomic.Pointer[upgrade]
}

// Run serves until ctx ends or the cluster is shut down, and hands over leadership before it returns.
func Run(ctx context.Context, config Config) error {
	config.Logger, config.Memory = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.Memory, admission.DefaultBudget())
	if err := auth.CheckListen(config.Listen, config.Credentials); err != nil {
		return err
	}
	security, guard, err := auth.ForNode(config.Credentials)
	if err != nil {
		return err
	}
	guard.Logger = config.Logger
	defer guard.Watch(config.Reload)()
	disk, err := vfs.OpenDir(config.Dir)
	if err != nil {
		return err
	}
	defer disk.Close()
	config.RepairRate = cmp.Or(config.RepairRate, defaultRepairRate(disk))
	opened := time.Now()
	disk.Clock = func() time.Duration { return time.Since(opened) }
	if config.Advertise != "" && config.Advertise != config.Listen {
		if err := checkAdvertised(ctx, security, config.Advertise); err != nil {
			return err
		}
	}
	listener, err := transport.Listen(ctx, config.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	if config.Advertise, err = advertised(config, listener.Addr()); err != nil {
		return err
	}
	member := newMember(config.Logger)
	security.Member, guard.Member = member, member
	reach := client.Config{Member: member, Addrs: []string{config.Advertise}, TLS: security.DialTLS, FollowBytes: config.Memory.Copies()}
	gateway, err := client.New(reach)
	if err != nil {
		return err
	}
	defer gateway.Close()

	s := &server{Config: config, reach: reach, gateway: gateway, disk: disk, member: member, guard: guard, security: security, pool: transport.NewPool(security), gate: admission.NewGate(), diskGate: admission.NewDisk()}
	defer s.pool.Close()
	s.gatherer = gateway.NewGatherer(s.Memory.Gathered())
	s.ignoredTags = gateway.IgnoredTagsCache()
	s.gatherer.OnReturn = func(why string) { s.metrics.returned.WithLabelValues(why).Inc() }
	s.gatherer.IsCutOff = func() bool { return !s.ready() || s.sidelined.Load() }
	if config.WrapDisk != nil {
		s.disk = config.WrapDisk(disk)
	}
	s.mesh = transport.NewMesh(security, s.peerDown)
	defer s.mesh.Close()
	s.metrics = newMetrics(s)
	first, own, err := s.openFirst(ctx, security)
	if err != nil {
		return err
	}

	served := transport.ServerConfig{
		Security: security, Address: config.Advertise, Calls: guard.Audit(s.handle), Intake: s, Messages: s.receive, Logger: s.Logger,
		Gate: s.gate, MaxConnections: config.Memory.Connections(), MaxCallMemory: config.Memory.Calls(),
	}
	if config.HTTP != nil {
		running, stopped := context.WithCancel(context.WithoutCancel(ctx))
		defer stopped()
		served.HTTP = config.HTTP(Gateway{Running: running, IgnoredTags: s.ignoredTags, Client: gateway, Ready: s.ready, Cleared: s.cleared, Metrics: s.metrics.registry, Guard: guard, Gate: s.gate})
	}
	s.Logger.Info("listening", "node", own.Name, "address", config.Advertise, "version", config.Version)
	if own.Cluster == "" {
		// Only Node.Unjoined can tell whether it is safe to advise init.
		s.Logger.Info("this node has no cluster yet; if that lasts, `meterline status` at its address says what to do")
	}
	s.port = transport.NewServer(served)
	if socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(listener.Addr().(*net.TCPAddr).AddrPort())); err != nil {
		s.Logger.Warn("peers will use TCP alone, which costs more packets", "error", err)
	} else {
		s.port.ServeDatagrams(socket)
	}
	ctx, s.exit = context.WithCancel(ctx)
	defer s.exit()
	return s.serve(ctx, listener, first)
}

// openFirst refuses a copied folder. It returns no runner if the folder must wait to be converted.
func (s *server) openFirst(ctx context.Context, security transport.Security) (*runner, node.Placement, error) {
	first, err := s.open(true)
	for vfs.Full(err) {
		if s.Logger.Warn(shortageMessage, "while", "starting", "error", err); !sleep(ctx, reopenAfter) {
			break
		}
		first, err = s.open(true)
	}
	if old, unconverted := errors.AsType[node.UnconvertedError](err); unconverted {
		u := newUpgrade(security, old, s.Advertise, s.Join)
		s.upgrade.Store(u)
		s.member.Set(old.Cluster, lineage.Line{})
		return nil, old.Placement, cmp.Or(u.checkFormerAddresses(ctx), checkNotCopied(ctx, security, old.Placement))
	} else if err != nil {
		return nil, node.Placement{}, fmt.Errorf("opening %s: %w", s.Dir, err)
	}
	own := first.node.Placement()
	if err := checkNotCopied(ctx, security, own); err != nil {
		return nil, own, errors.Join(err, first.node.Close())
	}
	return first, own, nil
}

func advertised(config Config, bound net.Addr) (string, error) {
	if config.Advertise != "" {
		return config.Advertise, nil
	}
	host, _, _ := net.SplitHostPort(config.Listen)
	if ip := net.ParseIP(host); host == "" || ip != nil && ip.IsUnspecified() {
		return "", fmt.Errorf("other nodes cannot dial %s; give --advertise HOST:PORT", config.Listen)
	}
	_, port, _ := net.SplitHostPort(bound.String())
	return net.JoinHostPort(host, port), nil
}

func (s *server) serve(ctx context.Context, listener net.Listener, first *runner) error {
	nodeCtx, stopNode := context.WithCancel(context.WithoutCancel(ctx))
	defer stopNode()
	failed := make(chan error, 2)
	supervised := make(chan struct{})
	go func() {
		defer close(supervised)
		failed <- s.supervise(nodeCtx, first)
	}()
	go func() { failed <- s.port.Serve(listener) }()

	var err error
	var stopping *runner
	select {
	case err = <-failed:
	case <-ctx.Done():
		if stopping = s.current.Load(); stopping != nil {
			stopping.handOver()
		}
	}
	err = errors.Join(err, s.port.Finish(nodeCtx, errStopping))
	if stopping != nil {
		stopping.part()
	}
	err = errors.Join(err, s.port.Close())
	stopNode()
	<-supervised
	return err
}

var errStopping = errors.New("the node is stopping")

// supervise starts the node afresh whenever its disk fails it. What the disk
// holds after that is treated like any other old disk. It fails only if the log or the cluster has come
// to a newer format, or the folder proves to be a copy, which no fresh start would get past.
func (s *server) supervise(ctx context.Context, r *runner) error {
	var err error
	if u := s.upgrade.Load(); u != nil {
		if !u.awaitPeers(ctx, s.Logger) {
			return nil
		}
		s.upgrade.Store(nil)
		if r, err = s.open(false); err != nil {
			return fmt.Errorf("opening %s: %w", s.Dir, err)
		}
	}
	for {
		err = r.run(ctx)
		s.current.Store(nil)
		s.port.DropCalls()
		for r = nil; r == nil; r, err = s.open(false) {
			if ctx.Err() != nil {
				return nil
			}
			if _, copied := errors.AsType[node.CopyError](err); copied || errors.Is(err, format.ErrNewer) {
				return err
			}
			if vfs.Shortage(err) {
				s.Logger.Warn(shortageMessage, "while", "starting", "error", err)
			} else if errors.Is(err, node.ErrDisplaced) {
				s.Logger.Warn("starting again", "because", err)
			} else {
				s.metrics.diskFailures.Inc()
				s.Logger.Error("the disk failed; this node's seats are out until it works again", "error", err)
			}
			if !sleep(ctx, reopenAfter) {
				return nil
			}
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

func (s *server) ready() bool {
	r := s.current.Load()
	return r != nil && r.ready.Load() && !s.cutOff.Load()
}

func (s *server) cleared() bool {
	r := s.current.Load()
	return r != nil && r.cleared.Load()
}

func (s *server) receive(message []byte) {
	envelope, err := node.DecodeEnvelope(message, format.Spoken())
	if err != nil {
		s.metrics.badMessage.Do(func() { s.Logger.Error("dropping a message", "error", err) })
		return
	}
	if r := s.current.Load(); r != nil {
		r.postAs(node.ClassOf(envelope), len(message), func(now time.Duration) { r.node.Receive(now, envelope) })
	} else if u := s.upgrade.Load(); u != nil && envelope.Cluster == u.own.Cluster && envelope.Version >= format.Earliest {
		u.called.Store(true)
	}
}

func (s *server) peerDown(addr string) {
	if r := s.current.Load(); r != nil {
		r.post(func(now time.Duration) { r.node.Down(now, addr) })
	}
}
