package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Bounds for each address. Calls wait in order for a connection, and are refused when too many wait.
const (
	maxConnections = 512
	maxDials       = 8
	maxWaiters     = 4096
	// After a burst, new connections are paced. A slow node makes calls pile up,
	// and a handshake for each would make it slower still.
	dialBurst = 64
	dialEvery = 25 * time.Millisecond
)

const (
	// idleTimeout is how long an unused connection stays open, at least.
	idleTimeout = time.Minute
	// callSilence is how long a call's connection outlives the machine at its other end.
	callSilence = 3 * time.Second
)

// Pool makes calls, and keeps their connections for later ones. It is safe for concurrent use.
type Pool struct {
	security Security
	ctx      context.Context // ends when the pool closes
	stop     context.CancelFunc
	workers  sync.WaitGroup

	mu      sync.Mutex
	hosts   map[string]*host
	sweeper *time.Timer // nil while there are no hosts
	spares  spares
}

// host is the pool's state for one address. Pool.mu guards it.
type host struct {
	addr    string
	open    map[*clientConn]struct{}
	idle    []*clientConn // most recently used last
	waiters []chan grant  // oldest first
	dials   int
	// dialledUntil is when the connections made so far would all be paid for, at one in dialEvery.
	dialledUntil time.Duration
	// shared is one of open, or nil. wantsShared says that the next free connection should become it.
	shared      *Shared
	wantsShared bool
	// inLine means that it is among the pool's spares.line.
	inLine bool
}

type grant struct {
	conn *clientConn
	err  error
}

// clientConn is the client's end of a call connection.
type clientConn struct {
	*wire
	host   *host
	frames frameReader
	welcome
	idleSince time.Duration
	pooled    bool // not fresh from its dial, so its server may be gone
}

// NewPool returns an empty pool.
func NewPool(security Security) *Pool {
	if security.Member == nil {
		security.Member = new(firstMet)
	}
	p := &Pool{security: security, hosts: map[string]*host{}}
	p.ctx, p.stop = context.WithCancel(context.Background())
	return p
}

// Close breaks every connection, including those of running calls.
func (p *Pool) Close() {
	p.mu.Lock()
	p.stop()
	if p.sweeper != nil {
		p.sweeper.Stop()
	}
	for _, h := range p.hosts {
		h.refuseWaiters(0, ErrClosed)
		for conn := range h.open {
			h.close(conn)
		}
		h.idle = nil
	}
	p.mu.Unlock()
	p.workers.Wait()
}

// get returns an idle connection, or else the first that is dialled or freed.
func (p *Pool) get(ctx context.Context, addr string) (*clientConn, error) {
	conn, granted, err := p.takeOrQueue(addr)
	if granted == nil {
		return conn, err
	}
	select {
	case g := <-granted:
		return g.conn, g.err
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case g := <-granted:
		if g.conn != nil {
			p.offer(g.conn)
		}
	default:
		h := p.hosts[addr]
		h.waiters = slices.DeleteFunc(h.waiters, func(w chan grant) bool { return w == granted })
	}
	return nil, ctx.Err()
}

func (p *Pool) takeOrQueue(addr string) (*clientConn, chan grant, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil, nil, ErrClosed
	}
	h := p.hosts[addr]
	if h == nil {
		h = &host{addr: addr, open: map[*clientConn]struct{}{}}
		p.hosts[addr] = h
		p.scheduleSweep()
	}
	if last := len(h.idle) - 1; last >= 0 {
		conn := h.idle[last]
		h.idle = slices.Delete(h.idle, last, last+1)
		return conn, nil, nil
	}
	if len(h.waiters) >= maxWaiters {
		return nil, nil, fmt.Errorf("%w: %d calls are waiting for a connection", ErrOverloaded, maxWaiters)
	}
	granted := make(chan grant, 1)
	h.waiters = append(h.waiters, granted)
	p.startDials(h)
	return nil, granted, nil
}

// startDials dials for the waiters. A dial outlives the call that caused it,
// or calls that are hedged and cancelled early would never get a connection.
func (p *Pool) startDials(h *host) {
	for h.wantsDial() && p.mayDial(h) {
		p.startDial(h)
	}
}

func (h *host) wantsDial() bool {
	return h.dials < min(len(h.waiters), maxDials, maxConnections-len(h.open))
}

func (p *Pool) startDial(h *host) {
	delay := h.dialledUntil + time.Duration(h.dials-dialBurst)*dialEvery - now()
	h.dials++
	p.workers.Go(func() { p.dial(h, delay) })
}

func (p *Pool) dial(h *host, delay time.Duration) {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-p.ctx.Done():
		}
	}
	w, server, err := p.security.dial(p.ctx, h.addr, callsPath)
	p.mu.Lock()
	defer p.mu.Unlock()
	h.dials--
	if err != nil {
		h.refuseWaiters(h.dials, err) // the newest may yet be served by later dials
		return
	}
	h.dialledUntil = max(h.dialledUntil, now()) + dialEvery
	conn := &clientConn{wire: w, host: h, frames: newFrameReader(w, readBufferBytes), welcome: server}
	h.open[conn] = struct{}{}
	p.offer(conn)
	p.startDials(h)
}

// put takes back a connection whose call has ended.
func (p *Pool) put(conn *clientConn) {
	conn.pooled = true
	p.mu.Lock()
	defer p.mu.Unlock()
	p.offer(conn)
}

func (p *Pool) offer(conn *clientConn) {
	h := conn.host
	conn.idleSince = now()
	switch {
	case p.ctx.Err() != nil:
		h.close(conn)
	case conn.pooled && p.share(conn):
		p.startDials(h)
	case len(h.waiters) > 0:
		h.waiters[0] <- grant{conn: conn}
		h.waiters = h.waiters[1:]
	default:
		conn.pooled = true
		h.idle = append(h.idle, conn)
	}
}

// discard closes a connection. If the network broke it, the idle ones to that address are suspect and go too.
func (p *Pool) discard(conn *clientConn, cause error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := conn.host
	h.close(conn)
	if cause != nil && !errors.Is(cause, context.Canceled) && !errors.Is(cause, context.DeadlineExceeded) {
		h.closeIdle(now())
	}
	p.startDials(h)
}

// background runs f, unless the pool has closed and taken its connections with it.
func (p *Pool) background(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() == nil {
		p.workers.Go(f)
	}
}

func (p *Pool) scheduleSweep() {
	if p.sweeper == nil && len(p.hosts) > 0 && p.ctx.Err() == nil {
		p.sweeper = time.AfterFunc(idleTimeout/2, func() { p.sweep(now() - idleTimeout) })
	}
}

func (p *Pool) sweep(idleBefore time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr, h := range p.hosts {
		h.closeIdle(idleBefore)
		if h.shared != nil {
			h.shared.closeIfStale(idleBefore)
		}
		if len(h.open)+len(h.waiters)+h.dials == 0 {
			delete(p.hosts, addr)
		}
	}
	p.sweeper = nil
	p.scheduleSweep()
}

func (h *host) close(conn *clientConn) {
	_ = conn.Close()
	delete(h.open, conn)
}

func (h *host) closeIdle(before time.Duration) {
	h.idle = slices.DeleteFunc(h.idle, func(conn *clientConn) bool {
		if conn.idleSince > before {
			return false
		}
		h.close(conn)
		return true
	})
}

func (h *host) refuseWaiters(keep int, err error) {
	for ; len(h.waiters) > keep; h.waiters = h.waiters[1:] {
		h.waiters[0] <- grant{err: err}
	}
}
