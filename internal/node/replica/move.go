package replica

import (
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/presplit"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
)

// LedRange is a range that this machine leads, and the changes that can be made
// to it. A change that is unsafe or untimely is declined, whatever the caller's
// policy. It is valid until the Host's next input.
type LedRange struct {
	Descriptor cluster.Descriptor
	Leader     cluster.SeatID
	Members    []Member
	Stats      cluster.RangeStats
	// Settled means that no move, split or change of keepers is under way.
	Settled bool
	// Changing means that a change is proposed and not yet applied, or that the lead is being passed on.
	Changing bool
	// LogFill is the log's size as a share of the bound at which writes are refused.
	LogFill float64
	// PinsLog means that it is a new right half, whose left half can trim no log until this one's floor rises.
	PinsLog bool
	// Unchanged is how long the descriptor, the plan and the leader have been as they are.
	Unchanged time.Duration
	Writes    WriteWork
	// WideShare is the part of the keepers' reads that is for scans of many meters.
	WideShare float64
	Offers    []Offer
	// Plan is nil unless it is being presplit. Samples may lead to one.
	Plan    *presplit.Plan
	Samples *presplit.Pool

	seat *seat
	// readMiddle is set if another keeper has over twice the leader's load.
	readMiddle *keys.Key
}

// Member is one seat, as its leader sees it.
type Member struct {
	cluster.Seat
	Machine cluster.Machine
	// Running seats are live and have been cleared. Only they can be Whole.
	Running, Whole bool
	// Replaying keepers serve no reads yet.
	Replaying bool
	// Silence is how long the node has not answered, which may be longer than this process has run.
	Silence time.Duration
	// Stalled means that its disk has lately been far too slow, that the log's entries do not reach it, or that it holds up the floor.
	Stalled   bool
	Forgotten bool
	// ReadLoad is the cores that this keeper spends on the range's reads.
	ReadLoad float64
	// Bytes is the size of its copy so far.
	Bytes int64
}

// Led returns the ranges that this machine leads with a live majority.
func (h *Host) Led(now time.Duration) []LedRange {
	h.now = now
	led := make([]LedRange, 0, len(h.ordered)/cluster.Voters)
	for _, s := range h.ordered {
		if s.leader == nil || !s.hasLiveMajority() || s.state.Applied.Term != s.leader.term {
			continue
		}
		r := LedRange{
			Descriptor: s.state.Descriptor, Leader: s.id, Stats: s.stats(), Settled: s.state.Settled(),
			LogFill: s.logFill(), PinsLog: s.state.Sibling == 0 && s.state.Floor < s.state.LastSplit,
			Unchanged: now - max(s.changedAt, s.leader.since), Writes: s.usage.writeWork(), seat: s,
			Offers: s.freshOffers(), Samples: &s.leader.samples, Changing: s.leader.changing != 0 || now < s.leader.transferAt,
		}
		r.Members = make([]Member, 0, len(r.Descriptor.Seats))
		for _, other := range r.Descriptor.Seats {
			r.Members = append(r.Members, s.member(other))
		}
		if plan, planned := s.state.Presplit.Get(); planned {
			r.Plan = &plan
		}
		r.weighReads()
		led = append(led, r)
	}
	return led
}

func (s *seat) member(other cluster.Seat) Member {
	m := Member{
		Seat: other, Silence: s.host.Peers.Away(other.Node.Name), Forgotten: s.isFenced(other.ID),
		Stalled: s.host.Peers.Stalled(other.Node.Name) || s.isJammed(other) || s.holdsUpFloor(other),
	}
	var known bool
	if m.Machine, known = s.host.Peers.Machine(other.Node.Name); !known {
		m.Machine = cluster.Machine{Node: other.Node}
	}
	if report := s.reportOf(other); report != nil {
		// A keeper that is behind the trimmed log has a hole, though it does not know yet.
		stranded := s.host.now-s.leader.since > reportGrace && max(report.Flushed, s.leader.progressOf(other.ID).match) < s.log.Base().Index
		m.Running, m.Whole, m.ReadLoad = true, report.Whole && other.Keeper && !stranded, report.ReadLoad
		m.Bytes, m.Replaying = report.Bytes, report.Replaying
	}
	return m
}

