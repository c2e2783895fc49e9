package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A live keeper can take longer to find that its range is down than a client's patience lasts.
func TestAPartialQueryWhoseCopyIsNotCheckedInTimeEndsWithGaps(t *testing.T) {
	tellFollowed(t, func(w *world, v *watcher) {
		router, points := v.driver.router, w.spread()
		points[0].Meter = "on-one-feeder"
		w.complain(w.write(w.clients[0], points))
		v.requireCopies()
		router.Grace = 0
		calls := w.delayChecks(router.Patience() + time.Second)
		meter, district := feederRequest(0), feederRequest(0)
		meter.Spans, meter.Meters = nil, []string{points[0].Meter}
		district.Spans, district.District = nil, []string{"0", "1"}
		stories := []struct {
			request read.Request
			missing []keys.Span
		}{
			{feederRequest(0), []keys.Span{keys.Feeders("0", "0")}},
			{meter, []keys.Span{keys.Directory(points[0].Meter), keys.Meter(points[0].Feeder, points[0].Meter)}},
			{district, []keys.Span{keys.Feeders("0", "0"), keys.Feeders("1", "1")}},
		}
		ended := 0
		for _, story := range stories {
			for _, story.request.Partial = range []bool{false, true} {
				c, partial := &client{w: w, router: router}, story.request.Partial
				q := router.Query(c, story.request)
				c.run(q, time.Minute, func() { q.Next() }, func() {
					gaps, err := q.Outcome()
					var missing []keys.Span
					for _, gap := range gaps {
						missing = append(missing, gap.Span)
					}
					if ended++; partial && (err != nil || !slices.Equal(missing, story.missing)) || !partial && !errors.Is(err, route.ErrUnavailable) {
						w.failf("a query of %v, partial %v, ended with gaps %v and %v", story.missing, partial, missing, err)
					}
				})
			}
		}
		w.until("all have ended", func() bool { return ended == 2*len(stories) })
		if calls[protocol.MethodScan] > 0 {
			w.failf("they made %d scans", calls[protocol.MethodScan])
		}
	})
}
