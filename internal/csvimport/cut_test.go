package csvimport

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meterline/client"
	"meterline/internal/export"
	"meterline/internal/keys"
)

const exportedValue = 12345.678

// exported writes so many points of each series, and then ends the answer.
func exported(t *testing.T, format export.Format, points int, end func(export.Writer), series ...keys.Series) string {
	var out bytes.Buffer
	w := export.NewWriter(&out, format, true)
	for _, s := range series {
		for i := range int64(points) {
			if err := w.Write(s, []int64{1767225600e9 + i*1e9}, []float64{exportedValue}); err != nil {
				t.Fatal(err)
			}
		}
	}
	end(w)
	return out.String()
}

func finish(w export.Writer) { _ = w.Finish(nil) }

func TestACutExportIsRefused(t *testing.T) {
	series := keys.Series{Feeder: "14", Meter: "7", Channel: "kw"}
	for _, format := range []export.Format{export.CSV, export.Table} {
		read := func(text string) error {
			_, err := Read(bytes.NewBufferString(text), Options{SkipBadRows: true}, func(_ keys.Series, _ int64, value float64) error {
				if value != exportedValue {
					t.Errorf("%s: %v was saved", format, value)
				}
				return nil
			})
			return err
		}
		short, long := exported(t, format, 2, finish, series), exported(t, format, 20_000, finish, series)
		if err := errors.Join(read(short), read(long), read(short+short), read(exported(t, format, 0, finish))); err != nil {
			t.Errorf("%s, whole: %v", format, err)
		}
		spoilt := map[string]string{
			"cut past the head":   long[:len(long)-4],
			"cut and then joined": short[:len(short)-4] + short,
			"failed":              exported(t, format, 20_000, func(w export.Writer) { w.Fail(errors.New("lost")) }, series),
		}
		for points := range 2 {
			partial := exported(t, format, points, func(w export.Writer) { _ = w.Finish([]client.Gap{{From: `"a"`, To: "b", Reason: "down"}}) }, series)
			spoilt[fmt.Sprint("partial and joined, with ", points)] = partial + short
			spoilt[fmt.Sprint("partial, and saved on Windows, with ", points)] = strings.ReplaceAll(short+partial, "\n", "\r\n")
		}
		for end := 1; end < len(short); end++ {
			if short[end-1] != '\n' {
				spoilt[fmt.Sprint("cut at ", end)] = short[:end]
			}
		}
		for how, text := range spoilt {
			if read(text) == nil {
				t.Errorf("%s, %s: it was imported", format, how)
			}
		}
	}
	checkFiles(t, []fileCase{{exportHeader + "\n14,7,kw,2026-01-01 00:00,1", Options{}, "14/7/kw 2026-01-01T00:00:00 1"}})
}

func TestATableGivesItsNamesExactlyOrIsRefused(t *testing.T) {
	for _, s := range []keys.Series{{Meter: "7", Channel: "kw"}, {Meter: "a b", Channel: "kw"}, {Feeder: "14", Meter: "a\tb", Channel: "kw"}, {Feeder: "14", Meter: "7"}} {
		text := exported(t, export.Table, 1, finish, keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}, s)
		if got, err := readText(strings.NewReader(text), Options{SkipBadRows: true}); !errors.Is(err, errInexactTable) {
			t.Errorf("%q: %s, %v", s, got, err)
		}
	}
}

func TestAnExportOfAnyStoredPointImports(t *testing.T) {
	for _, s := range []keys.Series{{Feeder: "14", Meter: "7"}, {Feeder: "1,000", Meter: "8812.0", Channel: "kw"}} {
		times := []int64{keys.MinTime, keys.MinTime + 1, 0, keys.MaxTime - 2, keys.MaxTime - 1}
		var out bytes.Buffer
		w := export.NewWriter(&out, export.CSV, false)
		if err := errors.Join(w.Write(s, times, make([]float64, len(times))), w.Finish(nil)); err != nil {
			t.Fatal(err)
		}
		var got []int64
		_, err := Read(&out, Options{}, func(series keys.Series, at int64, _ float64) error {
			if series == s {
				got = append(got, at)
			}
			return nil
		})
		if err != nil || !slices.Equal(got, times) {
			t.Errorf("%q: %v, %v", s, got, err)
		}
	}
	checkFiles(t, []fileCase{{"t,w\n2262-04-11T00:00:00Z,1\n2262-04-11T23:59:59Z,1\n", Options{}, "!line 3"}})
}
