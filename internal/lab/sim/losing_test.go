package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

var losingSeeds = flag.Uint64("losing-seeds", 40, "how many seeds TestLosingSeeds runs")

// TestLosingSeeds damages more disks than the promises cover, under load, and accepts the loss where it must.
func TestLosingSeeds(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	total, runs := Counts{}, uint64(0)
	t.Cleanup(func() {
		t.Log(total)
		for _, path := range []string{"mended unaided", "copies for a salvage", "holes given up", "stores written off", "stores ahead of the log"} {
			if runs == *losingSeeds && total[path] == 0 {
				t.Errorf("no seed has %s", path)
			}
		}
	})
	for seed := uint64(1); seed <= *losingSeeds; seed++ {
		playSeed(t, seed, func(w *world) {
			w.stage(func(w *world) {
				calm(w)
				w.shape.machines, w.shape.think, w.shape.store.PieceBytes = pick(w, 5, 5, 7), 200*time.Millisecond, 2000
			})
			c := w.watchCustody()
			for range pick(w, 1, 1, 2) {
				w.sufferDisaster(c)
			}
			mu.Lock()
			defer mu.Unlock()
			runs++
			for what, count := range w.counts {
				total[what] += count
			}
		})
	}
}

func (w *world) sufferDisaster(c *custody) {
	work := func() { w.underLoad(func() { w.runFor(time.Second + w.upTo(2*time.Second)) }) }
	images := w.cloneDisks()
	if work(); w.chance(0.3) {
		a := w.hireAdmin()
		w.complain(w.await(func(then func(error)) { a.delete(a.drawDelete(), then) }))
		work()
	}
	if r := w.settled(pointsRange); w.chance(0.2) && r.split() {
		work()
	}
	w.runFor(3 * time.Second) // until every log has synced the delete, a loss may undo it
	r := w.settled(pointsRange)
	outrun := w.chance(0.4)
	if outrun {
		for _, m := range r.witnesses {
			m.stop(true)
		}
		work()
		work()
	}
	w.lossAccepted = true
	c.check()
	w.blackout()
	faults := []func(*machine){
		loseLog, loseLog, loseSomeFiles, loseSomeFiles, flipBits,
		func(m *machine) { loseLog(m); loseSomeFiles(m) },
		func(m *machine) { m.removeFiles(func(name string) bool { return name == "points/manifest" }) },
		func(m *machine) { m.disk = vfs.NewMemory() },
	}
	// With no current log left, old disks pass for sound ones, and nothing is promised.
	if !outrun {
		faults = append(faults, func(m *machine) { m.restore(images[m]) })
	}
	if w.chance(0.5) {
		faults = []func(*machine){pick(w, faults...)}
	}
	struck := append(r.keepers, r.leader)
	for _, m := range struck {
		m.lost = true
	}
	for _, m := range w.machines {
		if slices.Contains(struck, m) {
			c.restart(m, pick(w, faults...))
		} else {
			c.restart(m, func(*machine) {})
		}
	}
	left := w.hoardInUse()
	w.underLoad(func() { w.recoverWithConsent(c) })
	w.requireHealth()
	w.requireLossMarked()
	served := w.requireCopiesAlike()
	// A store that has missed a delete is of no use, and is only kept.
	if key, lost := left.firstBeyond(served.has); lost && w.admin == nil {
		w.failf("%s was on a disk, and is not in the history", key)
	}
	w.ledger.writeOff()
	w.sayResent()
	w.requireService("after the disaster")
	w.runFor(3 * time.Second)
	c.check()
	for _, m := range w.machines {
		m.lost = false
		for _, aside := range m.node.Stores.Aside() {
			if w.counts["stores written off"]++; !aside.WrittenOff {
				w.until("a needless store goes", func() bool { return m.node.Stores.Store(aside.ID) == nil })
			} else if route, _ := m.node.Seats.Route(aside.Range); route.Changed.Fork() > m.node.Stores.Store(aside.ID).Epoch() {
				w.counts["stores ahead of the log"]++
			}
		}
	}
}

func (m *machine) removeFiles(chosen func(name string) bool) {
	for _, name := range m.disk.Files() {
		if chosen(name) {
			m.w.logf("%s loses %s", m, name)
			m.w.complain(m.disk.Remove(name))
		}
	}
}

func loseLog(m *machine) {
	m.removeFiles(func(name string) bool { return strings.HasSuffix(name, ".wal") })
}

func loseSomeFiles(m *machine) {
	share := pick(m.w, 0.1, 0.5)
	m.removeFiles(func(name string) bool { return strings.HasSuffix(name, ".seg") && m.w.chance(share) })
}

func flipBits(m *machine) {
	for range pick(m.w, 1, 10) {
		m.corrupt("points/0")
	}
}

