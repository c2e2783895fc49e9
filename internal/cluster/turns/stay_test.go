package turns

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

var noOnsets format.Field[format.V6, Onsets]

func someOnsets(onsets ...int64) (field format.Field[format.V6, Onsets]) {
	_ = field.Set(format.V6{}, onsets)
	return field
}

// district is one range with several feeders. Its writers and payers take their steps in a random order.
type district struct {
	fleet
	rand   *rand.Rand
	listed map[string]bool
	stored map[string]map[int64]bool
}

const districtFeeders, districtMeters, districtTimes = 3, 4, 8

type districtWrite struct {
	// times has one for each pair.
	times  map[string]int64
	onsets map[string]int64
	// yields are those that it has yet to ask for, and debts those that the last is waiting for.
	yields     []districtYield
	debts      []uint64
	registered uint64
}

type districtYield struct {
	pair  string
	onset int64
}

func rivalsOf(pair string) (rivals []string) {
	name, _ := keys.ParseSeries(pair)
	for feeder := range districtFeeders {
		if rival := keys.Meter(fmt.Sprint(feeder), name.Meter).Start.Series; rival != pair {
			rivals = append(rivals, rival)
		}
	}
	return rivals
}

func (d *district) newWrite() *districtWrite {
	w := &districtWrite{times: map[string]int64{}, onsets: map[string]int64{}}
	for _, meter := range d.rand.Perm(districtMeters)[:1+d.rand.IntN(2)] {
		// Most meters keep to one feeder for each part of the times, so that turns last.
		at := d.rand.IntN(districtTimes)
		feeder := (meter + at/3 + d.rand.IntN(8)/7) % districtFeeders
		w.times[pairOf(fmt.Sprint(feeder), meter)] = int64(at)
	}
	return w
}

func (w *districtWrite) batch() batch.Batch {
	var b batch.Builder
	for _, pair := range slices.Sorted(maps.Keys(w.times)) {
		b.Add([]byte(pair+"kw"), w.times[pair], 1)
	}
	points, _ := b.Encode(nil, 0, b.Len(), 1<<20)
	return points
}

func (d *district) step(w *districtWrite) (saved bool, err error) {
	points := w.batch()
	unknown := slices.DeleteFunc(slices.Sorted(maps.Keys(w.times)), func(pair string) bool { return w.registered != 0 || d.stored[pair] != nil })
	switch needs := d.Needs(points); {
	case slices.ContainsFunc(d.Unpaid(), func(index uint64) bool { return slices.Contains(w.debts, index) }):
	case len(w.yields) > 0:
		spans := []keys.Span{keys.Under(w.yields[0].pair)}
		d.Record = d.yielding(d.next(), spans, someOnsets(w.yields[0].onset))
		w.yields, w.debts = w.yields[1:], d.DebtsOn(spans)
	case len(unknown) > 0 || needs.Registered.Index() > w.registered:
		_, lacking := d.WithoutTurn(points, false)
		w.registered = d.next().Index()
		for _, pair := range slices.Concat(unknown, lacking) {
			onset := w.times[pair]
			if d.listed[pair] = true; d.ReachesBack(points) && d.rand.IntN(2) == 0 {
				onset = keys.MinTime
			}
			for _, rival := range rivalsOf(pair) {
				if d.listed[rival] {
					w.onsets[pair], w.yields = onset, append(w.yields, districtYield{rival, onset})
				}
			}
		}
	default:
		return true, d.save(w, points)
	}
	return false, nil
}

