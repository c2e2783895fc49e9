package sim

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller"
	"meterline/internal/caller/gather"
	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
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

// CourierSeeds is the first of those whose writes also go by couriers.
const CourierSeeds = GatheringSeeds + 1<<31

// TicketSeeds is the bit of the seeds whose clusters stay at ticketsVersion, the last to gather by tickets.
const TicketSeeds, ticketsVersion = 1 << 28, 6

// enlarge makes a small cluster's plan like that of a large one, if the world asks for that.
func (w *world) enlarge(plan *protocol.GatherPlan) {
	if plan == nil {
		return
	}
	if plan.Pace = cmp.Or(w.wavePace, plan.Pace); w.editPlan != nil && len(plan.Spans) > 0 {
		w.editPlan(plan)
	}
	var crew []string
	for _, m := range w.machines[:min(w.couriers, len(w.machines))] {
		crew = append(crew, m.self.Addr)
	}
	if crew != nil {
		plan.Crews = [][]string{crew, crew[len(crew)/2:]}
	}
}

// carriesPoints reports whether a call is a write's to a leader, or has an offer to a gatherer.
func carriesPoints(method protocol.Method, request []byte) bool {
	return method == protocol.MethodWrite ||
		slices.ContainsFunc(itemsOf(method, request), func(item protocol.ParcelItem) bool { return offersPoints(&item.Request) })
}

// offersPoints reports whether a request has readings that its gatherer is to save.
func offersPoints(request *protocol.GatherRequest) bool {
	return request.Ticket.Gatherer != 0 || !request.Era.IsZero() && len(request.Batch) > 0 && !keys.DirectorySpace.Covers(request.Span)
}

// itemsOf returns what a call asks of gatherers.
func itemsOf(method protocol.Method, request []byte) []protocol.ParcelItem {
	var parcel protocol.Parcel
	var err error
	switch method {
	case protocol.MethodWave, protocol.MethodGather:
		parcel.Items = []protocol.ParcelItem{{Begun: method == protocol.MethodGather}}
		_, err = parcel.Items[0].Request.UnmarshalMsg(request)
	case protocol.MethodParcel:
		_, err = parcel.UnmarshalMsg(request)
	}
	if err != nil {
		panic(err)
	}
	return parcel.Items
}

func (m *machine) takeGather(x *exchange) {
	w, prices := m.w, &m.w.shape.prices
	if m.gatherer == nil {
		m.openGatherer()
	}
	gatherer, parcel := m.gatherer, &protocol.Parcel{Items: itemsOf(x.method, x.request)}
	if strangers := gatherer.Strangers(parcel); len(strangers) > 0 {
		gatherer.Meet(m.node.GatherersAmong(strangers))
	}
	open := len(parcel.Items)
	take := func(item *protocol.ParcelItem, send func(*protocol.GatherReply)) {
		answer := func(reply *protocol.GatherReply) {
			if !slices.ContainsFunc(reply.Unsaved, func(s protocol.Stretch) bool { return s.Fate == protocol.Doubted }) {
				open--
			}
			x.concluded = open == 0
			send(reply)
		}
		gatherer.Take(item, func(reply *protocol.GatherReply) {
			if request := &item.Request; item.To != "" {
				w.logf("%s carries %d bytes to %s for ticket %x: %+v", m, len(request.Batch), item.To, request.Ticket, *reply)
				w.counts["requests carried"]++
			} else if w.logf("%s gathers %d bytes for ticket %x: %+v", m, len(request.Batch), request.Ticket, *reply); offersPoints(request) {
				w.countOffer(request, reply)
			}
			answer(reply)
		})
	}
	m.compute(flow.Write, prices.packet+prices.moving(len(x.request))+time.Duration(len(x.request))*prices.storedByte, func() {
		if x.method == protocol.MethodParcel {
			gatherer.Open(parcel, take, func(frame *protocol.ParcelReply, _ bool) { x.answer(frame) })
		} else {
			take(&parcel.Items[0], func(reply *protocol.GatherReply) { x.answer(reply) })
		}
	})
}

var fateNames = [...]string{protocol.Expired: "too old", protocol.Again: "to come again", protocol.Alone: "to go alone", protocol.Doubted: "in doubt", protocol.Stale: "stale"}

func (w *world) countOffer(request *protocol.GatherRequest, reply *protocol.GatherReply) {
	if request.Era.IsZero() {
		w.counts["offers by ticket"]++
	}
	switch {
	case reply.Fault.Code != protocol.OK:
		w.counts["offers refused"]++
	case len(reply.Unsaved) == 0:
		w.counts["offers saved"]++
	default:
		w.counts["offers "+fateNames[reply.Unsaved[0].Fate]]++
	}
}

// openGatherer has each task driven by a client of its own, which stands still with the process. They share one router.
func (m *machine) openGatherer() {
	w, p := m.w, m.process
	router := caller.New(route.Config{Seeds: []string{m.self.Addr}, Cluster: w, Rand: m.fork(), IndexLife: w.indexLife, TimeOfDay: func() int64 { return int64(w.now) }})
	m.gatherer = router.NewGatherer(func() time.Duration { return w.now }, 0, func(task gather.Task) {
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
		task.Over(c)
		w.after(0, func() { c.run(task, task.Life(), func() {}, func() {}) })
	})
	m.gatherer.IsCutOff = func() bool { return m.process == p && m.node.IsSidelined() }
	m.gatherer.SetRoom(w.idle)
}
