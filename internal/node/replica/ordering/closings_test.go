package ordering

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// readingsOf has one for each of some ascending meters.
func readingsOf(time int64, meters ...int) batch.Batch {
	var b batch.Builder
	for _, meter := range meters {
		b.Add(keys.AppendSeries(nil, "1", strconv.Itoa(meter), "kw"), time, 0)
	}
	b.Sort()
	encoded, _ := b.Encode(nil, 0, b.Len(), 1<<20)
	return encoded
}

func deleteOf(meter int, from, to int64) []keys.Selection {
	return []keys.Selection{{Span: keys.Meter("1", strconv.Itoa(meter)), From: from, To: to}}
}

func TestAClosingHoldsBackOnlyItsOwnMetersAndTimes(t *testing.T) {
	c := BeginClosings(10, 0)
	c.CloseSelections(20, deleteOf(2, 0, 100))
	c.Open(30, 20)
	c.CloseMeters(21, readingsOf(500, 4))
	for _, each := range []struct {
		name        string
		points      batch.Batch
		era, needed whereabouts.Stamp
		shut        []uint32
	}{
		{"other meters", readingsOf(5, 1, 3), 10, 10, nil},
		{"an era from before the leader", readingsOf(5, 1), 9, 10, nil},
		{"a deleted reading", readingsOf(5, 1, 2), 10, 30, nil},
		{"the same in a later era", readingsOf(5, 1, 2), 30, 30, nil},
		{"its meter's other times", readingsOf(100, 2), 10, 10, nil},
		{"a meter that no era has followed", readingsOf(5, 3, 4, 5), 99, 99, []uint32{1}},
	} {
		if shut, needed := c.Judge(each.points, each.era); needed != each.needed || !slices.Equal(shut, each.shut) {
			t.Errorf("%s: %v are shut out, and the rest need era %d", each.name, shut, needed)
		}
	}
}

func TestForgettingAClosingNeverLetsItsAddsPass(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(1, 1)), BeginClosings(1, 0)
	const meters = 5000
	// latest has the last closing of each meter, and eras the one that has followed each closing.
	latest, eras, spared := map[int]uint64{}, map[uint64]whereabouts.Stamp{}, 0
	for index := uint64(1); index < 8*maxSpans; index++ {
		meter := rng.IntN(meters)
		c.CloseMeters(index, readingsOf(0, meter))
		latest[meter] = index
		if raises := index/(2*maxSpans)%2 == 0; raises && rng.IntN(10) == 0 {
			through := index - rng.Uint64N(min(index, 5))
			for c.Open(whereabouts.Stamp(index), through); through > 0 && eras[through] == 0; through-- {
				eras[through] = whereabouts.Stamp(index)
			}
		}
		meter, era := rng.IntN(meters), whereabouts.Stamp(1+index-rng.Uint64N(min(index, 2*maxSpans)))
		shut, needed := c.Judge(readingsOf(0, meter), era)
		passes, closing := len(shut) == 0 && needed == era, latest[meter]
		if passes && closing != 0 && (eras[closing] == 0 || eras[closing] > era) || c.spans > maxSpans {
			t.Fatalf("at %d, with %d spans, an add of era %d passes the closing at %d", index, c.spans, era, closing)
		} else if passes {
			spared++
		}
	}
	if spared < maxSpans {
		t.Errorf("only %d adds passed", spared)
	}
}
