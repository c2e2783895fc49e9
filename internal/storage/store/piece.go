package store

import (
	"bytes"

	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// minPartBytes is the size below which copying is cheaper than one more part in a socket write.
const minPartBytes = 1 << 10

// pieceBuilder lays runs out as a chunk. Records that follow each other in a
// file become one part that points into it.
type pieceBuilder struct {
	parts  [][]byte
	buffer []byte
	// The chunk so far is parts, then buffer[shared:], then stretch.
	shared  int
	stretch []byte

	series        []byte
	bytes, points int

	decoded run.Points
}

func (b *pieceBuilder) reset() {
	*b = pieceBuilder{parts: emptied(b.parts), buffer: b.buffer[:0], decoded: b.decoded}
}

// minExcess is how many unwanted points make a stored block worth cutting. Hourly files, which take the bursts, never have as many.
const minExcess = 700

// addWithin is add, but leaves out the times that sel does not want if they are most of a long block.
func (b *pieceBuilder) addWithin(r *run.Run, sel *keys.Selection) error {
	if r.Record == nil || sel.From <= r.First && r.Last < sel.To {
		b.add(r)
		return nil
	}
	count := r.Count()
	if excess := count - r.CountBetween(sel.From, sel.To); excess < minExcess || 2*excess < count {
		b.add(r)
		return nil
	}
	b.decoded.Reset()
	err := b.decoded.Append(r)
	if wanted := b.decoded.Between(sel.From, sel.To); len(wanted.Times) > 0 {
		cut := run.OfPoints(r.Series, wanted.Times, wanted.Values)
		b.add(&cut)
	}
	return err
}

func (b *pieceBuilder) add(r *run.Run) {
	b.points += r.Count()
	if n := len(b.stretch); r.Record != nil && n < cap(b.stretch) && &b.stretch[:n+1][n] == &r.Record[0] {
		b.stretch, b.series = b.stretch[:n+len(r.Record)], r.Series
		b.bytes += len(r.Record)
		return
	}
	b.endStretch()
	named := r.Series
	if bytes.Equal(named, b.series) {
		named = nil
	}
	b.series = r.Series
	if r.Record != nil && (named == nil || r.Record[0] != 0) {
		b.stretch = r.Record
		b.bytes += len(r.Record)
		return
	}
	start := len(b.buffer)
	b.buffer = chunk.AppendHeader(b.buffer, named)
	switch {
	case r.Block == nil:
		b.buffer = block.Append(b.buffer, r.Times, r.Values)
	case r.Record != nil:
		b.stretch = r.Record[1:]
	default:
		b.stretch = r.Block
	}
	b.bytes += len(b.buffer) - start + len(b.stretch)
}

func (b *pieceBuilder) endStretch() {
	if len(b.stretch) < minPartBytes {
		b.buffer = append(b.buffer, b.stretch...)
	} else {
		b.shareBuffer()
		b.parts = append(b.parts, b.stretch[:len(b.stretch):len(b.stretch)])
	}
	b.stretch = nil
}

func (b *pieceBuilder) shareBuffer() {
	if end := len(b.buffer); end > b.shared {
		b.parts, b.shared = append(b.parts, b.buffer[b.shared:end:end]), end
	}
}

func (b *pieceBuilder) finish() [][]byte {
	b.endStretch()
	b.shareBuffer()
	return b.parts
}
