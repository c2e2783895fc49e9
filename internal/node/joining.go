package node

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/balance"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	greetEvery = 200 * time.Millisecond
	// seekEvery is how often a member asks where its silent partners are, in case they have moved.
	seekEvery = protocol.KeptApartLasts / 2
	// remindEvery is how often a member knocks at a seed that may not have found the cluster.
	remindEvery = 6 * time.Second
	// maxMet bounds the nodes that one waiting for a cluster keeps in touch with.
	maxMet = 16
	// foundingPatience bounds one attempt to found a cluster. A claim lasts twice as long.
	foundingPatience = 2 * time.Second
	// seedPatience is how long all seeds must be silent before a caller may answer for one.
	seedPatience = 10 * time.Second
	warnEvery    = time.Minute
)

// joining is a node's way into a cluster: by meeting a member, or by founding one.
type joining struct {
	settings cluster.Settings
	seeds    seeds
	// called means that a cluster has spoken to this node before it joined one.
	called bool
	// copiedAt, until it joins, is the address of the last node that it could not join through, as that runs on a copied folder.
	copiedAt string
	// earliestAt is the address of a waiting node with an earlier program, which another has named. It is yet to be greeted.
	earliestAt string
	// required and listener are Config.Cluster and Config.Announce.
	required string
	listener func(cluster.Settings, lineage.Line)
	refusal  error
	// met are the other nodes that wait for a cluster.
	met                                             []cluster.Node
	startedAt, greetAt, remindAt, warnAt, standInAt time.Duration

	claimedFor   string
	claimedUntil time.Duration
	initAt       time.Duration
	founding     *founding
	// charterTicket is the sync that makes this node's founding seats durable.
	charterTicket uint64
}

// founding is an init under way. It first claims the five founders, so that of
// two inits at once, at most one sends out its charter.
type founding struct {
	settings          cluster.Settings
	charter           Charter
	unclaimed, unsent []cluster.Node
	deadline          time.Duration
	done              func(protocol.Fault)
}

// admit turns away the nodes of other clusters, and introduces this cluster to those that have none.
func (n *Node) admit(e *Envelope) bool {
	from, ours := e.Header.From, n.settings.ID
	switch {
	case from.Name == n.Self.Name && from.Addr != n.Self.Addr:
		n.meetNamesake(e)
		return false
	case from.Name == n.Self.Name:
		if e.Greeting != nil {
			n.seeds.noteAnswer(e.Greeting.Knock, false)
			n.seeds.noteRooted(e.Greeting.Knock)
		}
		return false // a seed address that is this node's own
	case e.Cluster == ours:
	case e.Cluster == "":
		n.greet(from, Greeting{})
	case ours == "" && e.Greeting != nil && e.Greeting.Original != nil && n.mayBelongTo(e.Cluster):
		n.noteOriginal(*e.Greeting.Original) // the sender answers no knock of a second process
		return false
	case ours == "" && e.Alone:
		if n.called, n.copiedAt = true, from.Addr; n.now-n.startedAt > 2*seekEvery {
			n.warnRarely("this node " + n.Unjoined())
		}
		return false
	case ours == "" && !n.follows(e):
		n.askInPlaceOfSeeds(from)
		if n.called = true; n.now-n.startedAt > seekEvery { // until then, a seed's answer is likely on its way
			n.warnRarely("ignoring a cluster that --join does not lead to, or that --cluster rules out; to join it, add the address of a live node, and use a --name that no running node has", "cluster", e.Cluster, "node", from.Name, "address", from.Addr)
		}
		return false
	case ours == "":
		if e.Greeting != nil && e.Greeting.Settings.ID == e.Cluster {
			n.join(e.Greeting.Settings, e.Version)
			n.index.AddContact(from.Addr) // a seed's own seeds may have no seats either
		} else {
			n.greet(from, Greeting{Asking: true})
		}
	default:
		if e.Greeting != nil && e.Greeting.Asking {
			n.greet(cluster.Node{Addr: from.Addr}, Greeting{})
		}
		n.warnRarely("turning away a node of another cluster; check --join and --dir", "node", from.Name, "theirs", e.Cluster, "ours", ours)
		return false
	}
	return true
}

// follows reports whether a node with no cluster may join the sender's. Any cluster may
// call at an address that one of its nodes once had, so it must be one that this node has sought or was told of.
func (n *Node) follows(e *Envelope) bool {
	sought := e.Greeting != nil && n.seeds.sent(e.Greeting.Answer) || e.Cluster == n.claimedFor || slices.Contains(n.met, e.Header.From)
	// A clone of the cluster has its id too, so the seeds get the first word.
	named := e.Cluster == n.required && n.now-n.startedAt > seekEvery
	return n.mayBelongTo(e.Cluster) && (sought || named)
}

