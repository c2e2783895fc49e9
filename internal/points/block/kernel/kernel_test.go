package kernel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// eachLength runs a check at every level, on lengths around each vector size.
func eachLength(t *testing.T, check func(t *testing.T, r *rand.Rand, n int)) {
	EachLevel(func(l Level) {
		t.Run(l.String(), func(t *testing.T) {
			r := rand.New(rand.NewPCG(1, 1))
			for n := 1; n < 150; n++ {
				check(t, r, n)
			}
			check(t, r, 4096)
		})
	})
}

func anyNumbers(r *rand.Rand, n int) []int32 {
	numbers, shift := make([]int32, n, n+Slack), r.IntN(2)*r.IntN(32)
	for i := range numbers {
		numbers[i] = int32(r.Uint32()) >> shift
	}
	return numbers
}

func TestUnpackUndoesPack(t *testing.T) {
	eachLength(t, func(t *testing.T, r *rand.Rand, n int) {
		for width := uint32(1); width <= MaxWidth; width++ {
			tier := Tier{Width: width, Keep: r.Uint32N(width + 1)}
			want := make([]uint32, n)
			for i := range want {
				want[i] = r.Uint32() >> r.IntN(33)
			}
			rest, packed := slices.Clone(want), make([]byte, tier.Size(n)+Slack)
			deeper := Pack(packed, rest, tier)
			got := make([]uint32, n, 2*n+Slack)
			copy(got[n-deeper:], rest[:deeper])
			for i := tier.Size(n); i < len(packed); i++ {
				packed[i] = 0xff
			}
			if !Unpack(got, deeper, packed, tier) || !slices.Equal(got, want) {
				t.Fatalf("%d codes in %+v came back changed", n, tier)
			}
			if Unpack(got, (deeper+1)%(n+1), packed, tier) {
				t.Fatalf("%d codes in %+v: a wrong count of escapes passed", n, tier)
			}
		}
	})
}

// The vector loops multiply by a reciprocal, and must round exactly as division does.
func TestFloatsMatchDivision(t *testing.T) {
	eachLength(t, func(t *testing.T, r *rand.Rand, n int) {
		for kind := range 3 * (MaxExponent + 1) {
			d := Decimal{uint8(kind / 3), Rounding(kind % 3)}
			steps, first, unit := anyNumbers(r, n), r.Int64N(MaxDigits/2)>>r.IntN(50), 1+r.Int64N(100)
			values := make([]float64, n)
			Floats(values, steps, first, unit, d)
			for i, step := range steps {
				if want := d.Float(first + unit*int64(step)); math.Float64bits(values[i]) != math.Float64bits(want) {
					t.Fatalf("%+v of %d is %v, want %v", d, first+unit*int64(step), values[i], want)
				}
			}
		}
	})
}

func TestShortAgreesWithItsPlainForm(t *testing.T) {
	eachLength(t, func(t *testing.T, r *rand.Rand, n int) {
		column := func(center int32) Deltas {
			q := Deltas{Width: r.Uint32N(MaxWidth + 1), Center: center}
			q.Packed = make([]byte, (n*int(q.Width)+7)/8+4+r.IntN(40))
			for i := range q.Packed {
				q.Packed[i] = byte(r.Uint32())
			}
			return q
		}
		for range 20 {
			s := Short{
				Moves: column(1 + r.Int32N(99)), Digits: column(r.Int32N(999) - 900), Even: r.IntN(2) == 0,
				FirstTime: r.Int64()>>1 - 1<<61, Unit: 1 + r.Int64N(1<<32), FirstDigits: r.Int64N(MaxDigits)>>r.IntN(50) - 1000,
				Decimal: Decimal{uint8(r.IntN(MaxExponent + 1)), Rounding(r.IntN(3))},
			}
			wantTimes, wantValues := make([]int64, n), make([]float64, n)
			s.decode(wantTimes, wantValues)
			from, room := wantTimes[r.IntN(n)]+r.Int64N(2), n+r.IntN(9)
			times, values := make([]int64, n+17), make([]float64, n+17)
			before := s.Decode(times[:n:room], values[:n:room], from)
			if before != Before(wantTimes, from) || !slices.Equal(times[:n], wantTimes) || !slices.Equal(values[:n], wantValues) || times[room] != 0 || values[room] != 0 {
				t.Fatalf("%d points of %+v gave %v and %v, with %d before %d", n, s, times, values, before, from)
			}
		}
	})
}

func TestDeltasAddUpAndStayInBounds(t *testing.T) {
	eachLength(t, func(t *testing.T, r *rand.Rand, n int) {
		for width := range uint32(MaxWidth + 1) {
			q := Deltas{Packed: make([]byte, (n*int(width)+7)/8+4), Width: width, Center: anyNumbers(r, 1)[0]}
			for i := range q.Packed {
				q.Packed[i] = byte(r.Uint32())
			}
			first, unit, d := r.Int64N(MaxDigits)>>r.IntN(50)-1000, int64(r.Uint64()), Decimal{uint8(r.IntN(MaxExponent + 1)), Rounding(r.IntN(3))}
			integers, values := make([]int64, n+17), make([]float64, n+17)
			short := Short{q, q, first, unit, first, d, false}
			short.Decode(integers[:n:n], values[:n:n], 0)
			var sum int32
			for i := range integers {
				wantInteger, wantValue := first+unit*int64(sum), d.Float(first+int64(sum))
				if i >= n {
					wantInteger, wantValue = 0, 0
				}
				if integers[i] != wantInteger || math.Float64bits(values[i]) != math.Float64bits(wantValue) {
					t.Fatalf("%d of %d, of width %d: %d and %v, want %d and %v", i, n, width, integers[i], values[i], wantInteger, wantValue)
				}
				sum += q.Center
				for bit := i * int(width); i < n && bit < (i+1)*int(width); bit++ {
					sum += int32(q.Packed[bit/8]>>(bit%8)&1) << (bit - i*int(width))
				}
			}
		}
	})
}

func TestReduce(t *testing.T) {
	eachLength(t, func(t *testing.T, r *rand.Rand, n int) {
		for _, numbers := range [][]int32{anyNumbers(r, n), slices.Repeat([]int32{math.MinInt32}, n), slices.Repeat([]int32{math.MaxInt32}, n)} {
			var want int64
			for _, number := range numbers {
				want += int64(number)
			}
			if least, greatest, sum := Reduce(numbers); least != slices.Min(numbers) || greatest != slices.Max(numbers) || sum != want {
				t.Fatalf("%d numbers gave %d, %d, %d", n, least, greatest, sum)
			}
		}
	})
}

func TestRampStaysInBoundsAtEveryAlignment(t *testing.T) {
	eachLength(t, func(t *testing.T, r *rand.Rand, n int) {
		for lead := range 9 {
			first, step := int64(r.Uint64()), int64(r.Uint64())
			got, want := make([]int64, lead+n+9), make([]int64, lead+n+9)
			for i := range n {
				want[lead+i] = first + step*int64(i)
			}
			if Ramp(got[lead:lead+n], first, step); !slices.Equal(got, want) {
				t.Fatalf("%d numbers from place %d", n, lead)
			}
		}
	})
}
