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
	f := g.Fetch(lo, hi, maxBytes)
	f.read(g.log.readAt)
	return f.Entries()
}

// Fetch is a read of entries that another goroutine makes, so that the loop need not wait for the disk.
type Fetch struct {
	group   *Group
	entries []Entry
	// stored has the places of the first entries, which are not in memory.
	stored []location
	err    error
}

// Fetch prepares to read what Entries would return.
func (g *Group) Fetch(lo, hi uint64, maxBytes int) Fetch {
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
	f := Fetch{group: g, entries: make([]Entry, 0, count)}
	cached := g.recent[g.cachedBelow(lo):g.cachedBelow(lo+uint64(count))]
	for i := range count - len(cached) {
		f.want(lo + uint64(i))
	}
	f.entries = append(f.entries, cached...)
	return f
}

func (f *Fetch) want(index uint64) {
	x := &f.group.index
	term, _ := x.term(index)
	f.entries, f.stored = append(f.entries, Entry{Term: term, Index: index}), append(f.stored, x.locations[x.offset(index)])
}

// Bytes returns how much there is to Read. If it is zero, the Entries are ready.
func (f *Fetch) Bytes() (bytes int) {
	for _, at := range f.stored {
		bytes += int(at.size())
	}
	return bytes
}

// Read may be called by any goroutine, once the log has been sealed.
func (f *Fetch) Read() { f.read(f.group.log.stream.readAt) }

func (f *Fetch) read(readAt func([]byte, int64) (int, error)) {
	var window []byte // the log from position start on
	var start int64
	for i, at := range f.stored {
		e := &f.entries[i]
		var err error
		if at.position < start || at.end() > start+int64(len(window)) {
			var n int
			span := readSpan(f.stored[i:])
			start, window = at.position, slices.Grow(window[:0], span)[:span]
			n, err = readAt(window, start)
			if window = window[:n]; int64(n) >= at.size() {
				err = nil
			} else if errors.Is(err, io.EOF) {
				err = fmt.Errorf("%w: file is cut short", ErrCorrupt)
			}
		}
		var payload []byte
		if err == nil {
			if payload = window[at.position-start : at.end()-start]; checksum(payload) != at.checksum {
				err = fmt.Errorf("%w: wrong checksum", ErrCorrupt)
			}
		}
		if err != nil {
			f.err = fmt.Errorf("entry %d of %v at log position %#x: %w", e.Index, f.group.id, at.position, err)
			return
		}
		if len(payload) == len(window) {
			window = nil // A lone entry keeps the buffer.
		} else {
			payload = slices.Clone(payload)
		}
		if e.Kind = payload[0]; at.dataSize > 0 {
			e.Data = slices.Clip(payload[1:])
		}
	}
}

// readSpan returns how many bytes to read from the start of the first entry.
func readSpan(stored []location) int {
	start, end := stored[0].position, stored[0].end()
	for _, next := range stored[1:] {
		if next.position < end || next.position > end+maxReadGap || next.end() > start+maxReadSpan {
			break
		}
		end = next.end()
	}
	return int(end - start)
}

// Entries returns what was read, or nothing if the log has since dropped, replaced or moved any of it.
func (f *Fetch) Entries() ([]Entry, error) {
	x := &f.group.index
	for i, e := range f.entries {
		term, held := x.term(e.Index)
		if !held || e.Index == x.base.Index || term != e.Term || i < len(f.stored) && x.locations[x.offset(e.Index)] != f.stored[i] {
			return nil, nil
		}
	}
	if f.err != nil {
		f.group.log.readFailed = true
		return nil, f.err
	}
	return f.entries, nil
}

// readAt reads from one unit or file. A short read comes with an error.
func (l *Log) readAt(p []byte, position int64) (int, error) {
	if position >= l.sealed {
		return l.open.readAt(p, position)
	}
	return l.stream.readAt(p, position)
}
