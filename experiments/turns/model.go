package main

import "slices"

// The model has one reading of one meter, and a range for each feeder. Every step is one call or one log entry.
// A crash needs no step of its own, since a process may stop for ever anywhere, and every state is checked.

const (
	empty = iota
	feederF
	feederG
	feeders
)

// flaw leaves one rule out.
type flaw string

const (
	sound           flaw = ""
	yieldAtOnce     flaw = "a yield does not wait for debts"
	anyRegistration flaw = "a registration outlasts a later yield"
	anyTenure       flaw = "a write outlasts a change of turn"
	noSecondLook    flaw = "a point with no feeder is not looked up after the yields"
	ackAtOnce       flaw = "a write is acknowledged before its debt is paid"
	trustedPayer    flaw = "a payer does not ask whether its debt stands"
	blindPayer      flaw = "a payer's call outlasts a later write"
	hastyDelete     flaw = "a delete does not wait for debts"
	hastyScan       flaw = "a scan does not wait for debts"
	anyOrder        flaw = "a query does not read the empty feeder first"
	noClosingLook   flaw = "a query does not ask at its end whether a copy was dropped"
)

// scenario gives each writer's feeder. A live writer sends a later reading, and so only takes the turn.
type scenario struct {
	unique  bool
	writers []int
	live    [3]bool
	// deletes is the feeder that may be deleted.
	deletes int
	reads   bool
	flaw    flaw
}

func (sc *scenario) joined(a, b int) bool { return a != b && (sc.unique || a == empty || b == empty) }

type rangeState struct {
	// value is the number of the writer that set it, or zero.
	value                uint8
	listed, row, yielded bool
	// shared says that the reading's time is before the row's From.
	shared bool
	// owes is a debt of the reading, and owesLive one of a later time.
	owes, owesLive bool
}

type writerState struct {
	step, next uint8
	// others are the joined feeders that it found in the directory.
	others                        [feeders]bool
	registered, takes             bool
	yieldedSince, turnSince, late bool
	// overtaken says that its key has been written or deleted since it last heard from the range.
	overtaken bool
	// follows are the writers that had ended when it began.
	follows [3]bool
}

// A writer's steps.
const (
	idle = iota
	sending
	listing
	lookingUp
	yielding
	checking
	waiting
	acknowledged
	stopped
)

type payerState struct {
	step, own, next, value uint8
	// paid says that another has paid its debt, and grown that a later debt is not among those that it pays.
	owes, paid, grown, overtaken, turnSince, found bool
}

type readerState struct {
	step          uint8
	owed, dropped bool
	read          [feeders]bool
	got           [feeders]uint8
	// held says that a frame waits for the debt that it met. No later debt holds it up.
	held [feeders]bool
}

type state struct {
	ranges  [feeders]rangeState
	writers [3]writerState
	// One payer may be a leader's that has since been deposed.
	payers  [2]payerState
	reader  readerState
	deleted bool
	wrong   string
}

func (s *state) touch(feeder int, sc *scenario) {
	for i, own := range sc.writers {
		if w := &s.writers[i]; own == feeder && w.step == sending {
			w.overtaken = true
		}
	}
	for i := range s.payers {
		if p := &s.payers[i]; p.step > 1 && int(p.next) == feeder {
			p.overtaken = true
		}
	}
}

func (s *state) changeTurn(feeder int, yielded bool, sc *scenario) {
	r := &s.ranges[feeder]
	r.row, r.yielded, r.shared = true, yielded, true
	for i, own := range sc.writers {
		if w := &s.writers[i]; own == feeder && idle < w.step && w.step < waiting {
			w.turnSince, w.yieldedSince = w.step == sending, w.yieldedSince || yielded
		}
	}
	for i := range s.payers {
		if p := &s.payers[i]; p.step > 0 && int(p.own) == feeder {
			p.turnSince = true
		}
	}
}

func (s state) write(i int, sc *scenario, next func(state)) {
	w, own := &s.writers[i], sc.writers[i]
	r := &s.ranges[own]
	switch w.step {
	case idle:
		for j, other := range s.writers {
			w.follows[j] = other.step >= acknowledged || other.late
		}
		w.step = sending
	case sending:
		if !w.late {
			givenUp := s
			givenUp.writers[i].late = true
			next(givenUp)
		}
		s.arrive(i, sc)
	case listing:
		r.listed, w.step = true, lookingUp
	case lookingUp:
		for other := range feeders {
			w.others[other] = s.ranges[other].listed && sc.joined(own, other)
			w.takes = w.takes || w.others[other]
		}
		w.step = yielding
	case yielding:
		switch other := slices.Index(w.others[:], true); {
		case other < 0 && own == empty && w.takes && !sc.live[i] && sc.flaw != noSecondLook:
			w.step, w.next = checking, feederF
		case other < 0:
			w.step = sending
		case w.next == 0:
			s.changeTurn(other, true, sc)
			w.next = 1
		case !s.ranges[other].owes && !s.ranges[other].owesLive || sc.flaw == yieldAtOnce:
			w.others[other], w.next = false, 0
		}
	case checking:
		if s.ranges[w.next].value != 0 {
			*w = writerState{step: stopped} // it goes on as a write to the holder, which another writer stands for
		} else if w.next++; w.next == feeders {
			w.step, w.next = sending, 0
		}
	case waiting:
		givenUp := s
		givenUp.writers[i] = writerState{step: stopped}
		if next(givenUp); !r.owes || sc.flaw == ackAtOnce {
			w.step = acknowledged
		}
	}
	next(s)
}

