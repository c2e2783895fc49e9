package node

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/tree"
)

// Nodes that have changed address find each other through --join, in any number of steps, and through the addresses that they remember.
// A clone of a whole disk has its original's stamps, and once it has run it looks like that one's future.
// So no node takes a later history from an address that it does not know.

// introductions are where --join, or a known peer, has shown other nodes to be, by name.
type introductions struct {
	introduced map[string]string
	// sought are names that callers have asked for since the last knock, which passes them on.
	sought []string
	doubts []doubt
	// relocated means that the node has yet to hear of the root range running since it changed address. The others may have changed theirs too.
	relocated bool
}

// noteAddress is for a node that has just read its folder. One that has run, and records no address, may have had any.
func (n *Node) noteAddress() {
	hasRun := n.index.Ready() || n.hasMoved() || n.alone
	if n.relocated = hasRun && n.index.Home != n.Self.Addr && !n.isListedWhereItIs(); !n.relocated {
		n.settle()
	}
}

func (n *Node) settle() { n.index.Home, n.relocated = n.Self.Addr, false }

// isWelcome reports whether to believe an envelope of the node's own cluster, given how its lineage was judged.
func (n *Node) isWelcome(e *Envelope, verdict lineage.Verdict) bool {
	from := e.Header.From
	ahead := verdict == lineage.Newer
	if n.history.line.At == 0 {
		// With no seat either, the node has nothing to lose, and its seed may know as little.
		ahead = e.Lineage.At != 0 && len(n.Seats.Ranges()) > 0
	}
	// A clone keeps its original's --join, so a knock is not enough once it has a history of its own. A node at a new address may get no other.
	if g := e.Greeting; g != nil && (n.seeds.sent(g.Answer) || g.Knock != 0 && (!ahead || n.relocated)) {
		if n.introduced[from.Name] = from.Addr; e.Rooted {
			n.seeds.noteRooted(g.Answer)
		}
	}
	if ahead && !n.knows(from) {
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

// suggestRelays takes the addresses in a reply of the tree. Envelopes go by name, so they would otherwise keep to those of routes from before a move.
func (n *Node) suggestRelays(reply *tree.Reply) {
	if reply == nil {
		return
	}
	for _, relay := range reply.Path {
		n.peers.Suggest(relay.Node)
	}
	if reply.Instead != nil {
		n.peers.Suggest(*reply.Instead)
	}
}

func (n *Node) isIntroduced(node cluster.Node) bool {
	return n.introduced[node.Name] == node.Addr || slices.Contains(n.seeds.addrs, node.Addr)
}

func (n *Node) knows(node cluster.Node) bool {
	partners := n.Seats.Partners()
	return n.isIntroduced(node) || slices.ContainsFunc(partners, node.Is) || n.index.Knows(node) ||
		len(partners) == 0 && n.index.HasContact(node.Addr) // it has no name, and may have passed to another machine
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
