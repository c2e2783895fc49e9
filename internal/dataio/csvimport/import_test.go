package csvimport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"meterline/internal/points/keys"
)

// readText also holds the same table to its result as Parquet, if it is given as a string.
func readText(t testing.TB, in io.Reader, o Options) (string, error) {
	t.Helper()
	if text, ok := in.(*strings.Reader); ok {
		rest, _ := io.ReadAll(new(*text))
		checkAsParquet(t, string(rest), o)
	}
	return listPoints(func(sink Sink) (Report, error) { return Read(in, o, sink) })
}

func listPoints(read func(Sink) (Report, error)) (string, error) {
	var points []string
	_, err := read(func(s keys.Series, at int64, value float64) error {
		points = append(points, fmt.Sprintf("%s/%s/%s %s %v", s.Feeder, s.Meter, s.Channel, time.Unix(0, at).UTC().Format("2006-01-02T15:04:05.999999999"), value))
		return nil
	})
	return strings.Join(points, "; "), err
}

func TestOneTableSavedManyWays(t *testing.T) {
	const want = "/1/kw 2024-01-31T13:00:00 1.5; /1/kw 2024-02-01T00:00:00 -1234"
	for _, text := range []string{
		"time,kw\n2024-01-31T13:00:00Z,1.5\n2024-02-01T01:00:00+01:00,-1234.0",
		"\ufeffkw;Zeit;\r\n1,5;31.01.2024 13:00;\r\n;;\r\n-1.234;31.01.2024 24:00;\r\n",
		"time\tkw\r1/31/2024 1:00 PM\t1.5e0\r2/1/2024 12:00:00 AM\t-1,234\r",
		"sep=;\nDate;Time;kw\n31/01/2024;13:00;1,5\n01/02/2024;00:00;\u22121 234\nTotal;;-1232,5\n",
		"date time kw\n2024-01-31 13:00:00   1.5\n  \n2024-02-01 00:00:00 -1234 \n",
		"Site report,\nExported,2024-03-01\n\ntime,kw\n(UTC),(kW)\n31 Jan 2024 13:00,1.5\n\"Feb 1, 2024\",-1234\n",
		",kw,note\n1706706000,1.5,ok\n1706706001,n/a,\n,kw,note\n1706745600.000,-1234,late\n",
		"\"timestamp_ms\", \"kw\"\n\"1706706000000\", \"1,5\"\n\"1706745600000\", \"-1234\"\n",
		"Time,Unix,kw\n2024-01-31 13:00:00,1706706000,1.5\n2024-02-01 00:00:00,1706745600,-1234\n",
		"Date,Unix,kw\n01/31/24 13:00,1706706000,1.5\n02/01/24 00:00,1706745600,-1234\n",
		"when|kw\n202401311300|+1.5\n202402010000|-1234\n",
		"\xff\xfe" + strings.Join(strings.Split("t,kw\n1706706000,1.5\n1706745600,-1234\n", ""), "\x00") + "\x00",
	} {
		if got, err := readText(t, iotest.OneByteReader(strings.NewReader(text)), Options{Meter: "1"}); got != want || err != nil {
			t.Errorf("%q:\ngot %s, %v", text, got, err)
		}
		checkAsParquet(t, text, Options{Meter: "1"})
	}
}

