// Package sim runs whole clusters, and their clients, on a virtual clock,
// network and disk. The nodes and the clients' routing are the product's own
// code. A seed decides everything, so any failure can be replayed.
//
// A run founds a cluster and puts it under load and faults, checking safety
// throughout. It requires service in a lull of that storm, again after healing
// the faults, and once more with two machines dead.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// violation is the value of the panic that ends a failed run.
type violation string

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

type agenda []*event

func (a agenda) Len() int { return len(a) }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(*event)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// world is one run.
type world struct {
	random
	// schedule says which fault strikes when, and checks which acknowledgements are looked into.
	network, schedule, checks random
	seed                      uint64
	// streams counts those of each kind.
	streams map[string]int

	// skipping founds a cluster that skips the directory.
	skipping bool
	// hidesRollbacks keeps partners from exposing an old disk, as when it is only a moment old. The promises must hold without that.
	hidesRollbacks bool
	// editPlan, if set, may change each plan for gathering.
	editPlan func(*protocol.GatherPlan)
	// idle is the share of its cores that each gatherer is told it has to spare.
	idle float64
	// copiesNoFolder has every old disk rolled back in place, where its own node cannot notice that.
	copiesNoFolder bool
	// lingering has some calls that were given up arrive after their leader has forgotten what came next.
	lingering bool
	// unproving stops the nodes from completing their records of whereabouts.
	unproving bool
	// unique says that the ids are declared so. The ledger knows nothing of that, so its readings get other times on each feeder.
	unique bool
	// oldExchanges says that some may still lie beside their readings.
	oldExchanges bool
	// plainErasures leaves out the admin's deletes that race late calls, so that retention and the other deletes come more often.
	plainErasures bool
	// holdsUpJobs, if set, says which calls of payers and surveys are to wait.
	holdsUpJobs func(*route.Call) bool
	// holdsUpRaises has the calls that raise the era wait.
	holdsUpRaises bool
	// declarer is set if the ids change throughout the run.
	declarer *declarer
	errands  []*errand
	// compactFrom puts off all compaction, and verifyFrom the reading of files after a start.
	compactFrom, verifyFrom time.Duration
	now                     time.Duration
	agenda                  agenda
	events                  uint64
	trace                   io.Writer
	// tracesWire adds every message to the trace.
	tracesWire bool
	// wide has clients often write to every feeder at once.
	wide bool

	shape    shape
	machines []*machine
	byAddr   map[string]*machine
	weather  weather
	clients  []*client
	watchers []*watcher
	admin    *admin // nil in most runs
	ledger   ledger
	counts   Counts
	commits  map[cluster.RangeID]*commit
	receipts map[writerIn]receipt
	partings map[place]*parting
	seats    []seatView // reused by noteCommits
	// carriages are the latest calls with points, oldest first.
	carriages []carriage
	// lull holds every fault as it is: none begins and none ends.
	lull bool
	// orderedUntil is when the last of an operator's orders arrives. Until then that fault has not ended.
	orderedUntil time.Duration
	// floodTime is the time of the latest readings that any flood has written.
	floodTime int64
	// indexLife and scattered are those of new clients.
	indexLife time.Duration
	scattered int
	// So many of the first machines are couriers. wavePace, unless zero, replaces the plan's.
	couriers int
	wavePace time.Duration
	// heals counts the times that all faults were ended.
	heals int
	// foundedAt, unless zero, gives machines a program that speaks no later version until they are upgraded.
	foundedAt format.Version
	version   format.Version
	// finishOrdered means that the cluster may have gone on to nextVersion.
	finishOrdered bool
	// lossAccepted lifts the checks that need three copies.
	lossAccepted bool
	// rootEpoch is the one in which the first range was founded again, with a new log.
	rootEpoch uint64
}

// Counts says how often each kind of thing happened.
type Counts map[string]int

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{
		random: random{rand.New(rand.NewPCG(seed, 0))}, seed: seed, streams: map[string]int{},
		trace: trace, skipping: seed%2 == 1, hidesRollbacks: seed%4 != 0, idle: float64(min(seed%3, 1)),
		byAddr: map[string]*machine{}, ledger: newLedger(), counts: Counts{}, partings: map[place]*parting{},
		commits: map[cluster.RangeID]*commit{}, receipts: map[writerIn]receipt{}, weather: weather{cut: links{}, jammed: links{}},
	}
	w.network, w.schedule, w.checks = w.newStream("network"), w.newStream("schedule"), w.newStream("checks")
	_, w.tracesWire = trace.(wireTrace)
	if w.shape = drawShape(w); seed >= GatheringSeeds {
		w.gatherEverything()
	}
	if seed >= CourierSeeds {
		// A large cluster's pace makes clients and gatherers take other branches.
		if w.couriers = 3; seed%8 >= 4 {
			w.wavePace = protocol.MaxWavePace
		}
	}
	if seed&TicketSeeds != 0 && seed >= GatheringSeeds {
		w.foundedAt = ticketsVersion
	}
	if seed&ReserveSeeds != 0 {
		w.stockReserves()
	}
	if seed&WideSeeds != 0 {
		w.widen()
	}
	return w
}

func (w *world) after(delay time.Duration, run func()) {
	w.events++
	heap.Push(&w.agenda, &event{at: w.now + max(delay, 0), order: w.events, run: run})
}

// later is after, for a step of a fault. It waits out a lull.
func (w *world) later(delay time.Duration, step func()) {
	w.after(delay, func() {
		if w.lull {
			w.later(500*time.Millisecond, step)
		} else {
			step()
		}
	})
}

// runUntil advances until done, which it asks every so often, or until limit has passed.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	const askEvery = 100 * time.Millisecond
	for end := w.now + limit; w.now < end; {
		next := w.now + askEvery
		for len(w.agenda) > 0 && w.agenda[0].at <= next {
			e := heap.Pop(&w.agenda).(*event)
			w.now = e.at
			e.run()
		}
		w.now = next
		if w.inspect(); done() {
			return true
		}
	}
	return false
}

func (w *world) runFor(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *world) failf(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// note counts and traces one thing that happened.
func (w *world) note(what string, to ...*machine) {
	w.counts[what]++
	w.logf("%s %v", what, to)
}

func (w *world) logger(name string) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	virtualTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String("t", fmt.Sprintf("%.4f", w.now.Seconds()))
		}
		return a
	}
	return slog.New(slog.NewTextHandler(w.trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: virtualTime})).With("node", name)
}
