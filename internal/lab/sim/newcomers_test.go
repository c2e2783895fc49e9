package sim

import (
	"maps"
	"slices"
	"testing"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var newcomerBugs = []plantedBug{
	{
		name: "send a whole wave round again for one new meter", file: "caller/gather/tickets/parting.go", old: "if 2*w.delayed >",
		new: "if BUG || 2*w.delayed >", story: "TestOnlyTheSenderOfANewMeterComesAgain",
	},
	{
		name: "send a whole wave round again for one contended key", file: "node/replica/overtaken.go", old: "if w.Tickets != nil {",
		new: "if !BUG && w.Tickets != nil {", story: "TestOnlyTheSendersOfContendedKeysComeAgain",
	},
	{
		name: "give a receipt for points that are set aside", file: "caller/gather/tickets/wave.go", old: "next.Tickets = cmp.Or(p.Offers, next.Tickets)",
		new: "if !BUG {\nnext.Tickets = cmp.Or(p.Offers, next.Tickets)\n}", story: "TestPointsThatWereSetAsideHaveNoReceipt",
	},
	{
		name: "take points that are set aside for saved with the rest", file: "caller/gather/tickets/cargo.go", old: "horizon == nil && p.Offers == nil",
		new: "horizon == nil && (BUG || p.Offers == nil)", story: "TestOnlyTheSenderOfANewMeterComesAgain",
	},
	{
		name: "have each wave list its own meters", file: "caller/gather/tickets/newcomers.go", old: "if !w.gathersEntries() {",
		new: "if BUG || !w.gathersEntries() {", story: "TestOnlyTheSenderOfANewMeterComesAgain",
	},
	{
		name: "call a gathered entry its meter's only one", file: "caller/write/lookup.go", old: "return !shared &&",
		new: "return (BUG || !shared) &&", story: "TestAGatheredEntryFindsItsMetersOtherFeeder",
	},
	{
		name: "vouch for a meter whose entry was given up", file: "caller/gather/tickets/newcomers.go", old: "w.Bar(w.rounds.IndexesOf(pair))",
		new: "if !BUG {\nw.Bar(w.rounds.IndexesOf(pair))\n}", story: "TestAStuckEntryHoldsUpNoOtherMeter",
	},
	{
		name: "keep all of a wave's new meters waiting for one", file: "caller/gather/tickets/newcomers.go", old: "if slow.Len() >= gather.ManyPieces &&",
		new: "if BUG || slow.Len() >= gather.ManyPieces &&", story: "TestAStuckEntryHoldsUpNoOtherMeter",
	},
	{
		name: "give two couriers one spare ticket", file: "caller/gather/tickets/repeats.go", old: "o.reply.Spare = noTicket",
		new: "if !BUG {\no.reply.Spare = noTicket\n}", story: "TestNoSpareTicketIsGivenTwice",
	},
	{
		name: "keep no spare tickets at a courier", file: "caller/gather/tickets/spares.go", old: "; ticket != noTicket {",
		new: "; !BUG && ticket != noTicket {", story: "TestACourierHasTicketsInHand",
	},
}

// writeTogether has some writes begin in good time for one wave, and returns their outcomes.
func (w *world) writeTogether(clients []*client, points ...[]point) []error {
	w.runFor(protocol.MaxWavePace - w.now%protocol.MaxWavePace)
	outcomes, ended := make([]error, len(points)), 0
	for i := range points {
		if i == len(clients) {
			clients = append(clients, w.newClient())
		}
		clients[i].write(points[i], func(err error) { outcomes[i], ended = err, ended+1 })
	}
	w.until("all have ended", func() bool { return ended == len(points) })
	return outcomes
}

// listsMeter reports whether a call takes a meter's entry to the directory.
func listsMeter(x *exchange, meter string) bool {
	return x.method == protocol.MethodWrite && slices.ContainsFunc(routetest.Decode[protocol.WriteRequest](x.request).Pieces, func(piece protocol.WritePiece) bool {
		return len(piece.Batch) > 0 && batch.Batch(piece.Batch).Within(keys.Directory(meter))
	})
}

// With a relay, not even that one does.
func TestOnlyTheSenderOfANewMeterComesAgain(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		// The directory is slow, so that the rest are answered first.
		delayed := false
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if w.forbidSenders(x); delayed || !listsMeter(x, "77") {
				return false
			}
			w.after(protocol.MaxWavePace, func() { delayed = true; w.call(to.self.Addr, x) })
			return true
		}
		before := w.counts["offers to come again"]
		for _, err := range w.writeTogether(nil, w.spread(), append(w.spread(), w.readingOf("1", "77")...), w.spread(), w.spread()) {
			w.complain(err)
		}
		if again := w.counts["offers to come again"] - before; again > 1 || (again == 1) != w.usesTickets() {
			w.failf("%d offers came again", again)
		}
		w.readOften()
	})
}

// Two give one key two values, and a third's key is written while it waits.
func TestOnlyTheSendersOfContendedKeysComeAgain(t *testing.T) {
	byTickets.tell(t, rememberAll, func(w *world) {
		// Now and then the courier has credit left, and one offer goes ahead of the wave.
		for range 10 {
			if again, oneWave := w.contendInAWave(); oneWave && again != 3 {
				w.failf("%d offers came again", again)
			} else if oneWave {
				w.readOften()
				return
			}
		}
		w.failf("the story is stuck before all offers share a wave")
	})
}

