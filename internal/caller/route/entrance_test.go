package route_test

import (
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/wire/protocol"
)

// passing is a task that was let in at a door.
type passing struct {
	*callertest.Task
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
		w.Cluster.Move(callertest.FeederKey(3), 5, 6, 7, 8, 9)
		w.Kill(6, 7)
		for i := range time.Duration(30) {
			w.After(i*100*ms, func() { w.StartQuery(callertest.Feeders(3, 3)) })
		}
		down := w.Cluster.Route(callertest.FeederKey(2)).ID
		w.Serve = func(call *route.Call) callertest.Reply {
			if call.Method != protocol.MethodScan || routetest.Decode[protocol.ScanRequest](call.Request).Range != down {
				return w.Honest(call)
			}
			refusal := routetest.Encode(&protocol.ScanFrame{Fault: protocol.Fault{Code: protocol.Unavailable}, Last: true})
			return callertest.Reply{Frames: [][]byte{refusal}, Takes: time.Second, Report: flow.Report{Explained: time.Second, Congested: congested}}
		}
		p := &passing{Task: &callertest.Task{World: w.World}}
		query := w.Caller.Query(p, callertest.Feeders(2, 2))
		p.Read = func() bool { return !query.Next() }
		p.Begin(query)
		w.Run()
		if callertest.WantError(t, p.Op.Err(), route.ErrUnavailable); p.renewals > 0 != congested {
			t.Errorf("with congested %v, its place was renewed %d times", congested, p.renewals)
		}
	}
}
