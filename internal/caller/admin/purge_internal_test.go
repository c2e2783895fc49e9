package admin

import (
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// Each range has the address at which a node left it, and the node may have moved between two.
func TestPurgeAsksAReplacedNodeAtEachOfItsAddresses(t *testing.T) {
	listed := NodeStatus{Node: Node{Name: "a", Addr: "a:1"}}
	reply := &protocol.PurgeReply{Replaced: []cluster.Node{
		{Name: "b", Addr: "old:1"}, {Name: "b", Addr: "new:1"}, {Name: "c", Addr: "old:1"}, {Name: "a", Addr: "a:2"}, {Name: "d", Addr: "a:1"},
	}}
	var asked []string
	for _, node := range replacedNodes([]NodeStatus{listed}, map[Node]*protocol.PurgeReply{listed.Node: reply}) {
		asked = append(asked, node.Name+" at "+node.Addr)
	}
	if !slices.Equal(asked, []string{"b at old:1", "b at new:1", "c at old:1", "d at a:1"}) {
		t.Errorf("it asks for %q", asked)
	}
}
