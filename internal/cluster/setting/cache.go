package setting

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// MaxAge is how soon a node follows a change.
	MaxAge = readEvery + readPatience

	readEvery    = 3 * time.Second
	readPatience = 2 * time.Second
)

// Versioned is a value, with the Version of the setting that it comes from.
type Versioned[T any] struct {
	Version int64
	Value   T
}

// Cache is one node's copy of a setting. However many ask, it has one refresh under way at most.
type Cache[T any] struct {
	read   func(context.Context) (T, error)
	orElse func(ctx context.Context, last T) (T, error)

	mu    sync.Mutex
	value T
	// asOf is a time at which the value was in force, or zero if there is none yet.
	asOf time.Time
	// tried is when the last refresh that has ended began, and err is its outcome.
	tried time.Time
	err   error
	// done, unless nil, is closed when the refresh under way has ended.
	done chan struct{}
}

// NewCache returns a cache that reads nothing until it is asked.
func NewCache[T any](read func(context.Context) (T, error)) *Cache[T] { return NewCacheOr(read, nil) }

// NewCacheOr returns one that, when a read fails, has orElse bring the last value up to date.
func NewCacheOr[T any](read func(context.Context) (T, error), orElse func(ctx context.Context, last T) (T, error)) *Cache[T] {
	return &Cache[T]{read: read, orElse: orElse}
}

// KeepCurrent reads until ctx ends, so that callers seldom wait.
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

// Get returns the value as it was at most maxAge ago, and never an older one. It fails if a refresh that began after the call has.
func (c *Cache[T]) Get(ctx context.Context, maxAge time.Duration) (none T, err error) {
	asked := time.Now()
	c.mu.Lock()
	for c.asOf.Before(asked.Add(-maxAge)) {
		failure := c.err
		if !c.tried.Before(asked) {
			c.mu.Unlock()
			return none, failure
		}
		if c.done == nil {
			c.done = make(chan struct{})
			go c.refresh(context.WithoutCancel(ctx), c.value, !c.asOf.IsZero())
		}
		done := c.done
		c.mu.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
			if failure != nil {
				return none, fmt.Errorf("%w: %w", ctx.Err(), failure)
			}
			return none, ctx.Err()
		}
		c.mu.Lock()
	}
	defer c.mu.Unlock()
	return c.value, nil
}

func (c *Cache[T]) refresh(ctx context.Context, last T, known bool) {
	began := time.Now()
	asOf := began
	value, err := patiently(ctx, c.read)
	if err != nil && known && c.orElse != nil {
		asOf = time.Now()
		value, err = patiently(ctx, func(ctx context.Context) (T, error) { return c.orElse(ctx, last) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tried, c.err = began, err; err == nil {
		c.value, c.asOf = value, asOf
	}
	close(c.done)
	c.done = nil
}

func patiently[T any](ctx context.Context, read func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	return read(ctx)
}
