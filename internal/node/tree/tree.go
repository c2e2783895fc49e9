// Package tree is one machine's part in the skiplist tree of ranges.
//
// Every range has a random level, and its parent is the nearest range to its
// left with a higher one. Since a range's start and level never change and
// ranges never vanish, but for those that an accepted loss writes off, the links of a range are a pure function of any set of
// routes that includes them. So a machine keeps one ordered table of routes
// (table.go), derives its seats' links from it, and repairs in any order by
// trading routes with the ranges it takes to be its links (links.go).
//
// Summaries climb the same tree folded onto machines: a machine sends one
// report for all its ranges, to a seat of the parent of its highest range
// (uplink.go). The replies bring down the cluster's overview and the top of the
// tree. An idle machine therefore talks to few others, however many seats it has.
//
// All of it is hints. Nothing here decides who owns a key.
//
// A Tree is a deterministic state machine for use by one goroutine.
package tree

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

const (
	// Branching is the odds against a range being one level higher.
	Branching = 16
	// DefaultTopSize is how many of the highest ranges every machine knows.
	DefaultTopSize = 256

	// patience is how long a peer has to answer before others are tried too.
	patience        = 250 * time.Millisecond
	notesPerMessage = 64
	never           = time.Duration(1<<63 - 1)
)

// Config sets up a Tree.
type Config struct {
	Self cluster.Node
	Rand *rand.Rand
	// Seeds are addresses to ask when nothing better is known.
	Seeds []string
	// Hints is an earlier result of Tree.Hints, or nil.
	Hints []byte
	// TopSize overrides DefaultTopSize. It must be the same on all machines.
	TopSize int
}

// Outgoing is a message to send. To.Name is empty if only the address is known.
type Outgoing struct {
	To      cluster.Node
	Message *Message
}

// Tree is one machine's state.
type Tree struct {
	// Home is kept with the hints: the address at which the machine was last known to be in its cluster.
	Home string

	self    cluster.Node
	rand    *rand.Rand
	now     time.Duration
	started bool

	machine  cluster.Machine
	partners []cluster.Node // by name
	// contacts are the seeds and the peers remembered from the last run.
	contacts []string
	hintsErr error
	// See SetUpgrade.
	upgraded bool
	behind   int
	youth    youth
	version  format.Speaker

	table     table
	forwards  []forward // oldest first
	nextSweep time.Duration

	seats        []*seat // by start key
	seatByID     map[cluster.RangeID]*seat
	nextTend     time.Duration // no seat is due before this
	nextRefresh  time.Duration
	nextRootSeek time.Duration

	searches []*search
	found    []Found

	relay  relay
	audit  audit
	top    top
	market market

	outbox   []Outgoing
	noteSlot map[string]*Message // the message in outbox that takes notes, by address
	loopback []Note
}

// New returns a machine's tree. Unreadable hints are left out: see HintsError.
func New(c Config) *Tree {
	t := &Tree{
		self:     c.Self,
		rand:     c.Rand,
		machine:  cluster.Machine{Node: c.Self},
		contacts: slices.Clone(c.Seeds),
		seatByID: map[cluster.RangeID]*seat{},
		noteSlot: map[string]*Message{},
		top:      top{size: cmp.Or(c.TopSize, DefaultTopSize)},
	}
	if len(c.Hints) > 0 {
		t.hintsErr = t.restore(c.Hints)
	}
	return t
}

// DrawLevel draws the level of a new range.
func DrawLevel(r *rand.Rand) uint8 {
	var level uint8
	for level < cluster.RootLevel-1 && r.IntN(Branching) == 0 {
		level++
	}
	return level
}

// Ready reports whether the machine knows a range, and so can route.
func (t *Tree) Ready() bool { return len(t.table.rows) > 0 }

// Learn takes in a route heard elsewhere.
func (t *Tree) Learn(route cluster.Route) { t.learn(&route, hearsay) }

// SetMachine records what this machine says of itself.
func (t *Tree) SetMachine(m cluster.Machine) {
	t.machine = m
	t.machine.Node = t.self
}

// SetPartners records which of the nodes that share seats with this one are live.
func (t *Tree) SetPartners(live []cluster.Node) {
	live = slices.Clone(live)
	slices.SortFunc(live, func(a, b cluster.Node) int { return cmp.Compare(a.Name, b.Name) })
	if slices.Equal(live, t.partners) {
		return
	}
	lost, gained := without(t.partners, live), without(live, t.partners)
	t.partners = live
	for _, s := range t.seats {
		if hasNode(lost, s.leader.Name) || hasNode(gained, s.leader.Name) {
			t.review(s)
		}
		if len(lost) > 0 {
			t.probeBereaved(s, lost)
		}
		if len(gained) > 0 {
			t.retrySilent(s)
		}
	}
}

