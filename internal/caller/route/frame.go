package route

import (
	"bytes"
	"errors"
	"fmt"

	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// frame is a reply frame that is waiting to be read.
type frame struct {
	stream Stream
	raw    []byte
	body   []byte
	// entries is what a digest's Steps have made of it.
	entries []byte
	// report is the body of an inquiry's frame.
	report *changes.Report
	// selection is the query's, narrowed to the keys that this frame answers for.
	selection keys.Selection
	// tight means that check found no block to pass over, as is usual.
	tight bool
	// even means also that the window is the same for all of its series.
	even bool
	// lost is set if some of its keys may lack points.
	lost *Gap
	at   protocol.Bookmark
	// moved is the ScanFrame.Moved of range in.
	moved  whereabouts.Stamp
	in     cluster.RangeID
	expiry protocol.Expiry
}

// clipped is a stored block and the times from <= t < to that count in it.
type clipped struct {
	// series is valid as long as the block is.
	series   []byte
	block    block.Block
	from, to int64
}

// blocks steps through those blocks of a frame that may hold selected points.
type blocks struct {
	reader      chunk.Reader
	selection   keys.Selection
	tight, even bool
	// exchanges says that the points which store those are wanted too.
	exchanges bool
	clipped
}

func (f *frame) blocks() blocks {
	return blocks{reader: chunk.NewReader(f.body), selection: f.selection, tight: f.tight, even: f.even, clipped: clipped{from: f.selection.From, to: f.selection.To}}
}

// advance moves to the next block, selected or not.
func (b *blocks) advance() bool {
	if !b.reader.Next() {
		return false
	}
	if series := b.reader.Series(); b.even {
		b.series = series
	} else if !bytes.Equal(series, b.series) {
		b.series = series
		b.from, b.to = b.selection.Window(series)
	}
	b.block = b.reader.Block()
	return true
}

// times returns the block's first and last time, narrowed to the window.
func (c *clipped) times() (first, last int64, selected bool) {
	first, last = c.block.Times()
	return max(first, c.from), min(last, c.to-1), c.from < c.to && first < c.to && last >= c.from
}

func (b *blocks) next() bool {
	for b.advance() {
		if b.tight {
			return true
		}
		if _, _, selected := b.times(); selected && (b.exchanges || !keys.HoldsExchanges(b.series)) {
			return true
		}
	}
	return false
}

// check reads the whole frame before any of it is used, while its keys can
// still be asked of another keeper.
func (f *frame) check(spec *digest.Spec) error {
	if spec != nil && spec.Steps != nil {
		var err error
		if f.body, f.entries, err = digest.CutEntries(f.body); err != nil {
			return err
		}
	}
	if spec != nil {
		return digest.Check(f.body, spec.Kind, f.selection.Span)
	}
	// A feeder's last minutes are thousands of short series, so it pays to look at the span only for the first and last.
	if f.even = len(f.selection.Channels) == 0 && f.selection.Span.Start.Time == keys.MinTime && f.selection.Span.End.Time == keys.MinTime; f.even {
		if first, last, err := f.checkBlocks(); err == nil && f.isInside(first) && f.isInside(last) {
			return nil
		}
		f.even = false
	}
	_, _, err := f.checkBlocks()
	return err
}

func (f *frame) readReport() error {
	f.report = new(changes.Report)
	_, err := f.report.UnmarshalMsg(f.body)
	return err
}

func (f *frame) isInside(series []byte) bool {
	from, to := f.selection.Window(series)
	return series == nil || from == f.selection.From && to == f.selection.To
}

// checkBlocks returns the first and last series.
func (f *frame) checkBlocks() (firstSeries, series []byte, err error) {
	// Selected times below next have been seen in this series.
	var next int64
	b := f.blocks()
	f.tight = true
	for b.advance() {
		if err := b.block.Verify(); err != nil {
			return nil, nil, err
		}
		switch order := bytes.Compare(b.series, series); {
		case order < 0:
			return nil, nil, errors.New("series are out of order")
		case order > 0:
			_, _, channel, ok := keys.Cut(b.series)
			if !ok {
				return nil, nil, keys.ErrMalformed
			}
			f.tight = f.tight && !keys.IsExchangeChannel(channel)
			if series == nil {
				firstSeries = b.series
			}
			series, next = b.series, keys.MinTime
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
