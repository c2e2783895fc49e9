package tree

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"meterline/internal/cluster"
)

// Reports only ever go to a higher rank, so they cannot circle. A machine that
// finds no one above it is a summit: it turns its summary into the overview.
// That is normally a seat of the root, but any machine will do, so a dead root
// hides nothing. Summits keep knocking on other machines, and when two meet the
// lower reports to the higher, which is how a partition heals.
//
// Each beat is one wave. The summit's overview is passed down at once, and each
// machine times its next report to arrive just before its uplink's leaves. So
// news goes up and down in about a beat, whatever the depth, at two messages a machine.

const (
	// The beat slows from minBeat to maxBeat as the cluster grows to 100 nodes.
	minBeat     = 250 * time.Millisecond
	maxBeat     = time.Second
	beatPerNode = 10 * time.Millisecond

	// A machine gives up on its uplink before it is given up on, so that the
	// machines under a dead one have moved by the time they are missed.
	uplinkBeats = 4
	// summitBeats is how long a machine looks for an uplink before it trusts its own view.
	summitBeats = 3
	// lookoutBeats is how often a summit knocks on a few other machines.
	lookoutBeats = 4

	// reportLead is how long before its uplink a machine reports. It exceeds a tick.
	reportLead = 110 * time.Millisecond

	welcomeWait = 20 * time.Millisecond

	maxPath      = 32
	maxKnocks    = 48
	climbAtMost  = 30 * time.Second
	lookoutWidth = 2
)

// relay is a machine's place in the tree of machines.
type relay struct {
	// path is the uplink and those above it. It is empty when there is no
	// uplink, and is replaced rather than modified, since messages share it.
	path      []Peer
	standby   *cluster.Node
	lastReply time.Duration
	lastBeat  time.Duration
	nextBeat  time.Duration
	nextClimb time.Duration

	// While there is no uplink.
	seeking    bool
	aloneSince time.Duration
	knocks     []cluster.Node // to try, best first
	knocked    []string
	nextKnock  time.Duration
	// welcomed is the path through the best machine that has answered so far.
	welcomed   []Peer
	welcomedAt time.Duration

	down []*downlink // by rank
	// lastWave is when they were last replied to.
	lastWave time.Duration
}

func (r *relay) attached() bool { return len(r.path) > 0 }

// Relays returns the machines above this one, and those that report to it.
func (t *Tree) Relays() (nodes []cluster.Node) {
	for _, p := range t.relay.path {
		nodes = append(nodes, p.Node)
	}
	for _, d := range t.relay.down {
		nodes = append(nodes, d.Node)
	}
	return nodes
}

func (r Rank) compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.Level, other.Level), cmp.Compare(r.Tie, other.Tie))
}

func (r Rank) above(other Rank) bool { return r.compare(other) > 0 }

// anchor returns the machine's highest seat, or nil.
func (t *Tree) anchor() *seat {
	if len(t.seats) == 0 {
		return nil
	}
	return slices.MaxFunc(t.seats, func(a, b *seat) int { return cmp.Compare(a.route.Level, b.route.Level) })
}

func (t *Tree) rank() Rank {
	switch s := t.anchor(); {
	case s != nil:
		return rankIn(s.route, t.self)
	case t.machine.Leaving:
		return Rank{} // sheds its downlinks before it is switched off
	default:
		return Rank{Tie: hashString(t.self.Name)}
	}
}

// rankIn is the least rank that a seat in r gives a node.
func rankIn(r *cluster.Route, n cluster.Node) Rank {
	return Rank{Level: r.Level + 1, Tie: hashString(n.Name)}
}

func (t *Tree) beat() time.Duration {
	return min(max(time.Duration(t.totals().Nodes)*beatPerNode, minBeat), maxBeat)
}