// wholeKeepers counts the live, whole keepers with a vote, apart from one.
func (s *seat) wholeKeepers(except cluster.SeatID) int {
	count := 0
	for _, other := range s.state.Descriptor.Seats {
		if other.ID != except && other.Standing != cluster.Learner && s.member(other).Whole {
			count++
		}
	}
	return count
}

// mayLoseKeeper reports whether a seat's copy can be spared. A whole keeper goes
// only if three others are whole, and no keeper goes if it may be the last.
func (s *seat) mayLoseKeeper(id cluster.SeatID) bool {
	other, _ := s.state.Descriptor.Seat(id)
	m := s.member(other)
	switch {
	case !m.Keeper || s.isGone(id):
		return true
	case !s.siblingIsSafe():
		return false // it may have missed the split, and only this log can take it past that
	case m.Whole:
		return s.wholeKeepers(id) >= cluster.Copies
	}
	return s.wholeKeepers(id) > 0
}

// Middle returns a key that halves the range's bytes, or its recent load.
func (r *LedRange) Middle(byLoad bool) (keys.Key, bool) {
	if byLoad && r.readMiddle != nil {
		return *r.readMiddle, true
	}
	if r.seat.store == nil {
		return keys.Key{}, false
	}
	return r.seat.store.SplitKey(byLoad)
}

// SplitAt cuts the range at a key inside it.
func (r *LedRange) SplitAt(at keys.Key, level uint8) bool {
	s := r.seat
	// One log must order the claims of a setting and its values.
	if keys.Space(keys.SpaceSettings).Contains(at) {
		if at = keys.Space(keys.SpaceSettings).Start; !s.state.Descriptor.Span.Start.Less(at) {
			return false
		}
	}
	// A meter's records change at once.
	if keys.MeterRecords.Contains(at) {
		if at = keys.First(keys.FirstID(at.Series)); !s.state.Descriptor.Span.Start.Less(at) {
			return false
		}
	}
	// The right half can elect no leader until a majority has applied the split. In a flood, a seat that commits
	// do not wait for may be half a second behind, and one that they do wait for may still be replaying the log.
	prompt := func(other cluster.Seat) bool {
		return s.keepsUp(other.ID) && s.leader.progressOf(other.ID).match >= s.leader.commitAtCheck && !s.member(other).Replaying
	}
	if !s.state.Settled() || s.store == nil || s.behindOnFeed() || s.wholeKeepers(0) < cluster.Copies || !s.state.Descriptor.Majority(prompt) {
		return false
	}
	if s.leader.deletes.PutsOff(s.host.now) || s.hasOldDebts() {
		return false
	}
	right := s.host.newRangeID()
	change := rangestate.Change{Action: rangestate.Split, At: at, Number: right, Level: level}
	if r.Stats.Bytes < cheapToReorder {
		change.Seats = s.state.Descriptor.Turned(right)
	}
	if !s.proposeChange(&change) {
		return false
	}
	s.leader.split = s.leader.changing
	return true
}

// The right half of a range of under cheapToReorder bytes deals its keepers' orders anew. A
// young cluster's ranges all come from one, and one machine would get every query of a kind.
const cheapToReorder = 256 << 20

// Replace starts to move a seat to another node, as a keeper or as a witness.
func (r *LedRange) Replace(id cluster.SeatID, to cluster.Node, keeper bool) bool {
	s, d := r.seat, &r.seat.state.Descriptor
	_, seated := d.Seat(id)
	if _, taken := d.SeatOn(to.Name); !seated || taken || d.Moving() || !s.mayLoseKeeper(id) {
		return false
	}
	learner := cluster.Seat{ID: s.host.NewSeatID(), Node: to, Standing: cluster.Learner, Keeper: keeper}
	return s.proposeChange(&rangestate.Change{Action: rangestate.AddLearner, Seat: learner, Number: uint64(id)})
}

