package scan

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// maxDeletions bounds the ranges whose deletions are remembered. Forgetting them costs only calls.
const maxDeletions = 1 << 16

// Deletions remembers when the client first heard of each range's latest deletions. Those cannot have happened during a read that began later.
// Its moments count what it has heard, and need no clock.
type Deletions struct {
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

// Now returns the present moment.
func (d *Deletions) Now() uint64 { return d.moment.Load() }

// Hear takes a frame's era, and returns the range's latest deletion that was known at an earlier moment.
func (d *Deletions) Hear(in cluster.RangeID, era protocol.Era, earlier uint64) (known uint64) {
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
	// Opened, if set, takes the keys of each frame of points.
	Opened func(keys.Span)

	known *Deletions
	began uint64
	heard bool
	met   map[cluster.RangeID]*metRange
	// expiry is the furthest that a range has told of, under the latest retention.
	expiry protocol.Expiry
}

// metRange covers the points that have been read in a range. Its Index is that of the earliest frame, and deletion the latest that any has named.
type metRange struct {
	changes.Mark
	deletion uint64
	// known is the latest that the client knew of at the start, if a frame has named a later one. Otherwise it is the greatest number.
	known uint64
}

// Watch starts one.
func (d *Deletions) Watch() *DeletionWatch {
	return &DeletionWatch{known: d, began: d.Now(), met: map[cluster.RangeID]*metRange{}}
}

// Heard reports whether a frame has named one that the client did not know of at the start.
func (w *DeletionWatch) Heard() bool { return w.heard }

// ExchangesFrom returns the time before which exchanges may have expired unseen. Ranges step one by one, so others may still have readings from then.
func (w *DeletionWatch) ExchangesFrom() int64 {
	if w == nil || w.expiry.Version == 0 {
		return keys.MinTime
	}
	return w.expiry.Oldest
}

// NoteRead gives some keys to Opened. The watch may be nil.
func (w *DeletionWatch) NoteRead(span keys.Span) {
	if w != nil && w.Opened != nil {
		w.Opened(span)
	}
}

// Hear takes a frame that is about to be read. The watch may be nil.
func (w *DeletionWatch) Hear(f *Frame) {
	if w == nil || f.report != nil || !keys.PointSpace.Overlaps(f.Selection.Span) {
		return
	}
	w.NoteRead(f.Selection.Span)
	if e := f.expiry; e.Version > w.expiry.Version || e.Version == w.expiry.Version && e.Oldest > w.expiry.Oldest {
		w.expiry = e
	}
	deletion := f.At.Era.Deletion
	known := w.known.Hear(f.In, f.At.Era, w.began)
	if w.met[f.In] == nil {
		w.met[f.In] = &metRange{Mark: changes.Mark{Index: math.MaxUint64}, known: math.MaxUint64}
	}
	met := w.met[f.In]
	if known < deletion {
		w.heard, met.known = true, min(met.known, known)
	}
	met.Span, met.deletion = met.Span.Hull(f.Selection.Span), max(met.deletion, deletion)
	met.Index = min(met.Index, max(f.At.Index, deletion, 1))
}

// ranges ascend. Those that overlap after a split are one, since a key's indexes only rise.
func (w *DeletionWatch) ranges() (joined []metRange) {
	for _, met := range slices.SortedFunc(maps.Values(w.met), func(a, b *metRange) int { return a.Span.Start.Compare(b.Span.Start) }) {
		if n := len(joined) - 1; n >= 0 && joined[n].Span.Overlaps(met.Span) {
			last := &joined[n]
			last.Span, last.Index, last.deletion, last.known = last.Span.Hull(met.Span), min(last.Index, met.Index), max(last.deletion, met.deletion), min(last.known, met.known)
		} else {
			joined = append(joined, *met)
		}
	}
	return joined
}

// Marks says how far the ranges had come when they were first read.
func (w *DeletionWatch) Marks() (marks []changes.Mark) {
	for _, met := range w.ranges() {
		marks = append(marks, met.Mark)
	}
	return marks
}

// News has a mark for each range that has named one, from before all that the client did not know of. Its Index is zero if it knew of none.
func (w *DeletionWatch) News() (marks []changes.Mark) {
	for _, met := range w.ranges() {
		if met.known < met.deletion {
			marks = append(marks, changes.Mark{Span: met.Span, Index: met.known})
		}
	}
	return marks
}

// Stirred reports whether a range has been read both before and after a deletion.
func (w *DeletionWatch) Stirred() bool {
	return slices.ContainsFunc(w.ranges(), func(met metRange) bool { return met.deletion > met.Index })
}
