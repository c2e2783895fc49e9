package setting

import (
	"context"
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
// under way at most, and it keeps the last value while reads fail.
type Cache[T any] struct {
	read func(context.Context) (T, error)

	mu    sync.Mutex
	value T
	known bool
	err   error
	// tried is when the last read that has ended began.
	tried time.Time
	// done, unless nil, is closed when the read under way has ended.
	done chan struct{}
}

// NewCache returns a cache that reads nothing until it is asked.
func NewCache[T any](read func(context.Context) (T, error)) *Cache[T] { return &Cache[T]{read: read} }

// NewCacheOf returns one that begins with a value which has just been read.
func NewCacheOf[T any](value T, read func(context.Context) (T, error)) *Cache[T] {
	return &Cache[T]{read: read, value: value, known: true, tried: time.Now()}
}

// KeepCurrent reads until ctx ends, so that what an outage leaves the node with is recent, and callers seldom wait.
func (c *Cache[T]) KeepCurrent(ctx context.Context) {
	tick := time.NewTicker(readEvery)
	defer tick.Stop()
	for ctx.Err() == nil {
		_, _ = c.Get(ctx, 0) // those who need the value get the error
		select {
		case <-tick.C:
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
	value, err := c.read(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tried, c.err = began, err; err == nil {
		c.value, c.known = value, true
	}
	close(c.done)
	c.done = nil
}
