package replica

import (
	"errors"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/storage/wal"
)

// Nothing on a disk can show that it is current, and one restored disk is
// enough to lose a write: A, B and C acknowledge it, C is restored, and C, D and
// E elect a leader without it. So no seat runs Raft until it has been cleared,
// in one of two ways, which may race:
//
//   - Rejoin. The leader commits an entry that names a nonce drawn at this start.
//     It commits without this seat, so the log through it holds all that the seat
//     can ever have acknowledged. The seat copies that log and resumes.
//   - Survey, when there is no leader. See survey.go.
//
// Either is done twice, first to find a rank and then to make it known. See ranks.go.
// A seat that stopped cleanly may need neither. See farewell.go.
//
// A new seat is cleared the same way, as if its disk had been wiped.
type recovery struct {
	nonce    uint64
	began    time.Duration
	resendAt time.Duration
	survey   survey
	goal     *goal
	// claimed means that the seat has its rank, and so is at the second step.
	claimed bool
}

// secondStep is the bit by which the nonces of one recovery's two Rejoin entries differ.
const secondStep = 2

func sameRecovery(a, b uint64) bool { return a|secondStep == b|secondStep }

// asking returns the nonce of the Rejoin entry that the seat waits for.
func (r *recovery) asking() uint64 {
	if r.claimed {
		return r.nonce ^ secondStep
	}
	return r.nonce
}

// goal is the log that the seat must hold before it may resume.
type goal struct {
	source cluster.Seat
	last   cluster.Position
	commit uint64
	term   uint64
	// hidden means that more may have been applied somewhere than commit shows.
	hidden bool
	// tail holds the fetched entries above commit, which are installed in one write.
	tail      []wal.Entry
	expiresAt time.Duration
}

// admission is a committed rejoin entry.
type admission struct {
	nonce uint64
	at    cluster.Position
	// earlier is the index of the seat's latest admission in another recovery.
	earlier uint64
}

// besides returns the index of the seat's latest admission that was not in the recovery with a nonce.
func (a admission) besides(nonce uint64) uint64 {
	if sameRecovery(a.nonce, nonce) {
		return a.earlier
	}
	return a.at.Index
}

// fetchPatience is how long a source may be silent before recovery starts again.
const fetchPatience = 10 * resendAfter

func (s *seat) beginRecovery() {
	s.recovery = &recovery{nonce: s.host.Rand.Uint64() | 1, began: s.host.now}
	s.recovery.survey.restart(s.host.Rand.Uint64())
	s.rouse()
}

func (s *seat) tickRecovery() {
	r, now := s.recovery, s.host.now
	if r.goal != nil && now >= r.goal.expiresAt {
		s.abandonGoal()
	}
	if now < r.resendAt {
		return
	}
	if r.goal != nil {
		s.pursueGoal()
		return
	}
	// The first attempts often go out before the peers have met this start.
	r.resendAt = now + min(resendAfter, max(TickInterval, now-r.began))
	s.askRejoin()
	if now-r.began >= resendAfter {
		s.obeyOrders()
		s.askSurvey()
	}
}

func (s *seat) askRejoin() {
	route := s.route()
	s.broadcast(Message{Kind: KindRejoin, Nonce: s.recovery.asking(), Route: &route, Data: []byte(s.surveyProblem())})
}

func (s *seat) answerRejoin(sender cluster.Seat, nonce uint64) {
	s.recoveriesEndBy = s.host.now + fetchPatience
	// An accepted loss commits the entries before it without a majority, so those admit no one. A recovering seat may have yet to meet it.
	if known := s.admissions[sender.ID]; known.nonce == nonce && s.recovery == nil && known.at.Index > s.state.LossAccepted {
		s.sendTo(sender, Message{Kind: KindAdmitted, Nonce: nonce, Position: known.at})
		return
	}
	if s.leader == nil || !s.hasLiveMajority() {
		return
	}
	if _, seated := s.state.Descriptor.Seat(sender.ID); seated {
		progress := s.leader.progressOf(sender.ID)
		progress.report, progress.activeAt = nil, s.host.now
		if progress.rejoining != nonce && s.propose(&rangestate.Change{Action: rangestate.Rejoin, Seat: sender, Number: nonce}) {
			progress.rejoining = nonce
		}
	}
}