func (t *Tree) tickRelay() {
	r := &t.relay
	if r.attached() && t.now-r.lastReply > uplinkBeats*t.beat() {
		t.seekUplink()
		// Others may have died with it, so ask many at once.
		t.knockOn(2 * cluster.Voters)
		for _, partner := range firstN(shuffled(t.rand, t.partners), maxFanIn) {
			t.knock(partner)
		}
	} else if !r.attached() && !r.seeking {
		t.seekUplink()
	}
	if r.welcomed != nil && t.now-r.welcomedAt >= welcomeWait {
		t.attach()
	}
	if r.seeking && r.welcomed == nil && t.now >= r.nextKnock {
		t.knockOn(1 + min(3*len(r.knocked), 11))
	}
	if t.now-r.lastWave > t.beat()*3/2 {
		t.passDown() // the wave is late, and those below must not take us for dead
	}
	if t.now < r.nextBeat {
		return
	}
	r.lastBeat, r.nextBeat = t.now, max(r.nextBeat+t.beat(), t.now+t.beat()/2)
	t.expireDownlinks()
	if r.attached() {
		t.report()
	} else {
		sum, alone := t.summarize(), t.now-r.aloneSince
		// With more live partners than machines below it, it has not found the others yet.
		t.conclude(sum, alone >= summitBeats*t.beat() && sum.Totals.Nodes > len(t.partners) || alone >= 4*summitBeats*t.beat())
		t.youth.roll = t.rollBelow()
		t.passDown()
	}
}

// attach takes the highest of the machines that would have us. Taking the
// first to answer would string the orphans of a dead summit into a chain.
func (t *Tree) attach() {
	r := &t.relay
	r.path, r.welcomed, r.lastReply = r.welcomed, nil, t.now
	r.seeking, r.knocks, r.knocked = false, nil, nil
	r.lastBeat, r.nextBeat = t.now, t.now+t.beat()
	t.top.stale = true
	t.report()
}

func (t *Tree) report() {
	t.send(t.relay.path[0].Node, &Message{Report: &Report{
		Rank: t.rank(), Beat: t.beat(), Summary: t.summarize(), Light: t.lightBelow(), TopHeld: t.top.request(), Roll: t.rollBelow(),
	}})
}

// seekUplink leaves the uplink, if any, and lists where to look for another.
func (t *Tree) seekUplink() {
	r := &t.relay
	r.knocks, r.knocked = t.seatsAbove(), nil
	if r.standby != nil {
		r.knocks = slices.Insert(r.knocks, min(1, len(r.knocks)), *r.standby)
	}
	if r.attached() {
		t.send(r.path[0].Node, &Message{Report: &Report{Goodbye: true}})
		r.knocked = append(r.knocked, r.path[0].Node.Addr)
		for _, p := range r.path[1:] {
			r.knocks = append(r.knocks, p.Node)
		}
	}
	r.knocks = append(r.knocks, t.strangers(3*lookoutWidth)...)
	r.path, r.standby = nil, nil
	r.seeking, r.aloneSince, r.nextKnock = true, t.now, t.now
	t.audit.restart(t.now)
}

// seatsAbove lists the seats of the ancestors of the machine's highest range.
// A machine with no seat stands under any range it knows.
func (t *Tree) seatsAbove() []cluster.Node {
	var above []*cluster.Route
	if s := t.anchor(); s == nil {
		under := t.anyRoute()
		above = append([]*cluster.Route{under}, t.table.ancestors(under)...)
	} else if above = t.table.ancestors(s.route); len(above) == 0 {
		above = []*cluster.Route{t.table.newest(s.route)}
	}
	var nodes []cluster.Node
	rank := t.rank()
	for _, r := range above {
		seats := slices.DeleteFunc(t.seatsOf(r), func(n cluster.Node) bool { return !rankIn(r, n).above(rank) })
		if r.Level == cluster.RootLevel {
			// Straight to the summit, which keeps a small cluster two machines deep.
			slices.SortFunc(seats, func(a, b cluster.Node) int { return rankIn(r, b).compare(rankIn(r, a)) })
		}
		nodes = append(nodes, seats...)
	}
	return nodes
}

// strangers draws n machines each from the live peers, the table and the contacts.
func (t *Tree) strangers(n int) []cluster.Node {
	var nodes []cluster.Node
	peers := t.knownPeers(maxKnocks)
	for range n {
		for _, addrs := range [][]string{peers, t.contacts} {
			if len(addrs) > 0 {
				nodes = append(nodes, cluster.Node{Addr: addrs[t.rand.IntN(len(addrs))]})
			}
		}
		nodes = append(nodes, t.seatsOf(t.anyRoute())[0])
	}
	return nodes
}

