package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

var upgradingSeeds = &seedSet{RunUpgrading, 20}

var upgradeBugs = []plantedBug{
	{
		name: "leave an outdated node running", file: "node/version.go", old: "n.takeDismissal(e)\n",
		new: "if !BUG {\nn.takeDismissal(e)\n}\n", story: "TestEarlierProgramsThatWerePausedStopOnceTheyWake",
	},
	{
		name: "log the program's version before the cluster has it", file: "node/replica/leader.go", old: "s.logVersion(s.host.version)",
		new: "if s.logVersion(s.host.version); BUG {\ns.logVersion(s.host.Spoken.Latest)\n}", seeds: upgradingSeeds,
	},
	{
		name: "let no envelope spread the version", file: "node/node.go", old: "n.Seats.RaiseVersion(e.Version)",
		new: "if !BUG {\nn.Seats.RaiseVersion(e.Version)\n}", seeds: upgradingSeeds, sign: "never finished",
	},
	{
		name: "finish an upgrade beside an earlier program", file: "node/version.go", old: "case request.Version > n.commonVersion():",
		new: "case !BUG && request.Version > n.commonVersion():", story: "TestAnEarlierProgramHoldsUpAnUpgradeOnlyWhileItRuns",
	},
}

func TestUpgradingSeeds(t *testing.T) {
	t.Parallel()
	total := Counts{}
	for seed := uint64(1); seed <= upgradingSeeds.count; seed++ {
		counts, err := upgradingSeeds.run(seed, nil)
		if err != nil {
			t.Errorf("%v\nreplay: %s --upgrade", err, ReplayCommand(seed, false))
		}
		total.add(counts)
	}
	if total["swap programs"] == 0 {
		t.Error("no seed swapped any program")
	}
}

// In TestUpgradingSeeds the order is taken amid faults only by chance.
func TestAnUpgradeIsFinishedInAStorm(t *testing.T) {
	t.Parallel()
	playSeeds(t, func(w *world) {
		w.foundedAt = earlierVersion
		w.scaleIndexLife()
		w.found()
		w.requireHealth()
		w.rollForward(w.machines)
		w.requireStatus(earlierVersion, len(w.machines))
		for i, fault := range w.shape.faults {
			w.shape.faults[i] = func(w *world) { w.orderFinish(); fault(w) }
		}
		if w.storm(); !w.finishOrdered {
			w.failf("the story is stuck before the order is taken")
		}
		w.upgradeAll()
		w.heal()
		w.finishUpgrade()
		w.requireService("after an upgrade")
		w.loseTwo()
	})
}

// There, too, a machine misses the end of the upgrade only by chance.
func TestAnEarlierProgramThatReturnsInAStormIsRefused(t *testing.T) {
	t.Parallel()
	playSeeds(t, func(w *world) {
		w.foundedAt = earlierVersion
		w.scaleIndexLife()
		w.found()
		w.requireHealth()
		straggler := w.machines[0]
		w.rollForward(w.machines[1:])
		straggler.stop(true)
		w.finishUpgrade()
		w.later(2*time.Second+w.upTo(time.Second), straggler.start)
		w.storm()
		if w.heal(); !straggler.upgraded && !straggler.gone {
			w.failf("%s goes on with its earlier program after the upgrade", straggler)
		}
		w.requireService("after an upgrade")
		w.loseTwo()
	})
}

func calmBeforeUpgrade(w *world) {
	calm(w)
	w.foundedAt = earlierVersion
}

func (w *world) restartAs(m *machine, upgraded bool) {
	m.stop(false)
	m.upgraded = upgraded
	m.start()
}

func (w *world) rollForward(machines []*machine) {
	for _, m := range machines {
		w.restartAs(m, true)
		w.requireHealth()
	}
}

func (w *world) requireStatus(version format.Version, upgraded int) {
	var status protocol.Status
	if !w.runUntil(30*time.Second, func() bool {
		status = w.machines[len(w.machines)-1].node.Status().Status
		return status.Version == int(version) && status.NodesUpgraded == upgraded && status.RangesUpgrading == 0
	}) {
		w.failf("status should have version %d and %d upgraded nodes, but is %+v", version, upgraded, status)
	}
}

// requireDismissal waits for the machine to exit. The operator then gives it the next program.
func (w *world) requireDismissal(m *machine) {
	if !w.runUntil(5*time.Second, func() bool { return m.upgraded }) {
		w.failf("%s goes on with its earlier program after the upgrade", m)
	}
}

