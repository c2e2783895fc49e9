package sim

import (
	"maps"
	"math"
	"slices"

	"meterline/internal/points/declared"
)

// The books are the plain model of readings, exchanges and backups. They follow the manual (guide/declarations.md, and operating/backup.md
// and erasing.md), and call no product code. Where the manual allows several outcomes they keep them all, until an answer rules some out.

const bookMeters, bookHours = 3, 10

// bookFeeders are referred to by index.
var bookFeeders = [...]string{"", "10", "20", "30"}

const noFeeder = 0

// cell names a reading.
type cell struct{ meter, feeder, hour int }

// swap names an exchange, which is half an hour after a reading.
type swap struct{ meter, hour int }

type standing uint8

const (
	undeclared standing = iota
	inForce
	withdrawn
	// superseded was replaced by a declaration for another feeder. Only a restore can tell it from undeclared.
	superseded
)

// statement is what has been declared of an exchange for one feeder.
type statement struct {
	standing
	final, initial float64
	// perFeeder says that ids were so when it was declared.
	perFeeder bool
	// beside are the last two readings that its feeder had before it, if the cluster is sure to have noted them.
	beside [2]noted
	// ahead says that it was declared before its feeder had readings, and that no delete has selected it since.
	ahead bool
}

type noted struct {
	hour  int
	value float64
}

func (s statement) says(other statement) bool {
	s.beside, s.ahead = other.beside, other.ahead
	return s == other
}

func (s statement) counts() bool { return s.standing == inForce || s.standing == withdrawn }

// statements are those of one exchange, by feeder.
type statements [len(bookFeeders)]statement

// hours are from <= hour < to.
type hours struct{ from, to int }

var allHours = hours{0, bookHours}

func (h hours) has(hour int) bool { return h.from <= hour && hour < h.to }

type books struct {
	ids      declared.IDs
	readings map[cell]float64
	// exchanges has every state that each may be in.
	exchanges map[swap][]statements
	// named says which feeders each meter has ever been on, or been declared for.
	named [bookMeters][len(bookFeeders)]bool
	// The retention keeps readings from keptFrom on, and exchanges from swapsKeptFrom.
	keptFrom, swapsKeptFrom int
}

// swapHours are those in which every meter is exchanged, whether or not that is declared.
var swapHours = [...]int{2, 6}

func allSwaps() (all []swap) {
	for meter := range bookMeters {
		for _, hour := range swapHours {
			all = append(all, swap{meter, hour})
		}
	}
	return all
}

func newBooks() *books {
	b := &books{readings: map[cell]float64{}, exchanges: map[swap][]statements{}}
	for _, s := range allSwaps() {
		b.exchanges[s] = []statements{{}}
	}
	return b
}

func (b *books) clone() *books {
	clone := *b
	clone.readings, clone.exchanges = maps.Clone(b.readings), maps.Clone(b.exchanges)
	return &clone
}

// change replaces each state of an exchange with all that may follow it.
func (b *books) change(s swap, next func(statements) []statements) {
	var all []statements
	for _, state := range b.exchanges[s] {
		for _, each := range next(state) {
			if !slices.Contains(all, each) {
				all = append(all, each)
			}
		}
	}
	b.exchanges[s] = all
}

// narrow keeps the states that agree with an answer. It changes nothing, and returns false, if none does.
func (b *books) narrow(s swap, agrees func(statements) bool) bool {
	left := slices.DeleteFunc(slices.Clone(b.exchanges[s]), func(state statements) bool { return !agrees(state) })
	if len(left) > 0 {
		b.exchanges[s] = left
	}
	return len(left) > 0
}

// outcome says whether the manual has something happen.
type outcome uint8

const (
	never outcome = iota
	perhaps
	surely
)

// branch returns the states after a change with some outcome.
func branch(states []statements, o outcome, change func(*statements)) (all []statements) {
	for _, state := range states {
		if o != surely {
			all = append(all, state)
		}
		if change(&state); o != never {
			all = append(all, state)
		}
	}
	return all
}

func (b *books) has(c cell) bool {
	_, has := b.readings[c]
	return has
}

// count returns how many readings a meter has on a feeder.
func (b *books) count(meter, feeder int, within hours) (n int) {
	for hour := within.from; hour < within.to; hour++ {
		if b.has(cell{meter, feeder, hour}) {
			n++
		}
	}
	return n
}

