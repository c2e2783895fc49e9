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
	later.SetWaiter(sc.reader.fetcher.waiter)
	var first anyReading
	for piece := (Piece{}); err == nil && !first.found && !piece.Last; {
		piece, err = later.NextDigest(&first)
	}
	return first.found, err
}

// anyReading is a Digester that ends its piece at the first reading.
type anyReading struct{ found bool }

func (*anyReading) Kind() digest.Kind            { return digest.Channels }
func (*anyReading) HasSteps() bool               { return false }
func (*anyReading) Begin(keys.Key)               {}
func (*anyReading) End(keys.Key) ([]byte, error) { return nil, nil }

func (a *anyReading) Add(r *run.Run) (skipTo []byte, err error) {
	a.found = a.found || !keys.HoldsExchanges(r.Series)
	return nil, nil
}

func (a *anyReading) Size() int {
	if a.found {
		return math.MaxInt
	}
	return 0
}
