// Package run is the read path's common currency: ordered runs of one series'
// points, which stay compressed unless they overlap or must be cut.
package run

import (
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

// Run is up to block.MaxPoints points of one series, in time order, held
// either as a Block or as Times and Values.
//
// Series, Block, Record, Hours and Figures stay valid as long as their source does. The Run
// itself, Times and Values are valid only until the cursor's next call.
type Run struct {
	Series      []byte
	First, Last int64

	Block block.Block
	// Record, if set, is Block with its chunk header, as it lies in a file.
	// Its capacity runs on over the records that follow it.
	Record []byte
	// Hours, if set, summarizes Block.
	Hours block.Hours
	// Figures, if set, are Block's, as package figures reads them.
	Figures []byte
	// Source is set in place of Block, while only those have been read. Only a digest asks for such runs.
	Source Source

	Times  []int64
	Values []float64
}

// Source reads the block of the run that a cursor gave last.
type Source interface {
	Block() (block.Block, error)
	Count() int
	// Keep returns a Source of the same block that stays valid as long as a Block would.
	Keep() Source
}

// Keep returns a copy that stays valid as long as a Block does. The run must have one, or a Source.
func (r *Run) Keep() Run {
	kept := *r
	if r.Source != nil {
		kept.Source = r.Source.Keep()
	}
	return kept
}

// Load sets Block, if it has not been read yet.
func (r *Run) Load() (err error) {
	if r.Source != nil {
		if r.Block, err = r.Source.Block(); err == nil {
			r.Source = nil
		}
	}
	return err
}

// Cursor yields runs in key order. A series' runs do not overlap.
type Cursor interface {
	// Next returns nil at the end or after an error.
	Next() *Run
	Err() error
}

// OfBlock returns the run that a verified block holds.
func OfBlock(series []byte, b block.Block) Run {
	first, last := b.Times()
	return Run{Series: series, First: first, Last: last, Block: b}
}

// OfPoints returns a run over the given points, of which there is at least one.
func OfPoints(series []byte, times []int64, values []float64) Run {
	return Run{Series: series, First: times[0], Last: times[len(times)-1], Times: times, Values: values}
}

// Count returns the number of points.
func (r *Run) Count() int {
	if r.Block != nil {
		return r.Block.Count()
	}
	if r.Source != nil {
		return r.Source.Count()
	}
	return len(r.Times)
}

// CountBetween returns the number of points with from <= time < to, without
// decoding them. It is an estimate if the run sticks out and is unevenly spaced.
func (r *Run) CountBetween(from, to int64) int {
	count := r.Count()
	before := func(time int64) int {
		switch {
		case time <= r.First:
			return 0
		case time > r.Last:
			return count
		}
		step := uint64(r.Last-r.First) / uint64(count-1)
		return int(min(uint64(time-r.First-1)/step+1, uint64(count-1)))
	}
	return max(before(to)-before(from), 0)
}

// Key returns the key of the first point.
func (r *Run) Key() keys.Key { return keys.Key{Series: string(r.Series), Time: r.First} }

// Points is a reusable pair of columns.
type Points struct {
	Times  []int64
	Values []float64
}

// Reset empties p and keeps its memory.
func (p *Points) Reset() { p.Times, p.Values = p.Times[:0], p.Values[:0] }

// Append adds the points of r.
func (p *Points) Append(r *Run) (err error) {
	if err := r.Load(); err != nil {
		return err
	}
	if r.Block != nil {
		p.Times, p.Values, err = r.Block.Decode(p.Times, p.Values)
		return err
	}
	p.Times, p.Values = append(p.Times, r.Times...), append(p.Values, r.Values...)
	return nil
}

// Between returns the points with from <= time < to. The times must ascend.
func (p *Points) Between(from, to int64) Points {
	if n := len(p.Times); n == 0 || from <= p.Times[0] && p.Times[n-1] < to {
		return *p
	}
	lo, _ := slices.BinarySearch(p.Times, from)
	n, _ := slices.BinarySearch(p.Times[lo:], to)
	return Points{p.Times[lo : lo+n], p.Values[lo : lo+n]}
}

// Discard removes the first n points.
func (p *Points) Discard(n int) {
	p.Times = p.Times[:copy(p.Times, p.Times[n:])]
	p.Values = p.Values[:copy(p.Values, p.Values[n:])]
}

// Slice is a Cursor over runs that are already in order.
type Slice []Run

// Next implements Cursor.
func (s *Slice) Next() *Run {
	if len(*s) == 0 {
		return nil
	}
	r := &(*s)[0]
	*s = (*s)[1:]
	return r
}

// Err implements Cursor.
func (s *Slice) Err() error { return nil }

// EvenCut returns the size of the first piece when n points are cut into as
// few pieces of at most limit as can be, all of about one size.
func EvenCut(n, limit int) int {
	pieces := (n + limit - 1) / limit
	return (n + pieces - 1) / pieces
}
