package store

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/points/keys"
)

// A lineage of heads may begin while some meters have reported for a time and others have not. Each of the rest
// would then cost a page of a file. So once that has cost about as much, the newest times of all series are read in one pass.
const (
	// A look-up costs as much as the pass does for seriesPerLookUp.
	seriesPerLookUp = 128
	// Only look-ups within tailsReach of the store's present count, or a backfill would have years of files read.
	tailsReach = time.Hour
)

// tails is what a store knows of the points that its head has not seen.
type tails struct {
	known atomic.Pointer[newestTimes]

	// mu is held for the pass. It guards the look-ups that nothing spared since the last call of Age, and their earliest time.
	mu       sync.Mutex
	lookUps  int
	earliest int64
}

// newestTimes has the newest time of each series that has an unseen point at or after from. It never changes.
type newestTimes struct {
	lineage, since uint64
	from           int64
	// byHash keeps the greatest of the series that share a hash.
	byHash map[uint64]int64
	used   atomic.Bool
}

// knownFor returns nil unless the times hold for a view.
func (t *tails) knownFor(v *view) *newestTimes {
	n := t.known.Load()
	if n == nil || n.lineage != v.unseen.lineage || n.since != v.unseen.since {
		return nil
	}
	n.used.Store(true)
	return n
}

// precede reports whether all unseen points of a series are known to be before a time. n may be nil.
func (n *newestTimes) precede(series []byte, time int64) bool {
	if n == nil || time < n.from {
		return false
	}
	newest, has := n.byHash[maphash.Bytes(pairSeeds[0], series)]
	return !has || newest < time
}

// noteLookUps takes the first times of some series that were looked for, mostly in vain. It may read files.
func (s *Store) noteLookUps(v *view, times []int64) {
	t := &s.tails
	if len(v.holes) > 0 || v.clock.voters == 0 || !t.mu.TryLock() {
		return
	}
	defer t.mu.Unlock()
	for _, first := range times {
		if apart(first, v.clock.now, tailsReach) {
			continue
		}
		if t.lookUps++; t.lookUps == 1 || first < t.earliest {
			t.earliest = first
		}
	}
	if t.lookUps*seriesPerLookUp > v.series && v.series <= s.engine.rosterRoom() {
		t.lookUps = 0
		t.known.Store(s.readNewestTimes(v, t.earliest))
	}
}

// readNewestTimes returns nil if it fails. It takes deleted points too, which only costs their series a look-up.
func (s *Store) readNewestTimes(v *view, from int64) *newestTimes {
	sc := s.scanLayers(v, keys.Selection{Span: v.span, From: from, To: keys.MaxTime})
	if sc == nil {
		return nil
	}
	defer sc.Close()
	r, n := &sc.reader, &newestTimes{lineage: v.unseen.lineage, since: v.unseen.since, from: from, byHash: map[uint64]int64{}}
	r.newestOnly, r.deletions = true, nil
	if r.guard(func() error {
		for next := r.runs.Next(); next != nil; next = r.runs.Next() {
			hash := maphash.Bytes(pairSeeds[0], next.Series)
			if newest, has := n.byHash[hash]; next.Last >= from && (!has || newest < next.Last) {
				n.byHash[hash] = next.Last
			}
		}
		return r.runs.Err()
	}) != nil {
		return nil
	}
	n.used.Store(true)
	return n
}

func (t *tails) age() {
	if n := t.known.Load(); n != nil && !n.used.Swap(false) {
		t.known.CompareAndSwap(n, nil)
	}
	if t.mu.TryLock() {
		t.lookUps /= 2
		t.mu.Unlock()
	}
}

func (t *tails) size() int {
	if n := t.known.Load(); n != nil {
		return len(n.byHash)
	}
	return 0
}
