package main

import (
	"slices"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
)

// This second model has an admin who changes the ids, and may give each command up anywhere.
// Its writers come one after another, each given up once it is saved, so a greater value is a later one. The first model has their races.

const (
	hastyChange  flaw = "ids are stored before the last change has ended"
	unpaidChange flaw = "a change ends before its debts are paid"
	earlyPayer   flaw = "a payer amends before every range takes turns"
	anyTarget    flaw = "a payer does not ask for its target's rule"
	lastingCheck flaw = "an amendment outlasts a change of its target's rule"
)

type idsScenario struct {
	writers [3]int
	plan    [3]declared.IDs
	flaw    flaw
}

func idsScenarios(flaw flaw) (all []model) {
	for n := range 27 * 27 {
		sc := idsScenario{flaw: flaw}
		for i := range 3 {
			sc.writers[i], sc.plan[i], n = n%3, declared.IDs(n/3%3), n/9
		}
		if sc.plan[0] != declared.IDsUndeclared && sc.plan[1] != sc.plan[0] && sc.plan[2] != sc.plan[1] {
			all = append(all, &sc)
		}
	}
	return all
}

type ruledRange struct {
	ids                                  declared.IDs
	everywhere, row, yielded, unsurveyed bool
	// value and debt are writers' numbers.
	value, debt uint8
	listed      bool
}

type ruledWriter struct {
	number uint8
	// registered lapses with its range's rule, and when that range yields. others have yet to yield to it.
	registered, takes bool
	others            [feeders]bool
}

type ruledPayer struct {
	debt, own, next, value  uint8
	ids                     declared.IDs
	amends, checked, lapsed bool
}

// The steps that end a change. Each of the first three kinds is made once for each feeder, the empty one last.
const (
	tellRule = iota * feeders
	joinMoved
	tellEnd
	awaitSurvey
	ended = awaitSurvey + 1
)

type idsState struct {
	ranges [feeders]ruledRange
	writer ruledWriter
	payers [2]ruledPayer
	// stored counts the changes, and step says how far the last has got.
	stored, step uint8
	// promised is the feeder, plus one, of a write that came after the last change had ended.
	promised uint8
	wrong    string
}

func joins(ids declared.IDs, a, b int) bool {
	names := [feeders]string{"", "f", "g"}
	return turns.Joined(ids, names[a], names[b])
}

func (s *idsState) ids(sc *idsScenario) declared.IDs {
	if s.stored == 0 {
		return declared.IDsUndeclared
	}
	return sc.plan[s.stored-1]
}

func (s *idsState) set(feeder int, value uint8) {
	s.ranges[feeder].value = value
	for i := range s.payers {
		if p := &s.payers[i]; p.checked && int(p.next) == feeder {
			p.lapsed = true
		}
	}
}

// yield reports whether the range has answered.
func (s *idsState) yield(feeder int, sc *idsScenario) bool {
	r, w := &s.ranges[feeder], &s.writer
	if r.row, r.yielded = true, true; w.number < 3 && sc.writers[w.number] == feeder {
		*w = ruledWriter{number: w.number}
	}
	return r.debt == 0
}

func (s idsState) declare(sc *idsScenario, next func(idsState)) {
	if after := s; s.stored < 3 && (s.step == ended || sc.flaw == hastyChange) {
		after.stored, after.step, after.promised = s.stored+1, 0, 0
		next(after)
	}
	ids, feeder := s.ids(sc), feeders-1-int(s.step%feeders)
	switch r := &s.ranges[feeder]; {
	case s.step < joinMoved:
		if ids == declared.IDsPerFeeder {
			r.row, r.yielded, r.unsurveyed = false, false, false
		} else if r.ids == declared.IDsPerFeeder {
			r.unsurveyed = feeder == empty
		}
		if w := &s.writer; w.number < 3 && sc.writers[w.number] == feeder && r.ids != ids {
			*w = ruledWriter{number: w.number}
		}
		if r.ids != ids && feeder != empty && sc.flaw != lastingCheck {
			s.set(feeder, r.value)
		}
		r.ids, r.everywhere = ids, r.everywhere && r.ids == ids
	case s.step < tellEnd:
		moved := r.listed && (s.ranges[(feeder+1)%feeders].listed || s.ranges[(feeder+2)%feeders].listed)
		if ids == declared.IDsUnique && moved && !s.yield(feeder, sc) {
			s.step--
		}
	case s.step < awaitSurvey:
		if r.everywhere = true; r.debt != 0 && sc.flaw != unpaidChange {
			s.step--
		}
	case s.step == ended || s.ranges[empty].unsurveyed:
		return
	}
	s.step++
	next(s)
}

