package turns

import (
	"slices"

	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// At version 4, a meter that comes to the empty feeder under a merged row inherits its neighbours' From, and a correction after that time is not looked up.
// The log must go on judging so. But its leader holds back the meter's writes until an audit has found the true time, and has logged it as a payment would.

// Audit is a Job's search for the times from which some meters of the empty feeder have no reading elsewhere.
type Audit struct {
	// Pairs are to be looked up or, if there are none, the first meters of Span. The job leaves the others in that.
	Pairs []string
	Span  keys.Span
	// Ends are what the job has found, and ascend.
	Ends []Outcome
}

// Unaudited covers the pairs whose rows a new leader cannot trust.
func (r *Record) Unaudited() keys.Span {
	rows := r.rowsIn(keys.EmptyFeeder)
	if !r.ofVersion4() || !slices.ContainsFunc(rows, func(row Row) bool { return row.merged() }) {
		return keys.Span{}
	}
	return keys.Span{Start: keys.First(rows[0].Start), End: keys.First(rows[len(rows)-1].End)}.Intersect(keys.EmptyFeeder)
}

// Inherits reports whether a pair with joined feeders would go by its neighbours' From.
func (r *Record) Inherits(pair string) bool {
	if !r.ofVersion4() || !Unnamed(pair) {
		return false
	}
	row := r.rowOf(pair)
	return row != nil && row.merged() && !row.Yielded
}

// Understated returns those outcomes whose pairs could be written before their times with no look-up.
func (r *Record) Understated(ends []Outcome) []Outcome {
	return slices.DeleteFunc(slices.Clone(ends), func(end Outcome) bool {
		row := r.rowOf(end.Pair)
		return row != nil && (row.Yielded || row.From >= end.From) || r.Rule.IDs == declared.IDsPerFeeder
	})
}

// Trusts reports whether the record spares a look-up to a point of any pair that is doubted.
func (r *Record) Trusts(points batch.Batch, doubted func(pair string) bool) (trusts bool) {
	r.eachWithRow(points, func(_ uint32, reader *batch.Reader, row *Row) {
		trusts = trusts || !row.needsYields(reader) && doubted(string(PairOf(reader.Series())))
	})
	return trusts
}
