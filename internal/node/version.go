package node

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/peers"
	"meterline/internal/wire/protocol"
)

// outdatedLasts is how long a node that was dismissed is still named as the cause of its silence.
const outdatedLasts = time.Hour

// versions is where a node stands in an upgrade. Its Seats hold the cluster's version, since their logs may tell of it first.
type versions struct {
	spoken   format.Span
	listener func(format.Version)
	// reached is the cluster's, and stored the folder's. Other goroutines read them.
	reached, stored sharedVersion
	// older are the callers whose programs speak less than this one, by name.
	older []olderPeer
}

type sharedVersion struct{ value atomic.Uint32 }

func (s *sharedVersion) get() format.Version  { return format.Version(s.value.Load()) }
func (s *sharedVersion) set(v format.Version) { s.value.Store(uint32(v)) }

type olderPeer struct {
	protocol.OlderProgram
	zone     string
	calledAt time.Duration
}

// Version is the cluster's, as far as the node has heard. Any goroutine may call it.
func (n *Node) Version() format.Version { return n.versions.reached.get() }

func (n *Node) publishVersion() {
	v, was := n.Seats.Version(), n.Version()
	if v == was {
		return
	}
	n.versions.reached.set(v)
	n.post.version, n.post.latest, n.describeAt = v, n.versions.spoken.Latest, 0
	if n.versions.listener != nil {
		n.versions.listener(v)
	}
	if was != 0 {
		n.logger.Info("the cluster has a new version", "version", v)
	}
}

// SaveVersion has the folder name the cluster's version, if it does not yet. An earlier program then refuses it. Any one goroutine may call it.
func (n *Node) SaveVersion() error {
	if n.versions.stored.get() == 0 { // it has no cluster
		return nil
	}
	return n.storeVersion(n.Version())
}

func (n *Node) storeVersion(v format.Version) error {
	if v <= n.versions.stored.get() {
		return nil
	}
	id, err := readIdentity(n.disk, n.versions.spoken.Latest)
	if err != nil {
		return err
	}
	id.Format = v
	if err = id.save(n.disk); err == nil {
		n.versions.stored.set(v)
	}
	return err
}

// canDealWith notes what the sender's program speaks, and reports whether both speak the cluster's version.
func (n *Node) canDealWith(e *Envelope) bool {
	v, from := &n.versions, e.Header.From
	if g := e.Greeting; g != nil && g.Reached > v.spoken.Latest {
		n.takeDismissal(e)
		return false
	}
	if e.Version < v.spoken.Earliest && e.Cluster != "" && n.settings.ID == "" {
		// Its envelopes would raise that cluster's version, and so end the way back.
		n.warnRarely("this node cannot join: "+v.spoken.TooEarly(e.Version).Error(), "cluster", e.Cluster, "address", from.Addr)
		return false
	}
	if len(v.older) == 0 && e.Latest >= v.spoken.Latest || e.Cluster != "" && e.Cluster != n.settings.ID {
		return true
	}
	v.older = slices.DeleteFunc(v.older, func(p olderPeer) bool { return p.Name == from.Name || n.now-p.calledAt > outdatedLasts })
	if e.Latest < v.spoken.Latest {
		v.older = append(v.older, olderPeer{protocol.OlderProgram{Name: from.Name, Addr: from.Addr, Latest: e.Latest}, from.Zone, n.now})
	}
	if e.Latest >= n.Seats.Version() {
		return true
	}
	n.dismiss(e)
	return false
}

// dismiss tells an outdated node so, in its own version and with nothing else, since it can read no other envelope.
// Left running, it would take all its peers for dead. A copy on which an upgrade is rehearsed must not stop its original.
func (n *Node) dismiss(e *Envelope) {
	n.warnRarely("turning away a node: " + n.explainOutdated(e.Header.From.Name))
	if n.alone || n.history.line.Judge(e.Lineage) != lineage.Kin {
		return
	}
	notice := Envelope{
		Version: e.Latest, Latest: n.versions.spoken.Latest, Cluster: n.settings.ID,
		Header: peers.Header{From: n.Self, To: e.Header.Incarnation}, Greeting: &Greeting{Reached: n.Seats.Version()},
	}
	n.post.sealed = append(n.post.sealed, Packet{Way: peers.Way{Addr: e.Header.From.Addr}, Data: notice.encode()})
}

func (n *Node) takeDismissal(e *Envelope) {
	if uint64(e.Header.To) == n.start() && (e.Cluster == n.settings.ID || n.settings.ID == "" && n.mayBelongTo(e.Cluster)) {
		n.refusal = format.CheckUpTo("the cluster", e.Greeting.Reached, n.versions.spoken.Latest)
	}
}

// olderPeers returns those that still take part, or else those that are outdated.
func (n *Node) olderPeers(outdated bool) (older []protocol.OlderProgram) {
	lasts := protocol.KeptApartLasts
	if outdated {
		lasts = outdatedLasts
	}
	for _, p := range n.versions.older {
		if outdated == (p.Latest < n.Seats.Version()) && n.now-p.calledAt <= lasts {
			older = append(older, p.OlderProgram)
		}
	}
	return older
}

// commonVersion is the latest that this node and all its callers speak.
func (n *Node) commonVersion() format.Version {
	common := n.versions.spoken.Latest
	for _, p := range n.olderPeers(false) {
		common = min(common, p.Latest)
	}
	return common
}

// nameEarliest has a waiting node's greeting name the caller that speaks least. Any node may be asked to found the cluster, and
// few are called by all. Each then hears from that one itself, so no rumour outlives it.
func (n *Node) nameEarliest(g *Greeting) {
	common := n.commonVersion()
	for _, p := range slices.Backward(n.versions.older) {
		if p.Latest == common {
			g.Seeking, g.Met = []string{p.Name}, append(slices.Clip(g.Met), cluster.Node{Name: p.Name, Addr: p.Addr, Zone: p.zone})
			return
		}
	}
}

func (n *Node) explainOutdated(name string) string {
	return fmt.Sprintf("%s has a program that is too old for version %d of the cluster; upgrade it", name, n.Seats.Version())
}

func (n *Node) outdated() (apart []protocol.KeptApart) {
	for _, p := range n.olderPeers(true) {
		apart = append(apart, protocol.KeptApart{Name: p.Name, Problem: n.explainOutdated(p.Name)})
	}
	return apart
}

func (n *Node) upgradeProgress() protocol.UpgradeProgress {
	return protocol.UpgradeProgress{
		Version: n.Seats.Version(), Stored: n.versions.stored.get(), Latest: n.versions.spoken.Latest,
		RangesBehind: n.Seats.RangesBehind(), OlderPeers: append(n.olderPeers(false), n.olderPeers(true)...),
	}
}

// FinishUpgrade raises the cluster's version, if this node leads the root range. The caller repeats it until that shows.
// An earlier program may have been started since the caller looked, and the seats of the root range would store the entry whatever they run.
func (n *Node) FinishUpgrade(request *protocol.UpgradeRequest) protocol.Fault {
	switch {
	case request.Version > n.versions.spoken.Latest:
		return n.fault(protocol.Invalid, fmt.Sprintf("runs a program that does not speak version %d; upgrade it", request.Version))
	case request.Version > n.commonVersion():
		return n.fault(protocol.Unavailable, "hears from "+n.olderPeers(false)[0].Name+", which runs an earlier program")
	}
	n.Seats.ProposeVersion(request.Version)
	return protocol.Fault{}
}
