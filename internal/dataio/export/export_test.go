package export

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/klauspost/compress/gzip"
	"github.com/parquet-go/parquet-go"
	"github.com/pierrec/lz4/v4"
	"pgregory.net/rapid"

	"meterline/client"
	"meterline/internal/base/decimal"
	"meterline/internal/base/safetext"
	"meterline/internal/dataio/export/compress"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
)

type point struct {
	series keys.Series
	time   int64
	bits   uint64
}

// answer is what a reader makes of some output.
type answer struct {
	points  []point
	missing []string
}

func (a *answer) addText(s keys.Series, when, value string) error {
	at, err := time.Parse(time.RFC3339Nano, when)
	v, ok := decimal.ParseNonFinite(value)
	if !ok && err == nil {
		v, err = strconv.ParseFloat(value, 64)
	}
	a.points = append(a.points, point{s, at.UnixNano(), math.Float64bits(v)})
	return err
}

type partialRow struct {
	Feeder  string  `parquet:"feeder,optional"`
	Meter   string  `parquet:"meter,optional"`
	Channel string  `parquet:"channel,optional"`
	Time    int64   `parquet:"time,optional,timestamp(microsecond)"`
	Nanos   int64   `parquet:"time_ns,optional"`
	Value   float64 `parquet:"value,optional"`
	Missing string  `parquet:"missing,optional"`
}

var readers = map[Format]func([]byte) (answer, error){
	CSV: func(data []byte) (a answer, err error) {
		rows, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
		for i := 1; i < len(rows) && err == nil; i++ {
			if r := rows[i]; r[0] == "# PARTIAL ANSWER" {
				a.missing = append(a.missing, r[3])
			} else {
				err = a.addText(keys.Series{Feeder: safetext.FromCell(r[0]), Meter: safetext.FromCell(r[1]), Channel: safetext.FromCell(r[2])}, r[3], r[4])
			}
		}
		return a, err
	},
	JSON: func(data []byte) (a answer, err error) {
		var whole struct {
			Points []struct {
				keys.Series
				Time  string
				Value json.RawMessage
			}
			Partial bool
			Missing []client.Gap
		}
		err = json.Unmarshal(data, &whole)
		for _, p := range whole.Points {
			err = errors.Join(err, a.addText(p.Series, p.Time, strings.Trim(string(p.Value), `"`)))
		}
		for i := 0; whole.Partial && i < len(whole.Missing); i++ {
			a.missing = append(a.missing, describe(whole.Missing[i]))
		}
		return a, err
	},
	Arrow: func(data []byte) (a answer, err error) {
		stream, err := ipc.NewReader(bytes.NewReader(data))
		if err != nil {
			return a, err
		}
		for stream.Next() {
			c := stream.RecordBatch().Columns()
			for i := range c[0].Len() {
				if c[4].IsNull(i) {
					a.missing = append(a.missing, c[5].ValueStr(i))
					continue
				}
				s := keys.Series{Feeder: c[0].ValueStr(i), Meter: c[1].ValueStr(i), Channel: c[2].ValueStr(i)}
				a.points = append(a.points, point{s, int64(c[3].(*array.Timestamp).Value(i)), math.Float64bits(c[4].(*array.Float64).Value(i))})
			}
		}
		return a, stream.Err()
	},
	Parquet: func(data []byte) (a answer, err error) {
		rows, err := parquet.Read[partialRow](bytes.NewReader(data), int64(len(data)))
		for _, r := range rows {
			if r.Missing != "" {
				a.missing = append(a.missing, r.Missing)
			} else if !time.UnixMicro(r.Time).Equal(time.Unix(0, r.Nanos).Truncate(time.Microsecond)) {
				return a, fmt.Errorf("the times of %v differ", r)
			} else {
				a.points = append(a.points, point{keys.Series{Feeder: r.Feeder, Meter: r.Meter, Channel: r.Channel}, r.Nanos, math.Float64bits(r.Value)})
			}
		}
		return a, err
	},
}

func init() { readers[PlainArrow], readers[NearArrow] = readers[Arrow], readers[Arrow] }

// writeAwkward writes odd names and values, then a series of the given length.
func writeAwkward(t *testing.T, w Writer, length int) (points []point) {
	write := func(s keys.Series, times []int64, values []float64) {
		if err := w.Write(s, times, values); err != nil {
			t.Fatal(err)
		}
		for i := range times {
			points = append(points, point{s, times[i], math.Float64bits(values[i])})
		}
	}
	for _, name := range []string{"", "007", "=cmd()", "'=x", "a,\"b\"\n;", "Zähler \x1b[2J", strings.Repeat("\x01", keys.MaxIDLength)} {
		write(keys.Series{Feeder: name, Meter: name, Channel: strings.Repeat(name, 4)},
			[]int64{keys.MinTime, -1, 0, 1, 1e6, 1767225600e9, 1767225610e9, keys.MaxTime - 1},
			[]float64{0, math.Copysign(0, -1), math.NaN(), math.Float64frombits(0xfff0000000000123), math.Inf(-1), 1.8e19, 5e-324, 0.45399999999999996})
	}
	times, values := make([]int64, length), make([]float64, length)
	for i := range times {
		times[i], values[i] = int64(i)*1e10, math.Sqrt(float64(i))
	}
	write(keys.Series{Feeder: "14", Meter: "8812", Channel: "power.kw"}, times, values)
	return points
}

