package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/peers"
)

// Held is one of this machine's seats, as the tree and the metrics see it.
type Held struct {
	Route                        cluster.Route
	Stats                        cluster.RangeStats
	Leading, Keeping, Recovering bool
	// Bytes is the size of this machine's copy.
	Bytes int64
	// Copying means a keeper that still lacks some history.
	Copying bool
	// Unchecked means a keeper that has yet to verify its files.
	Unchecked bool
	// Work is the cores that the seat should keep busy, going by what it counts.
	Work float64
}

// Held describes this machine's seat in a range.
func (h *Host) Held(id cluster.RangeID) (Held, bool) {
	s := h.seats[id]
	if s == nil {
		return Held{}, false
	}
	return Held{
		Route: s.route(), Stats: s.stats(), Bytes: s.reported.Bytes, Unchecked: s.reported.Unverified,
		Copying: s.isKeeper() && !s.reported.Whole || s.behindOnFeed(), Work: s.usage.readLoad + s.usage.writeWork().Seat(s.isKeeper(), s.leader != nil),
		Leading: s.leader != nil && s.hasLiveMajority(), Keeping: s.isKeeper(), Recovering: s.recovery != nil,
	}, true
}

// Ranges returns the ranges in which this machine has a seat, by id.
func (h *Host) Ranges() []cluster.RangeID {
	ids := make([]cluster.RangeID, len(h.ordered))
	for i, s := range h.ordered {
		ids[i] = s.rangeID
	}
	return ids
}

// Recovering counts this machine's seats that cannot vote yet.
func (h *Host) Recovering() (seats int) {
	for _, s := range h.ordered {
		if s.recovery != nil {
			seats++
		}
	}
	return seats
}

// reportGrace is how long an election, and then the reports to the new leader, may take unremarked.
const reportGrace = time.Second

func (s *seat) stats() cluster.RangeStats {
	stats := cluster.RangeStats{Bytes: s.reported.Bytes, WriteRate: s.usage.writeRate, Load: s.usage.writeWork().total()}
	// A node that has just been given a seat has yet to be met.
	silent := slices.DeleteFunc(s.silentSeats(), func(other cluster.Seat) bool {
		return !s.host.Peers.Met(other.Node.Name) && s.host.Peers.Silence(other.Node.Name) < reportGrace
	})
	for _, other := range silent {
		stats.Silent = append(stats.Silent, other.Node.Name)
	}
	if s.state != nil {
		_, stats.Partial = s.state.Loss()
	}
	problem := ""
	switch {
	case s.recovery != nil:
		stats.Unavailable, problem = true, s.recoveryProblem()
	case !s.hasLiveMajority():
		stats.Unavailable, problem = true, s.majorityProblem()
	case !s.hasLiveLeader() && !s.known().Majority(s.hasRoom):
		stats.Unavailable, problem = true, "no leader can be elected while its disks are full; free some space"
	case !s.hasLiveLeader() && s.host.now-s.ledAt > reportGrace:
		stats.Unavailable, problem = true, cmp.Or(s.hindrance, "electing a leader; if this lasts, check its nodes' CPU and the network between them")
		if s.hindrance == "" && len(silent) > 0 {
			problem += "; no answer from " + nodeNames(silent)
		}
	case s.leader != nil && !s.serves():
		stats.Unavailable, problem = true, cmp.Or(s.addReports(&stats, silent), s.conversionProblem())
	case s.leader != nil:
		problem = cmp.Or(s.addReports(&stats, silent), disputeProblem(s.state.Turns))
	}
	if stats.UnderReplicated = stats.UnderReplicated || stats.Unavailable || len(silent) > 0; problem != "" {
		stats.Problem = fmt.Sprintf("range %s %s: %s", s.rangeID, s.known().Span, problem)
	}
	return stats
}

