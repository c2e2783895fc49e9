package backup

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

const (
	// pieceBytes is the size before compression at which a piece ends, and maxPieceBytes the most that is read.
	pieceBytes, maxPieceBytes = 8 << 20, 16 << 20
	// frameBytes are compressed at a time, so that a node's other work never waits long.
	frameBytes = 128 << 10
)

// Neither can fail with these options. Compression is for the keys and headers; points are packed already.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithEncoderCRC(false))
		return encoder
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxPieceBytes))
		return decoder
	})
)

// pieceWriter packs ascending points into full blocks, so that equal points always give equal bytes.
type pieceWriter struct {
	// store is given each piece, which has no name yet.
	store func(piece, []byte) error

	series  []byte
	pending run.Points
	// named says that the piece has a record of the series.
	named         bool
	piece         piece
	chunk, packed []byte
	size          int
}

func (w *pieceWriter) add(series []byte, times []int64, values []float64) error {
	if !bytes.Equal(series, w.series) {
		if err := w.endBlock(); err != nil {
			return err
		}
		w.series, w.named = append(w.series[:0], series...), false
	}
	for p := &w.pending; len(times) > 0; {
		n := min(len(times), block.MaxPoints-len(p.Times))
		p.Times, p.Values = append(p.Times, times[:n]...), append(p.Values, values[:n]...)
		if times, values = times[n:], values[n:]; len(p.Times) == block.MaxPoints {
			if err := w.endBlock(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *pieceWriter) endBlock() error {
	if len(w.pending.Times) == 0 {
		return nil
	}
	before, name := len(w.chunk), []byte(nil)
	if !w.named {
		names, err := keys.ParseSeries(w.series)
		if err != nil {
			return err
		}
		if w.piece.LastFeeder = names.Feeder; w.size == 0 {
			w.piece.FirstFeeder = names.Feeder
		}
		name, w.named = w.series, true
	}
	w.chunk = block.Append(chunk.AppendHeader(w.chunk, name), w.pending.Times, w.pending.Values)
	w.piece.add(w.series, w.pending.Times, w.pending.Values)
	w.pending.Reset()
	if w.size += len(w.chunk) - before; w.size >= pieceBytes {
		return w.endPiece()
	}
	if len(w.chunk) >= frameBytes {
		w.endFrame()
	}
	return nil
}

func (w *pieceWriter) endFrame() {
	if len(w.chunk) > 0 {
		w.packed, w.chunk = compressor().EncodeAll(w.chunk, w.packed), w.chunk[:0]
	}
}

func (w *pieceWriter) endPiece() error {
	if w.size == 0 {
		return nil
	}
	w.endFrame()
	w.piece.Bytes = int64(len(w.packed))
	err := w.store(w.piece, w.packed)
	w.piece, w.packed, w.size, w.named = piece{}, w.packed[:0], 0, false
	return err
}

// flush stores all that was added.
func (w *pieceWriter) flush() error {
	if err := w.endBlock(); err != nil {
		return err
	}
	return w.endPiece()
}

// pieceReader steps through a piece's blocks. It trusts none of the bytes.
type pieceReader struct {
	records chunk.Reader
	// bounds is what the piece's part and band allow.
	bounds keys.Selection
	series []byte
	run.Points
	seen fingerprint
	err  error
}

func newPieceReader(packed []byte, bounds keys.Selection) *pieceReader {
	data, err := decompressor().DecodeAll(packed, nil)
	return &pieceReader{records: chunk.NewReader(data), bounds: bounds, err: err}
}

func (r *pieceReader) next() bool {
	if r.err != nil || !r.records.Next() {
		return false
	}
	r.err = r.decode(r.records.Series(), r.records.Block())
	return r.err == nil
}

func (r *pieceReader) decode(series []byte, b block.Block) (err error) {
	from, to := r.bounds.Window(series)
	switch order := bytes.Compare(series, r.series); {
	case order < 0:
		return errors.New("its series are out of order")
	case order == 0:
		from = r.Times[len(r.Times)-1] + 1
	default:
		if err := keys.CheckSeries(series); err != nil {
			return err
		}
	}
	if err := b.Verify(); err != nil {
		return err
	}
	r.series = series
	if r.Times, r.Values, err = b.Decode(r.Times[:0], r.Values[:0]); err != nil {
		return err
	}
	for _, t := range r.Times {
		if t < from || t >= to {
			return fmt.Errorf("the point %s is out of place", keys.Key{Series: string(series), Time: t})
		}
		from = t + 1
	}
	r.seen.add(series, r.Times, r.Values)
	return nil
}

// end reports whether the whole piece was sound, and held the points that it should.
func (r *pieceReader) end(want fingerprint) error {
	if err := errors.Join(r.err, r.records.Err()); err != nil || r.seen == want {
		return err
	}
	return errors.New("its points are not those that its index lists")
}
