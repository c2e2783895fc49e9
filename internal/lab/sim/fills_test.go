package sim

import (
	"strconv"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestAFillMakesNoExcerpt(t *testing.T) {
	tellShaped(t, func(w *world) { calm(w); w.shape.store.ShareAfter = 0 }, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		w.quietWatcher()
		for _, m := range w.machines {
			if bytes := m.node.Stores.ExcerptBytes(); bytes > 0 {
				w.failf("%s holds %d bytes ready for one client's fills", m.self.Name, bytes)
			}
		}
	})
}

// The queries in front of them are for meters that no copy will have, and keep the scouts busy.
func TestQueriesBehindTheScoutsAreServedAsSoonAsTheirCopyComes(t *testing.T) {
	tellFollowed(t, func(w *world, _ *watcher) {
		const strangers, queries, fillTakes = 80, 400, 500 * time.Millisecond
		wanted := point{keys.Series{Feeder: "100", Meter: "7000", Channel: "kw"}, int64(time.Hour)}
		w.complain(w.write(w.clients[0], []point{wanted}))
		v := w.newWatcher(read.Following{Bytes: 16 << 20, Eager: true})
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if x.method != protocol.MethodScan {
				return false
			}
			deliver, delay := x.deliver, flow.Late
			if feeder, whole := keys.OneFeeder(routetest.Decode[protocol.ScanRequest](x.request).Selection.Span); whole && feeder == wanted.Feeder {
				delay = fillTakes
			} else if whole {
				delay = 2 * fillTakes
			}
			x.deliver = func(frame []byte, report flow.Report) { w.after(delay, func() { deliver(frame, report) }) }
			return false
		}
		ask := func(request read.Request, then func()) {
			request.From, request.To, request.Recent = 0, keys.MaxTime, true
			(&client{w: w, router: v.driver.router}).query(request, func(err error) { w.complain(err); then() })
		}
		v.driver.router.Grace, v.driver.router.TimeOfDay = time.Second, func() int64 { return 0 }
		for _, feeder := range []string{wanted.Feeder, "101", "102", "103", "104"} {
			ask(read.Request{Spans: []keys.Span{keys.Feeders(feeder, feeder)}}, func() {})
		}
		began, answered := w.now, 0
		for i := range strangers {
			ask(read.Request{Meters: []string{strconv.Itoa(900_000 + i)}, Short: true}, func() {})
		}
		for i := range time.Duration(queries) {
			w.after(i*time.Millisecond, func() { ask(read.Request{Meters: []string{wanted.Meter}, Short: true}, func() { answered++ }) })
		}
		if w.until("all are answered", func() bool { return answered == queries }); w.now-began > fillTakes+2*flow.Late {
			w.failf("the last was answered after %v, though its copy came after %v", w.now-began, fillTakes)
		}
		w.runFor(5 * time.Second)
	})
}
