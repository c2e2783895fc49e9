package node

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/balance"
	"meterline/internal/node/replica"
	"meterline/internal/wire/protocol"
)

const (
	// unknownRoom stands in for a disk that does not tell its size.
	unknownRoom = 1 << 40

	// seatsShowIn is how long a node that has lost its disk takes to hear of all its seats, idle ones included.
	seatsShowIn = 3 * time.Second

	// statusLag is how long the tree may still hold what a node said of its ranges before it was restarted.
	statusLag = 5 * time.Second

	describeEvery = 500 * time.Millisecond
)

// Gauges are the measurements that only the node's driver can make.
type Gauges struct {
	// CPU is the time that the process has used so far, on its Cores.
	CPU   time.Duration
	Cores int
	// Looped is how long the loop has had work so far, and Refused how many calls were turned away as too many.
	Looped  time.Duration
	Refused int64
	// Free and Total are the disk's bytes.
	Free, Total int64
	// Stalled means that a sync of the log, or a read of a file, is long overdue.
	Stalled bool
	// LongestSync is the longest since the last measurement, finished or not.
	LongestSync time.Duration
}

type housekeeping struct {
	gauges  Gauges
	machine cluster.Machine
	full    bool

	cutOff, sidelined bool
	// seatsKnownAt is when a node that started with no seat will have heard of all that it has.
	seatsKnownAt  time.Duration
	departure     departure
	drain         drain
	partnersStale bool
	room          int64 // free bytes beyond the reserve
	load          balance.LoadFilter
	pressure      balance.Pressure
	silent        []string // partners whose silence has been logged

	gaugedAt, describeAt, balanceAt, twinsAt, partnersAt time.Duration
	// heldUntil keeps the balancer from beginning anything that a shutdown would interrupt.
	heldUntil time.Duration
}

// SetGauges gives new measurements.
func (n *Node) SetGauges(g Gauges) {
	// The reserve leaves room for the entries and flushes that free space.
	reserve := min(max(g.Total/32, min(g.Total/4, 64<<20)), 2<<30)
	if n.full {
		reserve += reserve / 4
	}
	full := g.Total > 0 && g.Free < reserve
	if full != n.full {
		n.logger.Warn("disk space changed", "full", full, "free", g.Free)
	}
	if full != n.full || g.Stalled != n.gauges.Stalled {
		n.describeAt = 0
	}
	if lasted := n.now - n.gaugedAt; lasted > 0 {
		n.Seats.SetBusy(float64(max((g.CPU-n.gauges.CPU)/time.Duration(max(g.Cores, 1)), g.Looped-n.gauges.Looped)) / float64(lasted))
	}
	n.gauges, n.gaugedAt, n.full, n.room = g, n.now, full, max(g.Free-reserve, 0)
	if g.Total == 0 {
		n.room = unknownRoom
	}
	n.Seats.SetDiskFull(full)
	n.peers.NoteSync(g.LongestSync)
}

// Machine returns what the node tells others of itself.
func (n *Node) Machine() cluster.Machine { return n.machine }

// Cleared reports whether the node is Ready and all its seats vote, so that another may be restarted.
func (n *Node) Cleared() bool {
	return n.Ready() && n.now >= n.seatsKnownAt && len(n.index.unseen) == 0 && n.Seats.Cleared()
}

// Unchecked counts the keepers that have yet to verify their files.
func (n *Node) Unchecked() int { return n.countSeats(func(h replica.Held) bool { return h.Unchecked }) }

func (n *Node) countSeats(match func(replica.Held) bool) (seats int) {
	for _, id := range n.Seats.Ranges() {
		if held, _ := n.Seats.Held(id); match(held) {
			seats++
		}
	}
	return seats
}

// unsound says why the node's disk still counts as lost for some range, if it does.
func (n *Node) unsound() string {
	switch {
	case !n.Cleared() || n.cutOff:
		return "its seats are not all cleared to vote"
	case n.gauges.Stalled:
		return "its disk is stalled"
	case n.countSeats(func(h replica.Held) bool { return h.Copying }) > 0:
		return protocol.Copying
	case n.Unchecked() > 0:
		return "its files are being checked for damage"
	}
	return ""
}

func (n *Node) keepHouse() {
	if !n.departure.wasSeated && len(n.Seats.Ranges()) == 0 && (n.seatsKnownAt == 0 || !n.Ready()) {
		n.seatsKnownAt = n.now + seatsShowIn
	}
	if n.partnersStale && n.now >= n.partnersAt {
		n.partnersStale, n.partnersAt = false, n.now+n.Seats.SweepEvery(replica.TickInterval)-replica.TickInterval
		n.peers.Watch(slices.Concat(n.Seats.Partners(), n.met))
	}
	if n.now >= n.describeAt || n.machine.Stopping != n.Seats.Stopping() {
		n.describeAt = nextMultiple(n.now, n.Seats.SweepEvery(describeEvery))
		n.claimSpare()
		n.describe()
		n.noteCutOff()
	}
	if n.now >= n.balanceAt {
		if late := n.now - n.balanceAt; n.balanceAt > 0 && late > balance.PlanEvery {
			n.balancer.NotePause(n.now, late)
			n.departure.neededAt = n.now
		}
		every := balance.PlanEvery
		if len(n.peers.Missing()) == 0 { // or repairs would be spread over more time
			every = n.Seats.SweepEvery(every)
		}
		n.balanceAt = nextMultiple(n.now, every)
		n.peers.Excuse(n.Seats.Misses)
		n.logSilences()
		n.dismissTwins()
		if ranges := n.ledRanges(); len(ranges) > 0 && n.now >= n.heldUntil {
			n.balancer.Plan(n.now, ranges, n.surroundings())
		} else if len(n.peers.Missing()) > 0 {
			n.balancer.NoteAbsences(n.now, n.surroundings())
		}
	}
	n.post.absences = n.listAbsences()
	n.presplit()
}

