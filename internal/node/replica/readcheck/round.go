package readcheck

import (
	"slices"
	"time"

	"meterline/internal/cluster"
)

// Answer gives the last entry that a seat may have acknowledged.
type Answer struct {
	From cluster.SeatID
	Last cluster.Position
}

// round is one question to the other seats, for all the reads that arrived before it.
type round struct {
	nonce      uint64
	generation uint64
	began      time.Duration
	answers    []Answer
	// sifted is the target for which the reads were last compared with the log.
	target, sifted cluster.Position
	reads          []Read
	// over means that it needs no more answers.
	over bool
	// first are the seats that were asked before the rest.
	first [cluster.Quorum - 1]cluster.SeatID
	room  [cluster.Quorum]Answer // for answers
}

// lacks reports whether the round could use a seat's answer.
func (r *round) lacks(other cluster.Seat) bool {
	return other.Standing != cluster.Learner && !slices.ContainsFunc(r.answers, func(a Answer) bool { return a.From == other.ID })
}

// take sets the target from the majority whose logs end soonest, and reports
// whether there is one. Any majority will do, and an entry that only a minority
// has may stay undecided for as long as disks are full.
func (r *round) take(d *cluster.Descriptor, answer Answer) (decided bool) {
	if r.generation != d.Generation() || !r.lacks(cluster.Seat{ID: answer.From}) {
		return false
	}
	r.answers = append(r.answers, answer)
	for _, candidate := range r.answers {
		endsNoLater := func(other cluster.Seat) bool {
			return slices.ContainsFunc(r.answers, func(a Answer) bool { return a.From == other.ID && !candidate.Last.Less(a.Last) })
		}
		if (!decided || candidate.Last.Less(r.target)) && d.Majority(endsNoLater) {
			r.target, decided = candidate.Last, true
		}
	}
	return decided
}
