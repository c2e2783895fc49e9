package value

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"meterline/internal/base/decimal"
	"meterline/internal/sql/sqlerr"
)

// AppendText appends a value that is not NULL, as PostgreSQL prints it.
func (t Type) AppendText(dst []byte, v Value, env *Env) []byte {
	switch t {
	case Text, Varchar, Name, Char, Unknown, RegProc, RegClass, RegType, RegNamespace:
		return append(dst, v.Text...)
	case Bool:
		return append(dst, "ft"[v.Int])
	case Int2, Int4, Int8, OID:
		return strconv.AppendInt(dst, v.Int, 10)
	case Float4, Float8:
		return t.appendFloat(dst, v.Float(), env.ExtraFloatDigits)
	case Numeric:
		return append(dst, numericText(v)...)
	case Date, Timestamp, TimestampTZ:
		return t.appendMoment(dst, v.Int, env.Zone)
	case Time:
		return appendClock(dst, v.Int)
	case Interval:
		return v.Span().appendText(dst)
	}
	dst = append(dst, '{')
	for i, element := range v.Elements() {
		dst = appendElement(append(dst, ","[:min(i, 1)]...), t.Element(), element, env)
	}
	return append(dst, '}')
}

// Print is AppendText as a string.
func (t Type) Print(v Value, env *Env) string { return string(t.AppendText(nil, v, env)) }

// floatSize returns a float's bits, and the decimal digits that it always holds.
func (t Type) floatSize() (bits, digits int) {
	if t == Float4 {
		return 32, 6
	}
	return 64, 15
}

func (t Type) appendFloat(dst []byte, x float64, extraDigits int) []byte {
	bits, digits := t.floatSize()
	switch size := math.Abs(x); {
	case !(size <= math.MaxFloat64):
		return append(dst, numericText(NumericOf(x, 1))...)
	case extraDigits <= 0:
		return strconv.AppendFloat(dst, x, 'g', max(digits+extraDigits, 1), bits)
	case size != 0 && size < 1e-4 && (bits == 64 || float32(size) < 1e-4) || size >= math.Pow10(digits):
		return append(dst, scientific(x, bits)...)
	case bits == 64 && size != 0:
		return decimal.Append(dst, x)
	}
	return strconv.AppendFloat(dst, x, 'f', -1, bits)
}

// scientific returns the shortest text that is nearer to x than to any other float. Go's may lie just halfway.
func scientific(x float64, bits int) string {
	text := strconv.FormatFloat(x, 'e', -1, bits)
	for digits := 0; math.Abs(x) >= 1<<24; digits++ {
		shown, nudge := parseNumeric(text).Decimal(), Scaled(1, 9).Decimal()
		below, _ := strconv.ParseFloat(shown.Sub(nudge).String(), bits)
		above, _ := strconv.ParseFloat(shown.Add(nudge).String(), bits)
		if below == x && above == x {
			break
		}
		text = strconv.FormatFloat(x, 'e', digits, bits)
	}
	return text
}

const spaces = " \t\n\r\v\f"

