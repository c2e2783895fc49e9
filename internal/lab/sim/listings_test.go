package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/gather"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var listingBugs = []plantedBug{
	{
		name: "keep no registration for a repeat", file: "caller/gather/tickets/wave.go", old: "len(listed.Positions) > 0 {",
		new: "!BUG && len(listed.Positions) > 0 {", story: "TestARepeatRegistersNoMeterAgain",
	},
	{
		name: "vouch for an offer that is older than its meter's entry", file: "caller/gather/tickets/listings.go", old: "made.date < date",
		new: "(BUG || made.date < date)", story: "TestAnAbandonedOfferCrossesNoDeleteByAnothersRegistration",
	},
	{
		name: "forget that a vouched piece has brought meters", file: "node/replica/overtaken.go", old: "|| w.Checked != 0",
		new: "|| !BUG && w.Checked != 0", story: "TestAnAbandonedFirstWriteCrossesNoDeleteByARepeatsPoints",
	},
	{
		name: "have a district's sender list its own meters", file: "caller/gather/sender.go", old: "if entries.Len() < manyEntries",
		new: "if BUG || entries.Len() < manyEntries", story: "TestADistrictsManyNewMetersAreListedByGatherers",
	},
	{
		name: "take a kept registration for a fresh one", file: "node/write.go", old: "= vouched.AskedAt,",
		new: "= map[bool]whereabouts.Stamp{false: vouched.AskedAt}[BUG],", story: "TestAKeptRegistrationLapsesWithTheRuleOfIDs",
	},
}

// registerInVain has the first write of some meters given up once they are registered.
func (w *world) registerInVain(points []point) {
	w.giveUpRegistered(points)
	w.runFor(4 * time.Second) // until no older ticket is in hand
}

// giveUpRegistered is that with no wait. With tickets the write ends before its sequel. A relay needs none, so its pieces are lost once it vouches.
func (w *world) giveUpRegistered(points []point) {
	c, usual := w.newClient(), w.weather.intercept
	c.giveUpAt(2, func(*exchange) {}, w.call)
	w.weather.intercept = func(to *machine, x *exchange) bool {
		vouches := x.method == protocol.MethodWrite && !routetest.Decode[protocol.WriteRequest](x.request).Pieces[0].Vouched.IsZero()
		return vouches && !w.usesTickets() || usual != nil && usual(to, x)
	}
	if w.write(c, points) == nil {
		w.failf("the story is stuck before a registered write is given up")
	}
	if !w.usesTickets() {
		w.runFor(gather.WaveLife)
	}
	w.weather.intercept = usual
}

func TestARepeatRegistersNoMeterAgain(t *testing.T) {
	bothPaths.gatheredAndCarried(t, func(w *world) {
		points := w.readingOf("1", "77")
		w.registerInVain(points)
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if listsMeter(x, "77") {
				w.failf("the meter was listed a second time")
			}
			return false
		}
		w.complain(w.write(w.newClient(), points))
		w.readOften()
	})
}

func (w *world) deleteMeter(meter string) {
	w.complain(w.await(func(then func(error)) {
		w.admin.delete(read.Request{Meters: []string{meter}, From: keys.MinTime, To: keys.MaxTime}, then)
	}))
}

// The delete finds no entry, and so never comes to the meter's range.
func TestAnAbandonedOfferCrossesNoDeleteByAnothersRegistration(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		w.hireAdmin()
		held := w.abandonOffer(w.readingOf("1", "77"))
		w.deleteMeter("77")
		w.giveUpRegistered(slices.Concat(w.readingOf("1", "76"), w.readingOf("1", "77")))
		w.deliverLate(held)
		w.runFor(time.Second)
		w.readOften()
	})
}

func TestAnAbandonedFirstWriteCrossesNoDeleteByARepeatsPoints(t *testing.T) {
	bothPaths.tell(t, rememberAll, func(w *world) {
		w.holdDice(true)
		w.hireAdmin()
		w.complain(w.write(w.clients[0], w.spread()))
		deliver := w.abandonWrite(w.clients[0], w.readingOf("1", "77"))
		w.beginGathering()
		w.deleteMeter("77")
		points := w.readingOf("1", "77")
		w.registerInVain(points)
		w.complain(w.write(w.newClient(), points))
		deliver()
		w.readOften()
	})
}

// requireCall saves some points, and fails the story unless that takes a certain call.
func (w *world) requireCall(points []point, what string, is func(*exchange) bool) {
	made := false
	w.weather.intercept = func(_ *machine, x *exchange) bool {
		made = made || is(x)
		return false
	}
	if w.complain(w.write(w.newClient(), points)); !made {
		w.failf("the meter was written with no %s", what)
	}
}

func TestAKeptRegistrationGivesNoTurn(t *testing.T) {
	bothPaths.gatheredAndCarried(t, func(w *world) {
		points := w.readingOf("1", "77")
		w.registerInVain(points)
		w.complain(w.write(w.newClient(), w.readingOf("", "77")))
		w.requireCall(points, "turn", func(x *exchange) bool { return x.method == protocol.MethodYield })
		w.readOften()
	})
}

// Under the old rule, its other feeders were not looked up.
func TestAKeptRegistrationLapsesWithTheRuleOfIDs(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		j, points := &joiners{w: w, clients: w.clients}, w.readingOf("1", "77")
		j.declare(1, declared.IDsPerFeeder)
		w.registerInVain(points)
		j.declare(2, declared.IDsUnique)
		w.requireCall(points, "new registration", func(x *exchange) bool { return listsMeter(x, "77") })
	})
}

