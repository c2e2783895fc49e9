package segment

import (
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A file of long series has a table of their names, so that a listing takes one read of it
// and not two for each series. The root's closing entry says where it is.

// minNamedBytes is the mean size of a series from which the table adds under 1%.
const minNamedBytes = 8 << 10

// nameWriter gathers the table, for as long as it may turn out to be worth writing.
type nameWriter struct {
	table   table
	open    entry
	dropped bool
}

// maxUnprovenBytes bounds the memory that is spent on a file of short series.
const maxUnprovenBytes = 5 << 20

// So many series of under 1/16 of that size are taken for a file of live readings, whose table would cost a tenth of the flush.
const hopelessSeries = 4096

func (w *nameWriter) endSeries(series []byte, last, fileBytes int64) {
	w.open.maxTime = last
	count := int64(w.table.len())
	if w.dropped || count >= hopelessSeries && fileBytes < count*minNamedBytes/16 ||
		len(w.table.entries)+len(w.table.names) > maxUnprovenBytes && fileBytes < count*minNamedBytes {
		w.table, w.dropped = table{}, true
		return
	}
	w.table.add(series, w.open)
}

// appendNames appends the table, if it is worth its room, to bytes that will end at offset. It notes the place in closing.
func (s *sequence) appendNames(dst []byte, offset int64, closing *entry) []byte {
	if s.names.endSeries(s.series, s.last, s.bytes); s.names.dropped || s.bytes < s.nSeries*minNamedBytes {
		return dst
	}
	s.names.table.add(s.series, entry{time: s.last + 1})
	start := len(dst)
	dst = s.names.table.appendTo(dst)
	closing.minTime, closing.maxTime, closing.sum = offset, offset+int64(len(dst)-start), checksum(dst[start:])
	return dst
}

// NameCursor is a run.Cursor that gives one selected point of each series, with no true value.
type NameCursor struct {
	// Newest, set before Open, has it give the last point, whose value is read only if it is asked for.
	Newest bool
	last   keptBlock

	encoded []byte
	sum     uint32
	table   table

	sel   keys.Selection
	next  int
	time  [1]int64
	value [1]float64
	run   run.Run
}

// Open reads the file's table of names. It reports false if there is none that is sound, or it cannot answer for sel.
func (c *NameCursor) Open(x *Index, file Mapping, sel keys.Selection) bool {
	*c = NameCursor{Newest: c.Newest, last: keptBlock{index: x, file: file, count: 1, lastOnly: true}}
	closing := x.root.entry(x.root.len())
	from, to := closing.minTime, closing.maxTime
	// Only a series' first and last time are listed, which say nothing of a window between them.
	if from <= 0 || from >= to || to > int64(len(file.Bytes)) || x.MinTime < sel.From && !c.Newest || x.MaxTime >= sel.To ||
		sel.Span.Start.Series == sel.Span.End.Series || c.Newest && sel.Span.End.Time != keys.MinTime {
		return false
	}
	if file.Pager != nil {
		file.Pager.Want(from, to)
		file.Pager.Fetch()
	}
	encoded := file.Bytes[from:to]
	names, ok := parseTable(encoded)
	if ok = ok && checksum(encoded) == closing.sum; ok {
		c.encoded, c.sum, c.table = encoded, closing.sum, names
	}
	return c.Seek(sel)
}

// Seek starts again at sel, which differs from the last only by starting at a later series. It reports whether c is open.
func (c *NameCursor) Seek(sel keys.Selection) bool {
	if c.encoded != nil {
		c.sel, c.next = sel, c.table.search(keys.First(sel.Span.Start.Series))
	}
	return c.encoded != nil
}

// Next implements run.Cursor.
func (c *NameCursor) Next() *run.Run {
	for t := &c.table; c.next < t.len() && t.before(c.next, c.sel.Span.End); {
		series, first, last := t.series(c.next), t.time(c.next), t.maxTime(c.next)
		from, to := c.sel.Window(series)
		if c.next, c.time[0] = c.next+1, first; first < from || c.Newest {
			c.time[0] = last
		}
		if c.time[0] < from || c.time[0] >= to {
			continue
		}
		if c.run = run.OfPoints(series, c.time[:], c.value[:]); c.Newest {
			c.last.series, c.last.time = series, last
			c.run = run.Run{Series: series, First: last, Last: last, Source: &c.last}
		}
		return &c.run
	}
	return nil
}

// Err implements run.Cursor.
func (*NameCursor) Err() error { return nil }

// Unchanged is as for Cursor.
func (c *NameCursor) Unchanged() bool { return checksum(c.encoded) == c.sum }

// Fault is nil, since no point is lost with the table.
func (*NameCursor) Fault() *DamageError { return nil }

// WantTables has nothing to do.
func (*NameCursor) WantTables() {}

// WantPages has nothing to do.
func (*NameCursor) WantPages() {}
