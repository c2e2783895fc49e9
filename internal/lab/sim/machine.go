package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/gather"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
)

// machine stands in for package server: it drives one node, and does its disk work after delays.
type machine struct {
	random
	w    *world
	self cluster.Node
	disk *vfs.Memory
	// seeds, if set, takes the place of the world's.
	seeds []string
	// cluster is its --cluster.
	cluster string
	// images are earlier states of the disk, which an operator may restore.
	images []*vfs.Memory
	*process

	// lost means that the disk has lost data, and the cluster has yet to make up for it.
	lost bool
	// unscrubbed means that it has damage which the node may not have found.
	unscrubbed bool
	// mistaken means that it has been forgotten, since the last healing, though it was to come back.
	mistaken bool
	gone     bool
	leaving  bool
	// upgraded matters in a world that begins before an upgrade.
	upgraded bool
	// hasHeld is the ranges that it has been seen to have a seat in.
	hasHeld map[cluster.RangeID]bool
	// stores is what its disk held when it was last looked at.
	stores       []store.Status
	stalledUntil time.Duration
	// flushLag delays its flushes, and syncLag its syncs.
	flushLag, syncLag time.Duration
	// slowdown multiplies the cost of all its work, if it is above 1.
	slowdown float64
	full     bool
	// stoppedAt is when its latest process ended, with seats in stoppedIn.
	stoppedAt time.Duration
	stoppedIn []cluster.RangeID
}

// process is one start of a machine. It is nil while the machine is down.
type process struct {
	// joins is its --join.
	joins []string
	// resumed has the ranges in which it went on from a clean stop.
	resumed                map[string]bool
	node                   *node.Node
	began                  time.Duration
	clockRate              float64
	paused                 bool
	backlog                []func()
	syncBegan, longestSync time.Duration
	flushing               bool
	mending                map[cluster.RangeID]bool
	// refusedCopy has the ranges whose last attempt to copy got nothing.
	refusedCopy map[cluster.RangeID]bool
	onStop      []func()
	// prover is the node's own client.
	prover   *client
	settlers []*client
	gatherer *gather.Gatherer
	processor
	intake
	wakeAt time.Duration
	// stamped means that its folder no longer looks like a copy.
	stamped bool
	// failing means that its disk is about to return errors.
	failing bool
	trap    *trap
	// divert, if set, ends each turn in place of dispatch.
	divert func([]node.Packet)
	// unlucky makes its balancer lose every throw, so that it begins only what it must.
	unlucky bool
	// owed is what had been committed when it began.
	owed map[cluster.RangeID]cluster.Position
	// syncedEnds is where each log ended at the latest sync.
	syncedEnds map[cluster.RangeID]cluster.Position
	// bases caches what the snapshots at the bases of its logs say.
	bases map[cluster.RangeID]*rangestate.State
}

// dice are a balancer's source of chance.
type dice struct {
	of   *process
	fair *rand.Rand
}

func (d dice) Uint64() uint64 {
	if d.of.unlucky {
		return math.MaxUint64
	}
	return d.fair.Uint64()
}

func (m *machine) String() string { return m.self.Name }

func (w *world) addMachine() *machine {
	name := fmt.Sprintf("m%d", len(w.machines))
	m := &machine{random: w.newStream("machine"), w: w, self: cluster.Node{Name: name, Addr: name + ":1"}, disk: vfs.NewMemory(), hasHeld: map[cluster.RangeID]bool{}}
	if w.shape.zones > 0 {
		m.self.Zone = fmt.Sprintf("z%d", len(w.machines)%w.shape.zones)
	}
	w.machines, w.byAddr[m.self.Addr] = append(w.machines, m), m
	return m
}

func (w *world) seeds() []string {
	var addrs []string
	for _, m := range w.machines {
		if !m.gone && len(addrs) < 3 {
			addrs = append(addrs, m.self.Addr)
		}
	}
	// Emptied nodes that name only each other join nothing, so the operator adds one that has its disk.
	kept := func(m *machine) bool { return !m.gone && !m.lost }
	if at := slices.IndexFunc(w.machines, kept); at >= 0 && !slices.Contains(addrs, w.machines[at].self.Addr) {
		addrs = append(addrs, w.machines[at].self.Addr)
	}
	return addrs
}

func (m *machine) clock() time.Duration {
	return time.Second + time.Duration(float64(m.w.now-m.began)*m.clockRate)
}

