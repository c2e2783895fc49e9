package execute

import (
	"context"
	"testing"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/plan"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// overtaken has rows without end, and fails its closing check.
type overtaken struct{ err error }

func (*overtaken) Next() bool                 { return true }
func (*overtaken) Rows() *plan.Rows           { return &plan.Rows{Times: []int64{0}} }
func (a *overtaken) Err() error               { return a.err }
func (*overtaken) Explain() query.Explanation { return query.Explanation{} }
func (a *overtaken) End()                     { a.err = read.ErrMoved }
func (*overtaken) Shared() *digest.SeriesSet  { return nil }
func (*overtaken) Close()                     {}

func TestAStepThatWantsNoMoreRowsStillHasThemChecked(t *testing.T) {
	r := &Run{Context: t.Context(), Env: &value.Env{Budget: budget.New(t.Context())}, Engine: Engine{Run: func(context.Context, *plan.Plan) Answer { return new(overtaken) }}}
	failure := sqlerr.Try(func() {
		for range r.remote(new(plan.Plan), demand{}).batches {
			break
		}
	})
	if failure == nil || failure.Code != sqlerr.Unavailable {
		t.Errorf("the statement ends with %v", failure)
	}
}
