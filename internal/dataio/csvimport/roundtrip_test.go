package csvimport

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"meterline/internal/dataio/export"
	"meterline/internal/points/keys"
)

func FuzzExportThenImportChangesNoName(f *testing.F) {
	for _, name := range []string{" a", "a ", " ", "\u00a0a\u3000", "a\rb", "a\r\nb\n", "\r", `="7"`, `a,="b`, " =x", "'=x", "'7", `"`, `""a`, "time", "a|b|c|1706706000", "\ufeffa",
		"total", "2026-01-01", "# PARTIAL ANSWER", failureMark + ", x", strings.Repeat(`"`, keys.MaxIDLength)} {
		f.Add(name, name, name)
		f.Add("", name, "kw")
	}
	f.Fuzz(func(t *testing.T, feeder, meter, channel string) {
		series := keys.Series{Feeder: feeder, Meter: meter, Channel: channel}
		if checkNames(series, true) != nil {
			t.Skip()
		}
		var out bytes.Buffer
		w := export.NewWriter(&out, export.CSV, false)
		const rows = 300 // for names to straddle the decoder's buffers
		for i := range int64(rows) {
			if err := w.Write(series, []int64{i}, []float64{1}); err != nil {
				t.Fatal(err)
			}
		}
		if err := w.Finish(nil); err != nil {
			t.Fatal(err)
		}
		var got []keys.Series
		_, err := Read(&out, Options{}, func(s keys.Series, _ int64, _ float64) error { got = append(got, s); return nil })
		if err != nil || !slices.Equal(got, slices.Repeat([]keys.Series{series}, rows)) {
			t.Fatalf("%q came back %d times, as %q; %v", series, len(got), slices.Compact(got), err)
		}
	})
}

func TestAFailedExportIsNamed(t *testing.T) {
	var out bytes.Buffer
	w := export.NewWriter(&out, export.CSV, false)
	for i := int64(0); out.Len() == 0; i++ {
		if err := w.Write(keys.Series{Meter: "1", Channel: "kw"}, []int64{i}, []float64{1}); err != nil {
			t.Fatal(err)
		}
	}
	w.Fail(errors.New("lost"))
	if _, err := readText(t, &out, Options{SkipBadRows: true}); !errors.Is(err, errFailedExport) {
		t.Errorf("got %v", err)
	}
}
