package main

// This third model has unique ids, two named feeders and a few times of one meter. A feeder has the turn for some of the times.
// Other meters show only in that a merge with their rows may take any times from a turn, and add any to those that leave a debt.

const (
	greedyTake   flaw = "a writer takes earlier times than were yielded"
	wideningJoin flaw = "a write within its turn takes later times too"
	trustedJoin  flaw = "a first write trusts what its row has kept"
	silentMerge  flaw = "a registration outlasts a merge that narrows a turn"
	silentYield  flaw = "a registration outlasts a yield of other times"
	lastingGap   flaw = "a gap outlasts a new turn"
	lateOutcome  flaw = "a payer's findings outlast a change of turn"
	yieldUnpaid  flaw = "a yield of some times does not wait for debts"
)

const (
	slots, stayingWrites = 3, 4
	allSlots             = slotSet(1<<slots - 1)
)

// slotSet has a bit for each time.
type slotSet uint8

func slotsFrom(first uint8) slotSet { return allSlots &^ (1<<first - 1) }

type stayWrite struct {
	feeder, slot uint8
	// onset is the first time that it asks for.
	onset uint8
}

type stayScenario struct {
	// stored are the readings of the first feeder from before there was a second.
	stored slotSet
	writes []stayWrite
	flaw   flaw
}

func stayScenarios(flaw flaw) (all []model) {
	var kinds []stayWrite
	for n := range uint8(2 * slots) {
		if kinds = append(kinds, stayWrite{n % 2, n / 2, n / 2}); n/2 == slots-1 {
			kinds = append(kinds, stayWrite{n % 2, n / 2, 0})
		}
	}
	for _, stored := range []slotSet{0, 1, 2} {
		for a := range kinds {
			for b := range a + 1 {
				for c := range b + 1 {
					all = append(all, &stayScenario{stored, []stayWrite{kinds[a], kinds[b], kinds[c]}, flaw})
				}
			}
		}
	}
	// A turn that goes to and fro beside a payer takes a fourth write.
	return append(all, &stayScenario{1, []stayWrite{{1, 2, 2}, {0, 1, 1}, {1, 0, 0}, {1, 1, 1}}, flaw})
}

// stayRange is a row turned inside out, so that its zero value is the lack of one.
type stayRange struct {
	// lacks are the times for which it has no turn, and shared those at which a write leaves a debt.
	lacks, shared, owed slotSet
	values              [slots]uint8
	listed              bool
}

type stayWriter struct {
	step uint8
	// A piece may be registered for its other meters alone.
	registered, joined, lapsed bool
}

// stayPayer amends in one step, since the first model has its calls' races.
type stayPayer struct {
	step      uint8
	found     slotSet
	turnSince bool
}

type stayState struct {
	ranges  [2]stayRange
	writers [stayingWrites]stayWriter
	payers  [2]stayPayer
	merges  uint8
}

// stamp turns back the writes to a feeder that were registered before now.
func (s *stayState) stamp(feeder uint8, sc *stayScenario) {
	for i, write := range sc.writes {
		if w := &s.writers[i]; write.feeder == feeder && w.registered {
			w.lapsed = true
		}
	}
}

func (s stayState) write(i int, sc *stayScenario, next func(stayState)) {
	w, write := &s.writers[i], sc.writes[i]
	own, other, slot := &s.ranges[write.feeder], &s.ranges[1-write.feeder], slotSet(1)<<write.slot
	switch lacksTurn := own.lacks&slot != 0; w.step {
	case idle:
		if !w.registered && own.values == [slots]uint8{} || lacksTurn && (!w.registered || w.lapsed) {
			*w = stayWriter{step: listing, registered: true, joined: w.joined}
			break
		}
		if forOthers := s; !lacksTurn {
			forOthers.writers[i] = stayWriter{registered: true, joined: w.joined}
			next(forOthers)
		}
		s.save(i, sc)
	case listing:
		own.listed, w.step = true, lookingUp
	case lookingUp:
		if w.step = idle; other.listed {
			w.step, w.joined = yielding, true
		}
	case yielding:
		other.lacks, s.payers[1-write.feeder].turnSince, w.step = other.lacks|slotsFrom(write.onset), s.payers[1-write.feeder].step > 0, waiting
		if sc.flaw != silentYield || write.onset == 0 {
			s.stamp(1-write.feeder, sc)
		}
	case waiting:
		if other.owed == 0 || sc.flaw == yieldUnpaid {
			w.step = idle
		}
	}
	next(s)
}

