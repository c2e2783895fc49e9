package store

import (
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A range grows with its history, but a delete or a split should rewrite only what lies
// around its keys. So a merge cuts a large window into a row of files, between series.
// A key is in just one of them, and so a row counts as one layer when merges are planned.

// row is consecutive layers of a group, from the one at this position, whose keys ascend.
type row struct {
	at    int
	bytes int64
}

// Two files that both have under 1/sliverShare of FileBytes are worth joining, and so are not one row.
const sliverShare = 4

func (l *layer) follows(before *layer) bool { return !l.span.Start.Less(before.span.End) }

func (g group) rows(fileBytes int64) (rows []row) {
	for i, l := range g.layers {
		if i == 0 || !l.follows(g.layers[i-1]) || sliverShare*max(l.bytes, g.layers[i-1].bytes) < fileBytes {
			rows = append(rows, row{at: i})
		}
		rows[len(rows)-1].bytes += l.bytes
	}
	return rows
}

// ofSlivers reports whether the mean file is one.
func (g group) ofSlivers(fileBytes int64) bool {
	var bytes int64
	for _, l := range g.layers {
		bytes += l.bytes
	}
	return sliverShare*bytes/int64(len(g.layers)) < fileBytes
}

// putOff has a scan end its piece before a file, where it would otherwise open a whole row to read the start
// of it. ahead is the selected bytes in the row so far. The next piece then begins there.
func (r *reader) putOff(l *layer, ahead float64) bool {
	start := l.span.Start.Series
	if r.reach == 0 || r.namesOnly || ahead <= float64(r.reach) || l.file == nil || start <= r.sel.Span.Start.Series {
		return false
	}
	r.leash.EndBefore(start)
	return true
}

// passed reports whether a reader that has started again is beyond a file.
func (l *layer) passed(start keys.Key) bool { return l.file != nil && l.span.End.Series < start.Series }

// noRuns stands in for the cursor of a layer that is not opened.
type noRuns struct{}

func (noRuns) Next() *run.Run { return nil }
func (noRuns) Err() error     { return nil }
