package replica

import (
	"math/rand/v2"
	"slices"

	"meterline/internal/cluster"
)

// fitness ranks seats as leaders. What is wrong now ranks below what was wrong lately,
// since that may be long over, and a leader that can take no writes is of no use at all.
type fitness int

const (
	unfit fitness = iota
	full
	latelyJammed
	latelyStalled
	outgoing
	draining
	witness
	copyingKeeper
	leavingKeeper
	wholeKeeper
)

func (s *seat) fitness(other cluster.Seat) fitness {
	h := s.host
	report, stalled := s.reportOf(other), h.Peers.Stalled(other.Node.Name)
	switch {
	case report == nil || other.Standing == cluster.Learner || stalled && report.Backlogged:
		return unfit
	case (report.Hears < s.reported.Hears || stalled && other.ID != s.id) && !h.diskFull:
		return unfit // among slow disks the lead would go round and round
	case !s.hasRoom(other):
		return full
	case report.Jammed:
		return latelyJammed
	case stalled:
		return latelyStalled
	case other.ID == s.state.Replaces:
		return outgoing
	case report.Draining && other.Keeper && report.Whole && !report.Replaying && s.isOnlyLeaving(other):
		return leavingKeeper // a copy may take hours, and until then no other could settle a point in doubt
	case report.Draining:
		return draining
	case !other.Keeper:
		return witness
	case !report.Whole || report.Replaying:
		return copyingKeeper
	}
	return wholeKeeper
}

// isOnlyLeaving is false of a seat that shuns the lead because its machine is slow, or about to stop.
func (s *seat) isOnlyLeaving(other cluster.Seat) bool {
	machine, _ := s.host.Peers.Machine(other.Node.Name)
	return machine.Leaving && !machine.Stopping && !s.host.Peers.Slow(other.Node.Name)
}

// successor returns a caught-up seat that is fitter to lead than this one, or zero.
func (s *seat) successor() (best cluster.Seat) {
	self, _ := s.state.Descriptor.Seat(s.id)
	// Its own report is about to come, unless it cannot sync what it recovered.
	if s.reportOf(self) == nil && s.host.Durable(s.clearedTicket) {
		return best
	}
	bestFitness := s.fitness(self)
	for _, other := range s.state.Descriptor.Seats {
		fitness := s.fitness(other)
		// In a partial partition, only a seat that reaches both sides can serve both. One that was resting finds a death late.
		if fitness >= outgoing && s.canSync(other) && s.reportOf(other).Hears > max(s.reported.Hears, s.liveSeats()) &&
			s.host.now-s.leader.linksChangedAt > linksSettle*7/4+s.roundTrip() {
			fitness += wholeKeeper
		}
		tied := best.ID != 0 && fitness == bestFitness && s.precedes(other.ID, best.ID)
		if (fitness > bestFitness || tied) && s.keepsUp(other.ID) && !s.isJammed(other) {
			best, bestFitness = other, fitness
		}
	}
	return best
}

// precedes orders equally fit seats, differently in each range. The halves of a split
// have the same seats, so in any one order all of a machine's leads would fall to one other.
func (s *seat) precedes(a, b cluster.SeatID) bool {
	rank := func(id cluster.SeatID) uint64 { return rand.NewPCG(uint64(s.rangeID), uint64(id)).Uint64() }
	return rank(a) < rank(b)
}

// keepsUp reports whether a seat was close behind the leader at the last check.
func (s *seat) keepsUp(id cluster.SeatID) bool {
	match := s.leader.progressOf(id).match
	return match+maxInflight >= s.leader.lastAtCheck && match >= s.state.Descriptor.Changed.Index
}

// lastResortTicks is how long the lead waits before it goes to a seat in poor standing.
// When all disks have stalled together, the leader's may only be the last to recover.
const lastResortTicks = 4

func (s *seat) yieldIfUnfit() {
	to := s.successor()
	if s.leader.outrankedTicks++; to.ID == 0 || !s.couldElect() {
		s.leader.outrankedTicks = 0
	} else if s.fitness(to) >= outgoing || s.leader.outrankedTicks > lastResortTicks {
		s.transfer(to.ID)
	}
}

func (s *seat) transfer(to cluster.SeatID) bool {
	l, now := s.leader, s.host.now
	// An election that no majority can sync would leave the range with no leader.
	if now < l.transferAt || !s.couldElect() {
		return false
	}
	self, _ := s.state.Descriptor.Seat(s.id)
	planned := s.fitness(self) >= outgoing
	if planned && l.deletes.PutsOff(now) {
		return false
	}
	if l.heir, l.heirBy, l.transferAt = to, now, never; planned {
		l.heirBy += addsAwaited
	}
	s.passLeadIfDue()
	s.touch()
	return true
}

// addsAwaited is how long a planned transfer waits for gatherers' adds to commit. A leader that is deposed first leaves them in doubt.
const addsAwaited = 2 * busyBeat

func (s *seat) passLeadIfDue() {
	l, now := s.leader, s.host.now
	hasAdds := func(p proposal) bool {
		return slices.ContainsFunc(p.writes, func(w Write) bool { return w.isGathered() && !w.answered })
	}
	if l.heir == 0 || now < l.heirBy && slices.ContainsFunc(l.proposed, hasAdds) {
		return
	}
	// Writes wait during a transfer, in takeEntry, so one that fails is not repeated at once.
	l.ticksFrom = now + min(2*s.roundTrip(), idleBeat)
	l.transferAt = l.ticksFrom + 3*transferBeats*busyBeat
	s.host.Peers.NoteWork(now) // Raft times a transfer in ticks
	s.raft.TransferLeader(uint64(l.heir))
	l.heir = 0
}
