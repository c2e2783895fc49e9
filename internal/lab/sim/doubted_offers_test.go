package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/gather"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var senderBugs = []plantedBug{
	{
		name: "refuse a write whose offer was in doubt", file: "caller/gather/offer.go", old: "return o.doubts != nil ||",
		new: "return !BUG && o.doubts != nil ||", story: "TestAWriteWhoseOfferIsInDoubtIsNeverRefused",
	},
	{
		name: "refuse a write whose direct adds were never sent", file: "caller/write/rounds.go", old: "|| r.doubt != 0 ||",
		new: "|| !BUG && r.doubt != 0 ||", story: "TestAPointInDoubtThatIsRefiledIsNeverRefused",
	},
	{
		name: "forget the doubt of a point that is refiled", file: "caller/settle/place.go", old: "doubt: check.Doubt,",
		new: "doubt: map[bool]whereabouts.Stamp{false: check.Doubt}[BUG],", story: "TestAPointInDoubtThatIsRefiledUndoesNoCorrection",
	},
	{
		name: "only add a write's points that were never in doubt", file: "caller/write/doubt.go", old: "r.doubt, r.parts = parts[0].Doubt,",
		new: "if BUG {\nparts[0].Doubt = max(parts[0].Doubt, r.doubt)\n}\nr.doubt, r.parts = parts[0].Doubt,", story: "TestADoubtInOneSpanStopsNoCorrectionInAnother",
	},
	{
		name: "pass the lead on before adds commit", file: "node/replica/succession.go", old: "never; planned {",
		new: "never; !BUG && planned {", story: "TestAHandOverWaitsForAddsThatAreAboutToCommit",
	},
	{
		name: "doubt what a leader has left out", file: "caller/gather/landing.go", old: "position); !leftOut {",
		new: "position); BUG || !leftOut {", story: "TestAHandOverLeavesNoCorrectionInDoubt",
	},
	{
		name: "take each share in doubt to its ranges", file: "caller/gather/offer.go", old: "own.failed++; !sh.HasCourier() ||",
		new: "own.failed++; BUG || !sh.HasCourier() ||", story: "TestAGatherersSuccessorTakesItsOffersInDoubt",
	},
	{
		name: "take permits from a relay that is behind", file: "caller/gather/offer.go", old: "&& !reply.Strained {",
		new: "&& (BUG || !reply.Strained) {", story: "TestAWriteOffersNothingWhileOneOfItsGatherersIsBehind",
	},
	{
		name: "offer some shares while another is refused", file: "caller/gather/offer.go", old: "o.Begun || o.mayBegin()",
		new: "o.Begun || BUG || o.mayBegin()", story: "TestAWriteOffersNothingWhileOneOfItsGatherersIsBehind",
	},
	{
		name: "stay with a gatherer that is cut off from a range", file: "caller/gather/offer.go", old: "o.sender.standings.shun(o.Now, addr, shunTime)",
		new: "if !BUG {\no.sender.standings.shun(o.Now, addr, shunTime)\n}", story: "TestAGathererThatIsCutOffLeavesOnlyOneCorrectionUnknown",
	},
	{
		name: "call a courier that has failed", file: "caller/gather/consign.go", old: "} else if !s.router.AvoidsGatherer(",
		new: "} else if BUG || !s.router.AvoidsGatherer(", story: "TestCouriersThatHaveFallenSilentDelayNoLaterWrite",
	},
	{
		name: "begin every relayed write in an overload", file: "caller/gather/offer.go", old: "o.Passage.Failed = o.Passage",
		new: "o.Passage.Failed = !BUG && o.Passage", story: "TestAClientBeginsFewCarriedWritesWhileTheyRunOutOfTime",
	},
}