func TestFiles(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	one, local := Options{Meter: "1"}, Options{Meter: "1", Zone: berlin}
	const autumn = "t,w\n2026-10-25 01:30,1\n2026-10-25 02:00,2\n2026-10-25 02:30,3\n2026-10-25 02:00,4\n2026-10-25 02:30,5\n2026-10-25 03:00,6\n"
	for _, c := range []struct {
		text    string
		options Options
		want    string // the points, or part of the error
	}{
		{"feeder,meter,channel,time,value\n,007,\"p.kw,phase=a\",1706706000.000000001,NaN\n'=x,7,c,1706706000,-0.0\n", Options{},
			"/007/p.kw,phase=a 2024-01-31T13:00:00.000000001 NaN; =x/7/c 2024-01-31T13:00:00 -0"},
		{"1,2,c,1706706000,inf\n1,2,c,1706706001,-inf\n", Options{}, "1/2/c 2024-01-31T13:00:00 +Inf; 1/2/c 2024-01-31T13:00:01 -Inf"},
		{"14,1234567890,kw,2024-01-31,2\n", Options{}, "14/1234567890/kw 2024-01-31T00:00:00 2"},
		{"Meter ID,time,a,b\n1234567890,1706706000,1,\n", Options{Feeder: "9"}, "9/1234567890/a 2024-01-31T13:00:00 1"},
		{"1706706000 323\n", one, "/1/value 2024-01-31T13:00:00 323"},
		{"time,8812,1234567890\n1706706000,1,2\n", one, "/1/8812 2024-01-31T13:00:00 1; /1/1234567890 2024-01-31T13:00:00 2"},
		{"date,w\n45322.5416666667,1\n", Options{Meter: "1", TimeFormat: excelDays}, "/1/w 2024-01-31T13:00:00 1"},
		{"t,w\n01/02/24,1\n", Options{Meter: "1", TimeFormat: monthFirst}, "/1/w 2024-01-02T00:00:00 1"},
		{"t,Z\xe4hler\n2024-01-31,1\n", Options{Meter: "1", Encoding: "latin1"}, "/1/Zähler 2024-01-31T00:00:00 1"},
		{"t,w\n2024-01-30,x1\n2024-01-31,1\n", Options{Meter: "1", SkipBadRows: true}, "/1/w 2024-01-31T00:00:00 1"},
		{autumn, local, "/1/w 2026-10-24T23:30:00 1; /1/w 2026-10-25T00:00:00 2; /1/w 2026-10-25T00:30:00 3; /1/w 2026-10-25T01:00:00 4; /1/w 2026-10-25T01:30:00 5; /1/w 2026-10-25T02:00:00 6"},
		{"t,w\n2026-10-25 03:00,3\n2026-10-25 02:00,2\n2026-10-25 02:00,1\n", local, "/1/w 2026-10-25T02:00:00 3; /1/w 2026-10-25T01:00:00 2; /1/w 2026-10-25T00:00:00 1"},
		{"t,a,b\n2026-10-25 02:00,1,\n2026-10-25 02:00,2,3\n", Options{Meter: "1", Zone: berlin, RepeatedHour: PairedPasses}, "/1/a 2026-10-25T00:00:00 1; /1/a 2026-10-25T01:00:00 2; /1/b 2026-10-25T01:00:00 3"},
		{"t,w\n2026-10-25 02:00,1\n", Options{Meter: "1", Zone: berlin, RepeatedHour: SecondPass}, "/1/w 2026-10-25T01:00:00 1"},

		{autumn, one, "line 5: the time goes back"},
		{"t,w\n2026-10-25 02:00,1\n", local, "--repeated-hour"},
		{"t,w\n2026-03-29 02:30,1\n", local, "never happened"},
		{"t,w\n01/02/2024,1\n", Options{Meter: "1", SkipBadRows: true}, "line 2: column \"t\": \"01/02/2024\" could be day first or month first"},
		{"t;w\n2024-01-31;1,234\n", one, "--decimal"},
		{"t;w\n2024-01-31;1.234\n", one, "--decimal"},
		{"t,w\n2024-01-31,1,5\n", one, "line 2: the table has 2 columns, but this row has 3"},
		{"t,a,b\n2024-01-30,1,2\n2024-01-31,1", one, "line 3: the table has 3 columns"},
		{"t,w\n2024-01-31,9007199254740993\n", one, "cannot hold"},
		{"t,w\n2024-02-30,1\n", one, "not a date"},
		{"time,w\noops,1\n2024-01-31,1\n", one, "line 2"},
		{"t,w\n2024-01-30,about 1\n2024-01-31,1\n", one, "line 2"},
		{"t,a,b\n2024-01-31,1,2 kW\n", one, "\"2 kW\" is not a number"},
		{"t,w\n1706706000,1\n1706706000000,1\n", one, "line 3"},
		{"date,w\n45322.5,1\n", one, "excel"},
		{"t,w\n2024013100,1\n2024013101,1\n2024013102,1\n2024013103,1\n", one, "YYYYMMDDHH"},
		{"start,end,w\n2024-01-31 00:00,2024-01-31 00:30,1\n", one, "--time-column"},
		{"x,Site A\nt,w\n2024-01-31,1\n", one, "--header-line"},
		{"t,kind,w\n2024-01-31,in,1\n2024-01-31,out,2\n", one, "column \"kind\" is all that tells"},
		{"t,w,w\n2024-01-31,1,2\n", one, "two columns"},
		{"t,w\n2024-01-31,1\n", Options{}, "--meter"},
		{"t,meter,w\n2024-01-31,5,1\n", one, "both --meter and"},
		{"t,Z\xe4hler\n2024-01-31,1\n", one, "--encoding"},
		{"t,w\n2024-01-29,1\n2024-01-30,\"1\n2024-01-31,1\n", Options{Meter: "1", SkipBadRows: true}, "line 3: a quotation mark"},
		{"feeder,meter,channel,time,value\n1,2,c,2024-01-31,1\n# PARTIAL ANSWER,,,missing x,y\n", Options{}, "line 3"},
		{"t,w\n", one, "no row holds"},
		{"", one, "empty"},
	} {
		got, err := readText(t, strings.NewReader(c.text), c.options)
		if err == nil && got != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q:\n got %s, %v\nwant %s", c.text, got, err, c.want)
		}
	}
}

