package builtin

import (
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

// MaxText bounds the bytes of a string that an operator or function makes.
const MaxText = 1 << 20

func checkLength(bytes int) {
	if bytes > MaxText {
		panic(sqlerr.New(sqlerr.PastLimit, "a string is longer than the limit of %d MiB", MaxText>>20))
	}
}

func (l library) addStrings() {
	const text, integer = value.Text, value.Int4
	l.binary("||", text, text, text, func(a, b value.Value) value.Value {
		checkLength(len(a.Text) + len(b.Text))
		return value.OfText(a.Text + b.Text)
	})
	l.unary("length char_length character_length", text, integer, func(v value.Value) value.Value { return value.OfInt(utf8.RuneCountInString(v.Text)) })
	for name, change := range map[string]func(rune) rune{"lower": unicode.ToLower, "upper": unicode.ToUpper} {
		l.unary(name, text, text, func(v value.Value) value.Value {
			return value.OfText(strings.Map(func(letter rune) rune {
				if letter >= utf8.RuneSelf { // the "C" collation knows only ASCII's cases
					return letter
				}
				return change(letter)
			}, v.Text))
		})
	}
	for name, trim := range map[string]func(string, func(rune) bool) string{"btrim": strings.TrimFunc, "ltrim": strings.TrimLeftFunc, "rtrim": strings.TrimRightFunc} {
		l.unary(name, text, text, func(v value.Value) value.Value { return value.OfText(trim(v.Text, among(" "))) })
		l.binary(name, text, text, text, func(v, cut value.Value) value.Value { return value.OfText(trim(v.Text, among(cut.Text))) })
	}
	l.binary("starts_with", text, text, value.Bool, func(v, prefix value.Value) value.Value { return value.OfBool(strings.HasPrefix(v.Text, prefix.Text)) })
	l.binary("strpos position", text, text, integer, func(v, part value.Value) value.Value {
		if before, _, found := strings.Cut(v.Text, part.Text); found {
			return value.OfInt(utf8.RuneCountInString(before) + 1)
		}
		return value.OfInt(0)
	})
	l.add("replace", types{text, text, text}, text, func(_ *value.Env, v []value.Value) value.Value {
		if v[1].Text == "" {
			return v[0]
		}
		checkLength(len(v[0].Text) + strings.Count(v[0].Text, v[1].Text)*(len(v[2].Text)-len(v[1].Text)))
		return value.OfText(strings.ReplaceAll(v[0].Text, v[1].Text, v[2].Text))
	})
	l.add("split_part", types{text, text, integer}, text, splitPart)
	l.binary("left", text, integer, text, func(v, n value.Value) value.Value { return letters(v, 0, kept(v, n)) })
	l.binary("right", text, integer, text, func(v, n value.Value) value.Value {
		return letters(v, int64(utf8.RuneCountInString(v.Text))-kept(v, n), math.MaxInt32)
	})
	l.binary("substr substring", text, integer, text, func(v, from value.Value) value.Value { return letters(v, from.Int-1, math.MaxInt32) })
	l.add("substr substring", types{text, integer, integer}, text, func(_ *value.Env, v []value.Value) value.Value {
		if v[2].Int < 0 {
			panic(sqlerr.New(sqlerr.BadSubstring, "negative substring length not allowed"))
		}
		return letters(v[0], v[1].Int-1, v[1].Int-1+v[2].Int)
	})
	for name, side := range map[string]int{"lpad": 0, "rpad": 1} {
		l.binary(name, text, integer, text, func(v, n value.Value) value.Value { return pad(v, n.Int, " ", side) })
		l.add(name, types{text, integer, text}, text, func(_ *value.Env, v []value.Value) value.Value { return pad(v[0], v[1].Int, v[2].Text, side) })
	}
	l.refuse("substring", types{text, text}, text)
	l.unary("quote_ident", text, text, func(v value.Value) value.Value { return value.OfText(syntax.Quote(v.Text)) })
}

// among returns a test for some letters whose time does not grow with their number.
func among(letters string) func(rune) bool {
	const few = 64
	if len(letters) <= few {
		return func(letter rune) bool { return strings.ContainsRune(letters, letter) }
	}
	set := map[rune]bool{}
	for _, letter := range letters {
		set[letter] = true
	}
	return func(letter rune) bool { return set[letter] }
}

// kept is how many letters left and right keep. A negative number says how many they drop.
func kept(v, n value.Value) int64 {
	if n.Int < 0 {
		return int64(utf8.RuneCountInString(v.Text)) + n.Int
	}
	return n.Int
}

func letters(v value.Value, from, to int64) value.Value {
	all := []rune(v.Text)
	to = min(max(to, 0), int64(len(all)))
	return value.OfText(string(all[min(max(from, 0), to):to]))
}

// pad fills or cuts a text to a length. The filling comes before it if side is 0, and else after.
func pad(v value.Value, length int64, filling string, side int) value.Value {
	lacking := length - int64(utf8.RuneCountInString(v.Text))
	if lacking <= 0 || filling == "" {
		return letters(v, 0, length)
	}
	times := int(lacking)/utf8.RuneCountInString(filling) + 1
	checkLength(len(v.Text) + times*len(filling))
	parts := [2]string{v.Text, v.Text}
	parts[side] = letters(value.OfText(strings.Repeat(filling, times)), 0, lacking).Text
	return value.OfText(parts[0] + parts[1])
}

func split(text, separator string) []string {
	if text == "" {
		return nil
	} else if separator == "" {
		return []string{text}
	}
	return strings.Split(text, separator)
}

func splitPart(_ *value.Env, v []value.Value) value.Value {
	parts, n := split(v[0].Text, v[1].Text), int(v[2].Int)
	if n == 0 {
		panic(sqlerr.New(sqlerr.BadParameter, "field position must not be zero"))
	} else if n < 0 {
		n += len(parts) + 1
	}
	if n < 1 || n > len(parts) {
		return value.OfText("")
	}
	return value.OfText(parts[n-1])
}

// Variadic returns the maker of a function that takes any arguments, or nil.
func Variadic(name string) func(args []value.Type) *Func {
	switch name {
	case "concat":
		return concat
	case "json_build_object":
		return func(args types) *Func { return Refused(name, args, value.Text) }
	}
	return nil
}

func concat(args types) *Func {
	return &Func{Name: "concat", Result: value.Text, TakesNull: true, Eval: func(env *value.Env, v []value.Value) value.Value {
		var text []byte
		for i, t := range args {
			if !v[i].Null {
				text = t.AppendText(text, v[i], env)
				checkLength(len(text))
			}
		}
		return value.OfText(string(text))
	}}
}
