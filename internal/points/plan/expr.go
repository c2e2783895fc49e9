package plan

import "math"

// nullBits is a NaN that no step computes.
const nullBits = 0x7ff8_0000_6e75_6c6c

// Null returns the figure of a measure that no row was left for.
func Null() float64 { return math.Float64frombits(nullBits) }

// IsNull reports whether a group's figure is Null. A reading is never that, whatever its bits.
func IsNull(figure float64) bool { return math.Float64bits(figure) == nullBits }

// Expr is arithmetic on a row's figures, in postfix order. It is Null if any of them is.
// A division by zero is no error, and gives what IEEE 754 says.
type Expr []Term

// Term is one step of an Expr.
type Term struct {
	Kind   TermKind
	Figure int
	Number float64
}

// TermKind says what a Term does.
type TermKind uint8

// The first two kinds give a Term's Figure or Number, and the others work on the results before them.
const (
	TermFigure TermKind = iota
	TermNumber
	TermAbs
	TermPlus
	TermMinus
	TermTimes
	TermOver
)

// Figure returns a row's figure, counting from 0.
func Figure(i int) Expr { return Expr{{Kind: TermFigure, Figure: i}} }

// Number returns a constant.
func Number(x float64) Expr { return Expr{{Kind: TermNumber, Number: x}} }

// Abs returns |e|.
func (e Expr) Abs() Expr { return e.with(nil, TermAbs) }

// Plus returns e + other.
func (e Expr) Plus(other Expr) Expr { return e.with(other, TermPlus) }

// Minus returns e - other.
func (e Expr) Minus(other Expr) Expr { return e.with(other, TermMinus) }

// Times returns e * other.
func (e Expr) Times(other Expr) Expr { return e.with(other, TermTimes) }

// Over returns e / other.
func (e Expr) Over(other Expr) Expr { return e.with(other, TermOver) }

func (e Expr) with(other Expr, kind TermKind) Expr {
	return append(append(e[:len(e):len(e)], other...), Term{Kind: kind})
}

// Eval computes a checked expression.
func (e Expr) Eval(figures []float64) float64 { return e.eval(figures, new(arithmetic)) }

func (e Expr) eval(figures []float64, by *arithmetic) float64 {
	if len(e) == 0 {
		return figures[0]
	}
	if len(e) == 1 && e[0].Kind == TermFigure {
		return figures[e[0].Figure]
	}
	stack := make([]float64, 0, 8)
	for _, term := range e {
		switch top := len(stack) - 1; term.Kind {
		case TermFigure:
			if IsNull(figures[term.Figure]) {
				return Null()
			}
			stack = append(stack, figures[term.Figure])
		case TermNumber:
			stack = append(stack, term.Number)
		case TermAbs:
			stack[top] = math.Abs(stack[top])
		default:
			stack[top-1], stack = by.apply(term.Kind, stack[top-1], stack[top]), stack[:top]
		}
	}
	return NotNull(stack[0])
}

// arithmetic is IEEE 754's, and notes what PostgreSQL's would fail at.
type arithmetic struct {
	// outOfRange says that a result was infinite or zero only for lack of digits.
	outOfRange bool
}

func (by *arithmetic) apply(k TermKind, a, b float64) float64 {
	x := k.apply(a, b)
	if (math.IsInf(x, 0) || x == 0 && k >= TermTimes) && a != 0 && b != 0 && !math.IsInf(a, 0) && !math.IsInf(b, 0) {
		by.outOfRange = true
	}
	return x
}

func (k TermKind) apply(a, b float64) float64 {
	switch k {
	case TermPlus:
		return a + b
	case TermMinus:
		return a - b
	case TermTimes:
		return a * b
	}
	return a / b
}

// NotNull returns a number as a figure, which it is unless it is a NaN with the bits of Null.
func NotNull(x float64) float64 {
	if math.IsNaN(x) {
		return math.NaN()
	}
	return x
}

// Condition holds if each of its clauses does, and so if it has none.
type Condition []Clause

// Clause holds if any of its tests does.
type Clause []Test

// Test holds if an expression is in a set, and is not Null.
type Test struct {
	Of Expr
	In Values
}

// Holds reports whether a row passes a checked condition.
func (c Condition) Holds(figures []float64) bool { return c.holds(figures, new(arithmetic)) }

func (c Condition) holds(figures []float64, by *arithmetic) bool {
clauses:
	for _, clause := range c {
		for i := range clause {
			if x := clause[i].Of.eval(figures, by); !IsNull(x) && clause[i].In.Has(x) {
				continue clauses
			}
		}
		return false
	}
	return true
}
