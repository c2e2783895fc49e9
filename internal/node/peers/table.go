// Package peers tracks the machines that a node talks to: where they are, which
// start of them is current, and whether they answer. One heartbeat serves all
// the ranges that two machines share. Silence is a hint that may start an
// election or a repair; nothing here decides who owns a key.
package peers

import (
	"math"
	"slices"
	"strings"
	"time"

	"meterline/internal/cluster"
)

const (
	// silentAfter is how many heartbeat intervals, beyond a round trip, either direction of a
	// link may carry nothing new. How old an envelope is does not matter: slow is not dead.
	silentAfter = 4.5
	// forgetAfter drops peers that are neither watched nor heard.
	forgetAfter = time.Minute
	// Peers are told of the machine every machineEvery, or at once if it begins to stop or its pressure changes by loadJump.
	machineEvery, loadJump = time.Second, 0.2
	// stallMemory keeps the lead from going round and round among slow machines.
	stallMemory = 10 * time.Second
	maxRetired  = 4
)

type peer struct {
	node    cluster.Node
	machine *cluster.Machine
	// elsewhere is another address to try, in turn, while the node is silent.
	elsewhere    string
	tryElsewhere bool

	current   Incarnation
	adoptedAt time.Duration
	retired   []Incarnation

	twin twin
	hearsay

	// The latest Sent heard, and from which incarnation.
	echo, echoAt time.Duration
	echoOf       Incarnation

	// confirmed is when the latest envelope that the peer has echoed was sent.
	confirmed    time.Duration
	answers, met bool
	// quiet is how long this node has run since it heard anything new, or since the peer fell silent.
	// unheard is how long it has run since confirmed advanced, and held what the peer says of that.
	quiet, unheard, held time.Duration
	// trip is the latest round trip, and usualTrip what the peer says of its own.
	trip, usualTrip time.Duration
	usualSync       time.Duration
	lag             Lag
	stalled         bool
	slowAt          time.Duration

	// brisk and missesUs are from its latest header, and sentAt is of the latest to it.
	brisk, missesUs bool
	sentAt          time.Duration

	watched      bool
	watchesUntil time.Duration
	lastUsed     time.Duration
	beatAt       time.Duration
	machineAt    time.Duration
}

// Table is one node's view of its peers. It is deterministic and not goroutine-safe.
type Table struct {
	self        cluster.Node
	incarnation Incarnation
	interval    time.Duration
	now         time.Duration
	// ran is how long the node had run at the latest tick, at ticked.
	ticked, ran time.Duration
	// answeredAt is how long it had run when any peer last answered.
	answeredAt time.Duration

	machine      cluster.Machine
	stalledUntil time.Duration
	pace         pace
	disk         disk
	rest

	byName map[string]*peer
	sorted []*peer
}

// New returns an empty table that sends a heartbeat every interval.
func New(self cluster.Node, incarnation Incarnation, interval, now time.Duration) *Table {
	return &Table{
		self: self, incarnation: incarnation, interval: interval, now: now, ticked: now,
		rest:    rest{briskUntil: now + restAfter},
		machine: cluster.Machine{Node: self}, byName: map[string]*peer{},
	}
}

// SetSelf sets what this node tells its peers of itself.
func (t *Table) SetSelf(machine cluster.Machine, stalled bool) {
	if stalled {
		t.stalledUntil = t.now + stallMemory
	}
	if math.Abs(machine.Pressure-t.machine.Pressure) > loadJump || machine.Stopping != t.machine.Stopping {
		for _, p := range t.sorted {
			p.machineAt, p.beatAt = 0, 0
		}
	}
	t.machine = machine
	t.pace.judge(t)
}

func (t *Table) get(node cluster.Node) *peer {
	p := t.byName[node.Name]
	if p == nil {
		p = &peer{node: node}
		t.byName[node.Name] = p
		at, _ := slices.BinarySearchFunc(t.sorted, node.Name, func(p *peer, name string) int {
			return strings.Compare(p.node.Name, name)
		})
		t.sorted = slices.Insert(t.sorted, at, p)
	}
	p.lastUsed = t.now
	return p
}

// Watch replaces the set of nodes that this one exchanges heartbeats with.
func (t *Table) Watch(nodes []cluster.Node) {
	wanted := make(map[string]bool, len(nodes))
	for _, node := range nodes {
		if node.Name == t.self.Name {
			continue
		}
		p := t.get(node)
		if !p.watched {
			p.quiet, p.unheard, p.beatAt = 0, 0, 0
		}
		if p.current == 0 && !wanted[node.Name] {
			p.node = node
		} else if !p.answers && !wanted[node.Name] && node.Addr != p.node.Addr {
			p.elsewhere = node.Addr
		}
		wanted[node.Name] = true
	}
	for _, p := range t.sorted {
		p.watched = wanted[p.node.Name]
	}
}

