package sim

import (
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// A cluster that refused everything would pass every check of safety.

// failoverLimit bounds the loss of service when two seats of a range go down.
const failoverLimit = 3 * time.Second

var everything = read.Request{From: keys.MinTime, To: keys.MaxTime, Spans: []keys.Span{keys.Space(keys.SpacePoints)}}

func (w *world) requireService(when string) { w.complain(w.tryService(when)) }

// outage is the failure of a call that was owed service.
type outage struct {
	error
	began time.Duration
}

// tryService has one client write to all its meters, and a new one read everything both ways.
func (w *world) tryService(when string) error {
	var began time.Duration
	call := func(start func(then func(error))) error {
		began = w.now
		return w.await(start)
	}
	failure := func(what string, err error) error {
		if err == nil {
			return nil
		}
		return &outage{fmt.Errorf("no service %s: %s: %w", when, what, err), began}
	}
	w.logf("require service %s", when)
	w.counts["service required "+when]++
	writer, reader := pick(w, w.clients...), w.newClient()
	writer.restartIfStranded()
	var points []point
	for range 5 {
		points = append(points, writer.drawPoints()...)
	}
	write := func(then func(error)) { writer.write(points, then) }
	short := w.shortOfKeepers()
	saved := call(write)
	// Each of two machines that are down may do this once.
	for tries := 0; tries < 2 && writer.contested && w.carrierFailedSince(began); tries++ {
		w.counts["corrections left in doubt by a failed carrier"]++
		saved = call(write)
	}
	// The tiny log of some runs reaches a stated refusal, which may not last.
	logFull := w.shape.tuning.MaxLogBytes < 1<<20 && slices.ContainsFunc(short, func(id cluster.RangeID) bool { return refusedAsFull(id, saved) })
	if saved != nil && !logFull {
		return failure("write", saved)
	}
	read := func(request read.Request) error {
		query := func(then func(error)) { reader.query(request, then) }
		err := call(query)
		if err != nil && reader.restartIfStranded() {
			err = call(query)
		}
		if says(err, disputeMark) && w.declarer != nil {
			w.counts["reads of service that met a dispute"]++
			_, err = w.declarer.readAroundDisputes(reader, request)
		}
		return err
	}
	if err := failure("read by feeder", read(everything)); err != nil {
		return err
	}
	if err := failure("read by meter", read(w.everyMeter())); err != nil || !logFull {
		return err
	}
	w.counts["full logs"]++
	w.heal()
	w.runFor(failoverLimit)
	return failure("write once three keepers are whole", call(write))
}

func (w *world) everyMeter() read.Request {
	request := read.Request{From: keys.MinTime, To: keys.MaxTime}
	for _, c := range w.clients {
		for i := range metersEach {
			meter, _ := c.meter(i)
			request.Meters = append(request.Meters, meter)
		}
	}
	return request
}

func (w *world) await(start func(then func(error))) error {
	outcome, ended := errors.New("it never ended"), false
	start(func(err error) { outcome, ended = err, true })
	w.runUntil(time.Minute, func() bool { return ended })
	return outcome
}

func says(err error, words string) bool { return err != nil && strings.Contains(err.Error(), words) }

// sound reports whether no fault is acting on the machine.
func (m *machine) sound() bool {
	return m.process != nil && !m.mayBeOutdated() && !m.paused && !m.full && !m.failing && m.trap == nil && !m.unscrubbed && !m.mistaken && m.stalledUntil <= m.w.now
}

// serves reports whether a machine is sound and has been cleared in a range.
func (m *machine) serves(id cluster.RangeID) bool {
	if !m.sound() {
		return false
	}
	held, seated := m.node.Seats.Held(id)
	return seated && !held.Recovering
}

func (w *world) linked(a, b *machine) bool {
	there, back := [2]*machine{a, b}, [2]*machine{b, a}
	return a == b || !w.weather.cut[there] && !w.weather.cut[back] && !w.weather.jammed[there] && !w.weather.jammed[back]
}

// connectedSets yields, as bits, each set of a range's seats whose members all serve and reach each other.
func (w *world) connectedSets(route *cluster.Route) iter.Seq[uint] {
	var serving uint
	linked := make([]uint, len(route.Seats))
	for i, seat := range route.Seats {
		m := w.byAddr[seat.Node.Addr]
		if m.serves(route.ID) {
			serving |= 1 << i
		}
		for j, other := range route.Seats {
			if w.linked(m, w.byAddr[other.Node.Addr]) {
				linked[i] |= 1 << j
			}
		}
	}
	return func(yield func(uint) bool) {
		for set := serving; set > 0; set = (set - 1) & serving {
			connected := true
			for i := range route.Seats {
				connected = connected && (set&(1<<i) == 0 || set&^linked[i] == 0)
			}
			if connected && !yield(set) {
				return
			}
		}
	}
}

func inSet(route *cluster.Route, set uint) func(cluster.Seat) bool {
	return func(seat cluster.Seat) bool {
		at := slices.IndexFunc(route.Seats, func(s cluster.Seat) bool { return s.ID == seat.ID })
		return at >= 0 && set&(1<<at) != 0
	}
}

// mostKeepers returns the most whole keepers in a connected set that leaves out at most two seats.
func (w *world) mostKeepers(route *cluster.Route) (most int) {
	var whole uint
	for i, seat := range route.Seats {
		if m := w.byAddr[seat.Node.Addr]; m.sound() && seat.Keeper && seat.Standing != cluster.Learner && m.keepsWhole(route) {
			whole |= 1 << i
		}
	}
	for set := range w.connectedSets(route) {
		if bits.OnesCount(set) >= len(route.Seats)-2 && !w.stillJoint(route, set) {
			most = max(most, bits.OnesCount(set&whole))
		}
	}
	return most
}

// stillJoint reports whether a set of seats cannot know that a move has ended, and
// cannot reach the seat that it removed. To them, that is a third seat down.
func (w *world) stillJoint(route *cluster.Route, set uint) bool {
	for i, seat := range route.Seats {
		if set&(1<<i) == 0 {
			continue
		}
		m := w.byAddr[seat.Node.Addr]
		own, _ := m.node.Seats.Route(route.ID)
		outgoing, joint := own.InStanding(cluster.Outgoing)
		if _, seated := route.Seat(outgoing.ID); !joint || seated {
			return false
		}
		if own.Majority(inSet(route, set)) {
			return false
		}
		if removed := w.byAddr[outgoing.Node.Addr]; removed.sound() && w.linked(m, removed) {
			return false
		}
	}
	return bits.OnesCount(set) == cluster.Quorum
}

// shortOfKeepers returns the ranges that cannot raise their floors: those
// without three whole keepers, and the left halves that wait for such a range.
func (w *world) shortOfKeepers() (short []cluster.RangeID) {
	routes := w.newestRoutes()
	for i := range routes {
		if w.mostKeepers(&routes[i]) >= cluster.Copies {
			continue
		}
		if short = append(short, routes[i].ID); i > 0 && w.awaitsRightHalf(routes[i-1].ID, &routes[i]) {
			short = append(short, routes[i-1].ID)
		}
	}
	return short
}

func (w *world) awaitsRightHalf(left cluster.RangeID, right *cluster.Route) bool {
	return slices.ContainsFunc(w.running(), func(m *machine) bool {
		log := m.node.Log.Lookup(left)
		return log != nil && slices.Contains(splitsIn(log, log.Base().Index+1, log.HardState().Commit), right.ID)
	})
}

func refusedAsFull(id cluster.RangeID, err error) bool {
	return err != nil && regexp.MustCompile("range "+id.String()+` on node \w+: the log is full`).MatchString(err.Error())
}

// owesService reports whether no range has more than two seats down, counting
// those that are still recovering, and each has a whole keeper among the rest.
func (w *world) owesService() bool {
	next := keys.Everything.Start
	for _, route := range w.newestRoutes() {
		if route.Span.Start != next || w.mostKeepers(&route) == 0 || w.commits[route.ID].descriptor.Generation() > route.Generation() {
			return false
		}
		next = route.Span.End
	}
	return next == keys.Everything.End
}

// requireServiceInLull requires service with the storm's faults left as they
// are. Only the random loss and delay of messages stops meanwhile.
func (w *world) requireServiceInLull() {
	impaired := func(m *machine) bool {
		return !m.gone && (!m.sound() || slices.ContainsFunc(w.machines, func(other *machine) bool { return !w.linked(m, other) }))
	}
	if w.inspect(); !slices.ContainsFunc(w.machines, impaired) || !w.owesService() {
		return
	}
	was, heals, judged := w.weather, w.heals, w.notePremise()
	w.weather.loss, w.weather.straggling = 0, 0
	w.runFor(failoverLimit)
	armed := slices.DeleteFunc(w.running(), func(m *machine) bool { return !m.failing && m.trap == nil })
	err := w.tryService("in the storm")
	if over, struck := w.lateFailover(armed, err); struck {
		w.counts["faults that struck during a check"]++
		w.runFor(over - w.now)
		err = w.tryService("in the storm")
	}
	if err != nil {
		w.requireThirdSeatDown(judged, err)
	}
	if w.heals == heals {
		w.weather = was
	}
}

// lateFailover reports whether a disk error or trap that was set earlier stopped a seat of the failing
// range so late that the call fell in its failover, and when the time allowed for that is over.
func (w *world) lateFailover(armed []*machine, err error) (over time.Duration, struck bool) {
	var failed *outage
	if !errors.As(err, &failed) {
		return 0, false
	}
	for _, m := range armed {
		named := func(id cluster.RangeID) bool { return says(err, "range "+id.String()+":") }
		// It may have stopped just before it would have learnt of a seat, or of a split.
		listed := func(route cluster.Route) bool {
			_, seated := route.SeatOn(m.self.Name)
			return seated && named(route.ID)
		}
		if m.process == nil && (slices.ContainsFunc(m.stoppedIn, named) || slices.ContainsFunc(w.newestRoutes(), listed)) {
			over = max(over, m.stoppedAt+failoverLimit)
		}
	}
	return over, failed.began < over
}

// loseTwo kills or pauses two machines under load, often in the middle of a move or split.
func (w *world) loseTwo() {
	// Damage that nobody has found yet is a third failure.
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.unscrubbed && !m.gone }) {
		return
	}
	var lostAt time.Duration
	lose := func(victims ...*machine) {
		lostAt = w.now
		for _, m := range victims {
			if w.note("final loss", m); m.process == nil || w.chance(0.5) {
				m.stop(true)
			} else {
				m.paused = true
			}
		}
	}
	w.lull = true // a restart left over from the storm would make up for a loss
	w.underLoad(func() {
		if t := w.aim(); t != nil && w.chance(0.5) && t.trapChange(func() { lose(t.keepers[1]) }) {
			if !w.runUntil(2*time.Second, func() bool { return lostAt > 0 }) {
				t.leader.trap = nil
			}
		}
		if lostAt == 0 {
			stirRanges(w)
			w.runFor(w.upTo(500*time.Millisecond) + 1)
			w.rouse()
			w.after(w.upTo(100*time.Millisecond), func() { lose(pick(w, w.running()...), pick(w, w.running()...)) })
		}
		w.runFor(w.upTo(failoverLimit/2) + 100*time.Millisecond)
	})
	w.runFor(lostAt + failoverLimit - w.now)
	w.requireService("with two machines lost")
}
