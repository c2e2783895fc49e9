package sim

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/storage/wal"
)

// A lost entry shows in an answer only if the wrong seats then win an election,
// which is rare. These checks fail as soon as they could.

// commit is the latest that any seat has known to be committed in a range.
type commit struct {
	at         cluster.Position
	descriptor cluster.Descriptor
	// terms has the term of each committed entry that was seen before it was trimmed.
	terms map[uint64]uint64
	// lacking is the seats that did not have it at the latest look.
	lacking []*seatView
}

type seatView struct {
	on    *machine
	route cluster.Route
	log   *wal.Group
}

func holds(log *wal.Group, at cluster.Position) bool {
	term, _ := log.Term(at.Index)
	return term == at.Term || log.Base().Index > at.Index
}

func (s *seatView) votes() bool {
	held, _ := s.on.node.Seats.Held(s.route.ID)
	return !held.Recovering
}

// note takes in what a log has committed, or returns an entry that it contradicts.
// A seat that is behind counts too: one that has committed a wrong entry stays behind for good.
func (c *commit) note(log *wal.Group) (contradicted cluster.Position, agrees bool) {
	index := log.HardState().Commit
	shared := min(index, c.at.Index)
	if known := (cluster.Position{Term: c.terms[shared], Index: shared}); known.Term != 0 && !holds(log, known) {
		contradicted = known
	}
	for next := max(c.at.Index+1, log.Base().Index); next <= index; next++ {
		if term, ok := log.Term(next); ok {
			c.at, c.terms[next] = cluster.Position{Term: term, Index: next}, term
		}
	}
	return contradicted, contradicted.Index == 0
}

// latestIn returns the latest committed entry that a log holds.
func (c *commit) latestIn(log *wal.Group) cluster.Position {
	for index := min(log.Last().Index, c.at.Index); index > log.Base().Index; index-- {
		if term, _ := log.Term(index); term == c.terms[index] {
			return cluster.Position{Term: term, Index: index}
		}
	}
	return log.Base()
}

// noteCommits returns the seats of running machines, valid until its next call.
func (w *world) noteCommits(machines ...*machine) []seatView {
	w.seats = w.seats[:0]
	for _, m := range machines {
		for _, id := range m.node.Seats.Ranges() {
			route, _ := m.node.Seats.Route(id)
			log := m.node.Log.Group(id)
			w.seats, m.hasHeld[id] = append(w.seats, seatView{m, route, log}), true
			w.noteHeir(&w.seats[len(w.seats)-1])
			c := w.commits[id]
			if c == nil {
				c = &commit{terms: map[uint64]uint64{}}
				w.commits[id] = c
			}
			if at, agrees := c.note(log); !agrees && !w.lossAccepted {
				w.failf("%s has committed another entry than %v in range %s", m, at, id)
			}
			if route.Generation() > c.descriptor.Generation() {
				c.descriptor = route.Descriptor
			}
			c.lacking = c.lacking[:0]
		}
	}
	return w.seats
}

func (w *world) committed() map[cluster.RangeID]cluster.Position {
	positions := make(map[cluster.RangeID]cluster.Position, len(w.commits))
	for id, c := range w.commits {
		positions[id] = c.at
	}
	return positions
}

// checkLogs requires that no seat votes without all that was committed before
// its process began, and that no voting majority lacks a committed entry.
func (w *world) checkLogs(seats []seatView) {
	for i := range seats {
		s := &seats[i]
		id := s.route.ID
		if owed := w.owedBy(s); owed.Index > 0 && !holds(s.log, owed) && s.votes() {
			w.failf("%s votes in range %s without entry %v, which was committed before it started", s.on, id, owed)
		}
		c := w.commits[id]
		if c.at.Index < c.descriptor.Changed.Index || holds(s.log, c.at) {
			continue
		}
		c.lacking = append(c.lacking, s)
		couldElect := func(seat cluster.Seat) bool {
			return slices.ContainsFunc(c.lacking, func(s *seatView) bool {
				own, _ := s.route.SeatOn(s.on.self.Name)
				return own.ID == seat.ID && s.votes()
			})
		}
		if len(c.lacking) >= cluster.Quorum && c.descriptor.Majority(couldElect) {
			w.failf("a majority of range %s votes without committed entry %v", id, c.at)
		}
	}
}
