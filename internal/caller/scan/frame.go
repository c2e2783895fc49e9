package scan

import (
	"bytes"
	"errors"
	"fmt"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Frame is a reply frame that is waiting to be read.
type Frame struct {
	stream route.Stream
	raw    []byte
	body   []byte
	// entries is what a digest's Steps have made of it.
	entries []byte
	// report is the body of an inquiry's frame.
	report *changes.Report
	// Selection is the query's, narrowed to the keys that this frame answers for.
	Selection keys.Selection
	// tight means that check found no block to pass over, as is usual.
	tight bool
	// even means also that the window is the same for all of its series.
	even bool
	// lost is set if some of its keys may lack points.
	lost *Gap
	At   protocol.Bookmark
	// Moved is the ScanFrame.Moved of range In.
	Moved  whereabouts.Stamp
	In     cluster.RangeID
	expiry protocol.Expiry
}

// IsMarked reports whether some of its keys may lack points.
func (f *Frame) IsMarked() bool { return f.lost != nil }

// Clipped is a stored block and the times from <= t < to that count in it.
type Clipped struct {
	// Series is valid as long as the block is.
	Series   []byte
	Block    block.Block
	From, To int64
}

// blocks steps through those blocks of a frame that may hold selected points.
type blocks struct {
	reader      chunk.Reader
	selection   keys.Selection
	tight, even bool
	// exchanges says that the points which store those are wanted too.
	exchanges bool
	// trimmer, if set, narrows the times of each series.
	trimmer *digest.Trimmer
	Clipped
}

func (f *Frame) blocks() blocks {
	return blocks{reader: chunk.NewReader(f.body), selection: f.Selection, tight: f.tight, even: f.even, Clipped: Clipped{From: f.Selection.From, To: f.Selection.To}}
}

// advance moves to the next block, selected or not.
func (b *blocks) advance() bool {
	if !b.reader.Next() {
		return false
	}
	if series := b.reader.Series(); b.even {
		b.Series = series
	} else if !bytes.Equal(series, b.Series) {
		b.Series = series
		if b.From, b.To = b.selection.Window(series); b.trimmer != nil {
			b.From, b.To = b.trimmer.Narrow(b.reader, b.From, b.To)
		}
	}
	b.Block = b.reader.Block()
	return true
}

// times returns the block's first and last time, narrowed to the window.
func (c *Clipped) times() (first, last int64, selected bool) {
	first, last = c.Block.Times()
	return max(first, c.From), min(last, c.To-1), c.From < c.To && first < c.To && last >= c.From
}

func (b *blocks) next() bool {
	for b.advance() {
		if b.tight {
			return true
		}
		if _, _, selected := b.times(); selected && (b.exchanges || !keys.HoldsExchanges(b.Series)) {
			return true
		}
	}
	return false
}

// check reads the whole frame before any of it is used, while its keys can
// still be asked of another keeper.
func (f *Frame) check(spec *digest.Spec) error {
	if spec != nil && spec.Steps != nil {
		var err error
		if f.body, f.entries, err = digest.CutEntries(f.body); err != nil {
			return err
		}
	}
	if spec != nil {
		return digest.Check(f.body, spec.Kind, f.Selection.Span)
	}
	// A feeder's last minutes are thousands of short series, so it pays to look at the span only for the first and last.
	if f.even = len(f.Selection.Channels) == 0 && f.Selection.Span.Start.Time == keys.MinTime && f.Selection.Span.End.Time == keys.MinTime; f.even {
		if first, last, err := f.checkBlocks(); err == nil && f.isInside(first) && f.isInside(last) {
			return nil
		}
		f.even = false
	}
	_, _, err := f.checkBlocks()
	return err
}

func (f *Frame) readReport() error {
	f.report = new(changes.Report)
	_, err := f.report.UnmarshalMsg(f.body)
	return err
}

func (f *Frame) isInside(series []byte) bool {
	from, to := f.Selection.Window(series)
	return series == nil || from == f.Selection.From && to == f.Selection.To
}

// checkBlocks returns the first and last series.
func (f *Frame) checkBlocks() (firstSeries, series []byte, err error) {
	// Selected times below next have been seen in this series.
	var next int64
	b := f.blocks()
	f.tight = true
	for b.advance() {
		if err := b.Block.Verify(); err != nil {
			return nil, nil, err
		}
		switch order := bytes.Compare(b.Series, series); {
		case order < 0:
			return nil, nil, errors.New("series are out of order")
		case order > 0:
			_, _, channel, ok := keys.Cut(b.Series)
			if !ok {
				return nil, nil, keys.ErrMalformed
			}
			f.tight = f.tight && !keys.IsExchangeChannel(channel)
			if series == nil {
				firstSeries = b.Series
			}
			series, next = b.Series, keys.MinTime
		}
		if first, last, selected := b.times(); selected {
			if first < next {
				return nil, nil, fmt.Errorf("blocks overlap at %s", keys.Key{Series: string(series), Time: first})
			}
			next = last + 1
		} else {
			f.tight = false
		}
	}
	return firstSeries, series, b.reader.Err()
}