// askInPlaceOfSeeds lets a caller show that it is of the cluster which --join leads to, though no seed is running.
func (n *Node) askInPlaceOfSeeds(caller cluster.Node) {
	if seeds := n.seeds.addrs; len(seeds) > 0 && n.seeds.allSilent() && n.now >= max(n.startedAt+seedPatience, n.standInAt) {
		n.standInAt = n.now + greetEvery
		seed := n.rand.IntN(len(seeds))
		n.greet(cluster.Node{Addr: caller.Addr}, Greeting{Asking: true, Knock: n.seeds.knock(seed), InPlaceOf: seeds[seed]})
	}
}

// standsInFor reports whether an address is one of this cluster's. A copy that was separated still has its original's.
func (n *Node) standsInFor(addr string) bool {
	listed := slices.Contains(n.seeds.addrs, addr) || slices.ContainsFunc(n.Seats.Partners(), func(partner cluster.Node) bool { return partner.Addr == addr })
	return listed && n.settings.SeparatedAs == "" && !n.relocated && !n.hasMoved()
}

// Unjoined says why the node has no cluster, and what to do. It is empty once it has one.
// It advises init only where no sign of a cluster is left, since a second founding splits the data.
func (n *Node) Unjoined() string {
	switch unheard := n.seeds.unheard(); {
	case n.settings.ID != "":
		return ""
	case n.copiedAt != "":
		return "has yet to join a cluster; the node at " + n.copiedAt + " runs on a copied or restored folder, so name one in --join that has its own, or " + replica.CopyAdvice
	case n.required != "":
		return "has yet to join cluster " + n.required + ", which neither calls it nor answers at --join"
	case n.called:
		return "has yet to join a cluster; one is calling it, so put the address of a live node in --join"
	case unheard != "":
		return "has yet to join a cluster; it is waiting for " + unheard + " to answer or to join one, so check --join"
	}
	return "belongs to no cluster yet; a new cluster needs `meterline init`"
}

func (n *Node) warnRarely(message string, details ...any) {
	if n.now >= n.warnAt {
		n.warnAt = n.now + warnEvery
		n.logger.Error(message, details...)
	}
}

func (n *Node) greet(to cluster.Node, g Greeting) {
	g.Settings = n.settings
	if n.settings.ID == "" {
		g.Met, g.Unsure = n.met, n.called || n.required != "" || n.seeds.silent()
		n.nameEarliest(&g)
	}
	n.post.addGreeting(to, &g)
}

func (j *joining) mayBelongTo(id string) bool {
	return id == "" || j.required == "" || id == j.required
}

func (n *Node) announce() {
	if n.listener != nil && n.settings.ID != "" {
		n.listener(n.settings, n.history.line)
	}
}

func (n *Node) join(settings cluster.Settings, version format.Version) {
	if !n.mayBelongTo(settings.ID) {
		return
	}
	// Any that are left are of the folder's former cluster.
	_, _ = n.disk.Remove(hintsFile), n.disk.Remove(lineageFile)
	if err := saveIdentity(n.disk, n.Self.Name, settings, version); err != nil {
		n.logger.Error("cannot join the cluster", "error", err)
		return
	}
	// Seeds that get no seat, and name only each other, would otherwise never find the tree.
	for _, node := range n.met {
		n.index.AddContact(node.Addr)
	}
	n.settings, n.met, n.copiedAt, n.partnersStale = settings, nil, "", true
	n.versions.stored.set(version)
	n.Seats.RaiseVersion(version)
	n.announce()
	n.logger.Info("joined", "cluster", settings.ID)
}

