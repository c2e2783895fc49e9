package node

import (
	"slices"
	"time"

	"meterline/internal/balance"
	"meterline/internal/cluster"
	"meterline/internal/protocol"
)

const (
	// unknownRoom stands in for a disk that does not tell its size.
	unknownRoom = 1 << 40

	describeEvery = 500 * time.Millisecond
	// leaveQuiet is how long nobody must have needed a leaving node before it may go.
	leaveQuiet = 2 * time.Second
	// blankQuiet takes its place for a node that has had no seat since it started. It may be wiped
	// and cut off, and must wait until its status would show that it hears of no range.
	blankQuiet = 20 * time.Second
	countLag   = 4 * time.Second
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
	// Stalled means that a sync of the log is long overdue.
	Stalled bool
}

type housekeeping struct {
	gauges        Gauges
	machine       cluster.Machine
	leaving, full bool
	partnersStale bool
	wasSeated     bool
	room          int64 // free bytes beyond the reserve
	load          balance.LoadFilter
	pressure      balance.Pressure
	silent        []string // partners whose silence has been logged

	gaugedAt, describeAt, balanceAt, twinsAt time.Duration
	// neededAt is when a leaving node was last found to be of use.
	neededAt, refusedLeaveAt time.Duration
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
	n.gauges, n.gaugedAt, n.full, n.room = g, n.now, full, max(g.Free-reserve, 0)
	if g.Total == 0 {
		n.room = unknownRoom
	}
	n.Seats.SetDiskFull(full)
}

// Leave starts handing over all seats, and reports the progress. It lasts until the node stops.
func (n *Node) Leave() protocol.LeaveReply {
	reply, status := protocol.LeaveReply{Seats: len(n.Seats.Ranges())}, n.Status()
	if !n.leaving && reply.Seats > 0 && status.Status.Nodes <= cluster.Voters {
		// The count of nodes lags, so one that has just been added gets a moment to show.
		if n.refusedLeaveAt == 0 || n.now-n.refusedLeaveAt > 2*countLag {
			n.refusedLeaveAt = n.now
		}
		reply.Fault = n.fault(protocol.Unavailable, "cannot leave until there are five other nodes; add one")
		if n.now-n.refusedLeaveAt > countLag {
			reply.Fault.Code = protocol.Invalid
		}
		return reply
	}
	n.leaving = true
	n.Seats.SetDraining(true)
	for _, st := range n.Stores.Stores() {
		reply.Stores++
		reply.Bytes += st.Status().Bytes
	}
	// Holding nothing is not enough: a wiped node has seats that it has yet to
	// hear of, and a range that has just dropped it may not have synced that.
	sure := status.Fault.Code == protocol.OK && status.Status.RangesUnavailable == 0 &&
		!slices.Contains(status.Status.SilentNodes, n.Self.Name)
	if reply.Seats > 0 || reply.Stores > 0 || n.peers.Wanted() || !sure || n.neededAt == 0 {
		n.neededAt = n.now
	}
	quiet := blankQuiet
	if n.wasSeated {
		quiet = leaveQuiet
	}
	// Time spent paused shows nothing, and is noticed only at the next tick.
	reply.Done = min(n.now, n.balanceAt)-n.neededAt >= quiet
	return reply
}

// Machine returns what the node tells others of itself.
func (n *Node) Machine() cluster.Machine { return n.machine }

func (n *Node) keepHouse() {
	if n.partnersStale {
		n.partnersStale = false
		n.peers.Watch(slices.Concat(n.Seats.Partners(), n.met))
	}
	if n.now >= n.describeAt {
		n.describeAt = n.now + describeEvery
		n.describe()
	}
	if n.now >= n.balanceAt {
		if late := n.now - n.balanceAt; n.balanceAt > 0 && late > balance.PlanEvery {
			n.balancer.NotePause(n.now, late)
			n.neededAt = n.now
		}
		n.balanceAt = n.now + balance.PlanEvery
		n.logSilences()
		n.dismissTwins()
		if led := n.Seats.Led(n.now); len(led) > 0 {
			ranges := make([]balance.Range, len(led))
			for i := range led {
				ranges[i] = balance.Range{LedRange: &led[i], Do: &led[i]}
			}
			n.balancer.Plan(n.now, ranges, n.surroundings())
		}
	}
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
		Node: n.Self, Cores: max(n.gauges.Cores, 1),
		Partners: len(partners), Leaving: n.leaving, Full: n.full,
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
		m.Seats, n.wasSeated = m.Seats+1, true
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
	m.Capacity, m.Ties = m.Bytes+n.room, cluster.TiesTo(fellows)
	m.Load = min(n.load.Update(n.now, n.gauges.CPU, m.Work)/float64(m.Cores), 1)
	m.Load = max(m.Load, n.pressure.Update(n.gaugedAt, n.gauges.Looped, n.gauges.Refused+n.Seats.Refused()))
	n.machine = m
	n.peers.SetSelf(m, n.gauges.Stalled)
	n.index.SetMachine(m)
	n.index.SetPartners(partners)
}

func (n *Node) surroundings() *balance.Surroundings {
	around := &balance.Surroundings{Self: n.machine}
	_, around.MeanLoad, around.MeanSeats = n.index.Mean()
	status, ok := n.index.Status()
	if around.Undercounted = !ok || status.RangesUnavailable > status.Ranges/20; ok {
		around.Nodes, around.MeanBytes = status.Nodes, status.Bytes*cluster.Copies/int64(max(status.Nodes, 1))
	}
	for _, name := range n.peers.Missing() {
		around.Silences = append(around.Silences, n.peers.Silence(name))
	}
	for _, partner := range n.peers.Partners() {
		if m, ok := n.peers.Machine(partner.Name); ok && !n.peers.Stalled(partner.Name) {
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
