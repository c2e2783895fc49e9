// Package segment writes and reads immutable, checksummed files of blocks.
// docs/internals/formats/segment.md describes the bytes.
package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sort"

	"meterline/internal/points/keys"
)

const (
	magic = "MTRLSEG\n"
	// A file that is not tiled still has version 1.
	version    = 2
	footerSize = 48
	entrySize  = 48
)

var (
	// ErrCorrupt reports a file whose root or footer cannot be trusted.
	ErrCorrupt = errors.New("corrupt segment file")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
)

// DamageError reports that a file's points in Span cannot be read. The rest of it may be sound.
type DamageError struct {
	File *Outline
	Span keys.Span
}

func (e *DamageError) Error() string { return fmt.Sprintf("damaged segment data in %s", e.Span) }

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// table lists consecutive extents of a file: pages in a leaf table, leaf
// tables in the root. It is read in place. One more entry closes the last
// extent with its end offset and end key.
type table struct {
	entries, names []byte
}

// entry is the fixed-size part of a table row.
type entry struct {
	offset           int64
	time             int64 // of the first key
	minTime, maxTime int64
	sum              uint32
	// extra is a page's frame checksum, or the offset of a leaf table's first page.
	extra uint64
}

func (t *table) add(series []byte, e entry) {
	t.names = append(t.names, series...)
	for _, field := range [...]int64{e.offset, e.time, e.minTime, e.maxTime, int64(e.extra)} {
		t.entries = order.AppendUint64(t.entries, uint64(field))
	}
	t.entries = order.AppendUint32(order.AppendUint32(t.entries, e.sum), uint32(len(t.names)))
}

func (t *table) appendTo(dst []byte) []byte {
	return append(append(order.AppendUint32(dst, uint32(t.len())), t.entries...), t.names...)
}

// parseTable checks only the outline of b, which has passed its checksum.
func parseTable(b []byte) (table, bool) {
	if len(b) < 4 {
		return table{}, false
	}
	size := (int64(order.Uint32(b)) + 1) * entrySize
	if size < 2*entrySize || size > int64(len(b)-4) {
		return table{}, false
	}
	return table{entries: b[4 : 4+size], names: b[4+size:]}, true
}

// len counts extents, so not the closing entry.
func (t *table) len() int { return len(t.entries)/entrySize - 1 }

func (t *table) field(i, at int) int64 { return int64(order.Uint64(t.entries[i*entrySize+at:])) }
func (t *table) offset(i int) int64    { return t.field(i, 0) }
func (t *table) time(i int) int64      { return t.field(i, 8) }
func (t *table) minTime(i int) int64   { return t.field(i, 16) }
func (t *table) maxTime(i int) int64   { return t.field(i, 24) }
func (t *table) extra(i int) int64     { return t.field(i, 32) }
func (t *table) sum(i int) uint32      { return order.Uint32(t.entries[i*entrySize+40:]) }

func (t *table) entry(i int) entry {
	return entry{t.offset(i), t.time(i), t.minTime(i), t.maxTime(i), t.sum(i), uint64(t.extra(i))}
}

func (t *table) series(i int) []byte {
	start, end := uint32(0), order.Uint32(t.entries[i*entrySize+44:])
	if i > 0 {
		start = order.Uint32(t.entries[i*entrySize-4:])
	}
	if start > end || int(end) > len(t.names) {
		return nil
	}
	return t.names[start:end]
}

func (t *table) key(i int) keys.Key { return keys.Key{Series: string(t.series(i)), Time: t.time(i)} }

func (t *table) span(i int) keys.Span { return keys.Span{Start: t.key(i), End: t.key(i + 1)} }

// after reports whether the key of entry i is greater than k.
func (t *table) after(i int, k keys.Key) bool {
	series := t.series(i)
	if string(series) == k.Series {
		return t.time(i) > k.Time
	}
	return string(series) > k.Series
}

// before reports whether the key of entry i is less than k.
func (t *table) before(i int, k keys.Key) bool {
	series := t.series(i)
	if string(series) == k.Series {
		return t.time(i) < k.Time
	}
	return string(series) < k.Series
}

// search returns the first extent that ends after k, or t.len().
func (t *table) search(k keys.Key) int {
	return sort.Search(t.len(), func(i int) bool { return t.after(i+1, k) })
}

// wanted reports whether extent i may hold a selected point.
func (t *table) wanted(i int, sel *keys.Selection) bool {
	if t.minTime(i) >= sel.To || t.maxTime(i) < sel.From {
		return false
	}
	series := t.series(i)
	if string(series) == sel.Span.End.Series || len(sel.Channels) > 0 && bytes.Equal(series, t.series(i+1)) {
		from, to := sel.Window(series)
		return from < to
	}
	return !sel.Sifts() || sel.MayHaveBetween(series, t.series(i+1))
}

// startOf returns the least key that sel can select.
func startOf(sel keys.Selection) keys.Key {
	return keys.Key{Series: sel.Span.Start.Series, Time: max(sel.Span.Start.Time, sel.From)}
}

// extent returns the bytes of extent i, with capacity to the end of the file,
// or nil if they lie outside it.
func (t *table) extent(i int, file []byte) []byte {
	start, end := t.offset(i), t.offset(i+1)
	if start < 0 || start >= end || end > int64(len(file)) {
		return nil
	}
	return file[start:end]
}

// addFrame extends a page's frame checksum, which covers what the blocks' own
// checksums do not: a record's header and its block's length.
func addFrame(frames, header []byte, blockSize int) []byte {
	return order.AppendUint32(append(frames, header...), uint32(blockSize))
}
