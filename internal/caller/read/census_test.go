package read_test

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// kindOf returns zero unless a call asks for a digest.
func kindOf(call *route.Call) digest.Kind {
	var scan protocol.ScanRequest
	if _, err := scan.UnmarshalMsg(call.Request); err != nil || call.Method != protocol.MethodScan || scan.Digest == nil {
		return 0
	}
	return scan.Digest.Kind
}

// daysTotals are a load, an increase that follows its meters, and one that must look for their other feeders.
func daysTotals() map[string]read.Request {
	load, increase, surveyed := totalOfAll(dayLength, 0, dayLength), totalOfAll(dayLength, 0, dayLength), totalOfAll(dayLength, 0, dayLength)
	increase.Digest.Increase, surveyed.Digest.Increase, surveyed.Digest.Absences = true, true, true
	surveyed.Spans = []keys.Span{keys.Feeders("1", "3")}
	return map[string]read.Request{"load": load, "increase": increase, "increase of some feeders": surveyed}
}

func (w *world) total(request read.Request) (rows []routetest.Summary, scans int) {
	k := w.startDigest(request, &rows)
	if w.Run(); k.Op.Err() != nil {
		w.T.Fatal(k.Op.Err())
	}
	for i := range rows {
		rows[i].Size = rows[i].Sum // the order of the sum may differ
	}
	return rows, k.Query().Trace().Scans
}

// Before each call for a total, one more meter is filed under a second feeder, and another loses a reading that changes no figure.
func TestSteadyMovesAndDeletesCostATotalNothing(t *testing.T) {
	const meters = 100
	for name, request := range daysTotals() {
		for _, held := range []int{10 * meters, meters / 3} {
			read.SetMaxCensus(t, held)
			w := newWorld(t, 1, 5)
			for meter := range meters {
				w.loadHours([]string{"1", "3"}[meter%2], fmt.Sprint(meter), -10, 25, steadily)
			}
			w.total(request)
			want, calm := w.total(request)
			moved := 0
			w.Serve = func(call *route.Call) callertest.Reply {
				if kindOf(call) == digest.Totals {
					w.loadHours("2", fmt.Sprint(moved), -10, 25, steadily)
					moved++
					w.Cluster.Remove(func(row routetest.Row) bool {
						return row.Meter == fmt.Sprint(meters-moved) && row.Time == -10*hour*second
					})
				}
				return w.Honest(call)
			}
			got, scans := w.total(request)
			if err := routetest.Differ(got, want, true); err != nil || moved == 0 || want[0].Count != meters || scans > calm {
				t.Errorf("%s, %d held: %d scans for %d, after %d moves: %v", name, held, scans, calm, moved, err)
			}
		}
	}
}

// The readings of a silence come under the total's other feeder, too late to be listed. With them or without, the meter used 24.
func TestAStayThatComesAfterTheCensusTakesNothingFromAnIncrease(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadHours("14", "1", -24, 7, steadily)
	w.loadHours("14", "1", 18, 48, steadily)
	w.Serve = func(call *route.Call) callertest.Reply {
		if kindOf(call) == digest.Entries {
			w.loadHours("15", "1", 7, 18, steadily)
		}
		return w.Honest(call)
	}
	if rows, err := w.feedersIncrease(digest.AllTogether, 1, nil, "14", "15", "16"); err != nil || len(rows) != 1 || rows[0].Sum != 24 || rows[0].Count != 1 {
		t.Errorf("got %+v and %v", rows, err)
	}
}

func TestALoadOfMovedMetersNeedsNoDirectory(t *testing.T) {
	w := newWorld(t, 1, 10)
	w.loadHours("1", "m", 0, 12, steadily)
	w.loadHours("2", "m", 12, 24, steadily)
	w.Cluster.Split(keys.Space(keys.SpacePoints).Start)
	w.Cluster.Move(keys.Space(keys.SpacePoints).Start, 0, 1, 2, 3, 4)
	w.Cluster.Move(keys.Directory("m").Start, 5, 6, 7, 8, 9)
	w.Kill(5, 6, 7, 8, 9)
	if rows, _ := w.total(totalOfAll(12*hour, 0, 24*hour)); len(rows) != 2 || rows[0].Count != 1 || rows[1].Count != 1 {
		t.Errorf("got %+v", rows)
	}
}