// withholdAnswer begins a write whose first offer arrives, and returns once that is answered. The client hears nothing until resume, which breaks the call and returns the write's outcome.
func (w *world) withholdAnswer(c *client, write func(then func(error))) (resume func() error) {
	var offer *exchange
	var outcome error
	answered, ended := false, false
	c.timeout, c.carry = time.Minute, func(addr string, x *exchange) {
		offer, c.carry, c.within = x, nil, func(func()) {}
		x.deliver = func([]byte, flow.Report) { answered = true }
		w.call(addr, x)
	}
	write(func(err error) { outcome, ended = err, true })
	w.until("the offer is answered", func() bool { return answered })
	return func() error {
		c.within = nil
		offer.broken(route.Broken)
		w.until("the write ends", func() bool { return ended })
		return outcome
	}
}

// Its gatherer's piece is on its way, and the write can reach nobody else.
func TestAWriteWhoseOfferIsInDoubtIsNeverRefused(t *testing.T) {
	byRelay.gatheredAndCarried(t, func(w *world) {
		var offer, piece *exchange
		c := w.newClient()
		c.carry = func(addr string, x *exchange) {
			offer, c.carry, c.detains = x, nil, func(*route.Call) bool { return true }
			w.call(addr, x)
		}
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if x.method == protocol.MethodWrite && piece == nil {
				piece = x
				offer.broken(route.Broken)
			}
			return x.method == protocol.MethodWrite
		}
		if err := w.write(c, w.spread()); !errors.Is(err, route.ErrUnknown) {
			w.failf("the write ends with %v", err)
		}
		w.weather.intercept = nil
		w.deliverLate(piece)
		w.runFor(time.Second)
		w.readOften()
	})
}

// Its points wait behind those of an earlier write until their time is up.
func TestAWriteThatARelayHasWithdrawnIsNeverSaved(t *testing.T) {
	byRelay.carried(t, 1, func(w *world) {
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			return x.method == protocol.MethodWrite && listsMeter(x, "77")
		}
		c, offers := w.newClient(), 0
		c.timeout, c.detains = 5*time.Second, func(call *route.Call) bool {
			if carriesPoints(call.Method, call.Request) {
				offers++
			}
			return offers > 1
		}
		if err := w.write(c, w.readingOf("1", "77")); !errors.Is(err, route.ErrRefused) {
			w.failf("the write ends with %v", err)
		}
		w.weather.intercept = nil
		w.runFor(15 * time.Second)
		w.readOften()
	})
}

// tellRefiled has a gatherer save a reading with no feeder, unknown to its sender. It is then corrected under a feeder, and so leaves the empty one.
func tellRefiled(t *testing.T, story func(w *world, j *joiners, resume func() error)) {
	t.Helper()
	byRelay.tell(t, calm, func(w *world) {
		w.beginGathering()
		j := w.newJoiners(declared.IDsUndeclared)
		w.splitAt(pointsRange, keys.EmptyFeeder.End)
		for at := range 3 {
			j.mustWrite(j.point("", 0, at))
		}
		c := w.newClient()
		resume := w.withholdAnswer(c, func(then func(error)) { j.write(c, []point{j.point("", 0, 3)}, then) })
		w.complain(j.tryRead(allJoined()))
		j.mustWrite(j.point("20", 0, 3))
		w.complain(j.tryRead(allJoined()))
		j.clients = append(j.clients, c)
		story(w, j, resume)
	})
}

func TestAPointInDoubtThatIsRefiledUndoesNoCorrection(t *testing.T) {
	tellRefiled(t, func(w *world, j *joiners, resume func() error) {
		corrected := slices.Clone(j.clients[0].answer)
		outcome := resume()
		if w.complain(j.tryRead(allJoined())); !slices.Equal(j.clients[0].answer, corrected) || !errors.Is(outcome, route.ErrUnknown) {
			w.failf("the write ends with %v, and has made %v of %v", outcome, j.clients[0].answer, corrected)
		}
	})
}

