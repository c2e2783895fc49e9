package head

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

type model map[keys.Key]uint64

func (m model) apply(h *Head, points model) {
	maps.Copy(m, points)
	h.Apply(encode(points), math.MaxInt, nil)
}

func encode(points model) batch.Batch {
	var b batch.Builder
	for key, bits := range points {
		b.Add([]byte(key.Series), key.Time, math.Float64frombits(bits))
	}
	b.Sort()
	encoded, _ := b.Encode(nil, 0, b.Len(), math.MaxInt32)
	return encoded
}

func (m model) check(t rapid.TB, h *Head, sel keys.Selection, encode bool) {
	want := maps.Clone(m)
	maps.DeleteFunc(want, func(key keys.Key, _ uint64) bool {
		from, to := sel.Window([]byte(key.Series))
		return key.Time < from || key.Time >= to
	})
	c := Cursor{Encode: encode}
	c.Reset(h, sel)
	got := model{}
	var order []keys.Key
	for r := c.Next(); r != nil; r = c.Next() {
		var all run.Points
		if err := all.Append(r); err != nil || all.Times[0] != r.First || all.Times[len(all.Times)-1] != r.Last {
			t.Fatalf("run from %d to %d has times %v: %v", r.First, r.Last, all.Times, err)
		}
		inside := all.Between(sel.Window(r.Series))
		for i, time := range inside.Times {
			key := keys.Key{Series: string(r.Series), Time: time}
			order, got[key] = append(order, key), math.Float64bits(inside.Values[i])
		}
	}
	if c.Err() != nil || len(order) != len(got) || !slices.IsSortedFunc(order, keys.Key.Compare) || !maps.Equal(got, want) {
		t.Fatalf("got %d points, want %d in order and bit for bit (%v)", len(order), len(want), c.Err())
	}
}

func series(meter int) string {
	// The lengths lie on both sides of batch.MaxShortKey.
	return keys.Series{Feeder: "1", Meter: strconv.Itoa(meter), Channel: strings.Repeat("k", meter%5*meter%32)}.Key()
}

func TestAnyPointsComeBackBitForBit(t *testing.T) {
	odd := []float64{math.Copysign(0, -1), math.Inf(1), 1.8e19, -1 << 63, 1 << 62, 5e-324, 0.45399999999999996, float64(float32(0.123)), 1 << 47, math.Float64frombits(0x7ff8000000000123)}
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		oddOneIn := rapid.IntRange(1, 60).Draw(t, "oddOneIn")
		h, m := NewFamily(100).New(), model{}
		now, level := int64(1767225600e9), 0
		for range rapid.SampledFrom([]int{1, 10, 100, 900}).Draw(t, "batches") {
			points := model{}
			for range 1 + 70*(rng.IntN(500)/499) {
				now, level = now+10e9, level+rng.IntN(1<<rng.IntN(14))-1000
				time, value := now, float64(level)/1000
				if rng.IntN(oddOneIn) == 0 {
					time = []int64{now + 1e9, now - 3e6, now + 1, now - rng.Int64N(50)*10e9, keys.MinTime, keys.MaxTime - 1, rng.Int64()}[rng.IntN(7)]
				}
				if rng.IntN(oddOneIn) == 0 {
					value = append(odd, rng.NormFloat64(), float64(level))[rng.IntN(len(odd)+2)]
				}
				points[keys.Key{Series: series(1), Time: time}] = math.Float64bits(value)
			}
			if m.apply(h, points); rng.IntN(100) == 0 {
				m.check(t, h, keys.Selection{Span: keys.Everything, From: now - rng.Int64N(100)*10e9, To: keys.MaxTime}, true)
			}
		}
		for _, encode := range []bool{false, true, true} {
			from := now - rng.Int64N(200)*10e9
			m.check(t, h, keys.Selection{Span: keys.Everything, From: from, To: from + rng.Int64N(200)*10e9}, encode)
			m.check(t, h, keys.All(keys.Everything), encode)
		}
	})
}

