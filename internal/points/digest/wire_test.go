package digest

import (
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// sampleBody is a total of two meters, the second of which goes on in the next frame.
func sampleBody(t testing.TB) []byte {
	b := NewBuilder(&Spec{Kind: Totals, Buckets: *mustBuckets(t, time.Minute, 0, time.UTC, 0, 1e12), Window: Window{0, 1e12, 1e12}}, keys.All(keys.Everything))
	defer b.Close()
	b.Begin(keys.Everything.Start)
	var series []byte
	for _, meter := range []string{"1", "2"} {
		series = keys.AppendSeries(nil, "14", meter, "w")
		r := run.OfBlock(series, block.Append(nil, []int64{61e9, 62e9}, []float64{1, 2}))
		if _, err := b.Add(&r); err != nil {
			t.Fatal(err)
		}
	}
	body, _ := b.End(keys.Key{Series: string(series), Time: 63e9})
	return slices.Clone(body)
}

// These are the bytes that a keeper of release e91e0900 sends when it is asked for Extras.
func TestVersion4(t *testing.T) {
	const want = "040620020e010277002300020022e2330e00000000ec7c6f0e000000000000000000f03f00000000000000400006fffe20000077004e80e0ba84bf0301049a9999999999b93fdbb66ddbb66dfb3fdbb66ddbb66dfb3fdeddddddddddad3f01000080c0b6bef23000060000000000000000010000000000f87f010000000000f87f000101c64926ef"
	body := sampleBody(t)
	if got := hex.EncodeToString(body); got != want {
		t.Errorf("the body is %s", got)
	}
	if err := Check(body, Totals, keys.Everything); err != nil {
		t.Fatal(err)
	}
	for i := range body {
		body[i] ^= 4
		if Check(body, Totals, keys.Everything) == nil {
			t.Errorf("damage to byte %d went unnoticed", i)
		}
		body[i] ^= 4
	}
	newer := seal(append([]byte{version + 1}, body[1:len(body)-checksumSize]...))
	if Check(newer, Totals, keys.Everything) == nil || Check(body, Summaries, keys.Everything) == nil || Check(body, Totals, keys.Feeders("15", "15")) == nil {
		t.Error("a body of another version, kind or span was accepted")
	}
}

var sampleSeries = keys.AppendSeries(nil, "14", "1", "w")

// denseRun is a block of whole values about 10 s apart, with a gap of three hours, and with its hours if it is long enough.
func denseRun(rng *rand.Rand, start int64, n int) (r run.Run, times []int64, values []float64) {
	for i := range int64(n) {
		times, values = append(times, start+i*10e9+i/2500*3*block.Hour), append(values, float64(rng.IntN(900)))
	}
	r = run.OfBlock(sampleSeries, block.Append(nil, times, values))
	r.Hours = r.Block.AppendHours(nil)
	return r, times, values
}

func TestStoredHoursArePassedOnOnlyWhereTheyAreTheAnswer(t *testing.T) {
	// Lord Howe's clocks go from half an hour off UTC's hours to none, within these days.
	for name, passed := range map[string]bool{"UTC": true, "Australia/Sydney": true, "Asia/Kolkata": false, "Australia/Lord_Howe": false} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		rng, hoursRecords := rand.New(rand.NewPCG(1, 2)), 0
		for range 20 {
			at, selection := time.Date(2026, 10, 2, 0, 0, 0, 0, time.UTC).UnixNano(), keys.All(keys.Everything)
			selection.From, selection.To = at+rng.Int64N(24)*block.Hour/2, at+(48+rng.Int64N(96))*block.Hour/2
			spec := Spec{Kind: Summaries, Buckets: *mustBuckets(t, time.Hour, 0, zone, selection.From, selection.To)}
			b, plain := NewBuilder(&spec, selection), Folder{Buckets: &spec.Buckets}
			b.Begin(keys.Everything.Start)
			var got, want []Row
			for range 9 {
				r, times, values := denseRun(rng, at, []int{1, 100, 2000, 4096}[rng.IntN(4)])
				if _, err := b.Add(&r); err != nil {
					t.Fatal(err)
				}
				inside := (&run.Points{Times: times, Values: values}).Between(selection.From, selection.To)
				want, at = plain.Points(want, inside.Times, inside.Values), r.Last+10e9
			}
			body, _ := b.End(keys.Everything.End)
			for r := NewReader(body); r.Next(); hoursRecords += min(len(r.payload), 1) {
				for _, row := range r.AppendRows(nil) {
					got = extend(got, row.Start, &row.Summary)
				}
			}
			if err := Check(body, Summaries, keys.Everything); err != nil || !slices.Equal(got, want) {
				t.Fatalf("%s: got %v and %v, want %v", name, err, got, want)
			}
			b.Close()
		}
		if (hoursRecords > 0) != passed {
			t.Errorf("%s: %d records held stored hours", name, hoursRecords)
		}
	}
}

