package batch

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"meterline/internal/points/keys"
)

func TestRunsThatOverlapAreSortedAsTheirPointsWouldBe(t *testing.T) {
	for seed := range uint64(100) {
		r, readings := rand.New(rand.NewPCG(seed, 2)), []reading{}
		for range 2 + r.IntN(150) {
			series, at := string(keys.AppendSeries(nil, "1", strconv.Itoa(r.IntN(1+int(seed))), "kw")), r.Int64N(100)
			for range 8 + r.IntN(20) {
				at += pick[int64](r, 1, 1, 1, 2, r.Int64N(4)-1)
				readings = append(readings, reading{keys.Key{Series: series, Time: at}, uint64(len(readings))})
			}
		}
		var b Builder
		b.addAll(readings)
		b.Sort()
		if !slices.Equal(readValid(t, encodeAll(readings...)), inOrder(readings)) {
			t.Fatalf("seed %d: the points came back changed", seed)
		}
		for i, place := range b.Places() {
			if b.Key(int(place)) != readings[i].Key {
				t.Fatalf("seed %d: point %d is not at its place", seed, i)
			}
		}
	}
}