func without(nodes, byName []cluster.Node) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return hasNode(byName, n.Name) })
}

func hasNode(byName []cluster.Node, name string) bool {
	_, ok := findNode(byName, name)
	return ok
}

func findNode(byName []cluster.Node, name string) (cluster.Node, bool) {
	i, ok := slices.BinarySearchFunc(byName, name, func(n cluster.Node, name string) int { return cmp.Compare(n.Name, name) })
	if !ok {
		return cluster.Node{}, false
	}
	return byName[i], true
}

// live reports whether a node is known to be up.
func (t *Tree) live(name string) bool { return name == t.self.Name || hasNode(t.partners, name) }

func (t *Tree) isSelf(n cluster.Node) bool {
	return n.Name == t.self.Name || n.Addr == t.self.Addr
}

// Step handles a message from another machine.
func (t *Tree) Step(now time.Duration, from cluster.Node, m *Message) {
	t.advance(now)
	if from.Name == t.self.Name {
		return // a seed address that turned out to be ours
	}
	for i := range m.Notes {
		t.onNote(from, &m.Notes[i])
	}
	if m.Report != nil {
		t.onReport(from, m.Report)
	}
	if m.Reply != nil {
		t.onReply(from, m.Reply)
	}
	if m.Query != nil {
		t.onQuery(from, m.Query.Key)
	}
	if m.Answer != nil {
		t.onAnswer(from, m.Answer)
	}
	if m.Offer != nil {
		t.onOffer(*m.Offer)
	}
	t.deliverLoopback()
}

// Tick does whatever has come due. Call it every 50 to 100 ms.
func (t *Tree) Tick(now time.Duration) {
	t.advance(now)
	t.tickSearches()
	if !t.Ready() {
		t.seek(keys.Everything.Start)
		return
	}
	// Only a summit looks for other trees, and it may know no address outside its own. So all who lack the root look for it.
	if t.RouteAt(keys.Everything.Start) == nil && now >= t.nextRootSeek {
		t.nextRootSeek = now + refreshEvery
		t.seek(keys.Everything.Start)
	}
	t.tickRefresh()
	t.tickSeats()
	t.tickRelay()
	t.tickOffer()
	t.tickSweep()
	t.deliverLoopback()
}

func (t *Tree) advance(now time.Duration) {
	if !t.started {
		// Seats may be held before the first call that tells the time.
		t.started, t.now = true, now
		t.nextSweep = now + sweepEvery
		for _, s := range t.seats {
			s.leaderlessSince, s.refreshed = now, now
		}
	}
	paused := now-t.now > uplinkBeats*t.beat()
	t.now = max(t.now, now)
	if paused && t.relay.seeking {
		// Those below have gone elsewhere, so this summit's view is not the cluster's.
		t.seekUplink()
	}
}

// Drain returns the messages to send, and forgets them.
func (t *Tree) Drain() []Outgoing {
	out := t.outbox
	if out != nil {
		t.outbox = nil
		clear(t.noteSlot)
	}
	return out
}

func (t *Tree) send(to cluster.Node, m *Message) {
	// A descriptor may hold an address that the node has since given up.
	if partner, ok := findNode(t.partners, to.Name); ok {
		to = partner
	}
	t.outbox = append(t.outbox, Outgoing{To: to, Message: m})
}

// sendNote batches notes by machine.
func (t *Tree) sendNote(to cluster.Node, n Note) {
	if to.Name == t.self.Name {
		t.loopback = append(t.loopback, n)
		return
	}
	m := t.noteSlot[to.Addr]
	if m == nil || len(m.Notes) == notesPerMessage {
		m = &Message{}
		t.noteSlot[to.Addr] = m
		t.send(to, m)
	}
	m.Notes = append(m.Notes, n)
}

func (t *Tree) deliverLoopback() {
	for i := 0; i < len(t.loopback); i++ {
		n := t.loopback[i]
		t.onNote(t.self, &n)
	}
	t.loopback = nil
}

// jitter spreads d by a quarter either way, so that machines do not act in step.
func (t *Tree) jitter(d time.Duration) time.Duration {
	return d*3/4 + time.Duration(t.rand.Int64N(int64(d/2)+1))
}

func shuffled[T any](r *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	r.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func firstN[T any](items []T, n int) []T { return items[:min(n, len(items))] }
