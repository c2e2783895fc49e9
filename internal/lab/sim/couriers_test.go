package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestCourierSeeds(t *testing.T) { runCourierSeeds(t, CourierSeeds) }

func TestCourierSeedsWithTickets(t *testing.T) { runCourierSeeds(t, CourierSeeds+TicketSeeds) }

func runCourierSeeds(t *testing.T, bits uint64) {
	for flag, run := range map[string]func(uint64, io.Writer) (Counts, error){"": Run, " --erase": RunErasing, " --join": RunJoining} {
		t.Run("--carry"+flag, func(t *testing.T) {
			t.Parallel()
			const seeds = 10
			total := Counts{}
			for seed := bits + 1; seed <= bits+seeds; seed++ {
				counts, err := run(seed, nil)
				if total.add(counts); err != nil {
					t.Errorf("%v\nreplay: %s%s", err, ReplayCommand(seed, false), flag)
				}
			}
			if carried, saved := total["requests carried"], total["offers saved"]; saved < 10*seeds || carried < saved {
				t.Errorf("couriers carried only %d requests, and gatherers saved %d offers", carried, saved)
			}
			requireAdds(t, total, bits)
		})
	}
}

var courierBugs = []plantedBug{
	{
		name: "make a trip for each request", file: "caller/gather/courier.go", old: "t.Closed = t.parcel.isFull();",
		new: "t.Closed = BUG || t.parcel.isFull();", story: "TestWritesThatShareACourierShareItsCalls",
	},
	{
		name: "take both copies of a repeated offer", file: "caller/gather/tickets/gatherer.go", old: "case earlier != nil:",
		new: "case !BUG && earlier != nil:", story: "TestAnOfferThatIsRepeatedByAnotherCourierTakesEffectOnce",
	},
	{
		name: "take a repeat's refusal for the first offer's", file: "caller/gather/tickets/scatter.go", old: "; sh.repeats && reply.Fault.Code",
		new: "; !BUG && sh.repeats && reply.Fault.Code", story: "TestAnOfferThatIsRepeatedByAnotherCourierTakesEffectOnce",
	},
	{
		name: "answer no item of a parcel before all", file: "caller/gather/answers.go", old: "!a.Closed && a.Due(a.LeaveAt)",
		new: "!BUG && !a.Closed && a.Due(a.LeaveAt)", story: "TestStuckWritesHoldUpNoOtherOfTheirCourierOrClient",
	},
	{
		name: "wait for a lost parcel as for a slow wave", file: "caller/gather/parcel.go", old: "if p.call.AnsweredAt == 0 {",
		new: "if !BUG && p.call.AnsweredAt == 0 {", story: "TestATripThatIsLostOnItsWayFailsNoWrite",
	},
	{
		name: "throttle for a stuck range", file: "caller/gather/tickets/scatter.go", old: "{ return sh.strained }",
		new: "{ return BUG || sh.strained }", story: "TestStuckWritesHoldUpNoOtherOfTheirCourierOrClient",
	},
	{
		name: "begin every carried write in an overload", file: "caller/gather/throttle.go", old: "if now < t.openAt &&",
		new: "if !BUG && now < t.openAt &&", story: "TestAClientBeginsFewCarriedWritesWhileTheyRunOutOfTime",
	},
	{
		name: "give back the carried points of a range that answers", file: "caller/write/rounds.go", old: "p.HeardAt = r.Job.Now",
		new: "if !BUG {\np.HeardAt = r.Job.Now\n}", story: "TestACarriedWaveWaitsForAnElection",
	},
	{
		name: "keep the carried points of a range that is out of reach", file: "caller/gather/tickets/wave.go", old: "return w.carried && (",
		new: "return BUG || w.carried && (", story: "TestACarriedWaveThatReachesNoSeatFailsNoWrite",
	},
	{
		name: "give a new gatherer no time to connect", file: "caller/gather/tickets/gatherer.go", old: "at.warmAt = now + gather.WarmUp",
		new: "if !BUG {\nat.warmAt = now + gather.WarmUp\n}", story: "TestANewGathererHasTimeToConnect",
	},
	{
		name: "refuse a carried wave at the door", file: "caller/route/entrance.go", old: "if c.ForMany {",
		new: "if !BUG && c.ForMany {", story: "TestNoDoorRefusesACarriedWave",
	},
	{
		name: "have senders recall what their gatherer could", file: "caller/gather/tickets/recall.go", old: "!reply.Reaches && points",
		new: "(BUG || !reply.Reaches) && points", story: "TestAGathererThatReachesARangeRecallsForItsSenders",
	},
	{
		name: "have each sender recall for itself", file: "caller/gather/tickets/recall.go", old: "if !sh.HasCourier() ||",
		new: "if BUG || !sh.HasCourier() ||", story: "TestAGatherersSuccessorSettlesEachOfItsOffers",
	},
	{
		name: "save again what a failed gatherer has saved", file: "caller/gather/tickets/recall.go", old: "case status == receipts.Recalled:",
		new: "case BUG || status == receipts.Recalled:", story: "TestAGatherersSuccessorSettlesEachOfItsOffers",
	},
	{
		name: "give a ticket the receipt of its neighbour", file: "cluster/receipts/receipts.go", old: "case page.Saved&word.Bits != 0:",
		new: "case page.Saved&word.Bits != 0 || BUG && page.Saved != 0 && page.Recalled != 0:", story: "TestAGatherersSuccessorSettlesEachOfItsOffers",
	},
}

