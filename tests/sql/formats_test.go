package sql

import (
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

func post(t *testing.T, wantStatus int, format, text string) string {
	t.Helper()
	response, err := http.Post("http://"+gateway+"/v1/sql?format="+format, "text/plain", strings.NewReader(text))
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if check(t, err); response.StatusCode != wantStatus {
		t.Errorf("%.80s: %s %.300s", text, response.Status, body)
	}
	return string(body)
}

const everyKind = `select '=' || meter "a,""b", time, time at time zone 'UTC-1' as local, time::date as day, value, value::numeric(4, 2), 'NaN'::float8 as nan,
	2 n, value > 1 as big, null::int as none, interval '1 day' as span from readings where time < '1970-01-01'`

func TestTextFormats(t *testing.T) {
	for format, want := range map[string]string{
		"csv": `"a,""b",time,local,day,value,value,nan,n,big,none,span
'=100,1969-12-31T23:59:59.25Z,1970-01-01T00:59:59.25,1969-12-31,1.5,1.50,NaN,2,true,,1 day
`,
		"json": `{"rows":[
{"a,\"b":"=100","time":"1969-12-31T23:59:59.25Z","local":"1970-01-01T00:59:59.25","day":"1969-12-31","value":1.5,"value_2":1.50,"nan":"NaN","n":2,"big":true,"none":null,"span":"1 day"}
],"partial":false}
`,
	} {
		equal(t, post(t, http.StatusOK, format, everyKind), want)
	}
	equal(t, run(t, "", binary, "sql", "--addr", node, everyKind), run(t, "\ufeff"+everyKind+";\r\n", binary, "sql", "--addr", gateway, "-"))
	for _, text := range []string{"", "selec", "select 1; select 2", "set time zone 'UTC'", "select value / 0 from readings", "select $1", "select '\xff'"} {
		post(t, http.StatusBadRequest, "csv", text)
	}
}

func TestPyarrowReadsTheBinaryFormats(t *testing.T) {
	python, file := needs(t, "METERLINE_TEST_SQL_PYTHON"), filepath.Join(t.TempDir(), "answer")
	for format, read := range map[string]string{"arrow": "pyarrow.ipc.open_stream(sys.argv[1]).read_all()", "parquet": "pyarrow.parquet.ParquetFile(sys.argv[1]).read(use_threads=False)"} {
		check(t, os.WriteFile(file, []byte(post(t, http.StatusOK, format, everyKind)), 0o600))
		equal(t, run(t, "", python, "-c", "import sys, pyarrow.parquet\nt = "+read+"\nfor f in t.schema: print(f.name, f.type, t[f.name][0])", file), `a,"b string =100
time timestamp[us, tz=UTC] 1969-12-31 23:59:59.250000+00:00
local timestamp[us] 1970-01-01 00:59:59.250000
day date32[day] 1969-12-31
value double 1.5
value_2 double 1.5
nan double nan
n int64 2
big bool True
none int64 None
span string 1 day
`)
	}
}

func TestAnErrorAfterTheFirstRowsBreaksTheAnswer(t *testing.T) {
	for _, format := range []string{"csv", "json", "arrow"} {
		response, err := http.Post("http://"+gateway+"/v1/sql?format="+format, "text/plain", strings.NewReader("select n, 1 / (500000 - n) from generate_series(1, 500000) n"))
		check(t, err)
		if _, err := io.Copy(io.Discard, response.Body); err == nil {
			t.Errorf("%s ended as if it were whole, with %s", format, response.Status)
		}
		response.Body.Close()
	}
}

func TestNoFormatTurnsAValueIntoAnother(t *testing.T) {
	const odd = "select 'infinity'::timestamptz a, '-infinity'::date b, 230.1::real c, 1e400 d"
	huge := "1" + strings.Repeat("0", 400)
	equal(t, post(t, http.StatusOK, "csv", odd), "a,b,c,d\ninfinity,-infinity,230.1,"+huge+"\n")
	equal(t, post(t, http.StatusOK, "json", odd), `{"rows":[
{"a":"infinity","b":"-infinity","c":230.1,"d":`+huge+`}
],"partial":false}
`)
	for _, format := range []string{"arrow", "parquet"} {
		for _, text := range []string{"select 'infinity'::date", "select '-infinity'::timestamp", "select 1e400", "select 871687140000123457::numeric"} {
			post(t, http.StatusBadRequest, format, text)
		}
		post(t, http.StatusOK, format, "select 1e30 a, 1/3.0 b, -1152921504606846976::numeric c")
	}
}

// PostgreSQL also adds up the squares, which overflow.
func TestAvgFailsWherePostgreSQLOverflows(t *testing.T) {
	if body := post(t, http.StatusBadRequest, "csv", "select avg(x) from (values (1e200::float8), (-1e200)) v(x)"); !strings.Contains(body, "overflow") {
		t.Error(body)
	}
}

func TestKeepersAvgGivesTheMeanWherePostgreSQLOverflows(t *testing.T) {
	mean := func(factors string) float64 {
		body := post(t, http.StatusOK, "csv", "select avg(value"+factors+") from readings where channel = 'v'")
		value, err := strconv.ParseFloat(strings.Fields(body)[1], 64)
		check(t, err)
		return value
	}
	if plain, vast := mean(""), mean(strings.Repeat(" * 1e19", 9)); !(math.Abs(vast/1e171/plain-1) < 1e-9) {
		t.Errorf("the mean is %v, and that of 1e171 times the values %v", plain, vast)
	}
}
