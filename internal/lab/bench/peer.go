package bench

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"meterline/internal/app/localcluster"
	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/target"
)

const peerScheme = "http://"

func peerIsAddress(peer string) bool { return strings.HasPrefix(peer, peerScheme) }

// peerFlags make the peer name channels as Meterline does, keep old readings, cache no results, and refuse no query.
var peerFlags = []string{
	"-influxMeasurementFieldSeparator=.", "-retentionPeriod=11y", "-search.disableCache",
	"-search.maxConcurrentRequests=64", "-search.maxUniqueTimeseries=2000000", "-memory.allowedBytes=6GiB",
}

func (s *store) openPeer(ctx context.Context, c *Config) error {
	addr := strings.TrimSuffix(strings.TrimPrefix(c.Peer, peerScheme), "/")
	if !peerIsAddress(c.Peer) {
		free, err := freeLoopbackAddrs(1)
		if err != nil {
			return err
		}
		addr = free[0]
	}
	h := target.NewHTTP([]string{addr}, "", nil)
	s.closers = append(s.closers, h.Close)
	peer := target.Victoria{HTTP: h, JSON: c.ReadVia == "json"}
	s.name = "VictoriaMetrics, one node, with no replication and no fsync before it acknowledges"
	s.http, s.reader, s.writer, s.flush = h, peer, h, peer.Flush
	s.nodes, s.probe = 1, metricsProbe(h, []string{addr})
	s.size = func(ctx context.Context) (report.Storage, error) {
		metrics, err := fetchMetrics(ctx, h, addr)
		return report.Storage{CopyBytes: int64(metrics["vm_data_size_bytes"]), Copies: 1}, err
	}
	s.occupied = func(ctx context.Context) (bool, error) {
		metrics, err := fetchMetrics(ctx, h, addr)
		return metrics["vm_rows"] > 0, err
	}
	if peerIsAddress(c.Peer) {
		return nil
	}
	return s.startPeer(ctx, c, h, addr)
}

func (s *store) startPeer(ctx context.Context, c *Config, h *target.HTTP, addr string) error {
	binary, err := exec.LookPath(c.Peer)
	if err != nil {
		return fmt.Errorf("--peer is a program or %sHOST:PORT: %w", peerScheme, err)
	}
	dir, err := s.folder(c.Dir)
	if err != nil {
		return err
	}
	s.dirs = []string{filepath.Join(dir, "peer")}
	argv := append([]string{binary, "-httpListenAddr=" + addr, "-storageDataPath=" + s.dirs[0]}, peerFlags...)
	// With its own default for the collector, exports cost the peer several times as much.
	argv = withDefault("GOGC", "400", append(argv, c.NodeArgs...))

	var program *localcluster.Program
	start := func(ctx context.Context) (err error) {
		if program, err = localcluster.StartProgram(argv, s.dirs[0]+".log"); err != nil {
			return err
		}
		return awaitHealth(ctx, program, h, addr)
	}
	stop := func() error {
		running := program
		if program = nil; running == nil {
			return nil
		}
		return running.Stop()
	}
	s.closers = append(s.closers, func() { _ = stop() })
	s.restart = func(ctx context.Context, between func() error) error {
		if err := stop(); err != nil {
			return err
		}
		if err := between(); err != nil {
			return err
		}
		return start(ctx)
	}
	s.probe = localProbe(func(int) int { return program.PID() }, h, []string{addr})
	return start(ctx)
}
