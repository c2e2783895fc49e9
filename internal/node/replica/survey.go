package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"meterline/internal/cluster"
	"meterline/internal/node/peers"
	"meterline/internal/node/replica/rangestate"
)

// maxLostDisks is how many of a range's disks may be old or empty at once. Any
// committed entry is on three, so one of the rest still has it.
const maxLostDisks = cluster.Quorum - 1

// tooMany reports whether lost disks may have taken a committed entry. In a move's joint phase
// an entry is on three of each set of voters, and no set has both the seat that leaves and the one that comes.
func tooMany(lost []cluster.Seat) bool {
	var count [cluster.Outgoing + 1]int
	for _, other := range lost {
		count[min(other.Standing, cluster.Outgoing)]++
	}
	return len(lost)-min(count[cluster.Incoming], count[cluster.Outgoing]) > maxLostDisks
}

// survey clears a seat without a leader. The seat asks every voter named by the
// best log that it has heard of, and installs that log.
//
// A report counts only if its round began after every voter's incarnation was
// known, and none has changed. Otherwise a node could report, acknowledge an
// entry, and lose it in a restart, while the others reported before they got it.
type survey struct {
	round    uint64
	starts   map[string]peers.Incarnation
	holdings map[string]*Holding
	// unsettled means that this round met a new node or a new incarnation.
	unsettled bool
	// premature means that this round has had a farewell which came before the root range had run, and so was of no use.
	premature bool
	// pointer is the best log of any round, which says whom to ask.
	pointer *Holding
	// refusal is why the last settled round could not clear the seat.
	refusal string
	// lossy means that the last settled round found too many disks lost, and no log that marks the loss. The best ended at unmarked.
	lossy    bool
	unmarked cluster.Position
	// asked are the voters that had not reported when they were last asked.
	asked []cluster.Seat
}

func (v *survey) restart(round uint64) {
	v.round, v.holdings, v.unsettled, v.premature = round, map[string]*Holding{}, false, false
	if v.starts == nil {
		v.starts = map[string]peers.Incarnation{}
	}
}

// isSuspect reports whether the seat's disk counts as lost.
func (s *seat) isSuspect() bool { return s.meta.Intact.Empty() || s.isCopy() }

func (s *seat) holding() *Holding {
	hard := s.log.HardState()
	held := &Holding{Term: hard.Term, Commit: hard.Commit, Suspect: s.isSuspect(), Copied: s.holdsCopy(), ReplacesRoot: s.branching.replacesRoot}
	if held.Filed = s.host.filed(s.rangeID); s.state == nil {
		return held
	}
	held.Last = s.log.Last()
	held.Route = &cluster.Route{Descriptor: s.state.Descriptor, Floor: s.state.Floor}
	held.Voters = voters(&s.state.Descriptor)
	held.Excused = s.excused
	for _, change := range s.unappliedChanges(held.Last.Index) {
		if change.Action == rangestate.EnterJoint && !slices.Contains(held.Voters, change.Seat) {
			held.Voters = append(held.Voters, change.Seat)
		}
	}
	return held
}

func (s *seat) unappliedChanges(through uint64) (changes []*rangestate.Change) {
	for next := s.state.Applied.Index + 1; next <= through; {
		for _, e := range s.entries(next, through+1, s.host.Tuning.MessageBytes) {
			if command, _ := decodeEntry(e); command.Change != nil {
				changes = append(changes, command.Change)
			}
			next++
		}
	}
	return changes
}

func voters(d *cluster.Descriptor) []cluster.Seat {
	return slices.DeleteFunc(slices.Clone(d.Seats), func(s cluster.Seat) bool { return s.Standing == cluster.Learner })
}

