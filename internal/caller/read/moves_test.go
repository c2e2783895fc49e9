package read_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func (w *world) loadHours(feeder, meter string, from, to int64, value func(hour int64) float64) {
	for h := from; h < to; h++ {
		w.Cluster.Load(keys.Series{Feeder: feeder, Meter: meter, Channel: "kwh"}, []int64{h * hour * second}, []float64{value(h)})
	}
}

func steadily(h int64) float64 { return 5000 + float64(h) }

// The readings are an hour apart, and each day uses 24.
func TestRegisterThatMisreads(t *testing.T) {
	for name, c := range map[string]struct {
		start   float64
		misread []float64
		want    string
	}{
		"a zero near the top":         {91_000, []float64{0}, "[24 by 1 24 by 1]"},
		"zeros for hours":             {13_000, make([]float64, 9), "[24 by 1 24 by 1]"},
		"zeros across midnight":       {13_000, make([]float64, 20), "[24 by 1 24 by 1]"},
		"zeros across a rollover":     {99_980, make([]float64, 20), "[24 by 1 24 by 1]"},
		"the largest number":          {52_000, []float64{1<<32 - 1}, "[24 by 1 24 by 1]"},
		"a little too high":           {5000, []float64{5090}, "[24 by 1 24 by 1]"},
		"steps between false ones":    {5000, []float64{0, 3000}, "[24 by 1 24 by 1]"},
		"another meter's, for a time": {5000, []float64{12, 13, 14, 15, 16, 17, 18, 19}, "[24 by 1 24 by 1]"},
		"zeros to the end":            {13_000, make([]float64, 37), "[11 by 0 0 by 0]"},
	} {
		w := newWorld(t, 1, 5)
		w.loadHours("1", "1", 0, 49, func(h int64) float64 {
			if i := int(h - 12); 0 <= i && i < len(c.misread) {
				return c.misread[i]
			}
			return float64((int64(c.start) + h) % 100_000)
		})
		var days []string
		for d := range int64(2) {
			for _, row := range w.increase(digest.EachMeter, 24*hour, d*24*hour, (d+1)*24*hour) {
				days = append(days, fmt.Sprintf("%.9g by %d", row.Sum, row.Count))
			}
		}
		if fmt.Sprint(days) != c.want {
			t.Errorf("%s: got %v, want %s", name, days, c.want)
		}
	}
}

// The series is longer than a register or the lanes keep at hand.
func TestLongRegisterIsJudgedAsAShortOne(t *testing.T) {
	const readings, day = 300_000, 24 * hour
	for _, lanes := range []int64{1, 2} {
		w := newWorld(t, 1, 5)
		w.Cluster.BlockPoints, w.Cluster.FrameBytes = 1000, 1<<16
		for k := int64(0); k < readings; k += 1000 {
			var times []int64
			var values []float64
			for i := k; i < k+1000; i++ {
				times, values = append(times, 10*i*second), append(values, 5000+float64(i)/8)
				if i%7000 > 4000 && i < readings-7000 {
					values[i-k] = 0
				}
			}
			w.Cluster.Load(keys.Series{Feeder: fmt.Sprint(k / 1000 % lanes), Meter: "1", Channel: "kwh"}, times, values)
		}
		rows := w.increase(digest.AllTogether, day, 0, 34*day)
		if len(rows) != 34 || slices.ContainsFunc(rows, func(r routetest.Summary) bool { return fmt.Sprintf("%.6f by %d", r.Sum, r.Count) != "1080.000000 by 1" }) {
			t.Errorf("on %d feeders: %+v", lanes, rows)
		}
	}
}