func TestAPointInDoubtThatIsRefiledIsNeverRefused(t *testing.T) {
	tellRefiled(t, func(w *world, j *joiners, resume func() error) {
		c := j.clients[len(j.clients)-1]
		c.timeout, c.detains = writeTimeout, func(call *route.Call) bool {
			return call.Method == protocol.MethodWrite && slices.ContainsFunc(routetest.Decode[protocol.WriteRequest](call.Request).Pieces, func(p protocol.WritePiece) bool {
				return !p.Adds.IsZero() && p.Range != pointsRange
			})
		}
		if outcome := resume(); !errors.Is(outcome, route.ErrUnknown) {
			w.failf("the write ends with %v", outcome)
		}
	})
}

// cutPlansAt gives the plans a second span.
func (w *world) cutPlansAt(at keys.Key) {
	w.editPlan = func(plan *protocol.GatherPlan) {
		plan.Spans = []protocol.GatherSpan{plan.Spans[0], {Start: at, Gatherers: plan.Spans[0].Gatherers}}
	}
}

func TestADoubtInOneSpanStopsNoCorrectionInAnother(t *testing.T) {
	byRelay.tell(t, calm, func(w *world) {
		w.cutPlansAt(keys.Feeders("3", "3").Start)
		w.beginGathering()
		fresh, corrected := w.readingOf("1", "77"), w.readingOf("4", "78")
		w.complain(w.write(w.newClient(), corrected))
		c := w.newClient()
		c.carry = func(addr string, x *exchange) {
			if x.method != protocol.MethodWrite && itemsOf(x.method, x.request)[0].Request.Span.Contains(fresh[0].key()) {
				x.deliver = func([]byte, flow.Report) { x.broken(route.Broken) }
			}
			w.call(addr, x)
		}
		w.complain(w.write(c, slices.Concat(fresh, corrected)))
		w.readOften()
	})
}

// The first reading is in doubt, and the second is not. Both come under a feeder meanwhile, and only the second with another value.
func TestACorrectionThatIsRefiledBesideAPointInDoubtIsSaved(t *testing.T) {
	t.Parallel()
	refile := func(corrects bool) error {
		return symptomOf(t, calm, func(w *world) error {
			j := w.newJoiners(declared.IDsUndeclared)
			doubted, other := j.point("", 0, 1), j.point("", 1, 1)
			w.cutPlansAt(keys.Meter("", other.Meter).Start)
			w.beginGathering()
			j.mustWrite(j.point("", 0, 0), j.point("", 1, 0))
			c, offers := w.newClient(), map[bool]*exchange{}
			c.timeout, c.carry = time.Minute, func(addr string, x *exchange) {
				x.addr, offers[itemsOf(x.method, x.request)[0].Request.Span.Contains(doubted.key())] = addr, x
			}
			var outcome error
			ended := false
			j.write(c, []point{doubted, other}, func(err error) { outcome, ended = err, true })
			w.until("both are offered", func() bool { return len(offers) == 2 })
			c.carry, c.within, w.scattered = nil, func(func()) {}, 0
			first := j.book.values - 2
			j.mustWriteBatch(func(points *batch.Builder) {
				points.Add([]byte(j.point("20", 0, 1).Key()), doubted.time, first)
				points.Add([]byte(j.point("20", 1, 1).Key()), other.time, map[bool]float64{false: first + 1, true: -1}[corrects])
			})
			c.within = nil
			offers[true].broken(route.Broken)
			w.call(offers[false].addr, offers[false])
			if w.until("the write ends", func() bool { return ended }); !leftInDoubt(outcome) {
				w.complain(outcome)
			}
			return outcome
		})
	}
	must(t, refile(false))
	must(t, refile(true))
}

func TestAHandOverLeavesNoCorrectionInDoubt(t *testing.T) { handOver(t, 400*time.Millisecond, true) }

func TestAHandOverWaitsForAddsThatAreAboutToCommit(t *testing.T) {
	handOver(t, 100*time.Millisecond, false)
}