func (h *Host) answerSurvey(from cluster.Node, m *Message) {
	if m.Route == nil {
		return
	}
	held := &Holding{Suspect: true, Filed: h.filed(m.Range)}
	var farewell *Farewell
	if s := h.seats[m.Range]; s != nil {
		if slices.ContainsFunc(m.Forgotten, func(id cluster.SeatID) bool { return s.isBack(id, m.Route) }) {
			return // the question is old, or the asker will soon hear from that seat
		}
		s.census = nil // the asker may have lost what it vouched for
		s.fenceOff(m.Forgotten...)
		if s.takeConsent(m.Consent, m.Spared); !h.Durable(s.fenceTicket) {
			return // the report vouches for the fence, which a power cut must not lift
		}
		var recorded, wait bool
		if m.Ranked {
			if recorded, wait = s.recordRank(m.From); wait {
				return
			}
		}
		if m.Lossy && s.consent() > 0 && m.Position.SameFork(s.log.Last()) {
			s.recoverAgain() // it may have the best log, and only a survey can mark that
		}
		if len(m.Forgotten) > 0 {
			s.fence = h.Rand.Uint64() // the seat must stop after this report, whatever fences it has obeyed
		}
		held = s.holding()
		held.Recorded = recorded
		if farewell = s.vouch(cluster.Seat{ID: m.From, Node: from}, m); !h.Durable(s.farewells.storedTicket) {
			return // after a power cut this disk would vouch for another start
		}
	} else if route, overruled := h.overruling(&m.Route.Descriptor); overruled {
		h.reply(from, m, Message{Kind: KindNews, Route: &route})
		return
	} else if tombstone, buried := h.tombstones[m.Range]; buried {
		d := &tombstone.Known.Descriptor
		held = &Holding{
			Term: h.Log.Group(m.Range).HardState().Term, Last: d.Changed,
			Voters: voters(d), Route: &tombstone.Known, Tombstone: true, Suspect: tombstone.Intact.Empty() || h.Copy != 0 && !h.adopted,
		}
	} else if h.awaitsSplit(&m.Route.Descriptor) {
		return // this disk is not empty, only late
	}
	answer := Message{Kind: KindHolding, Nonce: m.Nonce, Holding: held, Farewell: farewell}
	if route, ok := h.Route(m.Range); ok {
		answer.Route = &route // the asker must not settle for a log that ends before it
	}
	h.reply(from, m, answer)
}

// better orders logs as an election does. Of two that end alike, the one that
// has applied more names fewer seats that have left.
func better(a, b *Holding) bool {
	if a.Last != b.Last {
		return b.Last.Less(a.Last)
	}
	if a.Tombstone != b.Tombstone {
		return b.Tombstone
	}
	return a.Commit > b.Commit
}

// surveyed returns the voters to ask.
func (s *seat) surveyed() []cluster.Seat {
	best := s.holding()
	if p := s.recovery.survey.pointer; p != nil && better(p, best) {
		best = p
	}
	// A descriptor is committed, so a log that ends before it is not the best.
	if known := s.known(); best.Last.Less(known.Changed) {
		return voters(known)
	}
	return best.Voters
}

// unheard returns the voters that have yet to report in this round.
func (s *seat) unheard() []cluster.Seat {
	return slices.DeleteFunc(slices.Clone(s.surveyed()), func(other cluster.Seat) bool {
		return other.Node.Name == s.host.Self.Name || s.recovery.survey.holdings[other.Node.Name] != nil || s.isGone(other.ID)
	})
}

func (s *seat) askSurvey() {
	if v := &s.recovery.survey; v.premature && !s.awaitsRoot() {
		v.restart(v.round + 1)
	}
	if len(s.unheard()) == 0 && s.concludeSurvey() {
		return
	}
	route := s.route()
	s.recovery.survey.asked = s.unheard()
	for _, other := range s.recovery.survey.asked {
		s.sendTo(other, Message{
			Kind: KindSurvey, Nonce: s.recovery.survey.round, Route: &route, Rejoin: s.recovery.nonce, Data: s.encodeUncleared(),
			Forgotten: s.gone, Lossy: s.recovery.survey.lossy, Position: s.recovery.survey.unmarked,
		})
	}
}

func (s *seat) takeHolding(sender cluster.Seat, round uint64, held *Holding) {
	if s.recovery == nil || s.recovery.goal != nil || held == nil || round != s.recovery.survey.round {
		return
	}
	v, name := &s.recovery.survey, sender.Node.Name
	if start := s.host.Peers.Incarnation(name); v.starts[name] != start {
		v.starts[name], v.unsettled = start, true
	}
	v.holdings[name] = held
	if held.ReplacesRoot && s.state == nil {
		s.branching.replacesRoot = true // the order goes only to seats with a log
	}
	if v.pointer == nil || better(held, v.pointer) {
		v.pointer = held
	}
	if len(s.unheard()) == 0 && (v.unsettled || s.recovery.survey.refusal == "") {
		s.askSurvey()
	}
}

// holdingOf returns a seat's report in this round, or nil.
func (s *seat) holdingOf(other cluster.Seat) *Holding {
	if other.Node.Name == s.host.Self.Name {
		return s.holding()
	}
	return s.recovery.survey.holdings[other.Node.Name]
}

