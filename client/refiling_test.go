package client_test

import (
	"sync"
	"testing"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The meter comes to a second feeder between the reads of the two, and has left the first by the time that the directory is asked again.
func TestADayThatIsFiledAnewDuringAnIncreaseOfAllCountsOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.file("11111111111111111")
		f.Split(keys.Meter("5", "0").Start)
		refiled := make(chan struct{})
		refile := sync.OnceFunc(func() {
			f.file("99999999999999999")
			f.Remove(func(row routetest.Row) bool { return row.Feeder == "1" })
			close(refiled)
		})
		f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
			scan := routetest.Decode[protocol.ScanRequest](c.request)
			if digest.KindOf(scan.Digest) == digest.Totals {
				if scan.Selection.Span.Overlaps(keys.Meter("1", "0")) {
					defer refile()
				} else {
					<-refiled
				}
			}
			return f.honest(c)
		})
		if each := sums(t, c, client.SummaryQuery{Query: client.Query{All: true}, ByFeeder: true, Increase: true}); sumOf(each) > 10 {
			t.Errorf("a growth of 10 is given as %v", each)
		}
	})
}