// The lost entry may be the one that the gatherer remembers, and mending lists only the meters that have points.
func TestAKeptRegistrationLapsesWithALossInTheDirectory(t *testing.T) {
	bothPaths.gatheredAndCarried(t, func(w *world) {
		points := w.readingOf("1", "77")
		w.registerInVain(points)
		for _, m := range w.machines {
			m.doubtRecords()
		}
		w.runFor(time.Second)
		w.requireCall(points, "new registration", func(x *exchange) bool { return listsMeter(x, "77") })
		w.readOften()
	})
}

// clientOfOneOffer reaches no range, and has one offer for each span. With no ticket to ask for, one that a courier refuses does not count.
func (w *world) clientOfOneOffer() *client {
	c, offered := w.newClient(), map[keys.Span]bool{}
	c.detains = func(call *route.Call) bool {
		items := slices.DeleteFunc(itemsOf(call.Method, call.Request), func(item protocol.ParcelItem) bool { return !offersPoints(&item.Request) })
		if call.Method == protocol.MethodWrite || slices.ContainsFunc(items, func(item protocol.ParcelItem) bool { return offered[item.Request.Span] }) {
			return true
		}
		for _, item := range items {
			offered[item.Request.Span] = true
		}
		return false
	}
	c.carry = func(addr string, x *exchange) {
		if deliver := x.deliver; x.method == protocol.MethodParcel && !w.usesTickets() {
			x.deliver = func(frame []byte, report flow.Report) {
				for _, answer := range routetest.Decode[protocol.ParcelReply](frame).Answers {
					if answer.Reply.Fault.Code != protocol.OK {
						delete(offered, itemsOf(x.method, x.request)[answer.Item].Request.Span)
					}
				}
				deliver(frame, report)
			}
		}
		w.call(addr, x)
	}
	return c
}

// repeater returns a write that has the same values at each try. The ledger takes them all for one.
func (w *world) repeater(points []point) func(*client, func(error)) {
	attempt := w.ledger.begin(points)
	return func(c *client, then func(error)) {
		op := c.router.Write(c, attempt.builder(), writeTimeout)
		c.run(op, writeTimeout, func() {}, func() {
			if op.Err() == nil {
				w.ledger.end(attempt)
				w.ledger.acknowledge(attempt)
			}
			then(op.Err())
		})
	}
}

// No try gets as far as a sequel, and machines fail meanwhile. Each batch must still be saved, and its meters found by their ids.
func TestAColdStartEndsThoughNoWriteHasTimeForASequel(t *testing.T) {
	bothPaths.gatheredAndCarried(t, func(w *world) {
		const batches, size = 6, 5
		var meters []string
		unsaved := batches
		collect := func(points []point) {
			// A relay would leave new values to their sender as corrections, so its tries have the same ones, as a collector's do.
			write := func(c *client, then func(error)) { c.write(points, then) }
			if !w.usesTickets() {
				write = w.repeater(points)
			}
			var try func()
			try = func() {
				write(w.clientOfOneOffer(), func(err error) {
					if err == nil {
						unsaved--
					} else {
						w.after(time.Second, try)
					}
				})
			}
			try()
		}
		for batch := range batches {
			var points []point
			for i := range size {
				meters = append(meters, fmt.Sprint("new", batch, "-", i))
				points = append(points, w.readingOf(fmt.Sprint(1+i), meters[len(meters)-1])...)
			}
			w.after(w.upTo(4*time.Second), func() { collect(points) })
		}
		for range 2 {
			w.runFor(w.upTo(3 * time.Second))
			m := pick(w, w.machines...)
			m.stop(true)
			w.runFor(w.upTo(2 * time.Second))
			m.start()
		}
		w.until("all is saved", func() bool { return unsaved == 0 })
		w.requireHealth()
		w.readOften()
		w.complain(w.await(func(then func(error)) {
			w.newClient().query(read.Request{Meters: meters, From: keys.MinTime, To: keys.MaxTime}, then)
		}))
	})
}

// Its points are too many for each range to be gathered. One meter has another entry, and must still take its turn.
func TestADistrictsManyNewMetersAreListedByGatherers(t *testing.T) {
	for name, fault := range map[string]func(w *world, gatherer *machine){
		"in calm":             nil,
		"as a gatherer fails": func(w *world, gatherer *machine) { gatherer.stop(true); w.after(2*time.Second, gatherer.start) },
	} {
		t.Run(name, func(t *testing.T) {
			bothPaths.carried(t, 2, func(w *world) {
				w.complain(w.write(w.newClient(), w.readingOf("", "new0")))
				points := slices.Repeat(w.readingOf("1", ""), 800)
				for i := range points {
					points[i].Meter = fmt.Sprint("new", i)
				}
				offered, yielded, c := false, false, w.newClient()
				c.timeout, c.detains = 20*time.Second, func(call *route.Call) bool {
					if fault == nil && listsMeter(&exchange{method: call.Method, request: call.Request}, "new0") && !offered {
						w.failf("the sender has gone straight to the directory")
					}
					return false
				}
				w.weather.intercept = func(to *machine, x *exchange) bool {
					if yielded = yielded || x.method == protocol.MethodYield; !offered && isTrip(x) {
						if offered = true; fault != nil {
							w.after(w.upTo(10*time.Millisecond), func() { fault(w, to) })
						}
					}
					return false
				}
				if w.complain(w.write(c, points)); !offered || !yielded {
					w.failf("entries offered: %v; turn taken: %v", offered, yielded)
				}
				w.complain(w.await(func(then func(error)) {
					w.newClient().query(read.Request{Meters: []string{"new0", "new1", "new799"}, From: keys.MinTime, To: keys.MaxTime}, then)
				}))
			})
		})
	}
}
