package turns

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// fleet is a range's record, and the stamp of its last entry.
type fleet struct {
	*Record
	at whereabouts.Stamp
}

// The even meters of a crowd have had no reading elsewhere since crowdEnded. The stranger lies among them.
const crowdEnded, stranger = 100, 1

func pairOf(feeder string, meter int) string {
	return keys.Meter(feeder, fmt.Sprintf("%036d", meter)).Start.Series
}

func pollOf(at int64, pairs ...string) batch.Batch {
	var b batch.Builder
	for _, pair := range pairs {
		b.Add([]byte(pair+"kw"), at, 1)
	}
	points, _ := b.Encode(nil, 0, b.Len(), math.MaxInt32)
	return points
}

func (f *fleet) next() whereabouts.Stamp {
	f.at++
	return f.at
}

// raise logs what a leader does to end version 4.
func (f *fleet) raise() {
	if f.MayHaveFalseTurns() {
		f.Record = f.After(f.next(), keys.Everything, &Change{Resurvey: true})
	}
	f.Record = f.AtVersion5(f.next(), keys.Everything, true)
}

// take saves a registered poll and pays for it, where the pairs' other feeders have no reading from ended on.
func (f *fleet) take(ended int64, pairs ...string) {
	f.Record = f.Saving(f.next(), pollOf(ended, pairs...), pairs, noOnsets, keys.MinTime)
	payment := &Payment{Began: f.at, Debts: f.Unpaid()}
	for _, owed := range f.Owed(payment.Debts, keys.Everything) {
		payment.Outcomes = append(payment.Outcomes, Outcome{Pair: PairOf(owed.Series), From: ended})
	}
	f.Record = f.paying(f.next(), payment)
}

func crowd(t *testing.T, feeder string, raised bool) *fleet {
	t.Helper()
	f := &fleet{Record: &Record{Rule: Rule{IDs: declared.IDsUnique}}}
	if raised {
		f.raise()
	}
	var pairs []string
	for meter := range 12_000 {
		pairs = append(pairs, pairOf(feeder, 2*meter))
	}
	if f.take(crowdEnded, pairs...); f.rowOf(pairOf(feeder, stranger)) == nil {
		t.Fatal("no merged row covers the stranger")
	}
	return f
}

func TestAMeterDoesNotInheritItsNeighboursTime(t *testing.T) {
	f, pair := crowd(t, "", true), pairOf("", stranger)
	before := f.at
	f.take(2*crowdEnded, pair)
	if needs := f.Needs(pollOf(2*crowdEnded-1, pair)); needs.Registered == 0 || needs.Registered > before {
		t.Errorf("a correction needs %+v, and one that was registered at %d should do", needs, before)
	}
	if needs := f.Needs(pollOf(2*crowdEnded, pair)); needs.Registered != 0 {
		t.Errorf("a new reading needs %+v", needs)
	}
}

func TestARestoredMeterDoesNotInheritItsNeighboursTurn(t *testing.T) {
	f, pair := crowd(t, "7", true), pairOf("7", stranger)
	if f.Joining(f.next(), []string{pair}).Needs(pollOf(crowdEnded, pair)).Registered == 0 {
		t.Error("its next write need not take the turn")
	}
}

func TestAMergedRowHidesNoDelete(t *testing.T) {
	f, pair := &fleet{Record: new(Record)}, pairOf("", stranger)
	f.raise()
	f.take(crowdEnded, pairOf("", stranger-1), pairOf("", stranger+1))
	deleted, selection := f.next(), keys.All(keys.Under(pair))
	f.Record = f.Removing(deleted, []keys.Selection{selection}, false)
	f.Rows = Room{}.fit(f.Rows, f.at)
	if moved := f.yielding(f.next(), []keys.Span{selection.Span}, noOnsets).Moved(&selection); moved < deleted {
		t.Errorf("a query is told of entry %d, and not of the delete at %d", moved, deleted)
	}
}

func TestAWritesOwnYieldsDoNotTurnItBack(t *testing.T) {
	for _, raised := range []bool{true, false} {
		f := crowd(t, "7", raised)
		f.raise()
		if err := moveCrowds(t, f); err != nil {
			t.Error(err)
		}
	}
}

func moveCrowds(t *testing.T, f *fleet) error {
	for round := range 8 {
		var yields keys.Spans
		var pairs []string
		for i := range 5000 {
			meter := i*8 + round
			yields, pairs = append(yields, keys.Under(pairOf(fmt.Sprint(i%9), meter))), append(pairs, pairOf(fmt.Sprint((i+1)%9), meter))
		}
		slices.Sort(pairs)
		registered := f.at
		f.Record = f.yielding(f.next(), yields.Disjoint(), noOnsets)
		if needs := f.Needs(pollOf(crowdEnded, pairs...)); needs.Registered > registered {
			return fmt.Errorf("write %d was registered at %d, and needs %+v", round, registered, needs)
		}
		if f.take(crowdEnded, pairs...); bytesOf(f.Rows) > f.room().Rows+f.room().Yields+f.room().Unpaid {
			t.Fatalf("the rows take %d bytes", bytesOf(f.Rows))
		}
	}
	return nil
}

func TestVersion4ReplaysAsItDidAndVersion5EndsItsFalseTurns(t *testing.T) {
	for feeder, join := range map[string]func(f *fleet, pair string){
		"":  func(f *fleet, pair string) { f.take(2*crowdEnded, pair) },
		"7": func(f *fleet, pair string) { f.Record = f.Joining(f.next(), []string{pair}) },
	} {
		f, pair := crowd(t, feeder, false), pairOf(feeder, stranger)
		join(f, pair)
		if needs := f.Needs(pollOf(crowdEnded, pair)); needs.Registered != 0 {
			t.Errorf("feeder %q: an old entry's verdict has changed: %+v", feeder, needs)
		}
		f.raise()
		for _, poll := range []batch.Batch{pollOf(crowdEnded, pair), pollOf(2*crowdEnded-1, pair)} {
			if needs := f.Needs(poll); needs.Registered != f.at {
				t.Errorf("feeder %q keeps a turn that it never took: %+v", feeder, needs)
			}
		}
	}
}

// The stranger's named feeder has the reading, and outranks the empty one. Only a look-up would bring the correction there.
func TestAMergedRowHidesNoCorrection(t *testing.T) {
	for _, raised := range []bool{true, false} {
		f, pair := crowd(t, "", raised), pairOf("", stranger)
		f.take(2*crowdEnded, pair)
		if f.raise(); f.Needs(pollOf(2*crowdEnded-1, pair)).Registered == 0 {
			t.Errorf("a correction of a reading that a named feeder holds is saved with no look-up; raised beforehand: %t", raised)
		}
	}
}
