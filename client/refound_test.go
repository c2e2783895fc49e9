package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster/lineage"
	"meterline/internal/wire/protocol"
)

// No node has a log. The last has heard of a first founding, whose log was lost with the founder's disk.
func TestAFounderWaitsUntilItHasHeardOfAnEarlierFounding(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		old := lineage.Line{Branches: []lineage.Branch{{ID: 1, From: 1}}, At: 9}
		founded := lineage.Line{Branches: append(lineage.Extend(old.Branches, lineage.Branch{ID: 3, From: 1, Rewound: true}), lineage.Branch{ID: 5, From: 1}), At: 1}
		f, c := start(t, 5)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		// The news reaches the others in the third attempt. Each attempt asks every node for the lost range's route.
		var attempts, orderedIn atomic.Int64
		f.handle(func(call call) ([][]byte, error) {
			switch call.method {
			case protocol.MethodRoster:
				frames, _ := f.honest(call)
				reply := routetest.Decode[protocol.RosterReply](frames[0])
				if reply.Lineage = old.Mark(); call.node == 4 || attempts.Load() >= 2 {
					reply.Lineage = founded.Mark()
				}
				return answer(reply)
			case protocol.MethodLocate:
				if call.node == 0 {
					attempts.Add(1)
				}
			case protocol.MethodForget:
				if routetest.Decode[protocol.ForgetRequest](call.request).Refound != nil {
					orderedIn.CompareAndSwap(0, attempts.Load())
					stop()
				}
				return answer(&protocol.Fault{})
			}
			return f.honest(call)
		})
		_, err := c.ForgetNodes(ctx, client.ForgetOptions{Names: []string{"n0"}, AcceptLoss: true})
		if orderedIn.Load() != 3 {
			t.Errorf("the founding was ordered in attempt %d, and the command ended with %v", orderedIn.Load(), err)
		}
	})
}
