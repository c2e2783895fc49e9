package query

import (
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// Answer streams the rows of a plan, and is for one goroutine at a time.
type Answer struct {
	plan   *plan.Plan
	run    run
	source source
	rows   plan.Rows
	// given counts the rows so far.
	given        int64
	began, ended time.Duration
	closed       bool
	// attributed is set if the plan has attributes. Then summand is for the totals that go into it, and label for those of feeders.
	attributed *attributed
	summand    bool
	label      func(*run, *read.Request) error
}

// Next moves to the next rows. After it returns false, check Err.
func (a *Answer) Next() bool {
	if a.closed {
		return false
	}
	rows, more := a.advance()
	if a.source.undeclared && a.source.err == nil {
		if a.source.undeclared = false; a.redeclare() {
			rows, more = a.advance()
		}
	}
	if a.given == 0 {
		a.run.leave() // the rest goes at its reader's pace
	}
	if a.given += int64(rows); !more {
		if a.given == 0 {
			a.source.doubtEmptiness()
		}
		a.Close()
	}
	return more
}

func (a *Answer) advance() (rows int, more bool) {
	switch s := &a.source; {
	case a.attributed != nil && a.attributed.rows != nil:
		more = a.attributed.rows.next()
		return s.size(), more
	case s.steps == nil && s.next():
		return s.size(), true
	case s.steps != nil && s.steps.next():
		return len(a.Rows().Times), true
	}
	return 0, false
}

// Rows returns the current rows. Their slices are valid until Next or Close; their strings may be kept.
func (a *Answer) Rows() *plan.Rows {
	switch s := &a.source; {
	case a.closed || s.err != nil || s.reads == 0:
	case s.steps != nil:
		return s.steps.merger.Rows()
	case a.plan.Source <= plan.Latest:
		c := s.columns()
		a.rows.SetReadings(keys.Series{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel}, c.Times, c.Values)
	default:
		d := s.digested()
		a.rows.SetBuckets(d.Series, d.Rows, d.Loads)
		a.rows.Attributes = d.Attributes
	}
	return &a.rows
}

// Shared has the starts of the keys of all meters that are on several of the feeders of a plan that NamesShared, or else all. It is final once Next has returned true.
func (a *Answer) Shared() *digest.SeriesSet {
	if relied := a.source.relied; relied != nil && !relied.crowded {
		return &relied.SeriesSet
	}
	return &digest.SeriesSet{All: true}
}

// Columns is Rows for readings that take no further step. It costs nothing.
func (a *Answer) Columns() *read.Columns { return a.source.columns() }

// Digested is Columns for the other sources.
func (a *Answer) Digested() *read.Digested { return a.source.digested() }

// Err is nil if Next has returned false because the answer was complete. If Partial was asked for, a *PartialError
// means that it is of all the points that were available. Any other error means that it was cut short.
func (a *Answer) Err() error { return outcomeOf(a.source.err, a.source.gaps) }

// Ahead reports whether last readings until now have left out any that is dated later. It is final once Next has returned false.
func (a *Answer) Ahead() bool { return a.source.ahead || a.source.rows != nil && a.source.rows.Ahead() }

// Drain receives the rest of the answer, drops it, and returns Err. It may leave blocks undecoded.
func (a *Answer) Drain() error {
	if s := &a.source; s.rows != nil && s.streaming {
		s.rows.Query.Drain()
	}
	for a.Next() {
	}
	return a.Err()
}

// End is Close for a reader who has all the rows that it wants. It makes the checks that end an answer, so Err then says whether those rows stand.
func (a *Answer) End() {
	if !a.closed {
		a.source.conclude()
		a.attributed.conclude()
	}
	a.Close()
}

// Close ends the query early. It may be repeated, and is not an error.
func (a *Answer) Close() {
	if !a.closed {
		if a.attributed != nil {
			_ = a.attributed.rows.close() // closing is no error
		}
		a.source.stop(nil)
		a.run.leave()
		a.closed, a.ended, a.rows = true, a.run.host.Now(), plan.Rows{}
	}
}

// Explain says what the query has done so far, in all of its reads. It counts rows as points.
func (a *Answer) Explain() Explanation {
	e := a.run.explain()
	if e.Points, e.Elapsed = a.given, a.ended-a.began; !a.closed {
		e.Elapsed = a.run.host.Now() - a.began
	}
	return e
}
