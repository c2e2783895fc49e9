package main

import (
	"io"
	"sync"
)

// connPool hands out the most recently used connection, as the real pool does.
type connPool[C io.Closer] struct {
	dial func() C
	mu   sync.Mutex
	idle []C
}

func newConnPool[C io.Closer](dial func() C) *connPool[C] { return &connPool[C]{dial: dial} }

func (p *connPool[C]) get() (conn C) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return p.dial()
	}
	conn, p.idle = p.idle[last], p.idle[:last]
	return conn
}

func (p *connPool[C]) put(conn C) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, conn)
}

func (p *connPool[C]) close() {
	for _, conn := range p.idle {
		_ = conn.Close()
	}
}
