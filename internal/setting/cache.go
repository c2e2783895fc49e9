package setting

import (
	"context"
	"sync"
	"time"
)

const (
	// readPatience bounds one read. A caller that has an older value to fall back on waits only briefWait of it.
	readPatience = 3 * time.Second
	briefWait    = 250 * time.Millisecond
)

// Cache is one node's copy of a setting. However many ask, it has one read
// under way at most, and it keeps the last value while reads fail.
type Cache[T any] struct {
	read func(context.Context) (T, error)

	mu    sync.Mutex
	value T
	known bool
	err   error
	// began is when the last read did. done is closed when it has ended.
	began time.Time
	done  chan struct{}
}

// NewCache returns a cache that reads nothing until it is asked.
func NewCache[T any](read func(context.Context) (T, error)) *Cache[T] { return &Cache[T]{read: read} }

// Get returns the value as it was at most maxAge ago or, if that cannot be
// read promptly, the last that was read. It fails only if none ever was.
func (c *Cache[T]) Get(ctx context.Context, maxAge time.Duration) (T, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.done == nil && time.Since(c.began) >= maxAge {
		c.began, c.done = time.Now(), make(chan struct{})
		go c.refresh(context.WithoutCancel(ctx))
	}
	if done := c.done; done != nil {
		if c.known {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, c.began.Add(briefWait))
			defer cancel()
		}
		c.mu.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	switch {
	case c.known:
		return c.value, nil
	case c.err != nil:
		return c.value, c.err
	}
	return c.value, ctx.Err()
}

func (c *Cache[T]) refresh(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	value, err := c.read(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err = err; err == nil {
		c.value, c.known = value, true
	} else if !c.known {
		c.began = time.Time{} // with nothing to fall back on, the next caller tries again
	}
	close(c.done)
	c.done = nil
}
