// Package usage measures what the servers use of their machines.
package usage

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/internal/lab/bench/report"
)

// Reading is a process's CPU time since it began, and its resident bytes.
type Reading struct {
	// Process changes when the node restarts.
	Process    int64
	CPUSeconds float64
	Memory     int64
	// OwnMemory leaves out mapped files, and is known only of local processes.
	OwnMemory int64
	// DiskBytes is what it has read from the disk, if that is known.
	DiskBytes int64
}

// Probe reads one node.
type Probe func(ctx context.Context, node int) (Reading, error)

// Monitor adds up the nodes' use, across restarts. A node that dies takes with
// it what it used since it was last read.
type Monitor struct {
	probe Probe

	mu   sync.Mutex
	last []Reading
	// used is what the nodes have used since the last Cut.
	used report.Server
}

const (
	probesAtOnce = 64
	probeTimeout = time.Second
)

// NewMonitor watches the nodes 0 <= i < nodes.
func NewMonitor(nodes int, probe Probe) *Monitor {
	m := &Monitor{probe: probe, last: make([]Reading, nodes)}
	m.reset()
	return m
}

func (m *Monitor) reset() {
	m.used = report.Server{CPUSeconds: make([]float64, len(m.last)), PeakMemory: make([]int64, len(m.last)), DiskBytes: make([]int64, len(m.last))}
}

// Watch reads the nodes at each interval, until the context ends.
func (m *Monitor) Watch(ctx context.Context, interval time.Duration) {
	for tick := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
			m.mu.Lock()
			m.sample(ctx)
			m.mu.Unlock()
		}
	}
}

func (m *Monitor) sample(ctx context.Context) {
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	for node := range m.last {
		probes.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			now, err := m.probe(ctx, node)
			if err != nil {
				return nil // A node that is down or paused is read again later.
			}
			switch last := m.last[node]; {
			case last.Process == now.Process:
				m.used.CPUSeconds[node] += now.CPUSeconds - last.CPUSeconds
				m.used.DiskBytes[node] += now.DiskBytes - last.DiskBytes
			case last.Process != 0:
				m.used.CPUSeconds[node] += now.CPUSeconds
				m.used.DiskBytes[node] += now.DiskBytes
			}
			m.last[node], m.used.PeakMemory[node] = now, max(m.used.PeakMemory[node], now.Memory)
			return nil
		})
	}
	_ = probes.Wait()
}

// Cut returns what was used since the last Cut, or nil if no node could be read.
func (m *Monitor) Cut(ctx context.Context) *report.Server {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer m.reset()
	m.sample(ctx)
	if used := m.used; slices.ContainsFunc(used.PeakMemory, func(bytes int64) bool { return bytes > 0 }) {
		return &used
	}
	return nil
}
