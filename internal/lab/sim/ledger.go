package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/points/keys"
)

type point struct {
	keys.Series
	time int64
}

func (p point) key() keys.Key { return keys.Key{Series: p.Key(), Time: p.time} }

type reading struct {
	point
	value float64
}

// ledger is the plain record that answers are checked against. Every written
// value is unique, and greater than those written to its key before.
type ledger struct {
	entries map[point]*entry
	ordered []*entry
	// values[v] is the fate of value v.
	values   []fate
	erasures []*erasure
	clock    moment
}

type entry struct {
	point
	key keys.Key
	// settled is the greatest value that has been acknowledged or seen, or -1.
	settled float64
}

type fate struct {
	entry         *entry
	refused, seen bool
	// began and ended are when its write did. No query that begins after gone may see it.
	began, ended, gone moment
}

type attempt struct {
	points []point
	values []float64
	began  moment
}

func newLedger() ledger { return ledger{entries: map[point]*entry{}} }

func (l *ledger) begin(points []point) attempt {
	a := attempt{points: points, began: l.tick()}
	for _, p := range points {
		e := l.entries[p]
		if e == nil {
			e = &entry{point: p, key: p.key(), settled: -1}
			l.entries[p], l.ordered = e, append(l.ordered, e)
		}
		a.values = append(a.values, float64(len(l.values)))
		l.values = append(l.values, fate{entry: e, began: a.began})
	}
	return a
}

func (l *ledger) acknowledge(a attempt) {
	for i, p := range a.points {
		if e := l.entries[p]; !l.disturbed(a.values[i], a.began) {
			e.settled = max(e.settled, a.values[i])
		}
	}
}

// end notes that a write is over, whatever its outcome.
func (l *ledger) end(a attempt) {
	for _, value := range a.values {
		l.values[int(value)].ended = l.tick()
	}
}

func (l *ledger) refuse(a attempt) error {
	for i, value := range a.values {
		if l.values[int(value)].refused = true; l.values[int(value)].seen {
			return fmt.Errorf("a write was refused after a query saw it: %v", a.points[i])
		}
	}
	return nil
}

// writeOff gives up all claims to the points so far, when an operator accepts a loss.
func (l *ledger) writeOff() {
	for _, e := range l.ordered {
		e.settled = -1
	}
}

func selects(request *read.Request, e *entry) bool {
	if e.time < request.From || e.time >= request.To {
		return false
	}
	return slices.Contains(request.Meters, e.Meter) || slices.ContainsFunc(request.Spans, func(s keys.Span) bool { return s.Contains(e.key) })
}

// owed returns what a query that begins now must return, at these values or later ones.
func (l *ledger) owed(request *read.Request) []reading {
	var owed []reading
	for _, e := range l.ordered {
		if e.settled >= 0 && selects(request, e) {
			owed = append(owed, reading{e.point, e.settled})
		}
	}
	return owed
}

// see checks that an answer, whole or not, is in order and has only points that were written.
func (l *ledger) see(request *read.Request, began moment, answer []reading) error {
	for i, r := range answer {
		if r.value < 0 || int(r.value) >= len(l.values) || l.values[int(r.value)].entry.point != r.point {
			return fmt.Errorf("a query invented %v", r)
		}
		f := &l.values[int(r.value)]
		switch {
		case f.refused:
			return fmt.Errorf("a refused write appeared: %v", r)
		case f.gone != 0 && f.gone < began:
			return fmt.Errorf("a deleted or expired point appeared: %v", r)
		case !selects(request, f.entry):
			return fmt.Errorf("a query returned %v, which it did not ask for", r)
		case i > 0 && compareRows(request, answer[i-1].point, r.point) >= 0:
			return fmt.Errorf("out of order or repeated: %v then %v", answer[i-1], r)
		}
		if f.seen = true; !l.disturbed(r.value, began) {
			f.entry.settled = max(f.entry.settled, r.value)
		}
	}
	return nil
}

func compareRows(request *read.Request, a, b point) int {
	feeder := keys.CompareIDs(a.Feeder, b.Feeder)
	rest := cmp.Or(keys.CompareIDs(a.Meter, b.Meter), cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.time, b.time))
	if len(request.Meters) > 0 {
		return cmp.Or(rest, feeder)
	}
	return cmp.Or(feeder, rest)
}

func checkComplete(request *read.Request, owed, answer []reading, gaps []scan.Gap) error {
	if len(gaps) > 0 && !request.Partial {
		return errors.New("a partial answer was given unasked")
	}
	got := make(map[point]float64, len(answer))
	for _, r := range answer {
		got[r.point] = r.value
	}
	for _, r := range owed {
		excused := slices.ContainsFunc(gaps, func(gap scan.Gap) bool {
			return gap.Span.Contains(r.key()) || gap.Span.Overlaps(keys.Directory(r.Meter))
		})
		// A correction may have been lost, and the value before it kept.
		if slices.ContainsFunc(gaps, func(gap scan.Gap) bool { return gap.Lost && gap.Span.Contains(r.key()) }) {
			continue
		}
		if value, ok := got[r.point]; !ok && !excused {
			return fmt.Errorf("a point is missing: %v was acknowledged or seen before the query began", r)
		} else if ok && value < r.value {
			return fmt.Errorf("a value is stale: got %v, after %v was acknowledged or seen", value, r)
		}
	}
	return nil
}
