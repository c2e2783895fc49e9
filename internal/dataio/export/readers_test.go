package export

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"meterline/client"
)

// Python's csv module takes an unclosed quote, and refuses only a cell over 131,072 characters.
func TestFailedCSVEndsInACellTooLongForPython(t *testing.T) {
	var out bytes.Buffer
	w := NewWriter(&out, CSV, false)
	writeAwkward(t, w, arrowBatchRows)
	w.Fail(errors.New("lost"))
	if cell := out.Len() - bytes.LastIndexByte(out.Bytes(), '"') - 1; cell <= 131072 {
		t.Errorf("the unclosed cell has %d bytes", cell)
	}
}

func findPython(t *testing.T) string {
	python := os.Getenv("METERLINE_TEST_PYTHON")
	if python == "" {
		t.Skip("set METERLINE_TEST_PYTHON to a Python with pyarrow, polars, duckdb and pandas")
	}
	return python
}

func TestAReaderThatOnlyCountsLinesTakesAFailedCSV(t *testing.T) {
	count := exec.CommandContext(t.Context(), findPython(t), "-c", "import polars, sys; print(polars.scan_csv(sys.stdin.buffer.read()).select(polars.len()).collect().item())")
	count.Stdin = strings.NewReader("a,b\n" + strings.Repeat("x,1\n", 5000) + string(failedCSV(errors.New("lost"), 2)))
	out, err := count.Output()
	if rows, _ := strconv.Atoi(strings.TrimSpace(string(out))); err != nil || rows < 5000 {
		t.Errorf("Polars' lazy count gives %q, %v; the manual says that it checks nothing", out, err)
	}
}

func TestUsersProgramsRejectAFailedCSV(t *testing.T) {
	python, dir := findPython(t), t.TempDir()
	text, number := Field{"a", TextKind}, Field{"b", IntegerKind}
	for name, fields := range map[string][]Field{"text": {text}, "number": {number}, "three": {text, number, {"c", TextKind}}} {
		for length, word := range map[string]string{"short": "x", "long": strings.Repeat("x", 1000)} { // readers guess a format from the first rows
			var out bytes.Buffer
			w, cells := NewResult(&out, CSV, fields, time.UTC), []Column{{Texts: []string{word}}, {Ints: []int64{7}}, {Texts: []string{word}}}
			for out.Len() == 0 {
				if err := w.Write(1, cells[:len(fields)]); err != nil {
					t.Fatal(err)
				}
			}
			w.Fail(errors.New("lost"))
			if err := os.WriteFile(filepath.Join(dir, name+"-"+length+".csv"), out.Bytes(), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	if output, err := exec.CommandContext(t.Context(), python, "testdata/failed.py", dir).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

// Spark refuses a whole file for one timestamp in nanoseconds.
func TestParquetHasTimestampsInMicroseconds(t *testing.T) {
	var changes bytes.Buffer
	if err := newChangeWriter(&changes, Parquet, true).Finish(nil); err != nil {
		t.Fatal(err)
	}
	file, err := parquet.OpenFile(bytes.NewReader(changes.Bytes()), int64(changes.Len()))
	if err != nil {
		t.Fatal(err)
	}
	for _, schema := range []*parquet.Schema{parquetSchema(pointLayout, true), parquetSchema(summaryLayout, true), file.Schema()} {
		if text := schema.String(); strings.Contains(text, "NANOS") || !strings.Contains(text, "MICROS") {
			t.Error(text)
		}
	}
}

func TestParquetHasExactTimesAndNoBoundsThatHideNaN(t *testing.T) {
	for _, gaps := range [][]client.Gap{nil, {{From: "a", To: "b"}}} {
		var out bytes.Buffer
		w := NewWriter(&out, Parquet, gaps != nil)
		want := writeAwkward(t, w, 10)
		if err := w.Finish(gaps); err != nil {
			t.Fatal(err)
		}
		in := bytes.NewReader(out.Bytes())
		rows, err := parquet.Read[struct {
			Nanos int64 `parquet:"time_ns,optional"`
		}](in, in.Size())
		file, openErr := parquet.OpenFile(in, in.Size())
		if err != nil || openErr != nil {
			t.Fatal(err, openErr)
		}
		for i, p := range want {
			if rows[i].Nanos != p.time {
				t.Fatalf("row %d is at %d, not %d", i, rows[i].Nanos, p.time)
			}
		}
		if values := file.Metadata().RowGroups[0].Columns[4]; values.MetaData.Statistics.MaxValue != nil || values.ColumnIndexLength != 0 {
			t.Errorf("the values have bounds: %+v", values)
		}
	}
}
