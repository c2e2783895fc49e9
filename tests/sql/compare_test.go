package sql

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first random query's")
	queries   = flag.Uint64("queries", 2500, "how many random queries to try")
)

// outcome is all that a client learns from a statement.
type outcome struct {
	head    string
	rows    []string
	failure *pgconn.PgError
}

func (o *outcome) read(result *pgconn.ResultReader) error {
	for result.NextRow() {
		var row string
		for _, cell := range result.Values() {
			if row += fmt.Sprintf("%q ", cell); cell == nil {
				row += "(null) "
			}
		}
		o.rows = append(o.rows, row)
	}
	for _, f := range result.FieldDescriptions() {
		o.head += fmt.Sprintf("%s:%d/%d/%d ", f.Name, f.DataTypeOID, f.DataTypeSize, f.TypeModifier)
	}
	tag, err := result.Close()
	o.head += tag.String() + "; "
	return err
}

// ask uses the simple protocol, or the extended one for binary results.
func ask(t testing.TB, conn *pgconn.PgConn, text string, inBinary bool) (o outcome) {
	var err error
	switch {
	case strings.HasPrefix(text, "copy"):
		var copied strings.Builder
		_, err = conn.CopyTo(t.Context(), &copied, text)
		o.rows = strings.Split(copied.String(), "\n")
	case inBinary:
		err = o.read(conn.ExecParams(t.Context(), text, nil, nil, nil, []int16{1}))
	default:
		results := conn.Exec(t.Context(), text)
		for results.NextResult() {
			_ = o.read(results.ResultReader()) // Close gives the error again
		}
		err = results.Close()
	}
	if failure, refused := errors.AsType[*pgconn.PgError](err); refused {
		return outcome{head: failure.Code + " " + string(conn.TxStatus()), failure: failure}
	} else if err != nil {
		t.Fatalf("%.200s: %v", text, err)
	}
	o.head += string(conn.TxStatus())
	return o
}

func (o outcome) differs(want outcome) error {
	if o.head != want.head {
		return fmt.Errorf("got  %s %w\nwant %s %w", o.head, o.failure, want.head, want.failure)
	}
	for i := range max(len(o.rows), len(want.rows)) {
		if i >= min(len(o.rows), len(want.rows)) || o.rows[i] != want.rows[i] {
			return fmt.Errorf("row %d:\ngot  %.400s\nwant %.400s", i, append(o.rows, "none")[i], append(want.rows, "none")[i])
		}
	}
	return nil
}

// lines returns those of a file that are neither empty nor comments.
func lines(t testing.TB, name string) []string {
	text, err := os.ReadFile("testdata/" + name)
	check(t, err)
	return slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return line == "" || line[0] == '#' })
}

func TestStatementsGetPostgreSQLsAnswers(t *testing.T) {
	us, them := connect(t, ours), connect(t, theirs)
	for _, inBinary := range []bool{false, true} {
		for _, text := range lines(t, "statements.txt") {
			if err := ask(t, us, text, inBinary).differs(ask(t, them, text, inBinary)); err != nil {
				t.Errorf("%s\n%v", text, err)
			}
		}
		if t.Failed() {
			return
		}
	}
}

// grammar has the choices for each <name>. The first few have no choice within them that leads back.
type grammar map[string][]string

func readGrammar(t testing.TB) grammar {
	g := grammar{}
	for _, line := range lines(t, "grammar.txt") {
		name, choices, _ := strings.Cut(line, ": ")
		g["<"+name+">"] = append(g["<"+name+">"], strings.Split(choices, " ¦ ")...)
	}
	return g
}

var placeholder = regexp.MustCompile(`<([a-z]+)(\d?)>`)

