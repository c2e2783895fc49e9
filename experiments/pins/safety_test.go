// Package pins_test models pinned reads. journal/pinned-reads.md has the design, and these tests' figures.
package pins_test

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// One reading may lie under three feeders, of which the first is the empty one. Three nodes keep every range.
const feeders, nodes = 3, 3

// filing has the reading's value under each feeder, or zero.
type filing [feeders]int

// state is what a range's log has made of one feeder's keys.
type state struct {
	index, stirred int
	value          int
	owes           bool
}

type action uint8

const (
	write action = iota
	remove
	owe
	drop
	amend
	pay
)

type step struct {
	action        action
	feeder, value int
}

// omission is a part of the protocol that is left out.
type omission string

const (
	nothing      omission = ""
	firstRound   omission = "marks come with the pins"
	lastRound    omission = "checks come with the pins"
	pinReadCheck omission = "pins make no read check"
	endReadCheck omission = "checks make no read check"
	deletes      omission = "a delete is no stir"
	debts        omission = "a new debt is no stir"
	payments     omission = "a payment is no stir"
	owedKeys     omission = "owed keys are read"
	inheritance  omission = "a split forgets the stirs"
	latePins     omission = "a pin counts though it came after the checks began"
	restarts     omission = "a repeated call pins anew under the old token"
)

type world struct {
	rand *rand.Rand
	off  omission
	// logs has each feeder's states. Feeders share a range, and so its entries, if no cut parts them.
	logs [feeders][]state
	cut  [feeders]bool
	// applied is how far each node has come in each feeder's log.
	applied [nodes][feeders]int
	holds   [nodes]bool
	leader  [feeders]int
	// pins are lost when a node restarts.
	pins [nodes]*[feeders]state
	// steps are those left to the users, and stored has each filing that there has been with no debt.
	steps  []step
	stored []filing
	// calm says that nothing happens in this round, which brings out the stories of the others.
	calm bool
}

func (w *world) last(feeder int) state { return w.logs[feeder][len(w.logs[feeder])-1] }

func (w *world) rangeOf(feeder int) (first, end int) {
	for first = feeder; first > 0 && !w.cut[first]; {
		first--
	}
	for end = feeder + 1; end < feeders && !w.cut[end]; {
		end++
	}
	return first, end
}

func (w *world) commit(feeder int, stirs bool, change func(*state)) {
	first, end := w.rangeOf(feeder)
	for f := first; f < end; f++ {
		s := w.last(f)
		if s.index++; stirs {
			s.stirred = s.index
		}
		if f == feeder {
			change(&s)
		}
		w.logs[f] = append(w.logs[f], s)
	}
	var now filing
	for f := range feeders {
		if now[f] = w.last(f).value; w.last(f).owes {
			return
		}
	}
	w.stored = append(w.stored, now)
}

func (w *world) split(at int) {
	first, end := w.rangeOf(at)
	w.commit(at, false, func(*state) {})
	for f := first; f < end && w.off == inheritance; f++ {
		w.logs[f][len(w.logs[f])-1].stirred = 0
	}
	w.cut[at] = true
}

func (w *world) takeStep() {
	if len(w.steps) == 0 {
		return
	}
	next := w.steps[0]
	if first, _ := w.rangeOf(next.feeder); w.holds[w.leader[first]] && (next.action == remove || next.action == owe) {
		return
	}
	w.steps = w.steps[1:]
	stirs := next.action == remove && w.off != deletes || next.action == owe && w.off != debts || next.action == pay && w.off != payments
	w.commit(next.feeder, stirs, func(s *state) {
		switch next.action {
		case write, owe:
			s.value, s.owes = next.value, next.action == owe
		case amend:
			s.value = min(s.value, 1) * next.value
		case remove, drop:
			s.value = 0
		case pay:
			s.owes = false
		}
	})
}

// stir has anything happen that the query does not order.
func (w *world) stir() {
	for w.rand.IntN(3) > 0 && !w.calm {
		node, feeder := w.rand.IntN(nodes), w.rand.IntN(feeders)
		switch draw := w.rand.IntN(40); {
		case draw < 12:
			w.takeStep()
		case draw < 28:
			w.applied[node][feeder] = min(w.applied[node][feeder]+1, len(w.logs[feeder])-1)
		case draw < 33:
			w.holds[node] = false
		case draw < 35:
			w.leader[feeder] = node
		case draw < 39 && feeder > 0 && !w.cut[feeder]:
			w.split(feeder)
		case draw == 39 && w.rand.IntN(4) == 0:
			if w.holds[node] = false; w.off != restarts || w.pins[node] == nil {
				w.pins[node] = nil
			} else {
				w.pin(node)
			}
		}
	}
}