// addReports adds what only the leader knows, and returns the range's worst problem.
func (s *seat) addReports(stats *cluster.RangeStats, silent []cluster.Seat) string {
	running, voterMissing := 0, false
	var full, stalled, jammed, slow, unheard, fencing, unverified []cluster.Seat
	for _, other := range s.state.Descriptor.Seats {
		if report := s.reportOf(other); report != nil {
			stats.Bytes = max(stats.Bytes, report.Bytes)
			stats.ReadRate += report.ReadRate
			stats.Load += report.ReadLoad
			if running++; report.Fencing {
				fencing = append(fencing, other)
			}
			if report.Unverified {
				unverified = append(unverified, other)
			}
		} else if other.Standing != cluster.Learner {
			voterMissing = true // no new seat makes up for it before the move has ended
			if s.reportHasExpired(other) {
				unheard = append(unheard, other)
			}
		}
		if !s.hasRoom(other) {
			full = append(full, other)
		}
		if s.host.Peers.Stalled(other.Node.Name) {
			stalled = append(stalled, other)
		} else if s.isJammed(other) {
			jammed = append(jammed, other)
		} else if s.holdsUpFloor(other) {
			slow = append(slow, other)
		}
	}
	leaving, _ := s.state.Descriptor.InStanding(cluster.Outgoing)
	whole := s.wholeKeepers(leaving.ID)
	awaitsReports := s.host.now-s.leader.since < reportGrace && running+len(silent) < len(s.state.Descriptor.Seats) && s.mayHaveAllCopies()
	if s.host.now >= s.recoveriesEndBy && awaitsReports {
		return ""
	}
	// A seat that was lately recovering may still count as a lost disk, so it is not taken on trust. But a majority has only just voted.
	hasMajority := s.state.Descriptor.Majority(func(other cluster.Seat) bool { return s.reportOf(other) != nil })
	awaitsReports = awaitsReports && len(silent) == 0 || !hasMajority && s.host.now-s.leader.since < reportGrace &&
		s.state.Descriptor.Majority(func(other cluster.Seat) bool { return !slices.Contains(silent, other) })
	if awaitsReports && s.hindrance == "" {
		stats.UnderReplicated = true
		return "a new leader is waiting for its seats' reports; nothing need be done"
	}
	// A forgotten node counts as a lost disk for as long as any seat would recover without asking it.
	short := voterMissing || running-len(stalled)-len(jammed)-len(slow) < cluster.Voters || whole < cluster.Copies || len(fencing) > 0
	stats.UnderReplicated = short || len(unverified) > 0
	switch {
	case !hasMajority:
		// Seats that are back so soon that the leader has not resigned still cannot vote.
		forgotten := !slices.ContainsFunc(silent, func(other cluster.Seat) bool { return !s.isGone(other.ID) })
		if stats.Unavailable = true; len(silent) > 0 && (!forgotten || s.hindrance == "") {
			return s.awaitedProblem(silent)
		}
		return cmp.Or(s.hindrance, "recovering after a restart or a move")
	case s.wholeKeepers(0) == 0:
		stats.Unavailable = true
		return s.historyProblem()
	case len(silent) > 0:
		return s.silenceProblem(silent)
	case len(full) > 0:
		return fmt.Sprintf("the disk of %s is full; add nodes or free some space", nodeNames(full))
	case len(stalled) > 0:
		return fmt.Sprintf("the disk of %s is stalled: a sync or a read has taken over a second; check it, or stop the node", nodeNames(stalled))
	case len(jammed) > 0:
		return fmt.Sprintf("%s answers, but gets none of the log's entries; check that large packets reach it, or stop the node", nodeNames(jammed))
	case len(slow) > 0:
		return fmt.Sprintf("%s is slow to save the log to its files, and the log is filling; check its disk and CPU", nodeNames(slow))
	case len(unheard) > 0:
		return fmt.Sprintf("no report from %s, though it answers and has not restarted; check the network between it and %s", nodeNames(unheard), s.host.Self.Name)
	case whole < cluster.Copies:
		return fmt.Sprintf("%d of %d keepers hold its history; it is being copied, and nothing need be done", whole, cluster.Copies)
	case len(fencing) > 0:
		return fmt.Sprintf("a forgotten node is back, but has yet to reach %s; if this lasts, mend the network between them", nodeNames(fencing))
	case short:
		return "a seat is catching up after a restart; nothing need be done"
	}
	problem := cmp.Or(s.lagProblem(), s.retention().Problem(s.clocks()))
	if stats.Unchecked = problem == "" && len(unverified) > 0; stats.Unchecked {
		problem = fmt.Sprintf("the files of %s are being checked for damage, and count as no copy until then; nothing need be done", nodeNames(unverified))
	}
	return problem
}

