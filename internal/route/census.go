package route

import (
	"maps"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"meterline/internal/digest"
	"meterline/internal/keys"
	"meterline/internal/protocol"
)

// maxCensus bounds the meters that a census remembers. Past it, reading the whole cluster's
// directory is the lesser cost: there a meter's feeders lie side by side.
var maxCensus = 1_000_000

// maxCut bounds the spans that a census cuts out, each of which takes a scan.
var maxCut = 50_000

// maxErased bounds the deleted meters that a census looks up one by one.
const maxErased = 1024

// maxReads bounds how often a total is read by spans while meters keep moving.
const maxReads = 3

// census lists the meters of a total over several feeders. Keepers would count a
// meter once for each feeder that it was on, so such meters are cut out of the
// spans and read as a query by meter would read them.
//
// A meter may move after that. So the census is taken again at the end, and the total is read again
// if it finds more to cut out. Past maxCut or maxReads, a roll takes over.
//
// A delete may hide such a move from the second census. So the total is also read again if its keys and times have had one
// since the first. If that happens to a later read, the census goes by the directory, whose entries no delete removes,
// unless the deletes were of single meters that have only ever been on one of its feeders.
type census struct {
	cursor
	query *Query
	// first maps a meter's hash to its first feeder in feeders. If two
	// meters share a hash, the second is merely read the slower way.
	first   map[uint64]int32
	feeders []string
	// inDirectory says that the scan is of the directory, and then previous is the last entry that the query admits.
	inDirectory bool
	previous    keys.Series

	// moved has the feeders of each meter that is on several.
	moved map[string][]string
	cut   []keys.Span
	// reads counts how often the total has been read, and wasCut is what the last of them cut out.
	reads  int
	wasCut []keys.Span
	// eras ascend, and are those in which the keys were listed. wasIn is those of the census before.
	eras, wasIn []era
	// erased are the single meters that have had a delete between the two. deleted says that any other may have.
	erased  map[string]bool
	deleted bool
	// clearing says that the scan is of the directory's entries for the erased.
	clearing bool
	// ended says that the total is being read by what the census found.
	ended bool
}

type era struct {
	span keys.Span
	protocol.Era
}

func newCensus(q *Query) *census {
	c := &census{query: q}
	c.begin()
	return c
}

func (c *census) begin() {
	q := c.query
	*c = census{query: q, inDirectory: c.inDirectory, reads: c.reads, wasCut: c.wasCut, wasIn: c.wasIn, moved: map[string][]string{}, erased: map[string]bool{}}
	if c.inDirectory {
		c.scan = newEntryScan(q, directory)
		return
	}
	// What a partial answer has given up is not waited for again.
	var gaps []keys.Span
	for _, gap := range q.gaps {
		if !gap.Lost && q.admits(gap.Span) {
			gaps = append(gaps, gap.Span)
		}
	}
	c.scan, c.first = newScan(q, q.selection, &digest.Spec{Kind: digest.Meters, Erasures: c.reads > 0}, without(q.spans, union(gaps))...), map[uint64]int32{}
	c.scan.opened = c.noteEra
}

func (c *census) noteEra(f *frame) {
	span := f.selection.Span
	if n := len(c.eras); n > 0 && c.eras[n-1].Era == f.at.Era {
		c.eras[n-1].span.End = span.End
	} else {
		c.eras = append(c.eras, era{span, f.at.Era})
	}
	for len(c.wasIn) > 0 && !span.Start.Less(c.wasIn[0].span.End) {
		c.wasIn = c.wasIn[1:]
	}
	for i := 0; i < len(c.wasIn) && c.wasIn[i].span.Overlaps(span); i++ {
		c.noteErasures(c.wasIn[i].Era, f)
	}
}

func (c *census) noteErasures(was protocol.Era, f *frame) {
	if now := f.at.Era; now.Epoch != was.Epoch || now.Branch != was.Branch || now.Deletion < was.Deletion {
		c.deleted = true
	}
	for _, e := range f.erasures {
		switch {
		case e.Index <= was.Deletion:
		case e.Meter == "" || len(c.erased) == maxErased:
			c.deleted = true
		default:
			c.erased[e.Meter] = true
		}
	}
}

// clearErased looks the erased up. A meter that has been on only one feeder cannot have counted twice.
func (c *census) clearErased() {
	var entries []keys.Span
	for meter := range c.erased {
		entries = append(entries, keys.Directory(meter))
	}
	c.scan.close()
	c.cursor, c.erased, c.clearing = cursor{scan: newEntryScan(c.query, union(entries)...)}, nil, true
	c.scan.step()
}

func (c *census) turnToDirectory() {
	c.scan.close()
	c.inDirectory = true
	c.begin()
	c.scan.step()
}

