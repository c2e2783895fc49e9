package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// Entries that lie close together are fetched by one read.
const (
	maxReadGap  = 4 << 10
	maxReadSpan = 256 << 10
)

// Entries returns the entries in [lo, hi), as many as have maxBytes of Data but
// at least one. The slice is the caller's. Wrong or missing bytes give
// ErrCorrupt; any other error is the disk's own.
func (g *Group) Entries(lo, hi uint64, maxBytes int) ([]Entry, error) {
	x := &g.index
	if lo <= x.base.Index || lo > hi {
		panic(g.outOfRange("read", lo))
	}
	if hi > x.last()+1 {
		panic(g.outOfRange("read", hi-1))
	}
	count, size := 0, 0
	for _, at := range x.locations[x.offset(lo):x.offset(hi)] {
		if size += int(at.dataSize); size > maxBytes && count > 0 {
			break
		}
		count++
	}
	entries := make([]Entry, count)
	cached := g.recent[g.cachedBelow(lo):g.cachedBelow(lo+uint64(count))]
	uncached := entries[:count-len(cached)]
	copy(entries[len(uncached):], cached)
	for i := range uncached {
		uncached[i].Index = lo + uint64(i)
	}
	if err := g.load(uncached); err != nil {
		return nil, err
	}
	return entries, nil
}

// load fills in entries that have only their Index.
func (g *Group) load(entries []Entry) error {
	var window []byte // the log from position start on
	var start int64
	for i := range entries {
		e := &entries[i]
		at := g.locationOf(e)
		if at.position < start || at.end() > start+int64(len(window)) {
			span := g.readSpan(entries[i:])
			start, window = at.position, slices.Grow(window[:0], span)[:span]
			n, err := g.log.readAt(window, start)
			if window = window[:n]; int64(n) < at.size() {
				if errors.Is(err, io.EOF) {
					err = fmt.Errorf("%w: file is cut short", ErrCorrupt)
				}
				return g.unreadable(e, err)
			}
		}
		payload := window[at.position-start : at.end()-start]
		if checksum(payload) != at.checksum {
			return g.unreadable(e, fmt.Errorf("%w: wrong checksum", ErrCorrupt))
		}
		if len(payload) == len(window) {
			window = nil // A lone entry keeps the buffer.
		} else {
			payload = slices.Clone(payload)
		}
		e.Term, _ = g.index.term(e.Index)
		if e.Kind = payload[0]; at.dataSize > 0 {
			e.Data = slices.Clip(payload[1:])
		}
	}
	return nil
}

func (g *Group) locationOf(e *Entry) location { return g.index.locations[g.index.offset(e.Index)] }

// readSpan returns how many bytes to read from the start of the first entry.
func (g *Group) readSpan(entries []Entry) int {
	first := g.locationOf(&entries[0])
	end := first.end()
	for i := 1; i < len(entries); i++ {
		next := g.locationOf(&entries[i])
		if next.position < end || next.position > end+maxReadGap || next.end() > first.position+maxReadSpan {
			break
		}
		end = next.end()
	}
	return int(end - first.position)
}

func (g *Group) unreadable(e *Entry, err error) error {
	g.log.readFailed = true
	return fmt.Errorf("entry %d of %v at log position %#x: %w", e.Index, g.id, g.locationOf(e).position, err)
}

// readAt reads from one unit or file. A short read comes with an error.
func (l *Log) readAt(p []byte, position int64) (int, error) {
	if position >= l.sealed {
		return l.open.readAt(p, position)
	}
	return l.stream.readAt(p, position)
}
