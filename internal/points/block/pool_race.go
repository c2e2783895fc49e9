//go:build race

package block

import "sync"

// pool keeps all that it is given. Under the race detector a sync.Pool drops one item
// in four, and making a coder's scratch anew costs far more than coding a block.
type pool struct {
	New  func() any
	mu   sync.Mutex
	free []any
}

func (p *pool) Get() any {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) == 0 {
		return p.New()
	}
	item := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return item
}

func (p *pool) Put(item any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, item)
}