func (w *world) beginCarrying(couriers int) {
	w.holdDice(true)
	w.scattered, w.couriers, w.wavePace = 1, couriers, protocol.MaxWavePace
	for warmAt := w.now + 5*time.Second; w.now < warmAt; {
		w.complain(w.write(w.newClient(), w.spread()))
	}
}

// twin can work beside c, with all that c knows.
func (c *client) twin() *client { return &client{w: c.w, router: c.router} }

func isTrip(x *exchange) bool {
	return x.method == protocol.MethodParcel && itemsOf(x.method, x.request)[0].Carried
}

// forbidSenders fails the story if a write takes its points or its recall to a range itself. Only a wave's calls name no width.
func (w *world) forbidSenders(x *exchange) {
	if x.method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](x.request).Nodes > 0 {
		w.failf("a sender has called a range")
	}
}

func TestWritesThatShareACourierShareItsCalls(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		const writes = 30
		trips, saved := 0, 0
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if w.forbidSenders(x); isTrip(x) {
				trips++
			}
			return false
		}
		for i := range time.Duration(writes) {
			w.after(i*10*time.Millisecond, func() {
				w.newClient().write(w.spread(), func(err error) { w.complain(err); saved++ })
			})
		}
		if w.until("all are saved", func() bool { return saved == writes }); trips == 0 || trips > 6 {
			w.failf("%d writes took %d trips", writes, trips)
		}
		w.complain(w.read())
	})
}

func TestACourierThatFailsIsPassedOver(t *testing.T) {
	for name, strike := range map[string]func(*machine){"killed": func(m *machine) { m.stop(true) }, "paused": func(m *machine) { m.paused = true }} {
		for offered, told := range map[bool]paths{false: byTickets, true: bothPaths} { // each of the relay's parcels has an offer
			t.Run(fmt.Sprint(name, " with an offer: ", offered), func(t *testing.T) {
				told.carried(t, 3, func(w *world) {
					w.weather.intercept = func(to *machine, x *exchange) bool {
						if x.method == protocol.MethodParcel && carriesPoints(x.method, x.request) == offered {
							w.weather.intercept = nil
							w.after(0, func() { strike(to) })
						}
						return false
					}
					if w.complain(w.write(w.newClient(), w.spread())); w.weather.intercept != nil {
						w.failf("the story is stuck before a courier is struck")
					}
					w.complain(w.read())
				})
			})
		}
	}
}

// Its gatherer still answers Hellos.
func TestATripThatIsLostOnItsWayFailsNoWrite(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		w.weather.intercept = func(_ *machine, x *exchange) bool { return isTrip(x) && carriesPoints(x.method, x.request) }
		w.complain(w.write(w.newClient(), w.spread()))
		w.complain(w.read())
	})
}