// recoverWithConsent gives the keepers a while to mend each other, and then accepts the loss. Machines go on crashing meanwhile.
func (w *world) recoverWithConsent(c *custody) {
	w.runFor(time.Second) // for the damage to be found
	if w.runUntil(pick(w, 2*time.Second, 10*time.Second), func() bool { return w.trouble() == "" }) {
		w.counts["mended unaided"]++
		return
	}
	for crashes, end := pick(w, 0, 0, 3), w.now+10*time.Second; w.trouble() != "" && w.now < end; w.runFor(w.upTo(2*time.Second) + 1) {
		order := protocol.ForgetRequest{AcceptLoss: true}
		for _, route := range w.newestRoutes() {
			order.Seats = append(order.Seats, protocol.ForgottenSeat{Range: route.ID})
		}
		if w.giveOrder(&order); crashes > 0 && w.chance(0.5) {
			crashes--
			c.restart(pick(w, w.machines...), func(*machine) {})
		}
	}
}

// hoardInUse returns the points in the files of all stores that are not set aside.
func (w *world) hoardInUse() hoard {
	var stores []*store.Store
	for _, m := range w.machines {
		files, err := store.Open(m.disk.Clone(), "points", w.shape.store)
		w.complain(err)
		stores = append(stores, files.Stores()...)
	}
	return w.hoardOf(stores...)
}

// requireCopiesAlike returns the points of all ranges, once they are at rest.
func (w *world) requireCopiesAlike() hoard {
	w.runFor(5 * time.Second)
	w.requireHealth()
	all := hoard{}
	for _, route := range w.newestRoutes() {
		var first hoard
		for _, m := range w.wholeKeepers(route.ID) {
			if seat, _ := route.SeatOn(m.self.Name); !seat.Keeper {
				continue
			}
			own := w.hoardOf(m.node.Stores.Store(route.ID))
			if first == nil {
				first = own
			} else if !maps.Equal(own, first) {
				w.complain(fmt.Errorf("the keepers of %s differ: %s has %d points, and another %d", route.ID, m, len(own), len(first)))
			}
		}
		maps.Copy(all, first)
	}
	return all
}

func TestKeepersThatEachLostAnotherFileNeedNoOperator(t *testing.T) {
	script(t, func(w *world) {
		w.compactFrom = w.now + time.Hour
		var points []point
		for range 30 {
			points = append(points, w.spread()...)
		}
		w.runFor(3 * time.Second)
		before := w.cloneDisks()
		w.complain(w.write(w.clients[0], points))
		w.runFor(5 * time.Second)
		r, c := w.settled(pointsRange), w.watchCustody()
		w.blackout()
		for i, m := range append(r.keepers, r.leader) {
			hours := slices.DeleteFunc(m.disk.Files(), func(name string) bool {
				return !strings.HasSuffix(name, ".seg") || slices.Contains(before[m].Files(), name)
			})
			m.lost = true
			c.restart(m, func(*machine) { w.complain(m.disk.Remove(hours[i+1])) })
			if m.node.Stores.Store(pointsRange).Status().Whole {
				w.failf("the story is stuck before %s has a hole", m)
			}
		}
		w.heal()
		w.requireCopiesAlike()
		w.readOften()
	})
}

// No keeper has a hole if the logs were never trimmed, and one is whole if it was away too.
func TestASalvageTakesTheWritesThatOnlyFilesStillHave(t *testing.T) {
	script(t, func(w *world) {
		points := w.spread()
		w.complain(w.write(w.clients[0], points))
		r, c := w.settled(pointsRange), w.watchCustody()
		away := []*machine{r.witnesses[0], pick(w, r.witnesses[1], r.keepers[0])}
		for _, m := range away {
			m.stop(true)
		}
		w.runFor(failoverLimit)
		w.complain(w.write(w.clients[0], slices.Concat(points, w.spread())))
		w.runFor(3 * time.Second)
		w.lossAccepted = true
		w.blackout()
		for _, m := range w.machines {
			if m.lost = !slices.Contains(away, m); m.lost {
				c.restart(m, loseLog)
			}
		}
		for _, m := range away {
			c.restart(m, func(*machine) {})
		}
		w.runFor(5 * time.Second)
		w.consent()
		w.heal()
		w.requireCopiesAlike()
		w.requireRefusal("meterline loss resent")
		w.sayResent()
		w.readOften() // the ledger has written nothing off
	})
}

func TestFilesAheadOfEveryLogShowALossThatOldDisksHide(t *testing.T) {
	script(t, func(w *world) {
		images := w.cloneDisks()
		keepers := w.outrunWitnesses(func() {
			newMeter := point{keys.Series{Feeder: "1", Meter: "999", Channel: "kw"}, 1} // for the directory's files
			w.complain(w.write(w.clients[0], append(w.spread(), newMeter)))
			w.runFor(3 * time.Second)
		})
		loseLog(keepers[0])
		for _, m := range keepers[1:] {
			m.restore(images[m])
		}
		startAll(keepers)
		w.runFor(5 * time.Second)
		w.requireRefusal("have writes that no log has")
		w.consent()
		w.requireCopiesAlike()
		w.sayResent()
		w.readOften() // the ledger has written nothing off
	})
}

