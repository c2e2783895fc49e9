package turns

import (
	"slices"
	"sort"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// A range takes on no more debts once they add maxDebtBytes to its snapshots.
const maxDebtBytes = 1 << 20

// MaxPieceDebt bounds what one piece could add to that. Writers cut their pieces to it, since they cannot tell which will leave a debt.
const MaxPieceDebt = 1 << 20

// DebtBytes is what so many times of a series add to a debt.
func DebtBytes[T keys.Text](series T, times int) int { return len(series) + 9*times }

// MayOweTooMuch reports whether a batch has not been cut to MaxPieceDebt.
func MayOweTooMuch(points batch.Batch) bool {
	bytes := DebtBytes("", points.Len())
	for reader := points.Reader(); bytes <= MaxPieceDebt && reader.Next(); {
		bytes += DebtBytes(reader.Series(), 0)
	}
	return bytes > MaxPieceDebt
}

// Indebted reports whether the range must pay before it owes more.
func (r *Record) Indebted() bool {
	bytes := 0
	for _, debt := range r.Debts {
		for _, owed := range debt.Series {
			bytes += DebtBytes(owed.Series, len(owed.Times))
		}
	}
	return bytes >= maxDebtBytes
}

// in yields the part of the debt that a selection has.
func (d *Debt) in(selection *keys.Selection) func(func(Owed) bool) {
	return func(yield func(Owed) bool) {
		first := sort.Search(len(d.Series), func(i int) bool { return selection.Span.Start.Series <= d.Series[i].Series })
		for _, owed := range d.Series[first:] {
			if selection.Span.End.Series < owed.Series {
				return
			}
			start, end := selection.Window([]byte(owed.Series))
			from, _ := slices.BinarySearch(owed.Times, start)
			if to, _ := slices.BinarySearch(owed.Times, end); from < to && !yield(Owed{owed.Series, owed.Times[from:to]}) {
				return
			}
		}
	}
}

// Meets reports whether the debt has a point of the selection.
func (d *Debt) Meets(selection keys.Selection) bool {
	for range d.in(&selection) {
		return true
	}
	return false
}

// Owes reports whether a debt has a point of the selection.
func (r *Record) Owes(selection keys.Selection) bool {
	return slices.ContainsFunc(r.Debts, func(d Debt) bool { return d.Meets(selection) })
}

// Clear returns a selection's keys up to the first meter that a named feeder has owed for since some entry. They may be none.
func (r *Record) Clear(selection keys.Selection, since uint64) keys.Span {
	for _, d := range r.Debts {
		if d.Index > since {
			break
		}
		for owed := range d.in(new(selection)) {
			if meter := keys.First(PairOf(owed.Series)); !Unnamed(owed.Series) {
				selection.Span.End = meter
				break
			}
		}
	}
	return selection.Span
}

// DebtsIn returns the ascending indexes of the debts that have a point of the selection.
func (r *Record) DebtsIn(selection keys.Selection) (indexes []uint64) {
	for _, d := range r.Debts {
		if d.Meets(selection) {
			indexes = append(indexes, d.Index)
		}
	}
	return indexes
}

// DebtsOn returns the indexes of the debts that have a point in some spans.
func (r *Record) DebtsOn(spans []keys.Span) (indexes []uint64) {
	for _, d := range r.Debts {
		if slices.ContainsFunc(spans, func(span keys.Span) bool { return d.Meets(keys.All(span)) }) {
			indexes = append(indexes, d.Index)
		}
	}
	return slices.Compact(indexes)
}

// Unpaid returns the ascending indexes of all debts.
func (r *Record) Unpaid() (indexes []uint64) {
	for _, d := range r.Debts {
		indexes = append(indexes, d.Index)
	}
	return slices.Compact(indexes)
}

func (r *Record) paying(at whereabouts.Stamp, p *Payment) *Record {
	pairs := make([]string, len(p.Outcomes))
	for i, outcome := range p.Outcomes {
		pairs[i] = outcome.Pair
	}
	next := r.withRows(at, pairs, func(i int, row *Row) {
		// Only while the turn has stayed here can no other feeder have gained a reading.
		if stay := stayOf(row, row.Start); !stay.Times.empty() && row.Turn <= p.Began {
			row.From = p.Outcomes[i].From
			if gap, isSet := p.Outcomes[i].Gap.Get(); isSet {
				stay.Gap = gap
				row.setStay(stay)
			}
		}
		if p.Outcomes[i].Rivalled {
			row.Moved, row.MovedBefore = at, keys.MaxTime
		}
	}).edit()
	next.Debts = slices.DeleteFunc(slices.Clone(r.Debts), func(d Debt) bool { return slices.Contains(p.Debts, d.Index) })
	return next
}

// Job is work for a range's leader that takes calls to other ranges, and ends in a Change.
// It is to pay some debts or, if it has none, to survey. Any number of nodes may do it at once, or give it up anywhere.
type Job struct {
	Range cluster.RangeID
	Span  keys.Span
	Began whereabouts.Stamp
	IDs   declared.IDs
	// Amends says that ids are unique, and that every range takes turns by that. Until then another feeder's value may be the later.
	Amends bool
	// Ending says that the end of those has been announced.
	Ending bool
	Debts  []uint64
	// Owed is the range's own part of those.
	Owed       []Owed
	Unsurveyed keys.Span
	// Times are those to survey.
	Times Times
	// Upgraded and Disputed are the record's.
	Upgraded bool
	Disputed keys.Spans
}

// Owed returns the part of some debts that lies in a span.
func (r *Record) Owed(debts []uint64, span keys.Span) (owed []Owed) {
	for _, d := range r.Debts {
		if slices.Contains(debts, d.Index) {
			owed = slices.AppendSeq(owed, d.in(new(keys.All(span))))
		}
	}
	return owed
}