func TestDateOrderIsSettledBeyondTheHead(t *testing.T) {
	text := "t,w\n" + strings.Repeat("01/02/2024 00:00,1\n", headBytes/10) + "13/02/2024 00:00,2\n"
	if got, err := readText(t, strings.NewReader(text), Options{Meter: "1"}); err != nil || !strings.HasPrefix(got, "/1/w 2024-02-01") {
		t.Errorf("a file: %.40s, %v", got, err)
	}
	if got, err := readText(t, bytes.NewBufferString(text), Options{Meter: "1"}); err == nil || got != "" {
		t.Errorf("a pipe: %.40s, %v", got, err)
	}
}

func TestReformattedIDsGetOneNote(t *testing.T) {
	for id, want := range map[string]int{"8812.0": 1, "8,812": 1, "8\u00a0812": 1, "1.23457E+11": 1, "8812": 0, "10.0.0.1": 0, "A 812": 0, "1E5": 0} {
		notes := 0
		_, err := readText(t, strings.NewReader("meter;time;w\n"+id+";1706706000;1\n7;1706706000;1\n"+id+";1706706010;1\n"), Options{IDsAsWritten: true, Note: func(string) { notes++ }})
		if err != nil || notes != want {
			t.Errorf("%q: %d notes, %v", id, notes, err)
		}
	}
}

func (r *rows) readAhead(yield func(*row, error) bool) {
	for b := range r.blocks(func(*block) {}) {
		for next, err := range b.all {
			if !yield(next, err) {
				return
			}
		}
	}
}

// FuzzBlocks puts a block of plain lines on either side of the text, so that both ways of splitting take turns.
func FuzzBlocks(f *testing.F) {
	for _, text := range []string{"", "a, b ,\u00a0c\r\n\r\n\n \n,\t\n", "\"a\nb\",\"c\n\nd\"\n", "a\"b\n", "\"a\nb\"c\n", "a\t\tb\n"} {
		f.Add(text, byte(0), uint8(0))
		f.Add(text, byte(1), uint8(3))
	}
	f.Fuzz(func(t *testing.T, text string, choice byte, short uint8) {
		plain, separator := strings.Repeat(strings.Repeat("x", 4095)+"\n", blockBytes/4096), rune(",\t; "[choice%4])
		text = plain[short:] + text + plain + text + plain + plain + "end"
		each := newRows(strings.NewReader(text), separator)
		for got, err := range newRows(strings.NewReader(text), separator).readAhead {
			want, wantErr := each.next()
			if got.line != want.line || !slices.Equal(got.cells, want.cells) || fmt.Sprint(err) != fmt.Sprint(wantErr) {
				t.Fatalf("line %d is %.20q, %v; want line %d, %.20q, %v", got.line, got.cells, err, want.line, want.cells, wantErr)
			}
		}
		if rest, err := each.next(); !errors.Is(err, io.EOF) {
			t.Fatalf("line %d was left out: %v", rest.line, err)
		}
	})
}

func TestReadErrorEndsTheImport(t *testing.T) {
	text := "t,w\n" + strings.Repeat("1706706000,1\n", headBytes/5)
	if _, err := readText(t, io.MultiReader(strings.NewReader(text), iotest.TimeoutReader(strings.NewReader(text))), Options{Meter: "1"}); !errors.Is(err, iotest.ErrTimeout) {
		t.Errorf("got %v", err)
	}
}