func (s *seat) lagProblem() string {
	for _, other := range s.state.Descriptor.Seats {
		switch name := other.Node.Name; s.host.Peers.Lag(name) {
		case peers.SlowToSync:
			return fmt.Sprintf("the disk of %s syncs far more slowly than its partners', so it leads nothing and passes on reads of fresh points; check it, or have the node leave", name)
		case peers.SlowToAnswer:
			return fmt.Sprintf("%s answers far more slowly than its partners, so it leads nothing; check its CPU and network", name)
		case peers.KeepsUp:
		}
	}
	return ""
}

// mayHaveAllCopies gives the keepers that have yet to report the benefit of the doubt, unless a salvage has left one copy.
func (s *seat) mayHaveAllCopies() bool {
	copies := 0
	for _, other := range s.state.Descriptor.Seats {
		if report := s.reportOf(other); other.Keeper && (report == nil || report.Whole) {
			copies++
		}
	}
	return copies >= cluster.Copies && s.state.Salvager == 0
}

// reportHasExpired is for a seat with no current report, and tells whether the same start of it has given one before.
func (s *seat) reportHasExpired(other cluster.Seat) bool {
	p := s.leader.progress[other.ID]
	return p != nil && p.report != nil && p.start == s.host.Peers.Incarnation(other.Node.Name) && !s.isFenced(other.ID)
}

// silenceProblem names `node forget` only where a spare node could take the seat, since otherwise it mends nothing.
func (s *seat) silenceProblem(silent []cluster.Seat) string {
	if problem := s.keptApartProblem(silent); problem != "" {
		return problem
	}
	advice := fmt.Sprintf("no answer from %s; start it, or read its log if it is running. ", nodeNames(silent))
	for _, spare := range s.host.Index.Spares() {
		if _, seated := s.known().SeatOn(spare.Name); !seated {
			return advice + fmt.Sprintf("If it is gone for good, a spare node in a zone with under two of its seats replaces it in time, or at once after `meterline node forget %s`",
				silent[0].Node.Name)
		}
	}
	return advice + "If it is gone for good, add a node, as there is no spare to replace it"
}

// keptApartProblem is empty unless one of the seats only seems silent. It takes the place of any advice to forget them.
func (s *seat) keptApartProblem(silent []cluster.Seat) string {
	for _, apart := range s.host.Index.KeptApart() {
		if slices.ContainsFunc(silent, func(other cluster.Seat) bool { return other.Node.Name == apart.Name }) {
			return apart.Problem
		}
	}
	return ""
}

func (s *seat) awaitedProblem(silent []cluster.Seat) string {
	if problem := s.keptApartProblem(silent); problem != "" {
		return problem
	}
	return fmt.Sprintf("recovery needs an answer from %s; start it, or if it is gone for good run `meterline node forget %s`, with --disks-are-current if no disk was rolled back",
		nodeNames(silent), silent[0].Node.Name)
}

func (s *seat) historyProblem() string {
	d := &s.state.Descriptor
	var names []string
	var unheard []cluster.Seat
	for _, node := range d.Former {
		names = append(names, node.Name)
	}
	for _, other := range d.Seats {
		if other.Keeper {
			names = append(names, other.Node.Name)
		}
		if other.Keeper && s.reportOf(other) == nil && !s.isGone(other.ID) {
			unheard = append(unheard, other)
		}
	}
	if salvager, busy := s.gleaner(); busy {
		return fmt.Sprintf("%s is gathering what is left of its history, for which its other nodes must run or be forgotten", salvager.Node.Name)
	}
	// A keeper that is only silent may have it all, so that is no reason to accept a loss.
	if len(unheard) > 0 {
		return fmt.Sprintf("no live keeper holds its history; start any of %s with its data, or if that is gone for good run `meterline node forget %s`",
			strings.Join(append(names[:len(d.Former)], nodeNames(unheard)), ", "), unheard[0].Node.Name)
	}
	return fmt.Sprintf("no live keeper holds its history, though they copy from each other what they can; start any of %s with its data, "+
		"or if that is gone for good run `meterline node forget --accept-loss NAME` for each",
		strings.Join(names, ", "))
}
