package session

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/analyze"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

// settings has those that were set, by their proper names. A change makes a copy.
type settings map[string]string

type setting struct {
	name, usual string
	// reported says that the client is told of each change.
	reported bool
	// also has the other words that mean the usual value. A setting that can really change has "*".
	also string
}

var known = [...]setting{
	{"TimeZone", "UTC", true, "*"},
	{"extra_float_digits", "1", false, "*"},
	{"statement_timeout", "0", false, "*"},
	{"application_name", "", true, "*"},
	{"client_encoding", "UTF8", true, "utf-8 unicode sql_ascii"},
	{"DateStyle", "ISO, MDY", true, "us"},
	{"IntervalStyle", "postgres", true, ""},
	{"integer_datetimes", "on", true, ""},
	{"is_superuser", "off", true, ""},
	{"server_encoding", "UTF8", true, ""},
	{"server_version", catalog.Version, true, ""},
	{"session_authorization", "", true, ""},
	{"standard_conforming_strings", "on", true, "true"},
	{"default_transaction_read_only", "on", true, "true"},
	{"in_hot_standby", "off", true, ""},
	{"server_version_num", catalog.VersionNumber, false, ""},
	{"transaction_read_only", "on", false, "true"},
	{"transaction_isolation", "read committed", false, ""},
	{"default_transaction_isolation", "read committed", false, ""},
	{"lc_collate", "C", false, ""},
	{"lc_ctype", "C", false, ""},
	{"max_identifier_length", "63", false, ""},
	// These have no effect.
	{"search_path", `"$user", public`, false, "*"},
	{"client_min_messages", "notice", false, "*"},
	{"bytea_output", "hex", false, "*"},
	{"lock_timeout", "0", false, "*"},
	{"idle_in_transaction_session_timeout", "0", false, "*"},
	{"row_security", "on", false, "*"},
	{"work_mem", "4MB", false, "*"},
	{"jit", "off", false, "*"},
}

func lookUp(name string) *setting {
	for i := range known {
		if strings.EqualFold(known[i].name, name) {
			return &known[i]
		}
	}
	return nil
}

func mustLookUp(name string) *setting {
	if found := lookUp(name); found != nil {
		return found
	}
	panic(builtin.NoSetting(name))
}

func (all settings) get(of *setting) string { return cmp.Or(all[of.name], of.usual) }

func (all settings) with(name, text string) settings {
	changed := maps.Clone(all)
	changed[name] = text
	return changed
}

func (all settings) bytes() int {
	const mapBytes, entryBytes = 400, 64
	bytes := mapBytes
	for _, text := range all {
		bytes += entryBytes + len(text)
	}
	return bytes
}

// Setting returns one as SHOW does.
func (s *Session) Setting(name string) (text string, ok bool) { return s.current.show(name) }

func (all settings) show(name string) (text string, ok bool) {
	if found := lookUp(name); found != nil {
		return all.get(found), true
	}
	return "", false
}

// Reported yields the settings that a client must be told of.
func (s *Session) Reported() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for i := range known {
			if known[i].reported && !yield(known[i].name, s.current.get(&known[i])) {
				return
			}
		}
	}
}

func (s *Session) restore(c changes) {
	s.changes = c
	if name, _ := s.Setting("TimeZone"); name != s.Env.Zone.String() {
		s.Env.Zone = value.Zone(name)
	}
	digits, _ := s.Setting("extra_float_digits")
	s.Env.ExtraFloatDigits, _ = strconv.Atoi(digits) // it was checked
}

func (s *Session) set(name, text string, local bool) {
	of := mustLookUp(name)
	if text != s.current.get(of) {
		text = of.check(text)
	}
	next := changes{s.current.with(of.name, text), s.lasting}
	if !local {
		next.lasting = s.lasting.with(of.name, text)
	}
	s.restore(next)
}

