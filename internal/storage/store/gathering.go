package store

import (
	"sync/atomic"
	"time"
)

// A meter shares its files with some hundreds of others. So that deleting them one by one
// does not rewrite those as often, the rewrites wait for more deletions to gather.
const (
	// gatherFor leaves half of the ten minutes in which operators are promised erasure.
	gatherFor = 5 * time.Minute
	// Every scan and every new view goes through the deletions that wait, so no more than maxGathered do.
	maxGathered = 256
	// Every save of the manifest writes all their spans.
	maxGatheredSpans = 4096
)

// gathering is not stored: after a start or a split, nothing waits.
type gathering struct {
	// due is the index through which deletions wait no longer.
	due atomic.Uint64
	// ages counts the calls of Age since the first deletion after that.
	ages int
}

func (v *view) gatheredEnough() bool {
	spans := 0
	for _, d := range v.deletions {
		spans += len(d.parts)
	}
	return len(v.deletions) > maxGathered || spans > maxGatheredSpans
}

// deletionsDue returns the index through which v's deletions are to be carried out on its files now.
func (s *Store) deletionsDue(v *view) uint64 {
	if due := s.gathering.due.Load(); due < v.lastDeletion && v.purging() != 0 {
		var bytes int64
		for _, l := range v.layers {
			if l.file != nil && l.file.tainted.Load() {
				bytes += l.bytes
			}
		}
		if bytes > s.engine.options.FileBytes && !v.gatheredEnough() {
			return due
		}
	}
	return v.lastDeletion
}

// ageDeletions is the store's part of Age.
func (s *Store) ageDeletions() {
	g, v := &s.gathering, s.view.Load()
	if v.purging() == 0 || g.due.Load() >= v.lastDeletion {
		g.ages = 0
	} else if g.ages++; g.ages >= s.engine.options.GatherAges || v.gatheredEnough() {
		s.hurryPurge()
	}
}

func (s *Store) hurryPurge() {
	if last := s.view.Load().lastDeletion; s.gathering.due.Swap(last) != last {
		s.gathering.ages = 0
		s.tidy.Store(false)
	}
}

// HurryPurges ends the wait of all deletions so far. It is for the goroutine that calls Age.
func (e *Engine) HurryPurges() {
	for _, s := range e.Stores() {
		s.hurryPurge()
	}
}
