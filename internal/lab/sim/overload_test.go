package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
)

var strainSeeds = flag.Uint64("strain-seeds", 2, "seeds for each story of overload")

func strain(t *testing.T, machines int, story func(*world, *flood)) {
	t.Helper()
	t.Parallel()
	for seed := uint64(1); seed <= *strainSeeds; seed++ {
		playSeed(t, seed, func(w *world) { story(w, w.foundStrained(machines)) })
	}
}

// foundStrained founds machines for which points are so dear that a few hundred writes
// a second fill one. Messages cost what they really do, and sizes shrink to match.
func (w *world) foundStrained(machines int) *flood {
	s := &w.shape
	s.machines, s.zones, s.slowDisk, s.slowFlush = machines, 0, 4*time.Millisecond, 20*time.Millisecond
	s.policy.RepairAfter, s.policy.MinSplitBytes = time.Hour, 64<<10
	s.tuning.CheckpointBytes, s.tuning.CheckpointAge, s.tuning.MaxLogBytes = 256<<10, time.Hour, 1<<30
	s.tuning.MaxHeadBytes, s.tuning.MaxUnsyncedBytes, s.tuning.MessageBytes, s.tuning.RetryWriters = 1<<30, 1<<20, 1024, 8192
	s.tuning.RecentSeries = replica.DefaultTuning().RecentSeries
	s.log.SegmentBytes, s.log.CacheBytes, s.store.BlockPoints, s.store.PieceBytes, s.store.FillBytes = 64<<10, 16<<10, 4096, 4096, 1<<20
	w.found()
	f := &flood{w: w}
	f.setRate(100) // so that every meter is in the directory
	w.runFor(3 * time.Second)
	s.prices.movedByte, s.prices.storedByte = 1500*time.Nanosecond, 15*time.Microsecond
	f.calls = nil
	return f
}

// served counts the calls that began in a period and succeeded within a limit, and all that began in it.
func (f *flood) served(from, to, limit time.Duration) (served, all int) {
	for _, call := range f.calls {
		if call.began >= from && call.began < to {
			if all++; call.ended != 0 && call.err == nil && call.ended-call.began <= limit {
				served++
			}
		}
	}
	return served, all
}

// runLed runs for a while in which every range must keep a leader, and no machine be taken for dead.
func (w *world) runLed(length time.Duration) {
	ledAt := map[cluster.RangeID]time.Duration{}
	w.runUntil(length, func() bool {
		for _, m := range w.running() {
			for _, id := range m.node.Seats.Ranges() {
				held, _ := m.node.Seats.Held(id)
				if len(held.Stats.Silent) > 0 {
					w.failf("%s takes %v for dead", m, held.Stats.Silent)
				}
				if held.Leading || ledAt[id] == 0 {
					ledAt[id] = w.now
				}
			}
		}
		for id, at := range ledAt {
			if w.now-at > 500*time.Millisecond { // time enough to pass the lead on
				w.failf("range %s has no leader", id)
			}
		}
		return false
	})
}

// rangeCapacity is the writes a second that one range serves under strain.
const rangeCapacity = 340

// finished counts the calls that succeeded in a period.
func (f *flood) finished(from, to time.Duration) (count int) {
	for _, call := range f.calls {
		if call.err == nil && call.ended > from && call.ended <= to {
			count++
		}
	}
	return count
}

// floodedMachines counts the machines that lead, and that keep, some of a flood's keys.
func (w *world) floodedMachines() (leaders, keepers int) {
	for _, m := range w.running() {
		var leads, keeps bool
		for _, id := range m.node.Seats.Ranges() {
			if held, _ := m.node.Seats.Held(id); held.Route.Span.Overlaps(keys.Feeders("flood10", "flood99")) {
				leads, keeps = leads || held.Leading, keeps || held.Keeping
			}
		}
		if leads {
			leaders++
		}
		if keeps {
			keepers++
		}
	}
	return leaders, keepers
}

