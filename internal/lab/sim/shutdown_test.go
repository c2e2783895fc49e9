package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

var shutdownBugs = []plantedBug{
	{
		name: "vouch from disk for a second start", file: "node/replica/shutdown.go", old: "stored[at].Heir != start ||",
		new: "!BUG && stored[at].Heir != start ||", story: "TestAStoredFarewellIsGoodForOneStart",
	},
	{
		name: "vouch from disk after the log has moved", file: "node/replica/shutdown.go", old: "at != s.log.Last()",
		new: "!BUG && at != s.log.Last()", story: "TestAStoredFarewellEndsWhenTheLogMoves",
	},
	{
		name: "pass a farewell on from any start", file: "node/replica/farewell.go", old: "slices.Contains(uncleared, uint64(f.Heir))",
		new: "(BUG || slices.Contains(uncleared, uint64(f.Heir)))", story: "TestAFarewellThatWasPassedOnIsGoodForOneStart",
	},
	{
		name: "resume on two stored farewells", file: "node/replica/farewell.go", old: "!other.Stored.IsZero()",
		new: "!BUG && !other.Stored.IsZero()", story: "TestTwoStoredFarewellsClearNoSeat",
	},
}

// shutDown does what the command does, and returns the image of each disk afterwards.
func (w *world) shutDown() map[*machine]*vfs.Memory {
	running := slices.Clone(w.running())
	for _, step := range []protocol.ShutdownStep{protocol.ShutdownHold, protocol.ShutdownPart} {
		for end, done := w.now+10*time.Second, false; !done && w.now < end; {
			done = true
			for _, m := range running {
				w.runFor(w.upTo(20 * time.Millisecond))
				m.now(func() {
					if step == protocol.ShutdownPart && !m.node.Seats.Stopping() {
						w.noteParting(m)
					}
					request := protocol.ShutdownRequest{Step: step, Start: m.node.Roster(new(protocol.RosterRequest)).Start}
					done = m.node.Shutdown(m.clock(), &request).Done && done
				})
			}
		}
	}
	images := map[*machine]*vfs.Memory{}
	for _, m := range running {
		m.stop(true)
		images[m] = m.disk.Clone()
	}
	return images
}

func TestAfterAShutdownRangesStartWithoutAnyOneMachine(t *testing.T) {
	tell(t, func(w *world) {
		for range 2 {
			w.underLoad(func() {
				for range 10 {
					stirRanges(w)
					w.runFor(w.upTo(50 * time.Millisecond))
				}
				w.shutDown()
			})
			order := w.rand.Perm(len(w.machines))
			for _, i := range order[1:] {
				w.machines[i].start()
				w.runFor(w.upTo(time.Second))
			}
			w.runFor(2 * failoverLimit)
			w.requireService("with a machine missing after a shutdown")
			w.machines[order[0]].start()
			w.requireHealth()
		}
	})
}

func TestASeatThatWasDeadAtAShutdownIsNotWaitedFor(t *testing.T) {
	script(t, func(w *world) {
		dead, a, b, c, d := w.seatsInTurn()
		dead.stop(true)
		w.runFor(failoverLimit)
		w.shutDown()
		startAll([]*machine{a, b, c})
		w.runFor(failoverLimit)
		a.stop(true) // it has asked, so it must now rejoin, but it still vouches for the others
		startAll([]*machine{a, d})
		w.runFor(2 * failoverLimit)
		w.requireService("without the dead machine")
	})
}

// restoreWith rolls a holder back to the shutdown, and then a seat whose farewell it holds.
func (w *world) restoreWith(images map[*machine]*vfs.Memory, restored, holder *machine, others ...*machine) {
	w.blackout()
	holder.restore(images[holder])
	startAll(append(others, holder))
	w.tryImage(restored, images[restored], append(others, holder)...)
}

// No entry is appended on the holder that knows, so only the heir on its disk shows that the seat has run.
func TestAStoredFarewellIsGoodForOneStart(t *testing.T) {
	script(t, func(w *world) {
		restored, rolledBack, writer, knowing, late := w.seatsInTurn()
		images := w.shutDown()
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return to == knowing && m.Kind != replica.KindSurvey })
			return false
		}
		startAll([]*machine{restored, rolledBack, writer, knowing})
		w.writeOn([]*machine{restored, rolledBack, writer})
		w.restoreWith(images, restored, rolledBack, knowing, late)
	})
}

// The start in between rejoins and makes no survey, so only the holders' logs show that it has run.
func TestAStoredFarewellEndsWhenTheLogMoves(t *testing.T) {
	script(t, func(w *world) {
		restored, rolledBack, c, d, e := w.seatsInTurn()
		images := w.shutDown()
		startAll([]*machine{rolledBack, c, d, e})
		w.writeOn([]*machine{c, d, e})
		w.withholdAll(replica.KindSurvey)
		restored.start()
		w.requireHealth()
		w.writeOn([]*machine{restored})
		w.restoreWith(images, restored, rolledBack, c, d)
	})
}

// With a machine dead, two are most of the holders. One is rolled back, and the other was never asked.
func TestTwoStoredFarewellsClearNoSeat(t *testing.T) {
	script(t, func(w *world) {
		dead, restored, rolledBack, c, late := w.seatsInTurn()
		dead.stop(true)
		w.runFor(failoverLimit)
		images := w.shutDown()
		startAll([]*machine{restored, rolledBack, c})
		w.runFor(failoverLimit)
		_ = w.write(w.clients[0], w.spread())
		w.restoreWith(images, restored, rolledBack, late)
	})
}

var shutdownRuns = flag.Uint64("shutdown-runs", 10, "seeds for the shutdowns and restores in any order")

// Two machines are rolled back to any shutdown, again and again, while all are started, crashed and cut off at random.
func TestShutdownsAndRestoresInAnyOrder(t *testing.T) { shutDownAndRestore(t, 0.8, false) }

// Fewer machines run, so that many starts end uncleared. Most stop cleanly, and may be rolled back to that.
func TestShutdownsCleanStopsAndRestoresInAnyOrder(t *testing.T) { shutDownAndRestore(t, 0.5, true) }

func shutDownAndRestore(t *testing.T, startChance float64, cleanStops bool) {
	t.Parallel()
	for seed := range *shutdownRuns {
		playSeed(t, seed, func(w *world) {
			w.shape.zones, w.shape.machines, w.shape.policy.MinSplitBytes = 0, pick(w, 5, 5, 6), 1<<30
			w.shape.think, w.shape.tuning.MaxLogBytes = 100*time.Millisecond, 1<<20
			w.found()
			w.requireHealth()
			restored := w.machines[:2]
			restored[0].lost, restored[1].lost = true, true
			images := w.shutDown()
			w.underLoad(func() {
				for range 12 {
					w.weather.cut = links{}
					for _, m := range w.machines {
						if cleanStops && m.process != nil && w.chance(0.4) {
							if w.terminateInTurn(m); w.chance(0.5) {
								images[m] = m.disk.Clone()
							}
						}
						if w.chance(0.3) {
							if m.stop(true); images[m] != nil && slices.Contains(restored, m) {
								m.restore(images[m])
							}
						}
						if w.chance(startChance) {
							m.start()
						}
						if w.chance(0.1) {
							w.weather.cut.part([]*machine{m}, w.machines)
						}
					}
					w.runFor(pick(w, 500*time.Millisecond, 2*time.Second, 3*time.Second))
					if stirRanges(w); w.chance(0.3) {
						latest := w.shutDown()
						images = pick(w, images, latest)
					}
				}
			})
			w.heal()
			w.requireService("after shutdowns and restores")
		})
	}
}
