package client_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// addSwitcher has long stays on a few feeders. Its values mostly rise, so that it serves as a register and as a load.
func (s *district) addSwitcher(meter string) {
	step, feeders := oneOf(s, 10*time.Second, 10*time.Second, time.Minute, 15*time.Minute), []string{"1", "2", "3", oneOf(s, "1", "2", "")}
	at, value, still := s.begins, 5000.0, oneOf(s, 1, 1, 8)
	troubled := func() bool { return s.IntN(6) == 0 }
	for stay := range 2 + s.IntN(3) {
		var times []int64
		var values []float64
		for range oneOf(s, 1, 20, 300, 5000, 5000) {
			if at = at.Add(step + time.Duration(s.IntN(3))*time.Second); s.IntN(2000) == 0 {
				at = at.Add(step * time.Duration(s.IntN(100)))
			}
			if s.IntN(still) == 0 {
				value += float64(1+s.IntN(4)) / 16
			}
			times, values = append(times, at.UnixNano()), append(values, value)
		}
		if troubled() {
			values[oneOf(s, 0, len(values)-1, s.IntN(len(values)))] = oneOf(s, 0, math.NaN(), 2*value)
		}
		s.times = append(s.times, time.Unix(0, times[0]), at)
		name := keys.Series{Feeder: feeders[(stay+s.IntN(2))%4], Meter: meter, Channel: "c"}
		s.Load(name, times, values)
		if name.Feeder = "3"; troubled() {
			s.Load(name, times[len(times)-1:], values[len(times)-1:])
		}
		if troubled() {
			at, value = at.Add(step*time.Duration(s.IntN(2)*s.IntN(400))), value+oneOf(s, 0.0, 3, 300, -300)
		}
	}
}

func fetchesPoints(scan *protocol.ScanRequest) bool {
	return scan.Digest == nil || scan.Digest.Kind == digest.Stays
}

// watchStays counts scans and their bytes, but not those that race a slow keeper. While alone is set, each scan of stays meets a mark, so that every moved meter is read by itself.
func (f *fake) watchStays(alone *atomic.Bool, query *atomic.Int64) (scans, bytes *atomic.Int64) {
	scans, bytes = new(atomic.Int64), new(atomic.Int64)
	var asked sync.Map
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		frames, err := f.honest(c)
		request := routetest.Decode[protocol.ScanRequest](c.request)
		if _, raced := asked.LoadOrStore(fmt.Sprint(query.Load(), digest.KindOf(request.Digest), request.Selection), true); !raced {
			scans.Add(1)
			bytes.Add(int64(len(slices.Concat(frames...))))
		}
		for i := range frames {
			if alone.Load() && digest.KindOf(request.Digest) == digest.Stays {
				var head protocol.ScanFrame
				body, _ := head.UnmarshalMsg(frames[i])
				head.Lost = &request.Selection.Span
				frames[i] = append(routetest.Encode(&head), body...)
			}
		}
		return frames, err
	})
	return scans, bytes
}

