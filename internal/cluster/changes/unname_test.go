package changes

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/keys"
)

func TestAnUnnamedRecordLacksErasedMetersAndIsNeverShort(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		r, stored, copies := &Record{Limit: []int{3000, DefaultLimit}[seed%2]}, map[keys.Key]uint64{}, []map[keys.Key]uint64{{}}
		for index := uint64(1); index <= 100; index++ {
			meter, at := random.IntN(12)*75, random.Int64N(64)*quarter
			if random.IntN(4) > 0 {
				point := keys.Key{Series: seriesOf(meter, "secret"), Time: at}
				stored[point] = index
				r.Write(index, outlineOf([]keys.Key{point}))
				copies = append(copies, maps.Clone(stored))
				continue
			}
			removed := []keys.Selection{{Span: keys.Under(seriesOf(meter, "")), From: at, To: keys.MaxTime, Channels: []string{"secret"}}, {Span: keys.Under(seriesOf(meter+75, "")), To: at / 2}}
			r.Remove(index, removed...)
			maps.DeleteFunc(stored, func(p keys.Key, _ uint64) bool { return has(&removed[0], p) || has(&removed[1], p) })
			if copies = append(copies, maps.Clone(stored)); random.IntN(2) == 0 {
				continue
			}
			r.Unname()
			if encoded, _ := r.MarshalMsg(nil); r.FirstNamed() != 0 || r.Limit == DefaultLimit && (bytes.Contains(encoded, []byte(seriesOf(meter, ""))) || bytes.Contains(encoded, []byte("secret"))) {
				t.Fatalf("seed %d: meter %d is still in %+v", seed, meter, r)
			}
			if later := r.Part(allPoints.Span, index); len(later.Removed)+len(later.Written) > 0 {
				t.Fatalf("seed %d: a reader who has had the delete gets %+v", seed, later)
			}
			for since := r.Since; since < index; since++ {
				if err := pull(r, since, allPoints.Span, copies[since], stored); err != nil {
					t.Fatalf("seed %d, from index %d to %d: %v", seed, since, index, err)
				}
			}
		}
	}
}
