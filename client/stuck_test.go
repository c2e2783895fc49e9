package client_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// The meters' old feeder stops answering at each of its scans in turn. Their reads on the new one follow those on the old.
func TestAPartialIncreaseEndsWheneverItsMetersOldFeederStops(t *testing.T) {
	old := keys.Feeders("1", "1")
	for _, per := range []plan.Per{plan.PerFeeder, plan.PerMeter} {
		for answered, stopped := int32(0), true; stopped; answered++ {
			onVirtualTime(t, func(t *testing.T) {
				f, c := startUnique(t)
				f.Shape(4096, 1<<20)
				for meter := range 3 {
					f.loadStays(fmt.Sprint(meter), stay{"1", 0, 6, 0}, stay{"2", 7, 12, 0})
				}
				f.Split(old.Start)
				f.Split(old.End)
				var scans atomic.Int32
				f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
					if old.Covers(routetest.Decode[protocol.ScanRequest](c.request).Selection.Span) && scans.Add(1) > answered {
						return nil, errors.New("stopped")
					}
					return f.honest(c)
				})
				p := plan.Plan{Select: plan.Select{Feeders: []plan.FeederSpan{{First: "1", Last: "2"}}, Partial: true}, Per: per}
				used, err := usedIn(c.Run(t.Context(), overDays(p, plan.Increases, 5, 9)))
				_, partial := errors.AsType[*client.PartialError](err)
				if stopped = scans.Load() > answered; !partial && (err != nil || used != 3*4*24) {
					t.Errorf("with %d scans answered it has %v: %v", answered, used, err)
				}
			})
		}
	}
}