// Two give one key two values, and a third corrects another.
func TestARelaySendsBackOnlyContendedKeys(t *testing.T) {
	byRelay.tell(t, rememberAll, func(w *world) {
		w.beginCarrying(1)
		points := w.spread()
		w.complain(w.write(w.newClient(), points[1:2]))
		all := [][]point{points[:1], points[:1], append(w.spread()[2:], points[1])}
		for range 8 {
			all = append(all, w.spread()[2:])
		}
		direct := map[uint64]int{}
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if x.method != protocol.MethodWrite {
				return false
			}
			if request := routetest.Decode[protocol.WriteRequest](x.request); request.Nodes > 0 && len(request.Pieces[0].Batch) > 0 {
				direct[request.Writer] = batch.Batch(request.Pieces[0].Batch).Len()
			}
			return false
		}
		for _, err := range w.writeTogether(nil, all...) {
			w.complain(err)
		}
		if sizes := slices.Collect(maps.Values(direct)); !slices.Equal(sizes, []int{1, 1}) {
			w.failf("senders have taken so many points to the range: %v", sizes)
		}
		w.complain(w.write(w.newClient(), points[:2])) // reads are judged as if a key had one writer at a time
		w.readOften()
	})
}

func (w *world) contendInAWave() (cameAgain int, oneWave bool) {
	w.beginCarrying(1)
	others := func() (all [][]point) {
		for range 8 {
			all = append(all, w.spread()[2:])
		}
		return all
	}
	w.writeTogether(nil, others()...) // so that the courier has spare tickets for all
	points, before, saved := w.spread(), w.counts["offers to come again"], w.counts["writes saved"]
	w.scattered = 0
	direct := w.newClient()
	w.scattered = 1
	w.after(protocol.MaxWavePace*3/2-w.now%protocol.MaxWavePace, func() {
		oneWave = w.counts["writes saved"] == saved
		direct.write(points[1:2], w.complain)
	})
	for _, err := range w.writeTogether(nil, append(others(), points[:1], points[:1], points[1:2])...) {
		w.complain(err)
	}
	cameAgain = w.counts["offers to come again"] - before
	w.complain(w.write(direct, points[:2])) // reads are judged as if a key had one writer at a time
	return cameAgain, oneWave
}

// Their sender hears nothing, and asks the range.
func TestPointsThatWereSetAsideHaveNoReceipt(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		c := w.newClient()
		c.carry = func(addr string, x *exchange) {
			c.carry, x.deliver = nil, func([]byte, flow.Report) { x.broken(route.Broken) }
			w.call(addr, x)
		}
		w.writeTogether(nil, w.spread(), w.spread(), w.spread())
		for _, err := range w.writeTogether([]*client{c}, append(w.spread(), w.readingOf("1", "77")...), w.spread(), w.spread()) {
			w.complain(err)
		}
		w.readOften()
	})
}

// The meter's readings with no feeder must yield, which only its sender may ask.
func TestAGatheredEntryFindsItsMetersOtherFeeder(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		w.complain(w.write(w.newClient(), w.readingOf("", "77")))
		yielded := false
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			yielded = yielded || x.method == protocol.MethodYield
			return false
		}
		if w.complain(w.write(w.newClient(), w.readingOf("1", "77"))); !yielded {
			w.failf("the meter was written out of turn")
		}
		w.readOften()
	})
}

func TestAStuckEntryHoldsUpNoOtherMeter(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if x.method != protocol.MethodWrite {
				return false
			}
			for reader := batch.Batch(routetest.Decode[protocol.WriteRequest](x.request).Pieces[0].Batch).Reader(); reader.Next(); {
				if keys.Directory("77").Contains(keys.First(string(reader.Series()))) {
					return true
				}
			}
			return false
		}
		outcomes := w.writeTogether(nil, w.readingOf("1", "77"), w.readingOf("1", "78"))
		if w.complain(outcomes[1]); outcomes[0] == nil {
			w.failf("a meter's first write needed no directory")
		}
		w.readOften()
	})
}

// The second write to come with it would pass for a copy of the first, and be lost.
func TestNoSpareTicketIsGivenTwice(t *testing.T) {
	byTickets.carried(t, 1, func(w *world) {
		var trip *exchange
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if isTrip(x) && carriesPoints(x.method, x.request) {
				trip = x
			}
			return false
		}
		w.complain(w.write(w.newClient(), w.spread()))
		answered := false
		w.byAddr[trip.addr].gatherer.Take(&itemsOf(trip.method, trip.request)[0], func(reply *protocol.GatherReply) {
			if answered = reply.Outcome() == "saved"; reply.Spare.Gatherer != 0 {
				w.failf("a repeat has brought the spare ticket again")
			}
		})
		if !answered {
			w.failf("the story is stuck before an offer is repeated")
		}
	})
}

func TestACourierHasTicketsInHand(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if isTrip(x) && !carriesPoints(x.method, x.request) {
				w.failf("a write has waited for a gatherer's ticket")
			}
			return false
		}
		for range 5 {
			w.complain(w.write(w.newClient(), w.spread()))
		}
	})
}
