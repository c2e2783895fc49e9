package batch

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"meterline/internal/points/keys"
)

func TestPlacesLeadFromEachAddedPointToItsKey(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var b Builder
	for range 200 {
		b.Reset()
		var added []keys.Key
		meters, ascending := []int{5, 1 << 30}[r.IntN(2)], r.IntN(4) == 0
		for i := range r.IntN(300) {
			key := keys.Key{Series: string(keys.AppendSeries(nil, "1", strconv.Itoa(r.IntN(meters)), "kw")), Time: r.Int64N(3)}
			if ascending {
				key = keys.Key{Series: string(keys.AppendSeries(nil, "1", "1", "kw")), Time: int64(i)}
			}
			b.Add([]byte(key.Series), key.Time, 0)
			added = append(added, key)
		}
		b.Sort()
		places := b.Places()
		for i, key := range added {
			if got := b.Key(int(places[i])); got != key {
				t.Fatalf("point %d is %v, and its place has %v", i, key, got)
			}
		}
	}
}
