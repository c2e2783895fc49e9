package follow

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"meterline/internal/points/batch"
	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

type model map[keys.Key]float64

func seriesKey(feeder string, meter int, channel string) string {
	return keys.Series{Feeder: feeder, Meter: strconv.Itoa(meter), Channel: channel}.Key()
}

func (m model) sorted() []keys.Key { return slices.SortedFunc(maps.Keys(m), keys.Key.Compare) }

func (m model) batch() batch.Batch {
	var b batch.Builder
	for key, value := range m {
		b.Add([]byte(key.Series), key.Time, value)
	}
	b.Sort()
	encoded, _ := b.Encode(nil, 0, b.Len(), math.MaxInt)
	return encoded
}

// fill sends the model as blocks of up to size points. Some have a wrong point on each side, which their bounds cut off.
func (m model) fill(t testing.TB, feeder string, from int64, size int, r *rand.Rand) *Copy {
	b := NewBuilder(feeder, from)
	b.Cover(keys.Feeders(feeder, feeder), protocol.Bookmark{})
	for all := m.sorted(); len(all) > 0; {
		series, start, end := all[0].Series, from, int64(keys.MaxTime)
		var times []int64
		var values []float64
		for ; len(all) > 0 && all[0].Series == series && len(times) < size; all = all[1:] {
			times, values = append(times, all[0].Time), append(values, m[all[0]])
		}
		if r != nil && r.IntN(4) == 0 {
			start, end = max(from, times[0]), times[len(times)-1]+1
			times, values = slices.Concat([]int64{times[0] - 1}, times, []int64{end}), slices.Concat([]float64{-1}, values, []float64{-1})
		}
		if err := b.Add([]byte(series), block.Append(nil, times, values), start, end); err != nil {
			t.Fatal(err)
		}
	}
	return b.Finish()
}

// read scribbles on each run, as a caller may, and calls between after it.
func read(t *testing.T, c *Copy, sel keys.Selection, between func()) model {
	got, last := model{}, keys.Everything.Start
	r := c.Read(sel)
	defer r.Close()
	for run := new(Run); r.Next(run); {
		if len(run.Times) == 0 || len(run.Times) > block.MaxPoints || len(run.Times) != len(run.Values) {
			t.Fatalf("a run has %d times and %d values", len(run.Times), len(run.Values))
		}
		for i, at := range run.Times {
			key := keys.Key{Series: keys.Series{Feeder: c.Feeder, Meter: run.Meter, Channel: run.Channel}.Key(), Time: at}
			if !last.Less(key) {
				t.Fatalf("%s came after %s", key, last)
			}
			got[key], last = run.Values[i], key
		}
		clear(run.Times[:cap(run.Times)])
		clear(run.Values[:cap(run.Values)])
		between()
	}
	if r.Err() != nil {
		t.Fatal(r.Err())
	}
	return got
}

func (m model) selected(sel keys.Selection) model {
	out := maps.Clone(m)
	maps.DeleteFunc(out, func(key keys.Key, _ float64) bool {
		from, to := sel.Window([]byte(key.Series))
		return key.Time < from || key.Time >= to
	})
	return out
}

func TestACopyAnswersAsAMapWould(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		meters, span, from := 1+r.IntN([]int{3, 200}[seed%2]), 1+r.Int64N(2000), r.Int64N(20)
		draw := func(n int, earliest int64) model {
			m := model{}
			for range n {
				m[keys.Key{Series: seriesKey("7", r.IntN(meters), []string{"", "kw", "v"}[r.IntN(3)]), Time: earliest + r.Int64N(span)}] = float64(r.IntN(1e6))
			}
			return m
		}
		truth := draw(r.IntN(3000), 0)
		c := truth.fill(t, "7", from, 1+r.IntN(100), r)
		write := func() {
			meters++
			written := draw(1+r.IntN(100), from+r.Int64N(2)*span)
			maps.Copy(truth, written)
			c.enqueue(written.batch())
		}
		for range 10 {
			sel := keys.Selection{Span: keys.Feeders("7", "7"), From: from + r.Int64N(2)*r.Int64N(span), To: []int64{keys.MaxTime, r.Int64N(2 * span)}[r.IntN(2)]}
			if r.IntN(3) == 0 {
				sel.Span = keys.Meter("7", strconv.Itoa(r.IntN(meters+1)))
			}
			if r.IntN(3) == 0 {
				sel.Channels = []string{"v", ""}
			}
			if got, want := read(t, c, sel, func() {}), truth.selected(sel); !maps.Equal(got, want) {
				t.Fatalf("seed %d: %+v gave %d points, and not the %d that were written", seed, sel, len(got), len(want))
			}
			// A reader that is overtaken by writes must still see each key that was there before, once.
			before := truth.selected(sel)
			got := read(t, c, sel, func() {
				if r.IntN(50) == 0 {
					write()
				}
			})
			for key := range before {
				if _, ok := got[key]; !ok {
					t.Fatalf("seed %d: a slow reader missed %s", seed, key)
				}
			}
			write()
		}
	}
}

