package ordering

import (
	"slices"

	"meterline/internal/points/batch"
)

// A legacy has room for the waves of about two seconds in a large cluster.
const legacyBatches, legacyBytes = 6, 96 << 10

// Legacy is what any seat knows of its range's latest writes, with which its trail begins if it comes to lead.
// Without it, each change of leader would send a whole wave's senders round again, and a large cluster has several a second.
type Legacy struct {
	// After the entry at blurred, all that was written is in batches.
	blurred uint64
	batches []bequest
	bytes   int
}

type bequest struct {
	index  uint64
	points batch.Batch
}

// Blur says that the entries up to an index may have written any key.
func (l *Legacy) Blur(index uint64) { *l = Legacy{blurred: index} }

// Keep takes a valid batch of an entry that has been applied. It must be given all that the entry has.
func (l *Legacy) Keep(index uint64, points batch.Batch) {
	if len(points) > legacyBytes/2 {
		l.Blur(index)
		return
	}
	l.batches, l.bytes = append(l.batches, bequest{index, slices.Clone(points)}), l.bytes+len(points)
	for len(l.batches) > legacyBatches || l.bytes > legacyBytes {
		l.blurred, l.bytes = l.batches[0].index, l.bytes-len(l.batches[0].points)
		l.batches = slices.Delete(l.batches, 0, 1)
	}
}

// Fade lets go of the batches.
func (l *Legacy) Fade() {
	if len(l.batches) > 0 {
		l.Blur(l.batches[len(l.batches)-1].index)
	}
}

// inherit gives the steps no points, so a late write that meets one is turned back.
func (t *Trail) inherit(legacy *Legacy) *Trail {
	for _, b := range legacy.batches {
		footprint, _ := FootprintOf(b.points, true)
		step := &Step{trail: t, mark: b.index, index: b.index, Footprint: *footprint, bringsMeters: true, fate: saved}
		t.steps = append(t.steps, step)
		t.memory.keepFootprint(step)
	}
	return t
}