func TestIncreaseByMeterNamesEachRowsFeeder(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadHours("14", "1", 0, 30, steadily)
	w.loadHours("15", "1", 30, 80, steadily)
	w.loadHours("9", "1", 80, 200, steadily)
	var got []string
	for _, row := range w.increase(digest.EachMeter, 24*hour, 0, 72*hour, "1") {
		got = append(got, fmt.Sprint(row.Feeder, ": ", row.Min, row.Max, row.Sum))
	}
	if want := []string{"14: 24 24 24", "15: 24 24 24", "15: 24 24 24"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Just before the keepers are asked for the total, some meters are filed under a second feeder.
func TestMeterThatMovesDuringATotalCountsOnce(t *testing.T) {
	const meters = 6
	for _, moves := range []int{1, meters} {
		w := newWorld(t, 1, 5)
		for meter := range meters {
			w.loadHours([]string{"1", "3"}[meter%2], fmt.Sprint(meter), 0, 25, steadily)
		}
		moved := 0
		w.Serve = func(call *route.Call) callertest.Reply {
			for ; kindOf(call) == digest.Totals && moved < moves; moved++ {
				w.loadHours("2", fmt.Sprint(moved), 0, 25, steadily)
			}
			return w.Honest(call)
		}
		if rows := w.increase(digest.AllTogether, 24*hour, 0, 24*hour); moved != moves || len(rows) != 1 || rows[0].Sum != 24*meters || rows[0].Count != meters {
			t.Errorf("after %d moves: %+v", moved, rows)
		}
	}
}

// The read finds meters on a second feeder too, and a delete then takes them from one or both.
func TestMeterThatMovesAndIsDeletedDuringATotalCountsAtMostOnce(t *testing.T) {
	const meters = 6
	for _, moves := range []int{1, 2, meters} {
		for _, deleted := range [][]string{{""}, {"2"}, {"", "2"}} {
			w := newWorld(t, 1, 5)
			for meter := range meters - 1 {
				w.loadHours("", fmt.Sprint(meter), 0, 25, steadily)
			}
			w.loadHours("3", fmt.Sprint(meters-1), 0, 25, steadily) // so that the read passes feeder 2
			moved := map[string]bool{}
			w.Serve = func(call *route.Call) callertest.Reply {
				if kindOf(call) != digest.Totals {
					return w.Honest(call)
				}
				for len(moved) < moves {
					w.loadHours("2", fmt.Sprint(len(moved)), 0, 25, steadily)
					moved[fmt.Sprint(len(moved))] = true
				}
				defer w.Cluster.Remove(func(row routetest.Row) bool { return moved[row.Meter] && slices.Contains(deleted, row.Feeder) })
				return w.Honest(call)
			}
			rows := w.increase(digest.AllTogether, 24*hour, 0, 24*hour)
			least := meters - moves*(len(deleted)-1)
			if len(moved) == 0 || len(rows) != 1 || rows[0].Sum > 24*meters || rows[0].Sum < float64(24*least) || rows[0].Sum != 24*float64(rows[0].Count) {
				t.Errorf("after %d moves, and deletes on %q: %+v", moves, deleted, rows)
			}
		}
	}
}

func TestTotalOfMoreSharedIDsThanACensusKeeps(t *testing.T) {
	read.SetMaxCensus(t, 10)
	w := newWorld(t, 1, 5)
	for meter := range 100 {
		for feeder := range 1 + meter%3 {
			w.loadHours(fmt.Sprint(feeder), fmt.Sprint(meter), 0, 3, func(int64) float64 { return float64(1 + feeder) })
		}
	}
	request := totalOfAll(hour, 0, 2*hour)
	request.Spans = []keys.Span{keys.Feeders("1", "2")}
	var rows []routetest.Summary
	k := w.startDigest(request, &rows)
	w.Run()
	if err := routetest.Differ(rows, modelDigest(w.Cluster.Rows(), request), true); err != nil || k.Op.Err() != nil {
		t.Fatal(err, k.Op.Err())
	}
	// Only a total that has given up remembering meters lists the whole directory.
	if !slices.ContainsFunc(w.Calls, func(call *route.Call) bool {
		var scan protocol.ScanRequest
		_, err := scan.UnmarshalMsg(call.Request)
		return err == nil && scan.Digest != nil && scan.Digest.Kind == digest.Meters && keys.Space(keys.SpaceDirectory).Contains(scan.Selection.Span.Start)
	}) {
		t.Error("the census kept every shared id")
	}
}

func TestTotalOfOneIDOnManyFeedersIsBounded(t *testing.T) {
	const feeders = 100
	w := newWorld(t, 1, 5)
	for feeder := range feeders {
		w.loadHours(fmt.Sprint(feeder), "main", 0, 25, func(int64) float64 { return float64(feeder) })
	}
	mib, rows, err := w.allocated(totalOfAll(1, 0, 24*hour))
	if err != nil || len(rows) != 24*hour || rows[0].Sum != feeders*(feeders-1)/2 || rows[0].Count != feeders || mib > 500 {
		t.Fatalf("%d rows and %v, after %d MiB", len(rows), err, mib)
	}
}

// The meter is replaced, has one reading too low, and repeats one far too high, each at a move.
func TestFalseReadingsAtMovesDoNotMakeTwoMeters(t *testing.T) {
	w := newWorld(t, 1, 5)
	misread := map[int64]float64{56: 15, 67: 1e9, 68: 1e9, 69: 1e9}
	shown := func(h int64) float64 {
		if h < 14 {
			return 75_946 + float64(h)
		}
		return cmp.Or(misread[h], float64(h)-13.99)
	}
	for _, stay := range []struct {
		feeder   string
		from, to int64
	}{{"3", 0, 12}, {"1", 12, 15}, {"2", 15, 23}, {"3", 23, 56}, {"1", 56, 70}, {"2", 70, 81}, {"3", 81, 97}} {
		w.loadHours(stay.feeder, "1", stay.from, stay.to, shown)
	}
	rows := w.increase(digest.AllTogether, 24*hour, 24*hour, 96*hour)
	if len(rows) != 3 || slices.ContainsFunc(rows, func(r routetest.Summary) bool { return fmt.Sprintf("%.6f by %d", r.Sum, r.Count) != "24.000000 by 1" }) {
		t.Errorf("three days of 24 come as %+v", rows)
	}
}

// Half an interval apart, the same readings would come from one meter that is filed under the two feeders in turn.
func TestTwoLikeMetersWithOneIDAreTwoOrInDoubt(t *testing.T) {
	for offset := int64(10); offset < 900; offset += 20 {
		w := newWorld(t, 1, 5)
		for k := range int64(80) {
			// One of them misses a reading.
			if k != 31 {
				w.Cluster.Load(keys.Series{Feeder: fmt.Sprint(k % 2), Meter: "7", Channel: "kw"}, []int64{(k/2*900 + k%2*offset) * second}, []float64{5})
			}
		}
		var rows []routetest.Summary
		k := w.startDigest(totalOfAll(hour, hour, 9*hour), &rows)
		if w.Run(); k.Op.Err() != nil || len(rows) != 8 {
			t.Fatal(rows, k.Op.Err())
		}
		for _, row := range rows {
			if got := fmt.Sprintf("%.6f by %d", row.Sum, row.Count); got != "10.000000 by 2" && (row.Count != 0 || offset < 360 || offset > 540 || row.Sum < 5-1e-9 || row.Sum > 10+1e-9) {
				t.Errorf("two loads of 5, %d s apart, total %s at %d s", offset, got, row.Time/second)
			}
		}
	}
}

// By chance, a noisy load's readings may be nearer to every other one than to the next.
func TestAMeterThatIsFiledInTurnIsNeverSurelyTwo(t *testing.T) {
	for seed := range uint64(5 * *seeds) {
		w := newWorld(t, seed, 5)
		for k := range int64(40) {
			w.Cluster.Load(keys.Series{Feeder: fmt.Sprint(k % 2), Meter: "7", Channel: "kw"}, []int64{k * 900 * second}, []float64{3 + w.Rand.Float64()})
		}
		var rows []routetest.Summary
		k := w.startDigest(totalOfAll(hour, hour, 9*hour), &rows)
		if w.Run(); k.Op.Err() != nil || len(rows) != 8 || slices.ContainsFunc(rows, func(r routetest.Summary) bool { return r.Sum > 4 && r.Count > 0 }) {
			t.Fatalf("seed %d: got %+v and %v", seed, rows, k.Op.Err())
		}
	}
}

func TestAFewReadingsOnTwoFeedersInTurnAreOneMeter(t *testing.T) {
	for readings := int64(3); readings <= 5; readings++ {
		w := newWorld(t, 1, 5)
		for k := range readings {
			w.Cluster.Load(keys.Series{Feeder: fmt.Sprint(k % 2), Meter: "7", Channel: "kw"}, []int64{k * 900 * second}, []float64{5})
		}
		var rows []routetest.Summary
		k := w.startDigest(totalOfAll(900, 0, 1800, "7"), &rows)
		if w.Run(); k.Op.Err() != nil || len(rows) != 2 || slices.ContainsFunc(rows, func(r routetest.Summary) bool { return r.Sum != 5 || r.Count != 1 }) {
			t.Errorf("%d readings: got %+v and %v", readings, rows, k.Op.Err())
		}
	}
}
