package client_test

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"testing"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// Until an upgrade is finished there are no pins, so a long answer that may be wrong must fail.

// The second comes after the closing check has had the records.
func TestALongAnswerWithNoPinsFailsIfAReadingIsRefiledTwice(t *testing.T) {
	f, answer := beginLongAnswer(t, withoutPins, plan.Plan{})
	f.register("1", "m")
	f.unfile("9", "m")
	var again sync.Once
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		if keys.Space(keys.SpaceDirectory).Overlaps(routetest.Decode[protocol.ScanRequest](c.request).Selection.Span) {
			again.Do(func() { f.register("2", "m"); f.unfile("1", "m") })
		}
		return f.honest(c)
	})
	wantError(t, answer.Drain(), client.ErrUnavailable)
}

func TestALongIncreaseWithNoPinsFailsOnlyIfItMayHaveAReadingTwice(t *testing.T) {
	const meters = 5000
	for meter, fails := range map[string]bool{"1": true, "new": false} {
		f, c := startAt(t, withoutPins)
		for meter := range meters {
			f.register("", fmt.Sprint(meter))
		}
		f.beforeTotalsOf(nine, func() { f.register("9", meter) })
		each, err := sumsOrError(t, c, client.SummaryQuery{Query: client.Query{All: true}, Increase: true})
		if errors.Is(err, client.ErrUnavailable) != fails || !maps.Equal(each, map[string]float64{"": 10 * meters}) {
			t.Errorf("meter %s: got %v and %v", meter, each, err)
		}
	}
}

func TestALongSummaryWithNoPinsFailsIfABucketMayHaveAReadingTwice(t *testing.T) {
	f, c := startAt(t, withoutPins)
	for meter := range 5000 {
		f.register("", fmt.Sprint(meter))
	}
	f.beforeScans(func(scan *protocol.ScanRequest) {
		if digest.KindOf(scan.Digest) == digest.Summaries && scan.Selection.Span.Covers(nine) {
			f.register("9", "1")
		}
	})
	_, err := sumsOrError(t, c, client.SummaryQuery{Query: client.Query{Feeders: emptyAndNine}})
	wantError(t, err, client.ErrUnavailable)
}