func (m *machine) start() {
	w := m.w
	if m.process != nil || m.gone {
		return
	}
	w.logf("start %s", m)
	m.process = &process{
		began: w.now, clockRate: pick(m, w.shape.clockRates...), owed: w.committed(),
		mending: map[cluster.RangeID]bool{}, bases: map[cluster.RangeID]*rangestate.State{},
		syncedEnds: map[cluster.RangeID]cluster.Position{}, refusedCopy: map[cluster.RangeID]bool{},
	}
	own, seeds := m.fork(), m.seeds
	if seeds == nil {
		seeds = w.seeds()
	}
	m.joins, m.resumed = seeds, map[string]bool{}
	var err error
	m.node, err = node.Open(node.Config{
		Self: m.self, Seeds: seeds, Cluster: m.cluster, Disk: m.disk, Rand: own, Dice: rand.New(dice{m.process, own}), Heartbeat: node.DefaultHeartbeat,
		Tuning: w.shape.tuning, Pins: w.shape.pins, Policy: w.shape.policy, Log: w.shape.log, Store: w.shape.store, Logger: slog.New(resumptions{w.logger(m.self.Name).Handler(), m.resumed, ""}),
		WallClock: m.wallClock, Spoken: m.spoken(),
	}, m.clock())
	if err != nil {
		m.process = nil
		m.diskFailed(err)
		return
	}
	m.stamped = m.node.OwnsFolder()
	m.after(m.upTo(replica.TickInterval), m.keepHouse)
}

// stop ends the process. Without power loss, what it had not synced is still in the page cache.
func (m *machine) stop(powerLoss bool) {
	if p := m.process; p != nil {
		m.lookAtStores()
		m.w.noteCommits(m)
		m.stoppedAt, m.stoppedIn = m.w.now, m.node.Seats.Ranges()
		m.process = nil
		for _, notify := range p.onStop {
			notify()
		}
	}
	m.disk.SetHook(nil)
	if powerLoss {
		m.disk.Crash(m.rand)
	} else {
		m.disk.Kill()
	}
}

var errInjected = errors.New("injected disk error")

func (m *machine) diskFailed(err error) {
	if m.refusedAsNewer(err) {
		m.w.later(m.upTo(2*time.Second), m.start)
		return
	}
	if !errors.Is(err, errInjected) && !errors.Is(err, syscall.ENOSPC) && !m.lost {
		m.w.failf("%s: a healthy disk gave an error: %v", m, err)
	}
	m.w.logf("%s stops: %v", m, err)
	m.stop(m.chance(0.7))
	m.w.later(m.upTo(2*time.Second), m.start)
}

// after runs work in this process, if it is still running then. A paused process runs it on waking.
func (m *machine) after(delay time.Duration, work func()) { m.timer(delay, func() { m.now(work) }) }

// timer runs work outside the process, if that is still running then.
func (m *machine) timer(delay time.Duration, work func()) {
	p := m.process
	if p == nil {
		return
	}
	m.w.after(delay, func() {
		if m.process == p {
			work()
		}
	})
}

// now runs work in whichever process is there, ahead of its queues, and has a turn of the loop follow.
// It must not be called from inside one.
func (m *machine) now(work func()) {
	m.inProcess(func() {
		m.post(node.Control, 0, func() {})
		work()
	})
}

func (m *machine) inProcess(work func()) {
	switch {
	case m.process == nil:
	case m.paused:
		m.backlog = append(m.backlog, work)
	default:
		m.do(work)
	}
}

// catchDiskError is deferred around work that may read the log, as in a real node's loop.
func (m *machine) catchDiskError() {
	switch value := recover().(type) {
	case nil:
	case replica.DiskError:
		m.diskFailed(value)
	default:
		panic(value)
	}
}

func (m *machine) do(work func()) {
	defer m.catchDiskError()
	p := m.process
	if work(); m.process == p {
		m.runCore()
	}
}

func (m *machine) resume() {
	if m.process == nil || !m.paused {
		return
	}
	backlog := m.backlog
	m.paused, m.backlog = false, nil
	for _, work := range backlog {
		m.timer(0, func() { m.inProcess(work) })
	}
}

