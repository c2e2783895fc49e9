package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/ctxtime"
)

// ask sends a query that was due at the given time, stops the clock, and then checks the answer.
func (r *run) ask(ctx context.Context, q workload.Query, due time.Time, check bool) report.Outcome {
	var o report.Outcome
	var err error
	if check {
		answer := r.checker.Gather(q)
		defer answer.Release()
		err = r.store.reader.Query(ctx, q, answer)
		o = report.Outcome{Wait: time.Since(due), Points: answer.Points(), Wrong: errors.Is(err, target.ErrGarbled)}
		if err == nil {
			err = answer.Check()
			o.Wrong = err != nil
		}
	} else {
		var points target.Count
		err = r.store.reader.Query(ctx, q, &points)
		o = report.Outcome{Wait: time.Since(due), Points: int64(points), Wrong: errors.Is(err, target.ErrGarbled), Unchecked: true}
	}
	if err != nil {
		o.Err = fmt.Errorf("%v: %w", q, err)
	}
	return o
}

// askSums is ask for a total or an increase.
func (r *run) askSums(ctx context.Context, q workload.Query, how workload.Reduction, due time.Time, check bool) report.Outcome {
	began := sinceLaunch()
	figures, err := r.store.reader.(target.Reducer).Figures(ctx, q, how)
	o := report.Outcome{Wait: time.Since(due), Points: int64(len(figures.Main)), Wrong: errors.Is(err, target.ErrGarbled), Unchecked: !check}
	if err == nil && check {
		err = r.checker.CheckLiveSums(q, how, began, figures)
		o.Wrong = err != nil
	}
	if err != nil {
		o.Err = fmt.Errorf("%v: %w", q, err)
	}
	return o
}

// query runs and records one timed query, and reports whether it was served.
func (r *run) query(ctx context.Context, period *report.Period, due time.Duration, kind *workload.Kind, q workload.Query) bool {
	ctx, cancel := context.WithTimeout(ctx, r.config.Timeout)
	defer cancel()
	// Only answers about a feeder's live readings are costly to check.
	check := !q.ByFeeder || kind.Window == 0 || rand.Float64() < r.config.CheckShare
	var o report.Outcome
	if kind.How == workload.Raw {
		o = r.ask(ctx, q, r.start.Add(due), check)
	} else {
		o = r.askSums(ctx, q, kind.How, r.start.Add(due), check)
	}
	o.Period, o.Kind, o.Due = period, kind.Name, due
	r.recorder.Record(o)
	return o.Err == nil
}

// sender is the memory for making and sending one batch.
type sender struct {
	emitter workload.Emitter
	batch   target.Batch
}

// newSender returns an empty sender, which goes back into r.senders after use.
func (r *run) newSender() *sender {
	if s, ok := r.senders.Get().(*sender); ok {
		s.batch.Reset()
		return s
	}
	return &sender{workload.Emitter{Dataset: r.dataset}, r.store.writer.NewBatch()}
}

// write sends and records one batch of a feed. Without Resend, a batch that fails is not sent
// again, so the checker sees whether the store was right about its fate.
func (r *run) write(ctx context.Context, period *report.Period, due time.Duration, feed *workload.Feed, batch int) {
	s := r.newSender()
	defer r.senders.Put(s)
	o := report.Outcome{Period: period, Kind: "write", Write: true, Points: int64(feed.Fill(&s.emitter, s.batch, batch))}
	if feed == r.backlog {
		o.Kind = "write-backlog"
	}
	send := func(due time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, r.config.Timeout)
		defer cancel()
		o.Err = s.batch.Send(ctx)
		o.Due, o.Wait = due, r.elapsed()-due
	}
	kind := o.Kind
	deliver := func(due time.Duration) (refused bool) {
		send(due)
		o.Kind, refused = kind, errors.Is(o.Err, target.ErrRefused)
		for o.Err != nil && o.Wait < r.config.Resend && ctxtime.Sleep(ctx, time.Second) == nil {
			send(due)
			o.Kind, refused = kind+"-resent", refused && errors.Is(o.Err, target.ErrRefused)
		}
		return refused
	}

	feed.Sending(batch)
	if refused := deliver(due); o.Err == nil {
		feed.Acknowledged(batch, sinceLaunch())
		r.written.Add(o.Points)
	} else if refused {
		feed.Refused(batch)
	}
	r.recorder.Record(o)
	if o.Err == nil && feed.Repeats(batch) {
		deliver(r.elapsed())
		r.recorder.Record(o)
	}
}
