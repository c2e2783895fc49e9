package sim

import (
	"cmp"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// spacingBugs are in how a client keeps the pauses that nodes ask for.
var spacingBugs = []plantedBug{
	{
		name: "call for a copy during a pause", file: "caller/read/followkeeper.go", old: "if f.Now < k.OpenAt() {",
		new: "if !BUG && f.Now < k.OpenAt() {", story: "TestCopiesWaitOutTheirKeepersPauses",
	},
	{
		name: "send the plain way a query whose keepers have asked for a pause", file: "caller/read/follower.go", old: "case putOff ||",
		new: "case putOff && !BUG ||", story: "TestCopiesWaitOutTheirKeepersPauses",
	},
	{
		name: "forget a part that was put off", file: "caller/read/follower.go", old: "if !some && f.putOffUntil > 0 {",
		new: "if !BUG && !some && f.putOffUntil > 0 {", story: "TestCopiesWaitOutTheirKeepersPauses",
	},
	{
		name: "scan during a pause", file: "caller/route/spacing.go", old: "Answered(pause); pause > 0 {",
		new: "Answered(pause); pause > 0 && !BUG {", story: "TestScansWaitOutTheirKeepersPauses",
	},
}

// requireSpaced has every answer to a method ask for a pause, while points are written and read. The ledger checks each answer.
func (w *world) requireSpaced(router *caller.Caller, method protocol.Method, pause time.Duration, together int) {
	const rounds = 10
	calledAt, hasty, others := map[*machine]time.Duration{}, 0, 0
	heardAt, excused := map[*machine]time.Duration{}, map[*machine]bool{}
	w.weather.intercept = func(m *machine, x *exchange) bool {
		if deliver := x.deliver; x.method == method {
			switch heard, ok := heardAt[m]; {
			case w.now >= calledAt[m]+pause/2:
			case method == protocol.MethodFollow && (!ok || x.sent < heard) && !excused[m]:
				// A range may get a new keeper at any time. A second call may leave before its first answer asks for a pause.
				excused[m] = true
			default:
				hasty++
			}
			calledAt[m], x.deliver = w.now, func(frame []byte, _ flow.Report) {
				heardAt[m] = cmp.Or(heardAt[m], w.now)
				deliver(frame, flow.Report{Pause: pause})
			}
		} else if x.method == protocol.MethodScan {
			others++
		}
		return false
	}
	asked, answered, slowest := 0, 0, time.Duration(0)
	for round := range rounds {
		// Scans are not timed until some keeper has asked for a pause. By the third round each has been heard.
		if w.complain(w.write(w.clients[0], w.spread())); round == 2 && method == protocol.MethodScan {
			hasty = 0
		}
		for i := range together {
			asked++
			w.after(time.Duration(2*i)*time.Millisecond, func() {
				began, c := w.now, &client{w: w, router: router}
				c.query(feederRequest(1), func(err error) {
					w.complain(err)
					answered, slowest = answered+1, max(slowest, w.now-began)
				})
			})
		}
		w.until("all are answered", func() bool { return answered == asked })
	}
	if hasty > 0 || others > 0 || slowest > flow.Memory {
		w.failf("%d calls came too soon, %d queries went the plain way, and the slowest took %v", hasty, others, slowest)
	}
}

func wholeFrames(w *world) { calm(w); w.shape.store.PieceBytes, w.shape.store.ChangeBytes = 1<<16, 0 }

func TestCopiesWaitOutTheirKeepersPauses(t *testing.T) {
	tellShaped(t, wholeFrames, func(w *world) {
		w.requireSpaced(w.quietWatcher().driver.router, protocol.MethodFollow, 400*time.Millisecond, 40)
	})
}

func TestScansWaitOutTheirKeepersPauses(t *testing.T) {
	tellShaped(t, wholeFrames, func(w *world) {
		w.requireSpaced(w.newClient().router, protocol.MethodScan, 100*time.Millisecond, 3*cluster.Copies)
	})
}