// knockOn asks the next few machines whether they would take our reports.
func (t *Tree) knockOn(width int) {
	r := &t.relay
	if len(r.knocks) == 0 {
		r.knocks, r.knocked = append(t.seatsAbove(), t.strangers(lookoutWidth)...), nil
		r.nextKnock = t.now + t.jitter(min((t.now-r.aloneSince)/4, lookoutBeats*t.beat()))
		return
	}
	r.nextKnock = t.now + patience
	for width > 0 && len(r.knocks) > 0 {
		if t.knock(r.knocks[0]) {
			width--
		}
		r.knocks = r.knocks[1:]
	}
}

// Meet is AddContact for an address that has just answered. A machine with no uplink asks there at once, as all that it remembers may be out of date.
func (t *Tree) Meet(addr string) {
	if t.AddContact(addr); t.relay.seeking {
		t.send(cluster.Node{Addr: addr}, &Message{Report: &Report{Rank: t.rank()}})
	}
}

// KnockOnContacts asks at all of them at once, where a search would draw a few.
func (t *Tree) KnockOnContacts() {
	for _, addr := range t.contacts {
		if addr != t.self.Addr {
			t.send(cluster.Node{Addr: addr}, &Message{Report: &Report{Rank: t.rank()}})
		}
	}
}

func (t *Tree) knock(n cluster.Node) bool {
	r := &t.relay
	if t.isSelf(n) || slices.Contains(r.knocked, n.Addr) || len(r.knocked) >= maxKnocks {
		return false
	}
	r.knocked = append(r.knocked, n.Addr)
	t.send(n, &Message{Report: &Report{Rank: t.rank()}})
	return true
}

func (t *Tree) onReply(from cluster.Node, reply *Reply) {
	r := &t.relay
	fromUplink := r.attached() && r.path[0].Node.Name == from.Name
	if !fromUplink && !r.seeking {
		return
	}
	if !reply.Welcome || !reply.Rank.above(t.rank()) {
		if fromUplink {
			t.seekUplink()
		}
		t.followRefusal(reply)
		return
	}
	path := append([]Peer{{Node: from, Rank: reply.Rank}}, firstN(reply.Path, maxPath)...)
	if !fromUplink {
		if r.welcomed == nil {
			r.welcomedAt = t.now
		}
		if r.welcomed == nil || reply.Rank.above(r.welcomed[0].Rank) {
			r.welcomed = path
		}
		return
	}
	r.path = path
	r.standby, r.lastReply = reply.Instead, t.now
	if reply.Overview != nil {
		t.adopt(reply.Overview)
	}
	t.hearLight(reply.Light)
	t.youth.roll = reply.Roll
	t.copyTop(reply)
	if reply.Wave {
		lead := time.Duration(len(r.path)) * reportLead % t.beat()
		r.nextBeat = min(t.now+t.beat()-lead, r.lastBeat+t.beat()*3/2)
		t.passDown()
	}
	// Machines stay with an uplink for as long as it will do, so chains can form.
	if len(r.path) == t.depthLimit()+1 && t.now >= r.nextClimb {
		r.nextClimb = t.now + t.jitter(climbAtMost)
		t.seekUplink()
	}
}

// depthLimit is well above what a tall tree of ranges and its overflow come to.
// A machine that is too deep by nature would move for ever, and unsettle the counts.
func (t *Tree) depthLimit() int { return 4 + bits.Len(uint(t.totals().Nodes)) }

// followRefusal knocks where a refusal points: down to a machine with room, or
// up to one of higher rank. Failing those it knocks on the other tree's summit,
// which then sees that it should report to us.
func (t *Tree) followRefusal(reply *Reply) {
	r := &t.relay
	rank := t.rank()
	followed := false
	if !reply.Welcome && reply.Instead != nil {
		followed = t.knock(*reply.Instead)
	} else if i := slices.IndexFunc(reply.Path, func(p Peer) bool { return p.Rank.above(rank) }); i >= 0 {
		followed = t.knock(reply.Path[i].Node)
	} else if len(reply.Path) > 0 {
		t.knock(reply.Path[len(reply.Path)-1].Node)
	}
	if followed {
		r.nextKnock = t.now + patience
	}
}
