package sim

import (
	"errors"
	"io"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/wire/protocol"
)

// Before an upgrade, a machine passes for the earlier program by speaking no more than earlierVersion.
const earlierVersion, nextVersion = format.Latest - 1, format.Latest

// Version is the cluster's, for clients.
func (w *world) Version() format.Version {
	for _, m := range w.running() {
		w.version = max(w.version, m.node.Version())
	}
	return max(w.version, format.Earliest)
}

// RunUpgrading is Run with an operator who swaps machines' programs back and forth in one storm, and finishes the upgrade in the next.
func RunUpgrading(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, func(w *world) {
		w.foundedAt = earlierVersion
		w.scaleIndexLife()
		w.found()
		faults := w.shape.faults
		w.shape.faults = append(slices.Clone(faults), slices.Repeat([]func(*world){swapProgram}, 1+len(faults)/2)...)
		w.storm()
		w.heal()
		w.requireService("between two programs")
		w.requireWayBack()

		w.shape.faults = append(slices.Clone(faults), slices.Repeat([]func(*world){upgradeSome, (*world).orderFinish}, 1+len(faults)/2)...)
		w.storm()
		w.upgradeAll()
		w.heal()
		w.finishUpgrade()
		w.requireService("after an upgrade")
		w.loseTwo()
	})
}

func (w *world) earlierProgram() format.Span {
	return format.Span{Earliest: format.First, Latest: w.foundedAt}
}

func (m *machine) spoken() format.Span {
	if m.w.foundedAt != 0 && !m.upgraded {
		return m.w.earlierProgram()
	}
	return format.Spoken()
}

// checkServes takes a seat's answer to a call.
func (m *machine) checkServes(id cluster.RangeID, fault protocol.Fault) {
	if v, known := m.node.Seats.VersionOf(id); fault.Code == protocol.OK && known && v < m.spoken().Earliest {
		m.w.failf("%s serves a call in range %s, which has only logged version %d", m, id, v)
	}
}

// mayBeOutdated reports whether the machine's program may rightly be refused.
func (m *machine) mayBeOutdated() bool { return m.w.finishOrdered && !m.upgraded }

// refusedAsNewer has the operator upgrade a machine that has stopped at something newer, and reports whether it did.
func (m *machine) refusedAsNewer(err error) bool {
	if !errors.Is(err, format.ErrNewer) {
		return false
	}
	if !m.mayBeOutdated() {
		m.w.failf("%s cannot go back to its earlier program: %v", m, err)
	}
	m.w.note("earlier program refused", m)
	m.stop(false)
	m.upgraded = true
	return true
}

// install replaces the program of a machine, by a crash or a clean stop.
func (w *world) install(m *machine, upgraded bool) {
	swap := func() { m.upgraded = upgraded }
	if w.chance(0.5) {
		w.crash(m, swap)
		return
	}
	m.part(w.upTo(300*time.Millisecond), func() {
		swap()
		w.later(w.outage(), m.start)
	})
}

func swapProgram(w *world) {
	if m := w.victim(); m != nil {
		w.note("swap programs", m)
		w.install(m, !m.upgraded)
	}
}

func upgradeSome(w *world) {
	for _, m := range w.running() {
		if !m.upgraded && w.chance(0.6) {
			w.install(m, true)
		}
	}
}

func (w *world) upgradeAll() {
	for _, m := range w.machines {
		if !m.upgraded {
			m.stop(false)
			m.upgraded = true
		}
	}
}

// orderFinish is bolder than `upgrade finish`, which first asks every node. Machines with the earlier program may be running.
func (w *world) orderFinish() {
	for _, m := range w.running() {
		m.now(func() {
			if m.node.FinishUpgrade(&protocol.UpgradeRequest{Version: nextVersion}).Code == protocol.OK {
				w.finishOrdered = true
			}
		})
	}
}

func (m *machine) upgradeProgress() protocol.UpgradeProgress {
	return m.node.Roster(new(protocol.RosterRequest)).Upgrade
}

// finishUpgrade needs a healthy cluster.
func (w *world) finishUpgrade() {
	var behind *machine
	finished := func() bool {
		w.orderFinish()
		for _, behind = range w.running() {
			if own := behind.upgradeProgress(); behind.upgraded && (own.Stored != nextVersion || own.RangesBehind > 0) {
				return false
			}
		}
		return true
	}
	if !w.runUntil(healLimit, finished) {
		w.failf("the upgrade never finished on %s: %+v", behind, behind.upgradeProgress())
	}
	for _, m := range w.running() {
		if err := m.openEarlier(); m.upgraded && !errors.Is(err, format.ErrNewer) {
			w.failf("the earlier program takes the folder of %s after the upgrade: %v", m, err)
		}
	}
}

func (w *world) requireWayBack() {
	for _, m := range w.running() {
		if err := m.openEarlier(); errors.Is(err, format.ErrNewer) {
			w.failf("%s could not go back to its earlier program: %v", m, err)
		}
	}
}

// openEarlier starts the earlier program on a copy of the disk.
func (m *machine) openEarlier() (err error) {
	defer func() {
		if value := recover(); value != nil {
			if err, _ = value.(error); !errors.Is(err, format.ErrNewer) {
				panic(value)
			}
		}
	}()
	w := m.w
	opened, err := node.Open(node.Config{
		Self: m.self, Disk: m.disk.Clone(), Rand: w.fork(), Heartbeat: node.DefaultHeartbeat, Tuning: w.shape.tuning, Policy: w.shape.policy,
		Log: w.shape.log, Store: w.shape.store, Logger: w.logger("a copy of " + m.self.Name), WallClock: m.wallClock, Spoken: w.earlierProgram(),
	}, time.Second)
	if err != nil {
		return err
	}
	return opened.Close()
}
