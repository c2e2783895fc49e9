package wal

import (
	"bufio"
	"bytes"
	"io"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
)

const replayBuffer = 64 << 10

// replay is what an unbroken stretch of valid frames says.
type replay struct {
	start, end int64
	lastSync   int64 // the log below is known to have been durable
	keep       int64
	groups     map[cluster.RangeID]*replayedGroup
	records    []byte // scratch
}

type replayedGroup struct {
	Group
	seen    [factCount]bool
	last    uint64
	entries []replayedEntry // in log order, dead ones too
}

type replayedEntry struct {
	cluster.Position
	at location
}

func newReplay(start int64) *replay {
	return &replay{start: start, end: start, lastSync: start, groups: map[cluster.RangeID]*replayedGroup{}}
}

// complete reports whether the stretch starts early enough to hold every record
// that was live at its end.
func (r *replay) complete() bool { return r.start <= r.keep }

// readSegment takes frames from a file that starts at r.end, until position
// limit or the first invalid one.
func (r *replay) readSegment(seg *segment, limit int64) error {
	r.lastSync = seg.start
	in := bufio.NewReaderSize(io.NewSectionReader(&seg.salvager, 0, limit-seg.start), replayBuffer)
	raw := make([]byte, headerSize)
	for limit-r.end >= headerSize {
		if _, err := io.ReadFull(in, raw); err != nil {
			return err
		}
		h, ok := parseHeader(raw, r.end)
		if ok && h.version != formatVersion {
			return format.Check("the log", h.version, formatVersion)
		}
		if !ok || int64(h.size) > limit-r.end-headerSize {
			break
		}
		r.records = slices.Grow(r.records[:0], int(h.size))[:h.size]
		if _, err := io.ReadFull(in, r.records); err != nil {
			return err
		}
		if checksum(r.records) != h.checksum || !wellFormed(r.records, r.end) {
			break
		}
		if h.flags&flagAfterSync != 0 {
			r.lastSync = r.end
		}
		r.applyUnit(r.records)
	}
	return nil
}

// wellFormed is asked first, so that the unit at position is applied whole or
// not at all. A keep beyond its own unit would have live files deleted.
func wellFormed(records []byte, position int64) bool {
	for len(records) > 0 {
		r, rest, err := cutRecord(records)
		if err != nil || r.keep > position {
			return false
		}
		records = rest
	}
	return true
}

func (r *replay) applyUnit(records []byte) {
	r.end += headerSize + int64(len(records))
	for rest := records; len(rest) > 0; {
		var rec record
		if rec, rest, _ = cutRecord(rest); rec.typ == recordKeep {
			r.keep = rec.keep
			continue
		}
		g := r.groups[rec.group]
		if g == nil {
			g = &replayedGroup{}
			r.groups[rec.group] = g
		}
		g.apply(&rec, records[:len(records)-len(rest)], r.end-int64(len(rest)))
	}
}

// apply takes the record that ends both buf and, at position end, the log.
func (g *replayedGroup) apply(r *record, buf []byte, end int64) {
	switch r.typ {
	case recordHardState:
		g.hard = r.hard
	case recordMeta:
		g.meta = cloneOrNil(r.data)
	case recordBase:
		g.index.base, g.last, g.snapshot = r.at, r.last, cloneOrNil(r.data)
	case recordEntry:
		g.last = r.at.Index
	}
	if r.typ < factCount {
		g.seen[r.typ], g.factAt[r.typ] = true, end-1
	} else {
		g.entries = append(g.entries, replayedEntry{r.at, locate(buf, end, len(r.data))})
	}
}

func cloneOrNil(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	return bytes.Clone(b)
}

// finish returns the group, unless some fact or entry lies before the stretch.
//
// The last record of an index from base to last is that entry: had it been cut
// off since, a later record would have filled the index again. And if the true
// record is before the stretch, so is every older one that could pass for it.
func (g *replayedGroup) finish() (Group, bool) {
	base := g.index.base.Index
	if g.seen != allFacts || g.last < base || g.last-base > uint64(len(g.entries)) {
		return Group{}, false
	}
	latest := make([]*replayedEntry, g.last-base)
	for i := range g.entries {
		if e := &g.entries[i]; e.Index > base && e.Index <= g.last {
			latest[g.index.offset(e.Index)] = e
		}
	}
	if slices.Contains(latest, nil) {
		return Group{}, false
	}
	g.index.locations = make([]location, 0, len(latest))
	for _, e := range latest {
		g.index.push(e.Term, e.at)
	}
	g.stored = true
	return g.Group, true
}
