package replica

import (
	"maps"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// At a shutdown all seats part together, and each stores the farewells that it holds. A stored one is good
// while its holder's log is as it was, and for one start, which is stored too before any survey is answered.
//
// A holder's disk may be rolled back to the shutdown, so three of the four must vouch. Whatever cleared an earlier
// start also took three, and so two of these. The asker's disk is then one of the two that may be old, and so one
// of those two holders knows. A range thus resumes with any four machines. experiments/shutdown has the model.
const storedVouchers = 3

// Unsteady counts the seats at which a split, a move or a recovery is under way. Those would leave no farewell of use.
func (h *Host) Unsteady() (seats int) {
	for _, s := range h.ordered {
		if !s.isSteady() {
			seats++
		}
	}
	return seats
}

func (s *seat) isSteady() bool {
	if s.recovery != nil || s.isOnTrust() || s.known().Moving() || s.known().Generation() > s.state.Descriptor.Generation() {
		return false
	}
	lags := func(other cluster.Seat) bool {
		return s.host.Peers.Alive(other.Node.Name) && s.leader.progressOf(other.ID).match < s.state.Descriptor.Changed.Index
	}
	reshapes := func(c *rangestate.Change) bool { return c.Action == rangestate.Split || c.AltersVoters() }
	return (s.leader == nil || !slices.ContainsFunc(s.state.Descriptor.Seats, lags)) && !slices.ContainsFunc(s.unappliedChanges(s.log.Last().Index), reshapes)
}

// PartWithAll is Part for a shutdown. It reports whether the farewells of all live voters are on disk.
func (h *Host) PartWithAll(now time.Duration) (done bool) {
	if h.Part(now); !h.stop.withAll {
		h.stop.withAll = true
		for _, s := range h.ordered {
			s.storeFarewells()
		}
	}
	return h.Durable(h.stop.ticket) && !slices.ContainsFunc(h.ordered, (*seat).awaitsFarewells)
}

func (s *seat) awaitsFarewells() bool {
	return s.farewells.own != nil && slices.ContainsFunc(voters(&s.state.Descriptor), func(other cluster.Seat) bool {
		kept := s.farewells.kept[other.Node.Name]
		return other.ID != s.id && s.host.Peers.Alive(other.Node.Name) &&
			(kept == nil || kept.Farewell.Start != uint64(s.host.Peers.Incarnation(other.Node.Name)))
	})
}

// FarewellsHeld returns this machine's ranges, and whether it has stored the farewells of all their other voters.
func (h *Host) FarewellsHeld() (held []protocol.FarewellsHeld) {
	for _, s := range h.ordered {
		all := s.farewells.own != nil && len(s.storedFarewells()) == cluster.Voters-1 && h.Durable(s.farewells.storedTicket)
		held = append(held, protocol.FarewellsHeld{Range: s.rangeID, All: all})
	}
	return held
}

// takesFarewell picks the only messages that a seat heeds once it has parted.
func (h *Host) takesFarewell(s *seat, m *Message) bool {
	return h.stop.withAll && m.Kind == KindFarewell && s != nil && s.farewells.own != nil
}

// storeFarewells does nothing but in a shutdown. The log is then final, so it is consulted now.
func (s *seat) storeFarewells() {
	h := s.host
	if !h.hasParted() || !h.stop.withAll || s.farewells.own == nil {
		return
	}
	var stored storedFarewells
	for _, name := range slices.Sorted(maps.Keys(s.farewells.kept)) {
		if f := *s.farewells.kept[name]; f.Heir == 0 && s.logBearsOut(&f, 0) {
			format.Put(&f.Farewell.Stored, s.log.Last())
			stored = append(stored, f)
		}
	}
	s.saveFarewells(stored)
	h.stop.ticket = s.farewells.storedTicket
}

func (s *seat) saveFarewells(stored storedFarewells) {
	if s.meta.Farewells = (format.Field[format.V6, storedFarewells]{}); len(stored) > 0 {
		format.Put(&s.meta.Farewells, stored)
	}
	s.saveMeta()
	s.raiseBarrier()
	s.farewells.storedTicket = s.barrier
}

// storedFarewells returns none once the log has moved. It may then have had a rejoin, or have caught up after a rollback.
func (s *seat) storedFarewells() storedFarewells {
	stored, _ := s.meta.Farewells.Get()
	if len(stored) == 0 {
		return nil
	}
	if at, _ := stored[0].Farewell.Stored.Get(); at != s.log.Last() {
		return nil
	}
	return stored
}

func (s *seat) dropStoredFarewells() {
	if !s.meta.Farewells.IsZero() && s.storedFarewells() == nil {
		s.meta.Farewells = format.Field[format.V6, storedFarewells]{}
		s.saveMeta()
	}
}

// vouchFromDisk is vouch for a farewell of before this start. Its answer must wait for storedTicket.
func (s *seat) vouchFromDisk(asker cluster.Seat, survey *Message) *Farewell {
	stored, start := s.storedFarewells(), s.host.Peers.Incarnation(asker.Node.Name)
	at := slices.IndexFunc(stored, func(f keptFarewell) bool { return f.Seat == asker.ID })
	if at < 0 {
		return nil
	}
	if stored[at].Heir != start && stored[at].isOpenTo(survey) {
		stored = slices.Clone(stored)
		stored[at].Heir = start
		s.saveFarewells(stored)
	}
	if stored[at].Heir != start || s.isSuspect() {
		return nil
	}
	return &stored[at].Farewell
}
