package follow

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/wire/protocol"
)

// A late point may have its series decoded whole, so a feeder with a longer one is not followed.
const maxSeriesPoints = 4 * block.MaxPoints

// ErrTooLarge ends a fill that is not worth its memory.
var ErrTooLarge = errors.New("the copy is too large")

// Builder makes a copy from the frames of a scan. Waves wait while it works, so it keeps blocks
// as they came, and leaves the flattening to its first reader or write.
type Builder struct {
	copy *Copy
	// lent is the table's memory while its size is unknown.
	lent *loan
	// points counts those of the last series.
	points int
}

type loan struct {
	series []series
	blocks []byte
}

var loans = sync.Pool{New: func() any { return new(loan) }}

// NewBuilder starts a copy of a feeder's points at times from from on.
func NewBuilder(feeder string, from int64) *Builder {
	b := &Builder{copy: &Copy{Table: newTable(feeder), From: from}, lent: loans.Get().(*loan)}
	b.copy.series, b.copy.blocks = b.lent.series, b.lent.blocks
	return b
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
	t := b.copy.Table
	// A frame's bound may fall inside a series, and the block's other points are then not to be trusted.
	if first, last := blk.Times(); last >= to || last < from || first < from && from > b.copy.From {
		var all run.Points
		if err := decodeAll(&all, blk); err != nil {
			return undecodable(string(key), err)
		}
		counted := all.Between(from, to)
		if len(counted.Times) == 0 {
			return nil
		}
		blk = block.Append(nil, counted.Times, counted.Values)
	}
	if n := len(t.series); n == 0 || t.series[n-1].key(t.names.String()) != string(key[len(t.prefix):]) {
		t.addSeries(key).blocks.at, b.points = uint32(len(t.blocks)), 0
	}
	if b.points += blk.Count(); b.points > maxSeriesPoints {
		return ErrTooLarge
	}
	if len(blk) > cap(t.blocks)-len(t.blocks) { // append would grow it by a quarter, and so copy it all four times
		t.blocks = slices.Grow(t.blocks, max(len(t.blocks), usualFillBytes))
	}
	t.blocks = append(t.blocks, blk...)
	t.series[len(t.series)-1].blocks.size += uint32(len(blk))
	return nil
}

func undecodable(series string, err error) error {
	return fmt.Errorf("cannot decode a block of %s: %w", keys.First(series), err)
}

// Bytes returns the memory taken so far.
func (b *Builder) Bytes() int64 {
	t := b.copy.Table
	return int64(len(t.series)*seriesBytes + t.names.Len() + len(t.blocks))
}

// Finish returns the copy. It must be called at most once.
func (b *Builder) Finish() *Copy {
	t := b.copy.Table
	*b.lent = loan{t.series[:0], t.blocks[:0]}
	t.series, t.blocks = slices.Concat(t.series), slices.Concat(t.blocks)
	loans.Put(b.lent)
	names := t.names.String()
	t.names.Reset()
	t.names.WriteString(names)
	t.place()
	t.weigh()
	return b.copy
}