func TestAnOfferThatIsRepeatedByAnotherCourierTakesEffectOnce(t *testing.T) {
	for name, wait := range map[string]time.Duration{"at once": 0, "when its gatherer has forgotten it": 6 * time.Second} {
		t.Run(name, func(t *testing.T) {
			bothPaths.carried(t, 3, func(w *world) {
				var offer *exchange
				points, c, answered := w.spread(), w.newClient(), false
				c.timeout, c.carry = time.Minute, func(addr string, x *exchange) {
					offer, c.carry, c.within = x, nil, func(func()) {} // it stands still
					x.deliver = func(frame []byte, _ flow.Report) {
						answered = len(routetest.Decode[protocol.ParcelReply](frame).Answers) > 0
					}
					w.call(addr, x)
				}
				c.write(points, func(err error) {
					if w.usesTickets() || !errors.Is(err, route.ErrUnknown) { // its points have been corrected
						w.complain(err)
					}
				})
				w.until("the wave is saved", func() bool { return answered })
				w.complain(w.read())
				w.runFor(wait)
				w.complain(w.write(w.newClient(), points))
				if w.complain(w.read()); wait == 0 && w.usesTickets() {
					w.weather.intercept = func(_ *machine, x *exchange) bool { w.forbidSenders(x); return false }
				}
				c.within = nil
				offer.broken(route.Broken)
				w.until("the write ends", func() bool { return !c.busy })
				w.readOften()
			})
		})
	}
}

// One was saved and has since been corrected, and the other never arrived. They are recalled by one piece.
func TestAGatherersSuccessorSettlesEachOfItsOffers(t *testing.T) {
	byTickets.carried(t, 1, func(w *world) {
		var trips []*exchange
		answered, recalls, ended := false, 0, 0
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if !isTrip(x) || !carriesPoints(x.method, x.request) {
				return false
			}
			trips, x.deliver = append(trips, x), func([]byte, flow.Report) { answered = true }
			return len(trips) > 1
		}
		write := func(points []point) {
			w.newClient().write(points, func(err error) { w.complain(err); ended++ })
		}
		points := w.spread()
		write(points)
		w.until("the first is saved", func() bool { return answered })
		write(w.spread())
		w.complain(w.read())
		w.scattered = 0
		w.complain(w.write(w.newClient(), points))
		w.until("the second is lost", func() bool { return len(trips) > 1 })
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if w.forbidSenders(x); x.method == protocol.MethodWrite {
				if piece := routetest.Decode[protocol.WriteRequest](x.request).Pieces[0]; piece.Kind == whereabouts.Recall {
					recalls = max(recalls, batch.Batch(piece.Batch).Len()/len(points))
				}
			}
			return false
		}
		for _, x := range trips {
			x.broken(route.Broken)
		}
		if w.until("both end", func() bool { return ended == 2 }); recalls != 2 {
			w.failf("the story is stuck before both are recalled together")
		}
		w.readOften()
	})
}

// Its first attempt is never answered, and its second finds a new meter.
func TestAGathererThatReachesARangeRecallsForItsSenders(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		broken := false
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if w.forbidSenders(x); broken || x.method != protocol.MethodWrite {
				return false
			}
			broken = true
			x.later(func() { x.broken(route.Broken) })
			return true
		}
		if w.complain(w.write(w.newClient(), w.readingOf("1", "77"))); !broken || w.usesTickets() && w.counts["offers in doubt"] == 0 {
			w.failf("the story is stuck before an offer is doubted")
		}
		w.readOften()
	})
}

func TestStuckWritesHoldUpNoOtherOfTheirCourierOrClient(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		directory := w.newestRoutes()[slices.IndexFunc(w.newestRoutes(), func(r cluster.Route) bool { return r.Span.Overlaps(keys.Directory("77")) })].ID
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			return x.method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](x.request).Pieces[0].Range == directory
		}
		c := w.newClient()
		for range 30 {
			began := w.now
			c.twin().write(w.readingOf("1", "77"), func(error) {})
			hasty := c.twin() // it runs out of time while its gatherer still has it
			hasty.timeout = 2 * time.Second
			hasty.write(w.readingOf("1", "77"), func(error) {})
			c.twin().write(w.spread(), func(err error) {
				if w.complain(err); w.now-began > 2*time.Second {
					w.failf("a write of known meters took %v", w.now-began)
				}
			})
			w.runFor(200 * time.Millisecond)
		}
		w.runFor(writeTimeout)
	})
}

