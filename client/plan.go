package client

import (
	"context"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/plan/naive"
)

// Answer streams the rows of a plan, and is for one goroutine at a time.
type Answer struct {
	rest  []naive.Row
	rows  plan.Rows
	spent Explanation
	err   error
}

// Run starts a plan. It is for this module's SQL, and no part of the public interface.
// For now it reads the whole source, and takes the steps here.
func (c *Client) Run(ctx context.Context, p *plan.Plan) *Answer {
	a := &Answer{err: invalid(p.CheckSteps())}
	if a.err != nil {
		return a
	}
	s := p.Select
	q := Query{Meters: s.Meters, Feeders: s.Feeders, All: s.All, Channels: s.Channels, TrustTimes: true, Latest: p.Source == plan.Latest, Partial: s.Partial, apart: s.Apart}
	if s.From != keys.MinTime {
		q.From = time.Unix(0, s.From)
	}
	if q.Latest && !s.UntilNow || !q.Latest && s.To != keys.MaxTime {
		q.To = time.Unix(0, s.To)
	}
	if p.Source <= plan.Latest {
		rows := c.Query(ctx, q)
		for rows.Next() {
			r := rows.Columns()
			a.rest = naive.Append(a.rest, &plan.Rows{Series: keys.Series{Feeder: r.Feeder, Meter: r.Meter, Channel: r.Channel}, Times: r.Times, Figures: [][]float64{r.Values}})
		}
		a.spent, a.err = rows.Explain(), rows.Err()
	} else {
		total := p.Source != plan.Summaries
		rows := c.Summarize(ctx, SummaryQuery{
			Query: q, Every: p.Bucket.Every, Months: p.Bucket.Months, Zone: p.Bucket.Zone,
			Total: total && p.Per == plan.PerSelection, ByFeeder: total && p.Per == plan.PerFeeder, Increase: p.Source == plan.Increases,
		})
		for rows.Next() {
			r := rows.Run()
			for _, s := range r.Summaries {
				figures := []float64{float64(s.Count), s.Min, s.Max, s.Sum, s.First, s.Last, s.Held, float64(s.Estimated)}
				a.rest = append(a.rest, naive.Row{Series: keys.Series{Feeder: r.Feeder, Meter: r.Meter, Channel: r.Channel}, Time: s.Time, Figures: figures})
			}
		}
		a.spent, a.err = rows.Explain(), rows.Err()
	}
	a.rest = naive.Run(p, a.rest)
	return a
}

// Next moves to the next rows. After it returns false, check Err.
func (a *Answer) Next() bool {
	if len(a.rest) == 0 || a.err != nil {
		return false
	}
	row := a.rest[0]
	a.rows, a.rest = plan.Rows{Series: row.Series, Times: []int64{row.Time}}, a.rest[1:]
	for i := range row.Figures {
		a.rows.Figures = append(a.rows.Figures, row.Figures[i:i+1])
	}
	return true
}

// Rows returns the current rows. Their slices are valid until Next or Close; their strings may be kept.
func (a *Answer) Rows() *plan.Rows { return &a.rows }

// Err is as for Rows.
func (a *Answer) Err() error { return a.err }

// Close ends the query early. It may be repeated, and is not an error.
func (a *Answer) Close() { a.rest = nil }

// Explain says what the query has done so far.
func (a *Answer) Explain() Explanation { return a.spent }
