package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/node"
	"meterline/internal/node/pins"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// weather is the state of the network.
type weather struct {
	loss, duplication, straggling float64
	// delay is added to every envelope, and distance to those and to clients' messages too.
	delay, distance time.Duration
	// A cut link drops everything. A jammed one drops only the lane that carries log entries.
	cut, jammed links
	// A filtered link drops datagrams, until its sender has noticed and sent a packet the sure way.
	filtered links
	// intercept, if set, sees each call first, and may hold it back by returning true.
	intercept func(to *machine, x *exchange) bool
	// withhold does the same for envelopes between machines.
	withhold func(from, to *machine, e *node.Envelope) bool
}

// links is a set of directed links, each from the first machine to the second.
type links map[[2]*machine]bool

// part adds the links, both ways, between each of some machines and each of the others.
func (l links) part(some, others []*machine) {
	for _, a := range some {
		for _, b := range others {
			l[[2]*machine{a, b}], l[[2]*machine{b, a}] = true, true
		}
	}
}

func (w *world) latency() time.Duration {
	if w.network.chance(w.weather.straggling) {
		return w.network.upTo(pick(w.network, 50*time.Millisecond, 500*time.Millisecond, 5*time.Second))
	}
	return w.weather.distance + 100*time.Microsecond + w.network.upTo(time.Millisecond)
}

// carry delivers a packet to whichever process is at its address when it arrives.
func (w *world) carry(from *machine, packet node.Packet) {
	to := w.byAddr[packet.Addr]
	if to == nil { // a release's folders remember machines that had left its cluster
		return
	}
	link := [2]*machine{from, to}
	w.logWire(packet.Data, "%s sends %s a packet (bulk %t, sure %t)", from, to, packet.Bulk, packet.Sure)
	if packet.Sure && !packet.Bulk {
		delete(w.weather.filtered, link)
	}
	if w.weather.cut[link] || !packet.Bulk && w.weather.filtered[link] || packet.Bulk && w.weather.jammed[link] || w.network.chance(w.weather.loss) {
		return
	}
	if to.process == nil && w.network.chance(0.1) {
		from.after(w.latency(), func() { from.node.Down(from.clock(), packet.Addr) })
	}
	for again := true; again; again = w.network.chance(w.weather.duplication) {
		w.after(w.weather.delay+w.latency(), func() { to.inProcess(func() { to.receive(from, packet.Data) }) })
	}
}

func (m *machine) receive(from *machine, data []byte) {
	envelope, err := node.DecodeEnvelope(data, m.spoken())
	if errors.Is(err, format.ErrNewer) && m.mayBeOutdated() {
		m.w.counts["envelopes refused as newer"]++
		return
	} else if err != nil {
		m.w.failf("%s cannot decode a packet: %v", m, err)
	}
	if m.w.hidesRollbacks {
		envelope.Odometer = 0
	}
	if withhold := m.w.weather.withhold; withhold == nil || !withhold(from, m, envelope) {
		m.post(node.ClassOf(envelope), len(data), func() {
			m.spend(m.w.shape.prices.packet)
			m.node.Receive(m.clock(), envelope)
		})
	}
}

var errConnection = errors.New("connection failed")

// exchange is one call from a client or a repairing keeper.
type exchange struct {
	w *world
	// addr is set for a client's call.
	addr    string
	method  protocol.Method
	request []byte
	// copier is the caller, if the call is for a copy of history.
	copier *machine
	// A call of the class Small asks for one frame.
	class flow.Class
	age   time.Duration
	// sent is when the call left, and deadline when the caller gives up, on the world's clock.
	sent, deadline    time.Duration
	deliver           func(frame []byte, report flow.Report)
	busy              func(retryAfter time.Duration)
	fail              func(route.Failure)
	closed, straggles bool
	// concluded says that a leader has given every piece an outcome, or a gatherer every point.
	concluded bool
	// arrives keeps the frames in order.
	arrives time.Duration
	// The node took the call at arrived, and says congested with its answer.
	arrived   time.Duration
	congested bool
}

func (x *exchange) later(then func()) {
	x.arrives = max(x.arrives, x.w.now+x.w.latency())
	x.w.after(x.arrives-x.w.now, func() {
		if !x.closed {
			then()
		}
	})
}

func (x *exchange) broken(failure route.Failure) {
	x.later(func() {
		x.closed = true
		x.fail(failure)
	})
}

func (x *exchange) send(frame []byte) {
	x.w.logWire(frame, "a frame answers method %d (closed %t)", x.method, x.closed)
	if x.w.network.chance(x.w.weather.loss / 4) {
		x.broken(route.Broken)
	}
	report := flow.Report{Explained: x.w.now - x.arrived, Congested: x.congested}
	x.later(func() { x.deliver(frame, report) })
}

func (x *exchange) answer(reply msgp.Marshaler) {
	frame, _ := reply.MarshalMsg(nil)
	x.send(frame)
}

