package sql

import (
	"database/sql"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "github.com/lib/pq"
)

func run(t *testing.T, input, program string, args ...string) string {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaints
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, complaints.String())
	}
	return string(output)
}

func equal(t *testing.T, got, want string) {
	if t.Helper(); got != want {
		t.Error(outcome{rows: strings.Split(got, "\n")}.differs(outcome{rows: strings.Split(want, "\n")}))
	}
}

func psql(t *testing.T, server, script string) string {
	t.Helper()
	needs(t, "METERLINE_TEST_POSTGRES")
	return run(t, script, "psql", "-XqA", "-v", "ON_ERROR_STOP=1", server)
}

func TestPsqlShowsWhatItDoesOfPostgreSQL(t *testing.T) {
	const script = `\d readings
\d meters
select relnatts from pg_class where relname = 'meters';
select column_name, ordinal_position, data_type from information_schema.columns where table_name = 'meters' order by 2;
select * from latest order by 1, 2, 3;
\copy (select * from readings order by 1, 2, 3, 4) to stdout csv header
\set FETCH_COUNT 50
select time, value from readings order by 1, 2;`
	equal(t, psql(t, ours, script), psql(t, theirs, script))
	if listed := psql(t, ours, `\dt`); !strings.Contains(listed, "public|latest|table|meterline\npublic|meters|table|meterline\npublic|readings|table|meterline\n(3 rows)") {
		t.Error(listed)
	}
	psql(t, ours, "\\d+ latest\n\\dt+\n\\dn\n\\l")
}

// Past its first thousands of rows, an answer's fields are copied from those that it has had.
func TestLongAnswersKeepPostgreSQLsBytesInEachFormat(t *testing.T) {
	rows := `select '` + strings.Repeat("long", 20) + `', timestamptz '2026-01-01Z' + i % 9000 * interval '1 s', i % 3, (i % 7 - 3)::float8 * 0 / 3, (i % 11)::float8 / 3, 1, i % 2 = 0,
		nullif(i % 5, 0), i % 4 * -1e300::float8, i * 35184372088832, (array['', '0', '\.', 'a"b', e'\n'])[1 + i % 5], null from generate_series(1, 20000) i`
	script := rows + ";\n"
	for _, options := range []string{"format text", "format binary", "format csv, header", "format csv, delimiter ':', null '0'", "delimiter ' ', null 't'"} {
		script += "copy (" + rows + ") to stdout (" + options + ");\n"
	}
	script += "begin; declare c cursor for " + rows + "; fetch 10000 c; set timezone = 'Asia/Kolkata'; " + rows + "; commit;"
	equal(t, psql(t, ours, script), psql(t, theirs, script))
}

func TestPythonsDriversGetWhatTheyDoFromPostgreSQL(t *testing.T) {
	needs(t, "METERLINE_TEST_POSTGRES")
	python := needs(t, "METERLINE_TEST_SQL_PYTHON")
	equal(t, run(t, "", python, "testdata/clients.py", ours), run(t, "", python, "testdata/clients.py", theirs))
}

func TestJDBC(t *testing.T) {
	equal(t, run(t, "", "java", "-cp", needs(t, "METERLINE_TEST_JDBC"), "testdata/Client.java", gateway),
		strings.Repeat("100 -750 1.5 0.50000000000000000000\n", 8)+fmt.Sprintln(len(sampleRows()))+
			"latest\nmeters\nreadings\n1 feeder text\n2 meter text\n3 channel text\n4 time timestamptz\n5 value float8\n")
}

// ofSample makes a statement that is meant for the demo fit the sample.
var ofSample = strings.NewReplacer("power.kw", "kw", "voltage.v", "v", "interval '1 day'", "interval '40 years'", "8760", "1")

func TestTheTransformerRecipeFetchesOnlyAggregates(t *testing.T) {
	page, err := os.ReadFile("../../docs/guide/recipes.md")
	check(t, err)
	host, port, _ := net.SplitHostPort(gateway)
	recipe := regexp.MustCompile("(?s)(create extension.*?)(with quarters.*?)```").FindStringSubmatch(ofSample.Replace(string(page)))
	setUp, join := "begin;"+strings.NewReplacer("127.0.0.1", host, "8419", port).Replace(recipe[1]), recipe[2]
	peaks := psql(t, theirs, setUp+join)
	equal(t, peaks, psql(t, theirs, setUp+strings.ReplaceAll(join, "meterline.readings", "readings")))
	sent := regexp.MustCompile("Remote SQL: (.*)").FindStringSubmatch(psql(t, theirs, setUp+"explain verbose "+join))[1]
	t.Log(sent)
	plan := psql(t, ours, "explain "+strings.ReplaceAll(sent, "$1", "'2025-01-01'"))
	if !strings.Contains(peaks, "(4 rows)") || !strings.Contains(plan, "Keepers: group by (meter) every 15m0s") || strings.Contains(plan, "Gateway: group") {
		t.Errorf("%s\n%s", peaks, plan)
	}
}

func TestTheDashboardThroughGrafanasDrivers(t *testing.T) {
	dashboard, err := os.ReadFile("../../deploy/grafana-sql.json")
	check(t, err)
	const from, to = "'2025-10-25T20:00:00.123Z'", "'2025-10-26T08:00:00Z'"
	macros := strings.NewReplacer("$__timeFrom()", from, "$__timeTo()", to, "$__timeFilter(time)", "time BETWEEN "+from+" AND "+to,
		"$__timeGroupAlias(time, $__interval)", `floor(extract(epoch from time)/60)*60 AS "time"`, "${feeder:sqlstring}", "'9','14'")
	statements := []string{
		"select current_setting('server_version_num')::int / 100",
		"select count(extversion) from pg_extension",
		`select quote_ident(column_name), data_type from information_schema.columns where table_name = (parse_ident('readings'))[1]
			and table_schema in (select trim(path[n]) from string_to_array(current_setting('search_path'), ',') path, generate_series(1, 2) n)`,
	}
	for _, found := range regexp.MustCompile(`"(SELECT .*)"`).FindAllStringSubmatch(string(dashboard), -1) {
		statements = append(statements, ofSample.Replace(macros.Replace(found[1])))
	}
	for _, driver := range []string{"pgx", "postgres"} {
		db, err := sql.Open(driver, ours)
		check(t, err)
		defer db.Close()
		check(t, db.Ping())
		for _, text := range statements {
			rows, err := db.Query(text)
			check(t, err)
			if !rows.Next() {
				t.Errorf("%s: no rows, %v: %s", driver, rows.Err(), text)
			}
			check(t, rows.Close())
		}
	}
}
