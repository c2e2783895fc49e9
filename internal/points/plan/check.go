package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math"
)

// The limits of a plan's steps.
const (
	MaxSteps    = 4
	MaxMeasures = 32
	MaxTests    = 32
	MaxTerms    = 32
	MaxRanges   = 256
	MaxTop      = 10_000
)

// check takes how many figures the source's rows have.
func (s *Steps) check(figures int) error {
	switch {
	case s.Filter.Only && figures != 1:
		return errors.New("only readings can be filtered by value")
	case figures == 0 && (len(s.Groups) > 0 || s.Top.K > 0):
		return errors.New("a listing cannot be grouped or ranked")
	case len(s.Groups) > MaxSteps:
		return fmt.Errorf("rows are grouped %d times; the limit is %d", len(s.Groups), MaxSteps)
	case s.Top.K < 0 || s.Top.K > MaxTop:
		return fmt.Errorf("the top %d rows are asked for; the limit is %d", s.Top.K, MaxTop)
	}
	err := cmp.Or(s.Filter.check(), s.checkBands())
	for i := range s.Groups {
		err, figures = cmp.Or(err, s.Groups[i].Buckets.CheckAny(), s.Groups[i].check(figures)), len(s.Groups[i].Measures)
	}
	return cmp.Or(err, s.Top.By.check(figures))
}

func (g *Grouping) check(figures int) (err error) {
	if g.By > Series || len(g.Measures) == 0 || len(g.Measures) > MaxMeasures {
		return fmt.Errorf("a group is by feeder, meter or channel, and has 1 to %d measures", MaxMeasures)
	}
	for _, m := range g.Measures {
		if m.Op < Count || m.Op > Squares {
			return fmt.Errorf("measure %d is unknown", m.Op)
		}
		if m.Fraction < 0 || m.Fraction > 1 || math.IsNaN(m.Fraction) {
			return fmt.Errorf("percentile %v is not between 0 and 1", m.Fraction)
		}
		err = cmp.Or(err, m.Of.check(figures), m.Where.check())
	}
	tests := 0
	for _, clause := range g.Having {
		if tests += max(len(clause), 1); tests > MaxTests {
			return fmt.Errorf("a condition has more than %d tests", MaxTests)
		}
		for _, test := range clause {
			err = cmp.Or(err, test.Of.check(len(g.Measures)), test.In.check())
		}
	}
	return err
}

var errExpr = errors.New("an expression is malformed")

func (e Expr) check(figures int) error {
	if len(e) > MaxTerms {
		return fmt.Errorf("an expression has more than %d terms", MaxTerms)
	}
	depth := 0
	for _, term := range e {
		switch {
		case term.Kind > TermOver || term.Figure < 0 || term.Figure >= figures:
			return errExpr
		case term.Kind <= TermNumber:
			depth++
		case term.Kind != TermAbs:
			depth--
		}
		if depth < 1 {
			return errExpr
		}
	}
	if depth > 1 {
		return errExpr
	}
	return nil
}

func (v *Values) check() error {
	if len(v.Ranges) > MaxRanges {
		return fmt.Errorf("a set of values has more than %d ranges", MaxRanges)
	}
	for i, r := range v.Ranges {
		if ascends := r.Low <= r.High && (i == 0 || v.Ranges[i-1].High < r.Low); !ascends {
			return errors.New("a set's ranges are out of order")
		}
	}
	return nil
}
