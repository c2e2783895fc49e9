package admin

import (
	"strconv"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// A write may be on only the forgotten machines and those that have restarted, which may have been rolled back.
func TestForgetAsksUnlessThreeDisksAreSurelyCurrent(t *testing.T) {
	ranges := []cluster.RangeID{2}
	for _, each := range []struct {
		left, restarted int
		asks            bool
	}{{2, 2, false}, {3, 0, false}, {3, 1, true}, {3, 3, true}, {4, 0, false}, {4, 1, false}, {4, 2, true}, {4, 4, true}} {
		nodes := roster{}
		for i := range each.left {
			name, reply := strconv.Itoa(i), &protocol.RosterReply{Extents: []protocol.Extent{{Range: 2}}}
			reply.Node.Name, reply.Disk.Partners, nodes[name] = name, 4, reply
			if i < each.restarted {
				_ = reply.Disk.Logs.Set(format.V5{}, protocol.Logs{Trusted: ranges}) // which that version allows
			}
		}
		if err := nodes.requireVouched(ranges); (err != nil) != each.asks {
			t.Errorf("%+v gives %v", each, err)
		}
	}
}
