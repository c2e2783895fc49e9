package csvimport

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meterline/client"
	"meterline/internal/dataio/export"
	"meterline/internal/points/keys"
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
		for _, zeros := range []int{1, 4096, 500_000} {
			spoilt[fmt.Sprint("cut before zeros: ", zeros)] = short + strings.Repeat("\x00", zeros)
			spoilt[fmt.Sprint("cut before zeros, and then joined: ", zeros)] = short + strings.Repeat("\x00", zeros) + short
			spoilt[fmt.Sprint("cut past the head, before zeros: ", zeros)] = long + strings.Repeat("\x00", zeros)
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
	checkFiles(t, []fileCase{{exportHeader + "\n14,7,kw,2026-01-01 00:00,1", Options{WholeFile: true}, "14/7/kw 2026-01-01T00:00:00 1"}})
}

// The manual states this limit: what is left is, byte for byte, the whole export of fewer readings.
func TestAnExportThatIsCutAtALineEndIsAShorterExport(t *testing.T) {
	series := keys.Series{Feeder: "14", Meter: "7", Channel: "kw"}
	whole := exported(t, export.CSV, 2, finish, series)
	cut := whole[:strings.LastIndexByte(whole[:len(whole)-1], '\n')+1]
	if shorter := exported(t, export.CSV, 1, finish, series); cut != shorter {
		t.Errorf("%q can be told from %q", cut, shorter)
	}
	checkFiles(t, []fileCase{{cut, Options{}, "14/7/kw 2026-01-01T00:00:00 12345.678"}})
}

func TestACutThatLeavesAValidFileIsImported(t *testing.T) {
	own := exported(t, export.CSV, 2, finish, keys.Series{Feeder: "14", Meter: "7", Channel: "kw"})
	const foreign = "meter,time,kw\n7,2026-01-01T00:00:00Z,99\n7,2026-01-01T00:30:00Z,100\n"
	for _, cut := range []string{own[:strings.LastIndexByte(own[:len(own)-1], '\n')+1], strings.TrimSuffix(foreign, "0\n")} {
		saved := 0
		_, err := Read(strings.NewReader(cut), Options{}, func(keys.Series, int64, float64) error { saved++; return nil })
		if rows := strings.Count(strings.TrimSpace(cut), "\n"); err != nil || saved != rows {
			t.Errorf("%q gave %d readings for its %d rows: %v", cut, saved, rows, err)
		}
	}
}

func TestAnExportWhoseFeedersWereMergedIsRefused(t *testing.T) {
	const merged = "14,1,kw,2026-01-01T00:00:00Z,1\n,2,kw,2026-01-01T00:00:00Z,2\n"
	if _, err := readExport(merged, Options{SkipBadRows: true}); err == nil || !strings.Contains(err.Error(), "merged cells") {
		t.Errorf("got %v", err)
	}
	if report, err := readExport(merged, Options{IDsAsWritten: true}); err != nil || report.Points != 2 {
		t.Errorf("as written: %+v, %v", report, err)
	}
}

// An export by meter may have the empty feeder anywhere, and so may several that are joined.
func TestEmptyFeedersInAnyOrderComeBackFromAnExport(t *testing.T) {
	const meters = 4
	for order := range 3 * 3 * 3 * 3 * 2 {
		var series []keys.Series
		points := 1 + order%2
		for rest := order / 2; len(series) < meters; rest /= 3 {
			series = append(series, keys.Series{Feeder: []string{"", "14", "15"}[rest%3], Meter: fmt.Sprint(len(series)), Channel: "kw"})
		}
		whole := exported(t, export.CSV, points, finish, series...)
		if points > 1 && strings.Contains(whole, `"`) {
			t.Errorf("no cell could pass for a merged one, but some are quoted:\n%s", whole)
		}
		for _, text := range []string{whole, exported(t, export.CSV, points, finish, series[:2]...) + exported(t, export.CSV, points, finish, series[2:]...)} {
			var got []keys.Series
			_, err := Read(strings.NewReader(text), Options{}, func(s keys.Series, _ int64, _ float64) error { got = append(got, s); return nil })
			slices.SortStableFunc(got, func(a, b keys.Series) int { return strings.Compare(a.Meter, b.Meter) })
			if err != nil || !slices.Equal(slices.Compact(got), series) {
				t.Errorf("got %q and %v from\n%s", got, err, text)
			}
		}
	}
}

