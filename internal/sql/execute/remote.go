package execute

import (
	"errors"
	"slices"

	"meterline/internal/base/admission"
	"meterline/internal/caller/route"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// An answer of more than fewRows may have readAheadBytes of frames on their way. A total holds up to totalBytes.
const fewRows, readAheadBytes, totalBytes = 32 << 10, 8 << 20, 64 << 20

func (r *Run) remote(p *plan.Plan) rows {
	return func(yield func(row) bool) {
		if p.Source.Figures() > 1 && !r.totalled {
			r.totalled = true
			r.Env.Budget.Charge(totalBytes)
		}
		answer := r.Engine(r.Context, p)
		defer func() {
			r.read.Add(answer.Explain())
			answer.Close()
		}()
		var out row
		for nullable := len(p.Groups) > 0 || p.Source.Figures() > 1; answer.Next(); {
			batch := answer.Rows()
			out = append(out[:0], value.OfText(batch.Feeder), value.OfText(batch.Meter), value.OfText(batch.Channel))
			out = append(out, make(row, 1+len(batch.Figures))...)
			for i, nanoseconds := range batch.Times {
				out[algebra.TimeColumn].Int = value.FloorDiv(nanoseconds, 1000)
				for f, column := range batch.Figures {
					if out[algebra.FirstFigure+f] = value.OfFloat(column[i]); nullable && plan.IsNull(column[i]) {
						out[algebra.FirstFigure+f] = value.Null
					}
				}
				if r.received++; r.received == fewRows {
					r.Env.Budget.Charge(readAheadBytes)
				}
				if r.tick(); !yield(out) {
					r.endEarly(answer)
					return
				}
			}
		}
		r.checkWhole(answer)
	}
}

// limitedSource tells the cluster how many rows are enough, if they go straight to a LIMIT.
func limitedSource(q *algebra.Query) algebra.Source {
	remote, isRemote := q.Source.(algebra.Remote)
	at := slices.IndexFunc(q.Steps, func(step algebra.Step) bool { _, projects := step.(algebra.Project); return !projects })
	if !isRemote || at < 0 {
		return q.Source
	}
	if reach, limited := algebra.Reach(q.Steps[at:]); limited {
		remote.Plan = new(*remote.Plan)
		remote.Plan.Enough = reach
	}
	return remote
}

// endEarly is for a LIMIT or an EXISTS that wants no more rows. Those that it has had must still be vouched for, unless the statement has been given up.
func (r *Run) endEarly(answer Answer) {
	if r.Context.Err() == nil {
		answer.End()
		r.checkWhole(answer)
	}
}

func (r *Run) checkWhole(answer Answer) {
	if err := answer.Err(); errors.Is(err, route.ErrInvalid) {
		panic(sqlerr.From(sqlerr.PastLimit, err))
	} else if errors.Is(err, plan.ErrOutOfRange) {
		panic(sqlerr.From(sqlerr.OutOfRange, err))
	} else if errors.Is(err, admission.ErrBusy) {
		panic(sqlerr.From(sqlerr.Busy, err))
	} else if err != nil {
		r.Env.Budget.Check()
		panic(sqlerr.From(sqlerr.Unavailable, err))
	}
}