func TestAKeeperThatWasReplacedKeepsItsFilesWhileTheRangeHasNoOthers(t *testing.T) {
	script(t, func(w *world) {
		w.runFor(3 * time.Second)
		c, former, heir := w.watchCustody(), w.settled(pointsRange).keepers[0], w.spare()
		w.holdDice(true)
		held := w.hoardOf(former.node.Stores.Store(pointsRange))
		former.stop(true)
		w.replace(pointsRange, former, heir, true)
		w.until("the range lets it go", func() bool { r := w.aimAt(pointsRange); return r != nil && len(r.Former) == 0 })
		w.lossAccepted = true
		for _, m := range w.wholeKeepers(pointsRange) {
			m.lost = true
			c.restart(m, func(*machine) { m.removeFiles(func(name string) bool { return strings.HasSuffix(name, ".seg") }) })
		}
		w.runFor(2 * time.Second)
		c.restart(former, func(*machine) {})
		w.runFor(10 * time.Second)
		w.consent()
		w.heal()
		if key, lost := held.firstBeyond(w.requireCopiesAlike().has); lost {
			w.failf("%s had %s, which is not in the history", former, key)
		}
	})
}

func TestASalvageTakesNothingFromAStoreThatMissedADelete(t *testing.T) {
	script(t, func(w *world) {
		w.hireAdmin()
		w.runFor(3 * time.Second)
		c, former, heir := w.watchCustody(), w.settled(pointsRange).keepers[0], w.spare()
		w.holdDice(true)
		former.stop(true)
		w.deleteAll()
		w.replace(pointsRange, former, heir, true)
		w.until("the range lets it go", func() bool { r := w.aimAt(pointsRange); return r != nil && len(r.Former) == 0 })
		w.runFor(3 * time.Second) // for the logs to be trimmed
		w.lossAccepted = true
		for _, m := range w.wholeKeepers(pointsRange) {
			m.lost = true
			c.restart(m, func(*machine) { m.removeFiles(func(name string) bool { return strings.HasPrefix(name, "points/") }) })
		}
		w.runFor(2 * time.Second)
		c.restart(former, func(*machine) {})
		w.runFor(10 * time.Second)
		w.consent()
		if served := w.requireCopiesAlike(); len(served) > 0 {
			w.failf("%d deleted points are back", len(served))
		}
		if len(w.asideOn(former)) == 0 {
			w.failf("the story is stuck before %s has files for the salvage", former)
		}
	})
}

// formerHolders returns the names that `purge` has to account for, besides those of the nodes that run or have seats.
func (w *world) formerHolders() (names []string) {
	for _, m := range w.running() {
		for _, node := range m.node.Seats.Purge(m.clock()).Replaced {
			names = append(names, node.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func TestAFormerHolderIsListedUntilItIsCleanOrScrapped(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.await(w.hireAdmin().confide))
		former, heir := w.settled(pointsRange).keepers[0], w.spare()
		w.holdDice(true)
		w.runFor(time.Second) // for the secret to reach its disk, if it was not among the first three
		former.stop(true)
		for _, id := range []cluster.RangeID{cluster.RootRange, pointsRange} {
			w.replace(id, former, heir, true)
		}
		w.deleteAll()
		listed := func() bool { return slices.Contains(w.formerHolders(), former.self.Name) }
		if w.runUntil(30*time.Second, func() bool { return !listed() }) {
			w.failf("%s is forgotten, with deleted points on its disk", former)
		}
		if w.chance(0.5) {
			for _, m := range w.running() {
				m.now(func() { m.node.Seats.Scrap(m.clock(), &protocol.ScrapRequest{Nodes: []string{former.self.Name}}) })
			}
		} else {
			// Until it hears that its seats are gone, it cannot be clean.
			w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
				e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return to == former && m.Kind != replica.KindCleanAsk })
				return false
			}
			former.start()
			former.unlucky = true
			if w.runUntil(12*time.Second, func() bool { return !listed() }) && len(w.secretsLeft()) > 0 {
				w.failf("%s is no longer listed, but a deleted value is in %v", former, w.secretsLeft())
			}
			w.weather.withhold = nil
		}
		if !w.runUntil(time.Minute, func() bool { return !listed() }) {
			w.failf("%s is still listed", former)
		}
		if left := w.secretsLeft(); len(left) > 0 {
			w.failf("no node is listed, but a deleted value is in %v", left)
		}
	})
}

func TestANodeThatHasLeftIsNoFormerHolder(t *testing.T) {
	script(t, func(w *world) {
		leaver := w.settled(pointsRange).keepers[0]
		w.spare()
		leaver.leaving = true
		if w.requireHealth(); slices.Contains(w.formerHolders(), leaver.self.Name) {
			w.failf("%s has left, and is still listed", leaver)
		}
	})
}
