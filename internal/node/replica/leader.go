package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/presplit"
	"meterline/internal/node/peers"
	"meterline/internal/node/replica/deletes"
	"meterline/internal/node/replica/hold"
	"meterline/internal/node/replica/ordering"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// leader is the state that a seat has only while it leads.
type leader struct {
	since time.Duration
	term  uint64
	// inherited is the last index that the seat had when it took the lead.
	inherited uint64
	memo      memo
	writeQueue
	// trail is nil until the first entry of the term is applied.
	trail   *ordering.Trail
	erasing erasing
	fencing
	adding
	deletes  *deletes.Queue
	turning  turning
	heldUp   hold.Wait
	samples  presplit.Pool
	progress map[cluster.SeatID]*progress

	// changing is the proposal of the one change that is not yet applied, and split that of the latest split.
	changing, split uint64
	// retaining counts the changes of the retention that it has proposed, and not yet applied.
	retaining int
	// changeAt is when the latest entry other than point writes was proposed.
	changeAt time.Duration
	// siblingSafe is the latest split whose right half is known to have its floor.
	siblingSafe   uint64
	findSiblingAt time.Duration
	// copyEndsBy is when a log that has outgrown MaxLogBytes for lack of a keeper must be back within it.
	copyEndsBy time.Duration

	beatAt, checkAt time.Duration
	// These are the last and the committed index at the previous check for lagging followers.
	lastAtCheck, commitAtCheck uint64
	woken                      bool
	// lonelyTicks counts the ticks without a live majority.
	lonelyTicks int
	// outrankedTicks counts those in a row at which a fitter seat could have been elected.
	outrankedTicks int
	transferAt     time.Duration
	// heir, unless zero, is to get the lead by heirBy.
	heir   cluster.SeatID
	heirBy time.Duration
	// ticksFrom is when Raft begins to time a transfer. One that it gave up too soon would depose this seat for an heir that cannot win.
	ticksFrom time.Duration
	// linksChangedAt is when a seat last reported hearing more or fewer of the others.
	linksChangedAt time.Duration
	// storesAhead and formerStores decide whether a loss needs a salvage.
	storesAhead, formerStores inquiry
	departed                  rollOfDeparted
	offers                    []Offer
}

// progress is what the leader knows of one seat.
type progress struct {
	// report is nil until the seat, under incarnation start, is known to run.
	report     *Report
	start      peers.Incarnation
	reportedAt time.Duration
	activeAt   time.Duration
	rejoining  uint64
	match      uint64
	// spared means that the latest entries went to it unhurried.
	spared bool
	// stuckChecks counts the checks at which the seat was behind, and no further than before.
	stuckChecks int
	// farChecks counts those in a row at which it was farBehind.
	farChecks int
	notice    commitNotice
}

func (l *leader) progressOf(id cluster.SeatID) *progress {
	if l.progress[id] == nil {
		l.progress[id] = new(progress)
	}
	return l.progress[id]
}

func (s *seat) takeLead() {
	s.leader = &leader{
		since: s.host.now, changeAt: s.host.now, term: s.raft.BasicStatus().GetTerm(), inherited: s.log.Last().Index,
		progress: map[cluster.SeatID]*progress{}, deletes: deletes.NewQueue(deletingSeat{s}, s.host.Rand), woken: true,
		turning: turning{jobs: jobs{payments: map[uint64]payment{}}},
	}
	s.logger.Debug("leading", "term", s.leader.term)
	s.branchIfOwed()
}

func (s *seat) stepDown() {
	if l := s.leader; l != nil {
		s.leader = nil
		s.abandonWrites(&l.writeQueue, s.fault(protocol.NotLeader, "this seat has lost the lead"))
		if l.trail != nil {
			l.trail.End()
		}
		s.abandonErase(&l.erasing)
		l.deletes.Abandon()
		s.abandonTurns(&l.turning)
		l.abandon(s.fault(protocol.NotLeader, "this seat has lost the lead"))
		s.postponeCampaign()
	}
}

func (s *seat) tickLeader() {
	l, now := s.leader, s.host.now
	s.dropLateWrites()
	l.samples.Expire(now)
	s.sendOldNotices()
	if now >= l.checkAt {
		l.checkAt = now + busyBeat
		s.beatIfDue()
	}
	if !s.hasLiveMajority() {
		s.abandonWrites(&l.writeQueue, s.fault(protocol.Unavailable, s.majorityProblem()))
		if l.lonelyTicks++; l.lonelyTicks > int(linksSettle/TickInterval) {
			s.resign()
		}
		return
	}
	if l.lonelyTicks = 0; s.entriesAreJammed() {
		s.host.jammedUntil = now + jamMemory
		s.resign()
		return
	}
	if s.advanceTurns(); len(l.queued) > 0 || !l.deletes.IsIdle() || l.heir != 0 {
		s.touch()
	}
	// Raft turns a change of voters that it declines into an empty entry, and says nothing.
	if s.state.Applied == s.log.Last() && !s.raft.HasReady() {
		l.changing = 0
	}
	s.yieldIfUnfit()
	s.logVersion(s.host.version)
	s.advanceFences()
	s.continueMove()
	s.recordAddresses()
	s.raiseFloor()
	s.checkpointIfDue()
	s.pulseIfDue()
	s.salvage()
	s.askDeparted()
}