// Left running, they would take the others for dead, and take an operator's order to forget them.
func TestEarlierProgramsThatWerePausedStopOnceTheyWake(t *testing.T) {
	tellShaped(t, calmBeforeUpgrade, func(w *world) {
		w.holdDice(true)
		w.rollForward(w.machines[2:])
		for _, m := range w.machines[:2] {
			m.paused = true
		}
		w.finishUpgrade()
		for _, m := range w.machines[:2] {
			m.resume()
		}
		for _, m := range w.machines[:2] {
			w.requireDismissal(m)
		}
		w.heal()
		w.requireService("afterwards")
	})
}

func TestAnEarlierProgramHoldsUpAnUpgradeOnlyWhileItRuns(t *testing.T) {
	tellShaped(t, calmBeforeUpgrade, func(w *world) {
		straggler := w.machines[0]
		w.rollForward(w.machines[1:])
		w.requireStatus(earlierVersion, cluster.Voters-1)
		w.runUntil(3*time.Second, func() bool { w.orderFinish(); return false })
		if w.finishOrdered {
			w.failf("the upgrade went on beside an earlier program")
		}

		straggler.stop(true)
		w.finishUpgrade()
		w.requireStatus(nextVersion, 0)
		w.requireService("without the straggler")

		w.lull = true // which keeps the operator from starting it again
		straggler.start()
		w.requireDismissal(straggler)
		w.underLoad(func() { w.runFor(8 * time.Second) })
		problems := w.machines[1].node.Status().Status.Problems
		if !slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, "m0 has a program that is too old") }) {
			w.failf("status does not say what is wrong with the straggler: %q", problems)
		}
		w.heal()
		w.finishUpgrade()
		w.requireService("with the straggler")
	})
}

func TestAnOldDiskAndANewNodeTakeTheClustersVersion(t *testing.T) {
	tellShaped(t, calmBeforeUpgrade, func(w *world) {
		restored := w.machines[0]
		image := restored.disk.Clone()
		w.rollForward(w.machines)
		w.finishUpgrade()

		restored.stop(true)
		restored.restore(image)
		restored.start()
		// The early one may join through the old disk, before that has heard the version.
		early := w.addMachine()
		early.start()
		w.requireDismissal(early)
		late := w.addMachine()
		late.start()
		w.requireDismissal(late)
		w.heal()
		w.until("the newcomers join", func() bool { return early.node.Ready() && late.node.Ready() })
		// Nobody orders it again.
		w.runFor(time.Second)
		for _, m := range []*machine{restored, early, late} {
			if own := m.upgradeProgress(); own.Stored != nextVersion {
				w.failf("%s stands at %+v", m, own)
			}
		}
		w.requireService("afterwards")
	})
}

func TestAClusterIsFoundedAtTheLatestVersionThatAllSpeak(t *testing.T) {
	for earlier, want := range []format.Version{nextVersion, earlierVersion} {
		t.Run(fmt.Sprint(earlier, " earlier"), func(t *testing.T) {
			t.Parallel()
			playSeeds(t, func(w *world) {
				calmBeforeUpgrade(w)
				for i := range cluster.Voters {
					w.addMachine().upgraded = i < cluster.Voters-earlier
				}
				w.shape.machines = 0
				w.found()
				w.requireHealth()
				w.runFor(time.Second)
				for _, m := range w.machines {
					if own := m.upgradeProgress(); own.Stored != want || own.RangesBehind > 0 {
						w.failf("%s stands at %+v", m, own)
					}
				}
			})
		})
	}
}

// A waiting node calls only some of the others, and the founder goes by its own callers.
func TestInitShutsOutNoEarlierProgramAmongMany(t *testing.T) {
	t.Parallel()
	var symptom error
	_, err := play(1, nil, func(w *world) {
		calmBeforeUpgrade(w)
		for range 23 {
			w.addMachine().upgraded = true
		}
		earlier := w.addMachine()
		w.startAll()
		w.runFor(30 * time.Second)
		founder := w.machines[max(0, slices.IndexFunc(w.machines, func(m *machine) bool { return m.upgraded && len(m.upgradeProgress().OlderPeers) == 0 }))]
		w.finishOrdered = true // so that a refusal ends the program, and not the story
		founder.now(func() { founder.node.Init(founder.clock(), protocol.InitRequest{}, func(protocol.Fault) {}) })
		w.until("the last machine has joined", func() bool { return earlier.process != nil && earlier.node.Ready() })
		if earlier.upgraded {
			symptom = fmt.Errorf("the cluster is founded at version %d, and %s has to be upgraded", w.Version(), earlier)
		}
	})
	must(t, err)
	must(t, symptom)
}