func (n *Node) greeted(from cluster.Node, g *Greeting, current bool) {
	for _, node := range append(g.Met, from) {
		n.peers.Suggest(node)
		n.meet(node)
		if g.Settings.ID == "" && slices.Contains(g.Seeking, node.Name) {
			n.earliestAt = node.Addr
		}
	}
	if at := slices.IndexFunc(n.met, func(m cluster.Node) bool { return m.Name == from.Name }); at >= 0 {
		n.met[at] = from // it may have moved
	}
	if g.Original != nil {
		n.hearOfOriginal(*g.Original)
	}
	// Only a partner watches this node, and so can tell that it fell silent.
	if g.Over == n.peers.Incarnation(n.Self.Name) && n.peers.Watched(from.Name) {
		n.refusal = ErrDisplaced
	}
	n.seeds.noteAnswer(g.Answer, g.Unsure)
	// Only an answer to this start can bring the lineage.
	reply := Greeting{Answer: g.Knock, Asking: g.Knock != 0 && n.relocated}
	if g.InPlaceOf != "" && !n.standsInFor(g.InPlaceOf) {
		reply.Answer = 0
	}
	for _, name := range g.Seeking {
		if n.exposure != nil {
			break // it would lead a fellow clone to those that it heard before it knew
		} else if node, ok := n.peers.Heard(name); ok {
			reply.Met = append(reply.Met, node)
		} else if n.relocated && len(n.Seats.Ranges()) == 0 {
			// It has no partners to hear, but may be the only link between those who have.
			if addr := n.introduced[name]; addr != "" {
				reply.Met = append(reply.Met, cluster.Node{Name: name, Addr: addr})
			}
			if !slices.Contains(n.sought, name) {
				n.sought = append(n.sought, name)
			}
		}
	}
	if current && g.Claim != "" && n.claim(g.Claim) {
		reply.Claimed = g.Claim
	}
	if current && g.Charter != nil && g.Settings.ID == n.settings.ID {
		if n.acceptCharter(g.Charter); n.Seats.Durable(n.charterTicket) {
			reply.Founded = n.settings.ID
		}
	}
	if g.Asking {
		n.greet(from, reply)
	}
	if f := n.founding; f != nil && current {
		isSender := func(node cluster.Node) bool { return node.Name == from.Name }
		if g.Claimed == f.settings.ID {
			f.unclaimed = slices.DeleteFunc(f.unclaimed, isSender)
		}
		if g.Founded == f.settings.ID {
			f.unsent = slices.DeleteFunc(f.unsent, isSender)
		}
	}
}

func (n *Node) meet(node cluster.Node) {
	known := slices.ContainsFunc(n.met, func(m cluster.Node) bool { return m.Name == node.Name })
	if n.settings.ID == "" && !known && node.Name != n.Self.Name && len(n.met) < maxMet {
		n.met, n.partnersStale = append(n.met, node), true
	}
}

func (n *Node) claim(id string) bool {
	if n.settings.ID != "" || n.required != "" || n.claimedFor != id && n.now < n.claimedUntil {
		return false
	}
	n.claimedFor, n.claimedUntil = id, n.now+2*foundingPatience
	return true
}

func (n *Node) acceptCharter(charter *Charter) {
	if n.charterTicket == 0 && slices.Contains(charter.Founders, n.peers.Incarnation(n.Self.Name)) {
		for _, descriptor := range charter.Ranges {
			n.Seats.Found(descriptor, n.settings.SkipsDirectory)
			n.index.Learn(cluster.Route{Descriptor: descriptor})
		}
		n.charterTicket, _ = n.Seats.NeedsSync()
	}
}

func (n *Node) tickJoining() {
	if n.founding != nil {
		n.tickFounding()
	}
	if n.now < n.greetAt {
		return
	}
	g := Greeting{Asking: true}
	if n.greetAt = n.now + greetEvery; n.settings.ID != "" {
		n.greetAt, g.Seeking, n.sought = n.now+seekEvery, append(n.peers.Missing(), n.sought...), nil
		if n.relocated {
			// A spare that has stayed where it was must meet this address before the ranges run. It would doubt their later history.
			n.index.KnockOnContacts()
		}
		// A few silent partners are asked after among the rest, or every failure would flood the seeds.
		partners := n.peers.Partners()
		few := len(g.Seeking) <= len(partners) && n.Ready()
		if len(g.Seeking) > 0 && len(partners) > 0 && (few || n.relocated) {
			n.greet(partners[n.rand.IntN(len(partners))], g)
		}
		// A seed that has stayed where it was may be waiting for the knock.
		if few && !n.relocated && (len(g.Seeking) == 0 || !n.hasMoved()) {
			n.remindSeeds()
			return
		}
	} else if n.earliestAt != "" {
		n.greet(cluster.Node{Addr: n.earliestAt}, g)
		n.earliestAt = ""
	}
	for i, addr := range n.seeds.addrs {
		g.Knock = n.seeds.knock(i)
		n.greet(cluster.Node{Addr: addr}, g)
	}
}

// remindSeeds finds those that have new addresses and name only each other. They may start at any time.
func (n *Node) remindSeeds() {
	if !n.Seats.Rooted() || n.now < n.remindAt {
		return
	}
	n.remindAt = n.now + remindEvery
	for i, addr := range n.seeds.addrs {
		if !n.seeds.rooted[i] {
			n.history.herald.Tell(n.now)
			n.greet(cluster.Node{Addr: addr}, Greeting{Asking: true, Knock: n.seeds.knock(i)})
		}
	}
}

