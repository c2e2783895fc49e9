package block

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meterline/internal/points/block/kernel"
)

// awkward values are those that a decimal codec is likely to get wrong.
var awkward = []float64{
	math.Copysign(0, -1), math.Inf(1), math.Inf(-1), math.NaN(), math.Float64frombits(0xfff0000000000001),
	math.MaxFloat64, math.SmallestNonzeroFloat64, 1 << 49, 1<<49 - 1, -(1<<49 - 1), 1 << 53, 1e-15, 1e15, math.Pi, 0,
}

// randomTimes mixes the ways in which clocks behave with the ends of int64.
func randomTimes(r *rand.Rand, n int) []int64 {
	unit := []uint64{1, 7, 1e3, 1e6, 1e9, 1e10, 86400e9, 1 << 40, 1<<33 + 1}[r.IntN(9)]
	period := []uint64{1, 2, 10, 10000}[r.IntN(4)]
	at := []int64{0, -5e9, 1767225600e9, 1767225600e9 + 1, math.MinInt64}[r.IntN(5)]
	style, gapRate := r.IntN(5), []float64{0, 0.001, 0.02, 0.5}[r.IntN(4)]
	times := make([]int64, n)
	for i := range times {
		times[i] = at
		step := period
		switch style {
		case 1:
			times[i] += int64(r.Uint64N(period/3+1) * unit)
		case 2:
			step += r.Uint64N(2)
		case 3:
			step = 1 + r.Uint64N(1<<r.IntN(34))
		case 4:
			step = math.MaxUint64 / uint64(n) / unit
		}
		if style < 4 && r.Float64() < gapRate {
			step += period * r.Uint64N(1<<r.IntN(12))
		}
		at += int64(step * unit)
	}
	if r.IntN(20) == 0 {
		times[r.IntN(n)] = []int64{math.MaxInt64, math.MinInt64}[r.IntN(2)]
	}
	slices.Sort(times)
	return slices.Compact(times)
}

func randomValues(r *rand.Rand, n int) []float64 {
	power, unit := math.Pow10(r.IntN(8)*r.IntN(3)), []int64{1, 1, 2, 25, 1e6}[r.IntN(5)]
	digits, reach, drift := r.Int64N(1<<r.IntN(52)), r.IntN(36), r.Int64N(3)*r.Int64N(100)
	style, stillRate, awkwardRate := r.IntN(8), []float64{0, 0.5, 0.9, 1}[r.IntN(4)], []float64{0, 0, 0.002, 0.1, 0.9}[r.IntN(5)]
	values := make([]float64, n)
	for i := range values {
		if r.Float64() >= stillRate {
			size := int64(1) << r.IntN(reach+1)
			digits += (r.Int64N(2*size+1) - size) * unit
		}
		if drift > 0 && r.IntN(50) == 0 {
			drift = 1 + r.Int64N(1000)
		}
		digits += drift * unit
		value := float64(digits) / power
		switch style {
		case 0:
			value = float64(float32(value))
		case 1:
			value = float64(digits) * (1 / power)
		case 2:
			value = float64(value+1000) - 1000
		case 3:
			value = math.Float64frombits(r.Uint64())
		case 4:
			value = float64(1 + r.Float32())
		}
		if r.Float64() < awkwardRate {
			value = awkward[r.IntN(len(awkward))]
		}
		values[i] = value
	}
	return values
}

func randomPoints(r *rand.Rand) ([]int64, []float64) {
	times := randomTimes(r, []int{1 + r.IntN(4), 1 + r.IntN(80), 1 + r.IntN(700), MaxPoints - r.IntN(20)}[r.IntN(4)])
	return times, randomValues(r, len(times))
}

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// checkRoundTrip also checks that every level writes the same bytes.
func checkRoundTrip(t failer, times []int64, values []float64) Block {
	t.Helper()
	var blk Block
	var summary string
	kernel.EachLevel(func(level kernel.Level) {
		encoded := Append([]byte("before"), times, values)[len("before"):]
		if blk != nil && !bytes.Equal(blk, encoded) {
			t.Fatalf("%v writes other bytes than plain Go", level)
		}
		var rest []byte
		var err error
		if blk, rest, err = Cut(append(encoded, "after"...)); err != nil || string(rest) != "after" || blk.Verify() != nil {
			t.Fatalf("Cut: rest %q, %v; Verify: %v", rest, err, blk.Verify())
		}
		if first, last := blk.Times(); blk.Count() != len(times) || first != times[0] || last != times[len(times)-1] {
			t.Fatalf("header says %d points from %d to %d", blk.Count(), first, last)
		}
		// The spare capacity must stay untouched: a caller may keep other points there.
		n := len(times)
		timeRoom, valueRoom := slices.Repeat([]int64{7}, n+40), slices.Repeat([]float64{7}, n+40)
		gotTimes, gotValues, err := slices.Clip(blk).Decode(timeRoom[:1], valueRoom[:3])
		if err != nil || !slices.Equal(gotTimes[1:], times) || !slices.Equal(bitsOf(gotValues[3:]), bitsOf(values)) {
			t.Fatalf("%v: the %d points came back changed (error: %v)", level, n, err)
		}
		if timeRoom[0] != 7 || timeRoom[n+1] != 7 || valueRoom[2] != 7 || valueRoom[n+3] != 7 {
			t.Fatalf("%v: Decode wrote outside what it appended", level)
		}
		if level == kernel.Plain {
			checkSummary(t, blk.Summary(), values)
			summary = fmt.Sprint(blk.Summary())
		} else if got := fmt.Sprint(blk.Summary()); got != summary {
			t.Fatalf("%v summarizes as %s, plain Go as %s", level, got, summary)
		}
	})
	return blk
}

