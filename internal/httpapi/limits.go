package httpapi

import (
	"errors"
	"sync"
	"time"
)

// limits bound what requests can cost one node.
type limits struct {
	// bodyBytes bounds a write's body, before and after decompression.
	bodyBytes int
	// writes and queries bound the requests in flight, and the two memories their buffers.
	writes, queries          int
	writeMemory, queryMemory int
	// heldPoints is how much of an answer is kept while finding out whether it is partial.
	heldPoints int
	// slowPeer is the time to send a body, or to take one piece of an answer.
	slowPeer time.Duration
	// Once more than crowd queries are in flight, a reader has only slowInCrowd,
	// so stalled readers cannot keep the rest of the places for long.
	crowd       int
	slowInCrowd time.Duration
	// patience is how long a write waits for the cluster. Collectors give up after 5 s.
	patience time.Duration
}

var defaultLimits = limits{
	bodyBytes: 32 << 20,
	writes:    1024, writeMemory: 256 << 20,
	queries: 256, queryMemory: 256 * queryOverhead,
	heldPoints: 1 << 20,
	slowPeer:   30 * time.Second,
	crowd:      64, slowInCrowd: 3 * time.Second,
	patience: 3500 * time.Millisecond,
}

var errBusy = errors.New("this node is busy; try again, or try another node")

// pool admits requests and lends them memory. It refuses and never waits, so
// overload builds no queue and requests cannot deadlock over memory.
type pool struct {
	maxRequests, maxBytes int

	mu              sync.Mutex
	requests, bytes int
}

// lease is one request's share of a pool.
type lease struct {
	pool  *pool
	bytes int
}

func (p *pool) admit(bytes int) (*lease, error) {
	if err := p.add(1, bytes); err != nil {
		return nil, err
	}
	return &lease{p, bytes}, nil
}

func (p *pool) add(requests, bytes int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.requests+requests > p.maxRequests || p.bytes+bytes > p.maxBytes {
		return errBusy
	}
	p.requests, p.bytes = p.requests+requests, p.bytes+bytes
	return nil
}

func (p *pool) inUse() (requests, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.requests, p.bytes
}

// grow takes more memory or, if bytes is negative, gives some back.
func (l *lease) grow(bytes int) error {
	err := l.pool.add(0, bytes)
	if err == nil {
		l.bytes += bytes
	}
	return err
}

func (l *lease) release() { _ = l.pool.add(-1, -l.bytes) }
