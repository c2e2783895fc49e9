package tests

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"meterline/internal/caller/admin"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/wire/transport"
)

// deliverLate gives each change up on its way. Its bytes arrive after the first value is given again, after an erase, and at last with nothing between.
func deliverLate(tr trial) {
	for k, one := range tr.each {
		for _, later := range []state{seeded, erased} {
			deliver := tr.holdUp(k)
			one.give(later)
			deliver()
			throughout(tr.t, 300*time.Millisecond, func() error { return one.shows(later) })
		}
		tr.giveBackground()
		// This shows that such bytes can take effect. They need not, as when they were sent to a seat that does not lead.
		eventually(tr.t, "a change that nothing has overtaken", func() error {
			tr.holdUp(k)()
			return one.shows(changed)
		})
	}
}

// holdUp returns once the kind's change has been given up, with its last write still on its way.
func (c *cluster) holdUp(k kind) (deliver func()) {
	ctx, giveUp := context.WithCancel(c.t.Context())
	defer giveUp()
	hold := &holdup{text: []byte(k.lastWrite), reached: giveUp}
	r := remote.New(route.Config{Seeds: addrs(c.nodes)}, transport.NewPoolFor(transport.Security{Connect: hold.connect}, addrs(c.nodes)), time.Minute)
	c.t.Cleanup(r.Close)
	err := k.sendChange(ctx, admin.New(r))
	check(c.t, expect(err != nil && ctx.Err() != nil, "the change of %s was not held up: %v", k.name, err))
	return func() {
		hold.mu.Lock()
		defer hold.mu.Unlock()
		for _, conn := range hold.stopped {
			_, err := conn.Conn.Write(conn.held)
			check(c.t, err)
		}
	}
}

// holdup stops a client's connections at some text. Nothing that it sends later arrives, as if it had died.
type holdup struct {
	text    []byte
	reached func()
	mu      sync.Mutex
	stopped []*heldConn
}

type heldConn struct {
	net.Conn
	holdup *holdup
	held   []byte
}

func (h *holdup) connect(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return &heldConn{Conn: conn, holdup: h}, nil
}

func (c *heldConn) Write(data []byte) (int, error) {
	h := c.holdup
	h.mu.Lock()
	defer h.mu.Unlock()
	if c.held == nil && bytes.Contains(data, h.text) {
		c.held, h.stopped = bytes.Clone(data), append(h.stopped, c)
		h.reached()
	}
	if c.held != nil {
		return len(data), nil
	}
	return c.Conn.Write(data)
}
