package node

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/replica"
	"meterline/internal/wire/protocol"
)

// A device that was rolled back or cloned has its original's stamps, so only others can tell. Every envelope shows its
// sender's odometer, and partners store the highest reading. They deal with no new start that shows less, and tell it so.
//
// Such a disk counts as lost until it has caught up. But at a new address it may be a clone that was never meant to
// meet the cluster, so there it does as a copied folder does: it serves nobody, unless its --join leads to the cluster.

const (
	storeSightingsEvery = 500 * time.Millisecond
	// exposedWithin is how long a node at a new address keeps clients waiting for its partners' word, unless a seat is cleared first.
	exposedWithin = 2 * time.Second
)

type sightings struct {
	// seen is the highest reading of each partner, by name.
	seen             map[string]uint64
	unstored         bool
	storeSightingsAt time.Duration

	// untried means that the node has a new address, at which no seat of it has been cleared.
	untried     bool
	firstTickAt time.Duration
	// exposure is set while the node keeps to itself as a possible clone.
	exposure *exposure
	// led means that --join has since led to the cluster.
	led bool
}

// exposure is a partner's word that the node had a higher reading.
type exposure struct {
	by   cluster.Node
	seen uint64
}

// loadSightings leaves out those of the cluster that the folder was separated from, whose folders may be of different moments.
func (n *Node) loadSightings() {
	n.seen = map[string]uint64{}
	var stored storedSightings
	if _, err := stored.UnmarshalMsg(n.Log.Group(replica.MachineGroup).Snapshot()); err == nil && stored.Cluster == n.settings.ID {
		for _, each := range stored.Seen {
			n.seen[each.Name] = each.Odometer
		}
	}
}

func (n *Node) listSightings() (list []protocol.Sighting) {
	for _, name := range slices.Sorted(maps.Keys(n.seen)) {
		list = append(list, protocol.Sighting{Name: name, Odometer: n.seen[name]})
	}
	return list
}

func (n *Node) tickSightings() {
	if n.firstTickAt == 0 {
		n.firstTickAt = n.now
	}
	n.untried = n.untried && n.Seats.Untried()
	if e := n.exposure; e != nil && (!n.alone || n.isIntroduced(e.by)) {
		n.exposure, n.alone = nil, false
		n.exposed(*e)
	}
	if !n.unstored || n.now < n.storeSightingsAt || n.full {
		return
	}
	n.unstored, n.storeSightingsAt = false, n.now+storeSightingsEvery
	maps.DeleteFunc(n.seen, func(name string, _ uint64) bool { return !n.peers.Watched(name) })
	data, _ := (&storedSightings{Cluster: n.settings.ID, Seen: n.listSightings()}).MarshalMsg(nil) // cannot fail: all fields are plain
	n.Log.Group(replica.MachineGroup).Trim(cluster.Position{}, data)
}

// sight takes the header of a node's current start.
func (n *Node) sight(e *Envelope) {
	if name := e.Header.From.Name; e.Odometer > n.seen[name] && n.peers.Watched(name) {
		n.seen[name], n.unstored = e.Odometer, true
	}
}

// compareOdometers reports whether to go on with an envelope.
func (n *Node) compareOdometers(e *Envelope) bool {
	from := e.Header.From
	if e.Cluster != n.settings.ID || e.Cluster == "" {
		return true
	}
	isExposure := e.Greeting != nil && e.Greeting.Seen != 0
	if isExposure {
		n.exposed(exposure{from, e.Greeting.Seen})
	}
	// The current start's envelopes may only be late. An empty disk claims nothing, so it is told without being held up.
	seen, heeded := n.seen[from.Name], e.Odometer == 0 || e.Header.Incarnation == n.peers.Incarnation(from.Name)
	// A second process beside a live one is told of that instead.
	if e.Odometer >= seen || n.alone || heeded && e.Odometer != 0 || n.peers.Ignores(&e.Header) {
		return !isExposure
	}
	if !isExposure {
		reply := Greeting{Seen: seen}
		if e.Greeting != nil {
			reply.Answer = e.Greeting.Knock
		}
		n.greet(cluster.Node{Addr: from.Addr}, reply)
	}
	return heeded && !isExposure
}

func (n *Node) exposed(e exposure) {
	switch {
	case !n.Seats.Lacks(e.seen):
	case n.untried && n.OwnsFolder() && !n.led && !n.isIntroduced(e.by):
		n.exposure, n.alone, n.relocated = &e, true, true
	default:
		wasOld := n.Seats.IsOld()
		if n.Seats.WriteOffUncleared(e.seen); n.Seats.IsOld() && !wasOld && n.OwnsFolder() {
			n.logger.Warn("this node has had a later disk, so this one counts as lost until it has caught up")
		}
	}
}

// awaitsExposure reports whether the node may be a clone whose partners have yet to say so.
func (n *Node) awaitsExposure() bool {
	return n.untried && (n.firstTickAt == 0 || n.now < n.firstTickAt+exposedWithin)
}

func (e *exposure) problem() string {
	return fmt.Sprintf("runs at a new address on an earlier snapshot or a clone of its disk, as node %s has seen a later state, and serves nobody. "+
		"If it replaces its original, restart it with %s in --join; %s", e.by.Name, e.by.Addr, lineage.Advice)
}