// concludeSurvey ends a round that all have answered. It sets the goal, or
// starts another round and returns false.
func (s *seat) concludeSurvey() bool {
	v := &s.recovery.survey
	if v.unsettled {
		v.restart(v.round + 1)
		return false
	}
	own := s.holding()
	best, g := own, &goal{last: own.Last, term: own.Term}
	var lost []cluster.Seat
	for _, other := range s.surveyed() {
		held := s.holdingOf(other)
		if held == nil || held.Suspect {
			lost = append(lost, other)
		}
		if held == nil {
			continue
		}
		g.term = max(g.term, held.Term)
		g.hidden = g.hidden || held.Tombstone
		if better(held, best) {
			best, g.source, g.last = held, other, held.Last
		}
	}
	ahead := s.filedPast(best.Last)
	if len(ahead) > 0 && !tooMany(lost) {
		lost = s.surveyed() // three logs had those entries, and nothing shows which
	} else {
		ahead = nil
	}
	for _, other := range append(slices.Clone(s.surveyed()), cluster.Seat{Node: s.host.Self}) {
		if held := s.holdingOf(other); held != nil && held.Last.SameFork(best.Last) {
			g.commit = max(g.commit, held.Commit)
		}
	}
	v.lossy, v.unmarked = tooMany(s.unmarked(lost)), best.Last
	copies := s.copiesAmong(lost)
	// A descriptor is committed, so a log that ends before it has lost entries, and may name seats that have left.
	switch behind := best.Last.Less(s.known().Changed); {
	case s.awaitsRoot():
		v.refusal = "this node has a new address, so it waits for range " + cluster.RootRange.String() + " to recover first"
	case len(copies) > 0 && (tooMany(lost) || !s.survivorsCanVote()):
		v.refusal = copyProblem(lost, copies) // its original's seats would drop their data for a loss accepted here
	case tooMany(lost) && s.consent() == 0:
		v.refusal = cmp.Or(s.keptApartProblem(lost), aheadProblem(ahead), lossProblem(lost))
	case best.Tombstone || best.Route == nil || behind && !v.lossy:
		v.refusal = "no seat holds the range's log"
	case v.pointer != nil && v.pointer.Last != best.Last && better(v.pointer, best):
		v.pointer = nil // that log has since been overwritten or lost
	case behind || !s.survivorsCanVote():
		if v.refusal = "too few seats are left to elect a leader; waiting for spare nodes"; s.reseat(own, best, g) {
			return true
		}
	case v.lossy:
		if v.refusal = "marking an accepted loss"; s.rewrite(own, best, g, &rangestate.Change{Action: rangestate.Rewind}) {
			return true
		}
	case !s.recovery.claimed:
		v.refusal = ""
		s.claimRank(s.above(Rank{Fork: g.last.Fork(), Commit: g.commit}))
		return false
	default:
		if len(s.meta.Fenced) > 0 {
			s.raiseFence() // this seat's own report vouches for the fence too
		}
		g.hidden = g.hidden || tooMany(lost)
		s.oweBranch()
		s.setGoal(g)
		return true
	}
	v.restart(v.round + 1)
	return false
}

// recoveryProblem says what a recovering seat waits for.
func (s *seat) recoveryProblem() string {
	if s.recovery.goal != nil {
		return "catching up after a restart or a move"
	}
	return cmp.Or(s.surveyProblem(), "recovering after a restart or a move")
}

// surveyProblem says what keeps a survey from clearing the seat, if anything.
func (s *seat) surveyProblem() string {
	silent := slices.DeleteFunc(slices.Clone(s.recovery.survey.asked), func(other cluster.Seat) bool { return s.host.Peers.Alive(other.Node.Name) })
	if len(silent) > 0 {
		return s.awaitedProblem(silent)
	}
	return s.recovery.survey.refusal
}

func lossProblem(lost []cluster.Seat) string {
	return fmt.Sprintf("nodes %s have lost their disks or been forgotten, so acknowledged writes may be gone; "+
		"bring one back with its data, or make sure that none is only cut off and run `meterline node forget --accept-loss %s`", nodeNames(lost), lost[0].Node.Name)
}

func nodeNames(seats []cluster.Seat) string {
	names := make([]string, len(seats))
	for i, other := range seats {
		names[i] = other.Node.Name
	}
	return strings.Join(names, ", ")
}
