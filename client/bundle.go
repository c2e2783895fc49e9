package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"meterline/internal/protocol"
	"meterline/internal/transport"
)

// A wide write calls many nodes, each for a few points, so its cost is in the
// calls. Those that wait for one node therefore travel in a bundle, and the next
// bundle fills while that is out. The slower the node, the larger the bundles.
// Each request keeps its own writer, deadline and reply, so retries are as ever.
const (
	// maxLinger bounds how long a node can ask the next bundle to wait.
	maxLinger = 200 * time.Millisecond
	// A request of over maxBundledBytes is worth a call of its own.
	maxBundledBytes = 64 << 10
	maxBundleBytes  = 512 << 10
	// A bundle may overtake a slow one, so that a stuck range or connection does not hold up the rest.
	// That takes a connection, and when all nodes are slow their handshakes would finish them off.
	overtakeEvery = 125 * time.Millisecond
	overtakeBurst = 8
)

// depot holds the requests that wait for one node's next bundle. They are as
// many as the client has writes under way.
type depot struct {
	client *Client
	addr   string

	mu      sync.Mutex
	waiting []*stream
	bytes   int
	latest  *bundle // if it is still out
	leaveAt time.Duration
	timer   *time.Timer
}

// bundle is one call for several streams.
type bundle struct {
	streams []*stream
	// wanted counts the streams whose writes still wait. At zero the call is cancelled.
	wanted int
	cancel context.CancelFunc
}

// bundling is where a stream's request is. Its depot's lock guards the last two fields.
type bundling struct {
	depot     *depot
	bundle    *bundle
	withdrawn bool
}

func (c *Client) depotFor(addr string) *depot {
	known, ok := c.depots.Load(addr)
	if !ok {
		known, _ = c.depots.LoadOrStore(addr, &depot{client: c, addr: addr})
	}
	return known.(*depot)
}

func (d *depot) add(s *stream) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bytes+len(s.call.Request) > maxBundleBytes || len(d.waiting) == protocol.MaxBundledWrites {
		d.leave()
	}
	s.depot, d.waiting, d.bytes = d, append(d.waiting, s), d.bytes+len(s.call.Request)
	if len(d.waiting) == 1 {
		d.leaveWhenDue()
	}
}

// withdraw says that a stream wants no reply, and reports whether its request was still here.
func (d *depot) withdraw(s *stream) (unsent bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s.withdrawn {
		return false
	}
	s.withdrawn = true
	if s.bundle == nil {
		d.waiting = slices.DeleteFunc(d.waiting, func(other *stream) bool { return other == s })
		d.bytes -= len(s.call.Request)
		return true
	}
	if s.bundle.wanted--; s.bundle.wanted == 0 {
		s.bundle.cancel()
	}
	return false
}

func (d *depot) leaveWhenDue() {
	switch wait := d.leaveAt - d.client.now(); {
	case len(d.waiting) == 0:
	case wait > 0:
		d.lookAgainIn(wait)
	case d.latest == nil || d.client.overtakes.Allow():
		d.leave()
	default:
		d.lookAgainIn(overtakeEvery)
	}
}

func (d *depot) lookAgainIn(wait time.Duration) {
	if d.timer != nil {
		d.timer.Reset(wait)
		return
	}
	d.timer = time.AfterFunc(wait, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.leaveWhenDue()
	})
}

func (d *depot) leave() {
	if len(d.waiting) == 0 {
		return
	}
	b := &bundle{streams: d.waiting, wanted: len(d.waiting)}
	var last time.Time
	for _, s := range b.streams {
		if s.bundle = b; s.deadline().After(last) {
			last = s.deadline()
		}
	}
	ctx, cancel := context.WithDeadline(context.Background(), last)
	b.cancel = cancel
	d.waiting, d.bytes, d.latest, d.leaveAt = nil, 0, b, d.client.now()+d.client.router.SlowWrite()
	// If the client has closed, each write's next step ends it.
	d.client.spawn(func() { d.carry(ctx, b, last) })
}

func (d *depot) carry(ctx context.Context, b *bundle, deadline time.Time) {
	reply, err := d.call(ctx, b, deadline)
	b.cancel()
	d.mu.Lock()
	if d.latest == b {
		d.latest, d.leaveAt = nil, d.client.now()+min(reply.Linger, maxLinger)
		d.leaveWhenDue()
	}
	d.mu.Unlock()
	for i, s := range b.streams {
		if err != nil {
			s.post(nil, err)
		} else {
			s.post(reply.Replies[i], nil)
		}
	}
}

var errMiscounted = errors.New("the replies do not match the requests")

func (d *depot) call(ctx context.Context, b *bundle, deadline time.Time) (reply protocol.BundleReply, err error) {
	request := protocol.BundleRequest{Writes: make([]protocol.BundledWrite, len(b.streams))}
	for i, s := range b.streams {
		request.Writes[i] = protocol.BundledWrite{Sooner: deadline.Sub(s.deadline()), Nodes: uint32(s.call.Nodes), Request: s.call.Request}
	}
	body, _ := request.MarshalMsg(nil) // cannot fail: all fields are plain
	answer, err := d.client.pool.Call(ctx, d.addr, protocol.MethodBundle, body)
	if err != nil {
		return reply, err
	}
	defer answer.Close()
	frame, err := answer.Take()
	if err != nil {
		return reply, err
	}
	defer transport.Release(frame)
	if _, err = reply.UnmarshalMsg(frame); err == nil && len(reply.Replies) != len(b.streams) {
		err = errMiscounted
	}
	if err != nil {
		return protocol.BundleReply{}, fmt.Errorf("bad reply: %w", err)
	}
	return reply, nil
}

// deadline is that of the stream's write, which always has one.
func (s *stream) deadline() time.Time {
	deadline, _ := s.driver.ctx.Deadline()
	return deadline
}

// withdraw does for a write's bundled calls what the end of its context does for the others.
func (d *driver) withdraw() {
	for _, s := range d.bundled {
		if s.depot.withdraw(s) {
			s.post(nil, fmt.Errorf("%w: %w", transport.ErrNotSent, d.ctx.Err()))
		}
	}
}

func (d *driver) bundle(s *stream) {
	if len(d.bundled) == cap(d.bundled) {
		d.bundled = slices.DeleteFunc(d.bundled, func(old *stream) bool { return old.closed })
	}
	d.bundled = append(d.bundled, s)
	d.client.depotFor(s.call.Addr).add(s)
}