func TestALongSeriesComesInRunsOrIsNotCopied(t *testing.T) {
	long := model{}
	for at := range int64(maxSeriesPoints) {
		long[keys.Key{Series: seriesKey("7", 1, "kw"), Time: at}] = 1
	}
	c := long.fill(t, "7", 0, block.MaxPoints, nil)
	if got := read(t, c, keys.All(keys.Feeders("7", "7")), func() {}); !maps.Equal(got, long) {
		t.Errorf("%d of %d points came back", len(got), len(long))
	}
	b, one := NewBuilder("7", 0), block.Append(nil, []int64{1}, []float64{1})
	var err error
	for range maxSeriesPoints + 1 {
		err = b.Add([]byte(seriesKey("7", 1, "kw")), one, 0, keys.MaxTime)
	}
	if !errors.Is(err, ErrTooLarge) {
		t.Errorf("a longer series gave %v", err)
	}
}

func TestACopyThatSlidesStaysSmallAndSparesItsReaders(t *testing.T) {
	const meters, window = 200, 360
	r, truth := rand.New(rand.NewPCG(1, 1)), model{}
	c := truth.fill(t, "7", 0, 1, nil)
	for now := range int64(4 * window) {
		written := model{}
		for meter := range meters {
			// One meter stops, and a few readings are late.
			if at := now - int64(r.IntN(100)/99*r.IntN(60)); (meter > 0 || now < window) && at >= c.From {
				written[keys.Key{Series: seriesKey("7", meter, "kw"), Time: at}] = float64(r.IntN(100))
			}
		}
		maps.Copy(truth, written)
		if c.enqueue(written.batch()); now%120 != 119 {
			continue
		}
		sel := keys.Selection{Span: keys.Feeders("7", "7"), From: c.From, To: keys.MaxTime}
		got := read(t, c, sel, func() {
			if c.From < now-window {
				c.From, c.Table = now-window, c.since(now-window)
			}
		})
		if truth = truth.selected(sel); !maps.Equal(got, truth) {
			t.Fatalf("at %d, a reader had %d points of %d", now, len(got), len(truth))
		}
	}
	if bytes := c.bytes.Load(); len(c.series) != meters-1 || bytes > meters*800 {
		t.Errorf("%d series take %d bytes", len(c.series), bytes)
	}
}

func TestACopyThatCannotTakeAWriteGivesNoMoreAnswers(t *testing.T) {
	series, all := seriesKey("7", 1, "kw"), keys.All(keys.Feeders("7", "7"))
	c := model{}.fill(t, "7", 0, 1, nil)
	for round := range int64(4) {
		written := model{}
		for i := range int64(maxSeriesPoints) {
			written[keys.Key{Series: series, Time: round*maxSeriesPoints + i}] = 1
		}
		c.enqueue(written.batch())
	}
	if c.Read(all) != nil {
		t.Error("a series grew without bound")
	}

	b, forged := NewBuilder("7", 0), block.Append(nil, []int64{1, 2, 4}, []float64{1, 2, 3})
	forged[4]++ // the span
	_ = b.Add([]byte(series), forged, 0, keys.MaxTime)
	c = b.Finish()
	if r := c.Read(all); r.Next(new(Run)) || !errors.Is(r.Err(), block.ErrCorrupt) || c.Read(all) != nil {
		t.Errorf("a block that does not decode gave %v", r.Err())
	}
}

func TestReadersSeeEveryBatchThatCameBeforeThem(t *testing.T) {
	const meters, rounds = 300, 100
	c := model{}.fill(t, "7", 0, 1, nil)
	var readers sync.WaitGroup
	for round := range int64(rounds) {
		written := model{}
		for meter := range meters + int(round) {
			written[keys.Key{Series: seriesKey("7", meter*7919%1000, "kw"), Time: round}] = float64(round)
		}
		c.enqueue(written.batch())
		for range 3 {
			readers.Go(func() {
				if got := read(t, c, keys.Selection{Span: allPoints, From: round, To: round + 1}, func() {}); !maps.Equal(got, written) {
					t.Errorf("round %d had %d points of %d", round, len(got), len(written))
				}
			})
		}
	}
	readers.Wait()
}
