package server

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// idleGauge finds the share of the node's cores that nothing uses. The process's own time would not do,
// since its messages may cost more than that in the kernel, or in another program that carries them.
type idleGauge struct {
	share   float64
	at, cpu time.Duration
	// These are the machine's, in seconds. Time that its host withholds is not idle.
	idle, all float64
}

// measure takes the process's CPU time so far.
func (g *idleGauge) measure(now, cpu time.Duration) float64 {
	last := *g
	g.at, g.cpu = now, cpu
	share := 1 - float64(cpu-last.cpu)/float64(max(now-last.at, 1))/float64(runtime.GOMAXPROCS(0))
	if g.readMachine(); g.all > last.all {
		share = min(share, (g.idle-last.idle)/(g.all-last.all))
	}
	if last.at == 0 {
		g.share, share = 1, 1
	}
	g.share += (max(share, 0) - g.share) / 2
	return g.share
}

// readMachine changes nothing on a system that does not tell.
func (g *idleGauge) readMachine() {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := proc.Stat(); err == nil {
			t := stat.CPUTotal
			g.idle = t.Idle + t.Iowait
			g.all = g.idle + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
		}
	}
}
