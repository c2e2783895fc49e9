package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"meterline/internal/wire/protocol"
)

// NodeState says whether a node is doing its work.
type NodeState string

// The states.
const (
	NodeUp NodeState = "up"
	// NodeJoining answers, but cannot route requests yet.
	NodeJoining NodeState = "joining"
	NodeLeaving NodeState = "leaving"
	// NodeFull has too little disk space to take writes.
	NodeFull NodeState = "full"
	// NodeOutdated has a program that is too old for the cluster's version, and so has exited.
	NodeOutdated NodeState = "outdated"
	// NodeSilent is known to other nodes, and did not answer this client.
	NodeSilent NodeState = "silent"
)

// NodeStatus is one node's account of itself. A silent or outdated node has no figures.
type NodeStatus struct {
	Node
	State   NodeState `json:"state"`
	Version string    `json:"version"`
	// Speaks is the latest version of the cluster that its program can run at, or zero if that is not known.
	Speaks int `json:"speaks"`
	Seats  int `json:"seats"`
	// StoredBytes is the size of the points it keeps. The other two are those of its file system.
	StoredBytes int64 `json:"stored_bytes"`
	FreeBytes   int64 `json:"disk_free_bytes"`
	TotalBytes  int64 `json:"disk_total_bytes"`
	// Unsound says why its disk cannot be counted on yet. It is empty once it can.
	Unsound string `json:"unsound"`
}

// Nodes lists every node by name. It makes a call to each, and needs no range to be
// available. A node that is switched off is listed for as long as it has a seat.
func (c *Client) Nodes(ctx context.Context) ([]NodeStatus, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	replies, err := c.roster(ctx, protocol.RosterRequest{Silent: true})
	if err != nil {
		return nil, err
	}
	return replies.statuses(), nil
}

func (r roster) statuses() []NodeStatus {
	nodes := map[string]NodeStatus{}
	for _, reply := range r {
		named := reply.Heard
		for _, seat := range reply.Seats {
			if seat.Seat != 0 {
				named = append(named, seat.Node)
			}
		}
		for _, node := range named {
			nodes[node.Name] = NodeStatus{Node: Node(node), State: NodeSilent, Unsound: "it does not answer"}
		}
	}
	for _, reply := range r {
		nodes[reply.Node.Name] = statusOf(reply)
	}
	reached, _ := r.versions()
	for name, program := range r.programs() {
		status := nodes[name]
		status.Name, status.Addr, status.Speaks = name, program.Addr, int(program.Latest)
		if program.Latest < reached {
			status = NodeStatus{Node: status.Node, State: NodeOutdated, Speaks: status.Speaks, Unsound: "its program is too old for the cluster"}
		} else if status.State == "" {
			continue // it only calls, and has no seat
		}
		nodes[name] = status
	}
	return slices.SortedFunc(maps.Values(nodes), func(a, b NodeStatus) int { return cmp.Compare(a.Name, b.Name) })
}

func statusOf(reply *protocol.RosterReply) NodeStatus {
	own := reply.Condition
	status := NodeStatus{
		Node: Node(reply.Node), State: NodeUp, Version: own.Version, Seats: own.Seats,
		StoredBytes: own.Stored, FreeBytes: own.Free, TotalBytes: own.Total, Unsound: own.Unsound,
	}
	switch {
	case own.Leaving:
		status.State = NodeLeaving
	case own.Full:
		status.State = NodeFull
	case !own.Ready:
		status.State = NodeJoining
	}
	return status
}
