package plan

import (
	"bytes"
	"cmp"
	"slices"
)

// Rank is where a row stands in a Top.
type Rank struct {
	By     float64
	Series []byte
	Time   int64
}

// rankedBytes is about what a row takes beside its key and figures.
const rankedBytes = 128

// ranking keeps the rows that may be among the top.
type ranking struct {
	Top
	arithmetic *arithmetic
	rows       []ranked
	// bar, if set, is a row that K-1 others beat. It is replaced, and never changed.
	bar *Rank
	// trimmed is how many rows the last trim left.
	trimmed, bytes int
}

type ranked struct {
	Rank
	figures []float64
	// sent says that an earlier frame has had it.
	sent bool
}

// compareBy is negative if a ranks higher.
func (t *Top) compareBy(a, b float64) int {
	switch nullA, nullB := IsNull(a), IsNull(b); {
	case nullA != nullB && nullA == t.NullsFirst:
		return -1
	case nullA != nullB:
		return 1
	case t.Least:
		return Compare(a, b)
	}
	return Compare(b, a)
}

func (t *Top) compare(a, b *Rank) int {
	if order := t.compareBy(a.By, b.By); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.Series, b.Series), cmp.Compare(a.Time, b.Time))
}

// rulesOut reports whether no row with some figure to rank by can be among the top.
func (r *ranking) rulesOut(by float64) bool { return r.bar != nil && r.compareBy(by, r.bar.By) > 0 }

func (r *ranking) admits(rank *Rank) bool {
	return !r.rulesOut(rank.By) && (r.bar == nil || r.Ties || r.compare(rank, r.bar) <= 0)
}

func (r *ranking) offer(series []byte, time int64, figures []float64) {
	by := r.By.eval(figures, r.arithmetic)
	if !r.admits(&Rank{by, series, time}) {
		return
	}
	row := ranked{Rank: Rank{by, slices.Clone(series), time}, figures: make([]float64, len(figures))}
	copy(row.figures, figures)
	if r.rows, r.bytes = append(r.rows, row), r.bytes+row.size(); len(r.rows) >= 2*max(r.K, r.trimmed) {
		r.trim()
	}
}

func (r *ranked) size() int {
	if r.sent {
		return 0 // or it would end every later frame early
	}
	return rankedBytes + len(r.Series) + 8*len(r.figures)
}

// trim sorts the rows, and leaves only the top.
func (r *ranking) trim() {
	if len(r.rows) == r.trimmed {
		return
	}
	slices.SortFunc(r.rows, func(a, b ranked) int { return r.compare(&a.Rank, &b.Rank) })
	if len(r.rows) >= r.K {
		r.bar = new(r.rows[r.K-1].Rank)
	}
	r.rows = slices.DeleteFunc(r.rows, func(row ranked) bool { return !r.admits(&row.Rank) })
	r.trimmed, r.bytes = len(r.rows), 0
	for i := range r.rows {
		r.bytes += r.rows[i].size()
	}
}

// appendUnsent appends the entries of the top rows, in order, less those that it has appended before.
func (r *ranking) appendUnsent(out []byte) []byte {
	r.trim()
	for i := range r.rows {
		if row := &r.rows[i]; !row.sent {
			out, row.sent = appendRows(out, row.Series, []int64{row.Time}, row.figures), true
		}
	}
	// Ties beyond K cannot raise the bar.
	r.rows = r.rows[:min(len(r.rows), r.K)]
	r.trimmed, r.bytes = len(r.rows), 0
	return out
}
