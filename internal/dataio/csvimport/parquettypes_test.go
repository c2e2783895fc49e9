package csvimport

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"
)

func writtenBy(t *testing.T, name string) []byte {
	file, err := os.ReadFile("testdata/" + name + ".parquet")
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// DuckDB 1.5.1 wrote these rows with PARQUET_VERSION V2.
func TestDeltasOf33BitsGiveTheirOwnValues(t *testing.T) {
	var want []string
	for i := range int64(200) {
		at := time.Unix(1767225600+900*(i/2), 0).UTC().Format("01-02T15:04:05")
		if i%7 != 3 {
			want = append(want, fmt.Sprintf("/%d/wh %s %v", 1+i%2, at, float64(i%2*2_900_000_000+100_000_000+i)))
		}
		want = append(want, fmt.Sprintf("/%d/net %s %v", 1+i%2, at, float64((i%2*2-1)*2_000_000_000+i)))
	}
	if got, err := importParquet(writtenBy(t, "duckdb-wide-deltas"), Options{}); got != strings.Join(want, "; ") || err != nil {
		t.Errorf("got %.300s, %v", got, err)
	}
}

func TestTimesInINT96(t *testing.T) {
	noted := ""
	for _, c := range []struct {
		writer  string
		options Options
		want    string
	}{
		{"fastparquet", Options{}, "/8812/kw 01-01T00:00:00 1.5; /8812/kw 01-01T00:15:00 2.5"},
		{"pyarrow", Options{Meter: "1", Zone: zone(t, "Europe/Berlin")}, "/1/kw 01-01T00:00:00 1.5; /1/kw 01-01T00:15:00.25 2.5"},
		{"pyarrow", Options{Meter: "1", Note: func(note string) { noted += note }}, "/1/kw 01-01T01:00:00 1.5; /1/kw 01-01T01:15:00.25 2.5"},
	} {
		if got, err := importParquet(writtenBy(t, c.writer+"-int96"), c.options); got != c.want || err != nil {
			t.Errorf("%s: got %s, %v", c.writer, got, err)
		}
	}
	if !strings.Contains(noted, "read as UTC") {
		t.Errorf("the notes are %q", noted)
	}
}

func TestTypesThatParquetLacksAreNotReadings(t *testing.T) {
	for name, want := range map[string]string{
		"duckdb-interval":    "14/8812/kwh 01-13T00:30:00 1.5; 14/8812/kwh 01-13T01:00:00 3; 14/8812/kwh 01-13T01:30:00 4.5",
		"pandas-timedelta":   "/8812/kwh 01-13T00:30:00 1.5",
		"polars-duration":    "/8812/kwh 01-13T00:30:00 1.5",
		"pandas-lengths":     `column "dark" may be a time of day or a length of time; pass --time-column 2,3, or --ignore-column 3`,
		"pandas-period":      "/8812/kwh 01-13T10:00:00 1.5",
		"pandas-range-index": `pandas has not stored the index "feeder" as a column; write the file with index=True`,
	} {
		got, err := importParquet(writtenBy(t, name), Options{})
		if err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

func TestADamagedFileOfOddPagesCausesNoPanic(t *testing.T) {
	for _, name := range []string{"duckdb-wide-deltas", "pyarrow-int96", "duckdb-interval", "polars-duration"} {
		refused := 0
		for at := range len(writtenBy(t, name)) {
			bad := writtenBy(t, name)
			bad[at] ^= 1 << (at % 8)
			if _, err := importParquet(bad, Options{Feeder: "1", Meter: map[string]string{"pyarrow-int96": "1"}[name]}); err != nil {
				refused++
			}
		}
		if refused < 100 {
			t.Errorf("%s: only %d changes are refused", name, refused)
		}
	}
}

func TestParquetTypes(t *testing.T) {
	noon := time.Date(2026, time.January, 1, 12, 0, 0, 0, time.UTC)
	type row[ID, Value any] struct {
		Meter ID        `parquet:"meter"`
		Time  time.Time `parquet:"time,timestamp(microsecond)"`
		KW    Value     `parquet:"kw"`
	}
	type decimals struct {
		Meter [16]byte  `parquet:"meter,decimal(0:38)"`
		Time  time.Time `parquet:"time,timestamp(microsecond)"`
		KW    [2]byte   `parquet:"kw,decimal(3:4)"`
	}
	type uuids struct {
		Meter [16]byte  `parquet:"meter,uuid"`
		Time  time.Time `parquet:"time,timestamp(microsecond)"`
		KW    float64   `parquet:"kw"`
	}
	type frame struct {
		Meter string  `parquet:"meter"`
		Time  int64   `parquet:"time,timestamp(microsecond)"`
		KW    float64 `parquet:"kw"`
		Volts string  `parquet:"volts"`
		Index int64   `parquet:"__index_level_0__"`
	}
	type exact struct {
		Meter string    `parquet:"meter"`
		Time  time.Time `parquet:"time,timestamp(microsecond)"`
		KW    float64   `parquet:"kw"`
		Nanos int64     `parquet:"time_ns"`
	}
	type deltas struct {
		Meter int32     `parquet:"meter,delta"`
		Time  time.Time `parquet:"time,timestamp(microsecond)"`
		KW    int32     `parquet:"kw,optional,delta,zstd"`
	}
	for name, c := range map[string]struct {
		file    []byte
		options Options
		want    string
	}{
		"decimals":                      {parquetOf(t, decimals{[16]byte{14: 0x22, 15: 0x6c}, noon, [2]byte{0xff, 0xfb}}), Options{}, "/8812/kw 01-01T12:00:00 -0.005"},
		"deltas in pages of version 2":  {parquetOf(t, deltas{1, noon, 0}, deltas{2, noon, -7}, deltas{3, noon, 0}), Options{}, "/2/kw 01-01T12:00:00 -7"},
		"UUIDs":                         {parquetOf(t, uuids{[16]byte{0: 0xab, 15: 1}, noon, 1}), Options{}, "/ab000000-0000-0000-0000-000000000001/kw 01-01T12:00:00 1"},
		"an id that is a float":         {parquetOf(t, row[float64, float64]{8812, noon, 1}), Options{}, "!reformatted number"},
		"an id that is a list":          {parquetOf(t, row[[]int32, float64]{[]int32{1}, noon, 1}), Options{MeterColumn: "meter"}, "!neither text"},
		"an id with an apostrophe":      {parquetOf(t, row[string, float64]{"'=x", noon, 1}), Options{}, "/'=x/kw 01-01T12:00:00 1"},
		"an infinite reading":           {parquetOf(t, row[string, float64]{"1", noon, math.Inf(1)}), Options{}, "!not a number"},
		"a comma only in text":          {parquetOf(t, frame{"1", noon.UnixMicro(), 1.234, "230,1", 7}), Options{Decimal: ','}, "/1/kw 01-01T12:00:00 1.234; /1/volts 01-01T12:00:00 230.1"},
		"a time beyond all years":       {parquetOf(t, frame{"1", math.MaxInt64, 1, "", 0}), Options{}, "!outside the years"},
		"a time before all years":       {parquetOf(t, frame{"1", math.MinInt64, 1, "", 0}), Options{}, "!outside the years"},
		"nanoseconds that do not agree": {parquetOf(t, exact{"1", noon, 1, noon.UnixNano() + 1000}), Options{}, "!disagree"},
		"nanoseconds that are ignored":  {parquetOf(t, exact{"1", noon, 1, 5}), Options{IgnoreColumns: []string{"time_ns"}}, "/1/kw 01-01T12:00:00 1"},
	} {
		got, err := importParquet(c.file, c.options)
		if part, refused := strings.CutPrefix(c.want, "!"); refused && (err == nil || !strings.Contains(err.Error(), part)) || !refused && (err != nil || got != c.want) {
			t.Errorf("%s:\n got %s, %v\nwant %s", name, got, err, c.want)
		}
	}
}

// Rows of text are never sequels, so they are the plain twin.
func TestSequelsChangeNothing(t *testing.T) {
	t.Parallel()
	berlin, names := zone(t, "Europe/Berlin"), []string{"feeder", "meter", "time", "kw", "volts", "unit"}
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 0))
		one := func(in int, rare, usual string) string {
			if random.IntN(in) == 0 {
				return rare
			}
			return usual
		}
		form, width := []string{"2006-01-02T15:04:05Z", time.DateTime}[seed%2], len(names)-int(seed/2%2)
		// The nights on which the clocks change, and a last meter that runs through many blocks.
		start := []time.Time{time.Date(2026, 3, 28, 20, 0, 0, 0, time.UTC), time.Date(2026, 10, 24, 20, 0, 0, 0, time.UTC)}[seed/4%2]
		var cells [][]string
		for meter, rows := range []int{40, 3, 40, map[bool]int{true: 12_000}[seed%30 == 0]} {
			feeder := one(4, "", "14")
			for i := range rows {
				at := start.Add(time.Duration(i) * 15 * time.Minute)
				if seed%3 == 0 {
					at = at.In(berlin)
				}
				row := []string{feeder, one(200, "", fmt.Sprint(meter)), one(200, "", at.Format(form)), one(9, one(2, "NaN", ""), fmt.Sprint(i, ".5")), one(3, "", "230"), one(300, "W", "kW")}
				cells = append(cells, row[:width])
			}
		}
		var results [2]string
		for i, types := range [][]cellType{cellTypes, cellTypes[len(cellTypes)-1:]} {
			var notes []string
			o := Options{SkipBadRows: seed%5 > 0, LastWins: seed%30 == 0, Note: func(note string) { notes = append(notes, note) }}
			if seed%7 > 1 {
				o.Zone = berlin
			}
			file := parquetTable(t, names[:width], cells, types)
			var report Report
			points, err := listPoints(func(sink Sink) (_ Report, err error) {
				report, err = ReadParquet(strings.NewReader(string(file)), int64(len(file)), o, sink)
				return report, err
			})
			results[i] = fmt.Sprint(err, report, notes, points)
		}
		if results[0] != results[1] {
			t.Fatalf("seed %d gave\n%.1500s\nand as text\n%.1500s", seed, results[0], results[1])
		}
	}
}
