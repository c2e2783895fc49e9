package store

import "sync/atomic"

// readWatch finds reads that the disk does not answer. It counts checks and not time, so a pause of the process passes for none.
type readWatch struct {
	// underWay counts reads by the turn in which they began. A turn ends once all those of the last one have.
	underWay [2]atomic.Int32
	turn     atomic.Uint32
	// overdue is how many checks this turn has lasted.
	overdue int
	// hung is closed while a read hangs. It is nil before the first check.
	hung atomic.Pointer[chan struct{}]
}

func (w *readWatch) run(read func()) {
	count := &w.underWay[w.turn.Load()%2]
	count.Add(1)
	defer count.Add(-1)
	read()
}

// CheckReads reports whether one read of a file has outlasted so many of these calls. One goroutine makes them, at a steady pace.
func (e *Engine) CheckReads(patience int) (hang bool) {
	w := &e.reads
	hung := w.overdue >= patience
	if w.overdue++; w.underWay[(w.turn.Load()+1)%2].Load() == 0 {
		w.overdue = 0
		w.turn.Add(1)
	}
	if hang = w.overdue >= patience; hung && !hang || w.hung.Load() == nil {
		w.hung.Store(new(make(chan struct{})))
	}
	if hang && !hung {
		close(*w.hung.Load())
	}
	return hang
}

// unlessHung does work that reads files, and that the caller can do without. If it reports false, the work may be going on still.
func (e *Engine) unlessHung(work func()) (done bool) {
	hung := e.reads.hung.Load()
	if hung == nil || e.options.Go == nil {
		work()
		return true
	}
	select {
	case <-*hung:
		return false
	default:
	}
	ended := make(chan struct{})
	e.options.Go(func() {
		work()
		close(ended)
	})
	select {
	case <-ended:
		return true
	case <-*hung:
		return false
	}
}
