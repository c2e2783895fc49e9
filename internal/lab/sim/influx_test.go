package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// influx has a gatherer whose directory takes so long over the many new meters of each write that begin starts.
func (p paths) influx(t *testing.T, story func(w *world, begin func(delay time.Duration))) {
	t.Helper()
	p.tell(t, calm, func(w *world) {
		w.beginGathering()
		w.complain(w.write(w.newClient(), append(w.spread(), w.readingOf("1", "first")...)))
		var delay time.Duration
		delayed := map[*exchange]bool{}
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if delayed[x] || !listsMany(x) {
				return false
			}
			delayed[x] = true
			w.after(delay, func() { w.call(to.self.Addr, x) })
			return true
		}
		story(w, func(next time.Duration) {
			delay = next
			points := make([]point, 300)
			for i, p := 0, w.readingOf("1", "")[0]; i < len(points); i++ {
				p.Meter = fmt.Sprint("new", w.now, i)
				points[i] = p
			}
			w.newClient().write(points, func(error) {})
			w.runFor(500 * time.Millisecond)
		})
	})
}

func listsMany(x *exchange) bool {
	return x.method == protocol.MethodWrite && slices.ContainsFunc(routetest.Decode[protocol.WriteRequest](x.request).Pieces, func(piece protocol.WritePiece) bool {
		return len(piece.Batch) > 100 && batch.Batch(piece.Batch).Within(keys.Space(keys.SpaceDirectory))
	})
}

func TestAWriteThatAnInfluxKeptWaitingDoesNotBeginLate(t *testing.T) {
	byTickets.influx(t, func(w *world, begin func(time.Duration)) {
		begin(600 * time.Millisecond)
		w.runFor(500 * time.Millisecond)
		begin(2500 * time.Millisecond)
		if err := w.write(w.newClient(), w.spread()); !errors.Is(err, route.ErrRefused) {
			w.failf("the later write ends with %v", err)
		}
		w.complain(w.write(w.newClient(), w.spread()))
	})
}

func TestNewMetersThatWaitForASilentDirectoryAreNoInflux(t *testing.T) {
	bothPaths.influx(t, func(w *world, begin func(time.Duration)) {
		w.runFor(2 * time.Second)
		for range 4 {
			begin(time.Hour)
			w.complain(w.write(w.newClient(), w.spread()))
		}
	})
}

var influxBugs = []plantedBug{
	{
		name: "let every write begin in an influx", file: "caller/gather/tickets/wave.go", old: "influx ||",
		new: "!BUG && influx ||", story: "TestAWriteThatAnInfluxKeptWaitingDoesNotBeginLate",
	},
	{
		name: "begin late in an influx", file: "caller/gather/tickets/influx.go", old: "return s.metInflux",
		new: "return !BUG && s.metInflux", story: "TestAWriteThatAnInfluxKeptWaitingDoesNotBeginLate",
	},
}
