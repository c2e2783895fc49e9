package node

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/wire/protocol"
)

const doubtLasts = protocol.KeptApartLasts

// doubt is a caller that is not welcome. It runs, so it must not pass for a machine that is gone.
type doubt struct {
	caller        cluster.Node
	callerAstray  bool
	callerIsAhead bool
	// It has called with no long pause from since to calledAt.
	since, calledAt, answeredAt time.Duration
}

func (n *Node) doubt(e *Envelope, ahead bool) {
	from := e.Header.From
	n.doubts = slices.DeleteFunc(n.doubts, n.hasLapsed)
	at := slices.IndexFunc(n.doubts, func(d doubt) bool { return d.caller == from })
	if at < 0 {
		at, n.doubts = len(n.doubts), append(n.doubts, doubt{caller: from, since: n.now})
	}
	d := &n.doubts[at]
	d.callerAstray, d.callerIsAhead, d.calledAt = e.Standing == Astray, ahead, n.now
	if d.callerAstray && n.standing == Linked && n.now-d.answeredAt > seekEvery/2 {
		// The caller will not believe this envelope either, but learns that this node runs.
		d.answeredAt = n.now
		n.history.herald.Tell(n.now)
		n.post.parcelFor(cluster.Node{Addr: from.Addr}, false)
	}
	if n.now-d.since > doubtLasts { // most are vouched for within a moment
		n.warnRarely("ignoring a node at an unknown address: "+n.explain(*d)+"; "+lineage.Advice, "node", from.Name, "address", from.Addr)
	}
}

func (n *Node) hasLapsed(d doubt) bool { return n.now-d.calledAt > doubtLasts }

// explain names the step that links the two, which only the operator may take.
func (n *Node) explain(d doubt) string {
	moved, restart, seed := d.caller, d.caller, n.Self
	if n.isAstray() || d.callerIsAhead {
		restart, seed = n.Self, d.caller
	}
	if n.isAstray() && !d.callerAstray {
		moved = n.Self
	}
	return fmt.Sprintf("%s runs at a new address, %s, and is kept out as it may be a copy; if it has moved, restart %s with %s in --join, and if it is a copy, stop it",
		moved.Name, moved.Addr, restart.Name, seed.Addr)
}

// keptApart lists the nodes that seem silent only because they are doubted.
func (n *Node) keptApart() (apart []protocol.KeptApart) {
	for _, d := range n.doubts {
		if !n.hasLapsed(d) && !n.peers.Alive(d.caller.Name) {
			apart = append(apart, protocol.KeptApart{Name: d.caller.Name, Problem: n.explain(d)})
		}
	}
	return apart
}
