package replica

import (
	"maps"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
)

// A disk cannot show that it is current, but running peers can. A seat that stops
// cleanly tells them where its log ends, and they keep that in memory. If its next
// start finds just that on its disk, it resumes as after a pause, provided that no
// start in between was cleared, and so may have acknowledged more. At least two
// voters, and most of those that were told, must each vouch for that:
//
//   - A rejoin commits on three of the other four voters, so one of any two has its entry.
//     So it has the entry that begins a change of voters, after which others could commit one.
//   - A survey asks them all, or counts those that it skips among the two lost disks.
//   - An earlier use of the farewell had most of the same holders, and each vouches for one start only.
//
// A start that stops cleanly, and was never cleared, has acknowledged nothing. It says so on its own disk,
// and a later start that has that disk takes its place with the holders. No rollback can make the note false.
//
// At a shutdown the holders stop too, and store what they hold. See shutdown.go.

// farewells is a seat's part in the clean stops of the others, and in its own.
type farewells struct {
	// kept is by the node's name.
	kept map[string]*keptFarewell
	// own is the farewell that this seat has given, and vouched those that have come back to it, by their holders.
	own     *Farewell
	vouched map[cluster.SeatID]*Farewell
	// uncleared means that the seat has come from the disk, and has not run since.
	uncleared bool
	// blindTo is the last index that this process has had only as part of a snapshot.
	blindTo uint64
	// missedTo is how far the range had committed when this seat resumed. A split up to there makes a seat that has yet to recover.
	missedTo uint64
	// storedTicket is that of the latest change to the stored farewells.
	storedTicket uint64
}

// steadyVoters returns the voters, unless the log shows that they are changing.
func (s *seat) steadyVoters() (ids []cluster.SeatID) {
	_, joint := s.state.Descriptor.InStanding(cluster.Outgoing)
	if joint || slices.ContainsFunc(s.unappliedChanges(s.log.Last().Index), func(c *rangestate.Change) bool { return c.Action == rangestate.EnterJoint }) {
		return nil
	}
	for _, other := range voters(&s.state.Descriptor) {
		ids = append(ids, other.ID)
	}
	return ids
}

// standing is all that a seat's disk must not lose.
func (s *seat) standing() Standing {
	hard := s.log.HardState()
	return Standing{Term: hard.Term, Vote: hard.Vote, Last: s.log.Last(), Fenced: s.meta.Fenced}
}

func (a Standing) equal(b Standing) bool {
	return a.Term == b.Term && a.Vote == b.Vote && a.Last == b.Last && slices.Equal(a.Fenced, b.Fenced)
}

// part stops the seat for good, and draws up its farewell.
func (s *seat) part() {
	if s.recovery != nil {
		s.partUncleared()
		return
	}
	h := s.host
	s.recoverAgain()
	if s.raiseBarrier(); s.isOnTrust() {
		return // the next start would not know on whose word it has the rank
	}
	f := &Farewell{
		Start: uint64(h.Peers.Incarnation(h.Self.Name)), Rank: s.rankOf(s.id), Standing: s.standing(),
		Applied: s.state.Applied.Index, Epoch: s.state.Descriptor.Epoch, Voters: s.steadyVoters(),
	}
	for _, other := range voters(&s.state.Descriptor) {
		if other.ID != s.id && h.Peers.Alive(other.Node.Name) {
			f.Holders = append(f.Holders, other.ID)
		}
	}
	s.farewells.own = f
}

// maxUncleared bounds seatMeta.Uncleared. A holder that was away for more starts than this vouches for none.
const maxUncleared = 16

// partUncleared leaves the seat's last farewell to its next start.
func (s *seat) partUncleared() {
	h := s.host
	earlier, _ := s.meta.Uncleared.Get()
	all := slices.Concat(earlier[max(0, len(earlier)+1-maxUncleared):], starts{uint64(h.Peers.Incarnation(h.Self.Name))})
	if s.farewells.uncleared && s.meta.Uncleared.Set(h, all) == nil {
		s.saveMeta()
		s.raiseBarrier()
	}
}

// encodeUncleared returns the Data of a survey.
func (s *seat) encodeUncleared() (data []byte) {
	if earlier, isSet := s.meta.Uncleared.Get(); isSet {
		data, _ = earlier.MarshalMsg(nil) // cannot fail: they are plain numbers
	}
	return data
}

// isOpenTo reports whether a survey's asker may become the heir: there is none, or only one that was never cleared.
func (f *keptFarewell) isOpenTo(survey *Message) bool {
	var uncleared starts
	_, err := uncleared.UnmarshalMsg(survey.Data)
	return f.Heir == 0 || err == nil && slices.Contains(uncleared, uint64(f.Heir))
}

