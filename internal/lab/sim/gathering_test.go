package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func gathered(run func(uint64, io.Writer) (Counts, error), count uint64) *seedSet {
	return &seedSet{func(seed uint64, trace io.Writer) (Counts, error) { return run(GatheringSeeds+seed, trace) }, count}
}

var gatheringSeeds = map[string]*seedSet{"": gathered(Run, 40), " --erase": gathered(RunErasing, 24), " --join": gathered(RunJoining, 16)}

func ticketed(run func(uint64, io.Writer) (Counts, error), count uint64) *seedSet {
	return gathered(func(seed uint64, trace io.Writer) (Counts, error) { return run(TicketSeeds+seed, trace) }, count)
}

var ticketSeeds = map[string]*seedSet{"": ticketed(Run, 40), " --erase": ticketed(RunErasing, 24), " --join": ticketed(RunJoining, 16)}

func TestGatheringSeeds(t *testing.T) { runGatheringSeeds(t, gatheringSeeds, GatheringSeeds) }

func TestTicketSeeds(t *testing.T) { runGatheringSeeds(t, ticketSeeds, GatheringSeeds+TicketSeeds) }

func runGatheringSeeds(t *testing.T, all map[string]*seedSet, bits uint64) {
	for flag, seeds := range all {
		t.Run("--gather"+flag, func(t *testing.T) {
			t.Parallel()
			total := Counts{}
			for seed := uint64(1); seed <= seeds.count; seed++ {
				counts, err := seeds.run(seed, nil)
				if total.add(counts); err != nil {
					t.Errorf("%v\nreplay: %s%s", err, ReplayCommand(bits+seed, false), flag)
				}
			}
			if saved := total["offers saved"]; saved < 10*int(seeds.count) {
				t.Errorf("gatherers saved only %d offers", saved)
			}
			requireAdds(t, total, bits)
		})
	}
}

var gatheringBugs = []plantedBug{
	{
		name: "have a wave name what it has seen since its tickets", file: "caller/gather/tickets/wave.go", old: "w.oldest.vouched\n",
		new: "w.oldest.vouched\nif BUG {\nknown = next.Seen\n}\n", story: "TestAnAbandonedOfferUndoesNoCorrectionInALaterWave",
	},
	{
		name: "have a wave go by the ticket of its first offer", file: "caller/gather/tickets/gatherer.go", old: "of.date < w.oldest.date",
		new: "!BUG && of.date < w.oldest.date", story: "TestAnAbandonedOfferUndoesNoCorrectionAmongNewerOffers",
	},
	{
		name: "let the last offer of a wave to arrive win", file: "caller/gather/tickets/cargo.go", old: "return cmp.Compare(a.ticket.Number, b.ticket.Number)",
		new: "if BUG {\nreturn 0\n}\nreturn cmp.Compare(a.ticket.Number, b.ticket.Number)", story: "TestAnAbandonedOfferUndoesNoCorrectionInItsOwnWave",
	},
	{
		name: "let a spare ticket give way in a wave", file: "caller/gather/tickets/cargo.go", old: "own.Reset(); m.early",
		new: "own.Reset(); !BUG && m.early", story: "TestAnAbandonedOfferUndoesNoCorrectionWithASpareTicket",
	},
	{
		name: "save again what a wave has saved", file: "caller/gather/tickets/recall.go", old: "if status == receipts.Recalled {",
		new: "if BUG || status == receipts.Recalled {", story: "TestAWriteThatHearsNothingOfItsWaveTakesEffectOnce",
	},
	{
		name: "take a recalled ticket for a saved one", file: "node/replica/gathered.go", old: "return result\n",
		new: "for i := 0; BUG && i < len(result.Receipts); i++ {\nresult.Receipts[i].Saved |= result.Receipts[i].Recalled\n}\nreturn result\n", story: "TestAnOfferThatMissesItsWaveIsSavedByItsSender",
	},
	{
		name: "save a wave whose ticket has been recalled", file: "node/replica/rangestate/apply.go", old: "w.Tickets != nil && !s.isOpen(w.Tickets)",
		new: "!BUG && w.Tickets != nil && !s.isOpen(w.Tickets)", story: "TestAWaveSavesNothingOnceItsTicketIsRecalled",
	},
	{
		name: "answer no member of a wave before all", file: "caller/gather/tickets/wave.go", old: "if w.news &&",
		new: "if !BUG && w.news &&", story: "TestAStuckMemberOfAWaveHoldsUpNoOther",
	},
	{
		name: "register a piece that was asked before its write's last yields", file: "caller/write/register.go", old: "if g.tookTurns &&",
		new: "if !BUG && g.tookTurns &&", story: "TestAWriteOfOneMeterUnderTwoFeedersTakesNoTurnFromItself",
	},
	{
		name: "give back the points of a slow leader", file: "caller/gather/tickets/wave.go", old: "p.ReferredAt != 0 &&",
		new: "!BUG && p.ReferredAt != 0 &&", story: "TestAWaveOfALargeClusterWaitsForASlowLeader",
	},
	{
		name: "keep a wave waiting for a silent leader", file: "caller/gather/tickets/wave.go", old: "return answers &&",
		new: "return (BUG || answers) &&", story: "TestAGathererThatReachesNoLeaderFailsNoWrite",
	},
	{
		name: "hurry a first call in a large cluster", file: "caller/route/silence.go", old: "if e.Router.AliveAt(call) == 0 {",
		new: "if !BUG && e.Router.AliveAt(call) == 0 {", story: "TestAFirstCallInALargeClusterMayBeSlow",
	},
	{
		name: "give spare tickets while behind", file: "caller/gather/tickets/gatherer.go", old: "hasRoom := at.behind == 0",
		new: "hasRoom := (BUG || at.behind == 0)", story: "TestAGathererThatIsBehindGivesNoSpareTicket",
	},
	{
		name: "keep the beat for slow ranges", file: "caller/gather/tickets/pacing.go", old: "for 2*period <=",
		new: "for !BUG && 2*period <=", story: "TestWavesThinOutWhileTheirRangesAreSlow",
	},
	{
		name: "vouch for a gathered meter whose other feeders have not yielded", file: "caller/write/turns.go", old: "r.Registrar.Bar(r.IndexesOf(pair))",
		new: "if !BUG {\nr.Registrar.Bar(r.IndexesOf(pair))\n}", seeds: ticketSeeds[" --join"],
	},
}

