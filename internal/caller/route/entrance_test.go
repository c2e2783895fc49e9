package route_test

import (
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/wire/protocol"
)

// passing is a task that was let in at a door.
type passing struct {
	*task
	renewals int
}

func (p *passing) Pass() flow.Pass     { return p }
func (p *passing) Renew()              { p.renewals++ }
func (*passing) Age() time.Duration    { return 0 }
func (*passing) Delayed(time.Duration) {}
func (*passing) StandAside()           {}
func (*passing) InTheWay() bool        { return false }

// A keeper with no majority holds a scan for a second before it gives up.
func TestASlowRefusalIsNoSignOfLoad(t *testing.T) {
	for _, congested := range []bool{false, true} {
		w := warmWorld(t)
		// Its nodes also serve a sound range, so they are not silent.
		w.cluster.Move(feederKey(3), 5, 6, 7, 8, 9)
		w.kill(6, 7)
		for i := range time.Duration(30) {
			w.after(i*100*ms, func() { w.startQuery(feeders(3, 3)) })
		}
		down := w.cluster.Route(feederKey(2)).ID
		w.serve = func(call *route.Call) reply {
			if call.Method != protocol.MethodScan || routetest.Decode[protocol.ScanRequest](call.Request).Range != down {
				return w.honest(call)
			}
			refusal := routetest.Encode(&protocol.ScanFrame{Fault: protocol.Fault{Code: protocol.Unavailable}, Last: true})
			return reply{frames: [][]byte{refusal}, takes: time.Second, report: flow.Report{Explained: time.Second, Congested: congested}}
		}
		p := &passing{task: &task{world: w}}
		query := w.router.Query(p, feeders(2, 2))
		p.read = func() bool { return !query.Next() }
		p.begin(query)
		w.run()
		if wantError(t, p.op.Err(), route.ErrUnavailable); p.renewals > 0 != congested {
			t.Errorf("with congested %v, its place was renewed %d times", congested, p.renewals)
		}
	}
}
