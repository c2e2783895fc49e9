package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/points/plan"
)

// MaxBuckets bounds the buckets in a window that has a start and an end.
const MaxBuckets = query.MaxBuckets

// SummaryQuery describes a Query's points a bucket at a time. Buckets without
// points are left out. With Meters, a bucket in which a meter changed feeder is
// still one summary, which comes under the feeder of its last reading, unless ids are IDsPerFeeder.
type SummaryQuery struct {
	Query
	// Every is the length of a bucket, in whole seconds. Multiples of 24 hours are
	// calendar days, and multiples of a week begin on Monday. Set it or Months.
	Every  time.Duration
	Months int
	// Zone is the clock that buckets follow. Nil means UTC.
	Zone *time.Location
	// Total gives one summary for each channel and bucket, sorted so, with no feeder or
	// meter. A reading holds until its series' next one, if that comes within 2.5 usual intervals, and otherwise for one.
	// Sum is the mean load over the bucket, and Count is how many meters reported. Min, Max
	// and Mean are of the meters while they held. First and Last are NaN.
	Total bool
	// ByFeeder gives each feeder's Total, sorted by feeder, channel and time. It cannot go with Meters.
	ByFeeder bool
	// By gives a Total for each set of values of some attributes, sorted by those before the channel. It can go with ByFeeder.
	// A meter counts towards the values that it had at each time.
	By []string
	// Increase treats each series as a register, and gives its growth in each bucket as Sum.
	// A total adds up the meters' growth. Count is as in a total, but a bucket that lies
	// wholly between two readings, or has a step that is in doubt, does not count the meter.
	Increase bool
}

// Validate returns the ErrInvalid that running the query would, if any. Only running it counts the buckets up to an open end.
func (q SummaryQuery) Validate() error { return cmp.Or(q.refusal(), query.Check(q.plan())) }

// refusal returns what is wrong that its plan would not show.
func (q *SummaryQuery) refusal() error {
	if q.Latest {
		return fmt.Errorf("%w: the latest readings cannot be summarized", ErrInvalid)
	}
	return q.checkTimes()
}

// AddsMeters reports whether it is any kind of total.
func (q *SummaryQuery) AddsMeters() bool { return q.Total || q.ByFeeder || len(q.By) > 0 }

func (q *SummaryQuery) plan() *plan.Plan {
	p := &plan.Plan{Select: q.selection(), Source: plan.Summaries, Bucket: plan.Bucket{Every: q.Every, Months: q.Months, Zone: q.Zone}, Per: plan.PerMeter}
	p.Where, p.By, p.RefusesPatterns = q.Where, q.By, true
	if q.ByFeeder {
		p.Source, p.Per = plan.Loads, plan.PerFeeder
	} else if q.AddsMeters() {
		p.Source, p.Per = plan.Loads, plan.PerSelection
	}
	if q.Increase {
		p.Source = plan.Increases
	}
	return p
}

// Summary describes the points of one bucket that lie in the query's window.
// Except in a total, a NaN among them makes Min, Max and Sum NaN.
type Summary struct {
	// Time is when the bucket begins, in nanoseconds since 1970.
	Time  int64
	Count int64
	// Sum's last bits can depend on how the points are stored. It is within
	// Count * 2^-52 * (the sum of the values' sizes) of the true sum.
	Min, Max, Sum, First, Last float64
	// Held, in a total, is how many meters had a reading that held, on average over the bucket.
	Held float64
	// Estimated is how many of the summary's meters have a figure that rests on a guess.
	Estimated int64
	// Covered, in a total or an increase, is the share of the bucket that readings span, from 0 to 1. For several
	// meters it is the mean over those that have any of it.
	Covered float64
}

// Mean returns Sum over Count, or in a total over Held.
func (s Summary) Mean() float64 {
	if weight := cmp.Or(s.Held, float64(s.Count)); weight != 0 {
		return s.Sum / weight
	}
	return math.NaN() // that of a division has bits which CSV would spell out
}

// SummaryRun is consecutive summaries of one series, of which there is at least one.
type SummaryRun struct {
	Feeder, Meter, Channel string
	Summaries              []Summary
	// Attributes are the values of the query's By. An empty one is none.
	Attributes []string
}

// Summaries streams the answer to a SummaryQuery, and is for one goroutine at a time.
type Summaries struct {
	rows *Answer
	run  SummaryRun
}

// Summarize starts a query that the keepers reduce to summaries. It makes the
// promises that Query does. Close the answer, or read it to the end.
func (c *Client) Summarize(ctx context.Context, q SummaryQuery) *Summaries {
	return &Summaries{rows: c.runUnless(ctx, q.refusal(), q.plan())}
}

// Next moves to the next run. After it returns false, check Err.
func (s *Summaries) Next() bool {
	if !s.rows.Next() {
		return false
	}
	d := s.rows.Digested()
	s.run = SummaryRun{d.Feeder, d.Meter, d.Channel, slices.Grow(s.run.Summaries[:0], len(d.Rows)), d.Attributes}
	for i := range d.Rows {
		r := &d.Rows[i]
		s.run.Summaries = append(s.run.Summaries, Summary{r.Start, int64(r.Count), plainNaN(r.Min), plainNaN(r.Max), plainNaN(r.Sum), r.First, r.Last, 0, 0, 0})
		if r.Estimated {
			s.run.Summaries[i].Estimated = 1
		}
	}
	for _, l := range d.Loads {
		s.run.Summaries = append(s.run.Summaries, Summary{l.Start, int64(l.Count), l.Min, l.Max, l.Sum, math.NaN(), math.NaN(), l.Held, int64(l.Estimated), l.Covered()})
	}
	return true
}

// plainNaN drops the bits that arithmetic has left in a NaN, which CSV would print.
func plainNaN(figure float64) float64 {
	if math.IsNaN(figure) {
		return math.NaN()
	}
	return figure
}

// Run returns the current run. Its slice is valid until Next; its strings may be kept.
func (s *Summaries) Run() *SummaryRun { return &s.run }

// Err is as for Rows. A partial answer describes just the points that could be
// read, so a total, or a bucket next to a gap, may be short of some.
func (s *Summaries) Err() error { return s.rows.Err() }

// Close ends the query early. It may be repeated, and is not an error.
func (s *Summaries) Close() { s.rows.Close() }

// Explain says what the query has done so far. It counts summaries as points.
func (s *Summaries) Explain() Explanation { return s.rows.Explain() }

// Count returns how many points a query would give. The keepers do the counting.
func (c *Client) Count(ctx context.Context, q Query) (points int64, err error) {
	if err := (&SummaryQuery{Query: q}).refusal(); err != nil {
		return 0, err
	} else if err := q.refuseWhere("a count"); err != nil {
		return 0, err
	}
	return query.Count(ctx, c.remote, q.selection())
}