// see returns each feeder as a node has it, each at a moment of its own.
func (w *world) see(node int, readCheck bool) (seen [feeders]state) {
	for _, f := range w.rand.Perm(feeders) {
		if w.stir(); readCheck {
			w.applied[node][f] = len(w.logs[f]) - 1
		}
		seen[f] = w.logs[f][w.applied[node][f]]
	}
	return seen
}

func (w *world) pin(node int) [feeders]state {
	w.pins[node] = nil
	seen := w.see(node, w.off != pinReadCheck)
	w.pins[node] = &seen
	return seen
}

// round asks the nodes in any order, and gives up on any of them but one.
func (w *world) round(ask func(node int)) (late []int) {
	order, heard := w.rand.Perm(nodes), min(1+w.rand.IntN(2*nodes), nodes)
	w.calm = w.rand.IntN(2) == 0
	for _, node := range order[:heard] {
		ask(node)
	}
	return order[heard:]
}

// query returns the filing that it has read, if its check has passed and each feeder has a pin left.
func (w *world) query() (read filing, whole bool) {
	var marks [feeders]int
	var vouched [feeders]bool
	mark := func(seen [feeders]state) {
		for f, s := range seen {
			marks[f] = max(marks[f], s.index)
		}
	}
	check := func(seen [feeders]state) {
		for f, s := range seen {
			vouched[f] = vouched[f] || s.stirred <= marks[f]
		}
	}
	holding := w.rand.IntN(2) == 0
	w.round(func(node int) {
		w.holds[node] = holding
		mark(w.see(node, false))
	})
	late := w.round(func(node int) {
		switch seen := w.pin(node); w.off {
		case firstRound:
			mark(seen)
		case lastRound:
			check(seen)
		}
	})
	w.round(func(node int) {
		check(w.see(node, w.off != endReadCheck))
		w.holds[node] = false
	})
	for _, node := range late {
		if w.off == latePins {
			w.pin(node)
		}
	}
	for f := range feeders {
		w.stir()
		pin := w.pins[w.rand.IntN(nodes)]
		if pin == nil || !vouched[f] || pin[f].owes && w.off != owedKeys {
			return read, false
		}
		read[f] = pin[f].value
	}
	return read, true
}

// drawStory returns a first filing, and the steps by which its reading is moved a few times.
func drawStory(r *rand.Rand) (first filing, steps []step) {
	at, unique := r.IntN(feeders), r.IntN(2) == 0
	first[at] = 1
	for value := 2; value < 5; value++ {
		to := 1 + r.IntN(feeders-1)
		switch {
		case to == at:
		case at == 0:
			steps = append(steps, step{owe, to, value}, step{drop, 0, 0}, step{pay, to, 0})
		case r.IntN(2) == 0:
			to = (at + 1 + r.IntN(feeders-1)) % feeders
			steps = append(steps, step{remove, at, 0}, step{write, to, value})
		case unique:
			steps = append(steps, step{owe, to, value}, step{amend, at, value}, step{pay, to, 0}, step{remove, at, 0})
		default:
			steps = append(steps, step{write, to, value}, step{remove, at, 0})
		}
		at = to
	}
	return first, steps
}

// play returns how many queries were answered, and how many of those with a filing that was not stored while they ran.
func play(seeds uint64, off omission) (answered, wrong int) {
	for seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 0))
		first, steps := drawStory(r)
		w := &world{rand: r, off: off, steps: steps, stored: []filing{first}}
		for f := range feeders {
			w.logs[f], w.cut[f] = []state{{value: first[f]}}, r.IntN(2) > 0
		}
		for range r.IntN(4) {
			w.takeStep()
		}
		for node := range nodes {
			for f := range feeders {
				w.applied[node][f] = max(len(w.logs[f])-1-r.IntN(2), 0)
			}
		}
		w.steps, w.stored = w.steps[:r.IntN(len(w.steps)+1)], w.stored[len(w.stored)-1:]
		if read, whole := w.query(); whole {
			if answered++; !slices.Contains(w.stored, read) {
				wrong++
			}
		}
	}
	return answered, wrong
}

func TestAnAnswerHasAFilingThatWasStoredWhileItRan(t *testing.T) {
	t.Parallel()
	answered, wrong := play(100_000, nothing)
	if t.Logf("%d answers", answered); wrong > 0 || answered < 15_000 {
		t.Errorf("%d of %d answers are wrong", wrong, answered)
	}
}

func TestEachPartOfTheProtocolIsNeeded(t *testing.T) {
	for _, off := range []omission{firstRound, lastRound, pinReadCheck, endReadCheck, deletes, debts, payments, owedKeys, inheritance, latePins, restarts} {
		t.Run(string(off), func(t *testing.T) {
			t.Parallel()
			answered, wrong := play(40_000, off)
			if t.Logf("%d of %d answers are wrong", wrong, answered); wrong == 0 {
				t.Error("the model does not notice")
			}
		})
	}
}
