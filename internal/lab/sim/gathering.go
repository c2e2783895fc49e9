package sim

import (
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// GatheringSeeds is the first of the seeds whose clusters are larger, and whose clients take nearly every write for a scattered one.
const GatheringSeeds = 1 << 32

// gatherEverything is for before the founding.
func (w *world) gatherEverything() {
	w.scattered = 1
	w.shape.machines += pick(w, 0, 3, 7)
	w.shape.policy.MinSplitBytes = min(w.shape.policy.MinSplitBytes, pick[int64](w, 3000, 8000, 1<<30))
}

// carriesPoints reports whether a call is a write's to a leader, or its offer to a gatherer.
func carriesPoints(method protocol.Method, request []byte) bool {
	if method != protocol.MethodGather {
		return method == protocol.MethodWrite
	}
	var offer protocol.GatherRequest
	_, err := offer.UnmarshalMsg(request)
	return err == nil && offer.Ticket.Gatherer != 0
}

func (m *machine) takeGather(x *exchange) {
	w, prices := m.w, &m.w.shape.prices
	if m.gatherer == nil {
		m.openGatherer()
	}
	gatherer := m.gatherer
	m.compute(flow.Write, prices.packet+prices.moving(len(x.request))+time.Duration(len(x.request))*prices.storedByte, func() {
		var request protocol.GatherRequest
		m.decode(x, &request)
		gatherer.Take(&request, x.method == protocol.MethodGather, func(reply *protocol.GatherReply) {
			w.logf("%s gathers %d bytes for ticket %x: %+v", m, len(request.Batch), request.Ticket, *reply)
			if request.Ticket.Gatherer != 0 {
				w.countOffer(reply)
			}
			x.answer(reply)
		})
	})
}

var fateNames = [...]string{protocol.Expired: "too old", protocol.Again: "to come again", protocol.Alone: "to go alone", protocol.Doubted: "in doubt"}

func (w *world) countOffer(reply *protocol.GatherReply) {
	switch {
	case reply.Fault.Code != protocol.OK:
		w.counts["offers refused"]++
	case len(reply.Unsaved) == 0:
		w.counts["offers saved"]++
	default:
		w.counts["offers "+fateNames[reply.Unsaved[0].Fate]]++
	}
}

// openGatherer has each wave driven by a client of its own, which stands still with the process. They share one router.
func (m *machine) openGatherer() {
	w, p := m.w, m.process
	router := route.New(route.Config{Seeds: []string{m.self.Addr}, Rand: w.fork(), IndexLife: w.indexLife, TimeOfDay: func() int64 { return int64(w.now) }})
	m.gatherer = router.NewGatherer(func() time.Duration { return w.now }, 0, func(wave *route.Wave) {
		c := &client{w: w, router: router, within: func(step func()) {
			switch {
			case m.process != p:
			case m.paused:
				m.backlog = append(m.backlog, step)
			default:
				step()
			}
		}}
		c.detains = func(*route.Call) bool { return m.process == p && m.paused }
		c.carry = func(addr string, x *exchange) {
			if !w.weather.cut[[2]*machine{m, w.byAddr[addr]}] {
				w.call(addr, x)
			}
		}
		wave.Over(c)
		w.after(0, func() { c.run(wave, route.WaveLife, func() {}, func() {}) })
	})
}