// fillCores has waves wait for the beat, and returns just after one.
func (w *world) fillCores() {
	w.setIdle(0)
	for range 3 {
		w.complain(w.write(w.newClient(), w.spread()))
	}
}

func (w *world) setIdle(share float64) {
	w.idle = share
	for _, m := range w.machines {
		if m.gatherer != nil {
			m.gatherer.SetRoom(share)
		}
	}
}

func (w *world) beginGathering() {
	w.holdDice(true)
	w.scattered = 1
	w.setIdle(1)
	w.until("a gathered write", func() bool { return w.write(w.newClient(), w.spread()) == nil && w.counts["offers saved"] > 1 })
}

func slowWaves(_ *machine, x *exchange) bool {
	if x.method == protocol.MethodWave || x.method == protocol.MethodGather {
		request := routetest.Decode[protocol.GatherRequest](x.request)
		request.Pace = protocol.MaxWavePace
		x.request = routetest.Encode(request)
	}
	return false
}

// abandonOffer has a write given up while its offer is on the way.
func (w *world) abandonOffer(points []point) (held *exchange) {
	c := w.newClient()
	c.giveUpAt(1, func(x *exchange) { held = x }, w.call)
	if err := w.write(c, points); !errors.Is(err, route.ErrUnknown) || held.method != protocol.MethodGather {
		w.failf("the story is stuck before an offer is abandoned: %v", err)
	}
	return held
}

func TestAnAbandonedOfferUndoesNoCorrectionInItsOwnWave(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		points, corrector := w.spread(), w.newClient()
		held := w.abandonOffer(points)
		corrector.carry = func(addr string, x *exchange) {
			w.call(addr, x)
			w.after(5*time.Millisecond, func() { w.deliverLate(held) })
		}
		w.complain(w.write(corrector, points))
		w.readOften()
	})
}

