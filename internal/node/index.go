package node

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/replica"
	"meterline/internal/node/tree"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// index keeps the tree told of this machine's seats.
type index struct {
	*tree.Tree
	node    *Node
	changed []cluster.RangeID
	unseen  []unseenKeys
}

func (x *index) Changed(id cluster.RangeID) {
	if !slices.Contains(x.changed, id) {
		x.changed = append(x.changed, id)
	}
	x.node.partnersStale = true
}

func (x *index) Released(id cluster.RangeID, successor cluster.Route) {
	x.Release(id, successor)
	x.node.partnersStale = true
}

func (x *index) Find(key keys.Key) { x.Tree.Find(x.node.now, key) }

func (x *index) Spares() []cluster.Node {
	var nodes []cluster.Node
	around := x.node.surroundings()
	for _, m := range slices.Concat(around.Partners, around.Strangers) {
		if m.TakesMore() {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

func (x *index) Lineage() lineage.Line { return x.node.Lineage() }

func (x *index) KeptApart() []protocol.KeptApart {
	return append(x.node.keptApart(), x.node.outdated()...)
}

func (x *index) publish() {
	for _, id := range x.changed {
		if held, ok := x.node.Seats.Held(id); ok {
			x.hold(&held)
		}
	}
	x.changed = x.changed[:0]
}

func (x *index) hold(held *replica.Held) {
	x.Hold(tree.Local{Route: held.Route, Leading: held.Leading, Stats: held.Stats})
}

// Locate is one hop of a client's search.
func (n *Node) Locate(request *protocol.LocateRequest) protocol.LocateReply {
	if n.isCopy() || n.awaitsExposure() || n.copiedAt != "" {
		return protocol.LocateReply{}
	}
	n.index.publish()
	reply := n.index.Locate(request.Key)
	reply.Between = n.index.Between(request.Key, request.Until)
	if request.Plan {
		reply.Plan = n.index.GatherPlan()
		_ = reply.Plan.Era.Set(n, protocol.EraStamp(n.Seats.NewestEra())) // version 6 has none
		if youth := n.index.Youth(); youth != (protocol.Youth{}) && !n.balancer.Paused() {
			format.Put(&reply.Plan.Youth, youth)
		}
	}
	return reply
}

// GatherersAmong returns those of some addresses to which this node may carry requests.
func (n *Node) GatherersAmong(addrs []string) []string {
	n.index.publish()
	return n.index.GatherersAmong(addrs)
}

// Ready reports whether the node can route requests.
func (n *Node) Ready() bool {
	return n.settings.ID != "" && !n.isCopy() && !n.awaitsExposure() && n.index.Ready()
}

// Hints returns what the tree wants stored for the next start.
func (n *Node) Hints() []byte { return n.index.Hints() }

// Settings returns those of the node's cluster. They are empty until it has one.
func (n *Node) Settings() cluster.Settings { return n.settings }

// Status returns the cluster's health as this node has last heard it.
func (n *Node) Status() protocol.StatusReply {
	status, ok := n.index.Status()
	status.Cluster, status.BalancePaused = n.settings.ID, n.balancer.Paused()
	status.Version = int(n.Version())
	if n.now < n.startedAt+statusLag {
		status.RangesUnderReplicated = max(status.RangesUnderReplicated, min(n.Seats.Recovering(), status.Ranges))
		status.OnlyChecking = status.OnlyChecking && status.RangesUnderReplicated == 0
	}
	reply := protocol.StatusReply{Status: status}
	if n.settings.ID == "" {
		reply.Fault = n.fault(protocol.Unavailable, n.Unjoined())
	} else if n.alone || !ok && n.isCopy() {
		reply.Fault = n.fault(protocol.Unavailable, n.CopyProblem())
	} else if !ok {
		reply.Fault = n.fault(protocol.Unavailable, "has yet to hear from the rest of the cluster")
	}
	return reply
}

func (n *Node) fault(code protocol.Code, message string) protocol.Fault {
	return protocol.Fault{Code: code, Message: "node " + n.Self.Name + " " + message}
}
