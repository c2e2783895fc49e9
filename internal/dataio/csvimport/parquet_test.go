package csvimport

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"meterline/client"
	"meterline/internal/dataio/export"
	"meterline/internal/points/keys"
)

// parquetOf puts each two rows in a group of their own.
func parquetOf[T any](t *testing.T, rows ...T) []byte {
	var out bytes.Buffer
	if err := parquet.Write(&out, rows, parquet.MaxRowsPerRowGroup(2)); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func importParquet(file []byte, o Options) (string, error) {
	var points []string
	_, err := ReadParquet(bytes.NewReader(file), int64(len(file)), o, func(s keys.Series, at int64, value float64) error {
		points = append(points, fmt.Sprintf("%s/%s/%s %s %v", s.Feeder, s.Meter, s.Channel, time.Unix(0, at).UTC().Format("01-02T15:04:05.999999999"), value))
		return nil
	})
	return strings.Join(points, "; "), err
}

func exportedParquet(t *testing.T, mayBePartial bool, missing []client.Gap, write func(export.Writer) error) []byte {
	var out bytes.Buffer
	w := export.NewWriter(&out, export.Parquet, mayBePartial)
	if err := cmp.Or(write(w), w.Finish(missing)); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestAParquetExportComesBackExactly(t *testing.T) {
	type point struct {
		keys.Series
		time int64
		bits uint64
	}
	for _, mayBePartial := range []bool{false, true} {
		var want, got []point
		rng := rand.New(rand.NewPCG(1, 2))
		file := exportedParquet(t, mayBePartial, nil, func(w export.Writer) (err error) {
			for i, s := range []keys.Series{{Meter: "8812.0", Channel: "kw"}, {Feeder: "007", Meter: "NULL"}, {Feeder: "7", Meter: "8812.0", Channel: "kw"}} {
				times, values := make([]int64, 9000), make([]float64, 9000)
				for j := range times {
					times[j], values[j] = int64(j-i*9000)*1_000_000_007, []float64{math.NaN(), math.Inf(-1), math.Copysign(0, -1), rng.Float64()}[rng.IntN(4)]
					want = append(want, point{s, times[j], math.Float64bits(values[j])})
				}
				err = cmp.Or(err, w.Write(s, times, values))
			}
			return err
		})
		flushedAt := 0
		_, err := ReadParquet(bytes.NewReader(file), int64(len(file)), Options{Flush: func() error { flushedAt = len(got); return nil }}, func(s keys.Series, at int64, value float64) error {
			got = append(got, point{s, at, math.Float64bits(value)})
			return nil
		})
		if err != nil || !slices.Equal(got, want) || flushedAt != 9000 || !IsParquet(file) {
			t.Errorf("%d of %d points came back, and the empty feeder ended at %d: %v", len(got), len(want), flushedAt, err)
		}
	}
	if got, err := importParquet(exportedParquet(t, false, nil, func(export.Writer) error { return nil }), Options{}); got != "" || err != nil {
		t.Errorf("an empty export gave %q: %v", got, err)
	}
}

func TestParquetLayouts(t *testing.T) {
	noon := time.Date(2026, time.October, 25, 12, 0, 0, 0, time.UTC)
	type wide struct {
		Meter int32     `parquet:"Meter ID"`
		At    time.Time `parquet:"read_at,timestamp(millisecond)"`
		KW    *float32  `parquet:"kw"`
		KWh   int64     `parquet:"kwh,decimal(3:12)"`
		On    bool      `parquet:"on"`
		Note  string    `parquet:"note"`
		List  []int32   `parquet:"list"`
	}
	type plain struct {
		Time  int64  `parquet:"time"`
		Value uint64 `parquet:"value"`
	}
	type local struct {
		Time time.Time `parquet:"time,timestamp(microsecond:local)"`
		KW   float64   `parquet:"kw"`
	}
	type text struct {
		Time     string  `parquet:"time"`
		Register int32   `parquet:"register"`
		KWh      float64 `parquet:"kwh"`
	}
	berlin, _ := time.LoadLocation("Europe/Berlin")
	one, unix, twice := Options{Meter: "1"}, noon.Unix(), noon.Add(-570*time.Minute)
	clashing := parquetOf(t, plain{unix, 1}, plain{unix + 1, 1}, plain{unix + 2, 1}, plain{unix, 2})
	registers := parquetOf(t, text{"2026-10-25T14:00:00+02:00", 1, 5}, text{"2026-10-25T12:00:00Z", 2, 6})
	partial := exportedParquet(t, true, []client.Gap{{}}, func(export.Writer) error { return nil })
	for name, c := range map[string]struct {
		file    []byte
		options Options
		want    string
	}{
		"wide": {parquetOf(t, wide{-7, noon, new(float32(0.5)), -1234, true, "x", []int32{1, 2}}, wide{Meter: 8, At: noon}), Options{Feeder: "f"},
			"f/-7/kw 10-25T12:00:00 0.5; f/-7/kwh 10-25T12:00:00 -1.234; f/-7/on 10-25T12:00:00 1; f/8/kwh 10-25T12:00:00 0; f/8/on 10-25T12:00:00 0"},
		"Unix times":          {parquetOf(t, plain{unix * 1000, 1 << 60}), Options{Meter: "1", Channel: "kw"}, "/1/kw 10-25T12:00:00 1.152921504606847e+18"},
		"unlikely Unix times": {parquetOf(t, plain{5, 1}), one, "--time-format says"},
		"an inexact integer":  {parquetOf(t, plain{unix, 1}, plain{unix, 1}, plain{unix, math.MaxUint64}), one, "row 3: column \"value\": a float64 cannot hold 18446744073709551615"},
		"a skipped row":       {parquetOf(t, plain{unix, math.MaxUint64}, plain{unix, 1}), Options{Meter: "1", SkipBadRows: true}, "/1/value 10-25T12:00:00 1"},
		"no meter":            {parquetOf(t, plain{unix, 1}), Options{}, "no meter column"},
		"two values":          {clashing, one, "rows 1 and 4 give"},
		"the last wins":       {clashing, Options{Meter: "1", LastWins: true}, "12:00:02 1; /1/value 10-25T12:00:00 2"},
		"local times":         {parquetOf(t, local{noon, 1}, local{twice, math.NaN()}), Options{Meter: "1", Zone: berlin, RepeatedHour: FirstPass}, "/1/kw 10-25T11:00:00 1"},
		"the repeated hour":   {parquetOf(t, local{twice, 1}), Options{Meter: "1", Zone: berlin}, "came twice"},
		"registers":           {registers, one, "--channel-column"},
		"registers by flag":   {registers, Options{Meter: "1", ChannelColumns: []string{"register"}}, "/1/kwh.1 10-25T12:00:00 5; /1/kwh.2 10-25T12:00:00 6"},
		"a flag for text":     {registers, Options{Meter: "1", Separator: ';'}, "--separator is not for Parquet"},
		"a partial export":    {partial, Options{SkipBadRows: true}, "marked as partial"},
		"a cut file":          {registers[:len(registers)-1], one, "cut short"},
	} {
		got, err := importParquet(c.file, c.options)
		if err != nil {
			got = err.Error()
		}
		if isPoints := strings.Contains(c.want, "/1/") || name == "wide"; !strings.Contains(got, c.want) || isPoints && !strings.HasSuffix(got, c.want) {
			t.Errorf("%s:\n got %s\nwant %s", name, got, c.want)
		}
	}
}

func TestADamagedParquetFileGivesNoOtherValue(t *testing.T) {
	file := exportedParquet(t, false, nil, func(w export.Writer) error {
		return w.Write(keys.Series{Feeder: "1", Meter: "2", Channel: "kw"}, []int64{1767225600e9, 1767225610e9}, []float64{1.5, 2.5})
	})
	for at := range file {
		bad := bytes.Clone(file)
		bad[at] ^= 1 << (at % 8)
		// Names of columns have no checksum.
		if got, err := importParquet(bad, Options{}); err == nil && got != "" && (!strings.Contains(got, ":00 1.5") || !strings.Contains(got, ":10 2.5")) {
			t.Errorf("with byte %d changed it gives %s", at, got)
		}
	}
}
