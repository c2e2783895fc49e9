package route_test

import (
	"fmt"
	"testing"
	"time"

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
func daysTotals() map[string]route.Request {
	load, increase, surveyed := totalOfAll(dayLength, 0, dayLength), totalOfAll(dayLength, 0, dayLength), totalOfAll(dayLength, 0, dayLength)
	increase.Digest.Increase, surveyed.Digest.Increase, surveyed.Digest.Absences = true, true, true
	surveyed.Spans = []keys.Span{keys.Feeders("1", "3")}
	return map[string]route.Request{"load": load, "increase": increase, "increase of some feeders": surveyed}
}

func (w *world) total(request route.Request) (rows []routetest.Summary, scans int) {
	k := w.startDigest(request, &rows)
	if w.run(); k.op.Err() != nil {
		w.t.Fatal(k.op.Err())
	}
	for i := range rows {
		rows[i].Size = rows[i].Sum // the order of the sum may differ
	}
	return rows, k.query().Trace().Scans
}

// Before each call for a total, one more meter is filed under a second feeder, and another loses a reading that changes no figure.
func TestSteadyMovesAndDeletesCostATotalNothing(t *testing.T) {
	const meters = 100
	for name, request := range daysTotals() {
		for _, held := range []int{10 * meters, meters / 3} {
			route.SetMaxCensus(t, held)
			w := newWorld(t, 1, 5)
			for meter := range meters {
				w.loadHours([]string{"1", "3"}[meter%2], fmt.Sprint(meter), -10, 25, steadily)
			}
			w.total(request)
			want, calm := w.total(request)
			moved := 0
			w.serve = func(call *route.Call) reply {
				if kindOf(call) == digest.Totals {
					w.loadHours("2", fmt.Sprint(moved), -10, 25, steadily)
					moved++
					w.cluster.Remove(func(row routetest.Row) bool {
						return row.Meter == fmt.Sprint(meters-moved) && row.Time == -10*hour*second
					})
				}
				return w.honest(call)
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
	w.serve = func(call *route.Call) reply {
		if kindOf(call) == digest.Entries {
			w.loadHours("15", "1", 7, 18, steadily)
		}
		return w.honest(call)
	}
	if rows, err := w.feedersIncrease(digest.AllTogether, 1, nil, "14", "15", "16"); err != nil || len(rows) != 1 || rows[0].Sum != 24 || rows[0].Count != 1 {
		t.Errorf("got %+v and %v", rows, err)
	}
}

func TestALoadOfMovedMetersNeedsNoDirectory(t *testing.T) {
	w := newWorld(t, 1, 10)
	w.loadHours("1", "m", 0, 12, steadily)
	w.loadHours("2", "m", 12, 24, steadily)
	w.cluster.Split(keys.Space(keys.SpacePoints).Start)
	w.cluster.Move(keys.Space(keys.SpacePoints).Start, 0, 1, 2, 3, 4)
	w.cluster.Move(keys.Directory("m").Start, 5, 6, 7, 8, 9)
	w.kill(5, 6, 7, 8, 9)
	if rows, _ := w.total(totalOfAll(12*hour, 0, 24*hour)); len(rows) != 2 || rows[0].Count != 1 || rows[1].Count != 1 {
		t.Errorf("got %+v", rows)
	}
}

// A total by a list of meters takes no census. The sizes lie on both sides of what one call names.
func TestATotalIsThatOfItsMetersHoweverFewACensusHolds(t *testing.T) {
	for seed, meters := range []int{1, 30, 30, 30, 2047, 2048, 2049, 4500} {
		w := newWorld(t, uint64(seed), 5)
		w.cluster.FrameBytes = 1 << (6 + 2*seed)
		var all []string
		for i := range meters {
			meter, own := fmt.Sprint([]string{"", "m"}[i%2], i), fmt.Sprint(1+w.rand.IntN(3))
			all = append(all, meter)
			w.loadHours(own, meter, 0, 3, steadily)
			if meters == 30 && w.rand.IntN(2) == 0 {
				w.loadHours(fmt.Sprint(w.rand.IntN(5)), meter, 3, 6, steadily)
				w.loadHours(own, meter, 6, 6+w.rand.Int64N(4), steadily)
			}
			if w.rand.IntN(meters) < 5 {
				w.cluster.Split(keys.Key{Series: keys.Series{Feeder: own, Meter: meter, Channel: "kwh"}.Key(), Time: hour * second})
				w.cluster.Split(keys.Directory(meter).Start)
			}
		}
		for name, request := range daysTotals() {
			byMeter := request
			byMeter.Meters = all
			want, _ := w.total(byMeter)
			for _, held := range []int{1 + meters/7, meters, 10 * meters} {
				route.SetMaxCensus(t, held)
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
	w.cluster.Split(slow.Start)
	w.serve = func(call *route.Call) reply {
		answer := w.honest(call)
		if isScanOf(call, slow) {
			answer.takes = 200 * ms
		}
		return answer
	}
	for _, request := range []route.Request{totalOfAll(dayLength, 0, dayLength), totalOfAll(dayLength, 0, dayLength, all...)} {
		began := w.now
		if rows, _ := w.total(request); len(rows) != 1 || rows[0].Count != meters || w.now-began > 3*time.Second {
			t.Errorf("%d meters named: %+v after %s", len(request.Meters), rows, w.now-began)
		}
	}
}

// The first meter's answer is late, and the others' would fill the query's memory several times.
func TestMetersThatWaitTheirTurnHoldBoundedMemory(t *testing.T) {
	for _, points := range []int64{1, 3000} {
		w := newWorld(t, 1, 5)
		w.cluster.BlockPoints, w.cluster.FrameBytes = 1000, 1<<16
		request := meters()
		for meter := range 1000 {
			var times []int64
			var values []float64
			for at := range points {
				times, values = append(times, at), append(values, w.rand.Float64())
			}
			request.Meters = append(request.Meters, fmt.Sprint(meter))
			w.cluster.Load(keys.Series{Feeder: "1", Meter: fmt.Sprint(meter), Channel: "kw"}, times, values)
		}
		w.serve = func(call *route.Call) reply {
			answer := w.honest(call)
			if isScanOf(call, keys.Meter("1", "0")) {
				answer.takes = time.Second
			}
			return answer
		}
		k := w.startQuery(request)
		w.sleep(900 * ms)
		early := w.held
		if w.run(); k.op.Err() != nil || len(k.rows) != int(1000*points) || early > 512 || w.mostHeld > 4<<20 {
			t.Errorf("%d points each: %d rows and %v, with %d frames and %d bytes held", points, len(k.rows), k.op.Err(), early, w.mostHeld)
		}
	}
}

func isScanOf(call *route.Call, span keys.Span) bool {
	var scan protocol.ScanRequest
	_, err := scan.UnmarshalMsg(call.Request)
	return err == nil && call.Method == protocol.MethodScan && scan.Selection.Span.Overlaps(span)
}
