package write_test

import (
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestADeleteGoesByAnotherSeatWhileOnlyTheClientIsCutOffFromTheLeader(t *testing.T) {
	w := warmWorld(t)
	w.Paused[w.Addrs[5]] = true
	deleted := false
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method != protocol.MethodTicket && call.Method != protocol.MethodDelete {
			return w.Honest(call)
		}
		request, result := routetest.Decode[protocol.EraseRequest](call.Request), protocol.WriteResult{Relayed: true, Ticket: 7}
		if deleted = deleted || request.Relay && request.Ticket == result.Ticket; !request.Relay {
			located := w.Cluster.Handle(call.Addr, protocol.MethodLocate, routetest.Encode(&protocol.LocateRequest{Key: callertest.FeederKey(2)}))
			result = protocol.WriteResult{Fault: protocol.Fault{Code: protocol.NotLeader, Routes: routetest.Decode[protocol.LocateReply](located[0]).Routes}}
		}
		return callertest.Reply{Frames: [][]byte{routetest.Encode(&result)}}
	}
	k := &callertest.Task{World: w.World}
	k.Begin(w.Caller.Erase(k, protocol.EraseRequest{Spans: callertest.Feeders(2, 2).Spans, From: keys.MinTime, To: keys.MaxTime}, 3*time.Second))
	if w.Run(); k.Op.Err() != nil || !deleted {
		t.Errorf("deleted %v: %v", deleted, k.Op.Err())
	}
}
