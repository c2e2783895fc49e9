package follow

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// A series keeps decodedPoints decoded, which is six minutes of most meters, in room for two minutes more.
	decodedPoints, decodedRoom = 36, 48
	// Memory comes in slabs of up to slabSeries, so that neighbours lie together.
	slabSeries = 128
	// A series is decoded whole, so a feeder with a longer one is not followed.
	maxSeriesPoints = 4 * block.MaxPoints
	// indexBytes is about what a meter costs in the shelf's index.
	indexBytes = 48
)

// ErrTooLarge ends a fill that is not worth its memory.
var ErrTooLarge = errors.New("the copy is too large")

// Builder makes a copy from the frames of a scan.
type Builder struct {
	copy *Copy
	// list lends the copy room for its series while their number is unknown.
	list  *[]series
	names namer
	// The last series of the copy is not yet finished. Its blocks are here.
	blocks []byte
	points int
	// These are what is left of the current slabs.
	timeSlab  []int64
	valueSlab []float64
	blockSlab []byte
	// These are scratch.
	times  []int64
	values []float64
}

var seriesLists = sync.Pool{New: func() any { return new([]series) }}

// NewBuilder starts a copy of a feeder's points at times from from on.
func NewBuilder(feeder string, from int64) *Builder {
	list := seriesLists.Get().(*[]series)
	return &Builder{copy: &Copy{Feeder: feeder, From: from, series: *list}, list: list}
}

// Cover says how current the next keys are.
func (b *Builder) Cover(span keys.Span, at protocol.Bookmark) {
	if parts := b.copy.Parts; len(parts) > 0 && parts[len(parts)-1].At == at {
		parts[len(parts)-1].Span.End = span.End
	} else {
		b.copy.Parts = append(parts, &Part{Span: span, At: at})
	}
}

// Add takes the next block, which has been verified. Only its times from <= t < to count.
func (b *Builder) Add(key []byte, blk block.Block, from, to int64) error {
	c := b.copy
	if n := len(c.series); n == 0 || c.series[n-1].key != string(key) {
		if err := b.finishSeries(); err != nil {
			return err
		}
		c.series = append(c.series, b.names.series(key))
	}
	if b.points += blk.Count(); b.points > maxSeriesPoints {
		return ErrTooLarge
	}
	// A frame's bound may fall inside a series, and the block's other points are then not to be trusted.
	if first, last := blk.Times(); last >= to || first < from && from > c.From {
		b.times, b.values = appendBlocks(b.times[:0], b.values[:0], blk, from, to)
		if len(b.times) > 0 {
			b.blocks = block.Append(b.blocks, b.times, b.values)
		}
		return b.decodes(blk)
	}
	b.blocks = append(b.blocks, blk...)
	return nil
}

func (b *Builder) decodes(blk block.Block) error {
	_, _, err := blk.Decode(b.times[:0], b.values[:0])
	return err
}

// finishSeries decodes every block, so that no reader can meet one that will not.
func (b *Builder) finishSeries() (err error) {
	c := b.copy
	if len(c.series) == 0 {
		return nil
	}
	s := &c.series[len(c.series)-1]
	b.times, b.values = b.times[:0], b.values[:0]
	for rest := b.blocks; len(rest) > 0; {
		var blk block.Block
		blk, rest, _ = block.Cut(rest)
		if b.times, b.values, err = blk.Decode(b.times, b.values); err != nil {
			return fmt.Errorf("cannot decode a block of %s: %w", keys.First(s.key), err)
		}
	}
	slab := min(len(c.series), slabSeries)
	first, end := between(b.times, c.From, keys.MaxTime)
	if end-first > decodedPoints {
		first = end - decodedPoints
		s.blocks = append(carve(&b.blockSlab, len(b.blocks), min(slab, 1+(64<<10)/len(b.blocks)), &c.bytes, 1), b.blocks...)
	}
	s.times = append(carve(&b.timeSlab, decodedRoom, slab, &c.bytes, pointBytes/2), b.times[first:end]...)
	s.values = append(carve(&b.valueSlab, decodedRoom, slab, &c.bytes, pointBytes/2), b.values[first:end]...)
	b.blocks, b.points, c.bytes = b.blocks[:0], 0, c.bytes+s.fixedBytes()
	return nil
}

// carve returns an empty slice with room for n. If the slab is too short, it makes one for so many such, and counts its bytes.
func carve[T any](slab *[]T, n, many int, bytes *int64, size int64) []T {
	if len(*slab) < n {
		*slab, *bytes = make([]T, n*many), *bytes+int64(n*many)*size
	}
	room := (*slab)[:0:n]
	*slab = (*slab)[n:]
	return room
}

// Bytes returns the memory taken so far.
func (b *Builder) Bytes() int64 { return b.copy.bytes + int64(len(b.blocks)) }

// Finish returns the copy. It must be called at most once.
func (b *Builder) Finish() (*Copy, error) {
	err := b.finishSeries()
	c, lent := b.copy, b.copy.series
	c.series, c.filledBytes = slices.Clone(lent), c.bytes
	clear(lent)
	*b.list = lent[:0]
	seriesLists.Put(b.list)
	return c, err
}

func (s *series) fixedBytes() int64 {
	return seriesBytes + indexBytes + int64(len(s.key)+len(s.meter))
}

// namer makes the strings of many series with few allocations. A Builder never changes what it has handed out.
type namer struct{ text strings.Builder }

func (n *namer) series(key []byte) series {
	_, id, channel, _ := keys.Cut(key)
	var room [keys.MaxIDLength]byte
	meter := keys.AppendIDText(room[:0], id)
	if size := n.text.Cap(); size-n.text.Len() < len(key)+len(meter) {
		n.text.Reset()
		n.text.Grow(max(min(4*size, 4096), len(key)+len(meter)))
	}
	start := n.text.Len()
	n.text.Write(key)
	n.text.Write(meter)
	both := n.text.String()[start:]
	return series{key: both[:len(key)], meter: both[len(key):], channel: both[len(key)-len(channel) : len(key)]}
}