func (s *seat) noteAdmission(c *rangestate.Change, at cluster.Position) {
	for id := range s.admissions {
		if _, seated := s.state.Descriptor.Seat(id); !seated {
			delete(s.admissions, id)
		}
	}
	s.admissions[c.Seat.ID] = admission{nonce: c.Number, at: at, earlier: s.admissions[c.Seat.ID].besides(c.Number)}
	if s.leader != nil {
		s.sendTo(c.Seat, Message{Kind: KindAdmitted, Nonce: c.Number, Position: at})
	}
}

func (s *seat) admitted(sender cluster.Seat, nonce uint64, at cluster.Position) {
	switch r := s.recovery; {
	case r == nil || r.asking() != nonce || r.goal != nil:
	case r.claimed:
		s.grants = nil // three other disks have synced the entry, and the rank before it
		s.setGoal(&goal{source: sender, last: at, commit: at.Index, term: at.Term})
	default:
		s.claimRank(Rank{Fork: at.Fork(), Commit: at.Index})
		s.askRejoin()
	}
}

func (s *seat) setGoal(g *goal) {
	g.expiresAt = s.host.now + fetchPatience
	s.recovery.goal = g
	s.pursueGoal()
}

func (s *seat) abandonGoal() {
	s.recovery.goal = nil
	s.recovery.survey.restart(s.host.Rand.Uint64())
}

// nextWanted returns the first index that the seat has yet to fetch.
func (s *seat) nextWanted() uint64 {
	if tail := s.recovery.goal.tail; len(tail) > 0 {
		return tail[len(tail)-1].Index + 1
	}
	return s.log.HardState().Commit + 1
}

func (s *seat) pursueGoal() {
	g := s.recovery.goal
	if s.holds(g.last) || s.nextWanted() > g.last.Index {
		s.reachGoal()
		return
	}
	s.recovery.resendAt = s.host.now + TickInterval
	if !s.host.backlogged() {
		s.recovery.resendAt = s.host.now + 3*resendAfter
		s.sendTo(g.source, Message{Kind: KindFetch, Nonce: s.nextWanted(), Position: g.last})
	}
}

// reachGoal makes the last change to the log and takes the goal's term, with a
// vote for itself in case an earlier start voted in it. All is one durable write.
func (s *seat) reachGoal() {
	g := s.recovery.goal
	s.recoveriesEndBy = s.host.now + fetchPatience // others may have started with this one
	s.appendMissing(g.tail)
	hard := s.log.HardState()
	s.log.SetHardState(wal.HardState{
		Term:   max(hard.Term, g.term, s.log.Last().Term),
		Vote:   uint64(s.id),
		Commit: max(hard.Commit, min(g.commit, g.last.Index)),
	})
	if s.applyCommitted(); s.retired {
		return
	}
	if s.attachStore() && s.fed > s.log.Last().Index {
		s.writeOffStore()
	}
	// A right half decides nothing before three seats have applied its split, and one of those would have said so.
	if s.splitsSeenTo = g.commit; g.hidden {
		s.splitsSeenTo = s.log.Last().Index
	}
	s.farewells.missedTo = 0 // an accepted loss may have taken the log back
	s.run()
	s.clearedTicket = s.barrier
}