func differ(got, want map[bucketOfGroup]digest.Load) error {
	near := func(a, b float64) bool { return math.Abs(a-b) < 1e-6 || math.IsNaN(a) && math.IsNaN(b) }
	for row, a := range got {
		if b, has := want[row]; !has || a.Count != b.Count || a.Estimated != b.Estimated || !near(a.Sum, b.Sum) || !near(a.Min, b.Min) || !near(a.Max, b.Max) || !near(a.Covered(), b.Covered()) {
			return fmt.Errorf("%+v has %s, and not %s", row, describe(a), describe(b))
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("it has %d rows, and not %d", len(got), len(want))
	}
	return nil
}

func TestStaysGiveTheFiguresOfAllAMetersReadings(t *testing.T) {
	eachDistrict(t, []time.Duration{500 * oneDay}, func(t *testing.T, s *district, c *client.Client) {
		s.Shape(oneOf(s, 100, 1000, 4096), 1<<(12+s.IntN(7)))
		s.addSwitcher("7")
		s.addSwitcher("8")
		s.split()
		var alone atomic.Bool
		s.watchStays(&alone, new(atomic.Int64))
		for range 24 {
			name := oneOf(s, "all", "each feeder", "each meter", "feeder 1", "feeder 1", "1 and 2")
			p := increasePlans[name]
			p.Source, p.Bucket.Every = oneOf(s, plan.Loads, plan.Increases, plan.Increases), oneOf(s, time.Minute, 10*time.Minute, time.Hour)
			from := oneOf(s, s.times...).Add(time.Duration(s.IntN(12)-8) * p.Bucket.Every)
			to := from.Add(p.Bucket.Every * time.Duration(oneOf(s, 1, 3, 10)))
			alone.Store(true)
			want := s.bucketsOf(t, c, p, from, to)
			alone.Store(false)
			if err := differ(s.bucketsOf(t, c, p, from, to), want); err != nil {
				t.Errorf("source %d of %s, from %v to %v: %v", p.Source, name, from.Sub(s.begins), to.Sub(s.begins), err)
			}
		}
	})
}

func TestAListGivesTheFiguresOfItsMetersAlone(t *testing.T) {
	eachDistrict(t, []time.Duration{500 * oneDay}, func(t *testing.T, s *district, c *client.Client) {
		s.addSwitcher("0")
		s.addWanderer("1")
		s.addRegister("2")
		var meters []string
		for meter := range 40 {
			if meters = append(meters, fmt.Sprint(meter)); meter > 2 {
				for i := range 20 {
					s.add(fmt.Sprint(meter%3+i/10*(meter%2)), meters[meter], s.begins.Add(time.Duration(i)*15*time.Minute), float64(1000+meter*i))
				}
			}
		}
		s.split()
		meters = slices.Delete(meters, 20, 23)
		for _, source := range []plan.Source{plan.Loads, plan.Increases} {
			p := plan.Plan{Source: source, Per: plan.PerMeter, Bucket: plan.Bucket{Every: time.Hour}}
			from := oneOf(s, s.times...).Add(-time.Hour)
			want := map[bucketOfGroup]digest.Load{}
			for p.Select.Meters = range slices.Chunk(meters, 13) {
				maps.Copy(want, s.bucketsOf(t, c, p, from, from.Add(3*time.Hour)))
			}
			p.Select.Meters = meters
			if err := differ(s.bucketsOf(t, c, p, from, from.Add(3*time.Hour)), want); err != nil {
				t.Errorf("source %d from %v: %v", source, from.Sub(s.begins), err)
			}
		}
	})
}

// So many moved meters are first sought just beside the window. A short list's are not.
func TestAFeedersManySwitchersHaveTheFiguresOfEachAlone(t *testing.T) {
	eachDistrict(t, []time.Duration{500 * oneDay}, func(t *testing.T, s *district, c *client.Client) {
		var meters []string
		switched := s.begins.Add(20 * oneDay)
		for meter := range 60 {
			meters = append(meters, fmt.Sprint(meter))
			step, value := oneOf(s, time.Minute, time.Minute, 20*time.Minute, oneDay), 5000.0
			at := switched.Add(-oneOf(s, time.Minute, time.Hour, 12*time.Hour, 6*oneDay) - 100*step/oneOf(s, time.Duration(1), 10))
			for _, feeder := range oneOf(s, []string{"2", "1"}, []string{"2", "1"}, []string{"3", "1"}, []string{"1", "2"}, []string{"1"}) {
				for range oneOf(s, 3, 10, 100) {
					at, value = at.Add(step), value+float64(s.IntN(40)-s.IntN(2))
					s.add(feeder, meters[meter], at, value)
				}
				if at.Before(switched) {
					at = switched
				}
			}
		}
		s.split()
		for _, source := range []plan.Source{plan.Loads, plan.Increases} {
			p := increasePlans["feeder 1"]
			p.Source, p.Per, p.Bucket.Every = source, plan.PerMeter, 10*time.Minute
			from := switched.Add(-oneOf(s, 0, 20*time.Minute, time.Hour))
			got, want := s.bucketsOf(t, c, p, from, switched.Add(time.Hour)), map[bucketOfGroup]digest.Load{}
			for p.Select.Meters = range slices.Chunk(meters, 6) {
				for row, load := range s.bucketsOf(t, c, p, from, switched.Add(time.Hour)) {
					row.feeder = "1"
					want[row] = load
				}
			}
			if err := differ(got, want); err != nil || len(got) == 0 {
				t.Errorf("source %d gives %d rows: %v", source, len(got), err)
			}
		}
	})
}

// They report every minute for four days, and then for five minutes on the next feeder.
func TestSwitchedMetersShareAFewShortScans(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const count, readings = 100, 4*24*60 + 5
		for _, ids := range []client.IDs{client.IDsUndeclared, client.IDsUnique} {
			f, c := startWithIDs(t, ids)
			f.Shape(1000, 1<<20)
			s := &district{fake: f}
			times, values := make([]int64, readings), make([]float64, readings)
			for i := range times {
				times[i], values[i] = minute(i).UnixNano(), float64(1000+8*i+i*i%7)
			}
			var meters []string
			for meter := range count {
				meters = append(meters, fmt.Sprint(meter))
				f.Load(keys.Series{Feeder: "1", Meter: meters[meter], Channel: "c"}, times[:readings-5], values[:readings-5])
				f.Load(keys.Series{Feeder: "2", Meter: meters[meter], Channel: "c"}, times[readings-5:], values[readings-5:])
			}
			var query atomic.Int64
			scans, bytes := f.watchStays(new(atomic.Bool), &query)
			for name, p := range increasePlans {
				if len(p.Select.Meters) > 0 {
					p.Select.Meters = meters
				}
				p.Source, p.Bucket.Every = plan.Increases, time.Minute
				query.Add(1)
				scans.Store(0)
				bytes.Store(0)
				used := 0.0
				for row, load := range s.bucketsOf(t, c, p, minute(readings-11), minute(readings-1)) {
					if row.start == minute(readings-10).UnixNano() && load.Estimated == 0 {
						used += load.Sum
					}
				}
				if want := count * (values[readings-9] - values[readings-10]); used != want || scans.Load() > 40 || bytes.Load() > count*3000 {
					t.Errorf("%s with ids %v: %v of %v in %d scans of %d bytes", name, ids, used, want, scans.Load(), bytes.Load())
				}
			}
		}
	})
}

