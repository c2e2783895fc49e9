package changes

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"
	"time"

	"meterline/internal/cluster/lineage"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

var allPoints = keys.All(keys.Space(keys.SpacePoints))

func seriesOf(meter int, channel string) string {
	return keys.Series{Feeder: strconv.Itoa(meter / 300), Meter: strconv.Itoa(100000 + meter), Channel: channel}.Key()
}

func batchOf(points []keys.Key) batch.Batch {
	var b batch.Builder
	for _, p := range points {
		b.Add([]byte(p.Series), p.Time, 1)
	}
	b.Sort()
	encoded, _ := b.Encode(nil, 0, b.Len(), 1<<30)
	return encoded
}

func outlineOf(points []keys.Key) Outline {
	encoded := batchOf(points)
	return OutlineOf(encoded).Full(encoded)
}

func has(s *keys.Selection, p keys.Key) bool {
	from, to := s.Window([]byte(p.Series))
	return from <= p.Time && p.Time < to
}

// A copy that was whole at any earlier index must be whole again after a pull, however small the record.
func TestARecordIsNeverShort(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		step := []int64{1, int64(time.Minute), int64(5 * time.Hour), 1 << 58}[seed%4]
		draw := func() keys.Key {
			return keys.Key{Series: seriesOf(random.IntN(20)*50, []string{"kw", "v"}[random.IntN(2)]), Time: (random.Int64N(64) - 32) * step}
		}
		r := &Record{Limit: []int{1, 400, 3000, 10000, DefaultLimit}[seed%5]}
		stored, copies := map[keys.Key]uint64{}, []map[keys.Key]uint64{{}}
		for index := uint64(1); index <= 100; index++ {
			removed := keys.Selection{Span: keys.Span{Start: draw(), End: draw()}, From: draw().Time, To: draw().Time, Channels: []string{"v"}[:random.IntN(2)]}
			switch random.IntN(12) {
			case 0:
				removed = keys.Selection{Span: allPoints.Span, From: keys.MinTime, To: min(removed.From, removed.To)}
				r.Expire(index, removed.Span, removed.To)
			case 1, 2, 3:
				removed.Span = keys.Under(removed.Span.Start.Series)
				fallthrough
			case 4:
				r.Remove(index, removed)
			default:
				points := make([]keys.Key, 1+random.IntN([]int{2, 10, 200}[random.IntN(3)]))
				for i := range points {
					points[i] = draw()
					stored[points[i]] = index
				}
				r.Write(index, outlineOf(points))
				removed = keys.Selection{}
			}
			maps.DeleteFunc(stored, func(p keys.Key, _ uint64) bool { return has(&removed, p) })
			copies = append(copies, maps.Clone(stored))
			if r.Bytes != sizeOf(r.Written) || r.Bytes > r.Limit && len(r.Written) > 1 || r.removalsOver(r.Limit/2) > 0 {
				t.Fatalf("seed %d: the record has outgrown its bound: %+v", seed, r)
			}
			if since := random.Uint64N(index); since >= r.Since && index%5 == 0 {
				if err := pull(r, since, keys.Span{Start: draw(), End: allPoints.Span.End}, copies[since], stored); err != nil {
					t.Fatalf("seed %d, from index %d to %d: %v", seed, since, index, err)
				}
			}
		}
	}
}

func pull(r *Record, since uint64, span keys.Span, old, stored map[keys.Key]uint64) error {
	outside := func(p keys.Key, _ uint64) bool { return !span.Contains(p) }
	part, mirror, want, given := r.Part(span, since), maps.Clone(old), maps.Clone(stored), map[keys.Key]bool{}
	maps.DeleteFunc(mirror, outside)
	maps.DeleteFunc(want, outside)
	for _, s := range part.Deletions(keys.All(span)) {
		if s.Span.Start.Time != keys.MinTime || s.Span.End.Time != keys.MinTime {
			return fmt.Errorf("the deletion of %s cuts a series", s.Span)
		}
		maps.DeleteFunc(mirror, func(p keys.Key, _ uint64) bool { return has(&s, p) })
	}
	reads := part.Reads(keys.All(span))
	for p, value := range stored {
		for i := range reads {
			if s := &reads[i]; s.From <= p.Time && p.Time < s.To && has(s, p) {
				if given[p] {
					return fmt.Errorf("%s comes twice", p)
				}
				mirror[p], given[p] = value, true
			}
		}
	}
	if !maps.Equal(mirror, want) {
		return fmt.Errorf("the mirror's %d points are not the %d that are stored", len(mirror), len(want))
	}
	return nil
}

