package record

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"meterline/client"
	"meterline/internal/lab/check/history"
)

// caller is a way to reach the cluster. It fills in what came back, and returns any error too.
type caller interface {
	write(ctx context.Context, w *history.Write) error
	read(ctx context.Context, r *history.Read) error
	delete(ctx context.Context, e *history.Erasure) error
}

// native calls through the Go client.
type native struct {
	client *client.Client
	// stall is a wait after an answer's first run, so that splits and faults fall inside scans.
	stall time.Duration
}

func (n native) write(ctx context.Context, w *history.Write) error {
	var points []client.Point
	for _, run := range w.Runs {
		for i, t := range run.Times {
			points = append(points, client.Point{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel, Time: t, Value: run.Values[i]})
		}
	}
	err := n.client.Write(ctx, points)
	_, w.TooOld = errors.AsType[*client.ExpiredError](err)
	// An earlier attempt may have saved the points just before they expired.
	if w.Outcome = outcomeOf(err); w.TooOld {
		w.Outcome = history.Unknown
	}
	return err
}

func (n native) read(ctx context.Context, r *history.Read) error {
	if r.Query.Every > 0 {
		return n.summarize(ctx, r)
	}
	rows := n.client.Query(ctx, clientQuery(r.Query))
	defer rows.Close()
	for rows.Next() {
		c := rows.Columns()
		series := history.Series{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel}
		r.Runs = append(r.Runs, history.Run{Series: series, Times: slices.Clone(c.Times), Values: slices.Clone(c.Values)})
		if len(r.Runs) == 1 {
			time.Sleep(n.stall)
		}
	}
	err := rows.Err()
	r.Followed = rows.Explain().Followed
	if partial, ok := errors.AsType[*client.PartialError](err); ok {
		markPartial(r, partial.Missing)
	} else if err == nil {
		r.Outcome = history.Complete
	}
	return err
}

func (n native) summarize(ctx context.Context, r *history.Read) error {
	rows := n.client.Summarize(ctx, client.SummaryQuery{
		Query: clientQuery(r.Query), Every: r.Query.Every, Total: r.Query.Total, ByFeeder: r.Query.ByFeeder, Increase: r.Query.Increase,
	})
	defer rows.Close()
	for first := true; rows.Next(); first = false {
		run := rows.Run()
		series := history.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}
		for _, s := range run.Summaries {
			if r.Query.Integrates() {
				s.First, s.Last = 0, 0 // They are NaN, which JSON cannot show.
			}
			if math.IsNaN(s.Covered) {
				s.Covered = 0
			}
			r.Summaries = append(r.Summaries, history.Summary{
				Series: series, Time: s.Time, Count: s.Count, Estimated: s.Estimated,
				Min: s.Min, Max: s.Max, Sum: s.Sum, First: s.First, Last: s.Last, Covered: s.Covered,
			})
		}
		if first {
			time.Sleep(n.stall)
		}
	}
	if rows.Err() == nil {
		r.Outcome = history.Complete
	}
	return rows.Err()
}

func markPartial(r *history.Read, gaps []client.Gap) {
	r.Outcome = history.Partial
	for _, gap := range gaps {
		r.Gaps = append(r.Gaps, history.Interval{From: gap.From, To: gap.To})
	}
}

func clientQuery(q history.Query) client.Query {
	out := client.Query{All: q.All, Meters: q.Meters, Partial: q.AllowPartial, Latest: q.Latest}
	if q.FirstFeeder != "" {
		out.Feeders = []client.FeederSpan{{First: q.FirstFeeder, Last: q.LastFeeder}}
	}
	if q.Channel != "" {
		out.Channels = []string{q.Channel}
	}
	if q.From != math.MinInt64 {
		out.From = time.Unix(0, q.From)
	}
	if q.To != math.MaxInt64 {
		out.To = time.Unix(0, q.To)
	}
	return out
}
