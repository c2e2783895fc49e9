package replica

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/cluster"
)

// A frozen process may wake after another has been cleared in its seat and has acknowledged entries. Peers that
// have restarted cannot tell which is the later. So a seat claims a rank each time that it recovers, in two steps:
//
//   - A Rejoin entry or a survey shows it a rank above all that can have been claimed.
//   - A second entry or round, which alone clears it, follows its claim. All who took part in that know the rank.
//
// Every message has the highest ranks that its sender knows, and seats store them. So any majority with an
// outranked start has a seat that ignores it, and sends it back into recovery. The first step stops nobody,
// so a start that dies in it leaves nothing in a later one's way. A farewell passes its rank on.

// recordPatience is how long a survey waits for a disk to take its claim. A full or stalled one must not
// keep the range down, and its seat knows the rank while it runs. See grants.go.
const recordPatience = time.Second

// record is a claim on its way to the disk.
type record struct {
	rank   Rank
	ticket uint64
	since  time.Duration
}

func (a Rank) less(b Rank) bool {
	return cmp.Or(cmp.Compare(a.Fork, b.Fork), cmp.Compare(a.Commit, b.Commit), cmp.Compare(a.Step, b.Step)) < 0
}

func rankIn(ranks []SeatRank, id cluster.SeatID) Rank {
	for _, known := range ranks {
		if known.Seat == id {
			return known.Rank
		}
	}
	return Rank{}
}

func (s *seat) rankOf(id cluster.SeatID) Rank { return rankIn(s.meta.Ranks, id) }

// isRanked reports whether the highest rank that is known of this seat is this start's own.
func (s *seat) isRanked() bool { return s.recovery == nil || s.recovery.claimed }

// noteRank makes a new list, since messages on their way out share the old one. It leaves out the seats that have left.
func (s *seat) noteRank(latest SeatRank) {
	changed := s.known().Changed
	hasLeft := func(other SeatRank) bool {
		_, listed := s.nodeOf(other.Seat)
		return !listed && other.Rank.less(Rank{Fork: changed.Fork(), Commit: changed.Index})
	}
	if !hasLeft(latest) {
		kept := slices.DeleteFunc(slices.Clone(s.meta.Ranks), func(old SeatRank) bool { return old.Seat == latest.Seat || hasLeft(old) })
		s.meta.Ranks = append(kept, latest)
		s.saveMeta()
	}
}

// above returns a higher rank. It is drawn, since two starts may have found the same.
func (s *seat) above(rank Rank) Rank {
	rank.Step += 1 + s.recovery.nonce>>32
	return rank
}

// claimRank ends the first step of a recovery.
func (s *seat) claimRank(rank Rank) {
	if known := s.rankOf(s.id); !known.less(rank) {
		rank = s.above(known)
	}
	s.noteRank(SeatRank{s.id, rank})
	s.recovery.claimed, s.farewells.vouched, s.grants = true, nil, nil
	s.recovery.survey.restart(s.recovery.survey.round + 1)
}

// hearRanks takes a message's ranks, and reports whether its sender may be heeded.
func (s *seat) hearRanks(sender cluster.Seat, m *Message) bool {
	for _, theirs := range m.Ranks {
		if !s.rankOf(theirs.Seat).less(theirs.Rank) {
			continue
		}
		switch s.noteRank(theirs); {
		case theirs.Seat != s.id:
		case s.recovery == nil:
			s.logger.Warn("another process has had this node's name; catching up with what it did")
			s.recoverAgain()
		case s.recovery.claimed:
			s.beginRecovery()
		}
	}
	if (m.Ranked || m.Kind == KindFarewell) && rankIn(m.Ranks, sender.ID).less(s.rankOf(sender.ID)) {
		s.sendNews(sender)
		return false
	}
	return true
}

// recordRank has a seat's rank synced. It reports whether it is, and whether that seat's survey must still wait.
func (s *seat) recordRank(asker cluster.SeatID) (recorded, wait bool) {
	h, rank := s.host, s.rankOf(asker)
	at := slices.IndexFunc(s.records, func(r record) bool { return r.rank == rank })
	if at < 0 {
		s.raiseBarrier()
		s.records = append(s.records[max(0, len(s.records)+1-2*cluster.Voters):], record{rank, s.barrier, h.now})
		at = len(s.records) - 1
	}
	recorded = h.Durable(s.records[at].ticket)
	return recorded, !recorded && h.now-s.records[at].since < recordPatience
}

// ranksBeforeSplit returns the ranks with which seats may go on in the right half of the split that has just been applied.
// A start that claimed one later knew of the split, and claims another there.
func (s *seat) ranksBeforeSplit(fresh bool) []SeatRank {
	split := Rank{Fork: s.state.Applied.Fork(), Commit: s.state.Applied.Index}
	return slices.DeleteFunc(slices.Clone(s.meta.Ranks), func(known SeatRank) bool {
		return !known.Rank.less(split) && (!fresh || known.Seat != s.id)
	})
}