// The entry with the write's new readings is on only two disks when the lead is to be passed on.
func handOver(t *testing.T, stall time.Duration, leavesDoubt bool) {
	byRelay.gatheredAndCarried(t, func(w *world) {
		old := w.spread()
		w.complain(w.write(w.newClient(), old))
		w.runFor(3 * time.Second) // for any earlier hand-over to be forgotten
		r, unknown := w.settled(pointsRange), false
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if !isGathered(x) {
				return false
			}
			deliver := x.deliver
			w.weather.intercept, x.deliver = nil, func(frame []byte, report flow.Report) {
				unknown = !concludes(routetest.Decode[protocol.WriteReply](frame))
				deliver(frame, report)
			}
			for _, m := range append(r.witnesses, r.keepers[1]) {
				m.stalledUntil = w.now + stall
			}
			w.after(30*time.Millisecond, func() {
				r.order(func(led *replica.LedRange) bool { return led.Transfer(r.seatOf(r.keepers[0])) })
			})
			return false
		}
		if w.complain(w.write(w.newClient(), append(w.spread()[1:], old[0]))); leavesDoubt && !unknown {
			w.failf("the story is stuck before a leader leaves a piece unknown")
		} else if unknown && !leavesDoubt {
			w.failf("a hand-over has left a piece unknown")
		}
		w.until("the lead is passed on", func() bool { return w.settled(pointsRange).leader != r.leader })
		w.readOften()
	})
}

// No machine fails, so each write is owed its outcome, though it has a correction beside its new readings.
func TestScatteredCorrectionsEndKnownWhileRangesSplitMoveAndChangeLeaders(t *testing.T) {
	byRelay.gatheredAndCarried(t, func(w *world) {
		until, busy := w.now+4*time.Second, 0
		for writer := range 4 {
			c, last := w.newClient(), []point(nil)
			var write func(error)
			write = func(err error) {
				if w.complain(err); w.now > until {
					busy--
					return
				}
				fresh := w.spread()
				for i := range fresh {
					fresh[i].Channel = fmt.Sprint("of ", writer)
				}
				points := slices.Concat(fresh, last)
				last = fresh[:1]
				w.after(w.upTo(100*time.Millisecond), func() { c.write(points, write) })
			}
			busy++
			write(nil)
		}
		for w.now < until {
			stirRanges(w)
			w.runFor(50 * time.Millisecond)
		}
		if w.until("all have ended", func() bool { return busy == 0 }); w.counts["forced split"] == 0 {
			w.failf("the story is stuck before a range splits")
		}
		w.complain(w.read())
	})
}

// Until it says so, each of its answers stands for the next permit.
func TestAWriteOffersNothingWhileOneOfItsGatherersIsBehind(t *testing.T) {
	byRelay.tell(t, calm, func(w *world) {
		w.cutPlansAt(keys.Feeders("3", "3").Start)
		w.beginGathering()
		c, asked, strained, behind := w.newClient(), false, false, false
		points := func() []point { return slices.Concat(w.readingOf("1", "77"), w.readingOf("4", "78")) }
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			asks := x.method == protocol.MethodWave
			if asked = asked || asks; behind && carriesPoints(x.method, x.request) {
				w.failf("a part of a refused write was offered")
			}
			if deliver := x.deliver; x.method == protocol.MethodGather && strained {
				x.deliver = func(frame []byte, report flow.Report) {
					reply := routetest.Decode[protocol.GatherReply](frame)
					reply.Strained = true
					deliver(routetest.Encode(reply), report)
				}
			}
			refused := asks && behind && itemsOf(x.method, x.request)[0].Request.Span.Start != keys.Everything.Start
			if refused {
				x.arrived = w.now
				x.answer(gather.Refuse(protocol.Overloaded, gather.Behind))
			}
			return refused
		}
		var first error
		c.write(points(), func(err error) {
			first, asked, strained = err, false, true
			w.after(0, func() {
				c.write(points(), func(err error) {
					if w.complain(errors.Join(first, err)); asked {
						w.failf("a write has asked for a permit just after an answer")
					}
					behind = true
					w.after(0, func() { c.write(points(), func(err error) { first = err }) })
				})
			})
		})
		if w.runFor(2 * writeTimeout); !errors.Is(first, route.ErrRefused) {
			w.failf("the write ends with %v", first)
		}
	})
}