func TestRealMeterFiles(t *testing.T) {
	folder := os.Getenv("METERLINE_TEST_DATA")
	if folder == "" {
		t.Skip("METERLINE_TEST_DATA is not set")
	}
	for _, c := range []struct {
		name, separator        string
		headerRows, firstValue int
	}{{"ukdale_house1_mains_6s.dat", " ", 0, 1}, {"refit_house4_8s.csv", ",", 1, 2}, {"ausgrid_customer12_30min.csv", ",", 1, 1}} {
		data, err := os.ReadFile(filepath.Join(folder, c.name))
		if err != nil {
			t.Fatal(err)
		}
		var got, want []string
		for _, line := range strings.Split(strings.TrimSpace(string(data)), "\n")[c.headerRows:] {
			cells := strings.Split(strings.TrimSpace(line), c.separator)
			seconds, _ := strconv.ParseInt(cells[0], 10, 64)
			if at, err := time.Parse(time.DateTime, cells[0]); err == nil {
				seconds = at.Unix()
			}
			for _, cell := range cells[c.firstValue:] {
				value, _ := strconv.ParseFloat(cell, 64)
				want = append(want, fmt.Sprintf("%d %x", seconds*1e9, value))
			}
		}
		_, err = Read(bytes.NewReader(data), Options{Meter: "1"}, func(_ keys.Series, at int64, value float64) error {
			got = append(got, fmt.Sprintf("%d %x", at, value))
			return nil
		})
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: %d of %d points, or other ones; error %v", c.name, len(got), len(want), err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("title\nDate;Time;kw;\n31.01.2024;13:00;1,5;\n", "1")
	f.Add("feeder,meter,channel,time,value\n1,2,c,2026-10-25T02:00:00,1\n", "")
	f.Add("Time Unix a\n2024-01-31 1706706000 1\n", "1")
	f.Add("date,period,unit,tz,w\n2026-10-25,3,kWh,+01:00,=\"1\"\n", "1")
	f.Add(",date,01:45-02:00,02:00-02:15,02:00-02:15\n0,2026-10-25,1,2,3\n", "1")
	f.Add("t,w\n2026-10-25 02:30-02:00,1\n2026-10-25T02:00-05:00,2\n", "1")
	berlin, _ := time.LoadLocation("Europe/Berlin")
	f.Fuzz(func(t *testing.T, text, meter string) {
		for _, o := range []Options{{}, {PeriodEdge: PeriodEnd}, {PeriodEdge: PeriodStart, Period: time.Hour}, {ChannelColumns: []string{"2"}, Midnight: DayEnd}} {
			o.Meter, o.Zone, o.SkipBadRows = meter, berlin, true
			_, _ = Read(strings.NewReader(text), o, func(s keys.Series, at int64, _ float64) error {
				if err := checkNames(s, true); err != nil || at == keys.MaxTime {
					t.Fatalf("point %v at %d cannot be stored: %v", s, at, err)
				}
				return nil
			})
		}
	})
}

func BenchmarkRead(b *testing.B) {
	long, wide := []byte("feeder,meter,channel,time,value\n"), []byte("meter;time;a;b;c\n")
	for i := range 1_000_000 {
		at := time.Unix(1767225600+int64(i)*10, 0).UTC()
		long = fmt.Appendf(long, "14,%d,power.kw,%s,%v\n", 10_000_000+i/1000, at.Format(time.RFC3339), float64(i*37%9000)/1000)
		wide = fmt.Appendf(wide, "8812;%s;%d,5;230,%d;%d\n", at.Format("02.01.2006 15:04:05"), i%90, i%10, i)
	}
	for name, text := range map[string][]byte{"long": long, "wide": wide} {
		b.Run(name, func(b *testing.B) {
			points := 0
			for b.Loop() {
				if _, err := Read(bytes.NewReader(text), Options{}, func(keys.Series, int64, float64) error { points++; return nil }); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(points), "ns/point")
		})
	}
}

func FuzzPlainClock(f *testing.F) {
	for _, text := range []string{"00:00:00", "23:59:59Z", "24:00:01", "12:60:00", "1a:00:00", "12:00:00+"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		seconds, plain := plainClock(text)
		if w, ok := scanClock(text); plain && (!ok || w.clock != time.Duration(seconds)*time.Second || w.zoned != (len(text) > 8)) {
			t.Errorf("%q is %d s, but scans as %+v", text, seconds, w)
		}
	})
}
