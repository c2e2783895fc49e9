package value

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"
)

// A spelling is a way to begin a date or time, and how its parts are put in ISO 8601's order.
type spelling struct {
	form *regexp.Regexp
	iso  func(parts []string, env *Env) string
}

var spellings = sync.OnceValue(func() []spelling {
	const month = `(jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)`
	const weekday = `(?:(?:(?:sun|mon|fri)(?:day)?|tue(?:sday)?|wed(?:nesday)?|thu(?:rsday)?|sat(?:urday)?),? +)?`
	date := func(form string, year, month, day int) spelling {
		return spelling{regexp.MustCompile(`(?i)^` + form + `(?: |$)`), func(parts []string, _ *Env) string {
			if named, err := time.Parse("Jan", parts[month][:min(len(parts[month]), 3)]); err == nil {
				parts[month] = fmt.Sprint(int(named.Month()))
			}
			return parts[year] + "-" + parts[month] + "-" + parts[day] + " "
		}}
	}
	return []spelling{
		{regexp.MustCompile(`^(\d{4})(\d\d)(\d\d)[T ](\d\d)(\d\d)(\d\d)`), func(p []string, _ *Env) string {
			return strings.Join(p[1:4], "-") + " " + strings.Join(p[4:], ":")
		}},
		date(`(\d{4})(\d\d)(\d\d)`, 1, 2, 3),
		date(`(\d{4})\.(\d\d?)\.(\d\d?)`, 1, 2, 3),
		date(`(\d\d?)/(\d\d?)/(\d{4})`, 3, 1, 2),
		date(weekday+month+` +(\d\d?),? +(\d{4})`, 3, 1, 2),
		date(weekday+`(\d\d?) +`+month+` +(\d{4})`, 3, 2, 1),
		date(`(\d\d?)-`+month+`-(\d{4})`, 3, 2, 1),
		{regexp.MustCompile(`(?i)^(yesterday|today|tomorrow) `), func(p []string, env *Env) string {
			day, _ := Date.namedMoment(strings.ToLower(p[1]), env)
			return Date.Print(OfInt(day), env) + " "
		}},
	}
})

// respell writes the other usual forms of a date as ISO 8601 does. The month comes first where DateStyle decides.
func respell(text string, env *Env) string {
	for _, s := range spellings() {
		if parts := s.form.FindStringSubmatch(text); parts != nil {
			return strings.TrimRight(s.iso(parts, env)+text[len(parts[0]):], " ")
		}
	}
	return text
}
