package node

import "time"

const (
	// cutOffAfter is how long partners must be silent, so that one election does not flap a load balancer.
	cutOffAfter = 2 * time.Second
	// sidelinedAfter is shorter, since that only sends some calls by other nodes.
	sidelinedAfter = time.Second
	// A node with no seat has no partners, but the tree answers it at least once a second.
	spareCutOffAfter = 6 * time.Second
)

// CutOff reports whether the node hears too few of its peers to serve, so that callers should go to another.
func (n *Node) CutOff() bool { return n.cutOff }

// IsSidelined reports whether the node is CutOff, or hears so few partners that it could not pass on others' calls. Its own ranges may still have their majorities.
func (n *Node) IsSidelined() bool { return n.sidelined }

func (n *Node) noteCutOff() {
	was := n.cutOff
	if n.cutOff = n.Ready() && n.hearsTooFew(); n.cutOff && !was {
		n.logger.Warn("this node is cut off from its peers, and fails /health")
	} else if was && !n.cutOff {
		n.logger.Info("this node hears its peers again")
	}
	partners, silent := n.peers.CountSilent(sidelinedAfter)
	n.sidelined = n.cutOff || silent > 0 && 3*silent >= 2*partners // a lost zone may have half of them
}

func (n *Node) hearsTooFew() bool {
	ranges, silent := n.Seats.CountSilent(cutOffAfter)
	if ranges == 0 {
		return n.peers.Unanswered() > spareCutOffAfter
	}
	return 2*silent > ranges
}
