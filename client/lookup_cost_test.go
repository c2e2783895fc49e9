package client_test

import (
	"fmt"
	"sync"
	"testing"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A write with no feeder makes such a look-up three times.
func TestALookUpOfManyMetersTakesNoScanForEach(t *testing.T) {
	const meters = 100
	for name, poll := range map[string]struct{ feeders, minutesApart int }{
		"a few of each feeder": {10, 0},
		"scattered times":      {1, 24 * 60},
	} {
		t.Run(name, func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				f, c := start(t, 5)
				var readings []client.Reading
				for i := range meters {
					f.put(fmt.Sprint(i%poll.feeders), fmt.Sprint(i), "kw", 0, 1)
					readings = append(readings, client.Reading{Meter: fmt.Sprint(i), Channel: "kw", Time: minute(1 + i*poll.minutesApart).UnixNano()})
				}
				var mu sync.Mutex
				scanned := map[keys.Span]bool{}
				f.beforeScans(func(r *protocol.ScanRequest) {
					mu.Lock()
					defer mu.Unlock()
					scanned[r.Selection.Span] = true
				})
				_, err := c.FeedersOf(t.Context(), readings)
				must(t, err)
				mu.Lock()
				defer mu.Unlock()
				if len(scanned) >= meters/10 {
					t.Errorf("%d meters took %d scans", meters, len(scanned))
				}
			})
		})
	}
}
