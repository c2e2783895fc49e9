package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// A client that follows a feeder asks for the writes since its log index. Every store keeps its
// latest batches for that, whether or not anyone has asked, so that any keeper can take over.

// ErrTooFarBehind means that the writes since an index are no longer known, or are too many.
var ErrTooFarBehind = errors.New("the changes since that index are not kept")

// ErrAhead means that the store has yet to reach an index, and has had the same deletions.
var ErrAhead = fmt.Errorf("%w: it is yet to come", ErrTooFarBehind)

const (
	// A store keeps its share of Options.ChangeBytes, and at most 1/leastChangeShares of it.
	leastChangeShares = 16
	// changeOverhead is the memory of a change, less its batch.
	changeOverhead = 48
)

// changes has every batch that was applied with an index above since.
type changes struct {
	mu    sync.Mutex
	since uint64
	// list is only added to and cut at the front, so a reader may keep a slice of it.
	list  []*keptChange
	bytes int64
	// written is the bytes added of late, and earned what it may keep for them beyond its share.
	written, earned int64
}

type change struct {
	index uint64
	batch batch.Batch
}

type keptChange struct {
	change
	// extent is noted by the first reader, so that the others pass over a batch of other feeders at a glance.
	extent atomic.Pointer[extent]
	// series is made by the first reader that needs any, since a scattered batch has a few of each feeder.
	series atomic.Pointer[batch.Index]
}

type extent struct{ first, last keys.Key }

func (e *Engine) changeShare() int64 {
	return e.options.ChangeBytes / int64(max(len(e.Stores()), leastChangeShares))
}

// shareChanges deals out a second Options.ChangeBytes by recent writes. An even share would last a range with a backlog under a second.
func (e *Engine) shareChanges() {
	stores := e.Stores()
	written, all := make([]int64, len(stores)), int64(1)
	for i, s := range stores {
		s.changes.mu.Lock()
		written[i], s.changes.written = s.changes.written, s.changes.written/2
		s.changes.mu.Unlock()
		all += written[i]
	}
	for i, s := range stores {
		s.changes.mu.Lock()
		s.changes.earned = int64(float64(written[i]) / float64(all) * float64(e.options.ChangeBytes))
		s.changes.mu.Unlock()
		s.changes.trim(e.changeShare())
	}
}

func (c *changes) add(index uint64, b batch.Batch, limit int64) {
	if int64(len(b)) > limit {
		c.restart(index)
		return
	}
	c.mu.Lock()
	c.list, c.bytes = append(c.list, &keptChange{change: change{index, slices.Clone(b)}}), c.bytes+int64(len(b))+changeOverhead
	c.written += int64(len(b))
	over := c.bytes > limit+c.earned
	c.mu.Unlock()
	if over {
		c.trim(limit)
	}
}

// trim drops a quarter more than it must, since it copies the list to let go of the batches.
func (c *changes) trim(limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if limit += c.earned; c.bytes <= limit {
		return
	}
	for c.bytes > limit-limit/4 {
		c.since, c.bytes = max(c.since, c.list[0].index), c.bytes-int64(len(c.list[0].batch))-changeOverhead
		c.list = c.list[1:]
	}
	c.list = slices.Clone(c.list)
}

func (c *changes) restart(index uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.since, c.list, c.bytes = max(c.since, index), nil, 0
}

// inherit gives the right half of a split what the whole had.
func (c *changes) inherit(whole *changes) {
	whole.mu.Lock()
	defer whole.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.since, c.list, c.bytes = whole.since, slices.Clone(whole.list), whole.bytes
}

func (c *changes) between(since, through uint64) (list []*keptChange, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if since < c.since || since > through {
		return nil, false
	}
	after := func(index uint64) int {
		return sort.Search(len(c.list), func(i int) bool { return c.list[i].index > index })
	}
	return c.list[after(since):after(through)], true
}

// Version says how current a read is. It shows all writes through Index, and all deletions through Deletion and none after.
type Version struct {
	Index, Deletion uint64
}

// Version returns that of the store when the scan began.
func (sc *Scan) Version() Version { return Version{sc.through, sc.view.lastDeletion} }

// Allowance bounds the work of some calls to Changes, which use it up. Both are in bytes.
type Allowance struct{ Read, Reply int }

// replyPointBytes is about the most that a point needs, so that a reply too large is given up before it is made.
const replyPointBytes = 16

var changeBuilders = sync.Pool{New: func() any { return new(batch.Builder) }}

// Changes returns the last value of each selected key that was written after since, or nil if there is none.
// It fails with ErrNotCovered, ErrHole or ErrTooFarBehind. Any goroutine may call it.
func (s *Store) Changes(sel keys.Selection, since Version, left *Allowance) (points batch.Batch, through uint64, err error) {
	// In this order, an index past a split never goes with the span from before it.
	through = s.caughtUp()
	v := s.view.Load()
	if v.dropped || !v.span.Covers(sel.Span) {
		return nil, 0, ErrNotCovered
	}
	if slices.ContainsFunc(v.holes, func(h Hole) bool { return h.meets(&sel) }) {
		return nil, 0, ErrHole
	}
	if since.Index > through && since.Deletion == v.lastDeletion {
		return nil, through, ErrAhead
	}
	list, known := s.changes.between(since.Index, through)
	if !known || since.Deletion != v.lastDeletion {
		return nil, 0, ErrTooFarBehind
	}
	if len(list) == 0 {
		return nil, through, nil
	}
	selected := changeBuilders.Get().(*batch.Builder)
	defer changeBuilders.Put(selected)
	selected.Reset()
	for _, c := range list {
		if !c.addSelected(selected, &sel, left) {
			return nil, 0, ErrTooFarBehind
		}
	}
	if selected.Sort(); selected.Len() > 0 {
		points, _ = selected.Encode(nil, 0, selected.Len(), math.MaxInt)
	}
	if left.Reply -= len(points); left.Reply < 0 {
		return nil, 0, ErrTooFarBehind
	}
	return points, through, nil
}

// addSelected reports whether the selected points fitted.
func (c *keptChange) addSelected(out *batch.Builder, sel *keys.Selection, left *Allowance) bool {
	if left.Read -= changeOverhead; left.Read < 0 {
		return false
	}
	x := c.extent.Load()
	if x == nil {
		x = new(extent)
		x.first, x.last = c.batch.Bounds()
		c.extent.Store(x)
	}
	if x.last.Less(sel.Span.Start) || !x.first.Less(sel.Span.End) {
		return true
	}
	index := c.series.Load()
	if index == nil {
		index, left.Read = c.batch.Index(), left.Read-len(c.batch)
		c.series.Store(index)
	}
	if index.Newest() < sel.From {
		return true
	}
	fits := true
	left.Read -= index.Read(sel.Span.Start.Series, sel.Span.End.Series, func(series []byte, times []int64, values []float64) bool {
		from, to := sel.Window(series)
		for i, t := range times {
			if from <= t && t < to {
				out.Add(series, t, values[i])
			}
		}
		fits = out.Len() <= min(left.Reply/replyPointBytes, batch.MaxPoints)
		return fits
	})
	return fits
}
