package read_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

const second = int64(time.Second)

// loadErraticMeters stores meters that are fast or slow, jitter, miss readings, go dark, send NaN,
// change their interval, move to another feeder, and share their id with another meter.
func (w *world) loadErraticMeters(end int64) {
	for meter := range 8 {
		for range 1 + w.Rand.IntN(6)/4 {
			feeder, step, jitter := w.Rand.IntN(3), []int64{10, 10, 60, 900}[w.Rand.IntN(4)]*second, w.Rand.Int64N(2)*second
			for at := w.Rand.Int64N(3) * w.Rand.Int64N(end/2/step) * step; at < end && w.Rand.IntN(300) > 0; at += step {
				value, copies := float64(w.Rand.IntN(4)), 1
				switch w.Rand.IntN(100) {
				case 0:
					value = []float64{math.NaN(), math.Inf(-1)}[w.Rand.IntN(2)]
				case 1, 2, 3:
					at += step * (1 + w.Rand.Int64N(4))
				case 4:
					step = []int64{10, 60}[w.Rand.IntN(2)] * second
				case 5:
					if meter%2 == 0 {
						feeder, copies = feeder+1, 1+w.Rand.IntN(3)
					}
				}
				for i := range copies {
					name := keys.Series{Feeder: []string{"1", "2", ""}[(feeder+i)%3], Meter: fmt.Sprint(meter), Channel: "kw"}
					w.Cluster.Load(name, []int64{at + w.Rand.Int64N(jitter+1)}, []float64{value})
				}
			}
		}
	}
}

func TestTotalsAgreeWithAPlainModel(t *testing.T) {
	const end = 7200 * second
	for seed := range uint64(*seeds) {
		read.SetMaxCensus(t, []int{3, 1000}[seed%2])
		w := newWorld(t, seed, 5)
		w.Cluster.BlockPoints, w.Cluster.FrameBytes = 1+w.Rand.IntN(60), 1<<(5+w.Rand.IntN(12))
		w.loadErraticMeters(end)
		history := w.Cluster.Rows()
		for range 10 {
			inside := history[w.Rand.IntN(len(history))]
			w.Cluster.Split(keys.Key{Series: inside.Key(), Time: inside.Time + w.Rand.Int64N(2)})
			request := read.Request{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, ManyFeeders: true}
			switch w.Rand.IntN(3) {
			case 0:
				request.Spans, request.ManyFeeders = []keys.Span{keys.Feeders(inside.Feeder, inside.Feeder)}, false
			case 1:
				request.Meters = []string{inside.Meter, "2"}
			}
			request.Digest = spec(digest.Totals, []int64{7, 60, 900, 3600}[w.Rand.IntN(4)])
			if len(request.Meters) == 0 && w.Rand.IntN(3) == 0 {
				request.Digest.Group = digest.EachFeeder
			} else if request.ManyFeeders && w.Rand.IntN(3) == 0 {
				request.Spans = []keys.Span{keys.Feeders("1", "2")}
			}
			window, unit := &request.Digest.Window, []int64{1, 60 * second}[w.Rand.IntN(2)]
			for _, bound := range []*int64{&window.From, &window.To, &window.Now} {
				if w.Rand.IntN(4) > 0 {
					*bound = w.Rand.Int64N(end/unit) * unit
				}
			}
			window.From, window.To = min(window.From, window.To), max(window.From, window.To)
			request.From, request.To = window.From, window.To
			var got []routetest.Summary
			k := w.startDigest(request, &got)
			w.Run()
			if err := errors.Join(k.Op.Err(), routetest.Differ(got, modelDigest(history, request), true)); err != nil {
				t.Fatalf("seed %d, %+v, %+v: %v", seed, request, request.Digest, err)
			}
		}
	}
}

