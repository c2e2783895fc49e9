package batch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meterline/internal/points/keys"
)

func TestAnIndexReadsWhatAReaderDoes(t *testing.T) {
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		var builder Builder
		channels, most, padding := 1+r.IntN(40), 1+r.IntN(3)*r.IntN(30), strings.Repeat("9", r.IntN(2)*r.IntN(40))
		newest := int64(keys.MinTime)
		for range 1500 {
			series := keys.AppendSeries(nil, fmt.Sprint(r.IntN(20)), fmt.Sprint(padding, r.IntN(300)), fmt.Sprint("c", r.IntN(channels)))
			for range 1 + r.IntN(most) {
				at := 1767225600*second + r.Int64N(40)*[]int64{1, millisecond, second}[seed%3]
				builder.Add(series, at, float64(r.IntN(1000))/10)
				newest = max(newest, at)
			}
		}
		builder.Sort()
		encoded, _ := builder.Encode(nil, 0, builder.Len(), math.MaxInt)
		b := Batch(encoded)
		var names, all []string
		for reader := b.Reader(); reader.Next(); {
			names, all = append(names, string(reader.Series())), append(all, fmt.Sprintln(reader.Points()))
		}
		x := b.Index()
		if x.Newest() != newest || len(x.marks) < 5 {
			t.Fatalf("seed %d: the newest time is %d, not %d, with %d marks", seed, x.Newest(), newest, len(x.marks))
		}
		for from := range names {
			to := min(from+r.IntN(4), len(names)-1)
			var gotNames, got []string
			bytes := x.Read(names[from], names[to], func(series []byte, times []int64, values []float64) bool {
				gotNames, got = append(gotNames, string(series)), append(got, fmt.Sprintln(times, values))
				return true
			})
			if !slices.Equal(gotNames, names[from:to+1]) || !slices.Equal(got, all[from:to+1]) || bytes > len(b)/4 {
				t.Fatalf("seed %d: series %d to %d took %d of %d bytes, and are %q: %v", seed, from, to, bytes, len(b), gotNames, got)
			}
		}
	}
}
