package store

import (
	"io"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// probesPerPiece keeps a keeper whose every probe waits for the disk from being taken for a silent one.
const probesPerPiece = 64

// Prober is a Digester that wants only some short stretches, each of one series.
type Prober interface {
	Digester
	// Probes returns those that meet a span, in order.
	Probes(span keys.Span) []keys.Span
}

// NextProbed is NextDigest, but reads each probe by itself, and so only in the files of its own times.
func (sc *Scan) NextProbed(d Prober) (piece Piece, err error) {
	if sc.err != nil {
		return Piece{}, sc.err
	}
	d.Begin(sc.covered)
	piece.Covered = keys.Span{Start: sc.covered, End: sc.span.End}
	for i, probe := range d.Probes(piece.Covered) {
		if probe = probe.Intersect(piece.Covered); i == probesPerPiece || i > 0 && d.Size() >= sc.pieceBytes {
			piece.Covered.End = probe.Start
			break
		}
		part, err := sc.probe(probe, d)
		if sc.err = err; err != nil {
			return Piece{}, err
		}
		if piece.Points, piece.Runs = piece.Points+part.Points, piece.Runs+part.Runs; !part.Last {
			piece.Covered.End = part.Covered.End
			break
		}
	}
	body, err := d.End(piece.Covered.End)
	if sc.err, sc.covered, piece.Parts = err, piece.Covered.End, [][]byte{body}; err == nil && sc.covered == sc.span.End {
		sc.err, piece.Last = io.EOF, true
	}
	return piece, err
}

func (sc *Scan) probe(span keys.Span, d Digester) (Piece, error) {
	sel := sc.reader.sel
	sel.Span, sel.From, sel.To = span, max(sel.From, span.Start.Time), min(sel.To, span.End.Time)
	if sel.From >= sel.To {
		return Piece{Last: true}, nil
	}
	one, err := sc.store.Scan(sel)
	if err != nil {
		return Piece{}, err
	}
	defer one.Close()
	if one.span != span {
		return Piece{}, ErrNotCovered // a split has come since
	}
	one.SetWaiter(sc.reader.fetcher.waiter)
	one.pieceBytes, one.reader.skipping = sc.pieceBytes, true
	return one.nextPiece(&oneProbe{Digester: d, from: sel.From, to: sel.To})
}

// oneProbe adds to a piece that is under way. It cuts off what sticks out of a run, which may have been corrected or deleted.
type oneProbe struct {
	Digester
	from, to int64
}

func (*oneProbe) Begin(keys.Key)               {}
func (*oneProbe) End(keys.Key) ([]byte, error) { return nil, nil }

func (p *oneProbe) Add(r *run.Run) (skipTo []byte, err error) {
	var points run.Points
	if err := points.Append(r); err != nil {
		return nil, err
	}
	if points = points.Between(p.from, p.to); len(points.Times) == 0 {
		return nil, nil
	}
	return p.Digester.Add(&run.Run{Series: r.Series, First: points.Times[0], Last: points.Times[len(points.Times)-1], Times: points.Times, Values: points.Values})
}
