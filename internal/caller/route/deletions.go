package route

import (
	"sync"
	"sync/atomic"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// maxDeletions bounds the ranges whose deletions are remembered. Forgetting them costs only calls.
const maxDeletions = 1 << 16

// deletions remembers when the client first heard of each range's latest deletions. Those cannot have happened during a read that began later.
// Its moments count what it has heard, and need no clock.
type deletions struct {
	moment atomic.Uint64
	mu     sync.Mutex
	// of has the latest first.
	of map[history][2]heardDeletion
}

// history is a stretch of a range's life in which its indexes only rise.
type history struct {
	in            cluster.RangeID
	epoch, branch uint64
}

type heardDeletion struct{ index, moment uint64 }

// hear takes a frame's era, and returns the range's latest deletion that was known at an earlier moment.
func (d *deletions) hear(in cluster.RangeID, era protocol.Era, earlier uint64) (known uint64) {
	if era.Deletion == 0 {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	key := history{in, era.Epoch, era.Branch}
	heard := d.of[key]
	if era.Deletion > heard[0].index {
		if d.of == nil || len(d.of) >= maxDeletions {
			d.of = map[history][2]heardDeletion{}
		}
		d.of[key] = [2]heardDeletion{{era.Deletion, d.moment.Add(1)}, heard[0]}
	}
	for _, deletion := range heard {
		if deletion.moment <= earlier {
			return deletion.index
		}
	}
	return 0
}

// DeletionWatch tells whether a range can have had a deletion between its own start and some reads of that range, which run one at a time. It makes no call.
type DeletionWatch struct {
	known *deletions
	began uint64
	heard bool
}

// WatchDeletions starts one.
func (r *Router) WatchDeletions() *DeletionWatch {
	return &DeletionWatch{known: &r.deletions, began: r.deletions.moment.Load()}
}

// Heard reports whether a frame has named one that the client did not know of at the start.
func (w *DeletionWatch) Heard() bool { return w.heard }

func (w *DeletionWatch) hear(f *frame) {
	if w != nil && w.known.hear(f.in, f.at.Era, w.began) < f.at.Era.Deletion {
		w.heard = true
	}
}
