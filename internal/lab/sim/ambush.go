package sim

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// An ambush is several faults aimed at one range, in an order that chance would seldom draw.

// target is a range, and the machines that hold it.
type target struct {
	cluster.Descriptor
	leader *machine
	// keepers and witnesses are the other voters, and outsiders have no seat.
	keepers, witnesses, outsiders []*machine
}

// aimAt returns the range as its leader sees it, or nil if it has none.
func (w *world) aimAt(id cluster.RangeID) *target {
	var t *target
	for _, m := range w.running() {
		if held, _ := m.node.Seats.Held(id); held.Leading && !m.paused && (t == nil || held.Route.Generation() > t.Generation()) {
			t = &target{Descriptor: held.Route.Descriptor, leader: m}
		}
	}
	if t == nil {
		return nil
	}
	for _, i := range w.rand.Perm(len(w.machines)) {
		m := w.machines[i]
		switch seat, seated := t.SeatOn(m.self.Name); {
		case m == t.leader || m.gone || seat.Standing == cluster.Learner:
		case !seated:
			t.outsiders = append(t.outsiders, m)
		case seat.Keeper:
			t.keepers = append(t.keepers, m)
		default:
			t.witnesses = append(t.witnesses, m)
		}
	}
	return t
}

// aim picks a range that is led, is not moving and has the usual roles, or returns nil.
func (w *world) aim() *target {
	routes := w.newestRoutes()
	if len(routes) == 0 {
		return nil
	}
	if t := w.aimAt(pick(w, routes...).ID); t != nil && t.usual() {
		return t
	}
	return nil
}

func (t *target) usual() bool { return !t.Moving() && len(t.keepers) == 2 && len(t.witnesses) == 2 }

func (t *target) seatOf(m *machine) cluster.SeatID {
	seat, _ := t.SeatOn(m.self.Name)
	return seat.ID
}

// order asks the leader for a change, and reports whether it was begun.
func (t *target) order(change func(*replica.LedRange) bool) (begun bool) {
	m := t.leader
	if m.process == nil || m.paused {
		return false
	}
	m.now(func() {
		for _, r := range m.node.Seats.Led(m.clock()) {
			begun = begun || r.Descriptor.ID == t.ID && change(&r)
		}
	})
	return begun
}

func (t *target) move(from, to *machine, keeper bool) bool {
	return t.order(func(r *replica.LedRange) bool { return r.Replace(t.seatOf(from), to.self, keeper) })
}

func (t *target) split() bool {
	return t.order(func(r *replica.LedRange) bool { return halve(r, false, uint8(t.leader.w.rand.IntN(3))) })
}

// halve cuts a range in the middle of its bytes, or of its recent load.
func halve(r *replica.LedRange, byLoad bool, level uint8) bool {
	at, ok := r.Middle(byLoad)
	return ok && r.SplitAt(at, level)
}

// trap kills a process at a chosen moment, while it is sending.
type trap struct {
	sprung func() bool
	// Only the packets to lastHeardBy get out.
	lastHeardBy *machine
	then        func()
}

func (m *machine) spring(packets []node.Packet) {
	t := m.trap
	for _, packet := range packets {
		if packet.Addr == t.lastHeardBy.self.Addr {
			m.w.carry(m, packet)
		}
	}
	m.w.note("death in a change", m)
	m.stop(true)
	t.then()
}

// trapChange starts a move or a split, and kills the leader as it applies one of the steps.
func (t *target) trapChange(then func()) bool {
	w, m := t.leader.w, t.leader
	steps := 1
	if len(t.outsiders) > 0 && w.chance(0.7) {
		if steps = pick(w, 1, 2, 3, 3); !t.move(t.witnesses[0], t.outsiders[0], false) {
			return false
		}
	} else if !t.split() {
		return false
	}
	if m.process == nil {
		return false
	}
	generation := t.Generation()
	sprung := func() bool {
		if route, _ := m.node.Seats.Route(t.ID); route.Generation() != generation {
			generation, steps = route.Generation(), steps-1
		}
		return steps <= 0
	}
	m.trap = &trap{sprung: sprung, lastHeardBy: pick(w, t.witnesses[0], t.witnesses[0], t.keepers[0]), then: then}
	return true
}

func dieInChange(w *world) {
	if t := w.aim(); t != nil {
		t.trapChange(func() { w.later(w.outage(), t.leader.start) })
	}
}

// loseNarrowCommit cuts off two seats, so that entries commit on exactly three,
// and perhaps a move with them. Then two of the three lose them, and the last is paused.
func loseNarrowCommit(w *world) {
	t := w.aim()
	if t == nil || w.lostDisks() > 0 {
		return
	}
	losers, last := []*machine{t.leader, t.keepers[0]}, t.witnesses[0]
	images := []*vfs.Memory{losers[0].disk.Clone(), losers[1].disk.Clone()}
	cut, heals := links{}, w.heals
	cut.part([]*machine{t.keepers[1], t.witnesses[1]}, w.machines)
	w.note("narrow commit", t.leader, t.keepers[0], last)
	w.rouse()
	if w.weather.cut = cut; len(t.outsiders) > 0 && w.chance(0.5) && t.move(last, t.outsiders[0], false) {
		last = t.outsiders[0]
	}
	w.later(w.upTo(1500*time.Millisecond), func() {
		defer clear(cut)
		if w.heals != heals {
			return
		}
		for i, m := range losers {
			if !m.gone && w.mayLose(m) {
				m.stop(true)
				m.restore(images[i])
				w.later(w.upTo(100*time.Millisecond), m.start)
			}
		}
		w.pause(last)
	})
}

// replaceAbsentKeeper has a keeper go down, perhaps missing a split, and gives its
// role to another that cannot yet copy the history. Then the first comes back.
func replaceAbsentKeeper(w *world) {
	t := w.aim()
	if t == nil {
		return
	}
	absent := t.keepers[0]
	w.weather.intercept = blockCopies
	if w.chance(0.5) && len(w.newestRoutes()) < maxForcedRanges && t.split() {
		w.note("split without a keeper", absent)
		w.weather.intercept = func(to *machine, x *exchange) bool {
			var request protocol.CopyRequest
			_, err := request.UnmarshalMsg(x.request)
			return blockCopies(to, x) && err == nil && request.Hole.Span.Start != t.Span.Start // only the left half gets its copy
		}
	}
	w.note("absent keeper", absent)
	absent.stop(true)
	w.later(w.upTo(2*time.Second), func() {
		outsiders := slices.DeleteFunc(t.outsiders, func(m *machine) bool { return m.gone })
		if len(outsiders) == 0 || !t.move(absent, outsiders[0], true) {
			t.order(func(r *replica.LedRange) bool { return r.SetKeeper(t.seatOf(t.witnesses[0]), true) })
		}
		w.later(w.upTo(3*time.Second), absent.start)
		w.later(w.upTo(6*time.Second), func() { w.weather.intercept = nil })
	})
}

func blockCopies(_ *machine, x *exchange) bool { return x.method == protocol.MethodCopy }