// Receive notes an envelope, and reports whether it comes from the sender's
// current incarnation and is meant for this one.
func (t *Table) Receive(now time.Duration, h *Header) bool {
	t.now = now
	if h.From.Name == t.self.Name {
		return false
	}
	p := t.get(h.From)
	if p.noteTwin(now, h); p.ignores(h) {
		return false
	}
	fresh := h.Incarnation != p.echoOf || h.Sent > p.echo && !h.Bulk
	if fresh {
		p.echo, p.echoAt, p.echoOf = h.Sent, now, h.Incarnation
	}
	if h.Watching {
		p.watchesUntil = now + 2*restBeats*t.interval
	}
	echoesUs := h.EchoOf == t.incarnation
	// A delayed envelope from a dead start cannot echo anything sent since the
	// current one was adopted, so only a later start can take its place.
	if h.Incarnation != p.current && (p.current == 0 || echoesUs && h.Echo > p.adoptedAt) {
		p.adopt(h.Incarnation, now)
	}
	if h.Incarnation != p.current || h.To != t.incarnation || !p.answers {
		p.beatAt = 0
	}
	if p.elsewhere = h.From.Addr; h.Incarnation != p.current {
		return false
	}
	p.node, p.stalled, p.usualTrip, p.usualSync, p.lag = h.From, h.Stalled, h.Trip, h.Sync, h.Lag
	if h.Machine != nil {
		p.machine = h.Machine
	}
	if echoesUs && h.Echo > p.confirmed && !h.Bulk {
		p.confirmed, p.answers, p.quiet, p.unheard = h.Echo, true, 0, 0
		t.answeredAt = t.ran
		p.trip = min(max(now-h.Echo-h.Held, 0), 2*t.patience()) // a longer one is a pause
	}
	if fresh {
		t.notePace(p, h)
	}
	if fresh && p.answers && echoesUs {
		p.quiet, p.held = 0, h.Held
	}
	return h.To == t.incarnation
}

func (t *Table) patience() time.Duration { return time.Duration(silentAfter * float64(t.interval)) }

// adopt with zero shuns the current start. Otherwise that is retired only if it was watched, since one that was not may never have been silent.
func (p *peer) adopt(incarnation Incarnation, now time.Duration) {
	if p.current != 0 && (p.watched || incarnation == 0) {
		p.retired = append(p.retired[max(0, len(p.retired)+1-maxRetired):], p.current)
	}
	p.current, p.adoptedAt, p.machineAt, p.beatAt = incarnation, now, 0, 0
}

// Way is how to send an envelope.
type Way struct {
	Addr string
	// Sure means that the last may have been lost, so this one is worth a way that resends.
	Sure bool
}

// Stamp returns the header of an envelope to a node, and the way to send it.
// A node with no name is known only by its address.
func (t *Table) Stamp(now time.Duration, to cluster.Node, bulk bool) (Header, Way) {
	t.now = now
	h := Header{
		From: t.self, Incarnation: t.incarnation, Sent: now, Trip: t.pace.trip, Sync: t.disk.usual, Lag: t.Lag(t.self.Name),
		Brisk: t.brisk(), Busy: now < t.busyUntil, Bulk: bulk, Stalled: t.Stalled(t.self.Name),
	}
	if to.Name == "" || to.Name == t.self.Name {
		return h, Way{to.Addr, true}
	}
	p := t.get(to)
	h.To, h.Echo, h.Held, h.EchoOf, h.Watching, h.Overdue = p.current, p.echo, now-p.echoAt, p.echoOf, p.watched, t.overdue(p)
	way := Way{p.node.Addr, !p.answers || h.Overdue || p.missesUs}
	if !p.watched && now >= p.watchesUntil {
		way.Sure = p.confirmed < p.sentAt || p.sentAt == 0 // no heartbeat would show a loss
	}
	if now >= p.machineAt && !bulk {
		machine := t.machine
		h.Machine, p.machineAt = &machine, now+machineEvery
	}
	if !bulk {
		p.sentAt, p.beatAt = now, now+t.beatEvery(p)
	}
	if p.tryElsewhere = !p.tryElsewhere; p.tryElsewhere && !p.answers && p.elsewhere != "" {
		way.Addr = p.elsewhere
	}
	return h, way
}

// Suggest gives an address at which a silent node has been heard by someone else.
func (t *Table) Suggest(node cluster.Node) {
	if p := t.byName[node.Name]; p != nil && !p.answers {
		p.elsewhere = node.Addr
	}
}

// Heard returns the address of a node that has lately been heard.
func (t *Table) Heard(name string) (cluster.Node, bool) {
	if p := t.byName[name]; p != nil && p.current != 0 {
		return p.node, true
	}
	return t.self, name == t.self.Name
}

// Missing returns the names of the watched nodes that are not Alive.
func (t *Table) Missing() (names []string) {
	for _, p := range t.sorted {
		if p.watched && !p.answers {
			names = append(names, p.node.Name)
		}
	}
	return names
}

// Zone returns that of a watched node.
func (t *Table) Zone(name string) string { return t.byName[name].node.Zone }

