package store

import (
	"cmp"
	"slices"
	"time"
)

// A copy goes through time a window at a time, newest first, and through each window by key. So it reads a
// few files from end to end, however old the range is. To go by key through all of history would
// open and check a band of every tiled file for each reply. See journal/repair.md.

const (
	// A window has at least FillBytes/windowShare, unless it is the last, since each ends in a sync.
	windowShare = 6
	// It also ends at maxWindowFiles, so that sparse points over centuries are not all opened at once.
	maxWindowFiles = 256
)

// Shape is how a source's files hold a window. A copy that keeps it takes each block as it is, and leaves the change of order to Compact.
type Shape struct {
	// SliceWidth is 0 unless most of the bytes are in tiles of one width.
	SliceWidth int64
	Bytes      int64
}

// newestWindow narrows the times of part to its newest files among layers, which all meet it.
// What is left of a window after some of its keys is not narrowed again, while those files stay.
func (o *Options) newestWindow(part Hole, layers []*layer) Hole {
	starts := make([]int64, len(layers))
	byStart := make([]int, len(layers))
	for i, l := range layers {
		starts[i], byStart[i] = o.windowAround(l.times).first, i
	}
	slices.SortFunc(byStart, func(a, b int) int { return cmp.Compare(starts[b], starts[a]) })
	var bytes int64
	least := o.FillBytes / windowShare
	for n, i := range byStart {
		bytes += layers[i].bytes
		if full := bytes >= least || n+1 >= maxWindowFiles; full && starts[i] > starts[byStart[len(byStart)-1]] {
			part.From = max(part.From, starts[i])
			break
		}
	}
	return part
}

// windowAround returns the narrowest window of any tier that has all of some times, so that the files of a row have the same.
func (o *Options) windowAround(times window) window {
	for _, tier := range o.Tiers {
		if w := align(times.first, tier.Width); w.contains(times.last) {
			return w
		}
	}
	return times
}

func shapeOf(part Hole, layers []*layer) (shape Shape) {
	byWidth := map[int64]int64{}
	for _, l := range layers {
		bytes := int64(l.bytesBetween(part.From, part.To))
		byWidth[l.file.outline.SliceWidth] += bytes
		shape.Bytes += bytes
	}
	for _, width := range sliceWidths {
		if 2*byWidth[int64(width)] > shape.Bytes {
			shape.SliceWidth = int64(width)
		}
	}
	return shape
}

// keeping returns the layout in which a copy writes a window of some shape.
func (l layout) keeping(shape Shape) layout {
	if l.slicePoints = 0; slices.Contains(sliceWidths, time.Duration(shape.SliceWidth)) {
		l.keptWidth, l.tiers = shape.SliceWidth, tiledTiers(l.tiers)
	}
	return l
}