const meters, quarter = 3000, int64(15 * time.Minute)

func liveOutline(slot int64) Outline {
	return outlineOf([]keys.Key{{Series: seriesOf(0, "kw"), Time: slot * quarter}, {Series: seriesOf(meters-1, "kw"), Time: slot * quarter}})
}

// share returns the part of some slots' readings that a pull gives.
func share(r *Record, since uint64, slots int64) float64 {
	var all [meters]keys.Span
	for meter := range all {
		all[meter] = keys.Under(seriesOf(meter, "kw"))
	}
	var points int64
	for _, s := range r.Part(allPoints.Span, since).Reads(keys.Selection{Span: allPoints.Span, To: slots * quarter}) {
		points += int64(len(keys.Spans(all[:]).Near(s.Span))) * ((s.To+quarter-1)/quarter - (s.From+quarter-1)/quarter)
	}
	return float64(points) / float64(meters*slots)
}

// The later half of a record, some 1,350 boxes, is always exact.
func TestScatteredCorrectionsBringLittleElse(t *testing.T) {
	for _, c := range []struct {
		days                int64
		corrections, atOnce int
	}{{30, 1000, 1}, {30, 1000, 1000}, {365, 1300, 100}} {
		random, r, slots := rand.New(rand.NewPCG(1, 2)), New(0), 96*c.days
		for slot := range slots {
			r.Write(uint64(slot+1), liveOutline(slot))
		}
		for n := range c.corrections / c.atOnce {
			points := make([]keys.Key, c.atOnce)
			for i := range points {
				points[i] = keys.Key{Series: seriesOf(random.IntN(meters), "kw"), Time: random.Int64N(slots) * quarter}
			}
			r.Write(uint64(slots)+uint64(n)+1, outlineOf(points))
		}
		got := share(r, uint64(slots), slots)
		if t.Logf("%+v: %.4f%%", c, 100*got); got > 0.01 || got == 0 {
			t.Errorf("%+v: a pull gives %.2f%% of all", c, 100*got)
		}
	}
}

func TestAnOutlineReachesTheEndsOfTime(t *testing.T) {
	for _, at := range [][2]int64{{keys.MinTime + 1, keys.MinTime}, {keys.MaxTime - 2, keys.MaxTime - 1}, {keys.MinTime, keys.MaxTime - 1}} {
		r, points := New(0), []keys.Key{{Series: seriesOf(0, "kw"), Time: at[0]}, {Series: seriesOf(1, "kw"), Time: at[1]}}
		r.Write(1, outlineOf(points))
		if err := pull(r, 0, allPoints.Span, map[keys.Key]uint64{}, map[keys.Key]uint64{points[0]: 1, points[1]: 1}); err != nil {
			t.Errorf("%v: %v", at, err)
		}
	}
}

func TestUsualBatchesHaveFewBoxes(t *testing.T) {
	for _, c := range []struct {
		points           int64
		interval, phases time.Duration
	}{{1, 0, 10 * time.Second}, {1, 0, time.Hour}, {4, 15 * time.Minute, 15 * time.Minute}, {96, 15 * time.Minute, time.Minute}, {7, 24 * time.Hour, 1}, {14, 24 * time.Hour, 1}} {
		random := rand.New(rand.NewPCG(1, 2))
		var points []keys.Key
		for meter := range 500 {
			phase := random.Int64N(int64(c.phases))
			for i := range c.points {
				points = append(points, keys.Key{Series: seriesOf(meter, "kw"), Time: phase + i*int64(c.interval)})
			}
		}
		if outline := OutlineOf(batchOf(points)); len(outline) > 32*openBoxes {
			t.Errorf("%+v: the outline has %d bytes", c, len(outline))
		}
	}
}

