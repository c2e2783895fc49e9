package server

import (
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// idleGauge finds the share of the node's cores that nothing uses. The process's own time would not do,
// since its messages may cost more than that in the kernel, or in another program that carries them.
type idleGauge struct {
	share   float64
	at, cpu time.Duration
	// These are of those cores, in seconds. Time that its host withholds is not idle.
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

// readMachine counts only the cores that the process may use. It changes nothing on a system that does not tell.
func (g *idleGauge) readMachine() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	stat, err := proc.Stat()
	if err != nil {
		return
	}
	allowed := allowedCores(proc)
	g.idle, g.all = 0, 0
	for core, t := range stat.CPU {
		if len(allowed) == 0 || slices.Contains(allowed, uint64(core)) {
			g.idle += t.Idle + t.Iowait
			g.all += t.Idle + t.Iowait + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
		}
	}
}

// allowedCores returns nil if they are not known.
func allowedCores(proc procfs.FS) []uint64 {
	if self, err := proc.Self(); err == nil {
		if status, err := self.NewStatus(); err == nil {
			return status.CpusAllowedList
		}
	}
	return nil
}