func (s *stayState) save(i int, sc *stayScenario) {
	w, write := s.writers[i], sc.writes[i]
	own, slot := &s.ranges[write.feeder], slotSet(1)<<write.slot
	if lacksTurn := own.lacks&slot != 0; lacksTurn || w.joined && sc.flaw != trustedJoin {
		var earlier slotSet
		if w.joined && sc.flaw != greedyTake {
			earlier = allSlots &^ slotsFrom(write.onset)
		}
		if own.lacks |= earlier; lacksTurn || sc.flaw == wideningJoin {
			own.lacks = earlier
		}
		if sc.flaw != lastingGap || !lacksTurn {
			own.shared = allSlots
		}
		s.payers[write.feeder].turnSince = s.payers[write.feeder].step > 0
		s.stamp(write.feeder, sc)
	}
	own.values[write.slot], own.owed, s.writers[i] = uint8(i+2), own.owed|own.shared&slot, stayWriter{step: stopped}
}

func (s stayState) pay(feeder int, sc *stayScenario, next func(stayState)) {
	p, own, other := &s.payers[feeder], &s.ranges[feeder], &s.ranges[1-feeder]
	switch {
	case p.step == 0 && own.owed == 0:
		return
	case p.step == 0:
		p.step = 1
	case p.step == 1:
		for slot, value := range other.values {
			if value != 0 {
				if p.found |= 1 << slot; own.owed&(1<<slot) != 0 {
					other.values[slot] = own.values[slot]
				}
			}
		}
		// Another payer may end the debts, so that this one's findings come at any time.
		p.step, own.owed = 2, 0
	default:
		if !p.turnSince || sc.flaw == lateOutcome {
			own.shared = p.found
		}
		*p = stayPayer{}
	}
	next(s)
}

func (s stayState) merge(feeder uint8, sc *stayScenario, next func(stayState)) {
	for _, lost := range []slotSet{0, 1, 1 << (slots - 1), allSlots} {
		after := s
		r := &after.ranges[feeder]
		if partial := r.lacks != 0; partial && lost&^r.lacks != 0 && sc.flaw != silentMerge {
			after.stamp(feeder, sc)
		}
		r.lacks, r.shared, after.merges = r.lacks|lost, r.shared|^lost&allSlots, s.merges+1
		next(after)
	}
}

func (s *stayState) fault() string {
	f, g := &s.ranges[0], &s.ranges[1]
	if f.owed&g.owed != 0 {
		return "two feeders owe for one reading"
	}
	for slot := range slots {
		if a, b := f.values[slot], g.values[slot]; a != 0 && b != 0 && a != b && (f.owed|g.owed)&(1<<slot) == 0 {
			return "a second value stays, and no range owes for it"
		}
	}
	return ""
}

func (sc *stayScenario) explore() (states int, fault string) {
	var first stayState
	for slot := range slots {
		if sc.stored&(1<<slot) != 0 {
			first.ranges[0].values[slot], first.ranges[0].listed = 1, true
		}
	}
	return explore(first, func(s stayState, next func(stayState)) string {
		for i := range sc.writes {
			s.write(i, sc, next)
		}
		for feeder := range uint8(2) {
			if s.pay(int(feeder), sc, next); s.merges == 0 {
				s.merge(feeder, sc, next)
			}
		}
		return s.fault()
	})
}
