package treesim

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/tree"
)

const (
	// detectAfter is how long partners take to notice silence, and electAfter to have a new leader.
	detectAfter = time.Second
	electAfter  = 1500 * time.Millisecond

	seatBytes = 1 << 30
	capacity  = 1 << 40
)

func (w *world) switchOn(m *machine) {
	m.tree = tree.New(tree.Config{Self: m.node, Rand: w.newRand(), Seeds: m.seeds, Hints: m.hints, TopSize: w.TopSize})
	must(m.tree.HintsError())
	m.hints = nil
	w.notice(m)
	w.after(electAfter, func() { w.elect(m) })
}

// switchOff keeps the machine's hints if it is to come back with its disk.
func (w *world) switchOff(m *machine, keepHints bool) {
	if keepHints {
		m.hints = m.tree.Hints()
	}
	m.tree, m.offAt = nil, w.now
	w.noticeLater(m)
}

// partition cuts the given machines off from the rest. With none, it heals.
func (w *world) partition(minority []*machine) {
	var moved []*machine
	for _, m := range w.machines {
		if m.side != 0 {
			m.side, moved = 0, append(moved, m)
		}
	}
	for _, m := range minority {
		m.side, moved = 1, append(moved, m)
	}
	w.partitionedAt = w.now
	for _, s := range w.shape().spans {
		s.beforeCut = s.Changed
	}
	for _, m := range moved {
		w.noticeLater(m)
	}
}

func (w *world) noticeLater(m *machine) {
	w.after(detectAfter, func() { w.notice(m) })
	w.after(electAfter, func() { w.elect(m) })
}

// notice brings a machine and its partners up to date with each other.
func (w *world) notice(m *machine) {
	m.changed = true
	for partner := range m.shared {
		partner.changed = true
	}
	for _, s := range m.held {
		w.publish(s)
	}
}

// seemsUp is what one machine's failure detector says of another.
func (w *world) seemsUp(to, m *machine) bool {
	on := m.tree != nil || m.offAt > 0 && w.now < m.offAt+detectAfter
	return on && (m.side == to.side || w.now < w.partitionedAt+detectAfter)
}

func (w *world) describe(m *machine) {
	m.changed = false
	var live []cluster.Node
	for partner := range m.shared { // the tree sorts them
		if w.seemsUp(m, partner) {
			live = append(live, partner.node)
		}
	}
	m.tree.SetPartners(live)
	m.tree.SetMachine(cluster.Machine{
		Bytes: int64(len(m.held)) * seatBytes, Capacity: capacity,
		Seats: len(m.held), Partners: len(live), Leaving: m.leaving,
	})
}

// join starts a machine that knows only three seeds.
func (w *world) join(slot int) *machine {
	m := w.newMachine(slot)
	m.seeds = []string{w.anyRunning().node.Addr, w.anyRunning().node.Addr, w.anyRunning().node.Addr}
	w.switchOn(m)
	return m
}

// handOver moves each of a machine's seats to where choose says, spread over d.
func (w *world) handOver(from *machine, d time.Duration, choose func(*span) *machine) {
	for _, s := range slices.Clone(from.held) {
		w.after(w.within(d), func() { w.move(s, from, func() *machine { return choose(s) }, nil) })
	}
}

// replace puts a new machine in the place of an old one, which is destroyed at
// once or else leaves in good order.
func (w *world) replace(old *machine, destroy bool, d time.Duration) *machine {
	old.leaving, old.changed = true, true
	if destroy {
		w.switchOff(old, false)
	} else {
		w.switchOffWhenEmpty(old)
	}
	heir := w.join(old.slot)
	w.ring[old.slot] = heir
	w.handOver(old, d, func(*span) *machine { return heir })
	return heir
}

func (w *world) switchOffWhenEmpty(m *machine) {
	w.after(2*time.Second, func() {
		if len(m.held) > 0 {
			w.switchOffWhenEmpty(m)
		} else if m.tree != nil {
			w.switchOff(m, false)
		}
	})
}

// churn reboots, replaces or destroys a share of the machines, at random times within d.
func (w *world) churn(share float64, d time.Duration) {
	for i := range max(3, int(share*float64(w.Machines))) {
		w.after(w.within(d), func() {
			m := w.anyRunning()
			if i%3 > 0 {
				w.replace(m, i%3 == 2, 5*time.Second)
				return
			}
			w.switchOff(m, true)
			w.after(5*time.Second, func() { w.switchOn(m) })
		})
	}
}