func (d *district) save(w *districtWrite, points batch.Batch) error {
	joined, onsets := slices.Sorted(maps.Keys(w.onsets)), Onsets{}
	for _, pair := range joined {
		onsets = append(onsets, w.onsets[pair])
	}
	d.Record = d.Saving(d.next(), points, joined, someOnsets(onsets...), keys.MinTime)
	for pair, at := range w.times {
		reading := func(pair string) keys.Selection { return keys.Selection{Span: keys.Under(pair), From: at, To: at + 1} }
		for _, rival := range rivalsOf(pair) {
			if d.Owes(reading(rival)) {
				return fmt.Errorf("%q writes time %d, for which %q owes", pair, at, rival)
			} else if d.stored[rival][at] && !d.Owes(reading(pair)) {
				return fmt.Errorf("%q owes nothing for time %d, which %q holds", pair, at, rival)
			}
		}
		if d.stored[pair] == nil {
			d.stored[pair] = map[int64]bool{}
		}
		d.stored[pair][at] = true
	}
	return nil
}

// look returns what a payer finds now.
func (d *district) look() *Payment {
	payment, last := &Payment{Began: d.at, Debts: d.Unpaid()}, map[string]int64{}
	for _, owed := range d.Owed(payment.Debts, keys.Everything) {
		last[PairOf(owed.Series)] = owed.Times[0]
	}
	for _, pair := range slices.Sorted(maps.Keys(last)) {
		outcome, gap := Outcome{Pair: pair, From: keys.MinTime}, AllTimes
		for _, rival := range rivalsOf(pair) {
			for at := range d.stored[rival] {
				if outcome.From = max(outcome.From, at+1); at <= last[pair] {
					gap.From = max(gap.From, at+1)
				} else {
					gap.To = min(gap.To, at)
				}
			}
		}
		_ = outcome.Gap.Set(format.V6{}, gap)
		payment.Outcomes = append(payment.Outcomes, outcome)
	}
	return payment
}

func TestTurnsByTimeHideNoReadingThoughRowsAreMerged(t *testing.T) {
	saves := 0
	for seed := range uint64(1000) {
		d := &district{rand: rand.New(rand.NewPCG(seed, 0)), listed: map[string]bool{}, stored: map[string]map[int64]bool{}}
		d.Record, d.at = &Record{Rule: Rule{IDs: declared.IDsUnique}}, 1
		format.Put(&d.Room, Room{Rows: 200 * d.rand.IntN(12), Unpaid: 200 * d.rand.IntN(3), Yields: 400 * d.rand.IntN(3)})
		writes, payments := []*districtWrite{d.newWrite(), d.newWrite(), d.newWrite()}, make([]*Payment, 2)
		for range 200 {
			switch i := d.rand.IntN(len(writes) + len(payments)); {
			case i >= len(payments):
				i -= len(payments)
				if saved, err := d.step(writes[i]); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				} else if saved {
					writes[i], saves = d.newWrite(), saves+1
				}
			case payments[i] == nil:
				payments[i] = d.look()
			case i == 0 || d.rand.IntN(10) == 0: // the other payer is late
				d.Record, payments[i] = d.paying(d.next(), payments[i]), nil
			}
		}
	}
	if saves < 10_000 {
		t.Errorf("only %d writes were saved", saves)
	}
}

func TestMergedRowsStillSpareASwitchedCrowdsBacklog(t *testing.T) {
	const switched = 100
	f := &fleet{Record: (&Record{Rule: Rule{IDs: declared.IDsUnique}}).WithRoomFor(1000)}
	var pairs []string
	for meter := range 40_000 {
		pairs = append(pairs, pairOf("7", meter))
	}
	for some := range slices.Chunk(pairs, 4000) {
		var spans []keys.Span
		for _, pair := range some {
			spans = append(spans, keys.Under(pair))
		}
		f.Record = f.yielding(f.next(), spans, someOnsets(slices.Repeat([]int64{switched}, len(spans))...))
	}
	if len(f.Rows) > len(pairs)/2 {
		t.Fatalf("there are still %d rows", len(f.Rows))
	}
	if old, live := f.Needs(pollOf(switched-1, pairs...)), f.Needs(pollOf(switched, pairs...)); old.Debt || old.Registered != 0 || live.Registered == 0 {
		t.Errorf("the backlog needs %+v, and later readings %+v", old, live)
	}
}
