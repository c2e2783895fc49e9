package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/wire/protocol"
)

// beforeFounding runs a story on machines that have met, and whose clocks keep step. The seeds have the last names.
func beforeFounding(t *testing.T, machines int, story func(*world)) {
	t.Helper()
	t.Parallel()
	playSeeds(t, func(w *world) {
		calm(w)
		for range machines {
			w.addMachine()
		}
		slices.Reverse(w.machines)
		for _, m := range w.machines {
			m.start()
			m.clockRate = 1
		}
		w.runFor(2 * time.Second)
		story(w)
	})
}

// insistOnInit runs init again at once after every refusal.
func (m *machine) insistOnInit(founded func()) {
	m.after(time.Millisecond, func() {
		m.node.Init(m.clock(), protocol.InitRequest{}, func(outcome protocol.Fault) {
			switch outcome.Code {
			case protocol.OK:
				m.w.after(0, founded)
			case protocol.Unavailable:
				m.insistOnInit(founded)
			}
		})
	})
}

// Each has claimed itself, and needs the other.
func TestTwoInitsInStepDoNotBlockEachOtherForEver(t *testing.T) {
	beforeFounding(t, cluster.Voters, func(w *world) {
		founded := false
		for _, m := range w.machines[:2] {
			m.insistOnInit(func() { founded = true })
		}
		if !w.runUntil(healLimit, func() bool { return founded }) {
			w.failf("neither init has succeeded")
		}
	})
}

func TestAClusterSurvivesABlackoutAsInitReturns(t *testing.T) {
	beforeFounding(t, cluster.Voters, func(w *world) {
		founded := false
		for _, m := range w.machines {
			m.stalledUntil = w.now + time.Second
		}
		w.machines[0].insistOnInit(func() {
			founded = true
			w.blackout()
		})
		w.until("init returns", func() bool { return founded })
		w.heal()
	})
}

// The seeds know only each other, and no message of the tree reaches them unasked.
func TestSeedsThatAreNotFoundersAskWhoeverToldThemOfTheCluster(t *testing.T) {
	beforeFounding(t, 8, func(w *world) {
		seeds, asked, partedAt := w.machines[:3], false, w.now+failoverLimit
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			// Until partedAt they may still count the founders as partners, from before there was a cluster.
			across := slices.Contains(seeds, from) != slices.Contains(seeds, to)
			if asked = asked || across && slices.Contains(seeds, from) && len(e.Tree) > 0 && w.now > partedAt; across && !asked {
				e.Tree, e.Seats = nil, nil
			}
			return false
		}
		w.machines[7].insistOnInit(func() {})
		if !w.runUntil(30*time.Second, func() bool { return seeds[0].node.Ready() }) {
			w.failf("%s has not found the tree", seeds[0])
		}
	})
}

// Each of three nodes finds the two that have stayed, which is half of its partners. No range can recover until they find each other.
func TestNodesThatRestartAtNewAddressesFindEachOther(t *testing.T) {
	script(t, func(w *world) {
		w.blackout()
		for _, m := range w.machines[2:] {
			w.byAddr[m.self.Addr] = &machine{w: w, self: m.self}
			m.self.Addr = fmt.Sprint(m, ":2")
			w.byAddr[m.self.Addr] = m
		}
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			if e.Greeting != nil {
				e.Greeting.Met = nil // as if asked before the others had started
			}
			return slices.Contains(w.machines[2:], from) && slices.Contains(w.machines[2:], to)
		}
		for _, m := range w.machines {
			m.start()
		}
		w.runFor(5 * time.Second)
		w.heal()
	})
}

// Its hints are lost and the other seeds are down, but its tombstones name the nodes that took over.
func TestASeedThatHasGivenUpItsSeatsStillLeadsClientsToTheRanges(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		seed, heir := w.machines[0], w.spare()
		seed.node.Seats.SetDraining(true)
		for _, id := range seed.node.Seats.Ranges() {
			w.keepEverywhere(id, "the seed's seat begins to move", func(r *target) bool { return r.move(seed, heir, true) })
			w.until("the seed gives it up", func() bool { return !slices.Contains(seed.node.Seats.Ranges(), id) })
		}
		w.runFor(2 * time.Second)
		for _, m := range w.machines[:3] {
			m.stop(false)
		}
		_ = seed.disk.Remove("hints") // it may have saved none
		seed.start()
		w.runFor(failoverLimit)
		w.complain(w.read())
	})
}

// The leader's seat in the new range calls the other four, which have yet to hear that the order is committed.
func TestARangeIsFoundedAgainThoughNewsOfItComesFirst(t *testing.T) {
	script(t, func(w *world) {
		_, lost := w.destroyEverySeat(cluster.RootRange)
		leader := w.settled(pointsRange).leader
		w.weather.withhold = func(_, _ *machine, e *node.Envelope) bool {
			if leader.serves(cluster.RootRange) {
				e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return m.Range == pointsRange })
			}
			return false
		}
		w.until("the leader has founded it", func() bool {
			w.refoundOnce(&lost)
			return leader.serves(cluster.RootRange)
		})
		w.runFor(time.Second)
		w.weather.withhold = nil
		w.until("the keys have a range", func() bool { return w.trouble() == "" })
	})
}
