package store

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/store/segment"
)

const (
	// Tiled files span at most maxTiledWindow. A wider one would make a feeder's hour more reads.
	maxTiledWindow = 16 * day
	// maxSlices is that many days, in the narrowest slices.
	maxSlices = int64(maxTiledWindow / time.Hour)
	// groupBytes gives each hour of such a file about 64 KB in one place, which a disk reads for the price of one operation.
	groupBytes = 24 << 20
	// A merge that writes many files at once holds at most maxGroups such groups.
	maxGroups = 8
	// cellPages makes a cell's entry, which stays in memory, a thousandth of its size.
	cellPages = 3
	// minBands leaves a small file enough keys to choose a split from.
	minBands = 16
	// A store that has had no new file for restAges is no longer being loaded.
	restAges = 10
)

var sliceWidths = []time.Duration{time.Hour, 2 * time.Hour, 3 * time.Hour, 6 * time.Hour, 12 * time.Hour, day, 2 * day, 4 * day, 8 * day}

// arrangement is the order that a store is to have.
type arrangement struct {
	order atomic.Uint32
	// idleAges counts the calls of Age since a copy, or a flush of more than one window, last gave it files.
	idleAges atomic.Int32
}

// SetOrder has Compact lay out the store's old history anew, if it is not in that order. It lasts until the Engine is closed.
func (s *Store) SetOrder(order cluster.Order) {
	if s.arrangement.order.Load() != uint32(order) {
		s.arrangement.order.Store(uint32(order))
		s.tidy.Store(false)
	}
}

func (s *Store) order() cluster.Order { return cluster.Order(s.arrangement.order.Load()) }

// ageArrangement is the store's part of Age.
func (s *Store) ageArrangement() {
	if idle := &s.arrangement.idleAges; idle.Load() < restAges && idle.Add(1) == restAges {
		s.tidy.Store(false)
	}
}

// slicePoints returns how many points a series is to have in one slice of a tiled file, or 0 if the order has none.
func (o *Options) slicePoints(order cluster.Order) int {
	switch order {
	case cluster.ByTime:
		return o.SlicePoints
	case cluster.InTiles:
		return o.TilePoints
	}
	return 0
}

func (s *Store) layout(c clock) layout {
	o := &s.engine.options
	l := layout{tiers: o.Tiers, now: c.now, delay: delayOf(s.id), slicePoints: o.slicePoints(s.order()), minSeries: o.TiledSeries}
	if l.slicePoints > 0 {
		l.tiers = tiledTiers(l.tiers)
	}
	return l
}

func tiledTiers(tiers []Tier) []Tier {
	for len(tiers) > 1 && tiers[len(tiers)-1].Width > maxTiledWindow {
		tiers = tiers[:len(tiers)-1]
	}
	return tiers
}

// contents is roughly what a merge will write.
type contents struct {
	times         window
	series, bytes int64
	// pace is the points of one series in a nanosecond.
	pace float64
}

func contentsOf(layers ...*layer) contents {
	largest := slices.MaxFunc(layers, func(a, b *layer) int { return cmp.Compare(a.bytes, b.bytes) })
	x := largest.file.outline
	c := contents{times: largest.times, pace: float64(x.Points) / float64(x.Series) / max(largest.times.length(), float64(time.Hour))}
	for _, l := range layers {
		c.times = window{min(c.times.first, l.times.first), max(c.times.last, l.times.last)}
		c.series, c.bytes = max(c.series, l.file.outline.Series), c.bytes+l.bytes
	}
	return c
}

// sliceWidth returns the width for the part of c in w, or 0 if tiles would not pay. It goes by points and
// not by time, since a block of four readings a quarter of an hour apart would be mostly its name.
func (l layout) sliceWidth(c contents, w window) int64 {
	length := window{max(w.first, c.times.first), min(w.last, c.times.last)}.length()
	if l.slicePoints == 0 || c.series < int64(l.minSeries) {
		return 0
	}
	for _, width := range sliceWidths {
		if c.pace*float64(width) >= float64(l.slicePoints) && worthSlicing(length, int64(width)) {
			return int64(width)
		}
	}
	return 0
}

func worthSlicing(length float64, width int64) bool {
	slices := length / float64(width)
	return slices >= 1.5 && slices <= float64(maxSlices)
}

// tiling returns the shape of the file for the part of c in w.
func (l layout) tiling(c contents, w window, pageBytes int) segment.Tiling {
	files, width := max(int64(c.times.length()/w.length()), 1), l.sliceWidth(c, w)
	if l.keptWidth > 0 && worthSlicing(w.length(), l.keptWidth) {
		width = l.keptWidth
	}
	return segment.Tiling{
		SliceWidth: width, CellBytes: cellPages * int64(pageBytes), BandBytes: c.bytes / files / minBands,
		GroupBytes: groupBytes * maxGroups / max(files, maxGroups),
	}
}

// misarranged reports whether a file is far from what a merge would make of it. A file that is made again for that never is.
func (l layout) misarranged(f *layer) bool {
	want, has := l.sliceWidth(contentsOf(f), f.times), f.file.outline.SliceWidth
	return want > 2*has || has > 2*want
}

// planRearranging returns the newest group that is in the wrong order, or nil. It waits for a load to end, whose files would only be merged again.
func (s *Store) planRearranging(v *view) []*layer {
	if s.order() == cluster.AnyOrder || v.behindBarrier() {
		return nil
	}
	l, resting := s.layout(v.clock), s.arrangement.idleAges.Load() >= restAges
	for _, g := range slices.Backward(v.groups(l)) {
		if at := slices.IndexFunc(g.layers, l.misarranged); at >= 0 && (resting || !g.busy(s.engine, v)) {
			// One at a time, each file of a row gets the shape that its own pace calls for, and then stays.
			if rows := g.rows(s.engine.options.FileBytes); at >= rows[len(rows)-1].at {
				return g.layers[at : at+1]
			}
			return g.layers[at:]
		}
	}
	return nil
}