func TestAnswersComeBackBitForBit(t *testing.T) {
	gaps := []client.Gap{{From: `feeder "14"`, To: `feeder "15"`, Reason: "no majority"}, {From: "a", To: "end", Reason: "no keeper"}}
	for format, read := range readers {
		for _, c := range []struct {
			mayBePartial bool
			missing      []client.Gap
		}{{false, nil}, {true, nil}, {true, gaps}} {
			var out bytes.Buffer
			w := NewWriter(&out, format, c.mayBePartial)
			want := writeAwkward(t, w, arrowBatchRows+100)
			if err := w.Finish(c.missing); err != nil {
				t.Fatal(err)
			}
			got, err := read(out.Bytes())
			if err != nil || !slices.Equal(got.points, want) {
				t.Errorf("%s, %v: %d of %d points, or other ones; error %v", format, c, len(got.points), len(want), err)
			}
			if !slices.EqualFunc(got.missing, c.missing, func(text string, g client.Gap) bool { return strings.Contains(text, g.To) }) {
				t.Errorf("%s: missing %q, want %q", format, got.missing, c.missing)
			}
		}
	}
}

func TestArrowSendsSingleNamesOnce(t *testing.T) {
	for _, rows := range []int{1001, 1002, 2*arrowBatchRows + 3} {
		for names, bytesEach := range map[[2]keys.Series]int{
			{{Meter: "1"}, {Meter: "1"}}: 20, {{Meter: "1"}, {Meter: "2"}}: 24, {{Meter: "1"}, {Feeder: "1", Meter: "1"}}: 24, {{}, {Meter: "1", Channel: "a"}}: 28,
		} {
			var out bytes.Buffer
			var want []point
			w := NewWriter(&out, PlainArrow, false)
			for i := range rows {
				want = append(want, point{names[i/700%2], int64(i), math.Float64bits(float64(-i))})
				if err := w.Write(want[i].series, []int64{int64(i)}, []float64{float64(-i)}); err != nil {
					t.Fatal(err)
				}
			}
			err := w.Finish(nil)
			got, readErr := readers[Arrow](out.Bytes())
			if err != nil || readErr != nil || !slices.Equal(got.points, want) || out.Len()/rows > bytesEach+1 {
				t.Errorf("%d rows of %v: %d came back from %d bytes; errors %v and %v", rows, names, len(got.points), out.Len(), err, readErr)
			}
		}
	}
}

func TestEmptyAnswerIsReadable(t *testing.T) {
	for format, read := range readers {
		var out bytes.Buffer
		if err := NewWriter(&out, format, false).Finish(nil); err != nil {
			t.Fatal(err)
		}
		if got, err := read(out.Bytes()); err != nil || len(got.points) > 0 || out.Len() == 0 {
			t.Errorf("%s: %v, %v from %q", format, got, err, out.Bytes())
		}
	}
}

func TestFailedAnswerIsAbsentOrUnreadable(t *testing.T) {
	for format, read := range readers {
		for _, length := range []int{1, 2 * arrowBatchRows} {
			var out bytes.Buffer
			w := NewWriter(&out, format, false)
			writeAwkward(t, w, length)
			w.Fail(errors.New(`range "r1" is lost`))
			if _, err := read(out.Bytes()); out.Len() > 0 && (err == nil || length == 1) {
				t.Errorf("%s: %d bytes of a failed answer of %d points; reading gives %v", format, out.Len(), length, err)
			}
		}
	}
}

func TestTableIsSafeInATerminal(t *testing.T) {
	var out strings.Builder
	w := NewWriter(&out, Table, true)
	err := errors.Join(
		w.Write(keys.Series{Feeder: "14", Meter: "\x1b[2J", Channel: "power.kw"}, []int64{1767225600e9, 1767225600123456789}, []float64{1.25, 2}),
		w.Finish([]client.Gap{{From: "a", To: "b", Reason: "down"}}))
	const want = `FEEDER  METER     CHANNEL       TIME                            VALUE
14      \x1b[2J   power.kw      2026-01-01T00:00:00Z            1.25
14      \x1b[2J   power.kw      2026-01-01T00:00:00.123456789Z  2
PARTIAL ANSWER: missing [a, b): down
`
	if err != nil || out.String() != want {
		t.Errorf("got %v and\n%s", err, &out)
	}
}

func TestTimeTextAgreesWithTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var clock timeText
		at := rapid.Int64().Draw(t, "start") / rapid.SampledFrom([]int64{1, 1e6, 1e9}).Draw(t, "coarse") * 1e6
		for _, step := range rapid.SliceOf(rapid.SampledFrom([]int64{1, 1e6, 1e9, 1e10, -1e9, 3599e9, 86400e9})).Draw(t, "steps") {
			at += step
			if got, want := string(clock.append(nil, at)), time.Unix(0, at).UTC().Format(time.RFC3339Nano); got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	})
}