// Tick advances time, and returns the nodes that are due a heartbeat.
func (t *Table) Tick(now time.Duration) (due []cluster.Node) {
	// Time that this process spent paused or held up says nothing about the others.
	ran, waited := min(now-t.ticked, t.interval), min(now-t.ticked, max(t.interval, 2*RestTick))
	t.now, t.ticked, t.ran = now, now, t.ran+ran
	t.sorted = slices.DeleteFunc(t.sorted, func(p *peer) bool {
		unused := !p.watched && now-p.lastUsed > forgetAfter
		if unused {
			delete(t.byName, p.node.Name)
		}
		return unused
	})
	for _, p := range t.sorted {
		if p.met = p.watched && (p.met || p.answers); p.met || !p.watched {
			p.hearsay = hearsay{}
		}
		switch p.unheard += ran; {
		case p.answers:
			p.quiet += ran // heartbeats go only at ticks, so a tick counts for no more than one
		case p.watched:
			p.quiet += waited
		default:
			p.quiet = 0
		}
		if t.overdue(p) {
			t.rouse(2 * t.patience())
			p.beatAt = min(p.beatAt, p.sentAt+t.interval/2)
		}
		judged := p.answers && (t.brisk() || !p.watched)
		if deaf := min(p.unheard, p.held+p.quiet); judged && max(p.quiet, deaf) >= t.patience()+min(p.trip, t.patience()) {
			p.answers, p.quiet = false, 0
			if p.watched {
				t.NoteWork(now) // so that resting partners look too
			}
		}
		if (p.watched || now < p.watchesUntil) && now+t.interval/8 >= p.beatAt { // ticks are never quite on time
			due = append(due, p.node)
		}
	}
	return due
}

// Down notes that a connection to addr was refused, which tells of a
// dead process sooner than silence does.
func (t *Table) Down(now time.Duration, addr string) {
	for _, p := range t.sorted {
		if p.node.Addr == addr && p.answers {
			p.answers, p.quiet, p.confirmed, p.beatAt = false, 0, now, 0
		}
	}
}

// Alive reports whether messages have lately gone both to the node and back.
func (t *Table) Alive(name string) bool {
	p := t.byName[name]
	return name == t.self.Name || p != nil && p.answers
}

// Met reports whether the node has been Alive since it was last watched.
func (t *Table) Met(name string) bool {
	p := t.byName[name]
	return p != nil && p.met
}

// Watched reports whether heartbeats go to the node.
func (t *Table) Watched(name string) bool {
	p := t.byName[name]
	return p != nil && p.watched
}

// Wanted reports whether any node has lately asked for heartbeats, as those do
// whose descriptors give this node a seat.
func (t *Table) Wanted() bool {
	return slices.ContainsFunc(t.sorted, func(p *peer) bool { return t.now < p.watchesUntil })
}

// Silence returns how long a watched node has not been Alive.
func (t *Table) Silence(name string) time.Duration {
	if p := t.byName[name]; p != nil && !p.answers {
		return p.quiet
	}
	return 0
}

// CountSilent returns how many nodes are watched, and how many of those have had such a Silence.
func (t *Table) CountSilent(while time.Duration) (watched, silent int) {
	for _, p := range t.sorted {
		if !p.watched {
			continue
		}
		if watched++; !p.answers && p.quiet >= while {
			silent++
		}
	}
	return watched, silent
}

// Unanswered returns how long this node has run since any other answered it.
func (t *Table) Unanswered() time.Duration { return t.ran - t.answeredAt }

// Trip returns the latest round trip to a node, through the loops at both ends, or zero if there is none.
func (t *Table) Trip(name string) time.Duration {
	if p := t.byName[name]; p != nil && p.answers {
		return p.trip
	}
	return 0
}

// NoteSlow marks a node that has kept a read waiting.
func (t *Table) NoteSlow(name string) {
	if p := t.byName[name]; p != nil {
		p.slowAt = t.now
	}
}

// SlowAgo returns how long ago a live node last kept a read waiting. It is zero if the node is silent.
func (t *Table) SlowAgo(name string) time.Duration {
	if p := t.byName[name]; p != nil && p.answers {
		return t.now - p.slowAt + 1
	}
	return 0
}

// Stalled reports whether the node says that its disk is not keeping up.
func (t *Table) Stalled(name string) bool {
	if p := t.byName[name]; p != nil {
		return p.stalled
	}
	return name == t.self.Name && t.now < t.stalledUntil
}

// Incarnation returns the node's current start, or zero if it has not been heard.
func (t *Table) Incarnation(name string) Incarnation {
	if name == t.self.Name {
		return t.incarnation
	}
	if p := t.byName[name]; p != nil {
		return p.current
	}
	return 0
}

// Machine returns what the node last said of itself.
func (t *Table) Machine(name string) (cluster.Machine, bool) {
	if p := t.byName[name]; p != nil && p.machine != nil {
		return *p.machine, true
	}
	return t.machine, name == t.self.Name
}

// Partners returns the watched nodes that are Alive, by name.
func (t *Table) Partners() []cluster.Node {
	var partners []cluster.Node
	for _, p := range t.sorted {
		if p.watched && p.answers {
			partners = append(partners, p.node)
		}
	}
	return partners
}
