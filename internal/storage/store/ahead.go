package store

import (
	"math"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// HasBetween reports whether the scan's series have a reading with from <= time < to. Unless a file or the head has such times, it reads nothing.
func (sc *Scan) HasBetween(from, to int64) (bool, error) { return sc.HasWithin(sc.span, from, to) }

// HasWithin is HasBetween for some of the scan's keys.
func (sc *Scan) HasWithin(span keys.Span, from, to int64) (bool, error) {
	span = span.Intersect(sc.span)
	later, err := sc.store.Scan(keys.Selection{Span: span, From: from, To: to, Channels: sc.reader.sel.Channels})
	if err != nil {
		return false, err
	}
	defer later.Close()
	if later.span != span {
		return false, ErrNotCovered
	}
	return sc.findsIn(later, anyReading{})
}

// WouldGive reports whether the scan has a reading or an exchange among some of its keys and times. One that was deleted after it began counts.
func (sc *Scan) WouldGive(span keys.Span, from, to int64) (bool, error) {
	part := sc.store.startScan(sc.view, keys.Selection{Span: span.Intersect(sc.span), From: from, To: to, Channels: sc.reader.sel.Channels}, everyLayer)
	if part == nil {
		return false, ErrNotCovered
	}
	defer part.Close()
	return sc.findsIn(part, anyReading{orExchange: true})
}

func (sc *Scan) findsIn(other *Scan, first anyReading) (_ bool, err error) {
	other.SetWaiter(sc.reader.fetcher.waiter)
	for piece := (Piece{}); err == nil && !first.found && !piece.Last; {
		piece, err = other.NextDigest(&first)
	}
	return first.found, err
}

// anyReading is a Digester that ends its piece at the first reading.
type anyReading struct{ orExchange, found bool }

func (*anyReading) Kind() digest.Kind            { return digest.Channels }
func (*anyReading) HasSteps() bool               { return false }
func (*anyReading) ReadsFigures() bool           { return false }
func (*anyReading) Only() ([]string, bool)       { return nil, false }
func (*anyReading) Foresee([]byte) error         { return nil }
func (*anyReading) Begin(keys.Key)               {}
func (*anyReading) End(keys.Key) ([]byte, error) { return nil, nil }

func (a *anyReading) Add(r *run.Run) (skipTo []byte, err error) {
	a.found = a.found || a.orExchange || !keys.HoldsExchanges(r.Series)
	return nil, nil
}

func (a *anyReading) Size() int {
	if a.found {
		return math.MaxInt
	}
	return 0
}
