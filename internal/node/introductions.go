package node

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/lineage"
)

// A copy of the folders that runs elsewhere calls at the addresses that it remembers, and to a node that has
// stayed it looks just like its own cluster after a move. Only the operator knows which it is, and says so in --join.
// So a caller at an unknown address cannot hand a node a later history, nor take a seat in a range that is not running.
// All the nodes of a copy have moved, and name only each other. So none is linked until the copy has a history of its own.

// introductions are where --join, or a known peer, has shown other nodes to be, by name.
type introductions struct {
	introduced map[string]string
	// Callers have been doubted with no long pause from doubtingSince to doubtedAt.
	doubtingSince, doubtedAt time.Duration
	// astray means that the node has no seat, may have moved, and is not yet linked. It takes no routes.
	astray bool
}

// isLinked gives Envelope.Linked.
func (n *Node) isLinked() bool { return n.index.Home == n.Self.Addr }

func (n *Node) link() { n.index.Home, n.astray = n.Self.Addr, false }

// isWelcome reports whether to believe an envelope of the node's own cluster, given how its lineage was judged.
func (n *Node) isWelcome(e *Envelope, verdict lineage.Verdict) bool {
	from := e.Header.From
	ahead := verdict == lineage.Newer
	if n.history.line.At == 0 {
		// With no seat either, the node has nothing to lose, and its seed may know as little.
		ahead = e.Lineage.At != 0 && len(n.Seats.Ranges()) > 0
	}
	// A clone keeps its original's --join, so a knock is not enough once it has a history of its own.
	if g := e.Greeting; g != nil && (n.seeds.sent(g.Answer) || g.Knock != 0 && !ahead) {
		if n.introduced[from.Name] = from.Addr; e.Linked {
			n.link()
		}
	}
	takesSeat := n.peers.Displaces(from) && !n.Seats.RunsWithout(from.Name)
	// A node with no seat goes by the routes of whoever calls.
	leadsAway := len(n.Seats.Ranges()) == 0 && n.history.line.At != 0 && e.Lineage.At != 0
	if (ahead || !e.Linked && (takesSeat || leadsAway)) && !n.knows(from) {
		n.doubt(from)
		return false
	}
	if g := e.Greeting; g != nil && len(g.Met) > 0 && n.knows(from) {
		for _, node := range g.Met {
			n.introduced[node.Name] = node.Addr
		}
	}
	return true
}

func (n *Node) knows(node cluster.Node) bool {
	partners := n.Seats.Partners()
	return n.introduced[node.Name] == node.Addr || slices.Contains(n.seeds.addrs, node.Addr) ||
		slices.ContainsFunc(partners, node.Is) || n.index.Knows(node) ||
		len(partners) == 0 && n.index.HasContact(node.Addr) // it has no name, and may have passed to another machine
}

// doubt warns of a caller that stays unknown. Most are vouched for within a moment.
func (n *Node) doubt(from cluster.Node) {
	if n.doubtedAt == 0 || n.now-n.doubtedAt > 2*seekEvery {
		n.doubtingSince = n.now
	}
	if n.doubtedAt = n.now; n.now-n.doubtingSince > 2*seekEvery {
		n.warnRarely("ignoring a node at an unknown address, as it may be of another copy of this cluster; if the cluster has moved, put a new address in --join; "+lineage.Advice,
			"node", from.Name, "address", from.Addr)
	}
}

// isListedWhereItIs reports whether the node's ranges have it at its present address.
func (n *Node) isListedWhereItIs() bool {
	return !n.hasMoved() && slices.ContainsFunc(n.Seats.Ranges(), func(id cluster.RangeID) bool {
		route, _ := n.Seats.Route(id)
		_, listed := route.SeatOn(n.Self.Name)
		return listed
	})
}

// hasMoved reports whether a range has yet to record this node's address.
func (n *Node) hasMoved() bool { return len(n.formerAddresses()) > 0 }