// SetKeeper makes a seat a keeper or a witness.
func (r *LedRange) SetKeeper(id cluster.SeatID, keeper bool) bool {
	s := r.seat
	other, seated := s.state.Descriptor.Seat(id)
	if !seated || other.Keeper == keeper || !keeper && !s.mayLoseKeeper(id) {
		return false
	}
	other.Keeper, other.Order = keeper, cluster.AnyOrder
	return s.proposeChange(&rangestate.Change{Action: rangestate.SetRole, Seat: other})
}

// Transfer passes the lead to another seat that is as fit for it.
func (r *LedRange) Transfer(id cluster.SeatID) bool {
	s := r.seat
	self, _ := s.state.Descriptor.Seat(s.id)
	other, seated := s.state.Descriptor.Seat(id)
	return seated && id != s.id && s.fitness(other) >= max(s.fitness(self), outgoing) && s.keepsUp(id) && s.transfer(id)
}

// recordAddresses keeps the descriptor, which clients go by, in step with nodes that have moved house.
func (s *seat) recordAddresses() {
	for _, other := range s.state.Descriptor.Seats {
		if node, heard := s.host.Peers.Heard(other.Node.Name); heard && node != other.Node && s.reportOf(other) != nil {
			other.Node = node
			s.proposeChange(&rangestate.Change{Action: rangestate.Rejoin, Seat: other})
		}
	}
}

// A move holds up every other repair of its range. So one that is down to its last copy waits only lastCopyPatience for a silent node.
const lastCopyPatience = 2 * time.Second

// continueMove takes the next step of a move, whichever leader began it. The last is to give a new keeper its order.
func (s *seat) continueMove() {
	h, d := s.host, &s.state.Descriptor
	if _, joint := d.InStanding(cluster.Outgoing); joint {
		s.proposeChange(&rangestate.Change{Action: rangestate.LeaveJoint})
		return
	}
	learner, moving := d.InStanding(cluster.Learner)
	if !moving {
		if keeper, ok := d.Vacancy(); ok {
			s.proposeChange(&rangestate.Change{Action: rangestate.SetRole, Seat: keeper})
		}
		return
	}
	p := s.leader.progressOf(learner.ID)
	began := max(s.changedAt, s.leader.since)
	giveUp := func(why string) {
		if s.proposeChange(&rangestate.Change{Action: rangestate.DropLearner, Seat: learner}) {
			s.logger.Info("giving up a move", "to", learner.Node.Name, "why", why)
		}
	}
	switch ready := s.reportOf(learner) != nil && s.keepsUp(learner.ID); {
	case s.member(learner).Machine.Stopping:
		giveUp("the new seat's node is stopping")
	case ready && s.state.Replaces != s.id && s.mayLoseKeeper(s.state.Replaces):
		s.proposeChange(&rangestate.Change{Action: rangestate.EnterJoint, Seat: learner})
	case ready && h.now-began > learnerPatience:
		giveUp("the old seat cannot be spared")
	case h.now-max(began, p.activeAt) > learnerPatience:
		giveUp("the new seat is silent")
	case h.now-began > lastCopyPatience && h.Peers.Silence(learner.Node.Name) > lastCopyPatience && s.wholeKeepers(0) == 1:
		giveUp("the new seat is silent, and one copy is left")
	case h.now-began > learnerPatience && (h.Peers.Stalled(learner.Node.Name) || !s.hasRoom(learner)):
		giveUp("the new seat's disk is stalled or full")
	case p.stuckChecks > int(learnerPatience/busyBeat):
		giveUp("the new seat does not catch up")
	case p.activeAt == 0:
		s.sendNews(learner)
	}
}

// Entering names the keepers that are being added to this machine's ranges.
func (h *Host) Entering() (names []string) {
	for _, s := range h.ordered {
		for _, other := range s.known().Seats {
			if other.Keeper && (other.Standing == cluster.Learner || other.Standing == cluster.Incoming) {
				names = append(names, other.Node.Name)
			}
		}
	}
	return names
}