// The correction's ticket is older than that of the write which it follows.
func TestAnAbandonedOfferUndoesNoCorrectionWithASpareTicket(t *testing.T) {
	byTickets.gathered(t, func(w *world) {
		points, corrector, abandoner := w.spread(), w.newClient(), w.newClient()
		var held *exchange
		abandoner.carry = func(_ string, x *exchange) {
			held = x
			w.after(0, func() { abandoner.op.Close(write.ErrTimeout); abandoner.poll() })
		}
		corrected := func(error) {
			corrector.carry = func(addr string, x *exchange) {
				if corrector.carry = nil; !routetest.Decode[protocol.GatherRequest](x.request).Early {
					w.failf("the story is stuck before a spare ticket is used")
				}
				w.call(addr, x)
				w.after(5*time.Millisecond, func() { w.deliverLate(held) })
			}
			corrector.write(points, w.complain)
		}
		corrector.write(w.spread(), func(error) { w.after(0, func() { abandoner.write(points, corrected) }) })
		w.runFor(2 * time.Second)
		w.readOften()
	})
}

func TestAnAbandonedOfferUndoesNoCorrectionInALaterWave(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		points := w.spread()
		held := w.abandonOffer(points)
		w.runFor(protocol.MaxWavePace)
		w.complain(w.write(w.newClient(), points))
		w.deliverLate(held)
		w.readOften()
	})
}

func TestAnAbandonedOfferUndoesNoCorrectionAmongNewerOffers(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		w.weather.intercept = nil
		points, corrector, other := w.spread(), w.newClient(), w.newClient()
		held := w.abandonOffer(points)
		w.complain(w.write(corrector, points))
		w.weather.intercept = slowWaves
		w.fillCores()
		other.carry = func(addr string, x *exchange) {
			other.carry = nil
			w.call(addr, x)
			w.after(5*time.Millisecond, func() { w.deliverLate(held) })
		}
		w.complain(w.write(other, w.spread()))
		w.readOften()
	})
}

// Senders that another gatherer has refused never use their tickets.
func TestAWaveWaitsForNoTicket(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		w.weather.intercept = nil
		c := w.newClient()
		w.complain(w.write(c, w.spread()))
		w.abandonOffer(w.spread())
		began := w.now
		c.write(w.spread(), func(err error) {
			if w.complain(err); w.now-began > flow.Late*3/4 {
				w.failf("the write took %v", w.now-began)
			}
		})
		w.until("the write ends", func() bool { return !c.busy })
	})
}

// The relay cannot tell such a write whether its points came before a correction or a delete of theirs, and it then ends as unknown.
func TestAWriteThatHearsNothingOfItsWaveTakesEffectOnce(t *testing.T) {
	for name, between := range map[string]func(*world, []point){
		"nothing":      func(*world, []point) {},
		"other points": func(w *world, _ []point) { w.complain(w.write(w.newClient(), w.spread())) },
		"a correction": func(w *world, points []point) { w.complain(w.write(w.newClient(), points)) },
		"a delete":     func(w *world, _ []point) { w.hireAdmin(); w.deleteAll() },
		"a correction and a new leader": func(w *world, points []point) {
			w.complain(w.write(w.newClient(), points))
			w.settled(pointsRange).leader.stop(true)
		},
		"a correction and many waves": func(w *world, points []point) {
			for range 20 {
				w.complain(w.write(w.newClient(), points))
			}
		},
		"a correction and a crowd": func(w *world, points []point) {
			w.scattered = 0
			for range w.shape.tuning.RetryWriters + 1 {
				w.complain(w.write(w.newClient(), points))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			bothPaths.gathered(t, func(w *world) {
				var offer *exchange
				points, c, answered := w.spread(), w.newClient(), false
				c.timeout, c.carry = time.Minute, func(addr string, x *exchange) {
					offer, c.carry, c.detains = x, nil, func(*route.Call) bool { return true }
					x.deliver = func([]byte, flow.Report) { answered = true }
					w.call(addr, x)
				}
				var outcome error
				c.write(points, func(err error) { outcome = err })
				w.until("the wave is saved", func() bool { return answered })
				w.readOften()
				between(w, points)
				c.detains = nil
				offer.broken(route.Broken)
				w.until("the write ends", func() bool { return !c.busy })
				w.readOften()
				if w.usesTickets() || name == "nothing" || name == "other points" {
					w.complain(outcome)
				} else if !errors.Is(outcome, route.ErrUnknown) {
					w.failf("the write ends with %v", outcome)
				}
			})
		})
	}
}

