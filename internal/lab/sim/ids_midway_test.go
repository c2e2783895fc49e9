package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The named feeders are read before a reading moves there, and the empty one only once ids are per feeder.
func TestAQueryMissesNoReadingThatMovedJustBeforeIDsBecamePerFeeder(t *testing.T) {
	tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) {
		d.mustWrite(d.point("", 0, 0))
		d.mustWrite(d.point("20", 1, 0))
		c, held, ended := d.clients[1], false, false
		c.detains = func(call *route.Call) bool {
			holds := call.Method == protocol.MethodScan && routetest.Decode[protocol.ScanRequest](call.Request).Selection.Span.Overlaps(keys.EmptyFeeder)
			held = held || holds
			return holds
		}
		if d.book.tick()%2 == 1 {
			d.book.tick() // so that the read holds its answer back, and takes no pins
		}
		d.read(c, allJoined(), func(err error) {
			w.complain(err)
			ended = true
		})
		w.until("the empty feeder is being asked", func() bool { return held })
		w.runFor(50 * time.Millisecond)
		d.mustWrite(d.point("20", 0, 0))
		d.must(declared.IDsPerFeeder)
		c.detains = nil
		w.until("the read has ended", func() bool { return ended })
	})
}
