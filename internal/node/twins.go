package node

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/tree"
)

// CopyError says that the node is running elsewhere, so this folder is a copy, or has a name that is in use.
type CopyError struct{ Original cluster.Node }

func (e CopyError) Error() string {
	return fmt.Sprintf("node %q of this cluster is already running at %s; to move it, stop it there first; to add a machine, give that a --name of its own and an empty folder; %s", e.Original.Name, e.Original.Addr, lineage.Advice)
}

// ErrDisplaced says that a peer has taken a second process, now gone, for the node's restart. The node must start again.
var ErrDisplaced = errors.New("a second process had this node's name while it was paused or cut off")

// Refusal returns a CopyError, ErrDisplaced or format.ErrNewer once a peer has shown that the node must stop.
func (n *Node) Refusal() error { return n.refusal }

// dismissTwins tells each second process under a partner's name where the first is.
func (n *Node) dismissTwins() {
	for _, twin := range n.peers.Twins() {
		n.greet(cluster.Node{Addr: twin.Addr}, Greeting{Original: &twin.Of})
		if n.now >= n.twinsAt {
			n.twinsAt = n.now + warnEvery
			n.logger.Error("two processes have one name; stop the one that should not, before the other restarts",
				"name", twin.Of.Name, "serving", twin.Of.Addr, "ignored", twin.Addr)
		}
	}
}

// meetNamesake stops a process with an empty folder whose --join leads to the node that has its name.
func (n *Node) meetNamesake(e *Envelope) {
	switch g := e.Greeting; {
	case g == nil:
	case e.Cluster == "" && g.Knock != 0 && n.Ready():
		n.greet(cluster.Node{Addr: e.Header.From.Addr}, Greeting{Answer: g.Knock, Original: new(n.Self)})
	case g.Seniority != 0 && e.Cluster == n.settings.ID:
		if g.Seniority > n.seniority() {
			n.refusal = CopyError{e.Header.From}
		} else if g.Asking {
			n.greetNamesake(e.Header.From.Addr, false)
		}
	case g.Original != nil && n.seeds.sent(g.Answer) && n.mayBelongTo(e.Cluster):
		n.noteOriginal(*g.Original)
	}
}

// No partner watches a node with no seat, so its peers may each take another process for the first. The two settle it between them.
func (n *Node) greetNamesake(addr string, asking bool) {
	n.greet(cluster.Node{Addr: addr}, Greeting{Original: new(n.Self), Seniority: n.seniority(), Asking: asking})
}

// seniority is how long a node with no seat has run. It only grows, so no two can each hear that the other has more.
func (n *Node) seniority() time.Duration {
	if len(n.Seats.Ranges()) > 0 {
		return math.MaxInt64
	}
	return n.now - n.startedAt + 1
}

// seekNamesake looks among the light machines that the tree tells of, which always include one with no seat.
func (n *Node) seekNamesake(reply *tree.Reply) {
	if reply == nil || len(n.Seats.Ranges()) > 0 {
		return
	}
	for _, sighting := range reply.Light {
		if other := sighting.Machine.Node; other.Name == n.Self.Name && other.Addr != n.Self.Addr {
			n.greetNamesake(other.Addr, true)
		}
	}
}

// hearOfOriginal takes the word of a peer in the node's own cluster.
func (n *Node) hearOfOriginal(original cluster.Node) {
	if n.settings.ID == "" || len(n.Seats.Ranges()) > 0 {
		n.noteOriginal(original)
	} else if original.Name == n.Self.Name && original.Addr != n.Self.Addr {
		n.greetNamesake(original.Addr, true)
	}
}

// noteOriginal takes a peer's word that another process has this node's name. One that has come to serve a range stays, while any partner deals with it.
func (n *Node) noteOriginal(original cluster.Node) {
	serves := slices.ContainsFunc(n.Seats.Ranges(), func(id cluster.RangeID) bool {
		held, _ := n.Seats.Held(id)
		return !held.Recovering
	})
	if original.Name == n.Self.Name && original.Addr != n.Self.Addr && (!serves || len(n.peers.Partners()) == 0) {
		n.refusal = CopyError{original}
	}
}

// Placement is what a folder says of where its node belongs.
type Placement struct {
	Name, Cluster string
	// Former are the node's earlier addresses, and Partners those of the others in its ranges.
	Former, Partners []string
}

// Placement returns the node's.
func (n *Node) Placement() Placement {
	p := Placement{Name: n.Self.Name, Cluster: n.settings.ID, Former: n.formerAddresses()}
	if len(n.Seats.Ranges()) == 0 && n.index.Home != "" && n.relocated {
		p.Former = append(p.Former, n.index.Home)
	}
	for _, partner := range n.Seats.Partners() {
		if partner.Name != n.Self.Name && !slices.Contains(p.Partners, partner.Addr) {
			p.Partners = append(p.Partners, partner.Addr)
		}
	}
	return p
}

// formerAddresses returns the addresses, other than its present one, that this node's ranges have for it.
func (n *Node) formerAddresses() (addrs []string) {
	for _, id := range n.Seats.Ranges() {
		route, _ := n.Seats.Route(id)
		if own, ok := route.SeatOn(n.Self.Name); ok && own.Node.Addr != n.Self.Addr && !slices.Contains(addrs, own.Node.Addr) {
			addrs = append(addrs, own.Node.Addr)
		}
	}
	return addrs
}
