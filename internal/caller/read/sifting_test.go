package read_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestOtherFeedersThatClaimNoStepCostNoCallsForEachMeter(t *testing.T) {
	const meters = 300
	for name, elsewhere := range map[string]func(w *world, meter string){
		"it came long ago":      func(w *world, meter string) { w.loadHours("2", meter, -900, -897, steadily) },
		"it came yesterday":     func(w *world, meter string) { w.loadHours("2", meter, -9, -2, steadily) },
		"it left the day after": func(w *world, meter string) { w.loadHours("2", meter, 27, 30, steadily) },
		"its id is reused": func(w *world, meter string) {
			for feeder := 2; feeder < 6; feeder++ {
				w.loadHours(fmt.Sprint(feeder), meter, 5, 9, func(h int64) float64 { return steadily(h) + 100*float64(feeder) })
			}
		},
	} {
		w := newWorld(t, 1, 5)
		w.Cluster.BlockPoints, w.Cluster.FrameBytes = 1000, 1<<20
		for meter := range meters {
			w.loadHours("1", fmt.Sprint(meter), -2, 27, steadily)
			elsewhere(w, fmt.Sprint(meter))
		}
		if got := w.daysIncrease(digest.EachFeeder, "1"); got != "1/: 7200 by 300; " || w.Count(protocol.MethodScan, "") > 12 {
			t.Errorf("%s: got %s in %d scans", name, got, w.Count(protocol.MethodScan, ""))
		}
	}
}

// A query that names its meters reads all their feeders.
func TestSiftingChangesNoIncrease(t *testing.T) {
	for seed := range uint64(10 * *seeds) {
		w := newWorld(t, seed, 5)
		r, meters := w.Rand, []string{"1", "2", "3"}
		w.Cluster.BlockPoints, w.Cluster.FrameBytes = 1+r.IntN(40), 1<<(6+r.IntN(8))
		for _, meter := range meters {
			channel, start := []string{"", "kwh"}[r.IntN(2)], []float64{5000, 99_990, 30}[r.IntN(3)]
			for h, feeder := int64(-130), "1"; h < 150; feeder = []string{"", "1", "1", "2", "3"}[r.IntN(5)] {
				shift, length := []float64{0, 0, 0, 0, 40, -20, 900}[r.IntN(7)], []int64{1, 3, 12, 60, 130}[r.IntN(5)]
				for end := h + length; h < end; h++ {
					w.Cluster.Load(keys.Series{Feeder: feeder, Meter: meter, Channel: channel}, []int64{h * hour * second}, []float64{math.Mod(start+shift+float64(h), 1e5)})
				}
				h += []int64{0, 0, 0, 5, -2, -length / 2}[r.IntN(6)]
			}
		}
		w.cutAnywhere()
		for _, feeder := range []string{"1", "2"} {
			got, err := w.feedersIncrease(digest.EachMeter, 1, nil, feeder)
			want, namedErr := w.feedersIncrease(digest.EachMeter, 1, meters, feeder)
			if err != nil || namedErr != nil || !slices.EqualFunc(got, want, func(a, b routetest.Summary) bool {
				return a.Series == b.Series && a.Count == b.Count && math.Abs(a.Sum-b.Sum) < 1e-6
			}) {
				t.Fatalf("seed %d, feeder %s: got %+v and %v, want %+v and %v", seed, feeder, got, err, want, namedErr)
			}
		}
	}
}

// When the sifting looks, the meter has only left. It is back before its steps are read.
func TestAMeterThatReturnsDuringAnIncreaseLeavesItsStayBehind(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadHours("14", "1", -24, 7, steadily)
	w.loadHours("15", "1", 7, 18, steadily)
	w.Serve = func(call *route.Call) callertest.Reply {
		if scan := scanOf(call); scan != nil && (scan.Digest == nil || scan.Digest.Kind == digest.Totals || scan.Digest.Kind == digest.Stays) {
			w.loadHours("14", "1", 18, 25, steadily)
		}
		return w.Honest(call)
	}
	if got := w.daysIncrease(digest.EachFeeder, "14"); got != "14/: 12 by 1; " {
		t.Error(got)
	}
}

func scanOf(call *route.Call) *protocol.ScanRequest {
	scan := new(protocol.ScanRequest)
	if _, err := scan.UnmarshalMsg(call.Request); err != nil || call.Method != protocol.MethodScan {
		return nil
	}
	return scan
}

// Feeder 1 has the same readings whether or not feeder 3 has some between them, so nothing on it can spare asking.
func TestAnIncreaseNeedsOnlyTheFeedersOfMetersThatReportNearItsWindow(t *testing.T) {
	for down, needed := range map[int]bool{2: false, 3: true, 4: false} {
		w := newWorld(t, 1, 5)
		w.loadHours("1", "here", -2, 27, steadily)
		w.loadHours("3", "here", -900, -897, steadily)
		w.loadHours("1", "gone", -900, -897, steadily)
		w.loadHours("4", "gone", -2, 27, steadily)
		w.loadHours("2", "stranger", -2, 27, steadily)
		for feeder := 2; feeder <= 4; feeder++ {
			w.Cluster.Split(keys.Feeders(fmt.Sprint(feeder), fmt.Sprint(feeder)).Start)
		}
		w.Serve = func(call *route.Call) callertest.Reply {
			if scan := scanOf(call); scan != nil && scan.Selection.Span.Overlaps(keys.Feeders(fmt.Sprint(down), fmt.Sprint(down))) {
				return callertest.Reply{}
			}
			return w.Honest(call)
		}
		got, err := w.tryDaysIncrease(digest.EachFeeder, "1")
		if needed != errors.Is(err, route.ErrUnavailable) || !needed && got != "1/: 24 by 1; " {
			t.Errorf("with feeder %d down, got %s and %v", down, got, err)
		}
	}
}

func TestAFeedersIncreaseIsServedWhileTheDirectoryIsDown(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadHours("1", "1", -2, 27, steadily)
	w.Serve = func(call *route.Call) callertest.Reply {
		if scan := scanOf(call); scan != nil && keys.Space(keys.SpaceDirectory).Contains(scan.Selection.Span.Start) {
			return callertest.Reply{}
		}
		return w.Honest(call)
	}
	got, err := w.tryDaysIncrease(digest.EachFeeder, "1")
	if !errors.Is(err, route.ErrUnavailable) && got != "1/: 24 by 1; " {
		t.Fatalf("got %s and %v", got, err)
	}
	knownbug.Shows(t, err)
}
