package gather

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// MaxWaveBytes bounds the memory of the offers that are merged at once. A point counts as gatheredPointBytes, besides its key.
	MaxWaveBytes       = 16 << 20
	gatheredPointBytes = 96
	// leastGatheredBytes has room for a few such.
	leastGatheredBytes = 8 * MaxWaveBytes
	// WaveLife bounds the time from an offer to its answer.
	WaveLife = route.LongestHold
	// ManyPieces are too many for each sender to take to their ranges.
	ManyPieces = 16
)

// Behind is why a gatherer or courier refuses for load.
const Behind = "scattered writes are arriving faster than their ranges take them"

// Gatherer is a node's part in other clients' scattered writes. It is also the node's courier. It stores nothing. Any goroutine may use it.
type Gatherer struct {
	// OnReturn, if set before any use, hears why each piece goes back to its senders.
	OnReturn func(why string)
	// IsCutOff, if set before any use, reports whether the node lacks its peers.
	IsCutOff func() bool
	// Former must be set before any use.
	Former FormerGatherer

	router   *route.Router
	sender   *Sender
	writer   *write.Writer
	clock    func() time.Duration
	run      func(Task)
	maxBytes int
	// full means that the machine has few cores to spare.
	full     atomic.Bool
	shortage shortage
	vouchers vouchers
	// standings are the courier's own. To share its sender's would have couriers pass on each other's refusals without end.
	standings standings

	mu     sync.Mutex
	roads  map[string]*road
	relays map[lane]*relay
	// tasks counts those that have not ended, and bytes what they hold.
	tasks, bytes int
	// heldSince has the time of the first offer to each of those that has any.
	heldSince map[Task]time.Duration
	stopping  bool
}

// NewGatherer returns one that holds up to maxBytes, and passes each new task to run. That must neither block nor step it, and must see that it is driven to its end.
func NewGatherer(sender *Sender, writer *write.Writer, clock func() time.Duration, maxBytes int, run func(Task)) *Gatherer {
	return &Gatherer{
		router: sender.router, sender: sender, writer: writer, clock: clock, run: run, maxBytes: max(maxBytes, leastGatheredBytes),
		roads: map[string]*road{}, relays: map[lane]*relay{}, heldSince: map[Task]time.Duration{},
	}
}

// Take calls answer once, at once or from a task's Step.
func (g *Gatherer) Take(item *protocol.ParcelItem, answer func(*protocol.GatherReply)) {
	var reply *protocol.GatherReply
	switch {
	case g.IsCutOff != nil && g.IsCutOff() && !isOfferOfVersion6(item):
		reply = refuseAsCutOff(item)
	case item.To != "":
		reply = g.carry(*item, answer)
	case !item.Request.Era.IsZero():
		reply = g.relayOffer(item, answer)
	default:
		reply = g.Former.Take(item, answer)
	}
	if reply != nil {
		answer(reply)
	}
}

// Start runs a task that has some offers. It must End.
func (g *Gatherer) Start(task Task) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tasks, g.heldSince[task] = g.tasks+1, g.clock()
	g.run(task)
}

// End notes that a task holds no more offers.
func (g *Gatherer) End(task Task) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.heldSince, task)
	g.tasks--
}

// Hold counts some bytes more as held for others, or fewer if they are negative.
func (g *Gatherer) Hold(bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.bytes += bytes
}

// Held returns the bytes that are held for others, and the most that may be.
func (g *Gatherer) Held() (bytes, most int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.bytes, g.maxBytes
}

// Stop takes no more offers, and reports whether all tasks have ended.
func (g *Gatherer) Stop() (idle bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stopping = true
	return g.tasks == 0
}

// Stopping reports whether Stop has been called.
func (g *Gatherer) Stopping() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.stopping
}

// Refuse returns the answer to a request that has had no effect.
func Refuse(code protocol.Code, why string) *protocol.GatherReply {
	return &protocol.GatherReply{Fault: protocol.Fault{Code: code, Message: why}}
}

// isOfferOfVersion6 picks those whose senders have asked first, and for which a refusal might be untrue of an earlier copy.
func isOfferOfVersion6(item *protocol.ParcelItem) bool {
	return item.To == "" && len(item.Request.Batch) > 0 && item.Request.Era.IsZero()
}

// refuseAsCutOff has the sender turn to another courier, or to another gatherer.
func refuseAsCutOff(item *protocol.ParcelItem) *protocol.GatherReply {
	code := protocol.Unavailable
	if item.To != "" {
		code = protocol.Moved
	}
	return Refuse(code, "it does not reach its peers")
}

// WeighOffer returns the memory that an offer will take. It refuses all but the plain points of one space, since the gatherer writes with a node's rights.
func WeighOffer(points batch.Batch, space keys.Span) (bytes int, err error) {
	found, err := points.Inspect()
	if err != nil {
		return 0, err
	}
	if found.Exchanges || !points.Within(space) {
		return 0, errors.New("only readings are gathered, or directory entries with no ticket")
	}
	if bytes = 8*found.Weight + gatheredPointBytes*points.Len(); bytes > MaxWaveBytes {
		return 0, errors.New("so many points are not gathered")
	}
	return bytes, nil
}