func TestAClientBeginsFewCarriedWritesWhileTheyRunOutOfTime(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		c, senders := w.newClient(), map[uint64]bool{}
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			var reply protocol.ParcelReply
			for i, item := range itemsOf(x.method, x.request) {
				senders[item.Request.Sender] = true
				refusal := protocol.GatherReply{Fault: protocol.Fault{Code: protocol.Overloaded}}
				reply.Answers = append(reply.Answers, protocol.ParcelAnswer{Item: uint32(i), Reply: refusal})
			}
			if x.arrived = w.now; len(reply.Answers) > 0 {
				x.answer(&reply)
			}
			return len(reply.Answers) > 0
		}
		flood := func(writes int, then func(error)) {
			for range writes {
				c.twin().write(w.spread(), then)
				w.runFor(100 * time.Millisecond)
			}
		}
		flood(100, func(error) {})
		clear(senders)
		if flood(20, func(error) {}); len(senders) > 8 {
			w.failf("%d writes are still calling", len(senders))
		}
		w.weather.intercept = nil
		flood(50, func(error) {})
		flood(20, w.complain)
		w.runFor(writeTimeout)
	})
}

// A courier may well be that busy, and nearly every write needs one of the ranges that it leads.
func TestNoDoorRefusesACarriedWave(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		full := flow.Load{Congested: true, RetryAfter: flow.MaxPause}
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			refused := x.method == protocol.MethodWrite && full.For(x.age) > 0
			if refused {
				x.later(func() { x.busy(full.RetryAfter) })
			}
			return refused
		}
		w.complain(w.write(w.newClient(), w.spread()))
	})
}

func TestACarriedWaveWaitsForAnElection(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		electedAt := w.now + 2200*time.Millisecond
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			leaderless := x.method == protocol.MethodWrite && w.now < electedAt
			if w.forbidSenders(x); leaderless {
				x.answer(&protocol.WriteReply{Results: []protocol.WriteResult{{Fault: protocol.Fault{Code: protocol.NotLeader}}}})
			}
			return leaderless
		}
		w.complain(w.write(w.newClient(), w.spread()))
	})
}

func TestACarriedWaveThatReachesNoSeatFailsNoWrite(t *testing.T) {
	bothPaths.carried(t, 1, func(w *world) {
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			return x.method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](x.request).Nodes == 0
		}
		w.complain(w.write(w.newClient(), w.spread()))
	})
}

func TestANewGathererHasTimeToConnect(t *testing.T) {
	bothPaths.tell(t, calm, func(w *world) {
		w.holdDice(true)
		w.scattered, w.couriers, w.wavePace = 1, 1, protocol.MaxWavePace
		connectedAt := w.now + 2*time.Second
		w.weather.intercept = func(to *machine, x *exchange) bool {
			dialling := x.method == protocol.MethodWrite && w.now < connectedAt
			if w.forbidSenders(x); dialling {
				w.after(connectedAt-w.now, func() { w.call(to.self.Addr, x) })
			}
			return dialling
		}
		c := w.newClient()
		c.timeout = 2 * writeTimeout
		w.complain(w.write(c, w.spread()))
	})
}

// Nearly every write of a large cluster has a point in a new range, and a new gatherer's ranges are all such.
func TestASplitSendsNoOfferRoundAgain(t *testing.T) {
	byRelay.tell(t, rememberAll, func(w *world) {
		w.beginCarrying(1)
		offers := 0
		w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if w.forbidSenders(x); isTrip(x) && carriesPoints(x.method, x.request) {
				offers++
			}
			return false
		}
		if w.complain(w.write(w.newClient(), w.spread())); offers != 1 {
			w.failf("a write of known meters was offered %d times", offers)
		}
	})
}