// newEntryScan lists the directory. An entry's key has the meter first, so its two names come swapped.
func newEntryScan(q *Query, spans ...keys.Span) *scan {
	return newScan(q, keys.All(directory), &digest.Spec{Kind: digest.Meters}, spans...)
}

func (c *census) counting() bool { return c != nil && !c.ended }

// feedersOf returns those on which a meter was listed. A partial answer reads them though the directory is down.
func (c *census) feedersOf(meter string) []string {
	if c == nil {
		return nil
	}
	return c.moved[meter]
}

func (c *census) step() {
	c.scan.step()
	var p part
	q, state := c.query, c.nextPart(&p)
	for ; state == ready && q.err == nil && len(c.cut) <= maxCut; state = c.nextPart(&p) {
		if c.inDirectory || c.clearing {
			c.countEntry(p.Meter, p.Feeder)
		} else if c.count(p.Feeder, p.Meter); len(c.first) > maxCensus {
			c.turnToDirectory()
		}
	}
	switch again := state == finished && c.reads > 1; {
	case again && c.deleted:
		c.turnToDirectory()
	case again && len(c.erased) > 0:
		c.clearErased()
	case state == finished || len(c.cut) > maxCut:
		c.end()
	}
}

func (c *census) end() {
	q, cut := c.query, union(c.cut)
	c.scan.close()
	isNew := func(span keys.Span) bool {
		i, found := slices.BinarySearchFunc(c.wasCut, span.Start, func(s keys.Span, start keys.Key) int { return s.Start.Compare(start) })
		return !found && (i == 0 || !c.wasCut[i-1].Covers(span)) || found && !c.wasCut[i].Covers(span)
	}
	tooMany := len(c.cut) > maxCut
	if c.reads > 0 && !tooMany && !c.deleted && len(c.erased) == 0 && !slices.ContainsFunc(cut, isNew) {
		q.census = nil
		return
	}
	q.reduction.totals = newTotals(q)
	q.closeSpans()
	if tooMany || c.reads == maxReads {
		q.census, q.all, q.survey, q.roll = nil, nil, nil, &roll{cursor: cursor{scan: newEntryScan(q, directory)}}
		return
	}
	q.readSpans(without(q.spans, cut))
	q.readMeters(slices.Collect(maps.Keys(c.moved)))
	*c = census{cursor: cursor{scan: c.scan}, query: q, inDirectory: c.inDirectory, reads: c.reads + 1, wasCut: cut, wasIn: c.eras, moved: c.moved, ended: true}
}

// roll has a total read every meter as a query by meter would, in the directory's order.
// That is slow, but it remembers nothing, and no move can make it count a meter twice.
type roll struct {
	cursor
	last string
}

func (r *roll) step(q *Query) {
	r.scan.step()
	for p := new(part); len(q.meters) < scansAhead; {
		switch r.nextPart(p) {
		case waiting:
			return
		case finished:
			q.roll = nil
			return
		}
		if meter, feeder := p.Feeder, p.Meter; meter != r.last && q.admits(keys.Meter(feeder, meter)) {
			r.last, q.meters = meter, append(q.meters, meter)
		}
	}
}

func (c *census) count(feeder, meter string) {
	if n := len(c.feeders); n == 0 || c.feeders[n-1] != feeder {
		c.feeders = append(c.feeders, feeder)
	}
	hash := xxhash.Sum64String(meter)
	if first, seen := c.first[hash]; !seen {
		c.first[hash] = int32(len(c.feeders) - 1)
	} else {
		c.note(meter, c.feeders[first], feeder)
	}
}

func (c *census) countEntry(feeder, meter string) {
	if c.query.admits(keys.Meter(feeder, meter)) {
		if c.previous.Meter == meter && c.clearing {
			c.deleted = true
		} else if c.previous.Meter == meter {
			c.note(meter, c.previous.Feeder, feeder)
		}
		c.previous = keys.Series{Feeder: feeder, Meter: meter}
	}
}

func (c *census) note(meter, feeder, other string) {
	if feeder != other {
		c.moved[meter] = append(c.moved[meter], feeder, other)
		c.cut = append(c.cut, keys.Meter(feeder, meter), keys.Meter(other, meter))
	}
}

// without returns the keys of spans that are in none of holes. Both ascend, and are disjoint.
func without(spans, holes []keys.Span) (rest []keys.Span) {
	if len(holes) == 0 {
		return spans
	}
	for _, span := range spans {
		i := sort.Search(len(holes), func(i int) bool { return span.Start.Less(holes[i].End) })
		for ; i < len(holes) && holes[i].Start.Less(span.End); i++ {
			if before := (keys.Span{Start: span.Start, End: holes[i].Start}); !before.Empty() {
				rest = append(rest, before)
			}
			span.Start = holes[i].End
		}
		if !span.Empty() {
			rest = append(rest, span)
		}
	}
	return rest
}
