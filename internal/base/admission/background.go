package admission

import "time"

const (
	// Background work has a hundredth of the cores while clients use a tenth of them or more. The scans that it
	// asks for take about as much again. Class Bulk alone costs clients far more; see journal/backup.md.
	backgroundShare, busyShare = 0.01, 0.1
	// usageWindow is how often the clients' use is taken.
	usageWindow = 100 * time.Millisecond
)

// Background paces long work that no client waits for. It is for the goroutine of its turn.
type Background struct {
	Turn *Turn

	// used is how much of the turn's time has been paid for.
	used time.Duration
	// At sampled, clients had had served. usage is their share of the cores in the window before.
	sampled, served time.Duration
	usage           float64
}

// Rest returns how long the work should now stand aside.
func (b *Background) Rest() time.Duration {
	g, work := b.Turn.gate, b.Turn.used-b.used
	if work < slice {
		return 0
	}
	if now := g.now(); now-b.sampled >= usageWindow {
		served := time.Duration(g.served.Load())
		b.usage = float64(served-b.served) / float64(now-b.sampled) / float64(g.cores)
		b.sampled, b.served = now, served
	}
	b.used += work
	// A turn that the system held up has not used all that time.
	work = min(work, 10*slice)
	return time.Duration(float64(work) * min(b.usage/busyShare, 1) * max(1/(backgroundShare*float64(g.cores))-1, 0))
}