func TestAnExportWhoseIDsWereSpoiltIsRefused(t *testing.T) {
	for _, ids := range []string{"14.0,7", "14,8.812E+03", `14,"8,812"`, ",8812.0", "NULL,7", "14,#N/A"} {
		rows := ids + ",kw,2026-01-01T00:00:00Z,1\n"
		if _, err := readExport(rows, Options{SkipBadRows: true}); err == nil || !strings.Contains(err.Error(), "--ids-as-written") {
			t.Errorf("%s: %v", ids, err)
		}
		if report, err := readExport(rows, Options{IDsAsWritten: true}); err != nil || report.Points != 1 {
			t.Errorf("%s, as written: %+v, %v", ids, report, err)
		}
	}
	for _, format := range []export.Format{export.CSV, export.Table} {
		own := exported(t, format, 20_000, finish, keys.Series{Feeder: "14", Meter: "null", Channel: "kw"}, keys.Series{Feeder: "14", Meter: "8,812", Channel: "kw"}, keys.Series{Feeder: "14.0", Meter: "8", Channel: "kw"})
		if report, err := Read(strings.NewReader(own), Options{}, func(keys.Series, int64, float64) error { return nil }); err != nil || report.Points != 60_000 {
			t.Errorf("%s of such ids: %+v, %v", format, report, err)
		}
	}
}

func TestATableGivesItsNamesExactlyOrIsRefused(t *testing.T) {
	for _, s := range []keys.Series{{Meter: "7", Channel: "kw"}, {Meter: "a b", Channel: "kw"}, {Feeder: "14", Meter: "a\tb", Channel: "kw"}, {Feeder: "14", Meter: "7"}} {
		text := exported(t, export.Table, 1, finish, keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}, s)
		if got, err := readText(t, strings.NewReader(text), Options{SkipBadRows: true}); !errors.Is(err, errInexactTable) {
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

func TestACutLastIDOrTimeReplacesNoOtherReading(t *testing.T) {
	checkFiles(t, []fileCase{
		{"time,kw,meter\n1767225600,1,8812\n1767225601,2,88", Options{}, "!may be cut short"},
		{"time,kw,meter\n1767225600,1,7\n1767225600,1,8812\n1767225601,1,7\n1767225601,2,88", Options{}, "!may be cut short"},
		{"meter,kw,time\n1,1,2026-01-30 13:00:00\n1,2,2026-01-3", Options{SkipBadRows: true}, "!may be cut short"},
		{"time,kw,meter\n1767225600,1,8812\n1767225600,2,8813", Options{}, "/8812/kw 2026-01-01T00:00:00 1; /8813/kw 2026-01-01T00:00:00 2"},
		{"meter,kw,time\n1,1,2026-01-30\n1,2,2026-01-31", Options{}, "/1/kw 2026-01-30T00:00:00 1; /1/kw 2026-01-31T00:00:00 2"},
	})
}

func TestACutExportThatWasSavedOnWindowsIsRefused(t *testing.T) {
	whole := exported(t, export.CSV, 1, finish, keys.Series{Feeder: "14", Meter: "7", Channel: "kw"})
	for _, text := range []string{"\ufeff" + whole, strings.ReplaceAll(whole, "\n", "\r\n")} {
		checkFiles(t, []fileCase{{text, Options{}, "14/7/kw 2026-01-01T00:00:00 12345.678"}, {text[:len(text)-7], Options{}, "!stops in mid-row"}})
	}
}