// check returns a value as it will be shown.
func (of *setting) check(text string) string {
	const longest = 1024
	words := func(text string) []string {
		return strings.Fields(strings.NewReplacer(",", " ", "'", "").Replace(strings.ToLower(text)))
	}
	valid := len(text) <= longest
	switch number, err := strconv.ParseFloat(text, 64); {
	case of.also != "*":
		if slices.ContainsFunc(words(text), func(word string) bool { return !slices.Contains(words(of.usual+" "+of.also), word) }) {
			panic(sqlerr.Unsupported(`setting %s to "%.64s"`, of.name, text))
		}
		return of.usual
	case of.name == "TimeZone" && err == nil && number > -24 && number < 24:
		return value.FixedZone(int64(number*3600) * value.Second).String()
	case of.name == "TimeZone":
		text = value.Zone(text).String()
	case of.name == "extra_float_digits":
		digits, err := strconv.Atoi(text)
		valid = err == nil && digits >= -15 && digits <= 3
	case of.name == "statement_timeout":
		text, valid = timeoutText(timeoutOf(text)), timeoutOf(text) >= 0
	}
	if !valid {
		panic(sqlerr.New(sqlerr.BadParameter, `invalid value for parameter "%s": "%.64s"`, of.name, text))
	}
	return text
}

func timeoutOf(text string) time.Duration {
	if text == "0" {
		return 0
	}
	span := value.ParseSpan(text, "ms")
	return time.Duration((span.Months*30+span.Days)*value.Day+span.Micros) * time.Microsecond
}

func timeoutText(d time.Duration) string {
	for i, unit := range [...]time.Duration{24 * time.Hour, time.Hour, time.Minute, time.Second, time.Millisecond} {
		if d = d.Round(time.Millisecond); d > 0 && d%unit == 0 {
			return fmt.Sprintf("%d%s", d/unit, [...]string{"d", "h", "min", "s", "ms"}[i])
		}
	}
	return "0"
}

func (s *Session) setStatement(n syntax.Node, env *value.Env) (tag string) {
	switch name := n.Text("name"); n.Text("kind") {
	case "VAR_SET_VALUE":
		words := algebra.Map(n.List("args"), func(arg syntax.Node) string {
			if arg.Kind == "TypeCast" { // SET TIME ZONE INTERVAL
				return builtin.ZoneOf(value.Interval, analyze.Literal(arg, value.Interval, env)).String()
			}
			return analyze.Literal(arg, value.Text, env).Text
		})
		s.set(name, strings.Join(words, ", "), n.Has("is_local"))
	case "VAR_SET_DEFAULT", "VAR_RESET":
		s.set(name, s.initial.get(mustLookUp(name)), n.Has("is_local"))
	case "VAR_RESET_ALL":
		s.restore(changes{s.initial, s.initial})
	default:
		if name == "TRANSACTION SNAPSHOT" {
			panic(sqlerr.Unsupported("a snapshot"))
		}
	}
	return strings.Split(n.Text("kind"), "_")[1]
}

// show returns the query that answers SHOW, whenever it is run.
func show(name string) *algebra.Query {
	text := func(text string) *algebra.Expr { return algebra.NewConstant(value.Text, value.OfText(text)) }
	current := func(name string) *algebra.Expr {
		return algebra.Apply(builtin.Resolve("current_setting", value.Text), text(name))
	}
	if name != "all" {
		return &algebra.Query{Source: algebra.Values{{current(name)}}, Columns: textColumns(mustLookUp(name).name)}
	}
	rows := algebra.Map(known[:], func(of setting) []*algebra.Expr { return []*algebra.Expr{text(of.name), current(of.name), text("")} })
	return &algebra.Query{Source: algebra.Values(rows), Columns: textColumns("name", "setting", "description")}
}

func textColumns(names ...string) []value.Column {
	return algebra.Map(names, func(name string) value.Column { return value.Column{Name: name, Type: value.Text} })
}