func checkSummary(t failer, got Summary, values []float64) {
	t.Helper()
	if got.Count != len(values) {
		t.Fatalf("summary counts %d of %d values", got.Count, len(values))
	}
	if len(values) == 0 {
		return
	}
	same := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
	least, greatest := slices.Min(values), slices.Max(values)
	extremes := same(got.Min, least) && same(got.Max, greatest) || math.IsNaN(least) && math.IsNaN(got.Min) && math.IsNaN(got.Max)
	if !extremes || !same(got.First, values[0]) || !same(got.Last, values[len(values)-1]) {
		t.Fatalf("summary %+v, want min %v, max %v, first %v, last %v", got, least, greatest, values[0], values[len(values)-1])
	}
	var size, plain float64
	for _, value := range values {
		size, plain = size+math.Abs(value), plain+value
	}
	if !(size <= math.MaxFloat64) {
		if got.Sum != plain && math.IsNaN(got.Sum) != math.IsNaN(plain) {
			t.Fatalf("sum %v, want %v", got.Sum, plain)
		}
		return
	}
	sum, term := new(big.Float).SetPrec(128), new(big.Float)
	for _, value := range values {
		sum.Add(sum, term.SetFloat64(value))
	}
	if want, _ := sum.Float64(); !(math.Abs(got.Sum-want) <= float64(len(values))*0x1p-52*size) {
		t.Fatalf("sum %v, want %v", got.Sum, want)
	}
}

func TestRoundTrip(t *testing.T) {
	for seed := range uint64(1500) {
		times, values := randomPoints(rand.New(rand.NewPCG(seed, 1)))
		checkRoundTrip(seeded{t, seed}, times, values)
	}
}

type seeded struct {
	*testing.T
	seed uint64
}

func (s seeded) Fatalf(format string, args ...any) {
	s.Helper()
	s.T.Fatalf("seed %d: "+format, append([]any{s.seed}, args...)...)
}

func TestRoundTripOfAnyBits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		times := rapid.SliceOfNDistinct(rapid.Int64(), 1, 70, rapid.ID).Draw(t, "times")
		slices.Sort(times)
		value := rapid.OneOf(rapid.Map(rapid.Uint64(), math.Float64frombits), rapid.Float64(), rapid.SampledFrom(awkward))
		checkRoundTrip(t, times, rapid.SliceOfN(value, len(times), len(times)).Draw(t, "values"))
	})
}

func TestSummarizeAgreesWithPoints(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 2))
		times, values := randomPoints(r)
		edges := []int64{math.MinInt64, math.MaxInt64}[r.IntN(2) : 1+r.IntN(2)]
		for range r.IntN(1 << r.IntN(7)) {
			edges = append(edges, times[r.IntN(len(times))]+r.Int64N(3)-1)
		}
		edges = append(edges, times[0]+r.Int64N(2))
		slices.Sort(edges)
		edges = slices.Compact(edges)
		buckets := make([]Summary, len(edges)-1)
		cut := r.IntN(len(times))
		for _, part := range [][2]int{{0, cut}, {cut, len(times)}} {
			if from, to := part[0], part[1]; from < to {
				blk := Block(Append(nil, times[from:to], values[from:to]))
				if err := blk.Summarize(edges, buckets); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		}
		checkBuckets(seeded{t, seed}, buckets, edges, times, values)
	}
}

// Edges fall all round the points of grids whose jitter goes both ways, and past their neighbours' places.
func TestCutsOnAJitteredGrid(t *testing.T) {
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 3))
		period, share := 3+r.Int64N(40), []float64{0.02, 0.2, 1}[r.IntN(3)]
		reach := r.Int64N(period)
		var times, edges []int64
		for slot := range 100 + r.Int64N(300) {
			at := slot * period
			if r.Float64() < share {
				at += r.Int64N(2*reach+1) - reach
			}
			if r.IntN(50) > 0 {
				times = append(times, at)
			}
		}
		slices.Sort(times)
		times = slices.Compact(times)
		for edge, length := times[0]-2, int64(1); edge < times[len(times)-1]+2*period; edge += length {
			if edges = append(edges, edge); r.IntN(5) == 0 {
				length = max(1, r.Int64N(3)*period+r.Int64N(2)*r.Int64N(period))
			}
		}
		buckets, values := make([]Summary, len(edges)-1), make([]float64, len(times))
		if err := Block(Append(nil, times, values)).Summarize(edges, buckets); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		checkBuckets(seeded{t, seed}, buckets, edges, times, values)
	}
}