// survey is one step, since the first model has its calls' races with writes.
func (s idsState) survey(sc *idsScenario, next func(idsState)) {
	if !s.ranges[empty].unsurveyed || slices.ContainsFunc(s.ranges[:], func(r ruledRange) bool { return r.ids == declared.IDsPerFeeder || r.debt != 0 }) {
		return
	}
	for feeder := feederF; feeder < feeders; feeder++ {
		if r := s.ranges[feeder]; r.listed && s.ranges[empty].listed && s.yield(feeder, sc) && s.yield(empty, sc) && r.value != 0 {
			s.set(empty, 0)
		}
	}
	s.ranges[empty].unsurveyed = false
	next(s)
}

func (s idsState) write(sc *idsScenario, next func(idsState)) {
	w := &s.writer
	if w.number == 3 {
		return
	}
	own := sc.writers[w.number]
	r := &s.ranges[own]
	switch other := slices.Index(w.others[:], true); {
	case !w.registered && (r.yielded || r.unsurveyed || r.value == 0 && !r.row):
		r.listed, w.registered = true, true
		for other := range feeders {
			w.others[other] = s.ranges[other].listed && joins(r.ids, own, other)
		}
		w.takes = r.yielded || slices.Contains(w.others[:], true)
	case other >= 0:
		w.others[other] = !s.yield(other, sc)
	case own == empty && r.ids != declared.IDsPerFeeder && s.ranges[feederF].value+s.ranges[feederG].value != 0:
		*w = ruledWriter{number: w.number + 1} // it goes to the holder, as in another scenario
	default:
		if r.row, r.yielded = r.row || w.takes, false; r.row && own != empty {
			r.debt = w.number + 1
		}
		if *w = (ruledWriter{number: w.number + 1}); s.step == ended {
			s.promised = uint8(own + 1)
		}
		s.set(own, w.number)
	}
	next(s)
}

func (s idsState) pay(i int, sc *idsScenario, next func(idsState)) {
	p := &s.payers[i]
	own := &s.ranges[p.own]
	switch {
	case p.debt == 0:
		for feeder, r := range s.ranges {
			if r.debt != 0 {
				*p = ruledPayer{debt: r.debt, own: uint8(feeder), ids: r.ids, amends: r.everywhere || sc.flaw == earlyPayer}
				next(s)
			}
		}
		return
	case p.next == feeders:
		if own.debt == p.debt {
			own.debt = 0
		}
		*p = ruledPayer{}
	case p.checked:
		s.land(p, sc)
	case !joins(p.ids, int(p.own), int(p.next)) || s.ranges[p.next].value == 0 || p.next != empty && !p.amends:
		p.next++
	case own.debt != p.debt || own.ids != p.ids, p.next != empty && s.ranges[p.next].ids != declared.IDsUnique && sc.flaw != anyTarget:
		*p = ruledPayer{}
	default:
		p.checked, p.value = true, own.value
	}
	next(s)
}

// land is the arrival of a payer's drop or amendment.
func (s *idsState) land(p *ruledPayer, sc *idsScenario) {
	target, amends := &s.ranges[p.next], p.next != empty
	switch {
	case p.lapsed, !amends && target.ids == declared.IDsPerFeeder:
		*p = ruledPayer{}
		return
	case amends && s.step == ended && s.ids(sc) != declared.IDsUnique:
		s.wrong = "one meter overwrites another after the declaration has succeeded"
	case amends && target.value > p.value:
		s.wrong = "an earlier write's value replaces a later one"
	case !amends && target.value > p.value && !target.unsurveyed: // the admin's look for such pairs is not in the model
		s.wrong = "a later write is dropped as a copy"
	case !amends:
		p.value = 0
	}
	s.set(int(p.next), p.value)
	p.next, p.value, p.checked, p.lapsed = p.next+1, 0, false, false
}

func (s *idsState) fault(sc *idsScenario) string {
	if own := int(s.promised) - 1; own >= 0 && s.ranges[own].debt == 0 {
		for other, r := range s.ranges {
			if joins(s.ids(sc), own, other) && r.value != 0 && r.value != s.ranges[own].value {
				return "a write after the declaration leaves a joined feeder's value"
			}
		}
	}
	return s.wrong
}

func (sc *idsScenario) explore() (states int, fault string) {
	return explore(idsState{step: ended}, func(s idsState, next func(idsState)) string {
		s.declare(sc, next)
		s.survey(sc, next)
		s.write(sc, next)
		for i := range s.payers {
			s.pay(i, sc, next)
		}
		return s.fault(sc)
	})
}