// dispatch ends a turn of the loop.
func (m *machine) dispatch(packets []node.Packet) {
	w := m.w
	if m.divert != nil {
		m.divert(packets)
		return
	}
	for _, packet := range packets {
		w.carry(m, packet)
	}
	for _, read := range m.node.Seats.LogReads() {
		m.after(m.diskDelay(time.Millisecond), func() {
			read.Read()
			m.compute(flow.Bulk, w.shape.prices.moving(read.Bytes()), func() { m.post(node.Entries, read.Bytes(), read.Done) })
		})
	}
	// Late enough that readers often come first. The turn has paid for it.
	for _, feed := range m.node.Stores.Feeds(true) {
		m.timer(w.shape.slowFlush, feed.Run)
	}
	m.settle()
	m.raiseEra()
	if at := m.node.WakeAt(); at != m.wakeAt || at <= m.clock() {
		m.wakeAt = at
		m.after(time.Duration(float64(at-m.clock())/m.clockRate)+time.Microsecond, func() {})
	}
	if _, needed := m.node.Seats.NeedsSync(); needed && m.syncBegan == 0 {
		m.syncBegan = w.now
		m.after(w.shape.leastSync+m.diskDelay(w.shape.slowDisk), m.sync)
	}
	select {
	case <-m.node.Stores.Wake():
		if !m.flushing {
			m.flushing = true
			m.after(m.flushLag+m.diskDelay(w.shape.slowFlush), m.flush)
		}
	default:
	}
}

func (m *machine) diskDelay(usual time.Duration) time.Duration {
	return max(0, m.stalledUntil-m.w.now) + m.upTo(usual)
}

// diskStep reports whether a step went well. After a full disk it runs retry later.
func (m *machine) diskStep(err error, retry func()) bool {
	if errors.Is(err, syscall.ENOSPC) {
		m.after(250*time.Millisecond, retry)
	} else if err != nil {
		m.diskFailed(err)
	}
	return err == nil
}

func (m *machine) sync() {
	if m.stalledUntil > m.w.now {
		m.after(m.diskDelay(m.w.shape.slowDisk), m.sync)
		return
	}
	m.node.Log.Submit()
	if ticket, err := m.node.SyncLog(); m.diskStep(err, m.sync) {
		for _, id := range m.node.Seats.Ranges() {
			m.syncedEnds[id] = m.node.Log.Group(id).Last()
		}
		m.after(m.syncLag+m.upTo(m.w.shape.slowDisk/4), func() {
			m.longestSync, m.syncBegan = max(m.longestSync, m.w.now-m.syncBegan), 0
			m.node.Seats.Synced(m.clock(), ticket)
		})
	}
}

func (m *machine) flush() {
	if more, err := m.node.Stores.Flush(); m.diskStep(err, m.flush) {
		if m.flushing = more; more {
			m.after(m.diskDelay(m.w.shape.slowFlush/8), m.flush)
		}
	}
}

func (m *machine) keepHouse() {
	n, w := m.node, m.w
	m.after(250*time.Millisecond, m.keepHouse)
	free, total, _ := m.disk.Space()
	if m.syncBegan != 0 {
		m.longestSync = max(m.longestSync, w.now-m.syncBegan)
	}
	n.SetGauges(node.Gauges{
		CPU: m.used, Cores: 1, Looped: m.looped, Refused: m.refused, Free: free, Total: total,
		Stalled: m.syncBegan != 0 && w.now-m.syncBegan > time.Second, LongestSync: m.longestSync,
	})
	m.longestSync = 0
	if m.leaving && n.Leave().Done {
		w.note("left", m)
		m.gone = true
		m.stop(true)
		return
	}
	if !m.stamped && n.OwnsFolder() {
		m.stamped = n.RenewStamps() == nil
	}
	if errors.Is(n.Refusal(), format.ErrNewer) {
		m.diskFailed(n.Refusal())
		return
	}
	_ = n.SaveVersion() // the next time may do better
	if free > total/2 && !m.diskStep(n.Log.Stock(), func() {}) {
		return
	}
	m.startRepairs()
	m.prove()
	m.followRetention()
	for more := w.now >= w.verifyFrom; more; {
		var err error
		if _, more, err = n.Stores.Verify(); !m.diskStep(err, func() {}) {
			return
		}
	}
	var err error
	switch m.rand.IntN(16) {
	case 0:
		_ = n.SaveHints(n.Hints()) // only hints
		_ = n.SaveLineage(n.Lineage())
	case 1, 2:
		err = n.Log.Clean()
	case 3:
		_, err = n.Stores.Scrub()
	case 4, 5, 6, 7:
		if w.now >= w.compactFrom {
			_, err = n.Stores.Compact()
		}
	}
	if n.Log.ReadFailed() {
		err = errInjected
	}
	m.diskStep(err, func() {})
}

func (m *machine) lookAtStores() {
	m.stores = m.stores[:0]
	for _, st := range m.node.Stores.Stores() {
		m.stores = append(m.stores, st.Status())
	}
}