func TestBoxesThatCrossTakeFewReads(t *testing.T) {
	r := New(0)
	for n := range 1000 {
		pair := seriesOf(3*n, "")
		r.Write(1, appendBox(liveOutline(int64(8*n)), pair, pair, times{0, 8000 * quarter}))
	}
	if reads := r.Reads(allPoints); len(reads) == 0 || len(reads) > maxReads {
		t.Errorf("it takes %d reads", len(reads))
	}
}

func TestACursorOfAnotherHistoryIsRefused(t *testing.T) {
	report := Report{Cluster: "a", Epoch: 1, Index: 90, Restored: 20, Record: Record{Since: 30}, Branches: []lineage.Branch{{ID: 7, From: 1}, {ID: 8, From: 50}}}
	for _, c := range []struct {
		cluster string
		mark    Mark
		stale   bool
	}{
		{"", Mark{}, false},
		{"a", Mark{Epoch: 1, Branch: 7, Index: 30}, false},
		{"a", Mark{Epoch: 1, Branch: 8, Index: 90}, false},
		{"b", Mark{Epoch: 1, Branch: 8, Index: 90}, true},
		{"a", Mark{Epoch: 0, Branch: 8, Index: 90}, true},
		{"a", Mark{Epoch: 1, Branch: 8, Index: 91}, true},
		{"a", Mark{Epoch: 1, Branch: 7, Index: 50}, true},
		{"a", Mark{Epoch: 1, Branch: 9, Index: 60}, true},
		{"a", Mark{Epoch: 1, Branch: 7, Index: 29}, true},
	} {
		next, err := report.After(c.cluster, c.mark)
		if errors.Is(err, ErrStale) != c.stale || !c.stale && next != (Mark{Epoch: 1, Branch: 8, Index: 90}) {
			t.Errorf("%+v gave %+v, %v", c, next, err)
		}
	}
}

func TestADamagedCursorIsNeverTakenForAnother(t *testing.T) {
	cursor := &Cursor{Cluster: "a", Selection: 5, Marks: []Mark{{Span: allPoints.Span, Branch: 7, Index: 90}}}
	text := cursor.Text()
	if got, err := ParseCursor(text + "\r\n"); err != nil || !reflect.DeepEqual(got, cursor) || !got.Tiles([]keys.Span{allPoints.Span}) || got.Tiles([]keys.Span{keys.EmptyFeeder}) {
		t.Fatalf("it is read as %+v, %v", got, err)
	}
	for i := range len(text) {
		for _, damaged := range []string{text[:i], text[:i] + "B" + text[i+1:]} {
			if got, err := ParseCursor(damaged); err == nil && !reflect.DeepEqual(got, cursor) {
				t.Errorf("%s is read as %+v", damaged, got)
			}
		}
	}
}

// BenchmarkLive is what a batch of 500 live readings, with one in a hundred late, costs its leader and then each seat.
func BenchmarkLive(b *testing.B) {
	for _, lateBy := range []time.Duration{time.Minute, 24 * time.Hour} {
		points := make([]keys.Key, 500)
		for i := range points {
			if points[i].Series = seriesOf(i, "kw"); i%100 == 50 {
				points[i].Time = -int64(lateBy) * int64(1+i/100)
			}
		}
		live := batchOf(points)
		b.Run(fmt.Sprint("walk and outline/", lateBy), func(b *testing.B) {
			for b.Loop() {
				OutlineOf(live)
			}
		})
		b.Run(fmt.Sprint("walk alone/", lateBy), func(b *testing.B) {
			for b.Loop() {
				live.Walk(func([]batch.Reading) {}, func([]byte, []int64, []float64) {})
			}
		})
		b.Run(fmt.Sprint("record/", lateBy), func(b *testing.B) {
			r, outline := New(0), OutlineOf(live)
			for index := uint64(1); b.Loop(); index++ {
				r.Write(index, outline.Full(live))
			}
		})
	}
}

// BenchmarkCorrection is what a box that joins no other costs each seat, with its share of the squeezes.
func BenchmarkCorrection(b *testing.B) {
	random, r, pair := rand.New(rand.NewPCG(1, 2)), New(0), seriesOf(1, "")
	var outline Outline
	for index := uint64(1); b.Loop(); index++ {
		at := random.Int64N(1 << 55)
		outline = appendBox(outline[:0], pair, pair, times{at, at})
		r.Write(index, outline)
	}
}
