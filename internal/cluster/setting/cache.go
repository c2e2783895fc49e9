package setting

import (
	"context"
	"fmt"
	"math/rand/v2"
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

// StandIn is asked when a read has failed. What it returns brings an earlier value up to date, and must not block.
type StandIn[T any] func(context.Context) (update func(last T) T, err error)

// Cache is one node's copy of a setting. However many ask, it has one read under way for them at most.
type Cache[T any] struct {
	read    func(context.Context) (T, error)
	standIn StandIn[T]

	mu    sync.Mutex
	value T
	// asOf is a time at which the value was in force, or zero if there is none yet.
	asOf time.Time
	// tried is when the latest renewal that has ended began, and err is its outcome.
	tried time.Time
	err   error
	// refreshing means that one is under way for those who ask. news is closed and replaced when any ends.
	refreshing bool
	news       chan struct{}
}

// NewCache returns a cache that reads nothing until it is asked.
func NewCache[T any](read func(context.Context) (T, error)) *Cache[T] { return NewCacheOr(read, nil) }

// NewCacheOr returns one that can outlast failed reads.
func NewCacheOr[T any](read func(context.Context) (T, error), standIn StandIn[T]) *Cache[T] {
	return &Cache[T]{read: read, standIn: standIn, news: make(chan struct{})}
}

// Kept is any Cache.
type Kept interface {
	renew(reading context.Context, began time.Time)
}

// KeepCurrent reads until ctx ends, so that callers seldom wait.
// Every node does so at one range. So prepare, unless nil, makes one read for all the caches, and returns a context under which they use it.
func KeepCurrent(ctx context.Context, prepare func(context.Context) context.Context, caches ...Kept) {
	// Nodes that were started together would otherwise all ask at once.
	for wait := rand.N(readEvery); ctx.Err() == nil; wait = readEvery {
		began := time.Now()
		reading, cancel := context.WithTimeout(ctx, readPatience)
		if prepare != nil {
			reading = prepare(reading)
		}
		var renewals sync.WaitGroup
		for _, c := range caches {
			renewals.Go(func() { c.renew(reading, began) })
		}
		renewals.Wait()
		cancel()
		select {
		case <-time.After(wait - time.Since(began)):
		case <-ctx.Done():
		}
	}
}

// Get returns the value as it was at most maxAge ago, and never an older one. It fails if a renewal that began after the call has.
func (c *Cache[T]) Get(ctx context.Context, maxAge time.Duration) (none T, err error) {
	asked := time.Now()
	c.mu.Lock()
	for c.asOf.Before(asked.Add(-maxAge)) {
		failure, news := c.err, c.news
		if !c.tried.Before(asked) {
			c.mu.Unlock()
			return none, failure
		}
		if !c.refreshing {
			c.refreshing = true
			go c.refresh(context.WithoutCancel(ctx))
		}
		c.mu.Unlock()
		select {
		case <-news:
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

func (c *Cache[T]) refresh(ctx context.Context) {
	began := time.Now()
	reading, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	update, asOf, err := c.fetch(reading, began)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refreshing = false
	c.note(began, update, asOf, err)
}

func (c *Cache[T]) renew(reading context.Context, began time.Time) {
	update, asOf, err := c.fetch(reading, began)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.note(began, update, asOf, err)
}

// fetch makes a read, which is as of began. The stand-in has a time limit of its own.
func (c *Cache[T]) fetch(reading context.Context, began time.Time) (update func(T) T, asOf time.Time, err error) {
	value, err := c.read(reading)
	c.mu.Lock()
	known := !c.asOf.IsZero()
	c.mu.Unlock()
	if err == nil || !known || c.standIn == nil {
		return func(T) T { return value }, began, err
	}
	asOf = time.Now()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(reading), readPatience)
	defer cancel()
	update, err = c.standIn(ctx)
	return update, asOf, err
}

// note needs the lock. No outcome replaces a later one.
func (c *Cache[T]) note(began time.Time, update func(T) T, asOf time.Time, err error) {
	if !began.Before(c.tried) {
		c.tried, c.err = began, err
	}
	if err == nil && !asOf.Before(c.asOf) {
		c.value, c.asOf = update(c.value), asOf
	}
	close(c.news)
	c.news = make(chan struct{})
}