func (s *seat) sayFarewell() {
	if f := s.farewells.own; f != nil {
		s.broadcast(Message{Kind: KindFarewell, Farewell: f})
	}
}

func (s *seat) keepFarewell(sender cluster.Seat, f *Farewell) {
	if s.leadsNoLonger(sender.ID); s.host.stop != nil {
		delete(s.host.stop.answers, seatIn{s.rangeID, sender.ID})
	}
	old := s.farewells.kept[sender.Node.Name]
	if f == nil || old != nil && old.Farewell.Start == f.Start || !slices.Contains(f.Voters, sender.ID) || !slices.Contains(f.Holders, s.id) {
		return
	}
	if s.farewells.kept == nil {
		s.farewells.kept = map[string]*keptFarewell{}
	}
	maps.DeleteFunc(s.farewells.kept, func(name string, _ *keptFarewell) bool {
		_, seated := s.known().SeatOn(name)
		return !seated
	})
	s.farewells.kept[sender.Node.Name] = &keptFarewell{Seat: sender.ID, Farewell: *f}
	s.storeFarewells()
}

// vouch returns an asker's farewell, if all that this seat has seen says that it has not been cleared since.
// It must see every survey that this seat answers. The asker's own request to rejoin is known by its nonce.
func (s *seat) vouch(asker cluster.Seat, survey *Message) *Farewell {
	f := s.farewells.kept[asker.Node.Name]
	if f == nil {
		return s.vouchFromDisk(asker, survey)
	}
	start := s.host.Peers.Incarnation(asker.Node.Name)
	if f.isOpenTo(survey) {
		f.Heir = start
	}
	if f.Heir != start || s.recovery != nil || !s.logBearsOut(f, survey.Rejoin) {
		return nil
	}
	return &f.Farewell
}

// logBearsOut reports whether the log shows no change of voters since a farewell, and no rejoin but that with a nonce.
func (s *seat) logBearsOut(kept *keptFarewell, nonce uint64) bool {
	f := &kept.Farewell
	if s.state.Descriptor.Epoch != f.Epoch || !slices.Equal(s.steadyVoters(), f.Voters) {
		return false
	}
	rejoins := func(c *rangestate.Change) bool {
		return c.Action == rangestate.Rejoin && c.Seat.ID == kept.Seat && c.Number != 0 && !sameRecovery(c.Number, nonce)
	}
	// Entries that came as a snapshot may have held a rejoin. Any in those that it has applied itself is among the admissions.
	if s.farewells.blindTo > f.Applied || s.admissions[kept.Seat].besides(nonce) > f.Applied || slices.ContainsFunc(s.unappliedChanges(s.log.Last().Index), rejoins) {
		return false
	}
	return true
}

// resume clears a seat whose disk is just as it left it, once enough holders have vouched. It reports whether it has.
func (s *seat) resume(holder cluster.SeatID, round uint64, f *Farewell, held *Holding) bool {
	// A seat that has been stopped by a fence needs more than a current disk.
	if f == nil || held == nil || s.clearedAt != 0 || s.state == nil || s.meta.Intact.Empty() || !slices.Contains(f.Voters, s.id) ||
		!f.Standing.equal(s.standing()) {
		return false
	}
	if s.awaitsRoot() {
		s.recovery.survey.premature = true
		return false
	}
	// A start that has claimed a rank keeps it, so the holders must have heard of that.
	if r := s.recovery; r.claimed && round != r.survey.round || !r.claimed && f.Rank != s.rankOf(s.id) {
		return false
	}
	if s.farewells.vouched == nil {
		s.farewells.vouched = map[cluster.SeatID]*Farewell{}
	}
	// A start in between may have been cleared in a right half alone. One of any two holders has then applied its split.
	s.farewells.vouched[holder], s.splitsSeenTo = f, max(s.splitsSeenTo, f.Applied, held.Commit)
	vouching, needed := 0, 2
	for _, id := range f.Holders {
		if other := s.farewells.vouched[id]; other != nil && other.Start == f.Start {
			if vouching++; !other.Stored.IsZero() {
				needed = storedVouchers
			}
		}
	}
	if vouching < needed || 2*vouching <= len(f.Holders) {
		return false
	}
	s.farewells.vouched = nil
	s.farewells.missedTo = s.splitsSeenTo
	s.logger.Debug("resuming on the word of its peers")
	s.oweBranch()
	s.run()
	return true
}