func (w *world) call(addr string, x *exchange) {
	to := w.byAddr[addr]
	x.sent = w.now
	w.logWire(x.request, "%s is called with method %d (class %d, age %v)", to, x.method, x.class, x.age)
	if w.straggle(addr, x); x.straggles && w.network.chance(0.5) {
		w.after(w.network.upTo(2*time.Second), func() { w.resend(addr, x) })
		return
	}
	w.after(w.latency(), func() {
		if to.process == nil {
			x.broken(route.NotSent)
			return
		}
		w.noteCarriage(to, x)
		if w.network.chance(w.weather.loss/4) || w.weather.intercept != nil && w.weather.intercept(to, x) {
			return // a connection that has silently died
		}
		to.onStop = append(to.onStop, func() { x.broken(route.Broken) })
		to.inProcess(func() { to.admit(x) })
	})
}

func (m *machine) decode(x *exchange, request msgp.Unmarshaler) {
	if _, err := request.UnmarshalMsg(x.request); err != nil {
		m.w.failf("%s cannot decode a request: %v", m, err)
	}
}

func (m *machine) takeWrite(x *exchange) {
	w, began := m.w, m.clock()
	// Where bytes are dearer than usual, each stands for that many.
	cost := len(x.request)*int(w.shape.prices.storedByte/usualPrices.storedByte) + 1<<10
	m.writes.Begin(cost)
	m.compute(flow.Write, w.shape.prices.moving(len(x.request)), func() {
		var request protocol.WriteRequest
		m.decode(x, &request)
		call := m.node.PrepareWrite(&request, m.clock()+x.deadline-w.now)
		settle := func(reply *protocol.WriteReply) {
			for i, result := range reply.Results {
				m.checkServes(request.Pieces[i].Range, result.Fault)
				w.logf("%s answers write %x/%d to %s since %d: code %d at %d %s", m, request.Writer, request.Sequence,
					request.Pieces[i].Range, request.Pieces[i].Since, result.Fault.Code, result.Index, result.Fault.Message)
			}
			w.checkCopies(m, &request, reply)
			w.noteReceipts(&request, reply)
			w.countAdds(&request, reply)
			x.concluded = concludes(reply)
			m.writes.End(m.clock(), began, cost, call.Saved() > 0)
			x.congested = m.writes.Load(m.clock()).Congested
			m.spend(w.shape.prices.packet)
			x.answer(reply)
			m.replayLater(x, &request, reply)
		}
		m.post(node.Calls, len(x.request), func() { call.Submit(m.clock(), settle) })
	})
}

func (m *machine) serve(x *exchange) {
	w, n := m.w, m.node
	switch x.method {
	case protocol.MethodLocate:
		var request protocol.LocateRequest
		m.decode(x, &request)
		m.post(node.Control, 0, func() {
			reply := n.Locate(&request)
			w.enlarge(reply.Plan)
			x.answer(&reply)
		})
	case protocol.MethodScan, protocol.MethodLookUp:
		var request protocol.ScanRequest
		m.decode(x, &request)
		frames := n.NewFrames()
		granted := func(grant replica.ReadGrant) {
			m.checkServes(request.Range, grant.Fault)
			m.after(m.upTo(time.Millisecond), func() {
				frames.Open(&request, &grant)
				if x.congested = m.queue.Load(m.clock(), x.class).Congested; x.class == flow.Small {
					w.counts["brief scans"]++
				}
				m.stream(x, frames, 5*time.Millisecond)
			})
		}
		m.post(node.Control, 0, func() { n.ReadFor(m.clock(), &request, granted) })
	case protocol.MethodWave, protocol.MethodGather, protocol.MethodParcel:
		m.takeGather(x)
	case protocol.MethodPin:
		var request protocol.PinRequest
		m.decode(x, &request)
		m.post(node.Control, 0, func() {
			n.Pins.Serve(m.clock(), pins.Caller{Trusted: true}, &request, func(reply *protocol.PinReply) { x.answer(reply) })
		})
	case protocol.MethodFollow:
		m.serveFollow(x)
	case protocol.MethodCopy:
		var request protocol.CopyRequest
		m.decode(x, &request)
		frames := n.NewFrames()
		if frames.OpenCopy(&request); request.Hole.From == keys.MinTime && request.Hole.To != keys.MaxTime {
			w.counts["copies of earlier windows"]++
		}
		m.stream(x, frames, w.shape.slowFlush/4)
	case protocol.MethodTicket, protocol.MethodDelete, protocol.MethodRetain, protocol.MethodMark, protocol.MethodYield, protocol.MethodJoin,
		protocol.MethodRaiseEra, protocol.MethodCloseListing, protocol.MethodCopySetting:
		m.takeErase(x)
	case protocol.MethodSettings:
		m.post(node.Control, 0, func() {
			n.Seats.TellSettings(m.clock(), func(reply protocol.SettingsReply) { x.answer(&reply) })
		})
	default:
		panic(fmt.Sprint("unexpected call ", x.method))
	}
}

// replayLater sends a copy of a saved write again, long after, as a delayed retry would arrive.
func (m *machine) replayLater(x *exchange, request *protocol.WriteRequest, reply *protocol.WriteReply) {
	w := m.w
	for _, result := range reply.Results {
		if result.Fault.Code != protocol.OK {
			return
		}
	}
	if w.network.chance(w.weather.duplication) {
		again := &exchange{method: x.method, request: savedPart(*request, reply)}
		w.after(w.network.upTo(2*time.Second), func() { w.resend(m.self.Addr, again) })
	}
}

