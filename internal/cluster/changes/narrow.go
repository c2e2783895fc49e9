package changes

import (
	"slices"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// A keeper's store may know more exactly than the record what has befallen a meter. A report that it has narrowed is good only for DeletedSince and WrittenSince.

// NarrowRemoved takes selections that cover all that deletes took after an index, unless they are too many to send.
func (r *Report) NarrowRemoved(since uint64, taken []keys.Selection) {
	narrow := Record{Since: since, Written: r.Record.Written}
	if r.Record.Since > since {
		narrow.Written = []Box{{Oldest: keys.MinTime, Newest: keys.MaxTime, Last: keys.Everything.End.Series, Index: r.Index}}
	}
	for _, selection := range taken {
		narrow.Removed = append(narrow.Removed, Removal{Selection: selection, Index: r.Index})
	}
	if narrow.removalsOver(DefaultLimit) == 0 {
		r.Record = narrow
	}
}

// NarrowWritten is the same for all the points that were written.
func (r *Report) NarrowWritten(points batch.Batch) {
	var boxes []Box
	if points != nil {
		for reader := points.Reader(); reader.Next(); {
			pair := string(turns.PairOf(reader.Series()))
			times, _ := reader.Points()
			for _, at := range times {
				boxes = append(boxes, Box{pair, pair, at, at, r.Index})
			}
		}
	}
	if sizeOf(boxes) <= DefaultLimit/2 {
		r.Record.Written = boxes
	}
}

// onlyFresh stands in a report's Limit, for which that has no other use.
const onlyFresh = -1

// MarkFresh follows any narrowing, and makes TookOnlyFresh true.
func (r *Report) MarkFresh() { r.Record.Limit = onlyFresh }

// TookOnlyFresh reports whether the keeper knows that deletes have taken no point of those asked for, unless it was first written after the index that was asked for.
func (r *Report) TookOnlyFresh() bool { return r.Record.Limit == onlyFresh }

// FirstRemoval returns an index that none of the record's removals of some points is before, or zero if it has none.
func (r *Record) FirstRemoval(of keys.Selection) (index uint64) {
	for _, removal := range slices.Backward(r.Removed) {
		if _, meets := Intersect(removal.Selection, of); meets && removal.Blurred {
			return 1
		} else if meets {
			index = removal.Index
		}
	}
	return index
}