func (s *state) arrive(i int, sc *scenario) {
	w, own := &s.writers[i], sc.writers[i]
	r := &s.ranges[own]
	needsTurn := r.yielded || r.row && own == empty
	switch {
	case !w.registered && (needsTurn || !r.row && r.value == 0), needsTurn && w.yieldedSince && sc.flaw != anyRegistration:
		*w = writerState{step: listing, registered: true, late: w.late, follows: w.follows}
	case w.overtaken, !needsTurn && w.turnSince && sc.flaw != anyTenure:
		w.overtaken, w.turnSince = false, false
	default:
		takes := needsTurn || w.takes
		*w = writerState{step: waiting, late: w.late, follows: w.follows}
		if r.row = r.row || takes; takes && own != empty {
			s.changeTurn(own, false, sc)
		}
		owes := own != empty && r.row && r.shared
		if sc.live[i] {
			r.owesLive = r.owesLive || owes
		} else {
			r.value, r.owes = uint8(i+1), r.owes || owes
			s.touch(own, sc)
		}
		for j := range s.payers {
			if p := &s.payers[j]; owes && p.step > 0 && int(p.own) == own {
				p.grown = true
			}
		}
	}
	if w.late {
		*w = writerState{step: stopped}
	}
}

func (s state) pay(i int, sc *scenario, next func(state)) {
	p := &s.payers[i]
	own := &s.ranges[p.own]
	switch {
	case p.step == 0:
		for feeder, r := range s.ranges {
			if r.owes || r.owesLive {
				*p = payerState{step: 1, own: uint8(feeder), owes: r.owes}
				next(s)
			}
		}
		return
	case p.next == feeders:
		if !p.paid && !p.grown {
			own.owes, own.owesLive, s.reader.held[p.own] = false, false, false
			if other := &s.payers[1-i]; other.step > 0 && other.own == p.own {
				other.paid = true
			}
		}
		if !p.turnSince && !own.yielded {
			own.shared = p.found
		}
		*p = payerState{}
	case p.step == 1:
		holds := sc.joined(int(p.own), int(p.next)) && s.ranges[p.next].value != 0
		if p.found = p.found || holds; holds && p.owes {
			p.step = 2
		} else {
			p.next++
		}
	case p.step == 2 && (!p.paid || sc.flaw == trustedPayer):
		p.step, p.value = 3, own.value
	case p.step == 2, p.overtaken && sc.flaw != blindPayer:
		*p = payerState{}
	default:
		if p.next == empty {
			s.ranges[empty].value, s.reader.dropped = 0, s.reader.step == 1
		} else if p.value != 0 {
			s.ranges[p.next].value = p.value
		}
		s.touch(int(p.next), sc)
		p.step, p.next, p.value, p.overtaken = 1, p.next+1, 0, false
	}
	next(s)
}

func (s state) delete(sc *scenario, next func(state)) {
	if r := &s.ranges[sc.deletes]; !s.deleted && (!r.owes || sc.flaw == hastyDelete) {
		if sc.deletes != empty && r.value != 0 && s.ranges[empty].value != 0 {
			s.wrong = "a delete uncovers a replaced copy"
		}
		r.value, s.deleted, s.reader.dropped = 0, true, s.reader.dropped || sc.deletes == empty && s.reader.step == 1
		s.touch(sc.deletes, sc)
		next(s)
	}
}

// read is a query of all feeders.
func (s state) read(sc *scenario, next func(state)) {
	q := &s.reader
	switch {
	case q.step == 0:
		for i := range sc.writers {
			q.owed = q.owed || s.writers[i].step == acknowledged && !sc.live[i]
		}
		q.step = 1
	case q.step == 2:
	case slices.Contains(q.read[:], false):
		for feeder, r := range s.ranges {
			if after := s; !q.read[feeder] && (feeder == empty || q.read[empty] || sc.flaw == anyOrder) {
				after.reader.read[feeder], after.reader.got[feeder], after.reader.held[feeder] = true, r.value, r.owes && sc.flaw != hastyScan
				next(after)
			}
		}
	case slices.Contains(q.held[:], true):
	default:
		switch named := q.got[feederF] != 0 || q.got[feederG] != 0; {
		case q.dropped && sc.flaw != noClosingLook:
		case named && q.got[empty] != 0:
			s.wrong = "an answer has the reading twice"
		case !named && q.got[empty] == 0 && q.owed && !s.deleted:
			s.wrong = "an answer lacks the reading"
		}
		*q = readerState{step: 2}
	}
	next(s)
}

// fault says which promise the state breaks, if any.
func (s *state) fault(sc *scenario) string {
	for a, x := range s.ranges {
		for b, y := range s.ranges {
			if sc.joined(a, b) && x.value != 0 && y.value != 0 && !s.ranges[feederF].owes && !s.ranges[feederG].owes && (a == empty || x.value != y.value) {
				return "a second copy or a second value stays, and no range owes for it"
			}
		}
		for i, own := range sc.writers {
			if w := s.writers[i]; w.step == acknowledged && !sc.live[i] && x.value != 0 && w.follows[x.value-1] && (a == own || sc.joined(a, own)) {
				return "an earlier write's value outlasts an acknowledged one"
			}
		}
		if x.value != 0 && !sc.unique && sc.writers[x.value-1] != a {
			return "a write has changed another feeder's reading"
		}
	}
	for i := range sc.writers {
		if s.writers[i].step == acknowledged && !sc.live[i] && !s.deleted && !slices.ContainsFunc(s.ranges[:], func(r rangeState) bool { return r.value != 0 }) {
			return "an acknowledged reading is nowhere"
		}
	}
	return s.wrong
}
