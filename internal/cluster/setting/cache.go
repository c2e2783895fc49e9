package setting

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// MaxAge is how soon a node follows a change that it can read.
	MaxAge = readEvery + readPatience

	readEvery    = 3 * time.Second
	readPatience = 2 * time.Second
)

// Cache is one node's copy of a setting. However many ask, it has one read
// under way for them at most, and it keeps the last value while reads fail.
type Cache[T any] struct {
	read func(context.Context) (T, error)

	mu    sync.Mutex
	value T
	known bool
	err   error
	// tried is when the latest read that has ended began, and valueAt when the one that gave the value did.
	tried, valueAt time.Time
	// done, unless nil, is closed when the read under way has ended.
	done chan struct{}
}

// NewCache returns a cache that reads nothing until it is asked.
func NewCache[T any](read func(context.Context) (T, error)) *Cache[T] { return &Cache[T]{read: read} }

// NewCacheOf returns one that begins with a value which has just been read.
func NewCacheOf[T any](value T, read func(context.Context) (T, error)) *Cache[T] {
	return &Cache[T]{read: read, value: value, known: true, tried: time.Now()}
}

// Kept is any Cache.
type Kept interface {
	renew(ctx context.Context, began time.Time)
}

// KeepCurrent reads until ctx ends, so that what an outage leaves the node with is recent, and callers seldom wait.
// Every node does so at one range. So prepare, unless nil, makes one read for all the caches, and returns a context under which they use it.
func KeepCurrent(ctx context.Context, prepare func(context.Context) context.Context, caches ...Kept) {
	// Nodes that were started together would otherwise all ask at once.
	for wait := rand.N(readEvery); ctx.Err() == nil; wait = readEvery {
		began := time.Now()
		reading, cancel := context.WithTimeout(ctx, readPatience)
		if prepare != nil {
			reading = prepare(reading)
		}
		for _, c := range caches {
			c.renew(reading, began)
		}
		cancel()
		select {
		case <-time.After(wait - time.Since(began)):
		case <-ctx.Done():
		}
	}
}

// Get returns the value as it was at most maxAge ago or, if a read as recent as that has failed, the last that was read.
func (c *Cache[T]) Get(ctx context.Context, maxAge time.Duration) (value T, err error) {
	asked := time.Now()
	c.mu.Lock()
	for c.tried.Before(asked.Add(-maxAge)) || !c.known && c.tried.Before(asked) {
		if c.done == nil {
			c.done = make(chan struct{})
			go c.refresh(context.WithoutCancel(ctx))
		}
		done := c.done
		c.mu.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
			return value, ctx.Err()
		}
		c.mu.Lock()
	}
	defer c.mu.Unlock()
	if !c.known {
		return value, c.err
	}
	return c.value, nil
}

func (c *Cache[T]) refresh(ctx context.Context) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	c.renew(ctx, began)
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.done)
	c.done = nil
}

// renew makes a read, which is as of began. Its outcome never replaces that of a later one.
func (c *Cache[T]) renew(ctx context.Context, began time.Time) {
	value, err := c.read(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !began.Before(c.tried) {
		c.tried, c.err = began, err
	}
	if err == nil && !began.Before(c.valueAt) {
		c.value, c.known, c.valueAt = value, true, began
	}
}
