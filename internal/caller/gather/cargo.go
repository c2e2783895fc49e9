package gather

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"sync"

	"meterline/internal/caller/write"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
)

// cargo is the points of a flight in one order. Equal ones share a place.
type cargo struct {
	merged batch.Builder
	// places has one more than merged, which ends the last one's refs.
	places []place
	// refs ascend by place. One whose point has left the flight has no load. aboard counts the others.
	refs   []ref
	aboard int
}

// place is what a flight knows of one merged point.
type place struct {
	// era is the least of those in which it was offered.
	era      whereabouts.Stamp
	firstRef int32
	// open counts its attempts that have not ended. unheard means that one which has may have saved it.
	open    uint16
	unheard bool
	// vouched means that an attempt has said that its meter is listed.
	vouched bool
}

var cargoes = sync.Pool{New: func() any { return new(cargo) }}

// stow merges the points of some loads. Of two values for a key it takes one, and returns the points that have the other.
func stow(boarded []ref) (c *cargo, rivals []ref) {
	c = cargoes.Get().(*cargo)
	addPoints(&c.merged, boarded)
	c.merged.Sort()
	indexes, count := c.merged.Places(), c.merged.Len()
	c.places = slices.Grow(c.places, count+1)[:count+1]
	clear(c.places)
	if count < len(boarded) {
		var offered batch.Builder
		addPoints(&offered, boarded)
		for i, at := range indexes {
			_, _, value := offered.Point(i)
			if _, _, kept := c.merged.Point(int(at)); math.Float64bits(value) != math.Float64bits(kept) {
				rivals, boarded[i].load = append(rivals, boarded[i]), nil
			}
		}
	}
	// This is a counting sort, which fills each place's refs from their end.
	for _, at := range indexes {
		c.places[at].firstRef++
		c.places[at].era = math.MaxUint64
	}
	for i := 1; i <= count; i++ {
		c.places[i].firstRef += c.places[i-1].firstRef
	}
	c.refs, c.aboard = slices.Grow(c.refs, len(boarded))[:len(boarded)], len(boarded)-len(rivals)
	for i, at := range slices.Backward(indexes) {
		place := &c.places[at]
		place.firstRef--
		if c.refs[place.firstRef] = boarded[i]; boarded[i].load != nil {
			place.era = min(place.era, boarded[i].era)
		}
	}
	return c, rivals
}

// addPoints takes refs that ascend, load by load.
func addPoints(to *batch.Builder, refs []ref) {
	for len(refs) > 0 {
		l := refs[0].load
		if all := len(l.points); all <= len(refs) && refs[all-1].load == l {
			to.AddBatch(l.batch)
			refs = refs[all:]
			continue
		}
		first := 0
		for reader := l.batch.Reader(); len(refs) > 0 && refs[0].load == l && reader.Next(); {
			times, values := reader.Points()
			for ; len(refs) > 0 && refs[0].load == l && int(refs[0].position) < first+len(times); refs = refs[1:] {
				at := int(refs[0].position) - first
				to.Add(reader.Series(), times[at], values[at])
			}
			first += len(times)
		}
	}
}

// recycle is for when no point is aboard.
func (c *cargo) recycle() {
	c.merged.Reset()
	c.places, c.refs = c.places[:0], c.refs[:0]
	cargoes.Put(c)
}

// leave takes the points at a place off the flight, if which is nil or says so. Each then knows whether it is in doubt.
func (c *cargo) leave(i int, which func(ref) bool, then func(ref)) {
	place := &c.places[i]
	for at := place.firstRef; at < c.places[i+1].firstRef; at++ {
		if p := c.refs[at]; p.load != nil && (which == nil || which(p)) {
			c.refs[at].load, c.aboard = nil, c.aboard-1
			if place.open > 0 || place.unheard {
				p.progress().doubted = true
			}
			then(p)
		}
	}
}

func (c *cargo) timeOf(i int) int64 {
	_, time, _ := c.merged.Point(i)
	return time
}

// isAboard reports whether any point at a place is.
func (c *cargo) isAboard(i int) bool {
	return slices.ContainsFunc(c.refs[c.places[i].firstRef:c.places[i+1].firstRef], func(p ref) bool { return p.load != nil })
}

// hasManySenders reports whether a piece has points of ManyPieces offers or more.
func (c *cargo) hasManySenders(p *write.Piece) bool {
	seen := make([]*load, 0, ManyPieces)
	for _, point := range c.refs[c.places[p.From].firstRef:c.places[p.To].firstRef] {
		if point.load != nil && !slices.Contains(seen, point.load) {
			if seen = append(seen, point.load); len(seen) == ManyPieces {
				return true
			}
		}
	}
	return false
}

// series yields the places of a piece, each with the position of its series.
func (c *cargo) series(p *write.Piece) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		var last []byte
		for i, position := p.From, -1; i < p.To; i++ {
			if series, _, _ := c.merged.Point(i); !bytes.Equal(series, last) {
				last, position = series, position+1
			}
			if !yield(i, uint32(position)) {
				return
			}
		}
	}
}