// lastTwo returns a feeder's last readings before an exchange.
func (b *books) lastTwo(s swap, feeder int) (last [2]noted) {
	for hour := range s.hour + 1 {
		if value, has := b.readings[cell{s.meter, feeder, hour}]; has {
			last = [2]noted{{hour, value}, last[0]}
		}
	}
	return last
}

func (b *books) feedersOf(meter int) (feeders []int) {
	for f := range bookFeeders {
		if b.count(meter, f, allHours) > 0 {
			feeders = append(feeders, f)
		}
	}
	return feeders
}

func (b *books) isEmpty(feeder int) bool {
	for c := range b.readings {
		if takesIn(feeder, c.feeder) {
			return false
		}
	}
	return true
}

// around says whether a feeder has readings around an exchange: surely if it has both its neighbours, and never if it has none of the meter's.
func (b *books) around(s swap, feeder int) outcome {
	switch {
	case b.count(s.meter, feeder, hours{s.hour, s.hour + 2}) == 2:
		return surely
	case b.count(s.meter, feeder, allHours) > 0:
		return perhaps
	}
	return never
}

func (b *books) joined(f, g int) bool {
	return f == g || b.ids == declared.IDsUnique || b.ids == declared.IDsUndeclared && (f == noFeeder || g == noFeeder)
}

// travels reports whether an exchange holds wherever it fits. Here each fits all its meter's readings.
func (b *books) travels(s statement) bool {
	return s.standing == inForce && (!s.perFeeder || b.ids != declared.IDsPerFeeder)
}

// holders returns the feeders whose statements decide an exchange on a feeder, and whether they do so only because they fit.
func (b *books) holders(state statements, on int) (from []int, byFit bool) {
	for f, s := range state {
		if b.joined(f, on) && s.counts() {
			from = append(from, f)
		}
	}
	if state[on].counts() || slices.ContainsFunc(from, func(f int) bool { return state[f].standing == inForce }) {
		return from, false
	}
	from = nil
	for f, s := range state {
		if b.travels(s) {
			from = append(from, f)
		}
	}
	return from, true
}

// holds says whether the statement for one feeder bears on another's readings.
func (b *books) holds(s swap, state statements, from, on int) outcome {
	if holders, _ := b.holders(state, on); slices.Contains(holders, from) {
		return b.around(s, on)
	}
	return never
}

func (b *books) enter(c cell, value float64) {
	if c.hour < b.keptFrom {
		return
	}
	b.named[c.meter][c.feeder] = true
	for f := range bookFeeders {
		switch other := (cell{c.meter, f, c.hour}); {
		case f == c.feeder || !b.has(other) || !b.joined(f, c.feeder):
		case f == noFeeder:
			delete(b.readings, other)
		case c.feeder == noFeeder:
			b.readings[other] = value
			defer delete(b.readings, c)
		default:
			b.readings[other] = value
		}
	}
	b.readings[c] = value
}

// disagree reports whether some reading has two values.
func (b *books) disagree() bool {
	for c, value := range b.readings {
		for c.feeder = range bookFeeders {
			if b.has(c) && b.readings[c] != value {
				return true
			}
		}
	}
	return false
}

func (b *books) declareIDs(ids declared.IDs) {
	b.ids = ids
	for c, value := range maps.Clone(b.readings) {
		if empty := (cell{c.meter, noFeeder, c.hour}); c != empty && b.has(empty) {
			b.enter(c, value)
		}
	}
}

// forgetIDs is for exchanges beside their readings, which do not remember the ids that they were declared under.
func (b *books) forgetIDs() {
	for _, s := range allSwaps() {
		b.change(s, func(state statements) []statements {
			for f := range state {
				state[f].perFeeder = state[f].counts() && b.ids == declared.IDsPerFeeder
			}
			return []statements{state}
		})
	}
}

// declare replaces any exchange that holds on its feeder, but for one that may be a namesake's.
func (b *books) declare(s swap, feeder int, said statement) {
	said.perFeeder, b.named[s.meter][feeder] = b.ids == declared.IDsPerFeeder, true
	b.change(s, func(state statements) []statements {
		states := []statements{state}
		for f, other := range state {
			replaced := min(b.holds(s, state, f, feeder), surely-b.around(s, f))
			switch {
			case b.isUnplaced(s.meter, state, f, feeder) && said.standing == inForce && said.final != other.final:
				replaced = perhaps
			case b.joined(f, feeder) && other.counts():
				replaced = surely
			case b.travels(other): // it fits there, though another may come first
				replaced = max(replaced, min(perhaps, b.around(s, feeder), surely-b.around(s, f)))
			}
			states = branch(states, replaced, func(state *statements) { state[f] = statement{standing: superseded} })
		}
		return branch(states, surely, func(next *statements) {
			// A correction holds wherever the one that it corrects did.
			corrected := said
			corrected.ahead = b.count(s.meter, feeder, allHours) == 0 && (state[feeder].standing == undeclared || state[feeder].ahead)
			for f, other := range state {
				if other.counts() && !other.perFeeder && (f == feeder || next[f].standing == superseded) {
					corrected.perFeeder = false
				}
			}
			next[feeder] = corrected
		})
	})
}

