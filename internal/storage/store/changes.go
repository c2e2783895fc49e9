package store

import (
	"errors"
	"math"
	"slices"
	"sort"
	"sync"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// A client that follows a feeder asks for the writes since its log index. Every store keeps its
// latest batches for that, whether or not anyone has asked, so that any keeper can take over.

// ErrTooFarBehind means that the writes since an index are no longer known, or are too many.
var ErrTooFarBehind = errors.New("the changes since that index are not kept")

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
	list  []change
	bytes int64
}

type change struct {
	index uint64
	batch batch.Batch
}

func (e *Engine) changeShare() int64 {
	return e.options.ChangeBytes / int64(max(len(e.Stores()), leastChangeShares))
}

func (c *changes) add(index uint64, b batch.Batch, limit int64) {
	if int64(len(b)) > limit {
		c.restart(index)
		return
	}
	c.mu.Lock()
	c.list, c.bytes = append(c.list, change{index, slices.Clone(b)}), c.bytes+int64(len(b))+changeOverhead
	over := c.bytes > limit
	c.mu.Unlock()
	if over {
		c.trim(limit)
	}
}

// trim drops a quarter more than it must, since it copies the list to let go of the batches.
func (c *changes) trim(limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytes <= limit {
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

func (c *changes) between(since, through uint64) (list []change, known bool) {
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
		if !addSelected(selected, c.batch, &sel, left) {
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

// addSelected reports whether the selected points of b fitted.
func addSelected(out *batch.Builder, b batch.Batch, sel *keys.Selection, left *Allowance) bool {
	if left.Read -= changeOverhead; left.Read < 0 {
		return false
	}
	if first, last := b.Bounds(); last.Less(sel.Span.Start) || !first.Less(sel.Span.End) {
		return true
	}
	left.Read -= len(b)
	for r := b.Reader(); r.Next(); {
		times, values := r.Points()
		if times[len(times)-1] < sel.From {
			continue
		}
		from, to := sel.Window(r.Series())
		for i, t := range times {
			if from <= t && t < to {
				out.Add(r.Series(), t, values[i])
			}
		}
		if out.Len() > min(left.Reply/replyPointBytes, batch.MaxPoints) {
			return false
		}
	}
	return true
}
