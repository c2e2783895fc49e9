package segment

import (
	"bytes"
	"fmt"
	"io"

	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
)

const (
	// maxPageRecords bounds the walk to one small record, such as a directory entry.
	maxPageRecords = 64
	// A leaf table lists up to maxLeafPages pages, and fewer where that would
	// leave the root with under minRootEntries keys to choose a split from.
	maxLeafPages   = 48
	minRootEntries = 16
	writeBytes     = 128 << 10
)

// Writer builds one file from blocks given in key order.
type Writer struct {
	out       io.WriterAt
	pageBytes int

	buffer  []byte // not yet written; the open page is its tail
	written int64
	pages   table
	notes   notesOfBlocks

	page        entry
	pageSeries  []byte
	pageRecords int
	// pageContinues says that the page began in the middle of a series.
	pageContinues bool
	// pageMixes says that it has several series.
	pageMixes bool
	frames    []byte

	sequence
}

// sequence is what a writer knows of its blocks so far.
type sequence struct {
	series                []byte // of the last block
	last                  int64
	nSeries, total, bytes int64
	names                 nameWriter
}

// take counts the next block, and reports whether it begins a series.
func (s *sequence) take(series []byte, b block.Block, first, last int64) (fresh bool) {
	place := bytes.Compare(series, s.series)
	if place < 0 || place == 0 && first <= s.last {
		panic(fmt.Sprintf("segment: block at %s is out of order", keys.Key{Series: string(series), Time: first}))
	}
	if place > 0 {
		if s.nSeries > 0 {
			s.names.endSeries(s.series, s.last, s.bytes)
		}
		s.series, s.nSeries, s.names.open.time = append(s.series[:0], series...), s.nSeries+1, first
	}
	s.last, s.total, s.bytes = last, s.total+int64(b.Count()), s.bytes+int64(len(b))
	return place > 0
}

// seal appends the footer to a root.
func (s *sequence) seal(root []byte, sliceWidth int64) []byte {
	return footer{s.total, s.nSeries, uint32(len(root)), checksum(root), sliceWidth}.appendTo(root)
}

// NewWriter returns a Writer that closes a page once it has pageBytes.
func NewWriter(out io.WriterAt, pageBytes int) *Writer {
	return &Writer{out: out, pageBytes: pageBytes}
}

// StoreFigures has the file keep those of its long blocks. Call it before the first Add.
func (w *Writer) StoreFigures() { w.notes.figures.ring = new([lots]lot) }

// Add appends a verified block, which must follow all earlier ones.
func (w *Writer) Add(series []byte, b block.Block) error {
	first, last := b.Times()
	named, fresh := series, w.take(series, b, first, last)
	// A page with the end of one long series and the start of the next
	// would span all of the file's time, and be read for every window.
	if w.pageRecords > 0 && fresh && w.pageContinues {
		w.closePage()
	} else if w.pageRecords > 0 && !fresh {
		named = nil
	}
	if w.pageRecords == 0 {
		w.page = entry{offset: w.Size(), time: first, minTime: first, maxTime: last}
		w.pageSeries, w.pageContinues = append(w.pageSeries[:0], series...), !fresh
	}
	w.pageMixes = w.pageRecords > 0 && (w.pageMixes || fresh)
	w.page.minTime, w.page.maxTime = min(w.page.minTime, first), max(w.page.maxTime, last)
	start := len(w.buffer)
	w.buffer = chunk.AppendHeader(w.buffer, named)
	w.frames = addFrame(w.frames, w.buffer[start:], len(b))
	w.buffer = append(w.buffer, b...)
	w.notes.add(w.pageRecords, b)
	w.pageRecords++
	if w.pageRecords < maxPageRecords && w.Size()-w.page.offset < int64(w.pageBytes) {
		return nil
	}
	w.closePage()
	if len(w.buffer) < writeBytes {
		return nil
	}
	return w.write()
}

// Size returns the length of the file so far.
func (w *Writer) Size() int64 { return w.written + int64(len(w.buffer)) }

func (w *Writer) closePage() {
	w.page.sum, w.page.extra = checksum(w.buffer[w.page.offset-w.written:]), uint64(checksum(w.frames))
	w.pages.add(w.pageSeries, w.page)
	w.notes.closePage(w.pageRecords, !w.pageMixes)
	w.pageRecords, w.frames = 0, w.frames[:0]
}

func (w *Writer) write() error {
	_, err := w.out.WriteAt(w.buffer, w.written)
	w.written, w.buffer = w.Size(), w.buffer[:0]
	return err
}

// Finish writes the tables and the footer, after at least one Add. The caller syncs the file.
func (w *Writer) Finish() (*Index, error) {
	if w.pageRecords > 0 {
		w.closePage()
	}
	w.notes.figures.finish()
	dataBytes := w.Size()
	w.pages.add(w.series, entry{offset: dataBytes, time: w.last + 1})
	count := w.pages.len()
	perLeaf := min(max(count/minRootEntries, 1), maxLeafPages)

	var root, leaf table
	for lo := 0; lo < count; lo += perLeaf {
		hi := min(lo+perLeaf, count)
		row := w.pages.entry(lo)
		row.offset, row.extra = w.Size(), uint64(row.offset)
		leaf.entries, leaf.names = leaf.entries[:0], leaf.names[:0]
		for i := lo; i < hi; i++ {
			page := w.pages.entry(i)
			leaf.add(w.pages.series(i), page)
			row.minTime, row.maxTime = min(row.minTime, page.minTime), max(row.maxTime, page.maxTime)
		}
		leaf.add(w.pages.series(hi), entry{offset: w.pages.offset(hi), time: w.pages.time(hi)})
		start := len(w.buffer)
		w.buffer = w.notes.appendTrailer(leaf.appendTo(w.buffer), lo, hi)
		row.sum = checksum(w.buffer[start:])
		root.add(w.pages.series(lo), row)
	}
	closing := entry{offset: w.Size(), time: w.last + 1, extra: uint64(dataBytes)}
	w.buffer = w.appendNames(w.buffer, w.Size(), &closing)
	root.add(w.series, closing)

	tail := w.seal(root.appendTo(nil), 0)
	w.buffer = append(w.buffer, tail...)
	if err := w.write(); err != nil {
		return nil, err
	}
	return parseIndex(bytes.Clone(tail), w.written)
}