// anyOne stands for every meter or feeder.
const anyOne = -1

func takesIn(which, each int) bool { return which == anyOne || which == each }

func (b *books) delete(meter, feeder int, within hours) {
	maps.DeleteFunc(b.readings, func(c cell, _ float64) bool {
		return takesIn(meter, c.meter) && takesIn(feeder, c.feeder) && within.has(c.hour)
	})
	for _, s := range allSwaps() {
		switch {
		case !takesIn(meter, s.meter) || !within.has(s.hour):
		case feeder == anyOne:
			b.exchanges[s] = []statements{{}}
		default:
			b.change(s, func(state statements) []statements { return b.afterDelete(s, state, feeder) })
		}
	}
}

// needs says whether a feeder's readings keep a statement from a delete. Any does, unless the other exchange lies between, which can make it look like a namesake's.
func (b *books) needs(s swap, state statements, from, on int) outcome {
	if b.holds(s, state, from, on) == never {
		return never
	}
	for _, other := range swapHours {
		between, beyond := hours{s.hour + 1, other + 1}, hours{other + 1, bookHours}
		if other < s.hour {
			between, beyond = hours{other + 1, s.hour + 1}, hours{0, other + 1}
		}
		if other != s.hour && !b.joined(from, on) && b.count(s.meter, on, between) == 0 && b.count(s.meter, on, beyond) > 0 {
			return perhaps
		}
	}
	return surely
}

// afterDelete removes the exchanges of a feeder's readings, unless another feeder's need them.
func (b *books) afterDelete(s swap, state statements, feeder int) []statements {
	states := []statements{state}
	for f, said := range state {
		needed := never
		for other := range bookFeeders {
			if other != feeder {
				needed = max(needed, b.needs(s, state, f, other))
			}
		}
		goes := surely - needed
		switch {
		case !said.counts():
			goes = never
		case f == feeder:
		case said.ahead || b.around(s, f) != never || !b.named[s.meter][feeder]:
			goes = never
		default: // the cluster may not have noted that it had readings
			goes = min(goes, perhaps)
		}
		if f == feeder {
			states = branch(states, surely, func(state *statements) { state[f].ahead = false })
		}
		states = branch(states, goes, func(state *statements) { state[f] = statement{} })
	}
	for i, state := range states {
		if !slices.ContainsFunc(state[:], statement.counts) {
			states[i] = statements{}
		}
	}
	return states
}

func (b *books) expire(keptFrom, swapsKeptFrom int) {
	b.keptFrom, b.swapsKeptFrom = keptFrom, swapsKeptFrom
	maps.DeleteFunc(b.readings, func(c cell, _ float64) bool { return c.hour < keptFrom })
	for _, s := range allSwaps() {
		if s.hour < swapsKeptFrom {
			b.exchanges[s] = []statements{{}}
		}
	}
}

// restore brings a backup's readings on a feeder, and the exchanges that hold on them.
func (b *books) restore(saved *books, feeder int, overwrite bool) {
	for f := range bookFeeders {
		for c, value := range saved.readings {
			named := b.ids != declared.IDsPerFeeder && slices.ContainsFunc(b.feedersOf(c.meter), func(g int) bool { return g != f && b.has(cell{c.meter, g, c.hour}) })
			if c.feeder == f && takesIn(feeder, f) && (overwrite || f != noFeeder || !named) {
				b.enter(c, value)
			}
		}
	}
	for _, s := range allSwaps() {
		if s.hour < b.swapsKeptFrom {
			continue
		}
		b.change(s, func(state statements) (states []statements) {
			for _, old := range saved.exchanges[s] {
				states = append(states, b.afterRestore(s, state, old, feeder, overwrite)...)
			}
			return states
		})
	}
}

