package segment

import (
	"fmt"
	"io"
	"iter"

	"meterline/internal/base/format"
	"meterline/internal/points/keys"
)

// Outline describes a file as a whole.
type Outline struct {
	// Size is the file's length, and Sum tells it from any other file.
	Size int64
	Sum  uint32

	Points, Series   int64
	Span             keys.Span // from the first point to just after the last
	MinTime, MaxTime int64     // inclusive
	// SliceWidth is 0 unless the file is tiled.
	SliceWidth int64
}

// Index is the part of a file that a read needs in memory: a row for about every
// 200 KB, or a thousandth of a tiled file. Its methods never touch the disk.
type Index struct {
	// Outline may be kept without keeping the rest.
	*Outline

	root  table
	cells []byte
}

// Bytes returns about how much memory x takes.
func (x *Index) Bytes() int64 { return int64(len(x.root.entries) + len(x.root.names) + 256) }

type footer struct {
	points, series     int64
	rootBytes, rootSum uint32
	sliceWidth         int64
}

func (f footer) appendTo(dst []byte) []byte {
	start := len(dst)
	dst = order.AppendUint64(order.AppendUint64(dst, uint64(f.points)), uint64(f.series))
	dst = order.AppendUint32(order.AppendUint32(dst, f.rootBytes), f.rootSum)
	dst = order.AppendUint64(dst, uint64(f.sliceWidth))
	dst = order.AppendUint32(append(dst, magic...), 1+uint32(min(f.sliceWidth, 1)))
	return order.AppendUint32(dst, checksum(dst[start:]))
}

func parseFooter(b []byte) (footer, error) {
	if string(b[32:40]) != magic || checksum(b[:44]) != order.Uint32(b[44:]) {
		return footer{}, fmt.Errorf("%w: bad footer", ErrCorrupt)
	}
	if v := order.Uint32(b[40:]); v > version {
		return footer{}, format.Check("the segment file", v, version)
	}
	return footer{int64(order.Uint64(b)), int64(order.Uint64(b[8:])), order.Uint32(b[16:]), order.Uint32(b[20:]), int64(order.Uint64(b[24:]))}, nil
}

// ReadIndex reads and checks the root and footer of a file of the given size.
func ReadIndex(file io.ReaderAt, size int64) (*Index, error) {
	tail, err := readTail(file, size, footerSize)
	if err != nil {
		return nil, err
	}
	f, err := parseFooter(tail)
	if err != nil {
		return nil, err
	}
	if tail, err = readTail(file, size, int64(f.rootBytes)+footerSize); err != nil {
		return nil, err
	}
	return parseIndex(tail, size)
}

func readTail(file io.ReaderAt, size, n int64) ([]byte, error) {
	if n > size {
		return nil, fmt.Errorf("%w: too short", ErrCorrupt)
	}
	tail := make([]byte, n)
	if read, err := file.ReadAt(tail, size-n); read < len(tail) {
		return nil, err
	}
	return tail, nil
}

func parseIndex(tail []byte, size int64) (*Index, error) {
	rootBytes := tail[:len(tail)-footerSize]
	f, err := parseFooter(tail[len(rootBytes):])
	if err != nil {
		return nil, err
	}
	root, ok := parseTable(rootBytes)
	if !ok || checksum(rootBytes) != f.rootSum {
		return nil, fmt.Errorf("%w: bad root table", ErrCorrupt)
	}
	x := &Index{root: root, Outline: &Outline{
		Size: size, Sum: f.rootSum, Points: f.points, Series: f.series,
		Span:    keys.Span{Start: root.key(0), End: root.key(root.len())},
		MinTime: keys.MaxTime, MaxTime: keys.MinTime, SliceWidth: f.sliceWidth,
	}}
	if x.SliceWidth != 0 && !x.parseCells() {
		return nil, fmt.Errorf("%w: bad list of cells", ErrCorrupt)
	}
	for i := range root.len() {
		x.MinTime, x.MaxTime = min(x.MinTime, root.minTime(i)), max(x.MaxTime, root.maxTime(i))
	}
	return x, nil
}

// Share estimates how many of the file's bytes belong to span. The shares of
// spans that tile the file add up to its size, but for rounding.
func (x *Index) Share(span keys.Span) int64 {
	data := float64(max(x.root.extra(x.root.len()), 1))
	return int64(float64(x.position(span.End)-x.position(span.Start)) / data * float64(x.Size))
}

// position estimates the data bytes below k.
func (x *Index) position(k keys.Key) int64 {
	i := x.root.search(k)
	if i == x.root.len() || !x.root.before(i, k) {
		return x.root.extra(i)
	}
	return (x.root.extra(i) + x.root.extra(i+1)) / 2
}

// Samples yields keys of the file, each with the bytes that it stands for.
func (x *Index) Samples() iter.Seq2[keys.Key, int64] {
	return func(yield func(keys.Key, int64) bool) {
		n := x.root.len()
		for i := range n + 1 {
			key := x.root.key(i)
			if i == n {
				key.Time--
			}
			if !yield(key, (x.root.extra(min(i+1, n))-x.root.extra(max(i-1, 0))+1)/2) {
				return
			}
		}
	}
}
