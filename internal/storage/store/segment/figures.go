package segment

import (
	"slices"
	"sync"

	"meterline/internal/points/block"
	"meterline/internal/points/figures"
)

// A page's figures, if it has any, end with a byte that says whether it has one series, and figures for every block.
const describesSome, describesAll = 0, 1

// A lot takes a millisecond, and another core may take as long to wake. So two are under way while a third fills.
const lotBytes, lots = 256 << 10, 3

// figuresWriter makes a file's figures on other cores, a little behind its Writer.
// They cost as much as all the rest of a copy of history, and nothing needs them before the leaves.
type figuresWriter struct {
	notesWriter
	// ring is nil in a file that is to have no figures. Its oldest lot follows the open one.
	ring *[lots]lot
	open int
}

// lot is copies of some blocks, and the ends of pages among them. It belongs to its goroutine while it has one.
type lot struct {
	blocks []byte
	steps  []lotStep
	made   []byte
	maker  figures.Maker
	busy   sync.WaitGroup
}

// lotStep is the block of a record or, with no blockBytes, the end of a page that has so many records.
type lotStep struct {
	record, blockBytes, madeBytes int
	oneSeries                     bool
}

func (w *figuresWriter) queueBlock(record int, b block.Block) {
	if w.ring == nil || !b.RepaysHours() {
		return
	}
	l := &w.ring[w.open]
	if l.blocks, l.steps = append(l.blocks, b...), append(l.steps, lotStep{record: record, blockBytes: len(b)}); len(l.blocks) >= lotBytes {
		l.busy.Go(l.work)
		w.collectOldest()
		w.ring[w.open].blocks = slices.Grow(w.ring[w.open].blocks, len(l.blocks))
	}
}

func (w *figuresWriter) queuePageEnd(records int, oneSeries bool) {
	if w.ring == nil {
		w.closePage()
		return
	}
	l := &w.ring[w.open]
	l.steps = append(l.steps, lotStep{record: records, oneSeries: oneSeries})
}

// finish completes the notes, after the last page's end.
func (w *figuresWriter) finish() {
	if w.ring == nil {
		return
	}
	w.ring[w.open].work()
	for range lots {
		w.collectOldest()
	}
}

func (l *lot) work() {
	blocks := l.blocks
	for i := range l.steps {
		if step, before := &l.steps[i], len(l.made); step.blockBytes > 0 {
			l.made = l.maker.Append(l.made, blocks[:step.blockBytes])
			step.madeBytes, blocks = len(l.made)-before, blocks[step.blockBytes:]
		}
	}
}

// collectOldest waits for that lot, takes its figures and opens it again.
func (w *figuresWriter) collectOldest() {
	w.open = (w.open + 1) % lots
	l := &w.ring[w.open]
	l.busy.Wait()
	made := l.made
	for _, step := range l.steps {
		if step.blockBytes > 0 {
			w.add(step.record, made[:step.madeBytes])
			made = made[step.madeBytes:]
			continue
		}
		if w.filled == step.record && step.oneSeries {
			w.data = append(w.data, describesAll)
		} else if w.filled > 0 {
			w.data = append(w.data, describesSome)
		}
		w.closePage()
	}
	l.blocks, l.steps, l.made = l.blocks[:0], l.steps[:0], l.made[:0]
}