// A reading leaves for a feeder that the list's look-up lacked.
func TestAListFollowsAMeterThatIsRefiledBeforeItsSharedScan(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		var meters []string
		for meter := range 20 {
			meters = append(meters, fmt.Sprint(meter))
			f.put("1", meters[meter], "kw", 1, 5)
		}
		var moved atomic.Bool
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if digest.KindOf(scan.Digest) == digest.Summaries && !moved.Swap(true) {
				f.put("2", "7", "kw", 1, 5)
				f.Delete(keys.Meter("1", "7"))
			}
		})
		rows := totalRows(t, c, client.SummaryQuery{Query: inHour(client.Query{Meters: meters}, 0, true), Every: time.Hour})
		if len(rows) != len(meters) {
			t.Errorf("got %+v", rows)
		}
	})
}

// Meter 7 has had one feeder, and meter 8 two.
func TestOnlyADeleteOfAMeterWithAnotherFeederHasAnIncreaseMadeAgain(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for meter, again := range map[string]bool{"7": false, "8": true} {
			f, c := start(t, 5)
			for minute := range 10 {
				for _, own := range [][2]string{{"1", "6"}, {"1", "7"}, {"1", "8"}, {"2", "8"}} {
					f.put(own[0], own[1], "c", minute, float64(100+minute))
				}
			}
			var deleted atomic.Bool
			f.beforeScans(func(scan *protocol.ScanRequest) {
				if digest.KindOf(scan.Digest) == digest.Totals && !deleted.Swap(true) {
					f.Delete(keys.Meter("1", meter))
				}
			})
			p := increasePlans["each feeder"]
			p.Source, p.Bucket.Every, p.Select.From, p.Select.To = plan.Increases, time.Hour, minute(0).UnixNano(), minute(60).UnixNano()
			answer := c.Run(t.Context(), &p)
			for answer.Next() {
			}
			if must(t, answer.Err()); !deleted.Load() || answer.Explain().Pins > 0 != again {
				t.Errorf("beside a delete of meter %s: %v", meter, answer.Explain())
			}
		}
	})
}

func TestALongAnswerByMeterIsSearchedOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		for meter := range 30 {
			f.loadStays(fmt.Sprint(meter), stay{fmt.Sprint(meter % 3), 0, 40, 0})
		}
		var unpinned, pinned atomic.Int64
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if kind := digest.KindOf(scan.Digest); kind == digest.Ends && scan.Pins.IsZero() {
				unpinned.Add(1)
			} else if kind == digest.Ends {
				pinned.Add(1)
			}
		})
		s, p := &district{fake: f}, plan.Plan{Source: plan.Increases, Per: plan.PerMeter, Select: plan.Select{All: true}, Bucket: plan.Bucket{Every: time.Hour}}
		if rows := s.bucketsOf(t, c, p, dayNumber(5), dayNumber(35)); len(rows) != 30*720 || unpinned.Load() > 0 {
			t.Errorf("a month has %d rows, after %d scans for a search with no pins", len(rows), unpinned.Load())
		}
		pinned.Store(0)
		if rows := s.bucketsOf(t, c, p, dayNumber(5), dayNumber(6)); len(rows) != 30*24 || pinned.Load() > 0 {
			t.Errorf("a day has %d rows, after %d scans for a search with pins", len(rows), pinned.Load())
		}
	})
}
