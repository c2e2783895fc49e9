package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meterline/internal/replica"
)

// A witness that is made a keeper has all those entries already, and they are small beside the memory that they take.
func TestANewKeeperOfManySeriesStaysNearItsBound(t *testing.T) {
	const bound = 512 << 10
	tellShaped(t, func(w *world) {
		calm(w)
		s := &w.shape
		s.tuning.MaxHeadBytes, s.tuning.MessageBytes, s.tuning.MaxUnsyncedBytes = bound, 4096, 1<<20
		s.tuning.CheckpointBytes, s.tuning.CheckpointAge = 64<<20, time.Hour
	}, func(w *world) {
		for write := range 30 {
			var points []point
			p := w.spread()[0]
			for meter := range 100 {
				p.Meter, p.Channel = fmt.Sprint(9000+meter), fmt.Sprint(strings.Repeat("c", 500), write)
				points = append(points, p)
			}
			w.complain(w.write(w.clients[0], points))
		}
		behind := w.settled(pointsRange).witnesses[0]
		w.shape.slowFlush = 500 * time.Millisecond
		w.insist(pointsRange, "a new keeper", func(r *target) bool {
			return r.order(func(led *replica.LedRange) bool { return led.SetKeeper(r.seatOf(behind), true) })
		})
		var peak int64
		w.runUntil(20*time.Second, func() bool { peak = max(peak, behind.node.Stores.HeadBytes()); return false })
		if peak > 2*bound || peak < bound/2 {
			w.failf("its heads took %d bytes", peak)
		}
		w.requireHealth()
		w.complain(w.read())
	})
}
