package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/points/declared"
	"meterline/internal/wire/protocol"
)

// A write that is overtaken twice may take its rival's value. Under unique ids it would pass that on, where the rival left other feeders alone.
func TestALateWritePassesOnNoValueFromBeforeIDsWereUnique(t *testing.T) {
	t.Parallel()
	must(t, symptomOf(t, calm, func(w *world) error {
		j := w.newJoiners(declared.IDsPerFeeder)
		j.declare(1, declared.IDsPerFeeder)
		contended := j.point("30", 0, 0)
		j.mustWrite(contended)

		late, attempts, let, written := j.clients[1], 0, 0, false
		late.timeout, late.errandLimit = time.Minute, time.Minute
		late.detains = func(call *route.Call) bool {
			if call.Method != protocol.MethodWrite {
				return false
			}
			piece := routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0]
			if piece.BeganBy != 0 {
				attempts = 2
			} else if len(piece.Batch) > 0 {
				attempts = max(attempts, 1)
			}
			return attempts > let
		}
		j.write(late, []point{contended}, func(err error) { w.complain(err); written = true })
		w.until("the write is on its way", func() bool { return attempts == 1 })
		j.mustWrite(contended)
		let = 1
		w.until("it has been turned back", func() bool { return attempts == 2 })
		j.mustWrite(j.point("30", 0, 1))
		j.mustWrite(contended)
		j.mustWrite(j.point("20", 0, 0))
		j.book.beginRule(declared.IDsUnique)
		j.declare(2, declared.IDsUnique)
		j.book.endRule()
		let = 2
		w.until("the write has ended", func() bool { return written })
		return j.tryRead(allJoined())
	}))
}

// Only its turn had kept the abandoned write from the empty feeder, and ids per feeder have no turns. It arrives after the change, or while that is being logged.
func TestAnAbandonedWriteStaysOutOnceIDsArePerFeeder(t *testing.T) {
	for _, amid := range []bool{false, true} {
		must(t, symptomOf(t, calm, func(w *world) error {
			j := w.newJoiners(declared.IDsUndeclared)
			unnamed, sender := j.point("", 0, 0), j.clients[1]
			w.complain(w.await(func(then func(error)) { j.write(sender, []point{j.point("", 0, 1)}, then) }))
			var late *exchange
			sender.carry = func(_ string, x *exchange) { late = x }
			if w.await(func(then func(error)) { j.write(sender, []point{unnamed}, then) }) == nil {
				w.failf("the write was not given up")
			}
			j.mustWrite(j.point("20", 0, 0))
			j.mustWrite(unnamed)

			r := w.settled(pointsRange)
			j.book.beginRule(declared.IDsPerFeeder)
			if amid {
				w.shape.leastSync = 100 * time.Millisecond
				w.weather.intercept = func(m *machine, x *exchange) bool {
					if m == r.leader && tellsRuleTo(x, r.ID) {
						w.weather.intercept = nil
						w.after(20*time.Millisecond, func() { w.deliverLate(late) })
					}
					return false
				}
			}
			j.declare(1, declared.IDsPerFeeder)
			if j.book.endRule(); w.weather.intercept != nil || !amid && !w.deliverLate(late) {
				w.failf("the call has not arrived")
			}
			w.runFor(time.Second)
			return j.tryRead(allJoined())
		}))
	}
}

func tellsRuleTo(x *exchange, id cluster.RangeID) bool {
	if x.method != protocol.MethodJoin {
		return false
	}
	request := routetest.Decode[protocol.EraseRequest](x.request)
	return request.Rule != nil && request.Range == id
}