// run marks the seat as cleared, and starts its Raft node.
func (s *seat) run() {
	s.recovery, s.clearedAt, s.durable = nil, s.log.Last().Index, s.log.Last()
	s.usage.entries, s.usage.points = 0, 0 // replay is not load
	s.challenge = s.host.Rand.Uint64() | 1
	if s.noteCleared(); s.meta.Intact.Empty() {
		s.meta.Intact = s.state.Descriptor.Span
		s.saveMeta()
	}
	if s.farewells.uncleared = false; !s.meta.Uncleared.IsZero() {
		s.meta.Uncleared = format.Field[format.V7, starts]{}
		s.saveMeta()
	}
	s.logger.Debug("cleared", "last", s.log.Last())
	s.startRaft()
	s.postponeCampaign() // a leader, if there is one, is about to be heard
}

// appendMissing adds entries as a follower would: what matches stays, and so
// does what follows it; from the first conflict on, the log is replaced.
func (s *seat) appendMissing(entries []wal.Entry) {
	commit := s.log.HardState().Commit
	first := slices.IndexFunc(entries, func(e wal.Entry) bool {
		return e.Index > commit && !s.holds(cluster.Position{Term: e.Term, Index: e.Index})
	})
	if first >= 0 {
		s.log.Append(entries[first:])
	}
}

func (s *seat) answerFetch(sender cluster.Seat, from uint64, last cluster.Position) {
	if s.leader != nil {
		s.leader.progressOf(sender.ID).activeAt = s.host.now
	}
	var excerpt Excerpt
	switch {
	case s.state != nil && from <= s.log.Base().Index:
		excerpt.Snapshot = s.log.Snapshot()
	case !s.holds(last) || from > last.Index:
		excerpt.Missing = true
	default:
		for _, e := range s.fetch(from, last.Index+1, func() { s.answerFetch(sender, from, last) }) {
			excerpt.Entries = append(excerpt.Entries, Entry(e))
		}
		if len(excerpt.Entries) == 0 {
			return
		}
	}
	s.sendTo(sender, Message{Kind: KindExcerpt, Nonce: from, Position: last, Excerpt: &excerpt})
}

func (s *seat) takeExcerpt(m *Message) {
	if m.Excerpt == nil {
		return
	}
	if m.Nonce == 0 {
		if s.raft != nil {
			s.takeSnapshot(m.Excerpt.Snapshot)
		}
		return
	}
	if s.recovery == nil || s.recovery.goal == nil || s.recovery.goal.last != m.Position || s.nextWanted() != m.Nonce {
		return
	}
	g := s.recovery.goal
	g.expiresAt = s.host.now + fetchPatience
	switch {
	case m.Excerpt.Missing:
		s.abandonGoal()
		return
	case len(m.Excerpt.Snapshot) > 0:
		g.tail = nil
		s.takeSnapshot(m.Excerpt.Snapshot)
	default:
		s.takeEntries(g, m.Excerpt.Entries)
	}
	if !s.retired {
		s.pursueGoal()
	}
}

// takeEntries stores committed entries at once, which is always safe, so that a
// long log needs no memory and survives an interruption.
func (s *seat) takeEntries(g *goal, entries []Entry) {
	var committed []wal.Entry
	for _, e := range entries {
		if e.Index <= g.commit {
			committed = append(committed, wal.Entry(e))
		} else {
			g.tail = append(g.tail, wal.Entry(e))
		}
	}
	if len(committed) > 0 {
		last := committed[len(committed)-1]
		s.changeLog(func() {
			s.appendMissing(committed)
			s.raiseCommit(cluster.Position{Term: last.Term, Index: last.Index})
		})
		s.raiseBarrier()
	}
}

// takeSnapshot catches up to another seat's base.
func (s *seat) takeSnapshot(snapshot []byte) {
	state, err := rangestate.Restore(snapshot)
	if errors.Is(err, format.ErrNewer) {
		panic(DiskError{err})
	} else if err != nil {
		s.logger.Error("ignoring a snapshot", "error", err)
		return
	}
	if state.Applied.Index <= s.log.HardState().Commit {
		return
	}
	s.changeLog(func() {
		if s.holds(state.Applied) {
			s.raiseCommit(state.Applied)
		} else {
			s.noteNarrowed(&state.Descriptor)
			s.install(state)
		}
	})
}