// query draws one. A name with a digit after it stands for the same text each time.
func (g grammar) query(seed uint64) (zone, text string) {
	random, drawn := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
	var expand func(text string, depth int) string
	expand = func(text string, depth int) string {
		return placeholder.ReplaceAllStringFunc(text, func(name string) string {
			choices := g[placeholder.ReplaceAllString(name, "<$1>")]
			if depth > 4 {
				choices = choices[:min(len(choices), 2)]
			}
			if drawn[name] == "" || g[name] != nil {
				drawn[name] = expand(choices[random.IntN(len(choices))], depth+1)
			}
			return drawn[name]
		})
	}
	return expand("set time zone <session>", 0), expand("<query>", 0)
}

// compareRandomQueries holds the gateway's answers to those of a reference.
func compareRandomQueries(t *testing.T, reference *pgconn.PgConn, count uint64, rewrite func(string) string) {
	us, g := connect(t, ours), readGrammar(t)
	var wrong, withRows uint64
	for seed := *firstSeed; seed < *firstSeed+count && wrong < 10; seed++ {
		zone, text := g.query(seed)
		answer := func(conn *pgconn.PgConn, text string) outcome {
			o := ask(t, conn, zone+"; "+text, false)
			for i := range o.rows { // which of two equal values stands for both is left open
				o.rows[i] = strings.ReplaceAll(o.rows[i], `"-0"`, `"0"`)
			}
			if !strings.Contains(text, "ORDER BY") {
				slices.Sort(o.rows)
			}
			return o
		}
		got, want := answer(us, text), answer(reference, rewrite(text))
		if err := got.differs(want); err != nil {
			wrong++
			t.Errorf("-seed %d -queries 1\n%s; %s\n%v", seed, zone, text, err)
		} else if len(got.rows) > 0 {
			withRows++
		}
	}
	if t.Logf("%d of %d had rows", withRows, count); withRows < count*2/3 && wrong == 0 {
		t.Error("too few had rows")
	}
}

func TestRandomQueriesGetPostgreSQLsAnswers(t *testing.T) {
	compareRandomQueries(t, connect(t, theirs), *queries, func(text string) string { return text })
}

// Nothing is pushed down past an OFFSET.
func TestPushingDownChangesNoAnswer(t *testing.T) {
	compareRandomQueries(t, connect(t, ours), *queries/4, func(text string) string {
		return regexp.MustCompile(`from (readings|latest)`).ReplaceAllString(text, "from (select * from $1 offset 0) $1")
	})
}

func TestParametersGetPostgreSQLsTypes(t *testing.T) {
	us, them := connect(t, ours), connect(t, theirs)
	for text, arguments := range map[string]string{
		"select count(*) from readings where meter = any($1) and time between $2 and $3 and value > $4 and channel in ($5, $6)":                                  "{7,a}|2025-01-01|2026-01-01|2|kw|v",
		"select date_bin($1, time, $2), date_trunc($3, time, $4), max(value) * $5 from readings group by 1, 2 order by 1, 2 limit $6 offset $7":                  "1h|epoch|day|Europe/Berlin|2|5|1",
		"select percentile_cont($1::float8) within group (order by value), round(avg(value)::numeric, $2) from readings where channel = $3 having count(*) > $4": "0.95|2|v|1",
		"select floor(extract(epoch from time) / $1) * $1, count(*) from readings group by floor(extract(epoch from time) / $1) * $1 order by 1":                 "86400",
		"select $1, $2 + 1, $3::date - $4::interval, to_timestamp($5) at time zone $6, case when $7 then $8 else 1.5 end, $9 || 'b', abs($10)":                   "a|1|2026-01-01|1 day|0|Asia/Tokyo|t|2|a|-1",
	} {
		answer := func(conn *pgconn.PgConn) outcome {
			described, err := conn.Prepare(t.Context(), "", text, nil)
			check(t, err)
			o := outcome{head: fmt.Sprint(described.ParamOIDs)}
			check(t, o.read(conn.ExecPrepared(t.Context(), "", bytes.Split([]byte(arguments), []byte("|")), nil, nil)))
			return o
		}
		if err := answer(us).differs(answer(them)); err != nil {
			t.Errorf("%s\n%v", text, err)
		}
	}
}
