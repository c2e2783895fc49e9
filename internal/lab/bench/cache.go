package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"meterline/internal/lab/bench/usage"
	"meterline/internal/lab/ctxtime"
)

// cacheLimit keeps the store's files from staying in memory, without the rights that a real limit takes.
// It drops all of them from the page cache whenever the store has read a given amount from the disk.
type cacheLimit struct {
	store *store
	bytes int64

	mu sync.Mutex
	// readAtDrop is negative before the first.
	readAtDrop int64
	err        error
}

const cacheCheckEvery = 100 * time.Millisecond

func (l *cacheLimit) enforce(ctx context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var read int64
	var pids []int
	for node := range l.store.nodes {
		if reading, err := l.store.probe(ctx, node); err == nil {
			read, pids = read+reading.DiskBytes, append(pids, int(reading.Process))
		}
	}
	// A restart takes a process's count back to zero.
	if since := read - l.readAtDrop; l.err == nil && (l.readAtDrop < 0 || since < 0 || since >= l.bytes) {
		l.readAtDrop, l.err = read, errors.Join(usage.Unmap(pids, l.store.dirs), usage.Evict(l.store.dirs))
	}
}

func (l *cacheLimit) watch(ctx context.Context) {
	for ctxtime.Sleep(ctx, cacheCheckEvery) == nil {
		l.enforce(ctx)
	}
}
