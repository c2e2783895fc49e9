// Package treesim runs the product's tree and the client's search on thousands
// of simulated machines, from a seed. Consensus, storage and the balancer are
// not run: ranges split, move and elect by a simple model (ranges.go).
package treesim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/tree"
)

const (
	// The clock moves in steps of one message delay.
	latency   = time.Millisecond
	tickEvery = 100 * time.Millisecond
	tickSlots = int(tickEvery / latency)
	zones     = 3
)

// Config describes one simulated cluster.
type Config struct {
	Machines int    `json:"machines"`
	Ranges   int    `json:"ranges"`
	Seed     uint64 `json:"seed"`
	// KeyOrder splits ranges from left to right instead of at random.
	KeyOrder bool `json:"key_order"`
	// TopSize is the tree's; 1 gives the plain tree, in which machines know only the root.
	TopSize int `json:"top_size"`
	// Loss is the share of tree messages that vanish.
	Loss float64 `json:"loss,omitempty"`
	// Cores is how many to use. It does not change the results.
	Cores int `json:"-"`
	// SearchesOnly leaves out joins, leaves and faults other than churn.
	SearchesOnly bool `json:"searches_only,omitempty"`
	// Wire passes every message through its encoding, which is slow.
	Wire bool `json:"-"`
}

type machine struct {
	node cluster.Node
	// tree is nil while the machine is off.
	tree  *tree.Tree
	seeds []string
	hints []byte
	// side is its side of a partition.
	side int
	// offAt is when it was last switched off.
	offAt time.Duration
	// slot is its place on the ring that bounds who shares ranges with whom.
	slot    int
	leaving bool

	held []*span
	// shared counts the ranges in common with each other machine.
	shared  map[*machine]int
	changed bool // its partners or seat count

	// What it has to do in this step, and what came of that.
	busy, ticking bool
	calls         []func(*tree.Tree)
	inbox         []packet
	outbox        []tree.Outgoing
}

type packet struct {
	from, to *machine
	message  *tree.Message
}

type world struct {
	Config
	rand *rand.Rand
	now  time.Duration

	machines []*machine
	byAddr   map[string]*machine
	ring     []*machine
	// spans has a place for each range that will ever exist, in key order.
	spans   []*span
	unsplit []int // the places still empty, in the order to fill them
	count   int

	busy     []*machine
	inFlight []packet
	timers   map[time.Duration][]func()
	// watch, if set, sees every message as it is sent.
	watch func(packet)
	// partitionedAt is when the sides last changed.
	partitionedAt time.Duration
}

// newWorld founds a cluster of two ranges on five machines, and starts the rest with no seat.
func newWorld(c Config) *world {
	w := &world{
		Config: c,
		rand:   rand.New(rand.NewPCG(c.Seed, 0)),
		byAddr: map[string]*machine{},
		timers: map[time.Duration][]func(){},
	}
	var seeds []string
	for slot := range c.Machines {
		m := w.newMachine(slot)
		w.ring = append(w.ring, m)
		if slot < cluster.Voters {
			seeds = append(seeds, m.node.Addr)
		}
	}
	for _, m := range w.ring {
		m.seeds = seeds
		if m.slot < cluster.Voters {
			w.switchOn(m)
		} else {
			w.after(w.within(time.Second), func() { w.switchOn(m) })
		}
	}
	w.found()
	w.run(time.Second + tickEvery)
	return w
}

// newMachine gives names and addresses a realistic length, since bytes are measured.
func (w *world) newMachine(slot int) *machine {
	n := len(w.machines)
	m := &machine{slot: slot, shared: map[*machine]int{}, node: cluster.Node{
		Name: fmt.Sprintf("store-%d-%05d", w.Seed, n),
		Addr: fmt.Sprintf("10.0.%d.%d:8420", n/250, n%250),
		Zone: fmt.Sprintf("zone-%d", slot%zones),
	}}
	w.machines = append(w.machines, m)
	w.byAddr[m.node.Addr] = m
	return m
}

func (w *world) after(d time.Duration, do func()) {
	at := w.now + max(d.Truncate(latency), latency)
	w.timers[at] = append(w.timers[at], do)
}

func (w *world) within(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

// runUntil returns how long it took for done to hold, looking at the given interval.
func (w *world) runUntil(limit, interval time.Duration, done func() bool) (time.Duration, bool) {
	start := w.now
	for !done() {
		if w.now-start >= limit {
			return limit, false
		}
		w.run(interval)
	}
	return w.now - start, true
}

func encode(m *tree.Message) []byte {
	b, err := m.MarshalMsg(nil)
	must(err)
	return b
}

func must(err error) {
	if err != nil {
		panic(fmt.Sprintf("treesim: %v", err))
	}
}

func (w *world) newRand() *rand.Rand { return rand.New(rand.NewPCG(w.rand.Uint64(), 1)) }

func (w *world) running() []*machine {
	var on []*machine
	for _, m := range w.machines {
		if m.tree != nil {
			on = append(on, m)
		}
	}
	return on
}

func (w *world) anyRunning() *machine {
	for {
		if m := w.ring[w.rand.IntN(len(w.ring))]; m.tree != nil && !m.leaving {
			return m
		}
	}
}