// entriesAreJammed reports whether the leader lacks a majority because seats that
// answer heartbeats, and are well, get no entries. Large messages may fail where small ones pass.
func (s *seat) entriesAreJammed() bool {
	d := &s.state.Descriptor
	return slices.ContainsFunc(d.Seats, s.isJammed) && !d.Majority(func(other cluster.Seat) bool { return s.canSync(other) && !s.isJammed(other) }) &&
		s.couldElect()
}

func (s *seat) isJammed(other cluster.Seat) bool {
	patience := jamPatience
	if s.host.now < s.host.jammedUntil-jamMemory+jamPatience {
		patience /= 5 // another range has just waited out the same links
	}
	stuck := s.leader.progressOf(other.ID).stuckChecks
	return other.ID != s.id && stuck > 0 && stuck > int((patience+2*s.roundTrip())/busyBeat) && s.reportOf(other) != nil
}

// couldElect reports whether a majority may be able to sync a vote. Seats that this one does not hear may vote for the next.
func (s *seat) couldElect() bool {
	return s.state.Descriptor.Majority(func(other cluster.Seat) bool { return s.reportOf(other) == nil || s.canSync(other) })
}

func (s *seat) canSync(other cluster.Seat) bool {
	report := s.reportOf(other)
	return report != nil && !report.Backlogged
}

// resign gives up a lead that is of no use, and lets the others stand first.
// A follower that still heard this leader would vote for no other.
func (s *seat) resign() {
	s.host.counts.LeadersLost++
	if s.startRaft(); s.retired {
		return
	}
	s.elections = 3
	s.postponeCampaign()
	route := s.route()
	s.broadcast(Message{Kind: KindNews, Route: &route})
}

// A follower that is stuck for wakingChecks wakes a resting node. Only quick heartbeats tell a jam from a link that loses everything.
const wakingChecks = 4

// beatIfDue lets an idle range sleep: heartbeats are frequent only while a live
// follower has not acknowledged what the leader had one check ago.
func (s *seat) beatIfDue() {
	l, now := s.leader, s.host.now
	lagging := l.woken || now < l.transferAt
	var dead []uint64
	s.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		known := l.progressOf(cluster.SeatID(id))
		if known.stuckChecks++; p.Match != known.match || p.Match >= l.lastAtCheck || known.report == nil || known.report.Backlogged {
			known.stuckChecks = 0
		}
		if known.farChecks++; p.Match+farBehind >= l.commitAtCheck {
			known.farChecks = 0
		}
		if known.stuckChecks == wakingChecks {
			s.host.Peers.NoteWork(now)
		}
		known.match = p.Match
		node, _ := s.nodeOf(cluster.SeatID(id))
		if !s.host.Peers.Alive(node.Name) {
			dead, known.stuckChecks = append(dead, id), 0
		} else if p.Match < l.lastAtCheck && !s.owesSpareAck(known) || p.State != tracker.StateReplicate {
			lagging = true
		} else if p.Match < l.lastAtCheck {
			s.stir()
		}
	})
	for _, id := range dead {
		s.raft.ReportUnreachable(id) // stops the stream of appends
	}
	l.lastAtCheck, l.commitAtCheck, l.woken = s.log.Last().Index, s.raft.BasicStatus().GetCommit(), false
	if lagging {
		s.stir()
	}
	if (lagging || now >= l.beatAt) && now >= l.ticksFrom {
		// Idle beats fall on one grid, so that a machine sends them all together.
		l.beatAt = (now/idleBeat + 1) * idleBeat
		s.raft.Tick()
		s.touch()
		for id := range l.progress {
			if _, seated := s.known().Seat(id); !seated {
				delete(l.progress, id)
			}
		}
	}
}

// resumeAppends has Raft write to the followers that want an index next, as it does when they answer a heartbeat.
func (s *seat) resumeAppends(index uint64) {
	if s.leader == nil {
		return
	}
	var waiting []uint64
	s.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.Next == index {
			waiting = append(waiting, id)
		}
		if p.Next == index && p.State == tracker.StateReplicate {
			waiting = append(waiting, id) // the second time begins the next read
		}
	})
	for _, id := range waiting {
		_ = s.raft.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &id, To: new(uint64(s.id)), Term: &s.leader.term})
	}
}

