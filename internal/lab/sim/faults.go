package sim

import (
	"slices"
	"strings"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// maxLostDisks is the most that the promises cover.
const maxLostDisks = 2

const ampleDisk = 1 << 40

var allFaults = []func(*world){
	crashOne, crashOne, crashSeveral, crashInDiskStep, pause, partition, badWeather,
	takeImage, oldDisk, rollBackNewest, corruptSegment, corruptLog, fillDisk, stallDisk,
	join, leave, destroy, stirRanges, stirRanges, newClient,
	jamLinks, loseNarrowCommit, dieInChange, replaceAbsentKeeper, forgetByMistake,
	slowMachine, steadyDelay, overload,
}

// victim returns a running machine, often a leader, or nil.
func (w *world) victim() *machine {
	candidates := w.running()
	if len(candidates) == 0 {
		return nil
	}
	m := pick(w, candidates...)
	if m.node.Machine().Leads == 0 {
		m = pick(w, candidates...)
	}
	return m
}

func (w *world) outage() time.Duration {
	return w.upTo(pick(w, 100*time.Millisecond, 2*time.Second, 8*time.Second))
}

// crash stops a machine, lets meanwhile change its disk, and starts it again later.
func (w *world) crash(m *machine, meanwhile func()) {
	m.stop(w.chance(0.7))
	if meanwhile != nil {
		meanwhile()
	}
	w.later(w.outage(), m.start)
}

func crashOne(w *world) {
	if m := w.victim(); m != nil {
		w.note("crash", m)
		w.crash(m, nil)
	}
}

func crashSeveral(w *world) {
	share := pick(w, 0.4, 1)
	w.note("blackout")
	for _, m := range w.running() {
		if w.chance(share) {
			w.crash(m, nil)
		}
	}
}

// crashInDiskStep fails the disk in the middle of a sync, flush, compaction or copy.
func crashInDiskStep(w *world) {
	m := w.victim()
	if m == nil {
		return
	}
	m.failDiskAfter(w.rand.IntN(30))
}

func (m *machine) failDiskAfter(countdown int) {
	m.w.note("disk error", m)
	m.failing = true
	m.disk.SetHook(func(op vfs.Op, _ string) error {
		if !op.Mutates() {
			return nil
		}
		if countdown--; countdown < 0 {
			return errInjected
		}
		return nil
	})
}

func pause(w *world) {
	if m := w.victim(); m != nil {
		w.pause(m)
	}
}

func (w *world) pause(m *machine) {
	if m.process != nil {
		w.note("pause", m)
		m.paused = true
		w.later(w.outage(), m.resume)
	}
}

func partition(w *world) {
	cut := links{}
	kind := pick(w, "partition", "one-way partition", "bridged partition", "scattered cuts")
	bridge, share := pick(w, w.machines...), pick(w, 0.2, 0.5)
	apart := slices.DeleteFunc(slices.Clone(w.machines), func(*machine) bool { return !w.chance(share) })
	for _, a := range w.machines {
		for _, b := range w.machines {
			across := slices.Contains(apart, a) != slices.Contains(apart, b)
			switch kind {
			case "one-way partition":
				across = across && slices.Contains(apart, a) == (share < 0.5)
			case "bridged partition":
				across = across && a != bridge && b != bridge
			case "scattered cuts":
				across = w.chance(share / 2)
			}
			cut[[2]*machine{a, b}] = across
		}
	}
	w.note(kind, apart...)
	w.weather.cut = cut
	w.later(w.outage(), func() { clear(cut) })
}

// jamLinks lets heartbeats through from a machine, but not its entries.
func jamLinks(w *world) {
	if m := w.victim(); m != nil {
		jammed := links{}
		jammed.part([]*machine{m}, slices.DeleteFunc(w.running(), func(*machine) bool { return w.chance(0.5) }))
		w.note("jammed links", m)
		w.weather.jammed = jammed
		w.later(w.outage(), func() { clear(jammed) })
	}
}

func badWeather(w *world) {
	w.note("bad weather")
	w.weather.loss, w.weather.duplication, w.weather.straggling = pick(w, 0, 0.02, 0.2), pick(w, 0, 0.05, 0.3), pick(w, 0, 0.02, 0.2)
}

func takeImage(w *world) {
	for _, m := range w.running() {
		m.images = append(m.images, m.disk.Clone())
	}
}

// mayLose reports whether the machine's disk may be lost, and counts it as lost if so.
func (w *world) mayLose(m *machine) bool {
	if m == nil || !m.lost && w.lostDisks() >= maxLostDisks {
		return false
	}
	m.lost = true
	return true
}

// forgiveLosses renews the allowance of lost disks once the cluster has made up for them.
func (w *world) forgiveLosses() {
	if w.lostDisks() > 0 && w.trouble() == "" {
		for _, m := range w.machines {
			// A destroyed or emptied learner may yet be made a voter, on the strength of its last report.
			owes := func(route cluster.Route) bool { _, ok := route.SeatOn(m.self.Name); return ok && !m.serves(route.ID) }
			if m.lost && !m.unscrubbed && !m.mistaken && (m.gone || m.synced()) && !slices.ContainsFunc(w.newestRoutes(), owes) {
				w.logf("%s is made up for", m)
				m.lost = false
			}
		}
	}
}

// synced reports whether the machine runs, and would keep through a power loss what it has caught up on.
func (m *machine) synced() bool {
	if m.process == nil {
		return false
	}
	ticket, _ := m.node.Seats.NeedsSync()
	return m.node.Seats.Durable(ticket)
}

func oldDisk(w *world) { w.rollBack(w.victim()) }

// restore rolls the disk back in place, which its node cannot notice.
func (m *machine) restore(image *vfs.Memory) {
	m.w.note("old disk", m)
	m.disk, m.lost = image.Clone(), true
	m.disk.Crash(m.rand)
	m.disk.SetCapacity(ampleDisk)
}

func (w *world) rollBack(m *machine) {
	if !w.mayLose(m) {
		return
	}
	w.crash(m, func() {
		if len(m.images) == 0 || w.chance(0.3) {
			w.note("empty disk", m)
			m.disk = vfs.NewMemory()
			return
		}
		at := w.rand.IntN(len(m.images))
		if m.restore(m.images[at]); at%2 == 0 && !w.copiesNoFolder {
			w.note("copied folder", m)
			m.disk = m.disk.Copy()
		}
	})
}

// rollBackNewest takes the disks that a range can least spare, and cuts off the next.
func rollBackNewest(w *world) {
	routes := w.newestRoutes()
	if len(routes) == 0 {
		return
	}
	id := pick(w, routes...).ID
	holders := slices.DeleteFunc(w.running(), func(m *machine) bool { return m.node.Log.Lookup(id) == nil })
	w.rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	slices.SortStableFunc(holders, func(a, b *machine) int {
		return int(b.node.Log.Group(id).Last().Index - a.node.Log.Group(id).Last().Index)
	})
	for i, m := range holders[:min(len(holders), cluster.Quorum)] {
		if i < maxLostDisks {
			w.rollBack(m)
		} else {
			w.pause(m)
		}
	}
}

func (m *machine) corrupt(folder string) {
	files := slices.DeleteFunc(m.disk.Files(), func(name string) bool {
		return !strings.HasPrefix(name, folder) || strings.HasPrefix(name, folder+"stamp") // a stamp has no byte
	})
	if len(files) == 0 {
		return
	}
	name := pick(m.w, files...)
	if data, _ := vfs.ReadFile(m.disk, name); len(data) > 0 && m.disk.Corrupt(name, m.w.rand.Int64N(int64(len(data)))) == nil {
		m.w.note("corrupt "+folder, m)
	}
}

func corruptSegment(w *world) {
	if m := w.victim(); w.mayLose(m) {
		m.corrupt("points/")
		m.unscrubbed = true
	}
}

func corruptLog(w *world) {
	if m := w.victim(); w.mayLose(m) {
		if m.corrupt("log/"); w.chance(0.5) {
			w.crash(m, nil)
		}
		m.unscrubbed = true
	}
}

func fillDisk(w *world) {
	if m := w.victim(); m != nil {
		w.note("full disk", m)
		free, total, _ := m.disk.Space()
		m.disk.SetCapacity(total - free + w.rand.Int64N(4096))
		m.full = true
		w.later(w.outage(), m.makeRoom)
	}
}

func (m *machine) makeRoom() {
	if m.full && m.process != nil && m.node.Log.OnReserve() {
		m.w.counts["full disks that took a reserve"]++
	}
	m.disk.SetCapacity(ampleDisk)
	m.full = false
}

func stallDisk(w *world) {
	if m := w.victim(); m != nil {
		w.note("stalled disk", m)
		m.stalledUntil = max(m.stalledUntil, w.now+w.outage()) // a sync that is already held waits out the first stall
	}
}

const maxMachines, maxForcedRanges = 14, 12

func join(w *world) {
	if len(w.machines) < maxMachines {
		m := w.addMachine()
		w.note("join", m)
		m.start()
	}
}

// replaceable returns a machine that may go for good, once another has been added in its stead.
func (w *world) replaceable() *machine {
	m := w.victim()
	if m == nil || m.leaving || len(w.machines) >= maxMachines {
		return nil
	}
	return m
}

func leave(w *world) {
	if m := w.replaceable(); m != nil {
		w.note("leave", m)
		m.leaving = true
		join(w)
	}
}

func destroy(w *world) {
	if m := w.replaceable(); w.mayLose(m) {
		w.destroy(m)
		w.later(w.outage(), func() { w.forget(m, false) })
	}
}

func (w *world) destroy(m *machine) {
	w.note("destroy", m)
	m.stop(true)
	m.gone, m.disk, m.stores = true, vfs.NewMemory(), nil
	join(w)
}

// forget does what `node forget` does, again and again as an operator would while status asks for it.
func (w *world) forget(gone *machine, acceptLoss bool) {
	w.forgetOnce(gone, acceptLoss)
	w.later(2*time.Second, func() { w.forget(gone, acceptLoss) })
}

func (w *world) forgetOnce(gone *machine, acceptLoss bool) {
	var extents []protocol.Extent
	for _, m := range w.running() {
		extents = append(extents, m.node.Seats.Extents()...)
	}
	living := protocol.Nested(extents)
	for _, m := range w.running() {
		request := protocol.ForgetRequest{Nodes: []string{gone.self.Name}, AcceptLoss: acceptLoss, Living: living}
		for _, seat := range m.rosterOf(gone).Seats {
			request.Seats = append(request.Seats, protocol.ForgottenSeat{Range: seat.Range, Seat: seat.Seat})
		}
		if m.process == nil {
			continue
		}
		delay := w.latency()
		w.orderedUntil = max(w.orderedUntil, w.now+delay)
		m.after(delay, func() { m.node.Seats.Forget(m.clock(), &request) })
	}
}

func (m *machine) rosterOf(named *machine) protocol.RosterReply {
	defer m.catchDiskError()
	return m.node.Roster(&protocol.RosterRequest{Names: []string{named.self.Name}})
}

// forgetByMistake gives up a machine that is only paused or down. It counts as a lost disk.
func forgetByMistake(w *world) {
	m := w.victim()
	if !w.mayLose(m) {
		return
	}
	w.note("forgotten by mistake", m)
	if m.mistaken = true; w.chance(0.7) {
		w.pause(m)
	} else {
		w.crash(m, nil)
	}
	w.forgetOnce(m, false)
}

// stirRanges makes changes that no policy would, as far as the replication layer allows them.
func stirRanges(w *world) {
	m := w.victim()
	if m == nil {
		return
	}
	m.after(0, func() {
		for _, r := range m.node.Seats.Led(m.clock()) {
			seat := pick(w, r.Descriptor.Seats...)
			switch w.rand.IntN(5) {
			case 0, 1:
				if len(w.newestRoutes()) < maxForcedRanges && halve(&r, w.chance(0.5), uint8(w.rand.IntN(3))) {
					w.note("forced split", m)
				}
			case 2:
				for _, i := range w.rand.Perm(len(w.machines)) {
					if to := w.machines[i]; !to.gone && r.Replace(seat.ID, to.self, w.chance(0.5)) {
						w.note("forced move", m, to)
						break
					}
				}
			case 3:
				if r.SetKeeper(seat.ID, !seat.Keeper) {
					w.note("forced role", m)
				}
			case 4:
				r.Transfer(seat.ID)
			}
		}
	})
}

// newClient reads from an empty cache. It writes nothing, so that each key keeps one writer.
func newClient(w *world) {
	c := w.newClientOf(w.random)
	c.query(c.drawQuery(c.random), func(error) {})
}
