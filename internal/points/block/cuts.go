package block

import (
	"math"
	"slices"

	"meterline/internal/points/block/kernel"
)

// cuts reads the times, and appends how many of them lie before each edge. Most
// meters keep to a grid, with a few gaps and some jitter. Their times are never
// written out, and the jitter is unpacked only if it could cross an edge.
func (d *decoder) cuts(dst []int32, edges []int64) []int32 {
	if d.readGrid(&d.grid) {
		return d.gridCuts(dst, edges)
	}
	times := d.wide[:d.header.count]
	d.times(times)
	at, length := 0, 1
	for _, edge := range edges {
		length = countBefore(times[at:], edge, max(1, length))
		at += length
		dst = append(dst, int32(at))
	}
	return dst
}

// countBefore counts the times before edge. Buckets tend to be alike, so it starts from a guess.
func countBefore(times []int64, edge int64, guess int) int {
	const reach = 4
	for tries := 0; tries < reach && 0 < guess && guess < len(times); tries++ {
		switch {
		case times[guess] < edge:
			guess++
		case times[guess-1] >= edge:
			guess--
		default:
			return guess
		}
	}
	count, _ := slices.BinarySearch(times, edge)
	return count
}

// A grid is a block's times, counted from the first, as even stretches plus offsets.
type grid struct {
	step, unit int64
	stretches  []stretch
	// No offset is larger than reach. They are packed until the first is needed.
	reach   int64
	packed  cursor
	offsets []uint32
	fold    kernel.Fold
}

// A stretch is the points from place up to end, of which the first is at time.
type stretch struct {
	place, end int
	time       int64
}

// readGrid reads the times if they suit a grid, and else reads nothing.
func (d *decoder) readGrid(g *grid) bool {
	h, start := &d.header, d.cursor
	if h.span() >= 1<<61 || h.count < 2 {
		return false
	}
	g.stretches, g.reach, g.offsets = append(g.stretches[:0], stretch{end: h.count}), 0, nil
	if h.clock != columnClock {
		g.step = int64(h.span()) / int64(h.count-1)
	} else if !d.readStretches(g) {
		g.step = 0
	}
	if g.step <= 0 || d.bad {
		d.cursor = start
		return false
	}
	return true
}

func (d *decoder) readStretches(g *grid) bool {
	n := d.header.count
	l, unit := d.columnHead(scales[d.header.scale])
	if l != deltaLayout && l != offsetLayout || !d.sparseAhead() {
		return false
	}
	var moves list
	d.list(&moves, nil, n-1)
	g.unit, g.step = unit, unit*int64(moves.fold.Center)
	for i, place := range moves.places {
		last := &g.stretches[i]
		last.end = int(place) + 1
		gap := unit * int64(moves.fold.Number(moves.codes[i]))
		g.stretches = append(g.stretches, stretch{last.end, n, last.time + g.step*int64(last.end-1-last.place) + gap})
	}
	if l == offsetLayout {
		g.packed = d.cursor
		// Beyond a step, every edge is in doubt anyway.
		g.reach = unit * min(d.skipList(n-1), int64(moves.fold.Center))
	}
	return true
}

func (d *decoder) gridCuts(dst []int32, edges []int64) []int32 {
	h, g := &d.header, &d.grid
	start := len(dst)
	dst = slices.Grow(dst, len(edges))[:start+len(edges)]
	cuts, i := dst[start:], 0
	for ; i < len(edges) && edges[i] <= h.first; i++ {
		cuts[i] = 0
	}
	first, step, reach := h.first, g.step, g.reach
	for k, s := range g.stretches {
		last := s.time + step*int64(s.end-1-s.place)
		if k == len(g.stretches)-1 {
			last = math.MaxInt64
		}
		for ; i < len(edges) && edges[i] <= h.last && edges[i]-first <= last; i++ {
			// The edge is past+1 after a point of the grid, and step-past-1 before the next.
			place, past := s.place, int64(-1)
			if ahead := edges[i] - first - s.time - 1; ahead >= 0 {
				place, past = s.place+1+int(ahead/step), ahead%step
			}
			place = int(min(uint(place), uint(s.end-1)))
			if reach > 0 && (past < reach || past >= step-reach || place == h.count-1) {
				place = d.settleCut(k, place, edges[i]-first)
			}
			cuts[i] = int32(place)
			if i > 0 && past >= reach && past < step-reach {
				i = strideOn(cuts, edges, i, step, int32(min(s.end, h.count-1)))
			}
		}
	}
	for ; i < len(edges); i++ {
		cuts[i] = int32(h.count)
	}
	// Only a forged block needs this, and its readers must stay in bounds.
	d.require(slices.IsSorted(cuts))
	return dst
}

// strideOn goes on from a cut that is in no doubt, for as long as the edges are
// equally far apart by whole steps and the cuts are below end. It returns the last that it set.
func strideOn(cuts []int32, edges []int64, i int, step int64, end int32) int {
	length := edges[i] - edges[i-1]
	if length <= 0 || length%step != 0 || length/step > MaxPoints {
		return i
	}
	stride, cuts := int32(length/step), cuts[:len(edges)]
	for edge, cut := edges[i], cuts[i]+stride; i+1 < len(edges) && cut < end && edges[i+1]-edge == length; edge, cut = edge+length, cut+stride {
		i++
		cuts[i] = cut
	}
	return i
}

// settleCut moves a cut in stretch k to where the offsets put it.
func (d *decoder) settleCut(k, place int, edge int64) int {
	g, n := &d.grid, d.header.count
	if g.offsets == nil {
		var offsets list
		d.cursor = g.packed
		d.list(&offsets, d.timeSteps[:], n-1)
		g.offsets, g.fold = offsets.spread(d.timeSteps[:], n-1), offsets.fold
	}
	time := func(place int) int64 {
		for place < g.stretches[k].place {
			k--
		}
		for place >= g.stretches[k].end {
			k++
		}
		s := &g.stretches[k]
		return s.time + g.step*int64(place-s.place) + g.unit*int64(g.fold.Number(g.offsets[place-1]))
	}
	for place = max(place, 1); place > 1 && time(place-1) >= edge; {
		place--
	}
	for place < n-1 && time(place) < edge {
		place++
	}
	return place
}