func TestStringsAgreeWithEncodingJSON(t *testing.T) {
	for c := range 256 {
		text := "a" + string([]byte{byte(c)})
		if got, want := appendString(nil, text), appendJSON(nil, text); !bytes.Equal(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestUsualRowsAgreeWithAnyRow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := rapid.SampledFrom([]syntax{csvSyntax{}, jsonSyntax{}}).Draw(t, "syntax")
		var got, want bytes.Buffer
		quick, plain := newTextWriter(&got, s), newTextWriter(&want, s)
		at := rapid.OneOf(rapid.Int64Range(-2e12, 2e12), rapid.SampledFrom([]int64{keys.MinTime / 1_000_000, keys.MaxTime / 1_000_000})).Draw(t, "start") * 1e6
		value := rapid.OneOf(rapid.Map(rapid.Uint64(), math.Float64frombits), rapid.Float64(),
			rapid.Map(rapid.Int64Range(-2e9, 2e9), func(n int64) float64 { return float64(n) / 1000 }))
		for range 3 {
			series := keys.Series{Meter: strings.Repeat("m", rapid.IntRange(1, 90).Draw(t, "length"))}
			plain.prefix = s.appendPrefix(nil, series, false)
			values := rapid.SliceOf(value).Draw(t, "values")
			times := make([]int64, len(values))
			for i := range times {
				at += rapid.SampledFrom([]int64{1e6, 1e7, 1e8, 1e10, -1e9, 1200e9, 1e6 + 1, 1e6 - 1}).Draw(t, "step")
				times[i] = at
				plain.anyRow(at, values[i])
			}
			if err := quick.Write(series, times, values); err != nil {
				t.Fatal(err)
			}
		}
		if err := errors.Join(quick.Finish(nil), plain.Finish(nil)); err != nil || got.String() != want.String() {
			t.Fatalf("got %v and\n%s\nwant\n%s", err, &got, &want)
		}
	})
}

// BenchmarkWrite writes a feeder, mostly for one hour, with the generator's mix of clocks and head-ends.
func BenchmarkWrite(b *testing.B) {
	for _, channel := range []meters.Channel{meters.Power, meters.Voltage, meters.Energy} {
		b.Run(channel.String(), func(b *testing.B) { benchmarkWrite(b, channel, meters.SlotsPerHour) })
	}
	b.Run("five-minutes", func(b *testing.B) { benchmarkWrite(b, meters.Power, meters.SlotsPerHour/12) })
	b.Run("nine-days", func(b *testing.B) { benchmarkWrite(b, meters.Power, 9*meters.SlotsPerDay) })
}

type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) { f(p); return len(p), nil }

func benchmarkWrite(b *testing.B, channel meters.Channel, slots meters.Slot) {
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: min(1000, int(2e6/slots))})
	if err != nil {
		b.Fatal(err)
	}
	series, times, values := make([]keys.Series, fleet.Len()), make([][]int64, fleet.Len()), make([][]float64, fleet.Len())
	points, start := 0, meters.SlotOf(1767225600e9)
	for i := range series {
		m := fleet.Meter(i)
		series[i] = keys.Series{Feeder: "14", Meter: m.Name(), Channel: channel.String()}
		times[i], values[i] = m.Append(nil, nil, channel, start, start+slots)
		points += len(times[i])
	}
	run := func(name string, write func(io.Writer)) {
		b.Run(name, func(b *testing.B) {
			var size int
			for b.Loop() {
				write(writerFunc(func(p []byte) { size += len(p) }))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*points), "ns/point")
			b.ReportMetric(float64(size)/float64(b.N*points), "B/point")
		})
	}
	for _, format := range append(Formats, NearArrow) {
		write := func(out io.Writer) {
			w := NewWriter(out, format, false)
			for i := range series {
				_ = w.Write(series[i], times[i], values[i])
			}
			_ = w.Finish(nil)
		}
		if run(string(format), write); format == Table || format == Arrow || format == NearArrow || format == Parquet {
			continue
		}
		run(string(format)+"-library-gzip", func(out io.Writer) {
			zip, _ := gzip.NewWriterLevel(out, gzip.BestSpeed)
			write(zip)
			_ = zip.Close()
		})
		if format == PlainArrow {
			run(string(format)+"-library-lz4", func(out io.Writer) {
				zip := lz4.NewWriter(out)
				write(zip)
				_ = zip.Close()
			})
			continue
		}
		var zipped []byte
		run(string(format)+"-gzip", func(out io.Writer) {
			var rows compress.Rows
			write(writerFunc(func(p []byte) {
				zipped = rows.Append(zipped[:0], p)
				_, _ = out.Write(zipped)
			}))
		})
	}
	run("encoding-csv", func(out io.Writer) {
		w := csv.NewWriter(out)
		for i, s := range series {
			for j, at := range times[i] {
				_ = w.Write([]string{s.Feeder, s.Meter, s.Channel, time.Unix(0, at).UTC().Format(time.RFC3339Nano), strconv.FormatFloat(values[i][j], 'f', -1, 64)})
			}
		}
	})
}
