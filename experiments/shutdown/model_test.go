// Package shutdown_test explores every state of two ways to end a blackout without one machine. See journal/shutdown.md.
package shutdown_test

import (
	"math/bits"
	"testing"
)

// The model follows one seat, the asker, from a shutdown on. The four others hold its farewell, and may do whatever
// a cleared seat can at any time. By symmetry, what holds of this seat holds of all.
const others, everyOther = 4, 1<<4 - 1

// set has a bit for each of the others.
type set uint8

func (s set) size() int { return bits.OnesCount8(uint8(s)) }

type state struct {
	running bool
	// changed means that the asker's disk no longer matches its farewell, and owes that some start of it has acknowledged more.
	changed, owes bool
	// lost and othersLost are the disks that were rolled back or forgotten since the range was last healthy.
	lost       bool
	othersLost set
	// moved have longer logs than at the shutdown. ofThis name the asker's present start as the heir, and ofEarlier another.
	moved, ofThis, ofEarlier set
	// These are in the memory of the present start.
	answered, vouched set
}

type rules struct {
	vouchers, mayLose int
	// Each of these leaves a rule out.
	heirsInMemory, anyLog, anyStopFrees bool
}

var designed = rules{vouchers: 3, mayLose: 2}

func (s state) restarted() state {
	s.running, s.answered, s.vouched = false, 0, 0
	s.ofThis, s.ofEarlier = 0, s.ofEarlier|s.ofThis
	return s
}

func (s state) losses() int {
	if s.lost {
		return s.othersLost.size() + 1
	}
	return s.othersLost.size()
}

// next yields the states that may follow, and reports whether the asker can resume without what it has acknowledged.
func (r rules) next(s state, yield func(state)) (unsafe bool) {
	then := func(change func(*state)) {
		n := s
		if change(&n); n.losses() <= r.mayLose {
			yield(n)
		}
	}
	then(func(n *state) { *n = n.restarted() })
	if !s.running || r.anyStopFrees {
		// A clean stop frees the holders. Only a start with the same disk can tell them so, but here any may.
		then(func(n *state) { n.ofThis = 0; *n = n.restarted() })
	}
	then(func(n *state) { *n = n.restarted(); n.changed, n.lost = false, true })
	for i := range others {
		one := set(1 << i)
		then(func(n *state) { n.moved |= one })
		then(func(n *state) {
			n.moved, n.ofThis, n.ofEarlier, n.othersLost = n.moved&^one, n.ofThis&^one, n.ofEarlier&^one, n.othersLost|one
		})
		if r.heirsInMemory {
			then(func(n *state) { n.ofThis, n.ofEarlier = n.ofThis&^one, n.ofEarlier&^one })
		}
		if s.running {
			continue
		}
		then(func(n *state) { // a survey's question
			if n.answered |= one; n.ofEarlier&one == 0 && (n.moved&one == 0 || r.anyLog) {
				n.ofThis, n.vouched = n.ofThis|one, n.vouched|one
			}
		})
		then(func(n *state) { n.answered, n.othersLost = n.answered|one, n.othersLost|one })         // it is forgotten
		then(func(n *state) { n.moved, n.running, n.changed = n.moved|everyOther&^one, true, true }) // a rejoin commits on the other three
	}
	switch {
	case s.running:
		then(func(n *state) { n.changed, n.owes = true, true })
		if s.changed && s.moved == everyOther {
			then(func(n *state) { n.lost, n.othersLost = false, 0 })
		}
		return false
	case s.answered == everyOther:
		then(func(n *state) { n.running, n.changed = true, n.changed || n.owes })
	}
	if s.vouched.size() >= r.vouchers && !s.changed {
		then(func(n *state) { n.running = true })
		return s.owes
	}
	return false
}

func (r rules) explore() (states int, unsafe, resumesWithOneAway bool) {
	seen := map[state]bool{{}: true}
	for due := []state{{}}; len(due) > 0 && !unsafe; due = due[1:] {
		s := due[0]
		resumesWithOneAway = resumesWithOneAway || s.running && !s.changed && s.answered != everyOther
		unsafe = r.next(s, func(n state) {
			if !seen[n] {
				seen[n], due = true, append(due, n)
			}
		})
	}
	return len(seen), unsafe, resumesWithOneAway
}

func TestStoredFarewellsAreSafeWithTwoLostDisks(t *testing.T) {
	states, unsafe, resumes := designed.explore()
	if t.Log(states, "states"); unsafe || !resumes {
		t.Errorf("unsafe: %v; resumes with a machine away: %v", unsafe, resumes)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for name, r := range map[string]rules{
		"two vouch, so that two machines may be missing": {vouchers: 2, mayLose: 2},
		"a restart forgets the heir":                     {vouchers: 3, mayLose: 2, heirsInMemory: true},
		"a holder vouches after its log has moved":       {vouchers: 3, mayLose: 2, anyLog: true},
		"a start that was cleared passes it on":          {vouchers: 3, mayLose: 2, anyStopFrees: true},
		"three disks are lost":                           {vouchers: 3, mayLose: 3},
	} {
		if _, unsafe, _ := r.explore(); !unsafe {
			t.Errorf("nothing goes wrong if %s", name)
		}
	}
}

// The second way logs that a dead seat is out, so that a survey may skip it. It counts again once some of the four others have stored its return.
func TestNoRuleForASeatThatIsOutIsBothSafeAndLive(t *testing.T) {
	for needed := range others + 1 {
		safe, live := true, true
		for stored := set(0); stored <= everyOther; stored++ {
			for two := set(0); two <= everyOther; two++ {
				if two.size() != 2 {
					continue
				}
				// If those two are rolled back, the rest must still show the return. If they are down, the rest must suffice for it.
				safe = safe && (stored.size() < needed || stored&^two != 0)
				live = live && (everyOther&^two).size() >= needed
			}
		}
		if t.Logf("stored by %d: safe %v, live %v", needed, safe, live); safe && live {
			t.Errorf("%d would do", needed)
		}
	}
}
