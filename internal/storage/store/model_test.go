package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"meterline/internal/points/batch"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
)

// tester is what testing.T and rapid.T share.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

const (
	second = int64(time.Second)
	hour   = int64(time.Hour)
	// epoch is midnight, 1 January 2026.
	epoch = 1767225600 * second
)

type point struct {
	key  keys.Key
	bits uint64
}

func (p point) String() string { return fmt.Sprintf("%s=%v", p.key, math.Float64frombits(p.bits)) }

// model is the plain map that a store must agree with.
type model map[keys.Key]uint64

func (m model) apply(points []point) {
	for _, p := range points {
		m[p.key] = p.bits
	}
}

func (m model) delete(deletions []Deletion) {
	for _, d := range deletions {
		for _, p := range m.selected(d.Selection) {
			delete(m, p.key)
		}
	}
}

func (m model) selected(sel keys.Selection) []point {
	var points []point
	for _, key := range slices.SortedFunc(maps.Keys(m), keys.Key.Compare) {
		if from, to := sel.Window([]byte(key.Series)); from <= key.Time && key.Time < to {
			points = append(points, point{key, m[key]})
		}
	}
	return points
}

func seriesKey(feeder, meter int, channel string) string {
	return keys.Series{Feeder: fmt.Sprint(feeder), Meter: fmt.Sprint(meter), Channel: channel}.Key()
}

func at(series string, time int64, value float64) point {
	return point{keys.Key{Series: series, Time: time}, math.Float64bits(value)}
}

func encode(points []point) batch.Batch {
	var b batch.Builder
	for _, p := range points {
		b.Add([]byte(p.key.Series), p.key.Time, math.Float64frombits(p.bits))
	}
	b.Sort()
	out, _ := b.Encode(nil, 0, b.Len(), math.MaxInt32)
	return out
}

// read drains and closes a scan, and checks all that a client would: that the
// pieces tile its span, that blocks are sound, in order and inside the span,
// and that the counts are right.
func read(sc *Scan, sel keys.Selection) ([]point, error) {
	defer sc.Close()
	var points []point
	position := sc.Span().Start
	for {
		piece, err := sc.Next()
		if err != nil {
			return nil, err
		}
		if piece.Covered.Start != position || piece.Covered.Empty() && !piece.Last {
			return nil, fmt.Errorf("piece %s does not continue from %s", piece.Covered, position)
		}
		position = piece.Covered.End
		count := 0
		records := chunk.NewReader(bytes.Join(piece.Parts, nil))
		for records.Next() {
			times, values, err := records.Block().Decode(nil, nil)
			if err = errors.Join(err, records.Block().Verify()); err != nil {
				return nil, err
			}
			count += len(times)
			from, to := sel.Window(records.Series())
			for i, t := range times {
				p := at(string(records.Series()), t, values[i])
				switch {
				case !piece.Covered.Contains(p.key):
					return nil, fmt.Errorf("%s is outside its piece %s", p, piece.Covered)
				case t < from || t >= to:
				case len(points) > 0 && !points[len(points)-1].key.Less(p.key):
					return nil, fmt.Errorf("%s is out of order", p)
				default:
					points = append(points, p)
				}
			}
		}
		if records.Err() != nil || count != piece.Points {
			return nil, errors.Join(records.Err(), fmt.Errorf("piece has %d points and claims %d", count, piece.Points))
		}
		if piece.Last {
			if position != sc.Span().End {
				return nil, fmt.Errorf("scan of %s ended at %s", sc.Span(), position)
			}
			return points, nil
		}
	}
}

func scan(s *Store, sel keys.Selection) ([]point, error) {
	sc, err := s.Scan(sel)
	if err != nil {
		return nil, err
	}
	return read(sc, sel)
}

func expectPoints(t tester, got, want []point) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("point %d is %s, want %s", i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("got %d points, want %d", len(got), len(want))
	}
}

func expectAll(t tester, s *Store, m model) {
	t.Helper()
	sel := keys.All(s.Status().Span)
	got, err := scan(s, sel)
	must(t, err)
	expectPoints(t, got, m.selected(sel))
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// drain repeats a background step until it has nothing to do.
func drain(t tester, step func() (bool, error)) {
	t.Helper()
	for range 100_000 {
		more, err := step()
		if must(t, err); !more {
			return
		}
	}
	t.Fatalf("background work never ends")
}

func settle(t tester, e *Engine) {
	t.Helper()
	drain(t, e.Flush)
	drain(t, e.Compact)
	drain(t, e.Flush)
}

// copyHole fills a hole from another engine, with at most maxPieces pieces.
func copyHole(s *Store, h Hole, from *Engine, maxPieces int) error {
	f := s.Fill(h)
	return copyNeed(f, f.Need(), from, maxPieces)
}

func copyNeed(f *Filler, need Need, from *Engine, maxPieces int) error {
	f.OneWindow = need.Salvage
	sc, err := from.ScanForCopy(need)
	if err != nil {
		return err
	}
	for sc != nil {
		err = f.Expect(*sc.Part(), sc.Shape())
		for last := false; !last && maxPieces > 0 && err == nil; maxPieces-- {
			var piece Piece
			if piece, err = sc.Next(); err == nil {
				last, err = piece.Last, f.Add(bytes.Join(piece.Parts, nil), piece.Covered)
			}
		}
		sc.Close()
		if sc, need.Hole = nil, f.Need().Hole; maxPieces > 0 && err == nil && !need.Span.Empty() {
			sc, _ = from.ScanForCopy(need) // it may have only the first part
		}
	}
	return errors.Join(err, f.Close())
}
