package builtin

import (
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"meterline/internal/sql/budget"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

const (
	maxPatternBytes, maxPatternsKept = 1024, 32
	// A pattern has up to maxPatternSize instructions, each of which takes about instructionBytes to compile and run.
	maxPatternSize, instructionBytes = 20_000, 256
)

// noASCIIFolds hides the long s and the kelvin sign, which Go takes for cases of s and k. The C collation does not.
var noASCIIFolds = strings.NewReplacer("\u017f", "\ufffd", "\u212a", "\ufffd")

func (l library) addPatterns() {
	l.binary("like_escape", value.Text, value.Text, value.Text, withBackslashes)
	for name, translate := range map[string]func(string) string{"~~": fromLike, "~": fromPOSIX} {
		for _, operator := range []string{name, name + "*", "!" + name, "!" + name + "*"} {
			l.add(operator, types{value.Text, value.Text}, value.Bool, func(env *value.Env, v []value.Value) value.Value {
				pattern := compiled(env, operator, v[1].Text, translate)
				text := v[0].Text
				if strings.HasSuffix(operator, "*") {
					text = noASCIIFolds.Replace(text)
				}
				return value.OfBool(matches(env.Budget, pattern, text) != (operator[0] == '!'))
			})
		}
	}
}

func compiled(env *value.Env, operator, text string, translate func(string) string) value.Pattern {
	key := [2]string{operator, text}
	if kept, ok := env.Patterns[key]; ok {
		return kept
	}
	if env.Patterns == nil || len(env.Patterns) >= maxPatternsKept {
		for _, dropped := range env.Patterns {
			env.Budget.Hold(-instructionBytes * dropped.Size)
		}
		env.Patterns = map[[2]string]value.Pattern{}
	}
	pattern := compile(text, translate, strings.HasSuffix(operator, "*"))
	env.Budget.Step(instructionBytes * pattern.Size)
	env.Budget.Hold(instructionBytes * pattern.Size)
	env.Patterns[key] = pattern
	return pattern
}

// matches may take a step for each instruction at each letter, so a long match is fed its text by the budget.
func matches(b *budget.Budget, pattern value.Pattern, text string) bool {
	const brief = 64 << 10
	if work := pattern.Size * len(text); work <= brief {
		b.Step(work)
		return pattern.MatchString(text)
	}
	return pattern.MatchReader(pacedText{strings.NewReader(text), b, pattern.Size})
}

type pacedText struct {
	text   *strings.Reader
	budget *budget.Budget
	cost   int
}

func (p pacedText) ReadRune() (letter rune, size int, err error) {
	p.budget.Step(p.cost)
	return p.text.ReadRune()
}

// sizeOf counts what is repeated each time.
func sizeOf(tree *syntax.Regexp) int {
	size := 1 + len(tree.Rune)
	for _, part := range tree.Sub {
		size += sizeOf(part) * max(1, tree.Min, tree.Max)
	}
	return size
}

func compile(pattern string, translate func(string) string, anyCase bool) value.Pattern {
	flags := "(?s)"
	switch {
	case len(pattern) > maxPatternBytes:
		panic(sqlerr.New(sqlerr.PastLimit, "a pattern is longer than the limit of %d bytes", maxPatternBytes))
	case anyCase && len(pattern) != len([]rune(pattern)):
		panic(sqlerr.Unsupported("ignoring case in a pattern that is not ASCII"))
	case anyCase:
		flags = "(?si)"
	}
	var made value.Pattern
	translated := flags + translate(pattern)
	tree, err := syntax.Parse(translated, syntax.Perl)
	if err == nil {
		if made.Size = sizeOf(tree); made.Size > maxPatternSize {
			panic(sqlerr.New(sqlerr.PastLimit, "a pattern's repetitions come to more than the limit of %d steps", maxPatternSize))
		}
		made.Regexp, err = regexp.Compile(translated)
	}
	if err != nil {
		panic(sqlerr.Unsupported("the regular expression %q", pattern))
	}
	return made
}

// withBackslashes rewrites a pattern of LIKE that has another ESCAPE, or none.
func withBackslashes(pattern, escape value.Value) value.Value {
	if utf8.RuneCountInString(escape.Text) > 1 {
		panic(sqlerr.New(sqlerr.BadEscape, "invalid escape string"))
	}
	var out strings.Builder
	escaped := false
	for _, letter := range pattern.Text {
		if !escaped && (string(letter) == escape.Text || letter == '\\') {
			out.WriteByte('\\')
		}
		if escaped = !escaped && string(letter) == escape.Text; !escaped {
			out.WriteRune(letter)
		}
	}
	checkLength(out.Len())
	return value.OfText(out.String())
}

func fromLike(pattern string) string {
	translated, escaped := "^", false
	for _, letter := range pattern {
		switch {
		case escaped || !strings.ContainsRune(`\%_`, letter):
			translated, escaped = translated+regexp.QuoteMeta(string(letter)), false
		case letter == '%':
			translated += ".*"
		case letter == '_':
			translated += "."
		default:
			escaped = true
		}
	}
	if escaped {
		panic(sqlerr.New(sqlerr.BadEscape, "LIKE pattern must not end with escape character"))
	}
	return translated + "$"
}

// fromPOSIX refuses what means one thing to PostgreSQL and another to Go.
func fromPOSIX(pattern string) string {
	for _, differs := range [...]string{`\b`, `\B`, `\p`, `\P`, `\Q`, `\x`, `\z`, "[[.", "[[=", "(?"} {
		if strings.Contains(strings.ReplaceAll(pattern, "(?:", ""), differs) {
			panic(sqlerr.Unsupported("%s in a regular expression", differs))
		}
	}
	return pattern
}
