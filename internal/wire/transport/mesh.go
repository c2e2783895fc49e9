package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Lane is a class of peer messages, with its own queue and connection to each peer.
type Lane uint8

// The lanes.
const (
	// LaneControl is for what is small or urgent.
	LaneControl Lane = iota
	// LaneBulk is for what is large and can wait.
	LaneBulk
	// LaneDatagram is LaneControl for a message that may as well go as a datagram, out of order.
	// Using LaneControl itself says that some have perhaps been lost.
	LaneDatagram
)

// Bounds on messages that are queued or being written. Beyond them, new messages are dropped.
const (
	maxLinkBytes = 32 << 20  // for one peer and lane
	maxLaneBytes = 128 << 20 // for one lane over all peers
	// reservedLinkBytes can always be queued, so that paused peers cannot use up a lane for the others.
	reservedLinkBytes = 256 << 10
	// queueOverhead is charged for each message, so that empty ones are bounded too.
	queueOverhead = 32
)

// Mesh sends one-way messages to peers. They may be lost, but those of one lane
// arrive in order for as long as a connection lasts. It is safe for concurrent use.
type Mesh struct {
	security Security
	onDown   func(addr string)
	ctx      context.Context // ends when the mesh closes
	stop     context.CancelFunc
	workers  sync.WaitGroup
	dropped  atomic.Uint64

	idleTimeout time.Duration

	mu        sync.Mutex
	links     map[linkKey]*link
	laneBytes [LaneBulk + 1]int
}

type linkKey struct {
	addr string
	lane Lane
}

// NewMesh returns a mesh with no connections. onDown, which may be nil, is told
// when a peer refuses a connection: a hint that its process is gone.
// It is called from the mesh's goroutines, and Close waits for it.
func NewMesh(security Security, onDown func(addr string)) *Mesh {
	if onDown == nil {
		onDown = func(string) {}
	}
	m := &Mesh{security: security, onDown: onDown, idleTimeout: idleTimeout, links: map[linkKey]*link{}}
	m.ctx, m.stop = context.WithCancel(context.Background())
	return m
}

// Send is Queue and Do together.
func (m *Mesh) Send(addr string, lane Lane, message []byte) { m.Queue(addr, lane, message).Do() }

// Push is the duty to get a queued message on its way.
type Push struct {
	// link is set if it has a queue that nobody else will empty.
	link     *link
	shortcut *shortcut
	datagram []byte
}

// Queue fixes the place in its lane of a message of up to MaxFrameBytes, which must not be changed
// afterwards. The caller must then call Do, which it can leave until it holds no locks.
func (m *Mesh) Queue(addr string, lane Lane, message []byte) Push {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return Push{}
	}
	key := linkKey{addr, lane}
	if lane == LaneDatagram {
		key.lane = LaneControl
	}
	l := m.links[key]
	if l == nil {
		l = &link{mesh: m, linkKey: key, wake: make(chan struct{}, 1)}
		m.links[key] = l
		m.workers.Go(l.run)
	}
	datagrams := l.shortcut.Load()
	if datagrams != nil && datagrams.usable(message, lane != LaneDatagram) {
		l.active.Store(true)
		return Push{shortcut: datagrams, datagram: message}
	}
	return Push{link: m.queue(l, message), shortcut: datagrams}
}

// Do writes small messages to an idle connection on the caller's goroutine,
// which costs less than waking another. It never blocks.
func (p Push) Do() {
	if p.datagram != nil {
		p.shortcut.send(p.datagram)
	} else if p.shortcut != nil {
		p.shortcut.probeIfDue()
	}
	if p.link != nil && !p.link.writeNow() {
		p.link.signal()
	}
}

// queue returns the link if its queue was empty, so that nobody else has to empty it yet.
func (m *Mesh) queue(l *link, message []byte) *link {
	lane := l.lane
	cost := len(message) + queueOverhead
	laneFull := m.laneBytes[lane]+cost > maxLaneBytes && l.bytes+cost > reservedLinkBytes
	if len(message) > MaxFrameBytes || l.bytes+cost > maxLinkBytes || laneFull {
		m.dropped.Add(1)
		return nil
	}
	l.bytes += cost
	m.laneBytes[lane] += cost
	if l.queue = append(l.queue, message); len(l.queue) > 1 {
		return nil
	}
	return l
}

// Dropped counts the messages known to be lost, to full queues or failed connections.
func (m *Mesh) Dropped() uint64 { return m.dropped.Load() }

// Close drops what is queued and closes every connection.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.workers.Wait()
}
