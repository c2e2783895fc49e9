package sim

import (
	"slices"
	"strings"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/storage/wal"
	"meterline/internal/wire/protocol"
)

// These checks look inside the machines, for promises that no answer can show.

func (w *world) running() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.process == nil })
}

func (w *world) lostDisks() int {
	return len(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.lost }))
}

// checkCopies counts, at the moment of an acknowledgement, the logs that would have its entries after the worst power cut.
func (w *world) checkCopies(leader *machine, request *protocol.WriteRequest, reply *protocol.WriteReply) {
	for i, result := range reply.Results {
		id, index := request.Pieces[i].Range, result.Index.Index()
		route, _ := leader.node.Seats.Route(id)
		// An acknowledgement of a repeat can name an entry from before the range split off.
		if result.Fault.Code != protocol.OK || index <= route.Changed.Index {
			continue
		}
		term, ok := leader.node.Log.Group(id).Term(index)
		if !ok {
			continue
		}
		at := cluster.Position{Term: term, Index: index}
		count := func(has func(*machine, cluster.RangeID, cluster.Position) bool) (copies int) {
			for _, m := range w.machines {
				if copies < cluster.Quorum && (m.lost && m.mayHaveHeld(&route) || has(m, id, at)) {
					copies++
				}
			}
			return copies
		}
		copies := count((*machine).hasSynced)
		// Opening the disks every time would nearly double the cost of a run.
		if copies < cluster.Quorum || w.checks.chance(0.05) {
			w.counts["copies read back"]++
			copies = count((*machine).holdsDurably)
		}
		if w.counts["copies counted"]++; copies < cluster.Quorum {
			w.failf("a write was acknowledged with %d durable copies: range %s, entry %d", copies, id, index)
		}
	}
}

// mayHaveHeld reports whether the machine has, or has ever had, a seat in the range.
func (m *machine) mayHaveHeld(route *cluster.Route) bool {
	_, seated := route.SeatOn(m.self.Name)
	return seated || m.hasHeld[route.ID]
}

// hasSynced reports whether this process has synced its log since it got an entry.
func (m *machine) hasSynced(id cluster.RangeID, at cluster.Position) bool {
	if m.process == nil {
		return false
	}
	end, log := m.syncedEnds[id], m.node.Log.Lookup(id)
	return end.Index >= at.Index && end.Term >= at.Term && log != nil && holds(log, at)
}

func (m *machine) holdsDurably(id cluster.RangeID, at cluster.Position) bool {
	// A process that does not have the entry is not worth the look.
	if m.process != nil {
		if live := m.node.Log.Lookup(id); live == nil || !holds(live, at) {
			return false
		}
	}
	log, err := wal.Open(m.disk.Synced("log"), "log", m.w.shape.log)
	if err != nil {
		m.w.failf("%s: the log does not open after a power loss: %v", m, err)
	}
	defer log.Close()
	return holds(log.Group(id), at)
}

// inspect runs the checks that hold at every moment, unless an operator has accepted a loss.
func (w *world) inspect() {
	running := w.running()
	for _, m := range running {
		m.lookAtStores()
	}
	seats := w.noteCommits(running...)
	if !w.lossAccepted {
		w.checkLogs(seats)
		w.checkFloors(seats)
	}
}

// checkFloors requires that three disks hold every range's points as far as any
// seat has raised its floor or trimmed its log.
func (w *world) checkFloors(seats []seatView) {
	type claim struct {
		span    keys.Span
		through uint64
	}
	shown := map[cluster.RangeID]claim{}
	for i := range seats {
		s := &seats[i]
		require := func(key keys.Key, through uint64) {
			if copies := w.filedCopies(key, through); through > replica.Genesis.Index && copies < cluster.Copies {
				w.failf("%s has range %s trimmed or floored at %d, which only %d disks hold for %s", s.on, s.route.ID, through, copies, key)
			}
		}
		c, base := claim{s.route.Span, s.route.Floor}, s.base()
		// A right half begins at its split. Until then, its points are in the left half's log.
		if base != nil && (base.LastSplit != base.Applied.Index || base.Sibling != 0) {
			c.through = max(c.through, base.Applied.Index)
		}
		if base != nil && base.Sibling != 0 {
			require(base.Descriptor.Span.End, base.LastSplit)
		}
		if shown[s.route.ID] != c {
			shown[s.route.ID] = c
			require(c.span.Start, c.through)
			// The range that ends where the empty feeder begins is too narrow to hold that key.
			if last := justBefore(c.span.End); c.span.Contains(last) {
				require(last, c.through)
			}
		}
	}
}

// base returns the state at the base of the seat's log, or nil if it has none.
func (s *seatView) base() *rangestate.State {
	state := s.on.bases[s.route.ID]
	if state == nil || state.Applied != s.log.Base() {
		if state, _ = rangestate.Restore(s.log.Snapshot()); state != nil && !s.on.w.lossAccepted {
			s.on.w.checkAppliedOnce(state)
			s.on.w.checkHorizon(state)
		}
		s.on.bases[s.route.ID] = state
	}
	return state
}

// justBefore returns a key close below a range's end.
func justBefore(end keys.Key) keys.Key {
	if end.Time != keys.MinTime {
		return keys.Key{Series: end.Series, Time: end.Time - 1}
	}
	series := []byte(strings.TrimRight(end.Series, "\x00"))
	series[len(series)-1]--
	return keys.First(string(series) + "\xff\xff")
}

// filedCopies counts, up to three, the disks whose files hold a key's points through an index.
func (w *world) filedCopies(key keys.Key, through uint64) (copies int) {
	for _, m := range w.machines {
		if m.lost || m.hasFiled(key, through) {
			if copies++; copies == cluster.Copies {
				break
			}
		}
	}
	return copies
}

func (m *machine) hasFiled(key keys.Key, through uint64) bool {
	for i := range m.stores {
		s := &m.stores[i]
		// The right half of a split that is not yet durable is still in the left half's files.
		if (s.Flushed >= through || s.Flushed == 0 && s.Through >= through) && s.Span.Contains(key) &&
			!slices.ContainsFunc(s.Holes, func(h store.Hole) bool { return h.Span.Contains(key) && h.Since < through }) {
			return true
		}
	}
	return false
}