// Each case's figures were worked out by hand.
func TestTotalCountsAMeterWhileItReports(t *testing.T) {
	type meter struct {
		feeder, id     string
		kw             float64
		from, to, step int64
	}
	steady := meter{"1", "a", 1, -3600, 7200, 10}
	for name, c := range map[string]struct {
		meters          []meter
		from, to, every int64
		want            string
	}{
		"one goes dark":       {[]meter{steady, {"1", "b", 10, 0, 60, 10}}, 0, 3600, 3600, "[1.167 by 2]"},
		"a lone reading":      {[]meter{steady, {"1", "b", 10, 0, 1, 1}}, 0, 3600, 3600, "[1.167 by 2]"},
		"dark from the hour":  {[]meter{steady, {"1", "b", 24, 0, 3600, 10}}, 0, 7200, 3600, "[25.000 by 2 1.000 by 1]"},
		"a missed reading":    {[]meter{{"1", "a", 1, 0, 60, 10}, {"1", "a", 1, 70, 200, 10}}, 50, 80, 10, "[1.000 by 1]"},
		"between two reports": {[]meter{steady, {"1", "b", 2, -3600, 7200, 900}}, 300, 600, 60, "[3.000 by 2]"},
		"a slow meter starts": {[]meter{{"1", "b", 2, 0, 7200, 900}}, 0, 600, 60, "[2.000 by 1]"},
		"a bucket is cut":     {[]meter{steady}, 1800, 5000, 3600, "[1.000 by 1]"},
		"NaN":                 {[]meter{steady, {"1", "b", math.NaN(), 0, 600, 10}, {"1", "a", math.NaN(), 50, 51, 1}}, 0, 600, 60, "[1.000 by 1]"},
		"one id, two meters":  {[]meter{{"1", "a", 5, 0, 700, 10}, {"2", "a", 7, 0, 700, 10}}, 0, 600, 60, "[12.000 by 2]"},
		"their clocks differ": {[]meter{{"1", "a", 5, 0, 700, 10}, {"2", "a", 7, -5, 700, 10}}, 0, 600, 60, "[12.000 by 2]"},
		"filed twice":         {[]meter{steady, {"2", "a", 1, 100, 400, 20}}, 0, 600, 60, "[1.000 by 1]"},
		"moved":               {[]meter{{"2", "a", 1, 0, 90, 10}, {"1", "a", 1, 90, 700, 10}}, 0, 600, 60, "[1.000 by 1]"},
		"left with no feeder": {[]meter{steady, {"", "a", 999, 100, 200, 10}}, 0, 600, 60, "[1.000 by 1]"},
	} {
		w := newWorld(t, 1, 5)
		for _, m := range c.meters {
			for at := m.from; at < m.to; at += m.step {
				w.Cluster.Load(keys.Series{Feeder: m.feeder, Meter: m.id, Channel: "kw"}, []int64{at * second}, []float64{m.kw})
			}
		}
		request := read.Request{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, ManyFeeders: true, From: c.from * second, To: c.to * second}
		request.Digest = spec(digest.Totals, c.every)
		request.Digest.Window.From, request.Digest.Window.To = request.From, request.To
		for _, request.Meters = range [][]string{nil, {"a", "b"}} {
			if request.Meters != nil && name == "one id, two meters" {
				c.want = "[5.000 by 1]" // by meter, a reading has one value
			}
			var rows []routetest.Summary
			k := w.startDigest(request, &rows)
			w.Run()
			var got []string
			for _, row := range rows {
				got = append(got, fmt.Sprintf("%.3f by %d", row.Sum, row.Count))
			}
			if buckets := (c.to-1)/c.every - c.from/c.every + 1; k.Op.Err() != nil || len(rows) != int(buckets) || fmt.Sprint(slices.Compact(got)) != c.want {
				t.Errorf("%s, meters %q: %d rows of %v and %v, want %s", name, request.Meters, len(rows), got, k.Op.Err(), c.want)
			}
		}
	}
}

// Two readings years apart must not make a keeper count out the seconds between.
func TestSparseTotalIsBounded(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.Cluster.Load(callertest.Row(1, 1, 0, 0).Series, []int64{keys.MinTime, keys.MinTime + 24*hour*second, 0, 24 * hour * second, keys.MaxTime - 1}, []float64{1, 1, 1, 1, 1})
	request := callertest.Feeders(1, 1)
	request.Digest = spec(digest.Totals, 1)
	var got []routetest.Summary
	k := w.startDigest(request, &got)
	if w.Run(); !errors.Is(k.Op.Err(), route.ErrInvalid) || len(got) > 0 {
		t.Fatalf("%d rows, and %v", len(got), k.Op.Err())
	}
}

func TestReadingsYearsApartHoldForAMinuteEach(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.Cluster.Load(callertest.Row(1, 1, 0, 0).Series, []int64{keys.MinTime, 0, keys.MaxTime - 1}, []float64{1, 1, 1})
	request := callertest.Feeders(1, 1)
	request.Digest = spec(digest.Totals, 1)
	rows, held := w.digested(request), 0.0
	for _, s := range rows {
		held += s.Sum
	}
	if len(rows) != 122 || held < 120 || held > 121 {
		t.Errorf("%d rows add up to %v", len(rows), held)
	}
}

// The second meter meets buckets that the first has made known, and so takes the fast way through them.
func TestTotalHoldsNothingPastThePresent(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.Cluster.BlockPoints, w.Cluster.FrameBytes = 100, 1<<20
	for at := int64(5); at < 300; at += 10 {
		for meter := range 2 {
			w.Cluster.Load(callertest.Row(1, meter, 0, 0).Series, []int64{at * second}, []float64{6})
		}
	}
	for now, want := range map[int64]string{120: "[11 12 11]", 150: "[11 12 12]"} {
		request := callertest.Feeders(1, 1)
		request.Digest = spec(digest.Totals, 60)
		request.Digest.Window.To, request.Digest.Window.Now = 180*second, now*second
		var rows []routetest.Summary
		w.startDigest(request, &rows)
		w.Run()
		var got []float64
		for _, row := range rows {
			got = append(got, row.Sum)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("at %d s the totals are %v, want %s", now, got, want)
		}
	}
}
