package builtin

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

const maxPatternBytes, maxPatternsKept = 1024, 32

func (l library) addPatterns() {
	l.binary("like_escape", value.Text, value.Text, value.Text, withBackslashes)
	for name, translate := range map[string]func(string) string{"~~": fromLike, "~": fromPOSIX} {
		for _, operator := range []string{name, name + "*", "!" + name, "!" + name + "*"} {
			l.add(operator, types{value.Text, value.Text}, value.Bool, func(env *value.Env, v []value.Value) value.Value {
				key := [2]string{operator, v[1].Text}
				if env.Patterns[key] == nil {
					if env.Patterns == nil || len(env.Patterns) >= maxPatternsKept {
						env.Patterns = map[[2]string]*regexp.Regexp{}
					}
					env.Patterns[key] = compile(v[1].Text, translate, strings.HasSuffix(operator, "*"))
				}
				return value.OfBool(env.Patterns[key].MatchString(v[0].Text) != (operator[0] == '!'))
			})
		}
	}
}

func compile(pattern string, translate func(string) string, anyCase bool) *regexp.Regexp {
	flags := "(?s)"
	switch {
	case len(pattern) > maxPatternBytes:
		panic(sqlerr.New(sqlerr.PastLimit, "a pattern is longer than the limit of %d bytes", maxPatternBytes))
	case anyCase && len(pattern) != len([]rune(pattern)):
		panic(sqlerr.Unsupported("ignoring case in a pattern that is not ASCII"))
	case anyCase:
		flags = "(?si)"
	}
	compiled, err := regexp.Compile(flags + translate(pattern))
	if err != nil {
		panic(sqlerr.Unsupported("the regular expression %q", pattern))
	}
	return compiled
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