func checkBuckets(t failer, buckets []Summary, edges, times []int64, values []float64) {
	t.Helper()
	for i, bucket := range buckets {
		from, _ := slices.BinarySearch(times, edges[i])
		to, _ := slices.BinarySearch(times, edges[i+1])
		checkSummary(t, bucket, values[from:to])
	}
}

func TestDecimalsSumExactly(t *testing.T) {
	if sum := Block(Append(nil, []int64{1, 2}, []float64{0.1, 0.2})).Summary().Sum; sum != 0.3 {
		t.Fatalf("0.1 + 0.2 = %v", sum)
	}
}

func TestAppendRefusesMisuse(t *testing.T) {
	for name, times := range map[string][]int64{
		"empty": {}, "equal": {1, 1}, "falling": {1, 3, 2, 4}, "all equal": {5, 5, 5},
		"wrapping": {math.MaxInt64 - 1, math.MaxInt64, math.MinInt64}, "too many": make([]int64, MaxPoints+1),
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Fatal("no panic")
				}
			}()
			Append(nil, times, make([]float64, len(times)))
		})
	}
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	for _, n := range []int{1, 2, 100} {
		times := randomTimes(r, n)
		for _, good := range [][]byte{origin, Append(nil, times, randomValues(r, len(times)))} {
			for bit := range 8 * len(good) {
				bad := slices.Clone(good)
				bad[bit/8] ^= 1 << (bit % 8)
				blk, _, err := Cut(bad)
				if err == nil {
					err = blk.Verify()
				}
				if !errors.Is(err, ErrCorrupt) {
					t.Fatalf("bit %d of %x: %v", bit, good, err)
				}
			}
			for size := range good {
				if _, _, err := Cut(good[:size]); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("%d bytes of %x: %v", size, good, err)
				}
			}
		}
	}
}

func TestNewerVersionIsRefused(t *testing.T) {
	if _, _, err := Cut(seal([]byte{(version + 1) << versionShift}, 0)); !errors.Is(err, ErrVersion) {
		t.Fatal(err)
	}
}

// checkAnyBytes requires that nothing panics and that all levels agree on what is readable.
func checkAnyBytes(t failer, blk Block) {
	var want []int64
	var wantErr error
	kernel.EachLevel(func(level kernel.Level) {
		times, values, err := blk.Decode(nil, nil)
		if err == nil && (len(times) != blk.Count() || len(values) != len(times)) || err != nil && len(times)+len(values) > 0 {
			t.Fatalf("%d times and %d values, with error %v", len(times), len(values), err)
		}
		if got := append(times, bitsOf(values)...); level == kernel.Plain {
			want, wantErr = got, err
		} else if !slices.Equal(got, want) || (err == nil) != (wantErr == nil) {
			t.Fatalf("%v disagrees with plain Go on %x", level, blk)
		}
		first, last := blk.Times()
		blk.Summary()
		_ = blk.Summarize([]int64{first, first/2 + last/2, last}, make([]Summary, 2))
		Hours(blk.AppendHours(nil)).Append(nil)
	})
}

func TestDamagedBlocksNeverPanic(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 4))
		times, values := randomPoints(r)
		good := Append(nil, times, values)
		for range 20 {
			bad := slices.Clone(good)
			bad[r.IntN(min(len(bad), 1<<(3+r.IntN(10))))] = byte(r.Uint32())
			checkAnyBytes(seeded{t, seed}, bad[:len(bad)-r.IntN(2)*r.IntN(len(bad))])
		}
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 5))
		times := randomTimes(r, 1+r.IntN(120))
		f.Add(Append(nil, times, randomValues(r, len(times))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checkAnyBytes(t, data)
		if blk, rest, err := Cut(data); err == nil && len(blk)+len(rest) != len(data) {
			t.Fatal("Cut lost bytes")
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(1), uint16(0), int64(0), 0.0)
	f.Fuzz(func(t *testing.T, seed uint64, place uint16, time int64, value float64) {
		times, values := randomPoints(rand.New(rand.NewPCG(seed, 6)))
		times[int(place)%len(times)], values[int(place)%len(times)] = time, value
		slices.Sort(times)
		times = slices.Compact(times)
		checkRoundTrip(t, times, values[:len(times)])
	})
}