// No split can be made while a new keeper catches up.
func TestAFloodThatMeetsAMoveIsServedAtCapacity(t *testing.T) {
	t.Parallel()
	var symptom error
	_, err := play(1, nil, func(w *world) {
		f := w.foundStrained(9)
		r, began := w.settled(pointsRange), w.now
		f.setRate(5 * rangeCapacity)
		w.runLed(300 * time.Millisecond)
		w.insist(pointsRange, "a move begins", func(now *target) bool { return now.move(r.witnesses[0], r.outsiders[0], true) })
		w.runLed(began + 10*time.Second - w.now)
		leaders, keepers := w.floodedMachines()
		if saved := f.finished(began, w.now); saved < 9*rangeCapacity || leaders < 2 || keepers < cluster.Copies+2 {
			symptom = fmt.Errorf("%d writes were saved; %d machines lead the keys and %d keep them", saved, leaders, keepers)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.MayShow(t, symptom)
}

func TestAnOverloadedRangeKeepsItsLeaderAndSpreads(t *testing.T) {
	t.Parallel()
	for _, times := range []float64{3, 5} {
		t.Run(fmt.Sprint(times), func(t *testing.T) {
			strain(t, 9, func(w *world, f *flood) {
				began := w.now
				f.setRate(times * rangeCapacity)
				w.runLed(10 * time.Second)
				leaders, keepers := w.floodedMachines()
				if leaders < 2 || keepers < cluster.Copies+2 {
					w.failf("%d machines lead the keys and %d keep them", leaders, keepers)
				}
				if saved := f.finished(began, w.now); saved < 9*rangeCapacity {
					w.failf("only %d writes were saved", saved)
				}
				fell := w.now
				f.setRate(rangeCapacity / 2)
				w.runLed(3 * time.Second)
				f.setRate(0)
				w.runLed(writeTimeout)
				// Clients still hold writes from the flood until their deadlines, and those take a part of the machines.
				saved, all := f.served(fell+2*time.Second, fell+3*time.Second, writeTimeout)
				if prompt, _ := f.served(fell+2*time.Second, fell+3*time.Second, time.Second); saved < all || prompt < all*9/10 {
					w.failf("2 s after the load fell, %d of %d writes were saved, and %d within a second", saved, all, prompt)
				}
				if at := slices.IndexFunc(f.calls, func(call *floodCall) bool { return says(call.err, "no majority") }); at >= 0 {
					w.failf("overload was reported as: %v", f.calls[at].err)
				}
			})
		})
	}
}

func TestASteadyDelayCostsOnlyTime(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread())) // so that the others need no directory entries
		w.weather.delay = 700 * time.Millisecond
		w.runFor(5 * time.Second)
		for range 5 {
			w.complain(w.write(w.clients[0], w.spread()))
		}
		w.runLed(5 * time.Second)
		if r := w.aimAt(pointsRange); r.keepers[0].readWithin(2*time.Second, r) == nil {
			w.failf("a read check did not pass")
		}
	})
}

func TestTheLeadIsHandedOverThroughASteadyDelay(t *testing.T) {
	tellShaped(t, calmWithTrueClocks, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.settled(pointsRange)
		w.weather.delay = 700 * time.Millisecond
		w.runFor(5 * time.Second)
		w.underLoad(func() {
			r.order(func(led *replica.LedRange) bool { return led.Transfer(r.seatOf(r.keepers[0])) })
			w.until("the leader is deposed", func() bool { return w.aimAt(pointsRange) == nil })
			if !w.runUntil(3*time.Second, func() bool { return w.aimAt(pointsRange) != nil }) {
				w.failf("the range has had no leader for two round trips")
			}
		})
	})
}

func TestADelayThatBeginsWithASilenceCostsOnlyTime(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread()))
		w.weather.cut.part(w.machines, w.machines)
		w.runFor(2 * time.Second)
		w.weather.cut, w.weather.delay = links{}, 700*time.Millisecond
		w.runFor(15 * time.Second)
		w.complain(w.write(w.clients[0], w.spread()))
	})
}

func TestALeaderIsElectedThroughASteadyDelay(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.settled(pointsRange)
		w.weather.delay = 700 * time.Millisecond
		w.runFor(5 * time.Second)
		r.leader.stop(true)
		if !w.runUntil(15*time.Second, func() bool { return w.aimAt(pointsRange) != nil }) {
			w.failf("no leader was elected")
		}
	})
}