func (s *seat) takeReport(sender cluster.Seat, report *Report) {
	if s.leader == nil {
		s.sendNews(sender) // or it would stay loyal to a lead that has ended
	}
	if s.leader == nil || report == nil {
		return
	}
	p := s.leader.progressOf(sender.ID)
	if p.report == nil || p.report.Hears != report.Hears {
		s.leader.linksChangedAt = s.host.now
	}
	if p.report == nil || p.report.Condition != report.Condition {
		s.stir()
	}
	p.report, p.reportedAt, p.activeAt = report, s.host.now, s.host.now
	p.start = s.host.Peers.Incarnation(sender.Node.Name)
}

// reportOf returns a seat's latest report, or nil unless it is live and running.
func (s *seat) reportOf(other cluster.Seat) *Report {
	p, others := s.leader.progress[other.ID], s.host.Peers
	if p == nil || !others.Alive(other.Node.Name) || others.Incarnation(other.Node.Name) != p.start ||
		s.host.now-p.reportedAt > leaderExpiry || s.isFenced(other.ID) {
		return nil
	}
	return p.report
}

// reportIfDue tells the leader of any change, and of none once the last report is of a given age.
func (s *seat) reportIfDue(age time.Duration) {
	now := s.host.now
	report := Report{ReadRate: s.usage.readRate, ReadLoad: s.usage.readLoad, Condition: Condition{
		Replaying: s.behindOnFeed(), Pressed: s.pressed, Draining: s.shunsLead(), Jammed: now < s.host.jammedUntil, Hears: s.liveSeats(), Fencing: s.fencesAny(),
		Backlogged: s.host.diskFull || s.host.backlogged() || len(s.held) > 0 && now-s.held[0].since > jamPatience/3,
	}}
	if s.store != nil {
		status := s.store.Status()
		report.Whole, report.Flushed, report.Bytes = status.Whole, status.Flushed, s.usage.size(&status)
		report.Unverified, report.Offered = status.Unverified, s.offer(&status)
		report.Lacks = lacking(status.Holes, s.state.Descriptor.Span)
	}
	same := report.Condition == s.reported.Condition && math.Abs(report.ReadLoad-s.reported.ReadLoad) < loadJump
	if s.lead == 0 || !s.host.Durable(s.clearedTicket) || same && now-s.reportedAt < age {
		return
	}
	report.Clock = s.host.WallClock()
	report.WideShare, report.Middle = s.usage.wideLoad/max(s.usage.readLoad, 1e-9), s.readMiddle()
	s.reported, s.reportedAt = report, now
	if s.leader != nil {
		s.takeReport(cluster.Seat{ID: s.id, Node: s.host.Self}, &report)
	} else {
		s.send(s.lead, Message{Kind: KindReport, Report: &report})
	}
}

// propose appends a change that may overlap others.
func (s *seat) propose(change *rangestate.Change) bool {
	return s.proposeCommand(&rangestate.Command{Change: change})
}

// proposeChange appends a change planned on the applied descriptor, one at a time.
func (s *seat) proposeChange(change *rangestate.Change) bool {
	l := s.leader
	// Until it has applied an entry of its own term, a leader's descriptor may be old.
	if l.changing != 0 || s.state.Applied.Term != l.term {
		return false
	}
	change.Generation = s.state.Descriptor.Generation()
	command := rangestate.Command{Proposal: s.host.Rand.Uint64() | 1, Change: change}
	if !s.proposeCommand(&command) {
		return false
	}
	l.changing = command.Proposal
	return true
}

func (s *seat) proposeCommand(command *rangestate.Command) bool {
	if format.Require(s.state, command.Change.Action.Since()) != nil {
		return false
	}
	s.leader.changeAt = s.host.now
	var declined error
	if command.Change.AltersVoters() {
		declined = s.raft.ProposeConfChange(confChange(s.state, command))
	} else {
		declined = s.raft.Propose(command.Encode())
	}
	// Another pass would only propose it again, and be declined for as long as this turn lasts.
	if declined == nil {
		if command.Change.Action == rangestate.Retain {
			s.leader.retaining++
		}
		s.touch()
	}
	return declined == nil
}

func (s *seat) proposalApplied(command *rangestate.Command, effect *rangestate.Effect) {
	s.fencesApplied(command)
	if c := command.Change; c != nil && c.Action == rangestate.Retain && s.state.Applied.Term == s.leader.term {
		s.leader.retaining--
	}
	switch {
	case command.Change == nil:
		s.writesApplied(command.Proposal, effect.Verdicts)
	case command.Change.Turns != nil:
		s.turnsApplied(command)
	case command.Proposal == 0:
	case command.Proposal == s.leader.changing:
		s.leader.changing = 0
	case command.Proposal == s.leader.deletes.Proposal():
		s.leader.deletes.Applied(s.host.now, effect.Changed)
	default:
		s.eraseApplied(command.Proposal, effect.Changed)
	}
}