func TestCollectorsFindTheirSeries(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 1))
	h, m, known := NewFamily(100).New(), model{}, map[string]bool{}
	order := rng.Perm(1200)
	for round := range int64(45) {
		if round%10 == 9 {
			order = rng.Perm(len(order))
		}
		for members := range slices.Chunk(order, 400) {
			points, strangers := model{}, 0
			for _, meter := range members {
				if rng.IntN(20) == 0 {
					continue
				}
				name, digits := series(meter), float64(rng.IntN(3000))
				time := round*10e9 + []int64{0, rng.Int64N(2) * 1e9, rng.Int64N(999) * 1e6}[meter%3] - rng.Int64N(50)/49*30e9
				value := []float64{digits / 1000, digits * 0.001, float64(float32(digits / 1000)), digits}[meter%4]
				if points[keys.Key{Series: name, Time: time}] = math.Float64bits(value); !known[name] {
					strangers++
				}
			}
			h.Strangers(encode(points), func(_ uint32, name []byte) {
				if known[string(name)] {
					t.Fatalf("%q is no stranger", name)
				}
				known[string(name)], strangers = true, strangers-1
			})
			if m.apply(h, points); strangers != 0 || h.Series() != len(known) {
				t.Fatalf("%d strangers were missed; %d series of %d", strangers, h.Series(), len(known))
			}
		}
	}
	m.check(t, h, keys.All(keys.Everything), false)
	for range 3 {
		m.check(t, h, keys.Selection{Span: keys.Everything, From: 200e9, To: keys.MaxTime}, true)
	}
}

func TestSeriesStayInOrderAcrossCheckpoints(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	h := NewFamily(100).New()
	var heads []*Head
	var models []model
	for generation := range 4 {
		m := model{}
		for range 40 {
			points, first, stride := model{}, rng.IntN(2000), 1+rng.IntN(3)*rng.IntN(10)
			for i := range 200 {
				points[keys.Key{Series: series(first + i*stride), Time: rng.Int64N(3)}] = math.Float64bits(float64(generation))
			}
			m.apply(h, points)
		}
		heads, models, h = append(heads, h), append(models, m), h.Successor()
	}
	if heads[0].table != heads[1].table {
		t.Fatal("a busy head did not pass on its series")
	}
	for i, m := range models {
		m.check(t, heads[i], keys.All(keys.Everything), true)
		m.check(t, heads[i], keys.All(keys.Span{Start: keys.First(series(700)), End: keys.Key{Series: series(1500), Time: 1}}), true)
	}
	if h.Bytes() != 0 || h.Successor().table == h.table {
		t.Fatal("an idle head still counts or keeps its series")
	}
}

func TestHalvesOfASplitKnowTheirSeries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 1))
		h, span, known := NewFamily(100).New(), keys.Everything, map[string]bool{}
		for generation := range 4 {
			m := model{}
			for range rng.IntN(6) {
				points, first, stride := model{}, rng.IntN(2000), 1+rng.IntN(3)
				for i := range 300 {
					if key := (keys.Key{Series: series(first + i*stride), Time: 1}); span.Contains(key) {
						points[key], known[key.Series] = math.Float64bits(float64(generation)), true
					}
				}
				if len(points) > 0 {
					m.apply(h, points)
				}
			}
			m.check(t, h, keys.All(keys.Everything), false)
			if h.table.count != len(known) {
				t.Fatalf("the table has %d series, not %d", h.table.count, len(known))
			}
			if at := (keys.Key{Series: series(rng.IntN(3000)), Time: 1}); span.Contains(at) && rng.IntN(2) == 0 {
				span.Start = at
			} else if span.Contains(at) {
				span.End = at
			}
			h = h.SuccessorIn(span)
			maps.DeleteFunc(known, func(name string, _ bool) bool { return name < span.Start.Series || name > span.End.Series })
			asked, strangers := model{}, 0
			for i := range 50 {
				asked[keys.Key{Series: series(10_000 + i)}] = 0
			}
			if h.Strangers(encode(asked), func(uint32, []byte) { strangers++ }); strangers != len(asked) {
				t.Fatalf("%d of %d new series are strangers", strangers, len(asked))
			}
			prefixes := h.Prefixes()
			for meter := range 3000 {
				if name := series(meter); prefixes.Knows([]byte(name)) != known[name] {
					t.Fatalf("%q is known: %v", name, !known[name])
				}
			}
		}
	})
}

func TestBriefHeadsPassOnTheirSeriesForAWhile(t *testing.T) {
	h := NewFamily(100).New()
	model{}.apply(h, model{{Series: series(1)}: 0, {Series: series(2)}: 0, {Series: series(3)}: 0})
	first := h.table
	for i := range maxBriefHeads + 2 {
		if h = h.Successor(); (h.table == first) != (i <= maxBriefHeads) {
			t.Fatalf("head %d has the first table: %v", i, h.table == first)
		}
		model{}.apply(h, model{{Series: series(1)}: 0})
	}
}
