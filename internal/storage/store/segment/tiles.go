package segment

// A tiled file holds the same records in another order. Its keys are cut into bands of a few
// dozen series, and its time into slices. A cell is one band's records in one slice. The cells of
// a group of bands lie slice by slice, so an hour of many meters is one read for each group.
// The root has a row for each band and lists every cell, so no read waits for a table.

const cellSize = 12

// cell is an extent of the file, which may be empty.
type cell struct {
	offset, size int64
	sum          uint32
}

const cellOffsetBits = 40

func (c cell) appendTo(dst []byte) []byte {
	return order.AppendUint32(order.AppendUint64(dst, uint64(c.offset|c.size<<cellOffsetBits)), c.sum)
}

// sliceOf numbers slices from 1970.
func sliceOf(time, width int64) int64 {
	if time < 0 {
		return (time+1)/width - 1
	}
	return time / width
}

// cellsBetween returns the numbers lo <= i < hi of a band's cells that may hold a time from <= t < to.
func (x *Index) cellsBetween(band int, from, to int64) (lo, hi int) {
	first, end := x.root.offset(band), x.root.offset(band+1)
	least, greatest := max(from, x.root.minTime(band)), min(to-1, x.root.maxTime(band))
	if from >= to || least > greatest {
		return 0, 0
	}
	origin := sliceOf(x.root.minTime(band), x.SliceWidth)
	return int(first + sliceOf(least, x.SliceWidth) - origin), int(min(first+sliceOf(greatest, x.SliceWidth)-origin+1, end))
}

func (x *Index) cell(i int) cell {
	place := order.Uint64(x.cells[i*cellSize:])
	return cell{int64(place & (1<<cellOffsetBits - 1)), int64(place >> cellOffsetBits), order.Uint32(x.cells[i*cellSize+8:])}
}

// parseCells finds the cells after the root's names, and reports whether the bands and the file have room for them.
func (x *Index) parseCells() bool {
	root := &x.root
	names := int(order.Uint32(root.entries[len(root.entries)-4:]))
	if x.SliceWidth <= 0 || names > len(root.names) {
		return false
	}
	x.cells = root.names[names:]
	count := int64(len(x.cells) / cellSize)
	for band := range root.len() {
		first, end := root.offset(band), root.offset(band+1)
		slices := uint64(sliceOf(root.maxTime(band), x.SliceWidth) - sliceOf(root.minTime(band), x.SliceWidth))
		if first < 0 || first >= end || end > count || slices != uint64(end-first-1) {
			return false
		}
	}
	for i := range int(count) {
		if c := x.cell(i); c.offset+c.size > x.Size {
			return false
		}
	}
	return true
}
