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

// doubt is a caller with a later history, at an unknown address. It runs, so it must not pass for a machine that is gone.
type doubt struct {
	caller cluster.Node
	// It has called with no long pause from since to calledAt.
	since, calledAt time.Duration
}

func (n *Node) doubt(caller cluster.Node) {
	n.doubts = slices.DeleteFunc(n.doubts, n.hasLapsed)
	at := slices.IndexFunc(n.doubts, func(d doubt) bool { return d.caller == caller })
	if at < 0 {
		at, n.doubts = len(n.doubts), append(n.doubts, doubt{caller: caller, since: n.now})
	}
	if n.doubts[at].calledAt = n.now; n.now-n.doubts[at].since > doubtLasts { // most are vouched for within a moment
		n.warnRarely("ignoring a node at an unknown address: "+n.explain(caller)+"; "+lineage.Advice, "node", caller.Name, "address", caller.Addr)
	}
}

func (n *Node) hasLapsed(d doubt) bool { return n.now-d.calledAt > doubtLasts }

// explain names the step that joins the two, which only the operator may take.
func (n *Node) explain(caller cluster.Node) string {
	return fmt.Sprintf("%s has gone on at a new address, %s, and is kept out as it may be a clone; if it has moved, restart %s with %[2]s in --join, and if it is a clone, stop it",
		caller.Name, caller.Addr, n.Self.Name)
}

// keptApart lists the nodes that seem silent only because they are doubted.
func (n *Node) keptApart() (apart []protocol.KeptApart) {
	for _, d := range n.doubts {
		if !n.hasLapsed(d) && !n.peers.Alive(d.caller.Name) {
			apart = append(apart, protocol.KeptApart{Name: d.caller.Name, Problem: n.explain(d.caller)})
		}
	}
	return apart
}
