package read

import (
	"slices"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A query in key order has read the whole empty feeder before it asks for another, so a reading that moves meanwhile can only come twice.
// It therefore remembers the times that it has given with no feeder. A named feeder's point at one of those was written during the query, and is left out.
// Last readings and summaries need a mender for that. Without one, a summary is sure unless a series has the same bucket both ways.

// given is the times of the empty feeder's points or buckets in an answer so far.
type given struct {
	Seen
	// unsure means that a reading may have come twice, if any has moved.
	unsure   bool
	rowTimes []int64
}

// newGiven returns nil for a request whose answer it could not vouch for.
func newGiven(request *Request) *given {
	if spec := request.Digest; request.Looked != nil || spec != nil && spec.Kind != digest.Summaries && !request.mends() {
		return nil
	}
	return new(given)
}

// sure reports whether the answer so far has no reading twice.
func (g *given) sure(q *Query) bool {
	// Beside a gap a copy may be one that was replaced before the query began.
	return g != nil && !g.unsure && !g.full && !q.Draining && len(q.gaps) == 0 && q.IDRule.Joins()
}

func withoutFeeder(series []byte) []byte { return series[len(keys.FirstID(series)):] }

// pass takes the next run of the query's points, and reports whether any is left.
func (g *given) pass(q *Query, series []byte, run *Columns) bool {
	if !g.sure(q) {
		return true
	}
	if run.Feeder == "" {
		g.Add(withoutFeeder(series), run.Times)
		return true
	}
	g.LeaveOut(withoutFeeder(series), run)
	return len(run.Times) > 0
}

// Sieve is for a caller whose steps only filter readings, and who has yet to give any. It must pass all its rows through the result,
// in order, which reports whether any are left. That spares the query ErrMoved as it does one of points.
func (q *Query) Sieve() func(*Columns) bool {
	if watched, _ := q.Watched(); !watched || q.done || q.given != nil || digest.KindOf(q.digest) != digest.Stepped {
		return nil
	}
	q.given = new(given)
	var series []byte
	return func(run *Columns) bool {
		// The last rows come after the query has gone without its second look.
		q.given.unbounded, series = q.done, keys.AppendSeries(series[:0], run.Feeder, run.Meter, run.Channel)
		return q.given.pass(q, series, run)
	}
}

// within returns the first and last time that has been given of a series' meter and channel, with from <= time < to.
func (g *given) within(q *Query, series []byte, from, to int64) (first, last int64, found bool) {
	if !g.sure(q) {
		return 0, 0, false
	}
	return g.Within(withoutFeeder(series), from, to)
}

// passRows is pass for a summary that has no mender.
func (g *given) passRows(q *Query, part *Part) {
	if !g.sure(q) || q.mender != nil || len(part.Rows) == 0 {
		return
	}
	g.rowTimes = g.rowTimes[:0]
	for i := range part.Rows {
		g.rowTimes = append(g.rowTimes, part.Rows[i].Start)
	}
	if part.Feeder == "" {
		g.Add(withoutFeeder(q.all.series), g.rowTimes)
		return
	}
	g.each(withoutFeeder(q.all.series), g.rowTimes[0], g.rowTimes[len(g.rowTimes)-1], func(earlier []int64) {
		for _, at := range g.rowTimes {
			_, repeats := slices.BinarySearch(earlier, at)
			g.unsure = g.unsure || repeats
		}
	})
}
