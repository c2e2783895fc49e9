package changes

import (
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
