package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/attribute"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

func TestATotalByAttributesEndsAtThePresentThoughAChangeIsDue(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, db := startUnique(t)
		now := time.Now().Truncate(time.Second)
		f.loadEvery(keys.Series{Feeder: "1", Meter: "7", Channel: "kw"}, now.Add(-47*time.Hour-time.Minute).UnixNano(), time.Hour, 48, func(int) float64 { return 4 })
		w := &town{t: t, db: db, ordinary: true, rows: []attribute.Row{{Meter: "7", Values: []string{"a"}}, {Meter: "7", From: now.Add(15 * time.Minute), Values: []string{"b"}}}}
		w.loadRows()
		p := plan.Plan{
			Select: plan.Select{All: true, From: now.Add(-2 * time.Hour).UnixNano(), To: keys.MaxTime},
			Source: plan.Loads, Bucket: plan.Bucket{Every: 20 * time.Minute}, By: []string{"tariff"},
		}
		w.wantSums(p, w.run(p))
	})
}

// Each meter has its own date, and so a read of its own.
func TestAPartialAnswerByAttributesWaitsOnceForARange(t *testing.T) {
	down := keys.Feeders("2", "2")
	for name, p := range map[string]plan.Plan{
		"points": {}, "summaries": {Source: plan.Summaries}, "increases": {Source: plan.Increases, Per: plan.PerMeter},
		"total": {Source: plan.Loads}, "increase by feeder": {Source: plan.Increases, Per: plan.PerFeeder},
	} {
		onVirtualTime(t, func(t *testing.T) {
			f, db := startUnique(t)
			w := &town{t: t, db: db}
			for meter := range 20 {
				p.Select.Meters = append(p.Select.Meters, fmt.Sprint(meter))
				f.loadEvery(keys.Series{Feeder: fmt.Sprint(1 + meter%2), Meter: fmt.Sprint(meter), Channel: "kwh"}, planDay, townSlot, townSlots, func(i int) float64 { return float64(i) })
				w.rows = append(w.rows, attribute.Row{Meter: fmt.Sprint(meter), From: time.Unix(0, slotTime(1+meter)), Values: []string{"a"}})
			}
			w.loadRows()
			f.Split(down.Start)
			f.Split(down.End)
			f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
				if down.Covers(routetest.Decode[protocol.ScanRequest](c.request).Selection.Span) {
					return nil, errors.New("stopped")
				}
				return f.honest(c)
			})
			if p.Select.From, p.Select.To, p.Select.Partial = planDay, slotTime(townSlots), true; p.Per == plan.PerFeeder {
				p.Select.Meters, p.Select.All = nil, true
			}
			if p.Source != plan.Readings {
				p.Bucket.Every = oneDay
			}
			took := func() time.Duration {
				began := time.Now()
				rows, _, err := runPlan(t, db, &p)
				if _, partial := errors.AsType[*client.PartialError](err); !partial || len(rows) == 0 {
					t.Fatalf("%s: got %d rows and %v", name, len(rows), err)
				}
				return time.Since(began)
			}
			plain := took()
			p.Where = attribute.Where{{Name: "tariff", Values: []string{"a"}}}
			if selected := took(); selected > plain*3/2 {
				t.Errorf("%s took %v, and the plain answer %v", name, selected, plain)
			}
		})
	}
}

func TestATotalByAttributesCountsOnceWhatIsRefiledBetweenItsStretches(t *testing.T) {
	must(t, refileDuringTotals(t, 0))
}

func TestATotalByAttributesCountsOnceWhatAnIDOnManyFeedersHasRefiled(t *testing.T) {
	must(t, refileDuringTotals(t, read.MaxOtherFeeders))
}

// Two feeders have had the meter, with other dates, and some more had it long ago. Its readings go from one to the other before each scan in turn.
func refileDuringTotals(t *testing.T, formerFeeders int) (wrong error) {
	for _, feeders := range [][2]string{{"1", "2"}, {"2", "1"}} {
		for before, refiled := 0, true; refiled && wrong == nil; before++ {
			onVirtualTime(t, func(t *testing.T) {
				f, db := start(t, 5)
				file := func(feeder string, first, slots int) {
					f.loadEvery(keys.Series{Feeder: feeder, Meter: "7", Channel: "kwh"}, slotTime(first), townSlot, slots, func(i int) float64 { return float64(1000 + first + i) })
				}
				for feeder := range formerFeeders {
					file(fmt.Sprint(3+feeder), -900+feeder, 1)
				}
				file(feeders[0], 0, 100)
				file(feeders[1], 100, 100)
				w := &town{t: t, db: db, rows: []attribute.Row{
					{Meter: "7", Feeder: "1", Values: []string{"a"}}, {Meter: "7", Feeder: "2", From: time.Unix(0, slotTime(20)), Values: []string{"b"}},
				}}
				w.loadRows()
				scans := 0
				stop := f.beforeScans(func(scan *protocol.ScanRequest) {
					if formerFeeders > 0 && digest.KindOf(scan.Digest) != digest.Meters {
						return // they are too many to try, and each sweep begins with a listing
					}
					if scans++; scans == before+1 {
						file(feeders[1], 40, 60)
						f.Remove(func(row routetest.Row) bool { return row.Feeder == feeders[0] && row.Time >= slotTime(40) })
					}
				})
				p := plan.Plan{Select: plan.Select{All: true, From: slotTime(8), To: slotTime(108)}, Source: plan.Increases, Bucket: plan.Bucket{Every: oneDay}, By: []string{"tariff"}}
				used, err := usedIn(db.Run(t.Context(), &p))
				stop()
				must(t, err)
				if refiled = scans > before; used != 100 {
					wrong = fmt.Errorf("with a refiling from %s after %d scans it has %v", feeders[0], before, used)
				}
			})
		}
	}
	return wrong
}
