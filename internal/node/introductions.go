package node

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/tree"
)

// A folder at a new address may have been moved or copied. Only the operator knows which, and says so in --join.
// So a node whose folder cannot show that it has stayed is astray, and deals only with those that --join leads to or from, in any number of steps.
// It is linked once those include a node that is linked, or have run the root range, which gives them a history of their own.
// No node takes a later history from an address that it does not know.

// Standing says whether a node is known to be of the cluster that its folder remembers.
type Standing uint8

const (
	// Unproven has no sign of a move, nor of a link, as with an empty folder.
	Unproven Standing = iota
	// Astray has moved, or has heard only from such nodes. The addresses that it remembers may be its
	// original's, so it does not trust them, and gives them to no client.
	Astray
	// Linked has not moved since it ran, or --join leads from it to a node that is linked, or its cluster has run since.
	Linked
)

const astrayProblem = "may have moved, and waits for --join to lead to its cluster; start the others, or name a node there that has stayed or rejoined"

// introductions are where --join, or a known peer, has shown other nodes to be, by name.
type introductions struct {
	introduced map[string]string
	// sought are names that callers have asked for since the last knock, which passes them on.
	sought   []string
	doubts   []doubt
	standing Standing
	// mayHaveStayed means that the node is Astray only because its folder records no address, so a copy may be calling at it.
	// None calls at a separated one.
	mayHaveStayed bool
}

func (n *Node) isAstray() bool { return n.standing == Astray }

func (n *Node) link() { n.index.Home, n.standing = n.Self.Addr, Linked }

// judgeStanding is for a node that has just read its folder.
func (n *Node) judgeStanding(hinted bool) {
	switch home := n.index.Home; {
	case home == n.Self.Addr || n.isListedWhereItIs():
		n.link()
	case home != "" || n.hasMoved():
		n.standing = Astray
	case hinted && len(n.Seats.Ranges()) == 0:
		n.standing, n.mayHaveStayed = Astray, !n.Seats.Separated
	}
}

// isWelcome reports whether to believe an envelope of the node's own cluster, given how its lineage was judged.
func (n *Node) isWelcome(e *Envelope, verdict lineage.Verdict) bool {
	from := e.Header.From
	ahead := verdict == lineage.Newer
	if n.history.line.At == 0 {
		// With no seat either, the node has nothing to lose, and its seed may know as little.
		ahead = e.Lineage.At != 0 && len(n.Seats.Ranges()) > 0
	}
	// A clone keeps its original's --join, so a knock is not enough once it has a history of its own. A node that is astray may get no other.
	if g := e.Greeting; g != nil && (n.seeds.sent(g.Answer) || g.Knock != 0 && (!ahead || n.isAstray())) {
		if n.introduced[from.Name] = from.Addr; e.Standing == Linked {
			n.seeds.noteLinked(g.Answer)
		}
	}
	// Only --join can have led one node that has moved to another.
	apart := n.isAstray() != (e.Standing == Astray) || n.isAstray() && n.mayHaveStayed
	// Separate removes the lineage, without which a copy that has run would not seem ahead.
	blind := n.history.line.At == 0 && n.Seats.Separated && !n.isAstray()
	if (ahead || apart || blind) && !n.knows(from) {
		n.doubt(e, ahead)
		n.noteTwinIn(e)
		return false
	}
	if g := e.Greeting; g != nil && len(g.Met) > 0 && n.knows(from) {
		for _, node := range g.Met {
			n.introduced[node.Name] = node.Addr
		}
	}
	return true
}

// linkBy is for a welcome envelope, once its lineage has been followed.
func (n *Node) linkBy(e *Envelope) {
	if n.standing == Linked || !n.isIntroduced(e.Header.From) {
		return
	}
	if !n.index.Ready() {
		n.index.AddContact(e.Header.From.Addr) // its seeds may know no range either
	}
	// With the lineage from before a copy's branch, the node would take the original for its future.
	line := n.history.line
	if e.Standing == Linked && (e.Lineage.Head == line.Head() || line.At != 0 && line.Judge(e.Lineage) == lineage.Kin) {
		n.link()
	}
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
	return n.isIntroduced(node) || !n.isAstray() && n.remembers(node)
}

func (n *Node) remembers(node cluster.Node) bool {
	partners := n.Seats.Partners()
	return slices.ContainsFunc(partners, node.Is) || n.index.Knows(node) ||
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