// Init founds a cluster on this node and four that it has met. It calls done exactly once.
func (n *Node) Init(now time.Duration, request protocol.InitRequest, done func(protocol.Fault)) {
	n.now = now
	nodes := append(n.peers.Partners(), n.Self)
	suffix, _ := request.IDSuffix.Get()
	settings := cluster.Settings{ID: fmt.Sprintf("%016x%s", n.rand.Uint64(), suffix), FeederTag: request.FeederTag, MeterTag: request.MeterTag, GuardsBuckets: true, GuardsOrgs: true}
	settings.SkipsDirectory = request.SkipsDirectory
	if settings.FeederTag == "" {
		settings.FeederTag = "feeder"
	}
	if settings.MeterTag == "" {
		settings.MeterTag = "meter"
	}
	switch {
	case n.settings.ID != "":
		done(n.fault(protocol.Invalid, "already belongs to cluster "+n.settings.ID))
	case n.required != "":
		done(n.fault(protocol.Invalid, "is meant for cluster "+n.required+", so it founds no other"))
	case settings.FeederTag == settings.MeterTag:
		done(n.fault(protocol.Invalid, "needs different names for the feeder and meter tags"))
	case len(nodes) < cluster.Voters:
		done(n.fault(protocol.Unavailable, fmt.Sprintf("has met %d of the %d nodes that a cluster needs", len(nodes), cluster.Voters)))
	case n.founding != nil || now < n.initAt || !n.claim(settings.ID):
		done(n.fault(protocol.Unavailable, "is taking part in another init"))
	default:
		founders := balance.Founders(nodes)
		others := slices.DeleteFunc(slices.Clone(founders), func(node cluster.Node) bool { return node == n.Self })
		n.founding = &founding{
			settings: settings, charter: n.draftCharter(founders), unclaimed: others, unsent: slices.Clone(others),
			deadline: now + foundingPatience, done: done,
		}
	}
}

// draftCharter starts the directory in a range of its own, since it is busy in a way of its own.
func (n *Node) draftCharter(founders []cluster.Node) Charter {
	var charter Charter
	var seats []cluster.Seat
	for i, node := range founders {
		seats = append(seats, cluster.Seat{ID: n.Seats.NewSeatID(), Node: node, Keeper: i < cluster.Copies})
		charter.Founders = append(charter.Founders, n.peers.Incarnation(node.Name))
	}
	points := keys.Space(keys.SpacePoints).Start
	charter.Ranges = []cluster.Descriptor{
		{ID: cluster.RootRange, Span: keys.Span{Start: keys.Everything.Start, End: points}, Level: cluster.RootLevel},
		{ID: cluster.RootRange + 1, Span: keys.Span{Start: points, End: keys.Everything.End}},
	}
	for i := range charter.Ranges {
		charter.Ranges[i].Changed, charter.Ranges[i].Seats = replica.Genesis, seats
	}
	return charter
}

func (n *Node) tickFounding() {
	f := n.founding
	if len(f.unclaimed) == 0 && n.settings.ID == "" && n.now < f.deadline {
		if n.join(f.settings, n.commonVersion()); n.settings.ID != "" {
			n.acceptCharter(&f.charter)
			f.deadline = n.now + foundingPatience
		}
	}
	founded := n.settings.ID == f.settings.ID
	switch {
	case founded && n.Seats.Durable(n.charterTicket) && (len(f.unsent) == 0 || n.now >= f.deadline && len(f.unsent) < cluster.Quorum):
		n.endFounding(protocol.Fault{}) // a founder that has missed the charter joins like an empty disk
	case founded:
		for _, node := range f.unsent {
			n.greet(node, Greeting{Asking: true, Charter: &f.charter})
		}
	case n.settings.ID != "" || n.now >= f.deadline:
		// Two inits that each hold a node which the other needs must fall out of step.
		if n.claimedFor == f.settings.ID {
			n.claimedUntil = 0
		}
		n.initAt = n.now + time.Duration(n.rand.Int64N(int64(4*foundingPatience)))
		n.endFounding(n.fault(protocol.Unavailable, "could not claim five nodes"))
	default:
		for _, node := range f.unclaimed {
			n.greet(node, Greeting{Asking: true, Claim: f.settings.ID})
		}
	}
}

func (n *Node) endFounding(outcome protocol.Fault) {
	n.founding.done(outcome)
	n.founding = nil
}