// A total by a list of meters takes no census. The sizes lie on both sides of what one call names.
func TestATotalIsThatOfItsMetersHoweverFewACensusHolds(t *testing.T) {
	for seed, meters := range []int{1, 30, 30, 30, 2047, 2048, 2049, 4500} {
		w := newWorld(t, uint64(seed), 5)
		w.Cluster.FrameBytes = 1 << (6 + 2*seed)
		var all []string
		for i := range meters {
			meter, own := fmt.Sprint([]string{"", "m"}[i%2], i), fmt.Sprint(1+w.Rand.IntN(3))
			all = append(all, meter)
			w.loadHours(own, meter, 0, 3, steadily)
			if meters == 30 && w.Rand.IntN(2) == 0 {
				w.loadHours(fmt.Sprint(w.Rand.IntN(5)), meter, 3, 6, steadily)
				w.loadHours(own, meter, 6, 6+w.Rand.Int64N(4), steadily)
			}
			if w.Rand.IntN(meters) < 5 {
				w.Cluster.Split(keys.Key{Series: keys.Series{Feeder: own, Meter: meter, Channel: "kwh"}.Key(), Time: hour * second})
				w.Cluster.Split(keys.Directory(meter).Start)
			}
		}
		for name, request := range daysTotals() {
			byMeter := request
			byMeter.Meters = all
			want, _ := w.total(byMeter)
			for _, held := range []int{1 + meters/7, meters, 10 * meters} {
				read.SetMaxCensus(t, held)
				got, _ := w.total(request)
				if err := routetest.Differ(got, want, true); err != nil || len(want) == 0 {
					t.Errorf("%s of %d meters, %d held: %v", name, meters, held, err)
				}
			}
		}
	}
}

// One meter in ten is on a range whose keepers all take 200 ms. Sixteen meters at a time, that takes 6 s.
func TestAMeterThatWaitsForASlowRangeHoldsUpNoOthers(t *testing.T) {
	const meters = 600
	w := newWorld(t, 1, 5)
	var all []string
	for meter := range meters {
		all = append(all, fmt.Sprint(meter))
		w.loadHours("1", all[meter], 0, 2, steadily)
		w.loadHours([]string{"3", "2"}[min(meter%10, 1)], all[meter], 2, 4, steadily)
	}
	slow := keys.Feeders("3", "3")
	w.Cluster.Split(slow.Start)
	w.Serve = func(call *route.Call) callertest.Reply {
		answer := w.Honest(call)
		if isScanOf(call, slow) {
			answer.Takes = 200 * ms
		}
		return answer
	}
	for _, request := range []read.Request{totalOfAll(dayLength, 0, dayLength), totalOfAll(dayLength, 0, dayLength, all...)} {
		began := w.Time
		if rows, _ := w.total(request); len(rows) != 1 || rows[0].Count != meters || w.Time-began > 3*time.Second {
			t.Errorf("%d meters named: %+v after %s", len(request.Meters), rows, w.Time-began)
		}
	}
}

// The first meter's answer is late, and the others' would fill the query's memory several times.
func TestMetersThatWaitTheirTurnHoldBoundedMemory(t *testing.T) {
	for _, points := range []int64{1, 3000} {
		w := newWorld(t, 1, 5)
		w.Cluster.BlockPoints, w.Cluster.FrameBytes = 1000, 1<<16
		request := callertest.Meters()
		for meter := range 1000 {
			var times []int64
			var values []float64
			for at := range points {
				times, values = append(times, at), append(values, w.Rand.Float64())
			}
			request.Meters = append(request.Meters, fmt.Sprint(meter))
			w.Cluster.Load(keys.Series{Feeder: "1", Meter: fmt.Sprint(meter), Channel: "kw"}, times, values)
		}
		w.Serve = func(call *route.Call) callertest.Reply {
			answer := w.Honest(call)
			if isScanOf(call, keys.Meter("1", "0")) {
				answer.Takes = time.Second
			}
			return answer
		}
		k := w.StartQuery(request)
		w.Sleep(900 * ms)
		early := w.Held
		if w.Run(); k.Op.Err() != nil || len(k.Rows) != int(1000*points) || early > 512 || w.MostHeld > 4<<20 {
			t.Errorf("%d points each: %d rows and %v, with %d frames and %d bytes held", points, len(k.Rows), k.Op.Err(), early, w.MostHeld)
		}
	}
}

func isScanOf(call *route.Call, span keys.Span) bool {
	var scan protocol.ScanRequest
	_, err := scan.UnmarshalMsg(call.Request)
	return err == nil && call.Method == protocol.MethodScan && scan.Selection.Span.Overlaps(span)
}
