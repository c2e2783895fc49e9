package store

import (
	"slices"

	"meterline/internal/cluster"
)

// Need is a hole, and what else a keeper must know to say whether it can fill it. A copy carries no
// deletions. One from before a deletion that the asker has retired would bring its points back. One from
// after a deletion that the asker has yet to apply would lack corrections, and uncover what they replaced.
type Need struct {
	Hole
	Retired, Applied uint64
	// Forks are those of the asker's history, and Passed is the last loss that all its stores have been given.
	// A store that they write off, or that ends before it, is a source only for a Salvage.
	Forks  cluster.Forks
	Passed uint64
	// Partly asks for any part of the hole. Otherwise the source must have its first key, with all of its writes and times.
	Partly bool
	// Salvage asks for any part that may have points, since the rest is about to be given up.
	Salvage bool
	// Scraps, if not zero, has a salvage ask for the layers whose share of the hole ends at this index, whatever holes lie among them.
	// The Reach then names the next such index that has any.
	Scraps uint64
}

// Supply is a part of a hole that one store can fill.
type Supply struct {
	Part Hole
	// Reach is the store's last fork and entry. Of two stores, the one that reaches further has the later values.
	// If the store has points only where it has holes too, it is a position for which ScrapsAt is not zero.
	Reach cluster.Position
	store *Store
	view  *view
}

// ScrapsAt returns the index at which a store's next scraps end, or zero if the Reach is not that of scraps.
// A layer has its keys' values as of that index, so scraps that are taken lowest first leave the latest value on top.
func ScrapsAt(reach cluster.Position) uint64 {
	if reach.Term != 0 {
		return 0
	}
	return reach.Index
}

// Precedes reports whether a supply with one Reach is to be taken before one with another.
func Precedes(reach, other cluster.Position) bool {
	if ScrapsAt(reach) != 0 && ScrapsAt(other) != 0 {
		return reach.Less(other)
	}
	return other.Less(reach)
}

// Supply returns the best that any store here has for a need. It does not wait for the disk.
func (e *Engine) Supply(need Need) (best Supply, err error) {
	err = ErrNotCovered
	for _, s := range e.All() {
		given := s.through.Load()
		v := s.view.Load()
		wanted, current := need.askedOf(v, given)
		if wanted.empty() {
			continue
		}
		err = ErrHole
		s.catchUp(given)
		if part, reach := need.partIn(v, given, wanted, current); !part.empty() && (best.store == nil || Precedes(reach, best.Reach)) {
			best = Supply{part, reach, s, v}
		}
	}
	if best.store == nil {
		return best, err
	}
	return best, nil
}

// askedOf returns the part of the hole that a store may answer for, and whether it is of the history that the range has gone on with.
func (n *Need) askedOf(v *view, given uint64) (part Hole, current bool) {
	ahead := n.Forks.WriteOff(v.fork, given)
	current = !ahead && !v.writtenOff && given >= n.Passed
	if ahead {
		given = n.Forks.PartsAt(v.fork) // see OfForks
	}
	part = n.intersect(AtAnyTime(v.span, 0, given))
	// Any other store has what a fork wrote off only from an earlier salvage, which raised the epoch.
	unsalvaged := slices.DeleteFunc(slices.Clone(n.Forks), func(f cluster.Fork) bool { return f.Epoch < v.fedIn })
	if usable := current || n.Salvage && (ahead || !n.IsOfFork(unsalvaged)); !usable || v.dropped || given < n.Retired || !n.takes(part) {
		return Hole{}, false
	}
	return part, current
}

