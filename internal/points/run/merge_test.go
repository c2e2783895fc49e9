package run

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

func blockOf(series string, value float64, times ...int64) Run {
	return OfBlock([]byte(series), block.Append(nil, times, slices.Repeat([]float64{value}, len(times))))
}

func TestMergerAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from, to := rapid.Int64Range(-1, 30).Draw(t, "from"), rapid.Int64Range(30, 61).Draw(t, "to")
		want := map[keys.Key]float64{}
		var inputs []Cursor
		for rank := range rapid.IntRange(0, 5).Draw(t, "inputs") {
			var runs Slice
			for _, series := range []string{"a", "b"} {
				times := rapid.SliceOfDistinct(rapid.Int64Range(0, 60), rapid.ID).Draw(t, "times")
				slices.Sort(times)
				for piece := range slices.Chunk(times, rapid.IntRange(1, 9).Draw(t, "size")) {
					runs = append(runs, blockOf(series, float64(rank), piece...))
				}
				for _, time := range times {
					if from <= time && time < to {
						want[keys.Key{Series: series, Time: time}] = float64(rank)
					}
				}
			}
			inputs = append(inputs, &runs)
		}
		var m Merger
		m.Reset(inputs, from, to)
		var order []keys.Key
		got := map[keys.Key]float64{}
		for r := m.Next(); r != nil; r = m.Next() {
			var all Points
			if err := all.Append(r); err != nil {
				t.Fatal(err)
			}
			inside := all.Between(from, to)
			for i, time := range inside.Times {
				key := keys.Key{Series: string(r.Series), Time: time}
				order, got[key] = append(order, key), inside.Values[i]
			}
		}
		if m.Err() != nil || !maps.Equal(got, want) || !slices.Equal(order, slices.SortedFunc(maps.Keys(want), keys.Key.Compare)) {
			t.Fatalf("got %v in order %v, want %v (%v)", got, order, want, m.Err())
		}
	})
}

func TestBlocksBetweenCorrectionsStayEncoded(t *testing.T) {
	history := Slice{blockOf("a", 0, 0, 1, 2), blockOf("a", 0, 3, 4, 5), blockOf("a", 0, 6, 7, 8), blockOf("a", 0, 9, 10)}
	corrections := Slice{blockOf("a", 1, 1, 10)}
	var m Merger
	m.Reset([]Cursor{&history, &corrections}, keys.MinTime, keys.MaxTime)
	var untouched []int64
	for r := m.Next(); r != nil; r = m.Next() {
		if r.Block != nil {
			untouched = append(untouched, r.First)
		}
	}
	if !slices.Equal(untouched, []int64{3, 6}) {
		t.Fatalf("the blocks at %v passed through", untouched)
	}
}
