package transport

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// idleTimeout is how long an unused session stays open.
	idleTimeout = 5 * time.Minute
	// callSilence is how long a session outlives the machine at its other end, once something is sent.
	callSilence = 3 * time.Second
	// watchEvery is how often sessions are looked at. One that owes an answer and has been quiet that long is pinged.
	watchEvery = time.Second
	maxPings   = 10
	maxParted  = 8
	// newsEvery is how often a client shakes hands only to hear how far its cluster has come. It cannot tell a copy that was taken since.
	newsEvery = 10 * time.Second
)

// Pool makes calls, and keeps their sessions for later ones. It is safe for concurrent use.
type Pool struct {
	security Security
	ctx      context.Context // ends when the pool closes
	stop     context.CancelFunc
	workers  sync.WaitGroup
	// maxBulk bounds a node's sessions for large calls. Each has one reader, which can keep a core busy.
	maxBulk int
	unsent  atomic.Int64
	// beforeDial, if set, may forbid a dial.
	beforeDial func(addr string) error

	mu      sync.Mutex
	hosts   map[string]*host
	watcher *time.Timer // nil while there are no hosts, and none is sought
	newsAt  time.Duration
	// usedAt is the start of the latest call, and parted has the addresses whose connections ended last.
	usedAt time.Duration
	parted []string
}

// host has the sessions that take new calls to one address. Pool.mu guards it.
type host struct {
	// main is for small calls, and for large ones until those get in each other's way.
	main *session
	bulk []*session
	// bulkDialledAt spaces out the dials for bulk.
	bulkDialledAt time.Duration
}

// NewPool returns an empty pool.
func NewPool(security Security) *Pool {
	if security.Member == nil {
		security.Member = NewMember(nil)
	}
	p := &Pool{security: security, hosts: map[string]*host{}, newsAt: now() + newsEvery, maxBulk: min(runtime.GOMAXPROCS(0), 8)}
	p.ctx, p.stop = context.WithCancel(context.Background())
	return p
}

// Close breaks every session, and ends their calls.
func (p *Pool) Close() {
	p.mu.Lock()
	p.stop()
	if p.watcher != nil {
		p.watcher.Stop()
	}
	p.mu.Unlock()
	p.workers.Wait()
}

// Start queues a call, whose outcome goes to its Receiver. The caller must then
// Flush the result, which it can leave until it has queued its other calls.
func (p *Pool) Start(c *Call) Flusher {
	if err := checkLength(len(c.Request)); err != nil {
		c.end(notSent{err})
		return noFlush{}
	}
	for {
		s := p.sessionFor(c)
		if s == nil {
			c.end(notSent{ErrClosed})
			return noFlush{}
		}
		if s.start(c) {
			return s
		}
		p.retire(s)
	}
}

// Flusher sends what has been queued on a session. It never blocks.
type Flusher interface{ Flush() }

type noFlush struct{}

func (noFlush) Flush() {}

func (p *Pool) sessionFor(c *Call) *session {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil
	}
	h := p.hosts[c.Addr]
	if p.usedAt = now(); h == nil {
		h = new(host)
		p.hosts[c.Addr] = h
		p.scheduleWatch()
	}
	if h.main == nil {
		h.main = p.dial(c.Addr)
	}
	best := h.main
	for _, s := range h.bulk {
		if c.large() && s.connected.Load() && (best == h.main || s.large.Load() < best.large.Load()) {
			best = s
		}
	}
	const bulkDialEvery = 100 * time.Millisecond
	if best.large.Load() > 0 && best.connected.Load() && len(h.bulk) < p.maxBulk && now()-h.bulkDialledAt > bulkDialEvery {
		h.bulk, h.bulkDialledAt = append(h.bulk, p.dial(c.Addr)), now()
	}
	return best
}

// dial returns a session at once. It outlives the call that caused it, or
// calls that are hedged and abandoned early would never get one.
func (p *Pool) dial(addr string) *session {
	s := &session{pool: p, addr: addr, pending: map[uint32]*Call{}, usedAt: p.usedAt}
	p.workers.Go(s.run)
	return s
}

func (p *Pool) connect(addr string, as Security) (*wire, welcome, error) {
	if p.beforeDial != nil {
		if err := p.beforeDial(addr); err != nil {
			return nil, welcome{}, err
		}
	}
	return as.dial(p.ctx, addr, callsPath)
}

// retire gives a session no more calls.
func (p *Pool) retire(s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.hosts[s.addr]
	if h == nil {
		return
	}
	if h.main == s {
		h.main = nil
	}
	if s.connected.Load() && !slices.Contains(p.parted, s.addr) {
		p.parted = append(p.parted[max(len(p.parted)+1-maxParted, 0):], s.addr)
	}
	if h.bulk = slices.DeleteFunc(h.bulk, func(other *session) bool { return other == s }); h.main == nil && len(h.bulk) == 0 {
		delete(p.hosts, s.addr)
	}
}

// showsItself reports whether the pool is to keep a session. An upgrade sees only clients that have one, and its restarts end them all.
func (p *Pool) showsItself(at time.Duration) bool {
	return len(p.parted) > 0 && at-p.usedAt < idleTimeout && p.security.Member.isClient() && p.ctx.Err() == nil
}

func (p *Pool) scheduleWatch() {
	if p.watcher == nil && (len(p.hosts) > 0 || p.showsItself(now())) && p.ctx.Err() == nil {
		p.watcher = time.AfterFunc(watchEvery, func() { p.watch(now()) })
	}
}

func (p *Pool) watch(at time.Duration) {
	p.mu.Lock()
	var sessions []*session
	for _, h := range p.hosts {
		if sessions = append(sessions, h.bulk...); h.main != nil {
			sessions = append(sessions, h.main)
		}
	}
	if i := slices.IndexFunc(sessions, func(s *session) bool { return s.connected.Load() }); i >= 0 && at >= p.newsAt && p.security.Member.isClient() && p.ctx.Err() == nil {
		p.newsAt = at + newsEvery
		p.workers.Go(func() { _ = p.security.Probe(p.ctx, sessions[i].addr) }) // the next may do better
	}
	if len(p.hosts) == 0 && p.showsItself(at) {
		addr := p.parted[0]
		p.hosts[addr], p.parted = &host{main: p.dial(addr)}, append(p.parted[1:], addr)
	}
	p.watcher = nil
	p.scheduleWatch()
	p.mu.Unlock()
	for _, s := range sessions {
		s.watch(at)
	}
	token := p.security.inForce().Token
	for _, s := range sessions {
		s.retireUnless(token)
	}
}