func appendElement(dst []byte, t Type, v Value, env *Env) []byte {
	if v.Null {
		return append(dst, "NULL"...)
	}
	text := t.Print(v, env)
	if text == "" || strings.EqualFold(text, "null") || strings.ContainsAny(text, `{},"\`+spaces) {
		text = `"` + strings.ReplaceAll(strings.ReplaceAll(text, `\`, `\\`), `"`, `\"`) + `"`
	}
	return append(dst, text...)
}

// Parse reads a value's text.
func (t Type) Parse(text string, env *Env) Value {
	switch t {
	case Text, Varchar, Unknown:
		return OfText(text)
	case Name, Char:
		return OfText(strings.ToValidUTF8(text[:min(len(text), max(int(t.Size())-1, 1))], ""))
	case Bool:
		return parseBool(text)
	case Int2, Int4, Int8, OID:
		n, err := strconv.ParseInt(strings.Trim(text, spaces), 10, 64)
		if errors.Is(err, strconv.ErrSyntax) {
			panic(badText(t, text))
		} else if err != nil || !t.holds(n) {
			panic(sqlerr.New(sqlerr.OutOfRange, `value "%.64s" is out of range for type %s`, text, t))
		}
		return OfInt(n)
	case Float4, Float8:
		x, inRange := scanFloat(t, text)
		if !inRange {
			panic(sqlerr.New(sqlerr.OutOfRange, `"%.64s" is out of range for type %s`, text, t))
		}
		return OfFloat(x)
	case Numeric:
		return parseNumeric(text)
	case Date, Time, Timestamp, TimestampTZ:
		return OfInt(t.parseMoment(text, env))
	case Interval:
		return OfSpan(ParseSpan(text, "second"))
	case RegProc, RegClass, RegType, RegNamespace:
		return t.parseReference(text, env)
	}
	return parseArray(t.Element(), text, env)
}

func badText(t Type, text string) *sqlerr.Error {
	return sqlerr.New(sqlerr.BadText, `invalid input syntax for type %s: "%.64s"`, t, text)
}

func parseBool(text string) Value {
	word := strings.ToLower(strings.Trim(text, spaces))
	for i, full := range [...]string{"false", "true", "no", "yes", "off", "on", "0", "1"} {
		if word != "" && word != "o" && strings.HasPrefix(full, word) {
			return OfInt(i % 2)
		}
	}
	panic(badText(Bool, text))
}

func scanFloat(t Type, text string) (x float64, inRange bool) {
	bits, _ := t.floatSize()
	x, err := strconv.ParseFloat(strings.Trim(text, spaces), bits)
	if errors.Is(err, strconv.ErrSyntax) || strings.ContainsAny(text, "_xX") {
		panic(badText(t, text))
	} else if math.IsNaN(x) {
		x = math.Float64frombits(0x7ff8 << 48) // Go's has one more bit set than C's
	}
	mantissa, _, _ := strings.Cut(strings.ToLower(text), "e")
	return x, err == nil && (x != 0 || !strings.ContainsAny(mantissa, "123456789"))
}

func (t Type) parseReference(text string, env *Env) Value {
	if id, err := strconv.ParseUint(text, 10, 32); err == nil {
		return t.Reference(int64(id), env)
	}
	id, ok := env.Objects.Find(t, text)
	if !ok && t == RegClass {
		panic(sqlerr.New(sqlerr.NoTable, `relation "%.64s" does not exist`, text))
	} else if !ok {
		panic(sqlerr.New(sqlerr.NoObject, `%s "%.64s" does not exist`, strings.TrimPrefix(t.String(), "reg"), text))
	}
	return t.Reference(id, env)
}

// Reference returns an object's id with its name.
func (t Type) Reference(id int64, env *Env) Value {
	return Value{Int: id, Text: env.Objects.NameOf(t, id)}
}

func parseArray(element Type, text string, env *Env) Value {
	malformed := func() *sqlerr.Error { return sqlerr.New(sqlerr.BadText, `malformed array literal: "%.64s"`, text) }
	rest, opened := strings.CutPrefix(strings.Trim(text, spaces), "{")
	if !opened {
		panic(malformed())
	}
	all := gathering{budget: env.Budget}
	for more := strings.TrimLeft(rest, spaces) != "}"; more; more, rest = rest[0] == ',', rest[1:] {
		var item []byte
		quoted, literal := false, -1 // the item's first bytes, up to literal, keep their spaces
		for rest = strings.TrimLeft(rest, spaces); rest != "" && (quoted || rest[0] != ',' && rest[0] != '}'); rest = rest[1:] {
			switch {
			case rest[0] == '"':
				quoted, literal = !quoted, len(item)
			case rest[0] == '\\' && len(rest) > 1:
				rest = rest[1:]
				item, literal = append(item, rest[0]), len(item)+1
			case rest[0] == '{' && !quoted:
				panic(ManyDimensions())
			default:
				item = append(item, rest[0])
			}
		}
		word := string(item)
		word = word[:max(literal, len(strings.TrimRight(word, spaces)))]
		switch CheckElements(len(all.elements) + 1); {
		case rest == "" || rest[0] == '}' && rest != "}" || word == "" && literal < 0:
			panic(malformed())
		case literal < 0 && strings.EqualFold(word, "null"):
			all.add(Null)
		default:
			all.add(element.Parse(word, env))
		}
	}
	return all.array()
}

// ManyDimensions returns the refusal of an array of arrays.
func ManyDimensions() *sqlerr.Error { return sqlerr.Unsupported("an array of several dimensions") }

// MaxElements bounds an array that a client sends, or that is made of a text.
const MaxElements = 250_000

// CheckElements refuses more.
func CheckElements(count int) {
	if count > MaxElements {
		panic(sqlerr.New(sqlerr.PastLimit, "an array has more than the limit of %d elements", MaxElements))
	}
}