// savedPart leaves out the series that a leader did. Those were refused, and no transport delivers a write's call twice.
func savedPart(request protocol.WriteRequest, reply *protocol.WriteReply) []byte {
	pieces := request.Pieces
	request.Pieces = nil
	for i, piece := range pieces {
		added, _ := reply.Results[i].Added.Get()
		refused := slices.Sorted(slices.Values(slices.Concat(added.Back, reply.Results[i].Unregistered)))
		piece.Vouched.Change(func(vouched *protocol.Vouched) {
			var kept []uint32
			for _, position := range vouched.Positions {
				if before, isRefused := slices.BinarySearch(refused, position); !isRefused {
					kept = append(kept, position-uint32(before))
				}
			}
			vouched.Positions = kept
		})
		if piece.Batch = batch.Batch(piece.Batch).Without(refused); piece.Batch != nil || len(refused) == 0 {
			request.Pieces = append(request.Pieces, piece)
		}
	}
	encoded, _ := request.MarshalMsg(nil)
	return encoded
}

// stream sends frames with pauses, during which the store may split, compact or be dropped.
func (m *machine) stream(x *exchange, frames *node.Frames, pause time.Duration) {
	m.streamOncePaid(x, frames, pause, replica.DebtPatience)
}

// debtPoll is how often a reply that is held looks whether its debts have been paid.
const debtPoll = 5 * time.Millisecond

func (m *machine) streamOncePaid(x *exchange, frames *node.Frames, pause, patience time.Duration) {
	if frames.Hold() != nil && patience > 0 && !x.closed {
		m.w.counts["waits for debts"]++
		m.after(debtPoll, func() { m.streamOncePaid(x, frames, pause, patience-debtPoll) })
		return
	}
	parts, last := frames.Next(x.class == flow.Small || m.chance(0.02))
	m.sendFrame(x, parts, func() {
		if last || x.closed {
			frames.Close()
		} else {
			m.after(m.upTo(pause), func() { m.stream(x, frames, pause) })
		}
	})
}

func (m *machine) sendFrame(x *exchange, parts [][]byte, then func()) {
	frame, prices := bytes.Join(parts, nil), &m.w.shape.prices
	m.compute(x.class, prices.packet+prices.moving(len(frame)), func() {
		x.send(frame)
		then()
	})
}

func (m *machine) startRepairs() {
	for _, repair := range m.node.Seats.Repairs() {
		switch {
		case m.mending[repair.Range]:
		case repair.Wait > 0:
			m.mending[repair.Range] = true
			m.after(repair.Wait, func() {
				delete(m.mending, repair.Range)
				m.startRepairs()
			})
		case len(repair.GivenUp) > 0:
			m.w.counts["holes given up"]++
			m.w.logf("%s gives up %v", m, repair.GivenUp)
			if repair.Store.GiveUp(repair.GivenUp) == nil {
				m.after(0, m.startRepairs)
			}
		case len(repair.Sources) > 0:
			repair.Need.Partly = repair.Need.Partly && m.refusedCopy[repair.Range]
			m.mend(&repair, pick(m, repair.Sources...).Addr)
		}
	}
}

func (m *machine) mend(repair *replica.Repair, source string) {
	w, p := m.w, m.process
	if w.weather.cut[[2]*machine{w.byAddr[source], m}] {
		return
	}
	p.mending[repair.Range] = true
	mending, ended := node.StartMending(repair), false
	x := &exchange{w: w, copier: m, method: protocol.MethodCopy, class: flow.Bulk, request: mending.Request()}
	end := func() {
		if !ended {
			ended, x.closed = true, true
			delete(p.mending, repair.Range)
			if p.refusedCopy[repair.Range] = !mending.Progressed(); mending.Close() == nil && mending.Progressed() {
				w.logf("%s has copied from %s for %v", m, source, repair.Need)
				m.noteCopy(repair)
			}
		}
	}
	inProcess := func(work func()) {
		if m.process == p {
			m.after(0, work)
		}
	}
	x.fail = func(route.Failure) { inProcess(end) }
	x.busy = func(retryAfter time.Duration) { w.after(retryAfter, func() { w.call(source, x) }) }
	x.deliver = func(frame []byte, _ flow.Report) {
		inProcess(func() {
			if ended {
				return
			}
			if last, err := mending.Take(frame); err != nil || last && mending.Filled() {
				end()
			} else if last {
				x.request = mending.Request()
				w.call(source, x)
			}
		})
	}
	m.after(5*time.Second, end)
	w.call(source, x)
}

func (m *machine) noteCopy(repair *replica.Repair) {
	if m.w.counts["copies"]++; repair.Need.Salvage {
		m.w.counts["copies for a salvage"]++
	}
	if repair.Need.Salvage || repair.Need.Partly {
		m.after(0, m.startRepairs) // as package server does; there may be hundreds of parts
	}
}
