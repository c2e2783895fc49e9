package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/cluster"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/route/routetest"
)

// The first range may yet come back marked. Ranges whose marks had gone by then would vouch for its settings.
func TestResentLiftsNoMarkWhileTheFirstRangeIsDown(t *testing.T) {
	for _, down := range []bool{true, false} {
		f, points := newFake(t, 5, plain), keys.Space(keys.SpacePoints)
		f.Split(points.Start)
		var lifted atomic.Bool
		f.handle(func(c call) ([][]byte, error) {
			switch {
			case c.method == protocol.MethodRoster:
				reply := &protocol.RosterReply{Node: cluster.Node{Name: f.addrs[c.node], Addr: f.addrs[c.node]}}
				if !lifted.Load() {
					reply.Losses = []protocol.Loss{{Range: 2, Span: points, Epoch: cluster.ForkEpoch(0)}}
				}
				return answer(reply)
			case c.method == protocol.MethodResent:
				lifted.Store(true)
				return answer(&protocol.Fault{})
			case down && c.method == protocol.MethodScan && routetest.Decode[protocol.ScanRequest](c.request).Selection.Span.Start.Less(points.Start):
				return answer(&protocol.ScanFrame{Fault: protocol.Fault{Code: protocol.Unavailable}})
			}
			return f.honest(c)
		})
		config := client.Config{}
		if down {
			config.Patience = 200 * time.Millisecond
		}
		if err := f.client(t, config).Resent(t.Context()); lifted.Load() == down || (err != nil) != down {
			t.Errorf("with down = %t, lifted = %t, and it gave %v", down, lifted.Load(), err)
		}
	}
}