func (b *books) afterRestore(s swap, state, old statements, feeder int, overwrite bool) []statements {
	states := []statements{state}
	for f, said := range old {
		brought := surely
		if !takesIn(feeder, f) {
			brought = b.holds(s, old, f, feeder)
			if b.joined(f, feeder) && b.named[s.meter][feeder] || b.travels(said) && b.around(s, feeder) != never {
				brought = max(brought, perhaps)
			}
		}
		// Its rivals have been declared since, and would hold in its place.
		var rivals []int
		for g, other := range state {
			if g != f && said.counts() && other.counts() && b.joined(f, g) && !other.says(old[g]) {
				rivals = append(rivals, g)
			}
		}
		switch taken := state[f].standing != undeclared || len(rivals) > 0; {
		case said.standing == undeclared || taken && (!overwrite || said.standing == superseded):
			brought = never
		case taken && !takesIn(feeder, f) && !b.joined(f, feeder): // it may be a namesake's
			brought = min(brought, perhaps)
		}
		b.named[s.meter][f] = b.named[s.meter][f] || brought != never
		states = branch(states, brought, func(state *statements) {
			for _, g := range rivals {
				if !state[g].says(old[g]) {
					state[g] = statement{standing: superseded}
				}
			}
			state[f] = said
		})
	}
	return states
}

// figure is a meter's increase in one hour.
type figure struct {
	sum    float64
	marked bool
}

// counted returns the copy of a reading that an increase takes. With unique ids that is the first feeder's, and the empty one comes last.
func (b *books) counted(c cell) cell {
	for f := range bookFeeders {
		if other := (cell{c.meter, (f + 1) % len(bookFeeders), c.hour}); b.ids == declared.IDsUnique && b.has(other) {
			return other
		}
	}
	return c
}

// ownsStep reports whether a feeder's increase has a step from that hour to the next.
func (b *books) ownsStep(c cell) bool {
	next := cell{c.meter, c.feeder, c.hour + 1}
	return b.has(b.counted(c)) && b.has(next) && b.counted(next) == next
}

// allows reports whether a figure may be that of a step. It must be what the
// meter's twin has, which never left that feeder, or be marked. It may be marked only for a reason that the manual gives.
func (b *books) allows(got figure, c cell, state statements) bool {
	first, last := b.readings[b.counted(c)], b.readings[cell{c.meter, c.feeder, c.hour + 1}]
	holders, byFit := b.holders(state, c.feeder)
	var twins []float64
	doubted, nearest := false, b.lastTwo(swap{c.meter, c.hour}, c.feeder)
	for _, f := range holders {
		said, twin := state[f], last-first
		if said.standing == inForce {
			twin = said.final - first + last - said.initial
		}
		if said.standing == withdrawn && slices.ContainsFunc(holders, func(f int) bool { return state[f].standing == inForce }) {
			doubted = true // the ids have joined the two since, and a withdrawal has no readings to differ by
			continue
		}
		if b.isUnplaced(c.meter, state, f, c.feeder) {
			// It gives way to the feeder's own. The cluster may have forgotten feeders that have no readings, and then the two just differ.
			own, several := state[c.feeder], isSeveral(func(f int) bool { return b.count(c.meter, f, allHours) > 0 })
			if doubted = doubted || own.standing != inForce || own.final != said.final && !several; own.standing == inForce {
				continue
			}
		}
		if !slices.Contains(twins, twin) {
			twins = append(twins, twin)
		}
		// Only a reading that it was declared beside tells its meter from a namesake.
		known := slices.ContainsFunc(said.beside[:], func(r noted) bool { return r != noted{} && slices.Contains(nearest[:], r) })
		doubted = doubted || byFit && !known
		doubted = doubted || byFit && b.count(c.meter, f, hours{0, c.hour + 1}) > 0 && b.count(c.meter, f, hours{c.hour + 1, bookHours}) > 0
	}
	if len(twins) == 0 {
		twins = []float64{last - first}
	}
	if got.marked {
		return doubted || len(twins) > 1 || twins[0] < 0
	}
	return len(twins) == 1 && twins[0] >= 0 && math.Abs(got.sum-twins[0]) < 1e-6
}

// isUnplaced reports whether an exchange has no feeder while its id has had several, so that on each it may be a namesake's.
func (b *books) isUnplaced(meter int, state statements, from, on int) bool {
	return b.ids == declared.IDsUndeclared && from == noFeeder && on != noFeeder && state[from].standing == inForce &&
		isSeveral(func(f int) bool { return b.named[meter][f] })
}

// isSeveral reports whether two named feeders pass a test.
func isSeveral(test func(feeder int) bool) bool {
	n := 0
	for f := range bookFeeders {
		if f != noFeeder && test(f) {
			n++
		}
	}
	return n > 1
}
