package execute

import (
	"strings"
	"testing"

	"meterline/internal/sql/algebra"
)

func TestAPlanIsNoLargerThanItsStatementAllows(t *testing.T) {
	const uses = 30_000
	r := newRun(t.Context(), nil)
	q := r.analyzed(t, "select count(*) from (select "+strings.Repeat("value+", 62)+"value d, meter from readings) s where greatest(length(meter)"+strings.Repeat(",d", uses)+") > 0")
	terms := 0
	for _, step := range r.prepare(q).Steps {
		step.Map(func(e *algebra.Expr) *algebra.Expr {
			terms += e.Size()
			return e
		})
	}
	if terms < uses || terms > 2*uses {
		t.Errorf("the plan has %d terms", terms)
	}
}
