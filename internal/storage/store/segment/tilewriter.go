package segment

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
)

// Tiling shapes a tiled file.
type Tiling struct {
	// SliceWidth is in nanoseconds. A band has a cell for each slice from its first to its last, so the file's time must not be many slices.
	SliceWidth int64
	// A band ends with the series in which a cell reaches CellBytes, or the band BandBytes.
	CellBytes, BandBytes int64
	// GroupBytes is how much is held in memory and written slice by slice.
	GroupBytes int64
}

// A band ends even inside a series once a cell has maxCellGrowth times its size. It
// never ends with cells of under 1/maxCellShrink of it, whose entries would crowd memory.
const maxCellGrowth, maxCellShrink = 8, 4

// TileWriter builds one tiled file from blocks given in key order.
type TileWriter struct {
	out io.WriterAt
	Tiling
	sequence

	written int64
	root    table
	cells   []cell

	// rows holds the open group by slice. Until it is written, a cell's offset is within its row.
	rows       map[int64]*row
	groupBytes int64

	band                entry // its extra is the bytes before it
	bandSeries          []byte
	bandBytes, cellPeak int64
}

type row struct {
	data []byte
	// The open band's cell begins at start, and its last record is of the series with this number.
	start  int
	series int64
	cells  []int
}

// rowPool has empty rows. Growing hundreds of them anew for each file took half of a copy's time.
var rowPool = sync.Pool{New: func() any { return new(row) }}

// NewTileWriter returns a TileWriter.
func NewTileWriter(out io.WriterAt, t Tiling) *TileWriter {
	return &TileWriter{out: out, Tiling: t, rows: map[int64]*row{}}
}

// Add appends a verified block, which must follow all earlier ones and lie in one slice.
func (w *TileWriter) Add(series []byte, b block.Block) error {
	first, last := b.Times()
	slice := sliceOf(first, w.SliceWidth)
	if slice != sliceOf(last, w.SliceWidth) {
		panic(fmt.Sprintf("segment: a block from %d to %d is not in one slice", first, last))
	}
	fresh := w.take(series, b, first, last)
	if w.bandBytes > 0 && w.bandIsFull(fresh) {
		if w.closeBand(); w.groupBytes >= w.GroupBytes {
			if err := w.writeGroup(); err != nil {
				return err
			}
		}
	}
	if w.bandBytes == 0 {
		w.band = entry{offset: int64(len(w.cells)), time: first, minTime: first, maxTime: last, extra: uint64(w.written + w.groupBytes)}
		w.bandSeries = append(w.bandSeries[:0], series...)
	}
	w.band.minTime, w.band.maxTime = min(w.band.minTime, first), max(w.band.maxTime, last)
	r := w.rows[slice]
	if r == nil {
		r = rowPool.Get().(*row)
		w.rows[slice] = r
	}
	before := len(r.data)
	if r.series == w.nSeries && before > r.start {
		series = nil
	}
	r.data, r.series = append(chunk.AppendHeader(r.data, series), b...), w.nSeries
	added := int64(len(r.data) - before)
	w.bandBytes, w.groupBytes, w.cellPeak = w.bandBytes+added, w.groupBytes+added, max(w.cellPeak, int64(len(r.data)-r.start))
	return nil
}

func (w *TileWriter) bandIsFull(betweenSeries bool) bool {
	if !betweenSeries {
		return w.cellPeak >= maxCellGrowth*w.CellBytes
	}
	return w.cellPeak >= w.CellBytes || w.bandBytes >= w.BandBytes && w.cellPeak >= w.CellBytes/maxCellShrink
}

// Size returns how much has been written so far.
func (w *TileWriter) Size() int64 { return w.written }

func (w *TileWriter) closeBand() {
	w.root.add(w.bandSeries, w.band)
	for slice := sliceOf(w.band.minTime, w.SliceWidth); slice <= sliceOf(w.band.maxTime, w.SliceWidth); slice++ {
		var c cell
		if r := w.rows[slice]; r != nil && r.start < len(r.data) {
			c = cell{int64(r.start), int64(len(r.data) - r.start), checksum(r.data[r.start:])}
			r.start, r.cells = len(r.data), append(r.cells, len(w.cells))
		}
		w.cells = append(w.cells, c)
	}
	w.bandBytes, w.cellPeak = 0, 0
}

func (w *TileWriter) writeGroup() error {
	for _, slice := range slices.Sorted(maps.Keys(w.rows)) {
		r := w.rows[slice]
		if _, err := w.out.WriteAt(r.data, w.written); err != nil {
			return err
		}
		for _, i := range r.cells {
			w.cells[i].offset += w.written
		}
		w.written += int64(len(r.data))
		*r = row{data: r.data[:0], cells: r.cells[:0]}
		delete(w.rows, slice)
		rowPool.Put(r)
	}
	w.groupBytes = 0
	return nil
}

// Finish writes the last group, the root and the footer, after at least one Add. The caller syncs the file.
func (w *TileWriter) Finish() (*Index, error) {
	w.closeBand()
	if err := w.writeGroup(); err != nil {
		return nil, err
	}
	closing := entry{offset: int64(len(w.cells)), time: w.last + 1, extra: uint64(w.written)}
	names := w.appendNames(nil, w.written, &closing)
	w.root.add(w.series, closing)
	tail := w.root.appendTo(nil)
	for _, c := range w.cells {
		tail = c.appendTo(tail)
	}
	tail = w.seal(tail, w.SliceWidth)
	if _, err := w.out.WriteAt(slices.Concat(names, tail), w.written); err != nil {
		return nil, err
	}
	return parseIndex(bytes.Clone(tail), w.written+int64(len(names)+len(tail)))
}
