package client_test

import (
	"errors"
	"fmt"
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

// monthOfFeeder1 is long enough to be pinned, with 30 meters. It ends so lately that no later search comes upon the same outage.
func monthOfFeeder1(end time.Time) *plan.Plan {
	return &plan.Plan{
		Select: plan.Select{Feeders: []plan.FeederSpan{{First: "1", Last: "1"}}, From: end.Add(-30 * oneDay).UnixNano(), To: end.UnixNano()},
		Source: plan.Increases, Per: plan.PerMeter, Bucket: plan.Bucket{Every: time.Hour},
	}
}

// loadVisitors has 30 meters use 1 an hour on feeder 1, but for five hours that they spend on feeder 2.
func (f *fake) loadVisitors(end time.Time) {
	f.Shape(4096, 1<<20)
	for meter := range 30 {
		for _, s := range []stay{{"1", 0, 240, 0}, {"2", 240, 245, 0}, {"1", 245, 35*24 + 1, 0}} {
			first := end.Add(-35*oneDay + time.Duration(s.from)*time.Hour).UnixNano()
			f.loadEvery(keys.Series{Feeder: s.feeder, Meter: fmt.Sprint(meter), Channel: "kwh"}, first, time.Hour, s.to-s.from, func(i int) float64 { return float64(1000 + s.from + i) })
		}
	}
}

func startUnique(t *testing.T) (*fake, *client.Client) {
	f, c := start(t, 5)
	f.IDs = client.IDsUnique
	must(t, c.DeclareIDsUnspread(t.Context(), client.IDsUnique))
	return f, c
}

func usedIn(answer *client.Answer) (used float64, err error) {
	for answer.Next() {
		for _, load := range answer.Digested().Loads {
			used += load.Sum
		}
	}
	return used, answer.Err()
}

func TestAFailedListingBillsNoFeederForAnothersUse(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := startUnique(t)
		end := time.Now().Truncate(time.Hour)
		f.loadVisitors(end)
		const want = 30 * (30*24 - 5)
		answer := c.Run(t.Context(), monthOfFeeder1(end))
		if used, err := usedIn(answer); used != want || err != nil || answer.Explain().Pins == 0 {
			t.Fatalf("at rest it has %v, with %v: %v", used, answer.Explain(), err)
		}
		var refused atomic.Int32
		f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
			if scan := routetest.Decode[protocol.ScanRequest](c.request); digest.KindOf(scan.Digest) == digest.Meters && scan.Selection.To == keys.MaxTime {
				refused.Add(1)
				return nil, errors.New("overloaded")
			}
			return f.honest(c)
		})
		if used, err := usedIn(c.Run(t.Context(), monthOfFeeder1(end))); err == nil && used != want || refused.Load() == 0 {
			t.Errorf("it has %v in place of %v, after %d listings were refused", used, want, refused.Load())
		}
	})
}

// The directory is not pinned, so it leads the answer to a feeder that was not.
func TestALongAnswerByMeterOutlastsAMoveToANewFeeder(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.Shape(4096, 1<<20)
		p := plan.Plan{Select: plan.Select{From: minute(0).UnixNano(), To: minute(3000).UnixNano()}, Source: plan.Summaries, Bucket: plan.Bucket{Every: time.Minute}}
		for meter := range 60 {
			p.Select.Meters = append(p.Select.Meters, fmt.Sprint(meter))
			f.loadEvery(keys.Series{Feeder: "1", Meter: fmt.Sprint(meter), Channel: "kw"}, minute(0).UnixNano(), time.Minute, 1000, func(int) float64 { return 1 })
		}
		var moved atomic.Bool
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if _, pinned := scan.Pins.Get(); pinned && !moved.Swap(true) {
				f.put("2", "59", "kw", 2000, 1)
			}
		})
		answer, rows := c.Run(t.Context(), &p), 0
		for answer.Next() {
			rows += len(answer.Digested().Rows)
		}
		if answer.Err() != nil || rows != 60*1000 || !moved.Load() {
			t.Errorf("it has %d rows, with %v: %v", rows, answer.Explain(), answer.Err())
		}
	})
}