// The wave saves another's points in the same range, and a new leader knows nothing of what came after.
func TestAnOfferThatMissesItsWaveIsSavedByItsSender(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		var lost *exchange
		c := w.newClient()
		c.timeout, c.carry = time.Minute, func(_ string, x *exchange) { lost, c.carry, c.detains = x, nil, func(*route.Call) bool { return true } }
		c.write(w.spread(), w.complain)
		w.until("the offer is lost", func() bool { return lost != nil })
		for range 2 {
			w.complain(w.write(w.newClient(), w.spread()))
		}
		w.settled(pointsRange).leader.stop(true)
		c.detains = nil
		lost.broken(route.Broken)
		w.until("the write ends", func() bool { return !c.busy })
		w.readOften()
	})
}

func TestAWaveSavesNothingOnceItsTicketIsRecalled(t *testing.T) {
	byTickets.gathered(t, func(w *world) {
		var offer *exchange
		var pieces []*exchange
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if x.method != protocol.MethodWrite {
				return false
			}
			piece := routetest.Decode[protocol.WriteRequest](x.request).Pieces[0]
			ofWave := piece.Tickets != nil && piece.Kind == whereabouts.Points
			if ofWave {
				pieces = append(pieces, x)
				offer.broken(route.Broken)
			}
			return ofWave
		}
		c := w.newClient()
		c.carry = func(addr string, x *exchange) { offer = cmp.Or(offer, x); w.call(addr, x) }
		c.detains = func(call *route.Call) bool {
			return call.Method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Tickets == nil
		}
		if err := w.write(c, w.spread()); !errors.Is(err, route.ErrRefused) || len(pieces) == 0 {
			w.failf("the story is stuck before the write is refused: %v", err)
		}
		w.weather.intercept = nil
		w.deliverLate(pieces[0])
		w.runFor(time.Second)
		w.readOften()
	})
}

func TestAGathererThatFailsIsPassedOver(t *testing.T) {
	for name, strike := range map[string]func(*machine){"killed": func(m *machine) { m.stop(true) }, "paused": func(m *machine) { m.paused = true }} {
		for _, method := range []protocol.Method{protocol.MethodWave, protocol.MethodGather} {
			t.Run(fmt.Sprint(name, " at call ", method), func(t *testing.T) {
				bothPaths.gathered(t, func(w *world) {
					w.weather.intercept = func(to *machine, x *exchange) bool {
						if x.method == method {
							w.weather.intercept = nil
							w.after(0, func() { strike(to) })
						}
						return false
					}
					if w.complain(w.write(w.newClient(), w.spread())); w.weather.intercept != nil {
						w.failf("the story is stuck before a gatherer is struck")
					}
					w.complain(w.read())
				})
			})
		}
	}
}

// One member's new meter waits for the directory, in the very piece that has the other's points.
func TestAStuckMemberOfAWaveHoldsUpNoOther(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		directory := w.newestRoutes()[slices.IndexFunc(w.newestRoutes(), func(r cluster.Route) bool { return r.Span.Overlaps(keys.Directory("77")) })].ID
		w.weather.intercept = func(to *machine, x *exchange) bool {
			return slowWaves(to, x) || x.method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](x.request).Pieces[0].Range == directory
		}
		var stuck error
		waiting, began := w.newClient(), w.now
		waiting.write(w.readingOf("1", "77"), func(err error) { stuck = err })
		if w.complain(w.write(w.newClient(), w.spread())); w.now-began > 2*protocol.MaxWavePace {
			w.failf("the write of known meters took %v", w.now-began)
		}
		if w.until("the other ends", func() bool { return !waiting.busy }); stuck == nil {
			w.failf("a meter's first write needed no directory")
		}
		w.complain(w.read())
	})
}

func TestWritesThatMeetAtAGathererShareAPiece(t *testing.T) {
	bothPaths.atTheBeat(t, func(w *world) {
		const writes = 20
		pieces, saved := 0, 0
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if x.method == protocol.MethodWrite {
				pieces += len(routetest.Decode[protocol.WriteRequest](x.request).Pieces)
			}
			return slowWaves(to, x)
		}
		for i := range time.Duration(writes) {
			w.after(i*10*time.Millisecond, func() {
				w.newClient().write(w.spread(), func(err error) { w.complain(err); saved++ })
			})
		}
		if w.until("all are saved", func() bool { return saved == writes }); pieces > 2 {
			w.failf("%d writes to one range took %d pieces", writes, pieces)
		}
		w.complain(w.read())
	})
}

