package changes

import (
	"cmp"
	"slices"
	"time"
)

// These decide only how much a reader is sent again.
const (
	// Writes whose times all lie within a moment share a box, whatever their meters.
	moment = uint64(time.Minute)
	// A series is cut where it has no point for a while, and live readings take in those that are no later than that.
	while = uint64(time.Hour)
	// openBoxes is how many of the latest a write is compared with.
	openBoxes = 8
)

// times are inclusive.
type times struct{ oldest, newest int64 }

func (t times) length() uint64 { return uint64(t.newest - t.oldest) }

func (t times) hull(other times) times {
	return times{min(t.oldest, other.oldest), max(t.newest, other.newest)}
}

// alike reports whether each is about half of their hull, or more.
func (t times) alike(other times) bool {
	return t.hull(other).length()/2 <= moment/2+min(t.length(), other.length(), 1<<63)
}

// squeeze joins boxes in place until they fit in some bytes, or one is left, and returns them by ascending index. now is no less than any.
func squeeze(boxes []Box, now uint64, bytes int) []Box {
	var costs, ranked []float64
	for size := sizeOf(boxes); size > bytes && len(boxes) > 1; size = sizeOf(boxes) {
		slices.SortFunc(boxes, func(a, b Box) int {
			return cmp.Or(cmp.Compare(a.Oldest, b.Oldest), cmp.Compare(a.Index, b.Index), cmp.Compare(a.First, b.First))
		})
		costs = costs[:0]
		for i := range len(boxes) - 1 {
			costs = append(costs, waste(&boxes[i], &boxes[i+1], now))
		}
		ranked = append(ranked[:0], costs...)
		slices.Sort(ranked)
		cheap, kept := ranked[len(ranked)/3], boxes[:0]
		for i := 0; i < len(boxes); i++ {
			b := boxes[i]
			if i < len(costs) && costs[i] <= cheap {
				i++
				b.absorb(&boxes[i])
			}
			kept = append(kept, b)
		}
		boxes = kept
	}
	slices.SortFunc(boxes, func(a, b Box) int { return cmp.Compare(a.Index, b.Index) })
	return boxes
}

// waste is about the length of time that joining two boxes has a reader sent in vain, for each entry that it is behind.
// So boxes grow in step with their age, and a fresh correction is not joined to the history that it lies in.
func waste(a, b *Box, now uint64) float64 {
	hull, earlier, later := a.times().hull(b.times()).length(), min(a.Index, b.Index), max(a.Index, b.Index)
	// Of the readers who need the later box, only those with a cursor between the two have had the earlier.
	resent := float64(hull) * float64(later-earlier+1) / float64(now-earlier+1)
	return (float64(hull-min(a.times().length(), b.times().length())) + resent) / float64(now-later+1)
}