func TestAGathererThatIsCutOffLeavesOnlyOneCorrectionUnknown(t *testing.T) {
	byRelay.gatheredAndCarried(t, func(w *world) {
		var gatherer *machine
		c, points := w.newClient(), w.spread()
		c.timeout = time.Minute
		w.complain(w.write(c, points))
		struck := false
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if x.method == protocol.MethodGather || isTripOfPoints(x) {
				gatherer = cmp.Or(gatherer, to)
				struck = to == gatherer
			}
			return struck && x.method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](x.request).Nodes == 0
		}
		if err := w.write(c, points); !errors.Is(err, route.ErrUnknown) {
			w.failf("the story is stuck before a correction is in doubt: %v", err)
		}
		w.complain(w.write(c, points))
		w.readOften()
	})
}

// One was saved, and the other never arrived.
func TestAGatherersSuccessorTakesItsOffersInDoubt(t *testing.T) {
	byRelay.carried(t, 1, func(w *world) {
		var trips []*exchange
		answered, ended := false, 0
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if !isTripOfPoints(x) {
				return false
			}
			trips, x.deliver = append(trips, x), func([]byte, flow.Report) { answered = true }
			return len(trips) > 1
		}
		write := func() { w.newClient().write(w.spread(), func(err error) { w.complain(err); ended++ }) }
		write()
		w.until("the first is saved", func() bool { return answered })
		write()
		w.until("the second is lost", func() bool { return len(trips) > 1 })
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if w.forbidSenders(x); isTripOfPoints(x) && to.self.Addr == trips[0].addr {
				w.failf("an offer has gone to the gatherer that failed")
			}
			return false
		}
		for _, x := range trips {
			x.broken(route.Broken)
		}
		w.until("both end", func() bool { return ended == 2 })
		w.readOften()
	})
}

// Its call of that number is held up until every range is at the new version, and other writes have been relayed.
func TestAWriteWithTicketsOutlastsTheEndOfTheUpgrade(t *testing.T) {
	for _, held := range []int{1, 2} {
		for _, answered := range []bool{true, false} {
			t.Run(fmt.Sprint("call ", held, ", answered: ", answered), func(t *testing.T) {
				byTickets.tell(t, calm, func(w *world) {
					w.rollForward(w.machines)
					w.beginGathering()
					var call *exchange
					c, calls := w.newClient(), 0
					c.timeout, c.carry = time.Minute, func(addr string, x *exchange) {
						if calls++; calls != held {
							w.call(addr, x)
							return
						}
						if call, c.within = x, func(func()) {}; !answered {
							x.deliver = func([]byte, flow.Report) { x.broken(route.Broken) }
						}
					}
					c.write(append(w.spread(), w.readingOf("1", "77")...), w.complain)
					w.until("the call is held", func() bool { return call != nil })
					w.finishUpgrade()
					w.requireRelayed(w.newClient())
					c.within = nil
					w.call(call.addr, call)
					w.until("the write ends", func() bool { return !c.busy })
					w.requireRelayed(c)
					w.readOften()
				})
			})
		}
	}
}

func (w *world) requireRelayed(c *client) {
	w.weather.intercept = func(_ *machine, x *exchange) bool {
		if slices.ContainsFunc(itemsOf(x.method, x.request), func(item protocol.ParcelItem) bool { return item.Request.Era.IsZero() }) {
			w.failf("a write that began after the upgrade uses tickets")
		}
		return false
	}
	saved := w.counts["offers saved"]
	w.until("the range has opened to adds", func() bool {
		w.complain(w.write(c, w.spread()))
		return w.counts["offers saved"] > saved
	})
	w.weather.intercept = nil
}