func TestALeaderSlowedTenfoldHandsOver(t *testing.T) {
	strain(t, cluster.Voters, func(w *world, f *flood) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		f.setRate(rangeCapacity / 2)
		r.leader.slowdown = 10
		if !w.runUntil(failoverLimit, func() bool { return !r.leader.leads(r) }) {
			w.failf("%s still leads", r.leader)
		}
		from := w.now + writeTimeout
		w.runFor(writeTimeout + 5*time.Second)
		if served, all := f.served(from, w.now-time.Second, time.Second/2); served < all*9/10 {
			w.failf("%d of %d writes were prompt", served, all)
		}
	})
}

// No load shows this, and it answers too regularly to be taken for dead.
func TestAnIdleLeaderThatAnswersFarLaterThanItsPeersHandsOver(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			if from == r.leader {
				to.after(400*time.Millisecond, func() { to.node.Receive(to.clock(), e) })
			}
			return from == r.leader
		}
		if w.runFor(failoverLimit + time.Second); r.leader.leads(r) || w.aimAt(r.ID) == nil {
			w.failf("no other seat has the lead")
		}
	})
}

func TestAStallOfItsOwnMakesANodeDoubtNobody(t *testing.T) {
	script(t, func(w *world) {
		m := w.settled(pointsRange).leader
		m.paused = true
		w.weather.cut.part([]*machine{m}, w.machines) // so that nothing waits to be read when it wakes
		w.runFor(2 * time.Second)
		clear(w.weather.cut)
		m.resume()
		w.asSoonAs(func() bool {
			held, _ := m.node.Seats.Held(pointsRange)
			return len(held.Stats.Silent) > 0
		}, func() { w.failf("%s takes its peers for dead", m) })
		w.runFor(2 * time.Second)
	})
}

// BenchmarkFailover reports the simulated wait of a write that begins as an idle leader is paused.
func BenchmarkFailover(b *testing.B) {
	b.Run("brisk", func(b *testing.B) { failOver(b, 3*time.Second) })
	b.Run("resting", func(b *testing.B) { failOver(b, 20*time.Second) })
}

func failOver(b *testing.B, idle time.Duration) {
	var waits []time.Duration
	for seed := uint64(1); b.Loop(); seed++ {
		_, err := play(seed, nil, func(w *world) {
			calm(w)
			w.shape.tuning.MaxLogBytes, w.shape.tuning.RetryWriters, w.shape.policy.RepairAfter = 1<<20, 100, time.Hour
			w.found()
			w.requireHealth()
			w.complain(w.write(w.clients[0], w.spread()))
			r := w.settled(pointsRange)
			w.runFor(idle)
			var at time.Duration
			w.after(w.upTo(2*time.Second), func() {
				r.leader.paused, at = true, w.now
				w.clients[0].write(w.spread(), func(error) { waits = append(waits, w.now-at) })
			})
			w.runFor(6 * time.Second)
		})
		if err != nil {
			b.Fatal(err)
		}
	}
	slices.Sort(waits)
	for name, percent := range map[string]int{"p50-ms": 50, "p90-ms": 90, "p99-ms": 99} {
		b.ReportMetric(waits[len(waits)*percent/100].Seconds()*1000, name)
	}
}

// BenchmarkOverload reports simulated means for ten seconds at five times one range's capacity.
func BenchmarkOverload(b *testing.B) {
	sums := map[string]float64{}
	for seed := uint64(1); b.Loop(); seed++ {
		_, err := play(seed, nil, func(w *world) {
			f := w.foundStrained(9)
			began := w.now
			f.setRate(5 * rangeCapacity)
			w.runUntil(10*time.Second, func() bool {
				leaders, keepers := w.floodedMachines()
				if leaders < 2 || keepers < cluster.Copies+2 {
					sums["s-unspread"] += 0.1
				}
				return false
			})
			sums["saved/s"] += float64(f.finished(began, w.now)) / 10
			sums["last-saved/s"] += float64(f.finished(w.now-time.Second, w.now))
			for _, m := range w.running() {
				sums["leaders-lost"] += float64(m.node.Seats.Counts().LeadersLost)
			}
		})
		if err != nil {
			b.Fatal(err)
		}
	}
	for name, sum := range sums {
		b.ReportMetric(sum/float64(b.N), name)
	}
}
