package route_test

import (
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestADeleteGoesByAnotherSeatWhileOnlyTheClientIsCutOffFromTheLeader(t *testing.T) {
	w := warmWorld(t)
	w.paused[w.addrs[5]] = true
	deleted := false
	w.serve = func(call *route.Call) reply {
		if call.Method != protocol.MethodTicket && call.Method != protocol.MethodDelete {
			return w.honest(call)
		}
		request, result := routetest.Decode[protocol.EraseRequest](call.Request), protocol.WriteResult{Relayed: true, Ticket: 7}
		if deleted = deleted || request.Relay && request.Ticket == result.Ticket; !request.Relay {
			located := w.cluster.Handle(call.Addr, protocol.MethodLocate, routetest.Encode(&protocol.LocateRequest{Key: feederKey(2)}))
			result = protocol.WriteResult{Fault: protocol.Fault{Code: protocol.NotLeader, Routes: routetest.Decode[protocol.LocateReply](located[0]).Routes}}
		}
		return reply{frames: [][]byte{routetest.Encode(&result)}}
	}
	k := &task{world: w}
	k.begin(w.router.Erase(k, protocol.EraseRequest{Spans: feeders(2, 2).Spans, From: keys.MinTime, To: keys.MaxTime}, 3*time.Second))
	if w.run(); k.op.Err() != nil || !deleted {
		t.Errorf("deleted %v: %v", deleted, k.op.Err())
	}
}