// presplit runs at every tick, since writes wait for it.
func (n *Node) presplit() {
	if !n.Seats.Presplits() || n.now < n.heldUntil {
		n.index.SetPresplitting(0, false)
		return
	}
	n.peers.NoteWork(n.now)
	status, _ := n.index.Status()
	founding := balance.Founding{Roll: n.index.Roll(), Ranges: status.Ranges, Begun: n.index.Youth().Presplitting}
	_, founding.Leavers = n.index.Leavers()
	n.index.SetPresplitting(n.balancer.Presplit(n.now, n.ledRanges(), founding))
}

func (n *Node) ledRanges() []balance.Range {
	led := n.Seats.Led(n.now)
	ranges := make([]balance.Range, len(led))
	for i := range led {
		ranges[i] = balance.Range{LedRange: &led[i], Do: &led[i], Presplit: &led[i], Next: n.index.RangeAt(led[i].Descriptor.Span.End)}
	}
	return ranges
}

func (n *Node) logSilences() {
	silent := slices.DeleteFunc(n.peers.Missing(), func(name string) bool {
		return !n.peers.Met(name) || n.peers.Silence(name) == 0
	})
	for _, name := range silent {
		if !slices.Contains(n.silent, name) {
			n.logger.Warn("a partner is silent", "name", name)
		}
	}
	for _, name := range n.silent {
		if n.peers.Alive(name) {
			n.logger.Info("a partner answers again", "name", name)
		}
	}
	n.silent = silent
}

// describe refreshes what the peers and the tree are told.
func (n *Node) describe() {
	partners := n.peers.Partners()
	m := cluster.Machine{
		Node: n.Self, Cores: max(n.gauges.Cores, 1), Stopping: n.Seats.Stopping(),
		Partners: len(partners), Leaving: n.departure.stage == leaving, WouldLeave: n.departure.stage == asking, Full: n.full,
	}
	var fellows []string
	for _, id := range n.Seats.Ranges() {
		held, _ := n.Seats.Held(id)
		n.index.hold(&held)
		for _, seat := range held.Route.Seats {
			if seat.Node.Name != n.Self.Name {
				fellows = append(fellows, seat.Node.Name)
			}
		}
		m.Seats, n.departure.wasSeated = m.Seats+1, true
		m.Work += held.Work
		if held.Copying {
			m.Copying++
		}
		if held.Leading {
			m.Leads++
		}
		if held.Keeping {
			m.Keeps++
			m.Bytes += held.Bytes
		}
	}
	// A machine that is about to get its ranges back must not look empty, or it would be sent others.
	offers, offered := n.Seats.Offered()
	m.Keeps, m.Copying, m.Bytes = m.Keeps+offers, m.Copying+offers, m.Bytes+offered
	m.Capacity, m.Ties = m.Bytes+n.room, cluster.TiesTo(fellows)
	m.Load = min(n.load.Update(n.now, n.gauges.CPU, m.Work)/float64(m.Cores), 1)
	m.Pressure = n.pressure.Update(n.gaugedAt, n.gauges.Looped, n.gauges.Refused+n.Seats.Counts().WritesRefused)
	n.machine = m
	n.peers.SetSelf(m, n.gauges.Stalled)
	n.index.SetMachine(m)
	n.index.SetUpgrade(n.versions.spoken.Latest > n.Version(), n.Seats.RangesBehind())
	n.index.SetPartners(partners)
	n.index.SetVersion(n)
}

func (n *Node) surroundings() *balance.Surroundings {
	around := &balance.Surroundings{Self: n.machine}
	_, around.MeanLoad, around.MeanSeats = n.index.Mean()
	status, ok := n.index.Status()
	if around.Undercounted = !ok || status.RangesUnavailable > status.Ranges/20; ok {
		around.Nodes, around.MeanBytes = status.Nodes, status.Bytes*cluster.Copies/int64(max(status.Nodes, 1))
	}
	around.Entering, around.Presplitting = n.Seats.Entering(), n.index.Youth().Presplitting
	for _, name := range n.peers.Missing() {
		around.Absent = append(around.Absent, balance.Absence{Zone: n.peers.Zone(name), Silence: n.peers.Away(name)})
	}
	for _, partner := range n.peers.Partners() {
		if m, ok := n.peers.Machine(partner.Name); ok && !n.peers.Stalled(partner.Name) && !n.peers.Slow(partner.Name) {
			around.Partners = append(around.Partners, m)
		}
	}
	for _, m := range n.index.Candidates() {
		if name := m.Node.Name; !n.peers.Watched(name) && name != n.Self.Name {
			around.Strangers = append(around.Strangers, m)
		}
	}
	return around
}
