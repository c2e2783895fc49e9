package execute

import (
	"math"
	"strings"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// kernel is the loop of a common function, over its first one or two arguments. It pays no heed to NULLs. It gives up at
// anything unusual, such as a NaN or an overflow, and the function itself is then called. So the rules for those are in one place.
type kernel func(out []int64, a, b *vector.Vector) (ok bool)

func bit(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

// kernelOf returns nil if a call has none.
func kernelOf(e *expr) kernel {
	if len(e.Args) == 0 {
		return nil
	}
	name, t := e.Func.Name, e.Args[0].Type
	holds, compares := builtin.Comparison(name)
	switch {
	case compares:
		return comparison(t, outcomes(holds))
	case name == builtin.Not:
		return func(out []int64, a, _ *vector.Vector) bool {
			for i, x := range a.Words[:len(out)] {
				out[i] = x ^ 1
			}
			return true
		}
	case name == builtin.CastName && e.Modifier == 0:
		return conversion(t, e.Type)
	case e.Type == value.Float8 && t.IsFloat() && len(e.Args) == 1:
		return floatFunction(name)
	case len(e.Args) == 2 && len(name) == 1 && e.Type == value.Float8 && strings.Contains("+-*/", name):
		return floatArithmetic(name[0])
	case len(e.Args) == 2 && len(name) == 1 && e.Type.IsInteger() && t.IsInteger() && strings.Contains("+-*/%", name):
		return integerArithmetic(name[0], e.Type)
	case name == "date_bin" && e.Args[0].Known() && e.Args[2].Known():
		return binning(e.Args[0].Value.Span(), e.Args[2].Value.Int)
	}
	return nil
}

// outcomes has a comparison's results for less, equal and greater, and is padded so that two bits index it.
func outcomes(holds [3]bool) [4]int64 { return [4]int64{bit(holds[0]), bit(holds[1]), bit(holds[2])} }

func compareAll[T int64 | float64](out []int64, a, b []T, results [4]int64) (ok bool) {
	a, b = a[:len(out)], b[:len(out)]
	ordered := int64(1)
	for i := range out {
		atLeast, atMost := bit(a[i] >= b[i]), bit(a[i] <= b[i])
		out[i], ordered = results[(1+atLeast-atMost)&3], ordered&(atLeast|atMost)
	}
	return ordered == 1
}

func comparison(t value.Type, results [4]int64) kernel {
	switch form := vector.FormOf(t); {
	case t.IsFloat():
		return func(out []int64, a, b *vector.Vector) bool {
			return compareAll(out, vector.Floats(a.Words), vector.Floats(b.Words), results)
		}
	case form == vector.Words:
		return func(out []int64, a, b *vector.Vector) bool { return compareAll(out, a.Words, b.Words, results) }
	case form == vector.Texts:
		return func(out []int64, a, b *vector.Vector) bool {
			for i := range out {
				out[i] = results[1+strings.Compare(a.Texts[i], b.Texts[i])]
			}
			return true
		}
	}
	return nil
}

func conversion(from, to value.Type) kernel {
	switch {
	case from.IsInteger() && to == value.Float8:
		return func(out []int64, a, _ *vector.Vector) bool {
			for i, floats := 0, vector.Floats(out); i < len(floats); i++ {
				floats[i] = float64(a.Words[i])
			}
			return true
		}
	case (from.IsInteger() || from == value.Bool) && to.IsInteger() && from.Size() < to.Size():
		return func(out []int64, a, _ *vector.Vector) bool { return copy(out, a.Words) > 0 }
	case from == value.Float8 && to.IsInteger():
		limit := float64(small(to))
		return func(out []int64, a, _ *vector.Vector) bool {
			for i, x := range vector.Floats(a.Words) {
				if out[i] = int64(math.RoundToEven(x)); !(math.Abs(x) < limit) && !a.IsNull(i) {
					return false
				}
			}
			return true
		}
	}
	return nil
}

// small returns a size up to which a type holds any integer.
func small(t value.Type) int64 { return 1<<min(8*t.Size()-1, 62) - 1 }

func floatFunction(name string) kernel {
	compute := map[string]func(float64) float64{
		"-": func(x float64) float64 { return -x }, "abs": math.Abs, "sqrt": math.Sqrt,
		"floor": math.Floor, "ceil": math.Ceil, "round": math.RoundToEven, "trunc": math.Trunc,
	}[name]
	if compute == nil {
		return nil
	}
	return func(out []int64, a, _ *vector.Vector) bool {
		results := vector.Floats(out)
		for i, x := range vector.Floats(a.Words) {
			if results[i] = compute(x); math.IsNaN(results[i]) && !a.IsNull(i) {
				return false
			}
		}
		return true
	}
}

func floatArithmetic(operator byte) kernel {
	return func(words []int64, left, right *vector.Vector) bool {
		out := vector.Floats(words)
		a, b := vector.Floats(left.Words)[:len(out)], vector.Floats(right.Words)[:len(out)]
		for i := range out {
			var x float64
			switch operator {
			case '+':
				x = a[i] + b[i]
			case '-':
				x = a[i] - b[i]
			case '*':
				x = a[i] * b[i]
			default:
				x = a[i] / b[i]
			}
			underflows := x == 0 && (operator == '*' || operator == '/') && a[i] != 0 && b[i] != 0
			if out[i] = x; (underflows || !(math.Abs(x) <= math.MaxFloat64)) && !left.IsNull(i) && !right.IsNull(i) {
				return false
			}
		}
		return true
	}
}

func integerArithmetic(operator byte, t value.Type) kernel {
	limit := small(t)
	return func(out []int64, left, right *vector.Vector) bool {
		for i := range out {
			switch a, b := left.Words[i], right.Words[i]; {
			case a != int64(int32(a)) || b != int64(int32(b)):
				return false
			case operator == '+':
				out[i] = a + b
			case operator == '-':
				out[i] = a - b
			case operator == '*':
				out[i] = a * b
			case b == 0:
				return false
			case operator == '/':
				out[i] = a / b
			default:
				out[i] = a % b
			}
			if out[i] > limit || out[i] < -limit {
				return false
			}
		}
		return true
	}
}

// usual reports whether a time or a length of time is within about 1,100 years of 1970, where no sum of two can overflow.
func usual(micros int64) bool { return uint64(micros+1<<55) < 1<<56 }

func binning(stride value.Span, origin int64) kernel {
	const mostDays = 100_000
	width := stride.Days*value.Day + stride.Micros
	if stride.Months != 0 || max(stride.Days, -stride.Days) > mostDays || !usual(stride.Micros) || width <= 0 || width > mostDays*value.Day || !usual(origin) {
		return nil
	}
	return func(out []int64, _, times *vector.Vector) bool {
		start := origin
		for i, t := range times.Words[:len(out)] {
			if !usual(t) {
				return false
			} else if uint64(t-start) >= uint64(width) {
				start = t - value.FloorMod(t-origin, width)
			}
			out[i] = start
		}
		return true
	}
}

// fused is a way to compute a call from the arguments of another within it.
type fused struct {
	args   *expr
	kernel kernel
	plain  func(args row) value.Value
}

// elapsedComparison recognizes such as time - since > interval '15 minutes', which then makes no intervals.
func elapsedComparison(e *expr) *fused {
	holds, compares := builtin.Comparison(e.Func.Name)
	if !compares || e.Args[0].Type != value.Interval || !e.Args[1].Known() || !e.Args[0].Calls("-") || e.Args[0].Args[0].Type.Category() != value.Times {
		return nil
	}
	difference, span, results := e.Args[0], e.Args[1].Value.Span(), outcomes(holds)
	days := 30*span.Months + span.Days
	if max(days, -days) > 100_000 || !usual(span.Micros) {
		return nil
	}
	length := days*value.Day + span.Micros
	return &fused{
		args: algebra.New(algebra.Call, value.Bool, difference.Args...),
		kernel: func(out []int64, a, b *vector.Vector) bool {
			later, earlier := a.Words[:len(out)], b.Words[:len(out)]
			for i := range out {
				if !usual(later[i]) || !usual(earlier[i]) {
					return false
				}
				elapsed := later[i] - earlier[i]
				out[i] = results[(1+bit(elapsed > length)-bit(elapsed < length))&3]
			}
			return true
		},
		plain: func(args row) value.Value {
			if hasNull(args) {
				return value.Null
			}
			return e.Func.Eval(nil, row{difference.Func.Eval(nil, args), e.Args[1].Value})
		},
	}
}
