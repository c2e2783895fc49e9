package follow

import (
	"maps"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// hourOf has meters that report every ten seconds.
func hourOf(feeder string, meters int) model {
	m := model{}
	for meter := range meters {
		for at := range int64(360) {
			m[keys.Key{Series: seriesKey(feeder, meter, "kw"), Time: at * 10e9}] = float64(at%50) / 10
		}
	}
	return m
}

func TestACopyAnswersAlikeWhileItWidensNarrowsAndSlides(t *testing.T) {
	for seed := range uint64(12) {
		r, meters := rand.New(rand.NewPCG(seed, 3)), 1+int(seed)
		truth := hourOf("7", meters)
		c := truth.fill(t, "7", 0, 1+r.IntN(400), r)
		change := func() {
			switch r.IntN(12) {
			case 0, 1, 2:
				c.widen(math.MaxInt32)
			case 3:
				c.widen(c.bytes.Load() + r.Int64N(10_000))
			case 4:
				c.narrow()
			}
		}
		for now := int64(360); now < 520; now++ {
			written := model{}
			for meter := range meters + int(now/500) {
				key, value := keys.Key{Series: seriesKey("7", meter, "kw"), Time: now * 10e9}, float64(r.IntN(500))/10
				switch r.IntN(60) {
				case 0: // a correction, or a late reading
					key.Time = max(key.Time-r.Int64N(600)*5e9, c.From)
				case 1:
					key.Time += int64(math.Pow10(r.IntN(9)))
				case 2:
					value = []float64{1e7, 0.001, math.Pi}[r.IntN(3)]
				}
				written[key] = value
			}
			maps.Copy(truth, written)
			if c.enqueue(written.batch()); r.IntN(8) > 0 {
				continue
			}
			if change(); r.IntN(6) == 0 {
				c.From += r.Int64N(900e9)
				c.From = min(c.From, now*10e9)
				c.Table = c.since(c.From)
			}
			sel := keys.Selection{Span: keys.Feeders("7", "7"), From: c.From + r.Int64N(2)*r.Int64N(now*10e9-c.From+1), To: (now + 2 - r.Int64N(2)*r.Int64N(100)) * 10e9}
			if got, want := read(t, c, sel, change), truth.selected(sel); !maps.Equal(got, want) {
				t.Fatalf("seed %d: %+v gave %d points, and not the %d that were written", seed, sel, len(got), len(want))
			}
		}
	}
}

// readHour returns the table that answered, which it fills first if need be.
func (d *desk) readHour(t *testing.T, feeder int, from int64) *Table {
	w := &Waiter{Feeder: strconv.Itoa(feeder), Wake: func() {}}
	if d.now += time.Millisecond; !d.Join(d.now, w) {
		t.Fatalf("feeder %d found no room in %+v", feeder, d.Stats())
	}
	if fill := d.NextFill(); fill != nil {
		d.Filled(d.now, fill, hourOf(fill.Feeder, 10).fill(t, fill.Feeder, fill.From, 360, nil), 0, 0)
	}
	needs, round := d.NextRound(nil, true)
	for _, need := range needs {
		d.Checked(d.now, need, round, &protocol.FollowResult{})
	}
	d.Settle(d.now)
	table, _ := w.Outcome()
	r := d.Read(table, keys.Selection{Span: allPoints, From: from, To: keys.MaxTime})
	defer r.Close()
	for r.Next(new(Run)) {
	}
	return table
}

func TestOnlyDeepReadsWidenACopyAndItsMemoryGoesBackToNewcomers(t *testing.T) {
	const feeders = 40
	one := &desk{Shelf: NewShelf(1<<30, true, func() {}), now: time.Second}
	for range 3 * widenAfter {
		if one.readHour(t, 100, 3300e9).wide.Load() {
			t.Fatal("its last five minutes widened a copy")
		}
	}
	d, wide := &desk{Shelf: NewShelf(one.Stats().Bytes*feeders*5/4, true, func() {}), now: time.Second}, 0
	for feeder := 100; feeder < 100+feeders; feeder++ {
		for range widenAfter {
			d.readHour(t, feeder, 0)
		}
		if d.readHour(t, feeder, 0).wide.Load() {
			wide++
		}
	}
	if stats := d.Stats(); wide < feeders/8 || stats.Feeders != feeders || stats.Fills != feeders || stats.Bytes > d.budget {
		t.Errorf("%d copies were widened, and a budget of %d has %+v", wide, d.budget, stats)
	}
}
