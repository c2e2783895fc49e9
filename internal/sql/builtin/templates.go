package builtin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// A keyword of a template prints one of extract's fields, to a width, or else by one of Go's layouts.
type keyword struct {
	word, field string
	width       int
	layout      string
}

// keywords has the longer first, where one begins another.
var keywords = [...]keyword{
	{"YYYY", "year", 4, ""}, {"YY", "year", 2, "06"}, {"IYYY", "isoyear", 4, ""}, {"Q", "quarter", 1, ""},
	{"MM", "month", 2, ""}, {"MONTH", "month", 9, "January"}, {"MON", "month", 3, "Jan"}, {"IW", "week", 2, ""},
	{"DDD", "doy", 3, ""}, {"DD", "day", 2, ""}, {"DAY", "day", 9, "Monday"}, {"DY", "day", 3, "Mon"}, {"ID", "isodow", 1, ""},
	{"HH24", "hour", 2, ""}, {"HH12", "hour", 2, "03"}, {"HH", "hour", 2, "03"}, {"AM", "hour", 2, "PM"}, {"PM", "hour", 2, "PM"},
	{"MI", "minute", 2, ""}, {"SS", "second", 2, "05"}, {"MS", "millisecond", 3, ".000"}, {"US", "microsecond", 6, ".000000"},
}

// A piece of a template is a keyword as it was written, or text that stands for itself.
type piece struct {
	*keyword
	text string
	// tight is for a keyword after FM, which is not padded.
	tight bool
}

// pieces refuses each letter that it does not know, since PostgreSQL may.
func pieces(template string) (all []piece) {
	checkLength(len(template))
	for rest := template; rest != ""; {
		var next piece
		rest, next.tight = strings.CutPrefix(rest, "FM")
		ahead := strings.ToUpper(rest[:min(len(rest), len("MONTH"))])
		i := slices.IndexFunc(keywords[:], func(k keyword) bool { return strings.HasPrefix(ahead, k.word) })
		known := !next.tight
		if quoted, isQuoted := strings.CutPrefix(rest, `"`); isQuoted {
			next.text, rest, _ = strings.Cut(quoted, `"`)
		} else if i >= 0 {
			next.keyword, next.text, rest = &keywords[i], rest[:len(keywords[i].word)], rest[len(keywords[i].word):]
			named := next.layout != "" && next.layout[0] > '9' && next.layout != "PM"
			known = next.text == next.word || next.text == strings.ToLower(next.word) || named && next.text == next.word[:1]+strings.ToLower(next.word[1:])
			known = known && !strings.HasPrefix(ahead, "SSSS") && !strings.HasPrefix(ahead, "IDDD") && (!next.tight || next.layout == "" || named || next.layout == "03")
		} else if rest != "" {
			next.text, rest = rest[:1], rest[1:]
			known = known && (ahead[0] < 'A' || ahead[0] > 'Z')
		}
		if !known || strings.Contains(next.text, `\`) {
			panic(sqlerr.Unsupported(`part of the template "%.64s"`, template))
		}
		all = append(all, next)
	}
	return all
}

// TemplateFields returns the fields of a time that to_char shows.
func TemplateFields(template string) (fields []string) {
	for _, p := range pieces(template) {
		if p.keyword != nil && !slices.Contains(fields, p.field) {
			fields = append(fields, p.field)
		}
	}
	return fields
}

func (l library) addTemplates() {
	const text = value.Text
	for _, t := range (types{value.TimestampTZ, value.Timestamp}) {
		l.add("to_char", types{t, text}, text, func(env *value.Env, v []value.Value) value.Value {
			if value.Endless(v[0].Int) || v[1].Text == "" {
				return value.Null
			}
			var out strings.Builder
			local := value.Local(v[0].Int, clockOf(t, env))
			for _, p := range pieces(v[1].Text) {
				out.WriteString(p.print(local))
			}
			return value.OfText(out.String())
		})
	}
	for _, t := range (types{value.Interval, value.Float8, value.Numeric, value.Int4, value.Int8}) {
		l.refuse("to_char", types{t, text}, text)
	}
	for name, t := range map[string]value.Type{"to_timestamp": value.TimestampTZ, "to_date": value.Date} {
		l.add(name, types{text, text}, t, func(env *value.Env, v []value.Value) value.Value {
			return t.Parse(scanTemplate(v[0].Text, v[1].Text), env)
		})
	}
}

func (p piece) print(local int64) string {
	if p.keyword == nil {
		return p.text
	}
	width := p.width
	if p.tight {
		width = 0
	}
	if p.layout == "" {
		n, _ := extract(value.Timestamp, p.field, value.OfInt(local), nil)
		return fmt.Sprintf("%0*d", width, n)
	}
	switch text := strings.TrimPrefix(value.Civil(local).Format(p.layout), "."); {
	case p.layout == "03" && p.tight:
		return strings.TrimPrefix(text, "0")
	case p.text == p.word:
		return fmt.Sprintf("%-*s", width, strings.ToUpper(text))
	case p.text[0] >= 'a':
		return fmt.Sprintf("%-*s", width, strings.ToLower(text))
	default:
		return fmt.Sprintf("%-*s", width, text)
	}
}

// scanTemplate returns a time in ISO 8601's order. PostgreSQL forgives much in such a text, and this takes only an exact match.
func scanTemplate(text, template string) string {
	order := []string{"YYYY", "MM", "DD", "HH24", "MI", "SS"}
	parts, seen, rest, exact := []string{"", "01", "01", "00", "00", "00"}, map[int]bool{}, text, true
	for _, p := range pieces(template) {
		if p.keyword == nil {
			var found bool
			rest, found = strings.CutPrefix(rest, p.text)
			exact = exact && found && !strings.ContainsAny(p.text, "0123456789")
		} else if i := slices.Index(order, p.word); i >= 0 && !seen[i] && !p.tight && len(rest) >= p.width {
			parts[i], rest, seen[i] = rest[:p.width], rest[p.width:], true
		} else {
			exact = false
		}
	}
	iso := strings.Join(parts[:3], "-") + " " + strings.Join(parts[3:], ":")
	if _, err := time.Parse(time.DateTime, iso); err != nil || !exact || rest != "" || strings.Trim(strings.Join(parts, ""), "0123456789") != "" {
		panic(sqlerr.New(sqlerr.NotSupported, `"%.64s" is invalid for "%.64s", or not supported; only a valid time that matches YYYY, MM, DD, HH24, MI and SS exactly is read`, text, template))
	}
	return iso
}