// Its calls to the silent leaders soon stand in line, as they would for busy ones.
func TestAGathererThatReachesNoLeaderFailsNoWrite(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		// Only a wave's calls have more time than a write.
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			return x.method == protocol.MethodWrite && x.deadline-w.now > writeTimeout
		}
		for range 40 {
			w.newClient().write(w.spread(), w.complain)
			w.runFor(100 * time.Millisecond)
		}
		w.runFor(2 * writeTimeout)
	})
}

// Its members could only queue behind it, each with calls of its own.
func TestAWaveOfALargeClusterWaitsForASlowLeader(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		leader := w.settled(pointsRange).leader
		w.runFor(2 * flow.Memory) // so that it has answered nothing lately
		slowUntil := w.now + 1800*time.Millisecond
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if to == leader && x.method == protocol.MethodWrite && w.now < slowUntil {
				w.after(slowUntil-w.now, func() { w.call(leader.self.Addr, x) })
				return true
			}
			return slowWaves(to, x) || x.method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](x.request).Relay
		}
		doubted := w.counts["offers in doubt"]
		if w.complain(w.write(w.newClient(), w.spread())); w.counts["offers in doubt"] > doubted {
			w.failf("the wave gave its points back")
		}
	})
}

func TestAFirstCallInALargeClusterMayBeSlow(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		var gatherer *machine
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if x.method != protocol.MethodWave && x.method != protocol.MethodGather {
				return false
			}
			if gatherer = cmp.Or(gatherer, to); to != gatherer {
				w.failf("the write has gone on to another gatherer")
			}
			return false
		}
		w.complain(w.write(w.newClient(), w.spread()))
		other := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m != gatherer })]
		c := &client{w: w, router: caller.New(route.Config{Seeds: []string{other.self.Addr}, Rand: w.fork(), Scattered: 1}), deaf: true}
		connectedAt := w.now + time.Second
		w.wavePace, c.detains = protocol.MaxWavePace, func(call *route.Call) bool { return call.Addr == gatherer.self.Addr && w.now < connectedAt }
		w.complain(w.write(c, w.spread()))
	})
}

// A spare would take its holder's next write past the refusal.
func TestAGathererThatIsBehindGivesNoSpareTicket(t *testing.T) {
	byTickets.atTheBeat(t, func(w *world) {
		leader, c, asked := w.settled(pointsRange).leader, w.newClient(), false
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if asked = asked || x.method == protocol.MethodWave; x.method != protocol.MethodWrite {
				return slowWaves(to, x)
			}
			request := routetest.Decode[protocol.WriteRequest](x.request)
			return len(request.Pieces[0].Batch) > 0 && batch.Batch(request.Pieces[0].Batch).Len() > 500 && (to == leader || request.Relay)
		}
		for range 3 {
			var many []point
			for range 35 {
				many = append(many, w.spread()...)
			}
			w.newClient().write(many, func(error) {})
		}
		w.runFor(protocol.MaxWavePace + flow.Late)
		w.complain(w.write(c, w.spread()))
		asked = false
		for end := w.now + 2*time.Second; w.now < end; {
			_ = w.write(c, w.spread()) // it may be refused
		}
		if !asked {
			w.failf("every write had a spare ticket")
		}
	})
}

func TestWavesThinOutWhileTheirRangesAreSlow(t *testing.T) {
	bothPaths.gathered(t, func(w *world) {
		delayed := map[*exchange]bool{}
		w.weather.intercept = func(to *machine, x *exchange) bool {
			first := x.method == protocol.MethodWrite && !delayed[x]
			if first {
				delayed[x] = true
				w.after(2*flow.Late, func() { w.call(to.self.Addr, x) })
			}
			return first
		}
		var before int
		for i := range 80 {
			if i == 40 {
				before = len(delayed)
			}
			w.newClient().write(w.spread(), w.complain)
			w.runFor(100 * time.Millisecond)
		}
		if pieces := len(delayed) - before; pieces > 15 {
			w.failf("40 writes took %d pieces", pieces)
		}
		w.runFor(writeTimeout)
	})
}
