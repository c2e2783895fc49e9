// Package remote is a cluster as a client sees it. It gives the deterministic packages below it their connections, goroutines and clocks.
package remote

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// indexLife is far less than it takes thousands of new writers to come to one range.
const indexLife = 2 * time.Minute

// ErrClosed means that the Cluster was closed.
var ErrClosed = errors.New("the client is closed")

// Cluster is safe for concurrent use.
type Cluster struct {
	*shared
	forChanges bool
}

// ForChanges returns the same cluster, for the reads that a write or an admin's act depends on. Those wait behind no query.
func (c *Cluster) ForChanges() *Cluster { return &Cluster{shared: c.shared, forChanges: true} }

// shared is what a Cluster has in common with its ForChanges.
type shared struct {
	router *caller.Caller
	Pool   *transport.Pool
	// Timeout bounds a write, or a question, whose context has no deadline.
	Timeout time.Duration
	epoch   time.Time
	// settingsRead has a protocol.Setting for each name. A node's may be all that is left after a loss.
	settingsRead sync.Map
	clock        clusterClock
	facts        factReader

	// Closed is done once Close is called.
	Closed context.Context
	close  context.CancelFunc
	mu     sync.RWMutex // orders workers.Go before workers.Wait
	// workers has a goroutine for each question in the background.
	workers sync.WaitGroup
	// beside has those of operations that may have something to give back when the client closes.
	beside sync.WaitGroup
}

// New takes over a pool, and does not dial. It gives the router its randomness and times.
func New(routing route.Config, pool *transport.Pool, timeout time.Duration) *Cluster {
	var seed [32]byte
	cryptorand.Read(seed[:])
	c := &Cluster{shared: &shared{
		Pool:    pool,
		Timeout: min(timeout, route.Forever),
		epoch:   time.Now().Add(-time.Second), // a time of zero means none
	}}
	routing.Rand, routing.IndexLife, routing.TimeOfDay = rand.New(rand.NewChaCha8(seed)), indexLife, c.TimeOfDay
	routing.Cluster = pool
	c.router = caller.New(routing)
	c.Closed, c.close = context.WithCancel(context.Background())
	return c
}

// Router returns what all of the client's operations share.
func (c *Cluster) Router() *caller.Caller { return c.router }

// TimeOfDay returns this machine's, in nanoseconds since 1970.
func (*Cluster) TimeOfDay() int64 { return time.Now().UnixNano() }

// Close drops all connections. Writes and queries still running fail with ErrClosed.
func (c *Cluster) Close() {
	c.mu.Lock()
	c.close()
	c.mu.Unlock()
	c.beside.Wait()
	c.Pool.Close()
	c.workers.Wait()
}

// IsAddress reports whether addr is HOST:PORT.
func IsAddress(addr string) bool {
	_, port, err := net.SplitHostPort(addr)
	return err == nil && port != ""
}

// Now returns the time since the client was made, and a little more.
func (c *Cluster) Now() time.Duration { return time.Since(c.epoch) }

// Spawn runs work on a goroutine that Close waits for, and reports false if it is too late for that.
func (c *Cluster) Spawn(work func()) bool { return c.spawnIn(&c.workers, work) }

func (c *Cluster) spawnIn(group *sync.WaitGroup, work func()) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.Closed.Err() != nil {
		return false
	}
	group.Go(work)
	return true
}

// Bounded gives ctx the default time-out if it has no deadline.
func (c *Cluster) Bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.Timeout)
}

// probe finds out in the background whether nodes that are being avoided are back, and slow ones alive.
func (c *Cluster) probe() {
	for _, addr := range c.router.Probes() {
		c.Spawn(func() { _, _ = c.Hello(c.Closed, addr) })
	}
}

// HelloOfMember asks the first node that answers and has a cluster. If it fails, the reply is that of a node with none, if one answered.
func (c *Cluster) HelloOfMember(ctx context.Context) (protocol.HelloReply, error) {
	var outsider atomic.Pointer[protocol.HelloReply]
	hello, _, err := AskAny(ctx, c, func(ctx context.Context, addr string) (protocol.HelloReply, error) {
		hello, err := c.Hello(ctx, addr)
		if err == nil && hello.Settings.ID == "" {
			outsider.CompareAndSwap(nil, &hello)
			err = Unavailable("node " + hello.Node.Name + " belongs to no cluster yet")
		}
		return hello, err
	})
	if other := outsider.Load(); err != nil && other != nil {
		hello = *other
	}
	return hello, err
}

// Hello asks a node who it is.
func (c *Cluster) Hello(ctx context.Context, addr string) (protocol.HelloReply, error) {
	var reply protocol.HelloReply
	err := c.Ask(ctx, addr, QuickAnswer, protocol.MethodHello, nil, &reply)
	return reply, err
}
