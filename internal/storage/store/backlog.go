package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"meterline/internal/points/batch"
)

// Adding points to a head is most of what a write costs a keeper, and the loop has only one core.
// So the loop lists each batch, and other goroutines apply the lists. A listed batch counts as
// applied: whoever reads or freezes the head first applies those that it needs.

// backlog is a store's batches that are listed, oldest first.
type backlog struct {
	// applying is held for each batch, since a head has one writer.
	applying sync.Mutex
	// oldest is the index of the first in list, or zero. A batch leaves it once it has been applied.
	oldest atomic.Uint64

	mu   sync.Mutex
	list []change
	next int // the first in list that has not left it

	// untaken counts the points listed since the store was last in a Feed. Only the loop uses it.
	untaken int
}

// Defer is Apply, but may leave the work to a Feed. It keeps b, which must not change.
func (s *Store) Defer(index uint64, b batch.Batch) {
	e, q, points := s.engine, &s.backlog, b.Len()
	// Sift asks about the directory's entries on the loop.
	if int(e.deferred.Load())+points > e.options.DeferredPoints || s.view.Load().span.Overlaps(directory) {
		s.Apply(index, b)
		return
	}
	if e.deferred.Add(int64(points)); q.untaken == 0 {
		e.unfed = append(e.unfed, s)
	}
	q.untaken, e.untaken = q.untaken+points, e.untaken+points
	q.mu.Lock()
	defer q.mu.Unlock()
	q.list = append(q.list, change{index: index, batch: b})
	q.oldest.CompareAndSwap(0, index)
}

const allListed = ^uint64(0)

// catchUp returns once the head has every listed batch through an index.
func (s *Store) catchUp(through uint64) {
	q := &s.backlog
	for q.oldest.Load()-1 < through {
		q.applying.Lock()
		if q.oldest.Load()-1 < through {
			first := q.first()
			s.apply(first.index, first.batch)
			s.engine.deferred.Add(-int64(first.batch.Len()))
			q.dropFirst()
		}
		q.applying.Unlock()
	}
}

// caughtUp returns an index through which the head has every entry.
func (s *Store) caughtUp() uint64 {
	through := s.through.Load()
	s.catchUp(through)
	return through
}

// HasBacklog reports whether a scan would first have batches to apply.
func (s *Store) HasBacklog() bool { return s.backlog.oldest.Load() != 0 }

func (q *backlog) first() change {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.list[q.next]
}

func (q *backlog) dropFirst() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next++; 2*q.next >= len(q.list) {
		q.list, q.next = slices.Delete(q.list, 0, q.next), 0
	}
	if len(q.list) == 0 {
		q.oldest.Store(0)
	} else {
		q.oldest.Store(q.list[q.next].index)
	}
}

// Feed is some stores that have batches listed.
type Feed []*Store

// Run applies them. Any goroutine may call it.
func (f Feed) Run() {
	for _, s := range f {
		s.caughtUp()
	}
}

const (
	// Waking a goroutine costs about as much as applying leastFeed points.
	leastFeed = 256
	// A Feed of fullFeed points leaves further stores to another core.
	fullFeed = 16 * leastFeed
)

// Feeds returns the work that Defer has left. Unless all is set, it holds back what is not yet worth a goroutine.
func (e *Engine) Feeds(all bool) (feeds []Feed) {
	if e.untaken < leastFeed && !all {
		return nil
	}
	first, points := 0, 0
	for i, s := range e.unfed {
		if points, s.backlog.untaken = points+s.backlog.untaken, 0; points >= fullFeed || i == len(e.unfed)-1 {
			feeds, first, points = append(feeds, e.unfed[first:i+1]), i+1, 0
		}
	}
	e.unfed, e.untaken = nil, 0
	return feeds
}
