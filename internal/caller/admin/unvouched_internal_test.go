package admin

import (
	"errors"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
	"meterline/internal/wire/protocol"
)

// A write may be on only the forgotten machine and two of these, which may have been rolled back.
func TestKnownBugForgetTrustsFourUnvouchedDisks(t *testing.T) {
	nodes, ranges := roster{}, []cluster.RangeID{2}
	restart := func(names ...string) {
		for _, name := range names {
			reply := &protocol.RosterReply{Extents: []protocol.Extent{{Range: 2}}}
			reply.Node.Name, reply.Disk.Partners, nodes[name] = name, 4, reply
			_ = reply.Disk.Logs.Set(format.V5{}, protocol.Logs{Trusted: ranges}) // which that version allows
		}
	}
	if restart("a", "b", "c"); nodes.requireVouched(ranges) == nil {
		t.Fatal("three such disks are trusted")
	}
	var symptom error
	if restart("d"); nodes.requireVouched(ranges) == nil {
		symptom = errors.New("nothing is asked")
	}
	knownbug.Shows(t, symptom)
}