// partIn takes the results of askedOf. The reach is zero if the store has nothing of use.
func (n *Need) partIn(v *view, given uint64, wanted Hole, current bool) (part Hole, reach cluster.Position) {
	holes, asked, ahead := v.holes, wanted, n.Forks.WriteOff(v.fork, given)
	if !ahead && v.lastDeletion > n.Applied {
		return part, reach
	} else if ahead && wanted.Through == n.Forks.PartsAt(v.fork) {
		// The fork's index stands for all later ones, so a hole in any of those is one in all.
		wanted.Through, holes = given, slices.Clone(holes)
		for i, h := range holes {
			if h.Through >= asked.Through {
				holes[i].Since, holes[i].Through = min(h.Since, asked.Through-1), given
			}
		}
	}
	useful, gleaning := n.takes, n.Salvage && !current
	if gleaning {
		useful = func(part Hole) bool { return v.lowestIn(part, given, 0) != 0 }
	}
	// Only a store that was ahead of a fork can say that it has all that the fork wrote off.
	closes := n.Scraps == 0 && (ahead || !gleaning || !n.IsOfFork(n.Forks))
	if part, found := firstOutside(wanted, holes, useful); found && closes {
		return part.intersect(asked), cluster.Position{Term: v.fork + 1, Index: given}
	} else if !gleaning {
		return Hole{}, reach
	}
	if n.Scraps != 0 {
		asked.Through = min(asked.Through, n.Scraps)
	}
	return asked, cluster.Position{Index: v.lowestIn(wanted, given, n.Scraps)}
}

func (n *Need) takes(part Hole) bool {
	return n.Partly || n.Salvage || part.Span.Start == n.Span.Start && part.over(n.Span) == n.Hole
}

// lowestIn returns the lowest index, from least on, at which a layer's share of part ends. It is zero if there is none.
func (v *view) lowestIn(part Hole, given, least uint64) (lowest uint64) {
	consider := func(writes Hole) {
		if share := part.intersect(writes); !share.empty() && share.Through >= least && (lowest == 0 || share.Through < lowest) {
			lowest = share.Through
		}
	}
	for _, l := range v.layers {
		consider(l.writes())
	}
	if v.head.Series() > 0 {
		consider(AtAnyTime(v.span, v.checkpoint, given))
	}
	return lowest
}

// firstOutside returns a part of h that is in none of the holes, and is of use. No part of a useless one may be of use.
func firstOutside(h Hole, holes []Hole, useful func(Hole) bool) (Hole, bool) {
	if !useful(h) {
		return Hole{}, false
	}
	at := slices.IndexFunc(holes, h.overlaps)
	if at < 0 {
		return h, true
	}
	for _, rest := range h.without(holes[at]) {
		if part, found := firstOutside(rest, holes[at+1:], useful); found {
			return part, true
		}
	}
	return Hole{}, false
}

// ScanForCopy starts a read for the newest window of what Supply finds, which the scan's Part returns.
// It has every key that was written there, with its value then or a later one.
func (e *Engine) ScanForCopy(need Need) (*Scan, error) {
	for {
		supply, err := e.Supply(need)
		if err != nil {
			return nil, err
		}
		if need.Scraps == 0 && supply.Reach.Term == 0 {
			return nil, ErrHole
		}
		part, wanted := supply.Part, need.layersFor(&supply)
		files := supply.view.filesIn(part, wanted)
		// Scraps leave their hole open, so nothing would note which of their windows have been taken.
		if need.Scraps == 0 {
			part = e.options.newestWindow(part, files)
		}
		if sc := supply.store.startScan(supply.view, part.selection(), wanted); sc != nil {
			sc.store, sc.part, sc.shape = nil, &part, shapeOf(part, files) // a copy is not the kind of load that a split relieves
			return sc, nil
		}
	}
}

// filesIn returns the wanted file layers that meet the keys and times of part.
func (v *view) filesIn(part Hole, wanted func(since, through uint64) bool) []*layer {
	sel := part.selection()
	return slices.DeleteFunc(slices.Clone(v.layers), func(l *layer) bool { return l.file == nil || !l.meets(&sel) || !wanted(l.since, l.through) })
}

// layersFor leaves later layers out. Their values would lie too low in the asker's store, where another part could cover them.
func (n *Need) layersFor(supply *Supply) func(since, through uint64) bool {
	last, fork := supply.Part.Through, supply.view.fork
	if supply.store.WrittenOffBy(n.Forks) && last == n.Forks.PartsAt(fork) {
		last = supply.store.Through()
	}
	return func(since, through uint64) bool {
		return through > supply.Part.Since && since < last && (n.Scraps == 0 || min(through, last) == n.Scraps)
	}
}

// Part returns what a scan for a copy answers for, and nil for any other.
func (sc *Scan) Part() *Hole { return sc.part }

// Shape returns that of Part.
func (sc *Scan) Shape() Shape { return sc.shape }