func sampleHours() block.Hours {
	r, _, _ := denseRun(rand.New(rand.NewPCG(1, 1)), 10*block.Hour, 2000)
	return r.Hours
}

func TestCheckOfStoredHours(t *testing.T) {
	hours := appendPayloadRecord(nil, sampleSeries, sampleHours())
	row := func(hour int64) []byte {
		return appendRecord(nil, sampleSeries, []Row{{Start: hour * block.Hour, Summary: block.Summary{Count: 1}}})
	}
	for name, c := range map[string]struct {
		kind    Kind
		records []byte
		sound   bool
	}{
		"sharing both ends":   {Summaries, slices.Concat(row(10), hours, row(15)), true},
		"after a later row":   {Summaries, slices.Concat(row(11), hours), false},
		"before an early row": {Summaries, slices.Concat(hours, row(14)), false},
		"twice":               {Summaries, slices.Concat(hours, hours), false},
		"cut short":           {Summaries, appendPayloadRecord(nil, sampleSeries, sampleHours()[:20]), false},
		"neither":             {Summaries, appendRecord(nil, sampleSeries, nil), false},
		"both":                {Summaries, appendCounted(row(9)[:len(row(9))-1], sampleHours()), false},
		"in a total":          {Totals, hours, false},
		"in a listing":        {Channels, hours, false},
	} {
		if err := Check(seal(append([]byte{version}, c.records...)), c.kind, keys.Everything); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzCheck(f *testing.F) {
	body := sampleBody(f)
	f.Add(body[:len(body)-checksumSize])
	f.Add(appendPayloadRecord([]byte{version}, sampleSeries, sampleHours()))
	f.Add(appendPayloadRecord([]byte{version}, sampleSeries, make([]byte, 8*pointWords)))
	f.Fuzz(func(t *testing.T, data []byte) {
		body := seal(slices.Clone(data))
		if Check(body, Totals, keys.Everything) == nil {
			series := NewIntegrator(&Spec{Kind: Totals, Buckets: *mustBuckets(t, time.Hour, 0, time.UTC, 0, 1e12), Window: Window{0, 1e15, 1e15}, Increase: len(data)%2 == 0})
			for r, part := NewReader(body), new(Part); r.Next(); series.Finish() {
				if _, total := r.Total(); !total && r.ReadPart(part) {
					series.AddPart(part)
				}
			}
		}
		if Check(body, Latest, keys.Everything) == nil {
			for r := NewReader(body); r.Next(); {
				r.Reading()
			}
		}
		if Check(body, Summaries, keys.Everything) != nil {
			return
		}
		for r := NewReader(body); r.Next(); {
			if rows := r.AppendRows(nil); len(rows) == 0 || rows[0].Count <= 0 {
				t.Fatalf("accepted %v", rows)
			}
		}
	})
}

func TestLoadsComeBackBitForBit(t *testing.T) {
	loads := []Load{
		{Start: keys.MinTime, Count: 1, Min: 2, Max: 2, Sum: 2, Held: 1},
		{Start: -5, Count: 300, Estimated: 200, Min: math.Copysign(0, -1), Held: 299.5},
		{Start: keys.MaxTime - 1, Min: math.Inf(1), Max: math.Inf(-1), Sum: math.NaN()},
	}
	silent := slices.Clone(loads)
	silent[1].silences = silences{1, 300, math.MaxUint32}
	r := Reader{key: []byte{totalTag, silencesTag}, payload: appendLoads(nil, silent, loadLayout{silences: true})}
	if got := r.AppendLoads(nil); fmt.Sprint(got) != fmt.Sprint(silent) {
		t.Errorf("with silences, got %v", got)
	}
	silent[0].coverage, silent[1].coverage, silent[2].coverage = coverage{1, 1, true}, coverage{299.5, 300, true}, coverage{measured: true}
	r = Reader{key: layoutOf(silent).appendTags(nil), payload: appendLoads(nil, silent, layoutOf(silent))}
	if got := r.AppendLoads(nil); fmt.Sprint(got) != fmt.Sprint(silent) {
		t.Errorf("with coverage too, got %v", got)
	}
	r = Reader{payload: appendLoads(nil, loads, loadLayout{})}
	if got := r.AppendLoads(nil); fmt.Sprint(got) != fmt.Sprint(loads) {
		t.Errorf("got %v", got)
	}
	if eachLoad(r.payload[:len(r.payload)-1], loadLayout{}, func(Load) {}) {
		t.Error("a cut load was accepted")
	}
}
